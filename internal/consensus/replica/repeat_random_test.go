package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

var repeatSeedCount = flag.Uint64("repeat-seeds", 6, "number of seeds of TestRandomRepeatedBlocksDoNotForkOrHalt")

// drawBlockPrevotes returns a random prevote quorum for a block at position.Height and before position.Round, or nil.
func (b *byzantineRun) drawBlockPrevotes(position protocol.Position) *protocol.Certificate {
	var earlier []*protocol.Certificate
	for _, certificate := range b.certificates {
		vote := certificate.Vote
		isBlockPrevote := vote.Type == chain.Prevote && vote.Block != chain.Hash{}
		if isBlockPrevote && vote.Height == position.Height && tendermint.Round(vote.Round) < position.Round {
			earlier = append(earlier, certificate)
		}
	}
	if len(earlier) == 0 {
		return nil
	}
	return earlier[b.random.IntN(len(earlier))]
}

// revealMissingBlocks sends each validator the prevote quorum of its round if it lacks that quorum's block.
func (b *byzantineRun) revealMissingBlocks(from chain.ValidatorID) {
	for _, certificate := range b.certificates {
		for _, node := range b.nodes {
			vote := certificate.Vote
			isMissing := vote.Block != chain.Hash{} && node.current.candidates.get(vote.Block) == nil
			if isMissing && vote.Type == chain.Prevote && certificate.GetPosition() == node.current.round.position {
				b.sendForged(from, node.id, certificate)
			}
		}
	}
}

// requireHeldLocks fails the test if the machine of a running validator is locked on a block that it does not hold.
func (n *testNetwork) requireHeldLocks() {
	for _, node := range n.listRunning() {
		state := node.current.machine.GetState()
		if state.LockedRound != tendermint.NoRound && node.current.candidates.get(state.LockedValue) == nil {
			n.t.Fatalf("validator %d does not hold the block of its lock of round %d", node.id, state.LockedRound)
		}
	}
}

// The Byzantine validator keeps every block. As a proposer it repeats different old ones to different peers, and it
// reveals prevote quorums of any age. Downloads fail for long periods, and processes lose power. It then stops.
func TestRandomRepeatedBlocksDoNotForkOrHalt(t *testing.T) {
	t.Parallel()
	for seed := range *repeatSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 15))
			n := startNetwork(t, 4, func(n *testNetwork) {
				n.random, n.genesis.Parameters.CollectorCount = random, random.IntN(2)
				for id := 1; id < 4; id++ {
					n.genesis.Members[id].Stake = []uint64{1, 1000}[seed%2]
				}
			})
			n.runBlocks(1)
			b := &byzantineRun{testNetwork: n, faulty: chain.Bitmap{0b1000}, signers: make(map[chain.Vote]chain.Bitmap)}
			faulty, blocks := n.nodes[3], make(map[chain.Hash]*block)
			var unreachable chain.Bitmap // the validators whose downloads fail
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				switch message := message.(type) {
				case *protocol.Proposal:
					if from == faulty.id && random.IntN(8) > 0 {
						if repeated := b.drawBlockPrevotes(message.Position); repeated != nil {
							*message = protocol.Proposal{Position: message.Position, Certificate: repeated}
						}
					}
					return message.Round >= firstSynchronizedRound
				case *protocol.ChunkRequest:
					return !unreachable.Has(from)
				}
				return b.filterMessage(from, to, message) && dropPrecommits(message)
			}
			for step := range 600 + random.IntN(1200) {
				if step%50 == 0 {
					unreachable, b.deliveryPercent = chain.Bitmap{byte(random.IntN(8))}, []int{0, 0, 0, 20}[random.IntN(4)]
				}
				for _, node := range n.nodes {
					for hash, held := range node.current.candidates.blocks {
						blocks[hash] = &block{Block: held.Block}
					}
				}
				for hash, held := range blocks {
					if held.Header.Height == faulty.current.height && faulty.current.candidates.get(hash) == nil {
						faulty.current.candidates.blocks[hash] = held
					}
				}
				switch target, draw := n.nodes[random.IntN(3)], random.IntN(400); {
				case draw < 1:
					n.deliveries = nil
					for _, node := range n.nodes {
						node.relaunchWith(node.fs)
					}
				case draw < 3:
					target.relaunchWith(target.fs)
				case draw < 12:
					position := target.current.round.position
					position.Round++
					if certificate := b.drawBlockPrevotes(position); certificate != nil {
						n.sendForged(faulty.id, target.id, certificate)
					}
				case draw < 24 && len(b.certificates) > 0:
					if latest := b.certificates[len(b.certificates)-1]; !signer.IsLock(latest.Vote) {
						n.sendForged(faulty.id, target.id, latest)
					}
				}
				b.revealMissingBlocks(faulty.id)
				n.runFor(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
				n.requireHeldLocks()
			}
			faulty.stop()
			n.filter = nil
			n.runToHeight(n.getHeight()+1, 15*time.Minute)
			for _, certificate := range b.certificates {
				if vote := certificate.Vote; signer.IsLock(vote) && vote.Block != n.hashes[vote.Height] {
					t.Fatalf("%+v has a quorum, but the chain has block %s", vote, n.hashes[vote.Height])
				}
			}
		})
	}
}
