//go:build e2e

package office_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

// historyNetwork runs validators that were built with the tag shorthistory, so a segment has 16 blocks.
type historyNetwork struct {
	*machine
	executable string
	members    []*historyMember
}

type historyMember struct {
	name, directory string
	config          node.Config
	process         *process.Process
}

func (m *historyMember) getDataPath(elements ...string) string {
	return filepath.Join(append([]string{m.directory, node.DataDirectory}, elements...)...)
}

func (h *historyNetwork) startMember(m *historyMember) {
	started, err := process.Start(
		exec.CommandContext(h.t.Context(), h.executable, "node", m.directory, "--allow-volatile-storage"),
		m.directory+".log",
	)
	requireNoError(h.t, err)
	m.process = started
	h.t.Cleanup(func() {
		started.Kill()
		if h.t.Failed() && m.process == started {
			h.t.Logf("%s:\n%s", m.name, process.ReadLogExcerpt(m.directory+".log"))
		}
	})
}

func (h *historyNetwork) fetchStatus(m *historyMember) (status node.Status) {
	if m.process.HasExited() {
		h.t.Fatalf("%s has exited", m.name)
	}
	if response, err := http.Get("http://" + m.config.AdminAddress + "/status"); err == nil {
		defer response.Body.Close()
		_ = json.NewDecoder(response.Body).Decode(&status) // An incomplete status satisfies no condition.
	}
	return status
}

