package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
)

// forgeShards alters the payloads of the relayed and served shards that isForged selects. It returns a count of the compact shards sent.
func (n *testNetwork) forgeShards(isForged func(from, to chain.ValidatorID) bool) (compactCount *int) {
	compactCount = new(int)
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		shard, isShard := message.(*protocol.Shard)
		if isShard && shard.IsCompact {
			*compactCount++
		}
		if isShard && !shard.Relay && isForged(from, to) {
			shard.Data = append([]byte(nil), shard.Data...)
			shard.Data[len(shard.Data)-1] ^= 1
		}
		return true
	}
	return compactCount
}

func TestForgedCompactShardsDelayOnlyOneBlock(t *testing.T) {
	const validatorCount = 16
	for name, hasOneVictim := range map[string]bool{"all receivers": false, "one receiver": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, validatorCount)
			victim := chain.ValidatorID(9)
			if n.getProposer().id == victim {
				victim++
			}
			isForged := func(from, to chain.ValidatorID) bool { return from < 5 && (to == victim || !hasOneVictim) }
			for blockIndex := range 4 {
				compactCount, requestsBefore := n.forgeShards(isForged), n.sentCounts[protocol.KindShardRequest]
				for account := range 10 {
					n.nodes[account%validatorCount].Submit(n.now, [][]byte{n.signPayment(account, ledger.MaxRows)})
				}
				n.runBlocks(1)
				n.requireExecuted()
				hasRepaired := n.sentCounts[protocol.KindShardRequest] > requestsBefore
				if isFirst := blockIndex == 0; (*compactCount > 0) != isFirst || hasRepaired && !isFirst {
					t.Fatalf("block %d: %d compact shards and repair is %v, expected compact shards in block 0 and neither later", blockIndex, *compactCount, hasRepaired)
				}
			}
		})
	}
}
