package host

import (
	"maps"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/node"
)

func TestLocateOffsetFindsTheLatestMatchingTime(t *testing.T) {
	for _, test := range []struct{ limit, offset, expected time.Duration }{
		{25, 3, 23}, {23, 3, 23}, {22, 3, 13},
		{25, 14, 24}, // a commit in the slot after the block's own
		{5, 7, -3},
	} {
		if actual := locateOffset(test.limit, test.offset, 10); actual != test.expected {
			t.Errorf("locateOffset(%d, %d, 10) is %d, expected %d", test.limit, test.offset, actual, test.expected)
		}
	}
}

func TestCommitThatIsReadAfterAPauseKeepsItsTime(t *testing.T) {
	status := node.Status{BlockAge: 21 * time.Second}
	status.Replica.Stages.Commit = 1700 * time.Millisecond
	if actual, expected := locateCommit(192700*time.Millisecond, status, 10*time.Second), 171700*time.Millisecond; actual != expected {
		t.Errorf("the commit is at %v, expected %v", actual, expected)
	}
}

func TestStagesOfAnEarlierBlockAreNotDated(t *testing.T) {
	var previous, status node.Status
	previous.Replica.Stages.Height, status.Replica.Stages.Height = 16, 18
	for savedHeight, expected := range map[uint64]bool{18: true, 19: false} {
		status.Height = savedHeight
		if actual := hasNewCommit(previous, status); actual != expected {
			t.Errorf("hasNewCommit is %v for the stages of height 18 at height %d, expected %v", actual, savedHeight, expected)
		}
	}
}

func TestIdleBlocksFollowTheLoadAndTheLastTransaction(t *testing.T) {
	m := &monitor{lastBusyHeight: 2}
	for height := range int64(6) {
		m.observations = append(m.observations, record.Observation{Height: uint64(height + 1), CommittedMs: height * 10_000})
	}
	if afterTransaction, afterLoad := m.countIdleBlocks(0), m.countIdleBlocks(35*time.Second); afterTransaction != 4 || afterLoad != 2 {
		t.Errorf("idle block counts are %d and %d, expected 4 and 2", afterTransaction, afterLoad)
	}
}

func TestFlattenNumbersConvertsDurations(t *testing.T) {
	actual := flattenNumbers([]byte(`{"name":"a","height":3,"replica":{"stages":{"commit_ns":3250000000}}}`))
	if expected := map[string]float64{"height": 3, "replica.stages.commit_ms": 3250}; !maps.Equal(actual, expected) {
		t.Errorf("numbers are %v, expected %v", actual, expected)
	}
}
