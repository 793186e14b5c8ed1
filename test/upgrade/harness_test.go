//go:build e2e

// Package upgrade_test runs the operators' procedures for an upgrade, a recovery and a parameter change on real
// processes. It uses only documented commands.
package upgrade_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	stepTimeout  = 3 * time.Minute
	pollInterval = 200 * time.Millisecond
)

var (
	validatorNames       = []string{"a", "b", "c", "d"}
	buildDirectory       string
	getCurrentExecutable = sync.OnceValues(func() (string, error) { return buildExecutable("current", "true") })
)

// release is an earlier version. The clone must hold its commit.
type release struct {
	commit string
	format chain.Format
	// parameters puts snapshots and mix key rotations into a short chain.
	parameters    string
	getExecutable func() (string, error)
}

func newRelease(commit string, format chain.Format, handoffParameter string) release {
	parameters := `{"block_interval_ns": 2000000000, "mean_hop_delay_ns": 15000000, "answer_deadline_ns": 1200000000,
		"reply_drain_ns": 300000000, "snapshot_blocks": 8, "mix_key_epoch_blocks": 8, ` + handoffParameter + "}"
	return release{commit, format, parameters, sync.OnceValues(func() (string, error) {
		return buildExecutable(commit, `mkdir "$0.src" && git archive `+commit+` | tar -x -C "$0.src" && cd "$0.src"`)
	})}
}

var releases = []release{
	newRelease("8338c1c", chain.Format1, `"handoff_offsets_ns": [150000000, 300000000]`),
	newRelease("f4269c2", chain.Format2, `"handoff_offset_ns": 300000000`),
	newRelease("518807f", chain.Format3, `"handoff_offset_ns": 300000000`),
	newRelease("406d9f0", chain.Format4, `"handoff_offset_ns": 300000000`),
}

// stagedRelease reaches the current format by a staged upgrade, and the releases above by a restart.
var stagedRelease = newRelease("05a2f72c", chain.Format5, `"handoff_offset_ns": 300000000`)

// previousRelease is the latest one that needs a restart.
var previousRelease = releases[len(releases)-1]

// hasOriginFiles reports whether the release's directories can be told from their backups.
func (r release) hasOriginFiles() bool { return r.format >= chain.Format4 }

// runForEachRelease runs test in parallel, each time on a new site that has one of the releases installed.
func runForEachRelease(t *testing.T, test func(t *testing.T, s *site, old release)) {
	t.Parallel()
	for _, old := range releases {
		t.Run(old.commit, func(t *testing.T) {
			t.Parallel()
			test(t, newSite(t, old.getExecutable), old)
		})
	}
}

func buildExecutable(name, preparation string) (string, error) {
	path := filepath.Join(buildDirectory, name)
	command := exec.Command("sh", "-c", preparation+` && go build -buildvcs=false -o "$0" ./cmd/mixledger`, path)
	command.Dir = "../.."
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the %s version: %w\n%s", name, err, output)
	}
	return path, nil
}

func TestMain(m *testing.M) {
	var err error
	status := 1
	if buildDirectory, err = os.MkdirTemp("", "mixledger-upgrade"); err == nil {
		status = m.Run()
	}
	if err = errors.Join(err, os.RemoveAll(buildDirectory)); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(status)
}

// site is a working directory that holds every party's files, and the release that they run.
type site struct {
	t           *testing.T
	directory   string
	executable  string
	environment []string
	processes   map[string]*process.Process // validators and wallets, by directory
}

func newSite(t *testing.T, getExecutable func() (string, error)) *site {
	s := &site{t: t, directory: t.TempDir(), processes: make(map[string]*process.Process)}
	s.installRelease(getExecutable)
	t.Cleanup(func() {
		for name, running := range s.processes {
			if running.Kill(); t.Failed() {
				t.Logf("log of %s:\n%s", name, process.ReadLogExcerpt(s.getPath(name+".log")))
			}
		}
	})
	return s
}

func (s *site) installRelease(getExecutable func() (string, error)) {
	var err error
	s.executable, err = getExecutable()
	s.requireNoError(err)
}

func (s *site) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) requireText(actual string, expected ...string) {
	s.t.Helper()
	for _, text := range expected {
		if !strings.Contains(actual, text) {
			s.t.Fatalf("expected %q in:\n%s", text, actual)
		}
	}
}

