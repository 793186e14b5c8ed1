package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// startOriginals returns a network at height 2 whose validators have checked originals from their next start on.
func startOriginals(t *testing.T, count int, options ...func(*testNetwork)) *testNetwork {
	n := startNetwork(t, count, options...)
	for _, node := range n.nodes {
		node.isCheckedOriginal = true
	}
	n.runBlocks(2)
	return n
}

// runBlackout stops every validator, and starts those in returning after a minute.
func (n *testNetwork) runBlackout(returning ...*testNode) {
	for _, node := range n.listRunning() {
		node.stop()
	}
	n.runFor(time.Minute)
	for _, node := range returning {
		node.start()
	}
}

// requireNoVotesBeyondTheWait is requireNoVotes for signer.SupermajorityWait and two slots.
func (n *testNetwork) requireNoVotesBeyondTheWait() {
	n.t.Helper()
	n.requireNoVotesFor(signer.SupermajorityWait + 2*slotLength)
}

func (n *testNetwork) requireNoVotesFor(duration time.Duration) {
	n.t.Helper()
	count := n.sentCounts[protocol.KindVote]
	if n.runFor(duration); n.sentCounts[protocol.KindVote] != count {
		n.t.Fatalf("%d votes were sent within %v, expected none", n.sentCounts[protocol.KindVote]-count, duration)
	}
}

// requireBlockAfterTheWait checks that nobody votes for signer.SupermajorityWait, and that a block follows at once.
func (n *testNetwork) requireBlockAfterTheWait() {
	n.t.Helper()
	n.requireNoVotesFor(signer.SupermajorityWait)
	n.runToHeight(n.getHeight()+1, 2*slotLength)
	n.requireSilentInRestart(n.nodes...)
}

func TestSupermajorityResumesAfterItsWait(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.runBlackout(n.nodes[:16]...)
	n.requireNoVotesBeyondTheWait()
	missing := chain.Bitmap{0, 0, 0b1111}
	expected := signer.Resumption{Missing: missing, AcceptsSupermajority: true, AnsweredStake: 16, RequiredStake: 17}
	if resumption := n.nodes[0].GetStatus().Resumption; *resumption != expected {
		t.Fatalf("resumption is %+v, expected %+v", resumption, expected)
	}
	n.nodes[16].start()
	n.requireNoVotesFor(signer.SupermajorityWait / 2)
	if wait := n.nodes[0].GetStatus().Resumption.RemainingWait; wait < 30*time.Second || wait > 33*time.Second {
		t.Fatalf("the remaining wait is %v, expected about 31 s", wait)
	}
	n.requireNoVotesFor(signer.SupermajorityWait / 2)
	n.runToHeight(3, 2*slotLength)
	n.nodes[17].start()
	n.runUntilRecovered(n.nodes[17])
}

func TestLastMemberEndsTheWaitOfASupermajority(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.runBlackout(n.nodes[:19]...)
	n.requireNoVotesFor(2 * slotLength)
	n.nodes[19].start()
	n.runToHeight(3, slotLength)
}

func TestSmallRosterWaitsForEveryMember(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, signer.MinSupermajorityMembers-1)
	n.runBlackout(n.nodes[1:]...)
	n.requireNoVotesBeyondTheWait()
}

// 17 of 20 return, and validator 0 is needed for the supermajority.
func TestKnownIssueQuorumDoesNotResumeAfterABlackout(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 7)
	n.runBlackout(n.nodes[1:]...)
	var violation error
	if n.runFor(2 * signer.SupermajorityWait); n.getHeight() == 2 {
		violation = errors.New("six of seven validators run, and the height is still 2")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestOnlyOriginalsCountTowardsASupermajority(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testNode){
		"unknown_identity": func(node *testNode) { node.isCheckedOriginal = false },
		"known_copy":       func(node *testNode) { node.isCopy = true },
		"stale":            func(node *testNode) { node.fs = vfs.NewMemory() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startOriginals(t, 20)
			n.runBlackout()
			change(n.nodes[0])
			n.runBlackout(n.nodes[:17]...)
			n.requireNoVotesBeyondTheWait()
			n.nodes[17].start()
			n.requireBlockAfterTheWait()
			n.runUntilRecovered(n.nodes[0])
		})
	}
}

