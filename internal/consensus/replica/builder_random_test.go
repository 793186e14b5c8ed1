package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var builderSeedCount = flag.Uint64("builder-seeds", 10, "number of seeds of TestRandomLanesCostNoRound")

// drawLane returns payments of the accounts from first to end - 1, some in sections. It may also hold the neighbouring
// accounts, repeated, old and distant sequence numbers, a flipped bit or a truncated tail.
func (n *testNetwork) drawLane(builder *testNode, first, end int) (data []byte) {
	random, state := n.random, builder.store.state
	for account := max(0, first-random.IntN(6)/5); account < min(end+random.IntN(6)/5, len(n.keys)); account++ {
		stored, _ := state.GetAccount(uint32(account))
		n.sequences[account] = stored.Sequences.End
		for range random.IntN(3) {
			if random.IntN(30) == 0 {
				n.sequences[account] += []uint64{1, 31, 64, 1 << 20}[random.IntN(4)]
			}
			if random.IntN(60) == 0 && n.sequences[account] > 0 {
				n.sequences[account]--
			}
			data = append(data, n.signPayment(account, 1+random.IntN(20))...)
		}
		if random.IntN(end-first+1) == 0 {
			if batch, err := state.Check(data); err == nil {
				chunk, _ := state.NewBodyBuilder(builder.store.height, 0).BuildChunk(len(data), batch)
				data = slices.Clone(chunk.GetData())
			}
		}
	}
	if len(data) > 0 && random.IntN(8) == 0 {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	}
	if random.IntN(8) == 0 {
		data = data[:random.IntN(len(data)+1)]
	}
	return data
}

// Half of the builders deal and name a random lane, and some then deal a second one. A lane that the proposer admits
// must give a valid block, which a validator can also replay whole.
func TestRandomLanesCostNoRound(t *testing.T) {
	const blockCount = 6
	var laneCount, invalidCount uint64
	for seed := range *builderSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := startNetwork(t, 7, func(n *testNetwork) {
				n.random = rand.New(rand.NewPCG(seed, 11))
				n.accountsPerRange = testAccountCount / (2 + n.random.IntN(7))
			})
			for range blockCount {
				plan, proposer := n.waitForPlan(), n.getProposer()
				n.runFor(4 * linkDelay)
				for index, r := range plan.Ranges {
					if index == 0 || n.random.IntN(2) == 0 {
						continue
					}
					builder, first := n.nodes[r.Builder], int(plan.Ranges[index-1].End)
					round := builder.current.round
					job := round.builder.getJob(index)
					job.collector = nil
					for range 1 + n.random.IntN(4)/3 {
						job.part = round.builder.dealLane(index, n.drawLane(builder, first, int(r.End)))
						n.sendForged(builder.id, proposer.id, &protocol.Lane{Position: round.position, Part: job.part})
					}
					laneCount++
					n.requireNoError(builder.Advance(n.now))
				}
				n.runBlocks(1)
				if round := proposer.store.proof.Certificate.Round; round != 0 {
					t.Fatalf("block %d is of round %d, expected 0", proposer.getHeight(), round)
				}
			}
			invalidCount += n.countEvents("invalid lane")
			n.nodes[0].relaunchWith(n.nodes[0].fs)
			n.nodes[1].relaunchWith(vfs.NewMemory())
			n.runUntilRecovered(n.nodes[1])
		})
	}
	t.Logf("%d of %d random lanes were invalid", invalidCount, laneCount)
}
