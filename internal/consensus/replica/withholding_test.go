package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// 19 of 60 relays send nine validators none of the block's shards. A stripe has spare shards for 12.
func TestWithheldShardsAreRepairedWithinTheFailureDetectorsTolerance(t *testing.T) {
	t.Parallel()
	const validatorCount, honestCount, victimCount, paymentCount = 60, 41, 9, 1500
	for name, test := range map[string]struct{ isWithholding, isTrickling bool }{
		"control": {}, "withheld shards": {true, false}, "withheld and forged shards": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, validatorCount, useLinks(getHomeLink), func(n *testNetwork) {
				n.addAccounts(paymentCount)
				n.accountsPerRange = len(n.keys) / 6
			})
			var faulty chain.Bitmap
			for id := chain.ValidatorID(honestCount); id < validatorCount; id++ {
				faulty.Set(id)
			}
			n.runBlocks(1)
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				return !test.isWithholding || message.GetKind() != protocol.KindShard || !faulty.Has(from) || to >= victimCount
			}
			if test.isTrickling {
				n.trickleShards(faulty)
			}
			n.submitToExits(paymentCount)
			n.runBlocks(1)
			var commits []time.Duration
			for _, node := range n.nodes {
				commits = append(commits, node.stages.Commit)
			}
			slices.Sort(commits)
			median := commits[validatorCount/2]
			n.requireLastCommit(0, median+time.Second+median/3)
			n.requireExecuted()
			requestCount, chunkCount := n.sentCounts[protocol.KindShardRequest], n.sentCounts[protocol.KindChunk]
			if (requestCount > 0) != test.isWithholding || chunkCount > 0 {
				t.Errorf("%d shard requests and %d chunks, expected no chunk, and requests only for withheld shards",
					requestCount, chunkCount)
			}
		})
	}
}
