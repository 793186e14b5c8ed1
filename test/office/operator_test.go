//go:build e2e

package office_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/node"
)

// operators follows docs/operator.md on loopback. Each validator's directory has its name.
type operators struct {
	*machine
	firstPort int
	configs   map[string]node.Config
	processes map[string]*exec.Cmd
}

func (o *operators) initValidator(name string) {
	port := o.firstPort + 2*len(o.configs)
	o.runCommand("init %s --name %[1]s --address 127.0.0.1:%d --stake 10", name, port)
	config, err := node.LoadConfig(filepath.Join(o.directory, name))
	requireNoError(o.t, err)
	config.Listen, config.AdminAddress = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	config.APIAddress = config.Listen
	requireNoError(o.t, config.Save(filepath.Join(o.directory, name)))
	o.configs[name] = config
	o.cluster.Validators = append(o.cluster.Validators, &devnet.Validator{APIAddress: config.APIAddress})
}

func (o *operators) startValidator(name string) {
	o.runCommand("genesis install network %s", name)
	o.processes[name], _ = o.startUntilLine("node --allow-volatile-storage "+name, "time=")
}

func (o *operators) fetchPath(name, path string) string {
	response, err := http.Get("http://" + o.configs[name].AdminAddress + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(o.t, err)
	return response.Status + "\n" + string(body)
}

func (o *operators) waitForText(name, path, expected string) {
	o.t.Helper()
	var actual string
	for deadline, ticks := time.Now().Add(stepTimeout), time.Tick(200*time.Millisecond); time.Now().Before(deadline); <-ticks {
		if actual = o.fetchPath(name, path); strings.Contains(actual, expected) {
			return
		}
	}
	requireText(o.t, actual, expected)
}

// changeRoster has the change proposed, and then approved by approvers, of which all but the last are not a quorum.
func (m *machine) changeRoster(flags string, approvers ...string) {
	m.t.Helper()
	number := regexp.MustCompile(`proposal (\d+) is open`).FindStringSubmatch(m.runCommand("roster propose %s %s", approvers[0], flags))[1]
	last, outputs := len(approvers)-1, make([][]byte, len(approvers)-1)
	var approvals sync.WaitGroup
	for index, approver := range approvers[:last] {
		approvals.Go(func() {
			outputs[index], _ = m.buildCommand("roster approve " + approver + " " + number).CombinedOutput()
		})
	}
	approvals.Wait()
	for _, output := range outputs {
		requireText(m.t, string(output), "with this validator; it needs")
	}
	requireText(m.t, m.runCommand("roster approve %s %s", approvers[last], number), "with this validator", "is applied")
}

func startOperators(t *testing.T, names ...string) *operators {
	firstPort, err := devnet.FindFreePorts(t.Context(), 2*len(names))
	requireNoError(t, err)
	directory := t.TempDir()
	cluster := &devnet.Cluster{GenesisPath: filepath.Join(directory, "network", node.GenesisFile), Validators: []*devnet.Validator{{}, {}, {}}}
	o := &operators{&machine{t: t, cluster: cluster, directory: directory}, firstPort, map[string]node.Config{}, map[string]*exec.Cmd{}}
	for _, name := range names {
		o.initValidator(name)
	}
	cluster.Validators = cluster.Validators[3:]
	createKey := func(role string) string { return o.runCommand("key create %s.key", role) }
	assembled := o.runCommand("genesis assemble %s/descriptor.json --out network --name test --start %s --approver %s,%s --registrar %s --token-authority %s",
		strings.Join(names, "/descriptor.json "), time.Now().Format(time.RFC3339),
		createKey("approver-1"), createKey("approver-2"), createKey("registrar"), createKey("token-authority"))
	if verified := o.runCommand("genesis verify network"); verified != assembled {
		t.Fatalf("verify printed\n%s\nand assemble\n%s", verified, assembled)
	}
	for _, name := range names {
		o.startValidator(name)
	}
	for _, name := range names {
		o.waitForText(name, "/readyz", "200 OK")
	}
	return o
}

// enrolWallet returns the account number of a new wallet that holds 100.00.
func (o *operators) enrolWallet(name string) string {
	o.runCommand("wallet create --wallet %s", name)
	o.writeFile("request.txt", o.runCommand("wallet request invitation.txt --wallet %s", name))
	grant := o.runCommand("registrar enrol request.txt --period period.key --key registrar.key")
	o.runCommand("wallet accept %s --wallet %s", o.writeFile("grant.txt", grant), name)
	account := strings.Fields(grant)[0]
	o.runCommand("office issue %s 100 --proposal %s.proposal --key approver-1.key --yes", account, name)
	o.runCommand("office approve %s.proposal --key approver-2.key --yes", name)
	o.runCommand("office submit %s.proposal --key registrar.key", name)
	return account
}

func TestEndToEndOperatorsReplaceValidators(t *testing.T) {
	t.Parallel()
	o := startOperators(t, "a", "b", "c", "d")
	requireText(t, o.runRefusedCommand("node a"), "another validator")
	requireText(t, o.runRefusedCommand("init a --name a --address host:1"), "never replaced")
	o.runCommand("registrar start-period --period period.key --key token-authority.key")
	o.writeFile("invitation.txt", o.runCommand("registrar invite --period period.key"))
	o.enrolWallet("payer")
	recipient := o.enrolWallet("recipient")
	o.startWallet("payer")

	// The new validator takes the ID, and so the layer, of the removed one. The payer follows while it pays.
	o.initValidator("e")
	o.startValidator("e")
	o.waitForText("e", "/readyz", "503")
	o.runCommand("wallet pay %s 10 --id first --wait 0s --wallet payer", recipient)
	code := o.runCommand("roster code e")
	requireText(t, o.runRefusedCommand("roster propose a --add %s%s", code[:len(code)-32], strings.Repeat("0", 32)), "does not match the join code")
	o.changeRoster("--remove d --add "+code, "a", "b", "c")
	o.killCommand(o.processes["d"])
	o.waitForText("e", "/readyz", "200 OK")
	o.changeRoster("--stake e=15", "e", "a", "b")
	requireText(t, o.runCommand("roster show e"), "roster epoch 2")

	// The chain of a restarted validator includes both changes. The recipient has been offline since genesis.
	o.killCommand(o.processes["c"])
	o.processes["c"], _ = o.startUntilLine("node --allow-volatile-storage c", "time=")
	requireText(t, o.runCommand("wallet pay %s 10 --id first --wallet payer", recipient), "Confirmed")
	o.startWallet("recipient")
	requireText(t, o.runCommand("wallet balance --wallet recipient"), "110.00")

	requireText(t, o.runCommand("status e"), "ready", "Quorum margin", "Layer 3", "Loop loss", "Mix lateness", "Queue depth", "Clock offset", "Disk left")
	requireText(t, o.fetchPath("e", "/metrics"), "mixledger_ready 1", `mixledger_layer_members{layer="1"} 2`)

	keys, err := os.Stat(filepath.Join(o.directory, "e", node.KeysDirectory, "identity.json"))
	if err != nil || keys.Mode().Perm() != 0o600 {
		t.Fatalf("key file is %v; error %v", keys, err)
	}
}
