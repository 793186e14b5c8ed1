package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
)

// forbidLowerRounds fails the test if a validator that has claimed a restart round votes in an ordinary one of that height.
func (n *testNetwork) forbidLowerRounds() {
	restartHeights := make(map[chain.ValidatorID]uint64)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Status:
			if message.Voting && signer.IsRestartRound(message.Round) {
				restartHeights[from] = message.Height
			}
		case *protocol.Vote:
			if message.Vote.Round < chain.RestartRound && message.Vote.Height == restartHeights[from] {
				n.t.Fatalf("validator %d has returned to a lower round: %+v", from, message.Vote)
			}
		}
		return true
	}
}

// approveDuringHalt has the operators of approvers approve, once their validators permit it.
func (n *testNetwork) approveDuringHalt(approvers ...*testNode) {
	n.t.Helper()
	n.runFor(slotLength)
	n.approveRestart(approvers...)
	n.requireNoVotesFor(2 * slotLength)
}

func TestLateMemberEndsAHaltAfterPartialApprovals(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ memberCount, approverCount int }{{4, 2}, {7, 3}, {20, 10}, {20, 13}} {
		t.Run(fmt.Sprintf("%d_of_%d", test.approverCount, test.memberCount), func(t *testing.T) {
			t.Parallel()
			n := startOriginals(t, test.memberCount)
			n.forbidLowerRounds()
			n.runBlackout(n.nodes[1:]...)
			n.approveDuringHalt(n.nodes[1 : 1+test.approverCount]...)
			n.nodes[0].start()
			n.runToHeight(3, 2*slotLength)
			n.requireResumed()
		})
	}
}

// Of the 17 that return, the approvers are under a third of the stake, and the others are no quorum.
func TestSupermajorityJoinsAMinorityOfApprovers(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.forbidLowerRounds()
	n.runBlackout(n.nodes[:15]...)
	n.approveDuringHalt(n.nodes[:4]...)
	n.nodes[15].start()
	n.nodes[16].start()
	n.runToHeight(3, signer.SupermajorityWait+2*slotLength)
	n.requireResumed()
}

func TestSavedApprovalsAreJoinedAfterAnotherBlackout(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.forbidLowerRounds()
	n.runBlackout(n.nodes[:15]...)
	n.approveDuringHalt(n.nodes[:10]...)
	n.runBlackout(n.nodes[:17]...)
	n.requireNoVotesFor(signer.SupermajorityWait)
	n.runToHeight(3, 2*slotLength)
	n.requireResumed()
}

func TestSavedApprovalsOfASmallRosterAreJoined(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 7)
	n.runBlackout(n.nodes[1:]...)
	n.approveDuringHalt(n.nodes[1:4]...)
	n.runBlackout(n.nodes...)
	n.runToHeight(3, 2*time.Minute)
	n.requireResumed()
}

func TestJoiningKeepsABlockThatNobodySaved(t *testing.T) {
	t.Parallel()
	n := startWithoutCollectors(t, 20)
	n.runLoadedBlocks(2)
	certified := n.certifyWithoutCommit(n.nodes[0].store.roster.Occupied())
	n.runBlackout(n.nodes[1:]...)
	n.approveDuringHalt(n.nodes[1:11]...)
	n.nodes[0].start()
	if n.runToHeight(5, 5*slotLength); n.hashes[3] != certified {
		t.Fatalf("block 3 is %s, but %s was certified", n.hashes[3], certified)
	}
}

func TestNobodyJoinsARestartThatTheOrdinaryRoundsDoNotNeed(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.runBlackout(n.nodes[1:]...)
	n.approveDuringHalt(n.nodes[1:7]...)
	n.nodes[0].start()
	n.runToHeight(3+signer.ApprovalSpan, 5*time.Minute)
	n.requireSilentInRestart(n.nodes...)
}

// The trusted validators are no quorum, so the restart would need the weaker assumptions of one with stale approvers.
func TestNobodyJoinsARestartThatNeedsStaleApprovers(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.haltByWiping(n.nodes[:7]...)
	n.approveRestart(n.nodes[:13]...)
	n.requireNoVotesBeyondTheWait()
}

func TestNobodyJoinsAnUpgrade(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 20, func(n *testNetwork) { n.genesis.Format = chain.Format3 })
	n.approveDuringHalt(n.nodes[:13]...)
}

// Without validator 0, the other 16 are no supermajority.
func TestAttestationEndsWithItsProcessAndMakesNoOriginal(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	moved := n.nodes[0]
	moved.isCopy = true
	n.runBlackout(n.nodes[:17]...)
	n.runFor(slotLength)
	n.requireNoError(moved.AttestAndApproveRestart(n.now, 3))
	n.requireNoVotesBeyondTheWait()
	moved.relaunchWith(moved.fs)
	n.runFor(slotLength)
	if status := moved.GetStatus(); !status.DiskIsCopy || status.RestartApprovers.Count() > 0 {
		t.Fatalf("status is %+v, expected an unconfirmed copy and no approver", status)
	}
}
