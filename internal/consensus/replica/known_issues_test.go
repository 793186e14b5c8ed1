package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// Four of eight members, with 32% of the stake, send a false block slowly. About one seed in ten exceeds the bound.
func TestKnownIssueFaultySourcesDelayACatchUpByOverASlot(t *testing.T) {
	const honestCount, memberCount = 4, 8
	var longest time.Duration
	for seed := uint64(0); seed < 300 && longest <= slotLength; seed++ {
		n := startNetwork(t, memberCount, func(n *testNetwork) {
			n.random = rand.New(rand.NewPCG(seed, 9))
			for id := range memberCount {
				if n.genesis.Members[id].Stake = 8; id < honestCount {
					n.genesis.Members[id].Stake = 17
				}
			}
		})
		n.runBlocks(1)
		n.nodes[0].stop()
		n.submitPayments(testAccountCount, 300)
		n.runToHeight(2, time.Minute)
		record, err := n.nodes[1].ReadRecord(2)
		n.requireNoError(err)
		size := len(blocksync.EncodeContent(&record))
		n.answerChunkRequests(chaintest.NewBitmap(4, 5, 6, 7), func() (int, time.Duration) { return 100 * size, 1800 * time.Millisecond })
		n.nodes[0].start()
		startedAt := n.now
		n.requireDownloadWithin(10 * time.Minute)
		longest = max(longest, n.now.Sub(startedAt))
	}
	var violation error
	if longest > slotLength {
		violation = fmt.Errorf("the download of one block took %v, expected at most %v", longest, slotLength)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueSnapshotOfAThirdIsDecodedBeyondTheAvailableMemory(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.SnapshotBlocks = 4 })
	n.runBlocks(1)
	node := n.nodes[0]
	node.stop()
	n.runBlocks(12)
	node.getAvailableMemory = func() int64 { return 1000 }
	node.start()
	n.runToHeight(n.getHeight()+1, 5*time.Minute)
	var violation error
	if node.slowPaths["snapshot installed"] > 0 {
		violation = errors.New("the validator decoded a second state with 1,000 B of available memory")
	}
	knownissue.ExpectFailure(t, violation)
}