func (s *site) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *site) writeFile(name, contents string) {
	s.requireNoError(os.WriteFile(s.getPath(name), []byte(contents), 0o600))
}

func (s *site) buildCommand(format string, arguments ...any) *exec.Cmd {
	command := exec.Command(s.executable, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir, command.Env = s.directory, append([]string{"GOMAXPROCS=2", "MIXLEDGER_ALLOW_VOLATILE_STORAGE=true"}, s.environment...)
	return command
}

// tryCommand returns standard output, or an error with both output streams.
func (s *site) tryCommand(format string, arguments ...any) (string, error) {
	command := s.buildCommand(format, arguments...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%.200s: %w\n%s%s", command, err, output, &diagnostics)
	}
	return strings.TrimSpace(string(output)), nil
}

func (s *site) runCommand(format string, arguments ...any) string {
	s.t.Helper()
	output, err := s.tryCommand(format, arguments...)
	s.requireNoError(err)
	return output
}

func (s *site) requireRefusal(expected, format string, arguments ...any) {
	s.t.Helper()
	output, err := s.tryCommand(format, arguments...)
	if err == nil {
		s.t.Fatalf("%s succeeded:\n%s", fmt.Sprintf(format, arguments...), output)
	}
	s.requireText(err.Error(), expected)
}

// startProcesses runs commandFormat with each name.
func (s *site) startProcesses(commandFormat string, names ...string) {
	for _, name := range names {
		s.startProcess(name, fmt.Sprintf(commandFormat, name))
	}
}

func (s *site) startProcess(name, commandLine string) {
	started, err := process.Start(s.buildCommand("%s", commandLine), s.getPath(name+".log"))
	s.requireNoError(err)
	s.processes[name] = started
}

// startWallets returns once each wallet accepts commands.
func (s *site) startWallets(names ...string) {
	s.t.Helper()
	s.startProcesses("wallet run --wallet %s", names...)
	for _, name := range names {
		s.waitUntil("the start of "+name, func() error { _, err := s.tryCommand("wallet status --wallet %s", name); return err })
	}
}

func (s *site) killProcesses(names ...string) {
	for _, name := range names {
		s.processes[name].Kill()
	}
}

// waitUntil repeats check until it returns nil.
func (s *site) waitUntil(description string, check func() error) {
	s.t.Helper()
	for deadline, ticks := time.Now().Add(stepTimeout), time.Tick(pollInterval); ; <-ticks {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("%s: not reached within %v: %v", description, stepTimeout, err)
		}
	}
}

func (s *site) readStatus(name string) (status node.Status, err error) {
	output, err := s.tryCommand("status %s --json", name)
	if err == nil {
		err = json.Unmarshal([]byte(output), &status)
	}
	return status, err
}

// waitForStatus returns the status of the last named validator, once each has satisfied condition.
func (s *site) waitForStatus(description string, condition func(node.Status) bool, names ...string) (status node.Status) {
	s.t.Helper()
	for _, name := range names {
		s.waitUntil(description, func() (err error) {
			if status, err = s.readStatus(name); err == nil && !condition(status) {
				err = fmt.Errorf("%s has the problem %q and the status %+v", name, status.Problem, status.Replica)
			}
			return err
		})
	}
	return status
}

func isUpgraded(status node.Status) bool { return status.Ready && status.Format == chain.CurrentFormat }

func isReady(status node.Status) bool { return status.Ready && status.Height > 0 }

// initValidator creates the directory of a validator that listens on port, and returns its address.
func (s *site) initValidator(name string, port int) (address string) {
	address = fmt.Sprintf("%s:%d", devnet.LoopbackHost, port)
	s.runCommand("init %s --name %[1]s --address %s --stake 10", name, address)
	s.writeConfig(name, port)
	return address
}

// writeConfig gives a validator port, and the next one for its admin server.
func (s *site) writeConfig(name string, port int) {
	s.writeFile(name+"/config.toml", fmt.Sprintf("format = 1\nlisten = '%s:%d'\napi_address = '%[1]s:%[2]d'\nadmin_address = '%[1]s:%[3]d'\nuplink_mbit_s = 100\n",
		devnet.LoopbackHost, port, port+1))
}

// startNetwork follows the operator guide for four validators of equal stake.
func (s *site) startNetwork(parameters string) { s.startNamedNetwork(parameters, validatorNames) }

