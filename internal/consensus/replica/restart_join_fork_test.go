package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// One validator of four is faulty and one has lost its disk. No operator of the other two approves a restart.
func TestJoinedValidatorGivesAStaleApproverNoSupport(t *testing.T) {
	t.Parallel()
	const faulty, wiped, holder, laggard = 0, 1, 2, 3
	n := startWithoutCollectors(t, 4)
	n.runLoadedBlocks(2)
	restoreFaulty := takeBackups(n.nodes[faulty])
	n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return from != laggard && to != laggard }
	n.submitPayments(3, 1)
	n.runUntil(time.Minute, "block 3", func() bool { return n.nodes[holder].getHeight() == 3 })
	// The holder's messages are delayed, and the faulty validator denies its votes and claims to be diverted.
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if status, isStatus := message.(*protocol.Status); isStatus && from == faulty {
			status.Diverted = true
		}
		return from != holder && to != holder
	}
	n.requireNoError(n.findRevertedBlock(func() {
		restoreFaulty()
		n.nodes[wiped].relaunchWith(vfs.NewMemory())
		n.runFor(2 * time.Second)
		n.requireNoError(n.nodes[faulty].AttestAndApproveRestart(n.now, 3))
		n.requireNoError(n.nodes[wiped].ApproveRestart(n.now, 3))
	}))
	if events := n.nodes[laggard].slowPaths; events["restart joined"] == 0 {
		t.Fatalf("setup: the lagging validator has not joined; its events are %v", events)
	}
	if n.nodes[laggard].relaunchWith(n.nodes[laggard].fs); !n.nodes[laggard].guard.signer.HasJoined() {
		t.Error("the next process takes the saved restart round for its operator's approval")
	}
}