func (h *historyNetwork) waitForStatus(description string, members []*historyMember, accept func(node.Status) bool) {
	h.t.Helper()
	start := time.Now()
	for _, m := range members {
		for status := h.fetchStatus(m); !accept(status); status = h.fetchStatus(m) {
			if time.Since(start) > stepTimeout {
				h.t.Fatalf("%s: %s is at height %d with problem %q and history %+v",
					description, m.name, status.Height, status.Problem, status.History)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	h.t.Logf("%s: %.1f s", description, time.Since(start).Seconds())
}

func formatSegmentName(start uint64) string { return fmt.Sprintf("blocks-%020d.log", start) }

func holdsShare(status node.Status) bool {
	return status.Ready && status.History.SegmentCount > 0 && status.History.HeldCount == status.History.SegmentCount
}

// damageFiles flips a bit in the middle of each file that matches pattern, and returns the original contents.
func (h *historyNetwork) damageFiles(pattern string) map[string][]byte {
	h.t.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		h.t.Fatalf("no file matches %s; error %v", pattern, err)
	}
	originals := make(map[string][]byte)
	for _, path := range paths {
		file, openError := os.OpenFile(path, os.O_WRONLY, 0)
		data, readError := os.ReadFile(path)
		requireNoError(h.t, errors.Join(openError, readError))
		offset := max(len(data)/2, len(data)-300)
		_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
		requireNoError(h.t, errors.Join(err, file.Close()))
		originals[path] = data
	}
	return originals
}

func (h *historyNetwork) verifyStorage(m *historyMember, isIntact bool) string {
	h.t.Helper()
	output, err := exec.Command(h.executable, "storage", "verify", m.getDataPath()).CombinedOutput()
	if isIntact != (err == nil) {
		h.t.Fatalf("storage verify of %s has error %v:\n%s", m.name, err, output)
	}
	return string(output)
}

// replaceMember kills the member at index for good, and has the operators approve a new one.
func (h *historyNetwork) replaceMember(index int, name string) *historyMember {
	removed := h.members[index]
	removed.process.Kill()
	port, err := devnet.FindFreePorts(h.t.Context(), 2)
	requireNoError(h.t, err)
	added := &historyMember{name: name, directory: filepath.Join(h.directory, name)}
	h.runCommand("init %s --name %[1]s --address 127.0.0.1:%d --stake 1", name, port)
	h.runCommand("genesis install %s %s", filepath.Dir(h.cluster.GenesisPath), name)
	added.config, err = node.LoadConfig(added.directory)
	requireNoError(h.t, err)
	added.config.Listen, added.config.AdminAddress = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	added.config.APIAddress = added.config.Listen
	requireNoError(h.t, added.config.Save(added.directory))
	h.startMember(added)

	var approvers []string
	for _, approver := range slices.Delete(slices.Clone(h.members), index, index+1)[:2*len(h.members)/3+1] {
		approvers = append(approvers, approver.directory)
	}
	h.changeRoster(fmt.Sprintf("--remove %s --add %s", removed.name, h.runCommand("roster code %s", name)), approvers...)
	h.members[index] = added
	return added
}

func startHistoryNetwork(t *testing.T, validatorCount int) *historyNetwork {
	h := &historyNetwork{executable: filepath.Join(t.TempDir(), "mixledger")}
	output, err := exec.Command(
		"go",
		"build",
		"-tags",
		"shorthistory",
		"-o",
		h.executable,
		"../../cmd/mixledger",
	).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	parameters := getFastParameters()
	parameters.BlockInterval, parameters.SnapshotBlocks = time.Second, 4
	parameters.HandoffOffset = 200 * time.Millisecond
	parameters.AnswerDeadline, parameters.ReplyDrain = 700*time.Millisecond, 150*time.Millisecond
	firstPort, err := devnet.FindFreePorts(t.Context(), validatorCount)
	requireNoError(t, err)
	directory := t.TempDir()
	network, err := devnet.Create(directory, devnet.Spec{
		Addresses: devnet.ListAddresses(devnet.LoopbackHost, firstPort, validatorCount), Parameters: *parameters,
		AccountCount: 60_000, InitialBalance: openingBalance,
	})
	requireNoError(t, err)
	options := devnet.InstallOptions{Directory: directory, LogDirectory: directory, Start: time.Now()}
	for index := range validatorCount {
		options.Indexes = append(options.Indexes, index)
	}
	cluster, err := network.Install(options)
	requireNoError(t, err)
	h.machine = &machine{t: t, cluster: cluster, directory: t.TempDir()}
	for index, validator := range cluster.Validators {
		m := &historyMember{name: devnet.FormatName(index), directory: validator.Directory}
		m.config, err = node.LoadConfig(m.directory)
		requireNoError(t, err)
		h.members = append(h.members, m)
		h.startMember(m)
	}
	h.waitForStatus("start", h.members, func(status node.Status) bool { return status.Ready })
	return h
}

// startLoad has wallets pay recipient without a pause. The result stops them, and returns the number of payments.
func (h *historyNetwork) startLoad(recipient string) (stop func() int) {
	const walletCount = 3
	ctx, cancel := context.WithCancel(h.t.Context())
	var group sync.WaitGroup
	counts := make([]int, walletCount)
	for index := range walletCount {
		name := fmt.Sprint("payer-", index)
		h.createFundedWallet(name, uint32(10+index))
		h.startWallet(name)
		group.Go(func() {
			for ; ctx.Err() == nil; counts[index]++ {
				output, err := h.buildCommand(
					fmt.Sprintf("wallet pay %s 0.01 --id load-%d --wallet %s", recipient, counts[index], name),
				).CombinedOutput()
				if err != nil && h.t.Context().Err() == nil {
					h.t.Errorf("%s: %v\n%s", name, err, output)
					return
				}
			}
		})
	}
	h.t.Cleanup(group.Wait)
	return func() (count int) {
		cancel()
		group.Wait()
		for _, walletPayments := range counts {
			count += walletPayments
		}
		return count
	}
}

func TestEndToEndHistorySurvivesLossesReplacementsAndDamage(t *testing.T) {
	t.Parallel()
	const segmentLength, firstShare = 16, "00000000000000000000.*"
	h := startHistoryNetwork(t, 8)
	offline := h.createFundedWallet("offline", 1)
	merchant := h.createFundedWallet("merchant", 2)
	h.createFundedWallet("early", 3)
	early, _ := h.startWallet("early")
	stopLoad := h.startLoad(merchant)
	earlyAmounts := []string{"1.01", "1.02", "1.03", "1.04", "1.05"}
	// The wallet "resender" has signed the first payment, and has not seen its outcome.
	firstPayment := fmt.Sprintf("wallet pay %s %s --id first", offline, earlyAmounts[0])
	h.runCommand("%s --wait 0 --wallet early", firstPayment)
	h.waitUntilSigned("early", "first")
	h.killCommand(early)
	requireNoError(t, os.Remove(filepath.Join(h.directory, "early", "control"))) // A socket cannot be copied.
	requireNoError(t, os.CopyFS(filepath.Join(h.directory, "resender"), os.DirFS(filepath.Join(h.directory, "early"))))
	early, _ = h.startWallet("early")
	requireText(t, h.runCommand("%s --wallet early", firstPayment), "Confirmed")
	for _, amount := range earlyAmounts[1:] {
		requireText(t, h.runCommand("wallet pay %s %s --wallet early", offline, amount), "Confirmed")
	}
	h.killCommand(early)
	earlyHeight := h.fetchStatus(h.members[0]).Height

	t.Log("during the conversion, a validator is killed, a block log is damaged and a disk is wiped")
	// The payments can take so many blocks that the first segment is deleted, so the faults hit the one that is open now.
	segmentStart := earlyHeight - earlyHeight%segmentLength
	segmentName := formatSegmentName(segmentStart)
	h.waitForStatus("complete segment", h.members[1:3], func(status node.Status) bool {
		return status.Height >= segmentStart+segmentLength
	})
	h.damageFiles(h.members[1].getDataPath(segmentName))
	h.members[2].process.Kill()
	// Version 0.2.0 moved a segment to an archive and left a marker. The upgrade step links the segment back.
	logged, archived := h.members[2].getDataPath(segmentName), filepath.Join(t.TempDir(), segmentName)
	marker := strings.TrimSuffix(logged, ".log") + ".archived"
	requireNoError(
		t,
		errors.Join(os.Rename(logged, archived), os.WriteFile(marker, nil, 0o600), os.Symlink(archived, logged)),
	)
	h.startMember(h.members[2])
	wipeMember := func(m *historyMember) {
		m.process.Kill()
		requireNoError(t, os.RemoveAll(m.getDataPath()))
		h.startMember(m)
		h.waitForStatus(
			"wiped validator votes",
			[]*historyMember{m},
			func(status node.Status) bool { return status.Ready },
		)
	}
	wipeMember(h.members[3])
	// WholeCount omits a segment that is unsurveyed, or was fetched since its survey, although its file exists.
	h.waitForStatus("early blocks deleted everywhere", h.members, func(status node.Status) bool {
		for _, m := range h.members {
			for start := uint64(0); start <= segmentStart; start += segmentLength {
				if _, err := os.Lstat(m.getDataPath(formatSegmentName(start))); !errors.Is(err, os.ErrNotExist) {
					return false
				}
			}
		}
		return holdsShare(status) && status.History.SegmentCount-status.History.WholeCount > int(earlyHeight/segmentLength)
	})

	t.Log("during the repair of a replaced validator, shares are damaged and another disk is wiped")
	h.replaceMember(4, "new-1")
	originals := h.damageFiles(h.members[5].getDataPath(node.HistoryDirectory, firstShare))
	wipeMember(h.members[6])
	h.waitForStatus("first repair", h.members, holdsShare)
	h.replaceMember(7, "new-2")
	h.waitForStatus("second repair", h.members[7:], holdsShare)
	h.waitForStatus("damaged files replaced", h.members[5:6], func(status node.Status) bool {
		for path, original := range originals {
			// The proofs come back with another validator's certificates.
			if actual, _ := os.ReadFile(path); !bytes.Equal(actual, original) && !strings.HasSuffix(path, ".proofs") {
				return false
			}
		}
		return holdsShare(status) && status.History.AtRiskCount == 0
	})
	requireText(t, h.verifyStorage(h.members[5], true), "blocks 1 to 15: 16 columns intact")
	requireText(t, h.runCommand("status %s", h.members[5].directory), "copies in the network", "Disk left")

	t.Log("a phone resends a payment whose block is coded, and is older than the 30 blocks that exits index")
	h.waitForStatus("early blocks not indexed", h.members, func(status node.Status) bool {
		return status.Height > earlyHeight+30
	})
	h.startWallet("resender")
	// The later payments show it that it is a replaced copy. It must still get the outcome of its own.
	h.waitForPayment("resender", "first", "confirmed", func(payment client.Payment) bool { return payment.Status == client.StatusConfirmed })

	t.Log("a phone that has been offline throughout lists its incoming payments")
	h.startWallet("offline")
	requireText(t, h.runCommand("wallet balance --wallet offline"), append(earlyAmounts, "1005.15")...)
	paymentCount := stopLoad()

	t.Log("the half that remains holds only what was repaired, and gives the whole chain")
	for _, m := range h.members[:4] {
		m.process.Kill()
	}
	for _, m := range h.members[6:] {
		h.runCommand("export chain %s.export --key @auditor --api %s", m.name, m.config.APIAddress)
		requireText(t, h.runCommand("verify %s.export", m.name), "Valid")
	}
	report := h.runCommand("export account %s --chain new-2.export", merchant)
	if count := strings.Count(report, ",0.01,confirmed"); count != paymentCount {
		t.Fatalf("the export has %d payments, expected %d:\n%s", count, paymentCount, report)
	}
	h.members[7].process.Kill()
	h.damageFiles(h.members[7].getDataPath(node.HistoryDirectory, "00000000000000000000.column-224"))
	requireText(t, h.verifyStorage(h.members[7], false), "15 columns intact, 1 damaged")
	t.Logf("%d payments in %d blocks", paymentCount, h.fetchStatus(h.members[6]).Height)
}
