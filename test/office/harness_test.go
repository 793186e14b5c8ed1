//go:build e2e

// Package office_test runs the office and wallet commands against validator processes.
package office_test

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

const (
	passphrase     = "test passphrase"
	openingBalance = 100_000
	stepTimeout    = 2 * time.Minute
)

var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "mixledger-office")
	if err == nil {
		executable = filepath.Join(directory, "mixledger")
		build := exec.Command("go", "build", "-o", executable, "../../cmd/mixledger")
		build.Stderr = os.Stderr
		err = build.Run()
	}
	status := 1
	if err == nil {
		status = m.Run()
	}
	if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(status)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireText(t *testing.T, actual string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(actual, text) {
			t.Fatalf("expected %q in:\n%s", text, actual)
		}
	}
}

// getFastParameters returns 2 s slots, for tests of behaviour that does not depend on the default timing.
func getFastParameters() *chain.Parameters {
	parameters := chain.GetDefaultParameters("")
	parameters.BlockInterval, parameters.MeanHopDelay = 2*time.Second, 15*time.Millisecond
	parameters.HandoffOffset = 300 * time.Millisecond
	parameters.AnswerDeadline, parameters.ReplyDrain = 1200*time.Millisecond, 300*time.Millisecond
	return &parameters
}

// machine is a working directory with the environment that the guides set.
type machine struct {
	t         *testing.T
	cluster   *devnet.Cluster
	directory string
	// walletProgram, if set, replaces the executable in wallet commands: an emulator and its arguments.
	walletProgram []string
}

func startNetwork(t *testing.T, validatorCount, accountCount int, parameters *chain.Parameters) *machine {
	cluster, err := devnet.Launch(t.Context(), devnet.LaunchOptions{
		Executable: executable, Directory: t.TempDir(), ValidatorCount: validatorCount,
		AccountCount: accountCount, InitialBalance: openingBalance, Parameters: parameters,
	})
	requireNoError(t, err)
	t.Cleanup(func() {
		if err := cluster.TakeCrash(); err != nil {
			t.Error(err)
		}
		cluster.Stop()
	})
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	return &machine{t: t, cluster: cluster, directory: t.TempDir()}
}

// buildCommand splits commandLine at spaces and replaces @ROLE by the role's key file.
func (m *machine) buildCommand(commandLine string) *exec.Cmd {
	arguments := strings.Fields(commandLine)
	for index, argument := range arguments {
		if role, isRole := strings.CutPrefix(argument, "@"); isRole {
			arguments[index] = m.cluster.Network.GetRoleKeyPath(role)
		}
	}
	var addresses []string
	for _, validator := range m.cluster.Validators[:3] {
		addresses = append(addresses, validator.APIAddress)
	}
	program := []string{executable}
	if arguments[0] == "wallet" && m.walletProgram != nil {
		program = m.walletProgram
	}
	arguments = slices.Concat(program, arguments, m.listStatementFlags(arguments))
	command := exec.CommandContext(m.t.Context(), arguments[0], arguments[1:]...)
	command.Dir = m.directory
	command.Env = []string{"MIXLEDGER_GENESIS=" + m.cluster.GenesisPath, "MIXLEDGER_API=" + strings.Join(addresses, ","), "MIXLEDGER_PASSPHRASE=" + passphrase}
	return command
}

// runWithInput requires success and returns standard output.
func (m *machine) runWithInput(input, commandLine string) string {
	m.t.Helper()
	command := m.buildCommand(commandLine)
	var diagnostics bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		m.t.Fatalf("mixledger %.200s: %v\n%s%s", commandLine, err, output, &diagnostics)
	}
	return strings.TrimSpace(string(output))
}

func (m *machine) runCommand(format string, arguments ...any) string {
	m.t.Helper()
	return m.runWithInput("", fmt.Sprintf(format, arguments...))
}

