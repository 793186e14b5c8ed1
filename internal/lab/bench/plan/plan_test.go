package plan

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

const hostList = `
# comment
alpha validators 127.0.0.1:7000
beta  validators,phones 127.0.0.2  # both
gamma phones
`

func parseScenario(t *testing.T, parameters string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("[validators]\ncount = 5\n[phones]\ncount = 9000\n[[phases]]\nduration_s = 3\n[parameters]\n" + parameters))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestPrepareDividesTheWorkAndLoads(t *testing.T) {
	hosts, err := ParseHosts(hostList)
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	s := parseScenario(t, `handoff_offset_ns = "2s"`+"\ncollector_count = 0")
	prepared, err := Prepare(directory, s, Options{Hosts: hosts})
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	var shares [][]int
	for _, host := range loaded.Hosts {
		shares = append(shares, host.Validators, host.Workers)
	}
	if expected := [][]int{{0, 1}, nil, {2, 3, 4}, {0, 1}, nil, {2, 3}}; !reflect.DeepEqual(shares, expected) {
		t.Errorf("validators and workers by host are %v, expected %v", shares, expected)
	}
	start := time.Unix(1_800_000_000, 0)
	genesis := loaded.Network.BuildGenesis(start)
	if genesis.ID() != prepared.Network.BuildGenesis(start.In(time.FixedZone("east", 3600))).ID() {
		t.Error("two hosts derive different chain ids from one plan and start time")
	}
	if genesis.AccountRoot != loaded.Network.GetAllocation().ComputeRoot() {
		t.Error("the loaded plan derives different account keys")
	}
	for index, member := range genesis.Members {
		if int(member.Layer) != scenario.ComputeLayer(index) {
			t.Errorf("validator %d is in layer %d, but faults assume %d", index, member.Layer, scenario.ComputeLayer(index))
		}
	}
	if address := genesis.Members[3].Address; address != "127.0.0.2:9002" {
		t.Errorf("validator 3 has address %s", address)
	}
	if p := genesis.Parameters; p.CollectorCount != 0 || p.HandoffOffset != 2*time.Second {
		t.Errorf("the overrides are missing from %+v", p)
	}
	if _, err := Prepare(directory, s, Options{Hosts: hosts}); err == nil {
		t.Error("Prepare overwrote a plan")
	}
}

func TestUnknownParameterIsAnError(t *testing.T) {
	if _, err := BuildParameters(parseScenario(t, "colector_count = 0")); err == nil || !strings.Contains(err.Error(), "colector_count") {
		t.Errorf("error is %v", err)
	}
}

func TestInvalidHostListsAreErrors(t *testing.T) {
	for _, text := range []string{"a", "a mixes", "a phones b c", "../a phones", "a phones b:0", "a phones\na validators"} {
		if _, err := ParseHosts(text); err == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add(hostList)
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text)
		if slices.ContainsFunc(hosts, func(host Host) bool { return !host.RunsPhones && !host.RunsValidators }) {
			t.Errorf("accepted a host without a role in %+v", hosts)
		}
	})
}

func TestLocalPhonesRunOnTheHostsOfEntries(t *testing.T) {
	// Validators 0 and 3 are the entries.
	hosts, _ := ParseHosts("a validators,phones 127.0.0.1\nb validators,phones 127.0.0.2\nc validators,phones 127.0.0.3\nd phones 127.0.0.4")
	s := parseScenario(t, "")
	prepared, err := Prepare(t.TempDir(), s, Options{Hosts: hosts, LocalPhones: true})
	if err != nil {
		t.Fatal(err)
	}
	var workerCounts []int
	for _, host := range prepared.Hosts {
		workerCounts = append(workerCounts, len(host.Workers))
	}
	if expected := []int{2, 0, 2, 0}; !slices.Equal(workerCounts, expected) {
		t.Errorf("the hosts have %v workers, expected %v", workerCounts, expected)
	}
	hosts[2].RunsPhones = false
	if _, err := Prepare(t.TempDir(), s, Options{Hosts: hosts, LocalPhones: true}); err == nil || !strings.Contains(err.Error(), "host c") {
		t.Errorf("the error for an entry's host without phones is %v", err)
	}
}
