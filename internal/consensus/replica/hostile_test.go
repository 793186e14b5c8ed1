package replica

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

var alteredSeedCount = flag.Int("altered-seeds", 4, "number of networks whose faulty validators alter their messages")

// proposeBody makes the next proposer put body in the first range, unchecked.
func (n *testNetwork) proposeBody(body []byte) {
	n.waitForPlan()
	round := n.getProposer().current.round
	job := round.builder.getJob(0)
	job.collector, job.part = nil, round.builder.dealLane(0, body)
}

func TestBlockWithAnInvalidSignatureGetsNoVote(t *testing.T) {
	for name, isForged := range map[string]bool{"control": false, "forged": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7)
			n.runBlocks(1)
			payment := n.signPayment(0, 1)
			expectedRound := int32(0)
			if isForged {
				payment[len(payment)-20] ^= 1
				n.sequences[0], expectedRound = 0, 1
			}
			n.proposeBody(payment)
			n.runBlocks(1)
			n.requireExecuted()
			n.requireLastCommit(expectedRound, slotLength)
			for slot, block := range n.votes {
				if isForged && slot.vote.Height == 2 && slot.vote.Round == 0 && block != (chain.Hash{}) {
					t.Fatalf("validator %d voted for the forged block", slot.signer)
				}
			}
		})
	}
}

func TestEarlyHandoffDoesNotKeepItsPaddingAlive(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(1)
	node, data := n.nodes[0], make([]byte, protocol.MaxMessageSize)
	handoff := &protocol.Handoff{Position: protocol.Position{Height: 2, Round: 1}, Transactions: []byte{0}}
	copy(data, protocol.Encode(handoff))
	message := weak.Make(&data[0])
	n.requireNoError(node.HandleMessage(n.now, 3, data))
	runtime.GC()
	isAlive := message.Value() != nil
	if count := len(node.current.getRound(1).pending.envelopes); count != 1 || isAlive {
		t.Fatalf("%d hand-offs are buffered and isAlive is %v, expected 1 without its message", count, isAlive)
	}
}

// Each builder deals too few shards for a stripe, and gives the proposer alone the rest.
func TestLanesThatOnlyTheProposerHasReceivedCostNoRound(t *testing.T) {
	t.Parallel()
	n := startDividedNetwork(t)
	plan, proposer := n.waitForPlan(), n.getProposer().id
	var faulty chain.Bitmap
	for _, r := range plan.Ranges[1:] {
		faulty.Set(r.Builder)
	}
	for id := range plan.Relays.All() {
		if faulty.Count() < len(n.nodes)/3-1 {
			faulty.Set(id)
		}
	}
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		shard, isShard := message.(*protocol.Shard)
		if !isShard || !faulty.Has(from) || to == proposer || faulty.Has(to) {
			return true
		}
		lane := shard.Stripe.Lane
		return lane < len(plan.Ranges) && plan.Ranges[lane].Builder == from && shard.ShardIndex%5 != 0
	}
	n.runBlocks(1)
	n.requireExecuted()
	n.requireLastCommit(0, slotLength)
}