// runRefusedCommand requires a non-zero exit status and returns both output streams.
func (m *machine) runRefusedCommand(format string, arguments ...any) string {
	m.t.Helper()
	output, err := m.buildCommand(fmt.Sprintf(format, arguments...)).CombinedOutput()
	if err == nil {
		m.t.Fatalf("mixledger %s succeeded:\n%s", fmt.Sprintf(format, arguments...), output)
	}
	return string(output)
}

// startUntilLine starts a command and returns once it has printed a line that starts with prefix.
func (m *machine) startUntilLine(commandLine, prefix string) (command *exec.Cmd, line string) {
	m.t.Helper()
	reader, writer, err := os.Pipe()
	requireNoError(m.t, err)
	command = m.buildCommand(commandLine)
	command.Stdout, command.Stderr = writer, writer
	requireNoError(m.t, errors.Join(command.Start(), writer.Close()))
	m.t.Cleanup(func() { _, _ = command.Wait(), reader.Close() }) // The test's context has killed it by then.
	var output []string
	for scanner := bufio.NewScanner(reader); scanner.Scan(); output = append(output, scanner.Text()) {
		if strings.HasPrefix(scanner.Text(), prefix) {
			go func() { _, _ = io.Copy(io.Discard, reader) }()
			return command, scanner.Text()
		}
	}
	m.t.Fatalf("mixledger %s ended without printing %q:\n%s", commandLine, prefix, strings.Join(output, "\n"))
	return nil, ""
}

func (m *machine) killCommand(command *exec.Cmd) {
	m.t.Helper()
	requireNoError(m.t, command.Process.Kill())
	if command.Wait() == nil {
		m.t.Fatal("the command had finished before it was killed")
	}
}

func (m *machine) startWallet(name string) (command *exec.Cmd, url string) {
	m.t.Helper()
	return m.startUntilLine("wallet run --wallet "+name, "http://")
}

// createFundedWallet makes a wallet for an opening account and returns its account number.
func (m *machine) createFundedWallet(name string, account uint32) string {
	credentials, err := m.cluster.Network.IssueCredentials(account)
	requireNoError(m.t, err)
	m.createWalletWith(name, credentials)
	return ledger.FormatAccount(account)
}

func (m *machine) createWalletWith(name string, credentials client.Credentials) {
	genesisData, err := os.ReadFile(m.cluster.GenesisPath)
	requireNoError(m.t, err)
	created, err := wallet.Create(filepath.Join(m.directory, name), genesisData, passphrase, credentials)
	requireNoError(m.t, err)
	requireNoError(m.t, created.Close())
}

func (m *machine) writeFile(name, contents string) string {
	path := filepath.Join(m.directory, name)
	requireNoError(m.t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

// executeProposal takes an office action through both approvals and its submission.
func (m *machine) executeProposal(format string, arguments ...any) {
	m.t.Helper()
	path := filepath.Join(m.t.TempDir(), "proposal")
	m.runCommand("office %s --proposal %s --key @approver-1 --yes", fmt.Sprintf(format, arguments...), path)
	requireText(m.t, m.runRefusedCommand("office submit %s --key @approver-1", path), "1 of 2 approvals")
	m.runWithInput("yes\n", "office approve "+path+" --key @approver-2")
	requireText(m.t, m.runCommand("office submit %s --key @approver-1", path), "Executed in block")
}

func (m *machine) approvePayout(file, name string, payers ...string) {
	m.t.Helper()
	m.approvePayoutWith("", file, name, payers...)
}

// approvePayoutWith writes NAME.proposal with both approvals, and returns what the second approver read.
func (m *machine) approvePayoutWith(flags, file, name string, payers ...string) (description string) {
	m.t.Helper()
	for _, approver := range []string{"approver-1", "approver-2"} {
		description = m.runCommand("payout approve %s --name %s --payer %s --proposal %[2]s.proposal --key @%[4]s --yes %s",
			file, name, strings.Join(payers, ","), approver, flags)
	}
	return description
}

// parseReport returns the records of a CSV report without its header.
func parseReport(t *testing.T, text string) [][]string {
	t.Helper()
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	requireNoError(t, err)
	return records[1:]
}
