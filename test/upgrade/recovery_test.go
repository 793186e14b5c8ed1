//go:build e2e

package upgrade_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/node"
)

const shortSlots = `{"block_interval_ns": 2000000000, "mean_hop_delay_ns": 15000000, "handoff_offset_ns": 300000000,
	"answer_deadline_ns": 1200000000, "reply_drain_ns": 300000000}`

func (s *site) wipeValidators(names ...string) {
	s.killProcesses(names...)
	for _, name := range names {
		s.requireNoError(os.RemoveAll(s.getPath(name + "/data")))
	}
	s.startProcesses("node %s", names...)
}

// changeRoster takes the network's first proposal through three approvals, and returns its description.
func (s *site) changeRoster(flags string) string {
	s.t.Helper()
	description := s.runCommand("roster propose a %s", flags)
	s.runCommand("roster approve a 1")
	s.runCommand("roster approve b 1")
	s.requireText(s.runCommand("roster approve c 1"), "is applied")
	return description
}

// changeRosterByFiles is changeRoster in the releases before format 5.
func (s *site) changeRosterByFiles(flags string) {
	s.t.Helper()
	s.runCommand("roster propose a --out change.json %s", flags)
	for _, name := range []string{"a", "b", "c"} {
		s.runCommand("roster approve %s change.json --out %[1]s.change", name)
	}
	s.runCommand("roster submit a change.json a.change b.change c.change")
}

func TestEndToEndRecoveryAndParameterChange(t *testing.T) {
	t.Parallel()
	s := newSite(t, getCurrentExecutable)
	s.startNetwork(shortSlots)
	accounts := s.enrolWallets("ada", "ben")
	s.runCommand("wallet pay %s 1 --id before --wallet ada", accounts["ben"])

	s.wipeValidators("c", "d")
	s.waitForStatus("the halt", func(status node.Status) bool { return status.Replica.CaughtUp && status.IsHalted() }, validatorNames...)
	s.requireText(s.runCommand("status a"), "only stake 20 of 40 can vote", "c, d")
	s.requireRefusal("", "wallet pay %s 2 --id halted --wallet ada --wait 3s", accounts["ben"])
	s.requireRefusal("next height is", "restart approve a 1000000")
	s.approveRestart("c", "d", "a")
	s.waitUntil("three approvals", func() error {
		if output := s.runCommand("restart show b"); !strings.Contains(output, "not approved: b") {
			return errors.New(output)
		}
		return nil
	})
	s.approveRestart("b")
	s.waitForStatus("the recovery", isReady, validatorNames...)
	s.runCommand("wallet pay %s 2 --id halted --wallet ada", accounts["ben"])

	// The first approver's key is lost, so the stake replaces it.
	s.requireNoError(os.Remove(s.getPath("first.key")))
	s.writeFile("roles.json", fmt.Sprintf(`{"approvers": [%q, %q], "registrars": [%q], "auditors": [%q], "token_authority": %q}`,
		s.runCommand("key create first.key"), s.runCommand("key show second.key"), s.runCommand("key show registrar.key"),
		s.runCommand("key show auditor.key"), s.runCommand("key show token.key")))
	s.writeFile("next.json", `{"snapshot_blocks": 2, "mean_hop_delay_ns": 10000000, "collector_count": 0}`)
	s.requireText(s.changeRoster("--parameters next.json --roles roles.json"), "ALL role keys", "snapshot_blocks: 60 -> 2", "collector_count: 3 -> 0")
	s.runCommand("wallet pay %s 4 --id changed --wallet ada", accounts["ben"])
	s.requireText(s.runCommand("roster show d"), `"snapshot_blocks": 2,`)
	s.runCommand("office issue %s 8 --proposal replaced.proposal --key first.key --yes", accounts["ben"])
	s.executeProposal("replaced.proposal")
	s.requireBalance("ben", 1015_00)

	s.runCommand("wallet receipt before before.receipt --wallet ada")
	s.runCommand("wallet receipt changed changed.receipt --wallet ada")
	s.runCommand("export chain whole.chain --key auditor.key")
	for _, file := range []string{"before.receipt", "changed.receipt", "whole.chain"} {
		s.runCommand("verify %s", file)
	}
}

func TestEndToEndValidatorsAreUpgradedOneByOne(t *testing.T) {
	t.Parallel()
	last := releases[len(releases)-1]
	s := newSite(t, last.getExecutable)
	s.startNetwork(last.parameters)
	replaceBinary := func(names ...string) {
		s.installRelease(getCurrentExecutable)
		s.killProcesses(names...)
		s.startProcesses("node %s", names...)
	}
	replaceBinary("d")
	s.requireRefusal("another release", "restart show a")
	s.installRelease(last.getExecutable)
	height := s.waitForStatus("a block", isReady, "a").Height
	height = s.waitForStatus("three blocks without d", func(status node.Status) bool { return status.Height > height+2 }, "a").Height
	replaceBinary("a")
	s.waitForStatus("a link between the new binaries only", func(status node.Status) bool { return status.ReachableStake == 20 }, "a", "d")
	replaceBinary("b")
	s.approveRestart("a", "b", "d")
	replaceBinary("c")
	s.waitForStatus("the current format", func(status node.Status) bool { return isUpgraded(status) && status.Height > height }, validatorNames...)
}

func TestEndToEndBackupOfAReleaseIsACopy(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, s *site, old release) {
		s.startNetwork(old.parameters)
		s.killProcesses(validatorNames...)
		s.requireNoError(devnet.CopyDirectory(s.getPath("backup"), s.getPath("a")))
		s.requireNoError(errors.Join(os.RemoveAll(s.getPath("a")), os.Rename(s.getPath("backup"), s.getPath("a"))))
		s.installRelease(getCurrentExecutable)
		s.startProcesses("node %s", "a", "b", "c")
		isCaughtUp := func(status node.Status) bool { return status.Replica.CaughtUp }
		if origin := s.waitForStatus("the catch-up", isCaughtUp, "b").Origin; (origin.Kind == node.OriginCopy) == old.hasOriginFiles() {
			t.Errorf("the origin of an untouched directory is %+v", origin)
		}
		s.waitUntil("the refusal", func() error {
			height := s.waitForStatus("the catch-up", isCaughtUp, "a").Height
			_, err := s.tryCommand("restart approve a %d", height+1)
			if err == nil {
				t.Fatal("the backup has approved the restart")
			} else if strings.Contains(err.Error(), "is a copy") {
				return nil
			}
			return err
		})
	})
}
