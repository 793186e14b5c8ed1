//go:build e2e

package upgrade_test

import (
	"os"
	"testing"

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

// changeRoster takes a change through three approvals and its submission, and returns its description.
func (s *site) changeRoster(flags string) string {
	s.t.Helper()
	description := s.runCommand("roster propose a --out change.json %s", flags)
	for _, name := range []string{"a", "b", "c"} {
		s.runCommand("roster approve %s change.json --out %[1]s.change", name)
	}
	s.runCommand("roster submit a change.json a.change b.change c.change")
	return description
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
	s.runCommand("restart propose a --out restart.json")
	s.requireRefusal("less than a third", "restart submit a restart.json %s", s.approveRestart("a", "c", "d"))
	s.runCommand("restart submit c restart.json a.approval c.approval %s", s.approveRestart("b"))
	s.waitForStatus("the recovery", isReady, validatorNames...)
	s.runCommand("wallet pay %s 2 --id halted --wallet ada", accounts["ben"])

	s.writeFile("next.json", `{"snapshot_blocks": 2, "mean_hop_delay_ns": 10000000, "collector_count": 0}`)
	s.requireText(s.changeRoster("--parameters next.json"), "snapshot_blocks: 60 -> 2", "collector_count: 3 -> 0")
	s.runCommand("wallet pay %s 4 --id changed --wallet ada", accounts["ben"])
	s.requireText(s.runCommand("roster show d"), `"snapshot_blocks": 2,`)
	s.requireBalance("ben", 1007_00)

	s.runCommand("wallet receipt before before.receipt --wallet ada")
	s.runCommand("wallet receipt changed changed.receipt --wallet ada")
	s.runCommand("export chain whole.chain --key auditor.key")
	for _, file := range []string{"before.receipt", "changed.receipt", "whole.chain"} {
		s.runCommand("verify %s", file)
	}
}