func (s *site) startNamedNetwork(parameters string, names []string) {
	firstPort, err := devnet.FindFreePorts(s.t.Context(), len(names))
	s.requireNoError(err)
	var descriptors, apiAddresses []string
	for index, name := range names {
		descriptors, apiAddresses = append(descriptors, name+"/descriptor.json"), append(apiAddresses, s.initValidator(name, firstPort+2*index))
	}
	s.environment = []string{
		"MIXLEDGER_GENESIS=network/genesis.json", "MIXLEDGER_API=" + strings.Join(apiAddresses, ","),
		"MIXLEDGER_PASSPHRASE=test passphrase", "MIXLEDGER_KEY_PASSPHRASE=test passphrase",
	}
	createKey := func(name string) string { return s.runCommand("key create %s.key", name) }
	s.writeFile("parameters.json", parameters)
	s.runCommand("genesis assemble %s --out network --name test --start %s --currency XTS --parameters parameters.json "+
		"--approver %s,%s --registrar %s --auditor %s --token-authority %s", strings.Join(descriptors, " "), time.Now().UTC().Format(time.RFC3339),
		createKey("first"), createKey("second"), createKey("registrar"), createKey("auditor"), createKey("token"))
	for _, name := range names {
		s.runCommand("genesis install network %s", name)
	}
	s.startProcesses("node %s", names...)
	s.waitForStatus("the first block", isReady, names...)
}

// executeProposal adds the second approval to a proposal and submits it.
func (s *site) executeProposal(name string) {
	s.t.Helper()
	s.runCommand("office approve %s --key second.key --yes", name)
	s.runCommand("office submit %s --key registrar.key", name)
}

// enrolWallets creates running wallets with 1,000.00 each, and returns their account numbers.
func (s *site) enrolWallets(names ...string) map[string]string {
	s.runCommand("registrar start-period --period period.key --key token.key")
	s.writeFile("invitation.txt", s.runCommand("registrar invite --period period.key"))
	accounts := make(map[string]string)
	for _, name := range names {
		accounts[name] = s.enrolWallet(name)
		s.startWallets(name)
		s.issueMoney(name, accounts[name])
	}
	return accounts
}

// enrolWallet requires the period and the invitation of enrolWallets.
func (s *site) enrolWallet(name string) (account string) {
	s.runCommand("wallet create --wallet %s", name)
	s.writeFile("request.txt", s.runCommand("wallet request invitation.txt --wallet %s", name))
	grant := s.runCommand("registrar enrol request.txt --period period.key --key registrar.key")
	s.writeFile("grant.txt", grant)
	s.runCommand("wallet accept grant.txt --wallet %s", name)
	return strings.Fields(grant)[0]
}

func (s *site) issueMoney(name, account string) {
	s.runCommand("office issue %s 1000 --proposal %s.proposal --key first.key --yes", account, name)
	s.executeProposal(name + ".proposal")
}

// requireBalance checks the balance that a running wallet verifies, in minor units.
func (s *site) requireBalance(wallet string, expected uint64) {
	s.t.Helper()
	var result struct{ Balance struct{ Amount uint64 } }
	output := s.runCommand("wallet balance --wallet %s --json", wallet)
	if s.requireNoError(json.Unmarshal([]byte(output), &result)); result.Balance.Amount != expected {
		s.t.Fatalf("balance of %s is %d, expected %d:\n%.2000s", wallet, result.Balance.Amount, expected, output)
	}
}

// approveRestart has each named operator approve a restart at the height that the first one's validator shows.
// Each directory is current, so its operator says so if the validator cannot tell.
func (s *site) approveRestart(names ...string) {
	s.t.Helper()
	var savedHeight, height uint64
	s.waitForStatus("the end of the catch-up", func(status node.Status) bool { return status.Replica.CaughtUp }, names...)
	_, err := fmt.Sscanf(s.runCommand("restart show %s", names[0]), "last saved block: %d\nrestart height: %d",
		&savedHeight, &height)
	s.requireNoError(err)
	for _, name := range names {
		// A validator refuses while it is behind, and once the others have completed the restart.
		s.waitUntil("the approval of "+name, func() error {
			_, err := s.tryCommand("restart approve %s %d", name, height)
			if err != nil && strings.Contains(err.Error(), "is a copy") {
				_, err = s.tryCommand("restart approve %s %d --disk-is-current", name, height)
			}
			if err != nil && strings.Contains(err.Error(), "restart is complete") {
				return nil
			}
			return err
		})
	}
}
