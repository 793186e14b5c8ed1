//go:build e2e && linux

package bench

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/summary"
	"github.com/bilvana/mixledger/internal/lab/devnet"
)

func buildExecutable(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "mixledger")
	runCommand(t, "go", "build", "-o", path, "github.com/bilvana/mixledger/cmd/mixledger")
	return path
}

func runCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

// countWarnings omits the warning that depends on the machine's other load.
func countWarnings(result summary.Summary) (count int) {
	for _, warning := range result.Warnings {
		if !strings.HasSuffix(warning, workerLagWarning) {
			count++
		}
	}
	return count
}

func writeHostList(t *testing.T, path string) {
	t.Helper()
	firstPort, err := devnet.FindFreePorts(t.Context(), 10)
	requireNoError(t, err)
	hostList := fmt.Sprintf("a validators 127.0.0.1:%d\nb validators,phones 127.0.0.1:%d\nc validators 127.0.0.1:%d\nd phones", firstPort, firstPort+8, firstPort+14)
	requireNoError(t, os.WriteFile(path, []byte(hostList), 0o600))
}

// runOnHosts runs one bench command for each host of writeHostList, all at once.
func runOnHosts(t *testing.T, executable string, listArguments func(name string) []string) {
	t.Helper()
	var hosts []*exec.Cmd
	for _, name := range []string{"a", "b", "c", "d"} {
		command := exec.CommandContext(t.Context(), executable, append(append([]string{"bench"}, listArguments(name)...), "--name", name)...)
		command.Stderr = t.Output()
		requireNoError(t, command.Start())
		hosts = append(hosts, command)
	}
	for _, command := range hosts {
		requireNoError(t, command.Wait())
	}
}

func TestEndToEndJoinedHostsLeaveACheckedRecordOnTheCoordinator(t *testing.T) {
	t.Parallel()
	executable, directory := buildExecutable(t), t.TempDir()
	hostsPath := filepath.Join(directory, "hosts")
	writeHostList(t, hostsPath)
	runOnHosts(t, executable, func(name string) []string {
		return []string{"join", "../../../scenarios/smoke-fault.toml", "--hosts", hostsPath, "--secret", "test", "--out", filepath.Join(directory, name)}
	})
	var result summary.Summary
	requireNoError(t, record.ReadJSON(filepath.Join(directory, "b", record.SummaryFile), &result))
	if result.Offered == 0 || result.Confirmed != result.Offered || countWarnings(result) != 0 {
		t.Errorf("the summary is\n%v", &result)
	}
	requireNoError(t, CheckDirectory(filepath.Join(directory, "b")))
}

// runHosts runs scenarios/smoke-fault.toml on four loopback hosts, and merges the results without
// those of lostHosts.
func runHosts(t *testing.T, prepareFlags []string, lostHosts ...string) (result summary.Summary) {
	t.Helper()
	executable, directory := buildExecutable(t), t.TempDir()
	getPath := func(elements ...string) string { return filepath.Join(append([]string{directory}, elements...)...) }
	writeHostList(t, getPath("hosts"))
	runCommand(t, executable, append([]string{
		"bench", "prepare", "../../../scenarios/smoke-fault.toml", "--hosts", getPath("hosts"), "--out", getPath("plan"), "--warmup", "10s", "--idle-blocks", "3",
	}, prepareFlags...)...)

	start := strconv.FormatInt(time.Now().Unix()+3, 10)
	runOnHosts(t, executable, func(name string) []string {
		return []string{"host", getPath("plan"), "--start", start, "--data", getPath("data", name), "--out", getPath("results", name)}
	})
	for _, name := range lostHosts {
		requireNoError(t, os.RemoveAll(getPath("results", name)))
	}
	runCommand(t, executable, "bench", "merge", getPath("plan"), getPath("results"), "--out", getPath("merged"))
	requireNoError(t, record.ReadJSON(getPath("merged", record.SummaryFile), &result))
	return result
}

func TestEndToEndSeveralHostsPassWithoutTwoHostsResults(t *testing.T) {
	t.Parallel()
	if result := runHosts(t, nil, "a", "d"); result.Offered == 0 || result.Confirmed != result.Offered || countWarnings(result) != 2 {
		t.Errorf("the summary is\n%v", &result)
	}
}

func TestEndToEndSeveralHostsPassWithDigests(t *testing.T) {
	t.Parallel()
	if result := runHosts(t, []string{"--digests"}); result.SignedTransactions == 0 || result.Confirmed != result.Offered || countWarnings(result) != 0 {
		t.Errorf("the summary is\n%v", &result)
	}
}

func TestEndToEndCarriedPaymentsOfOfflinePayersPassBothCheckers(t *testing.T) {
	t.Parallel()
	executable, directory := buildExecutable(t), t.TempDir()
	path := filepath.Join(directory, "scenario.toml")
	requireNoError(t, os.WriteFile(path, []byte(`drain_s = 60
validators.count = 6
phones = { count = 200, mean_online_s = 1000, mean_offline_s = 1000 }
phases = [{ duration_s = 20, tx_per_s = 5, carried_share = 1 }]`), 0o600))
	runCommand(t, executable, "bench", path, "--out", directory)
	runCommand(t, executable, "bench", "promises", directory)
	var result summary.Summary
	requireNoError(t, record.ReadJSON(filepath.Join(directory, record.SummaryFile), &result))
	if result.Offered == 0 || result.Carried.Confirmed != result.Offered {
		t.Errorf("the summary is\n%v", &result)
	}
}

func TestEndToEndDemoConfirmsAPaymentAndRemovesItsFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output := runCommand(t, "env", "TMPDIR="+directory, buildExecutable(t), "demo")
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) > 0 || !strings.Contains(output, "The recipient verified 12.50") {
		t.Errorf("the demo left %v (%v) and printed\n%s", entries, err, output)
	}
}

// runLocalnet starts localnet, interrupts it once it is ready, and returns its output up to then.
func runLocalnet(t *testing.T, executable, directory string) (output string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), executable, "localnet", "--directory", directory, "--validators", "4", "--wallets", "2")
	command.Stderr = t.Output()
	pipe, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	for lines := bufio.NewScanner(pipe); !strings.Contains(output, "Ctrl-C") && lines.Scan(); {
		output += lines.Text() + "\n"
	}
	requireNoError(t, command.Process.Signal(os.Interrupt))
	_, err = io.Copy(io.Discard, pipe)
	requireNoError(t, err)
	requireNoError(t, command.Wait())
	return output
}

func TestEndToEndLocalnetContinuesItsChain(t *testing.T) {
	t.Parallel()
	executable, directory := buildExecutable(t), t.TempDir()
	var genesisFiles []string
	for _, expected := range []string{"Creating a network of 4", "Continuing the network"} {
		if output := runLocalnet(t, executable, directory); !strings.Contains(output, expected) || !strings.Contains(output, "wallet-2") {
			t.Fatalf("the output lacks %q or the wallets:\n%s", expected, output)
		}
		data, err := os.ReadFile(filepath.Join(directory, "genesis.json"))
		requireNoError(t, err)
		genesisFiles = append(genesisFiles, string(data))
	}
	if genesisFiles[0] != genesisFiles[1] {
		t.Error("the second start replaced genesis")
	}
}