// alterMessage replaces one field of a message about a new block by an extreme or a small value.
func alterMessage(random *rand.Rand, message protocol.Message) {
	draw := func(limit int) int {
		return [...]int{0, 1, random.IntN(min(limit, 40)), limit, random.IntN(limit)}[random.IntN(5)]
	}
	drawIDs := func() (ids chain.Bitmap) {
		for range 1 + draw(chain.MaxValidators) {
			ids.Set(chain.ValidatorID(draw(chain.MaxValidators - 1)))
		}
		return ids
	}
	var changes []func()
	switch m := message.(type) {
	case *protocol.Heartbeat:
		changes = append(changes, func() { m.TakenOver = protocol.RangeSet(draw(1<<16 - 1)) })
		if p := m.Plan; p != nil {
			r := &p.Ranges[random.IntN(len(p.Ranges))]
			changes = append(changes,
				func() { r.Builder = chain.ValidatorID(draw(chain.MaxValidators - 1)) },
				func() { r.End = uint32(draw(1<<31 - 1)) }, func() { p.BlockBytes = draw(1 << 28) },
				func() { p.Ranges = make([]protocol.Range, draw(protocol.MaxRangeCount)) },
				func() { p.Exits = drawIDs() }, func() { p.Relays = drawIDs() }, func() { p.HalfRelays = drawIDs() },
				func() { p.Paced = drawIDs() },
				func() { p.RelayBitsPerSecond = int64(draw(min(1<<40, math.MaxInt))) })
		}
	case *protocol.Proposal:
		if len(m.Parts) > 0 {
			p := &m.Parts[random.IntN(len(m.Parts))]
			changes = append(changes,
				func() { p.Lane = draw(protocol.MaxLaneCount - 1) }, func() { m.Parts = m.Parts[:draw(len(m.Parts))] },
				func() { *p = protocol.Part{Lane: p.Lane, Size: draw(1 << 28), Hashes: make([]erasure.Hash, 1+draw(3))} },
				func() { m.Parts = append(m.Parts, *p) }, func() { m.Slot = random.Uint64() })
		}
	case *protocol.Shard:
		changes = append(changes,
			func() { m.Stripe.Lane = draw(protocol.MaxLaneCount - 1) }, func() { m.Stripe.LaneSize = draw(1 << 28) },
			func() { m.Stripe.Index = draw(protocol.MaxStripeCount - 1) }, func() { m.Stripe.Hash[0]++ },
			func() { m.ShardIndex = draw(255) }, func() { m.Data = make([]byte, draw(len(m.Data))) })
	case *protocol.Lane:
		changes = append(changes,
			func() { m.Part.Lane = draw(protocol.MaxLaneCount - 1) }, func() { m.Part.Size = draw(1 << 28) },
			func() { m.Part.Hashes = make([]erasure.Hash, 1+draw(3)) })
	case *protocol.ShardRequest:
		changes = append(changes,
			func() { m.Held = drawIDs() }, func() { m.Stripe.Lane = draw(protocol.MaxLaneCount - 1) })
	case *protocol.Handoff:
		changes = append(changes,
			func() { m.RangeIndex = draw(protocol.MaxRangeCount - 1) }, func() { m.Offset = draw(1 << 28) },
			func() { m.Size = draw(1 << 28) }, func() { m.Transactions = binary.AppendUvarint(nil, random.Uint64()) })
	case *protocol.Capacity:
		changes = append(changes, func() { m.UplinkBitsPerSecond = int64(draw(min(1<<40, math.MaxInt))) })
	}
	if len(changes) > 0 {
		changes[random.IntN(len(changes))]()
	}
}

func TestAlteredPlansShardsAndHandoffsStopNoValidator(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*alteredSeedCount) {
		n := startNetwork(t, 10, func(n *testNetwork) { n.accountsPerRange = testAccountCount / testRangeCount })
		random, faulty := rand.New(rand.NewPCG(seed, 0)), chain.Bitmap{0b111 << (seed % 6)}
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			// With an odd seed, all recipients of a heartbeat get the same one.
			source := random
			if message.GetKind() == protocol.KindHeartbeat && seed%2 == 1 {
				source = rand.New(rand.NewPCG(seed, uint64(n.now.UnixNano())))
			}
			if faulty.Has(from) && source.IntN(4) <= int(seed%4) {
				alterMessage(source, message)
			}
			return int(to) < len(n.nodes) // The mesh drops a message to an unknown ID.
		}
		for range 8 {
			n.submitPayments(testAccountCount, 1+random.IntN(200))
			height := n.getHeight()
			n.runUntil(30*time.Second, "next block", func() bool { return n.getHeight() > height })
		}
	}
}

// A validator that joins is not a member of the heights that it catches up on.
func TestProposalWithMissingStripesDoesNotStopANonMember(t *testing.T) {
	for name, id := range map[string]chain.ValidatorID{"member": 0, "non-member": 4} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.addNode().start()
			node := n.nodes[id]
			proposer, position := node.current.round.proposerID, node.current.round.position
			plan := &protocol.Plan{
				Ranges: []protocol.Range{{Builder: proposer}}, BlockBytes: minBlockBudget,
				Relays: chain.Bitmap{0b1111}, RelayBitsPerSecond: defaultUplinkBitsPerSecond,
			}
			parts := []protocol.Part{{Size: 1000, Hashes: make([]erasure.Hash, 1)}, {Lane: 1}}
			n.sendForged(proposer, id, &protocol.Heartbeat{Position: position, Plan: plan})
			n.scheduleEvent(n.now.Add(linkDelay), func() {
				n.sendForged(proposer, id, &protocol.Proposal{Position: position, Parts: parts})
			})
			n.runFor(time.Second)
			if node.slowPaths["shard request"] == 0 {
				t.Fatal("the validator has not asked for the missing stripe")
			}
		})
	}
}