func TestDisksOfUnknownIdentityResumeWithEveryMember(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 20)
	n.runBlocks(2)
	n.runBlackout(n.nodes[1:]...)
	n.requireNoVotesBeyondTheWait()
	n.nodes[0].start()
	n.runToHeight(3, slotLength)
}

// A quarter keeps running, on disks of unknown identity. That is no trusted third.
func TestTrustedDisksCountTowardsASupermajority(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	for _, node := range n.nodes[5:] {
		node.stop()
	}
	for _, node := range n.nodes[5:17] {
		node.start()
	}
	if n.runFor(signer.SupermajorityWait); n.getHeight() != 2 {
		t.Fatalf("height is %d before the end of the wait, expected 2", n.getHeight())
	}
	n.runToHeight(3, 2*slotLength)
}

func TestRebootsDuringAShutdownNeedNoOperator(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.deliveries, n.filter = nil, func(_, _ chain.ValidatorID, _ protocol.Message) bool { return false }
	for index, node := range n.nodes {
		if node.stop(); index < 17 {
			node.start()
		}
		n.runFor(5 * time.Second)
	}
	n.filter = nil
	n.requireBlockAfterTheWait()
}

func TestFalseHeightDoesNotBlockASupermajority(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if reply, isReply := message.(*protocol.ProbeReply); isReply && from == 0 {
			reply.Height, reply.Horizon = 1000, 1001
		}
		return true
	}
	n.runBlackout(n.nodes[:18]...)
	n.requireBlockAfterTheWait()
}

// Of a stake of 300, the signers of the last blocks hold 201, and a supermajority needs 241, so the two share 142, or 47.3%.
// Signers with 141 return to volume snapshots, and signers with 59 stay down. One more signer has the stake 1.
func TestRevertingABlockNeedsRollbacksInSevenFifteenthsOfTheStake(t *testing.T) {
	t.Parallel()
	stakes := slices.Concat([]uint64{1}, slices.Repeat([]uint64{17}, 8), []uint64{5}, []uint64{15, 15, 15, 14}, []uint64{17, 17, 17, 16, 16, 16})
	for name, test := range map[string]struct {
		isRolledBack, isIntact, isRemembered, isReverted bool
	}{
		"141_and_one_absent":             {},
		"141_and_one_intact":             {isIntact: true},
		"142":                            {isRolledBack: true, isReverted: true},
		"142_and_a_witness_near_the_end": {isRolledBack: true, isRemembered: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startOriginals(t, len(stakes), func(n *testNetwork) {
				for index, stake := range stakes {
					n.genesis.Members[index].Stake = stake
				}
			})
			last, rolledBack, absent, others := n.nodes[0], n.nodes[1:10], n.nodes[10:14], n.nodes[14:]
			if test.isRolledBack {
				rolledBack = n.nodes[:10]
			}
			for _, node := range others {
				node.stop()
			}
			restore := takeBackups(rolledBack...)
			n.runToHeight(4, time.Hour)
			err := n.findRevertedBlock(func() {
				n.runBlackout(others...)
				if restore(); test.isIntact {
					last.start()
				}
				if n.runFor(signer.SupermajorityWait - 2*time.Second); test.isRemembered {
					absent[0].start()
				}
			})
			if (err != nil) != test.isReverted {
				t.Fatalf("result is %v, expected a reverted block: %v", err, test.isReverted)
			}
			if !test.isReverted && len(n.votes) > 0 {
				t.Fatalf("%d votes were sent, expected none", len(n.votes))
			}
		})
	}
}

// The schedule is that of TestKnownIssueValidatorThatMovesDuringAHaltConfirmsNoDisk, in a roster of 20.
func TestValidatorsThatMoveDuringAHaltNeedOnlyASupermajority(t *testing.T) {
	t.Parallel()
	n := startOriginals(t, 20)
	for _, node := range n.nodes[9:] {
		node.stop()
	}
	n.nodes[0].isCopy = true
	for _, index := range []int{0, 1, 2, 3, 0} {
		n.runFor(slotLength)
		takeBackups(n.nodes[index])()
	}
	for _, node := range n.nodes[9:18] {
		node.start()
	}
	n.runToHeight(4, signer.SupermajorityWait+3*slotLength)
}
