package replica

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// startEarlierRelease returns a halted network of format 3 with ordinary votes in its signing states.
func startEarlierRelease(t *testing.T) *testNetwork {
	u := &upgradeRun{testNetwork: startNetwork(t, 4, func(n *testNetwork) { n.genesis.Format = chain.Format3 })}
	u.runUntil(10*slotLength, "two blocks", func() bool {
		u.permitOldFormatVotes()
		return u.getHeight() >= 2
	})
	takeBackups(u.nodes...)()
	u.runFor(2 * slotLength)
	return u.testNetwork
}

// isCopyWithRestoredTimes starts node again with Config.HasRestoredFileTimes.
func isCopyWithRestoredTimes(node *testNode) bool {
	node.hasRestoredFileTimes = true
	takeBackups(node)()
	return node.GetStatus().DiskIsCopy
}

func TestRestoredFileTimesMarkACopyOnlyBeforeTheApproval(t *testing.T) {
	n := startEarlierRelease(t)
	if !isCopyWithRestoredTimes(n.nodes[0]) {
		t.Error("the restored signing state of an earlier release counts as the original")
	}
	n.runFor(slotLength)
	if n.approveRestart(n.nodes[1]); isCopyWithRestoredTimes(n.nodes[1]) {
		t.Error("the original counts as a copy after its approval")
	}
	n.runFor(slotLength)
	n.approveRestart(n.nodes...)
	if n.requireResumed(); isCopyWithRestoredTimes(n.nodes[2]) {
		t.Error("the original counts as a copy after the upgrade")
	}
}

// An approval with 0.3.0 saves the same signing state as one with this release.
func TestKnownIssueBackupOfAnUnfinishedRestartBesideOldOriginFilesIsNotDetected(t *testing.T) {
	n := startEarlierRelease(t)
	n.approveRestart(n.nodes[0])
	var violation error
	if !isCopyWithRestoredTimes(n.nodes[0]) {
		violation = errors.New("the restored signing state counts as the original")
	}
	knownissue.ExpectFailure(t, violation)
}
