package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const validScenario = `
seed = 7
[validators]
count = 7
[phones]
count = 10
links = { 4g = 0.5, 2g = 0.5 }
[[phases]]
duration_s = 60
tx_per_s = 2.5
[[faults]]
at_s = 9
action = "kill"
proposer = true
`

func TestParseFillsDefaults(t *testing.T) {
	s, err := Parse([]byte(validScenario))
	if err != nil {
		t.Fatal(err)
	}
	if !s.Emulator || !s.Validators.EgressScheduler || s.Drain != 400 || s.Faults[0].Count != 1 || len(s.Phones.Links) != 2 {
		t.Errorf("unexpected defaults in %+v", s)
	}
}

func TestRepeatedFaultBecomesSeveralFaults(t *testing.T) {
	s, err := Parse([]byte(validScenario + "repeat_at_s = [20.5, 31]"))
	if err != nil {
		t.Fatal(err)
	}
	if expected := (Fault{At: 31, Action: ActionKill, Proposer: true, Count: 1}); len(s.Faults) != 3 || s.Faults[1].At != 20.5 || !reflect.DeepEqual(s.Faults[2], expected) {
		t.Errorf("the faults are %+v, expected three that differ in At", s.Faults)
	}
}

func TestParseNamesTheInvalidKey(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"seed = 7", "sead = 7", "sead"},
		{"seed = 7", "seed = ", "line 2"},
		{"seed = 7", `schedule = "fast"`, "schedule"},
		{"seed = 7", `trace = "payments.csv"`, "exactly one of trace"},
		{"count = 7", "count = 2", "validators.count"},
		{"count = 7", "count = 7\nlinks = { home = 0.5 }", "validators.links shares sum to 0.5"},
		{"count = 7", "count = 7\nlink = 'home'\nlinks = { slow = 1 }", "both set"},
		{"count = 10", "count = 10\nloss_burst_ms = -1", "phones.loss_burst_ms"},
		{"count = 10", "count = 10\nstore_commit_ms = -1", "phones.store_commit_ms"},
		{"count = 10", "count = 10\nmean_query_interval_s = -1", "phones.mean_query_interval_s"},
		{"count = 10", "count = 10\nidle_accounts = -1", "phones.idle_accounts"},
		{"count = 10", "count = 10\nidle_accounts = 2097143", "phones.idle_accounts"},
		{"count = 10", "count = -1", "phones.count"},
		{"2g = 0.5", "5g = 0.5", "5g"},
		{"2g = 0.5", "2g = 0.2", "sum to 0.7"},
		{"tx_per_s = 2.5", "tx_per_s = nan", "phases[0].tx_per_s"},
		{"tx_per_s = 2.5", "list_share = 0.5", "list_max_rows"},
		{"tx_per_s = 2.5", "carried_share = 90", "phases[0].carried_share"},
		{`"kill"`, `"explode"`, "faults[0].action"},
		{`"kill"`, `"crash_phones"`, "do not apply"},
		{"proposer = true", "layer = 2\ncount = 3", "faults[0].count is 3, expected 1 to 2"},
	} {
		_, err := Parse([]byte(strings.Replace(validScenario, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q: error is %v, expected it to contain %q", test.replacement, err, test.expected)
		}
	}
}

func TestCommittedScenariosLoadAndRoundTrip(t *testing.T) {
	var paths []string
	for _, pattern := range []string{"scenarios/*.toml", "scenarios/*/*.toml", "test/faults/*.toml", "test/faults/*/*.toml"} {
		matches, err := filepath.Glob("../../../../" + pattern)
		if err != nil || len(matches) == 0 {
			t.Fatalf("%s matches %d scenarios: %v", pattern, len(matches), err)
		}
		paths = append(paths, matches...)
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		data, err := s.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := Parse(data); err != nil || !reflect.DeepEqual(decoded, s) {
			t.Errorf("%s: round trip gives %+v, %v; expected %+v", path, decoded, err, s)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validScenario))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data); err == nil && s.Validators.Count < LayerCount {
			t.Errorf("accepted %d validators", s.Validators.Count)
		}
	})
}

func TestDegradeKeysAreValidatedAndSurviveEncoding(t *testing.T) {
	const prefix = "[validators]\ncount = 9\n[phones]\ncount = 9\n[[phases]]\nduration_s = 9\n[[faults]]\ncount = 1\n"
	s, err := Parse([]byte(prefix + "action = 'degrade'\ninbound_loss = 1\nstall_ms = 1000\nstall_period_ms = 3300"))
	if err != nil {
		t.Fatal(err)
	}
	encoded, _ := s.Encode()
	decoded, err := Parse(encoded)
	if err != nil || decoded.Faults[0].Degradation != (Degradation{InboundLoss: 1, Stall: 1000, StallPeriod: 3300}) {
		t.Fatalf("%s parses with error %v or loses a key", encoded, err)
	}
	for keys, expected := range map[string]string{
		"action = 'degrade'":                     "needs inbound_loss",
		"action = 'degrade'\noutbound_loss = 30": "outbound_loss is 30",
		"action = 'degrade'\nonion_loss = 1.5":   "onion_loss is 1.5",
		"action = 'degrade'\nstall_ms = 500":     "stall_period_ms is 0",
		"action = 'kill'\nfsync_ms = 500":        "fsync_ms=500 applies only to degrade",
	} {
		if _, err := Parse([]byte(prefix + keys)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives error %v, expected %q", keys, err, expected)
		}
	}
}
