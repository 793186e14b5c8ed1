package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var restartSeedCount = flag.Uint64("restart-seeds", longtest.Choose[uint64](12, 25), "number of seeds of TestRandomRestartsKeepEveryCertifiedBlock")

// listCertifiedBlocks returns, by height, the blocks for which a quorum has sent precommits, whoever received them.
func (n *testNetwork) listCertifiedBlocks() map[uint64]chain.Hash {
	counts, certified := make(map[chain.Vote]int), make(map[uint64]chain.Hash)
	for slot, block := range n.votes {
		if vote := slot.vote; vote.Type == chain.Precommit && block != (chain.Hash{}) {
			vote.Block = block
			if counts[vote]++; 3*counts[vote] > 2*len(n.nodes) {
				certified[vote.Height] = block
			}
		}
	}
	return certified
}

// Each seed loses messages, cuts all power at a random step of consensus and wipes from a third to two-thirds of
// the disks. The network fails the test on a fork or on conflicting votes.
func TestRandomRestartsKeepEveryCertifiedBlock(t *testing.T) {
	t.Parallel()
	unsavedCount := 0
	for seed := range *restartSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			count := 4 + random.IntN(4)
			n := startNetwork(t, count, func(n *testNetwork) { n.random, n.genesis.Parameters.CollectorCount = random, random.IntN(3) })
			n.runLoadedBlocks(1)
			n.submitPayments(8, 2)
			lossPercent, voteLimit := random.IntN(40), len(n.votes)+1+random.IntN(5*count)
			n.filter = func(_, _ chain.ValidatorID, _ protocol.Message) bool { return random.IntN(100) >= lossPercent }
			n.runUntil(time.Hour, "the power loss", func() bool { return len(n.votes) >= voteLimit })
			certified, savedHeight := n.listCertifiedBlocks(), n.getHeight()
			if _, isUnsaved := certified[savedHeight+1]; isUnsaved {
				unsavedCount++
			}
			n.deliveries = nil
			lowest := (count + 2) / 3
			for rank, index := range random.Perm(count) {
				disk := n.nodes[index].fs
				if rank < lowest || rank < count-lowest && random.IntN(2) == 0 {
					disk = vfs.NewMemory()
				}
				n.nodes[index].relaunchWith(disk)
			}
			// Operators approve in a random order and at different times, each once its validator has caught up.
			for _, index := range random.Perm(count) {
				n.runFor(time.Duration(random.Int64N(int64(5 * time.Second))))
				node := n.nodes[index]
				n.runUntil(time.Hour, "the end of the check", node.guard.isCaughtUp)
				if node.store.roster.RestartHeight == 0 {
					n.approveRestart(node)
				}
			}
			n.runUntil(time.Hour, "the restart", func() bool { return n.nodes[0].store.roster.RestartHeight > 0 })
			n.filter = nil
			n.requireResumed()
			for height, block := range certified {
				if n.hashes[height] != block {
					t.Fatalf("block %d was certified as %s, but the chain has %s", height, block, n.hashes[height])
				}
			}
		})
	}
	t.Logf("%d of %d seeds had a certified block that nobody had saved", unsavedCount, *restartSeedCount)
}

// Each seed cuts all power near a roster change. Some validators lose their signing state, with or without their
// candidates and blocks. Messages are then lost, and repeated up to 30 s later, while processes restart. Operators approve
// repeatedly, until the chain has passed a restart block.
func TestRandomRestartsWithDelayedDuplicatesKeepEveryCertifiedBlock(t *testing.T) {
	t.Parallel()
	for seed := range *restartSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 11))
			count := 4 + random.IntN(4)
			n := startNetwork(t, count, func(n *testNetwork) {
				n.random, n.genesis.Parameters.CollectorCount = random, random.IntN(3)
				n.genesis.Parameters.SnapshotBlocks = 1 + random.Uint64N(4)
			})
			n.runLoadedBlocks(1)
			n.submitPayments(8, 2)
			moved := createMember(random.IntN(count))
			moved.Address = "127.0.0.1:999"
			change := n.certifyChange(chain.RosterChange{Upsert: []chain.Member{moved}})
			n.nodes[0].SubmitActions(n.now, chain.Actions{Change: change})
			lossPercent, voteLimit := random.IntN(30), len(n.votes)+1+random.IntN(5*count)
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				if random.IntN(4) == 0 {
					delay := time.Duration(random.Int64N(int64(30 * time.Second)))
					n.scheduleDelivery(n.now.Add(delay), from, to, protocol.Encode(message))
				}
				return random.IntN(100) >= lossPercent
			}
			n.runUntil(time.Hour, "the power loss", func() bool { return len(n.votes) >= voteLimit })
			certified, lowest := n.listCertifiedBlocks(), (count+2)/3
			for rank, index := range random.Perm(count) {
				prefixes := []string{""}
				if rank < lowest || rank < count-lowest && random.IntN(2) == 0 {
					prefixes = [][]string{nil, {candidatePrefix}, {candidatePrefix, "blocks", "snapshot"}}[random.IntN(3)]
				}
				n.nodes[index].relaunchWithFiles(prefixes...)
			}
			isResumed := func() bool {
				tip := n.nodes[0].store.tip
				return tip.roster.RestartHeight > 0 && tip.proof.Header.Height > tip.roster.RestartHeight
			}
			for step := 0; !isResumed(); step++ {
				if step == 3600 {
					t.Fatalf("the chain is at height %d after an hour", n.getHeight())
				}
				node := n.nodes[random.IntN(count)]
				if step < 120 && random.IntN(10) == 0 {
					node.relaunchWith(node.fs)
				} else if random.IntN(20) < count && node.guard.isCaughtUp() {
					n.approveRestart(node)
				}
				n.runFor(time.Second)
			}
			for height, block := range certified {
				if n.hashes[height] != block {
					t.Fatalf("block %d was certified as %s, but the chain has %s", height, block, n.hashes[height])
				}
			}
		})
	}
}
