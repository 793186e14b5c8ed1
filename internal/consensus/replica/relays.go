package replica

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// The uplink bounds how soon a large block arrives, so these constants trade redundancy for bytes
// (journal/block-dissemination.md).
const (
	// targetShardSize fills one datagram. A smaller part uses fewer relays, and so fewer datagrams.
	targetShardSize = 1000
	// minRelayCount makes it unlikely that more than a third of a stripe's relays are down.
	minRelayCount = 24
	// spareShardDivisor and minSpareShards set the shards sent beyond those that restore a stripe. A fifth more
	// covers packet loss together with a twelfth of the relays failing unnoticed.
	spareShardDivisor = 5
	minSpareShards    = 12
	// fullRedundancyBlocks is how long after needing a repair a proposer sends every shard.
	fullRedundancyBlocks = 60
)

// relayCycle deals shards to the relays in turn, which gives all of them equal loads.
type relayCycle struct {
	set   chain.Bitmap
	order []chain.ValidatorID
	next  int
}

func (c *relayCycle) takeNext() chain.ValidatorID {
	c.next = (c.next + 1) % len(c.order)
	return c.order[c.next]
}

func (c *relayCycle) createCodec(dataSize int) (*erasure.Codec, error) {
	return erasure.NewCodec(min(len(c.order), max(minRelayCount, dataSize*3/2/targetShardSize)))
}

func (r *Replica) countSentShards(round *roundState, codec *erasure.Codec) int {
	if required := codec.GetRequiredCount(); round.number == 0 && r.current.height > r.fullRedundancyUntil {
		return min(codec.GetShardCount(), required+max(minSpareShards, required/spareShardDivisor))
	}
	return codec.GetShardCount()
}

// relayShard forwards a shard message to all but the proposer. An oversized block must not occupy the uplink into
// the next round, so a round's relaying is bounded.
func (r *Replica) relayShard(round *roundState, message protocol.Message, shardSize int) {
	if round.stream.relayedBytes += shardSize * len(r.getRoster().Members); round.stream.relayedBytes > 4*r.getUploadBudget()+blocksync.MaxActionsSize {
		r.countDrop("relay budget exceeded")
		return
	}
	recipients := r.removeSuspects(r.getRoster().Occupied())
	recipients.Clear(round.proposer)
	r.broadcastMessage(recipients, PriorityBulk, false, message)
}

func computeStripeCapacity(shardCount int) int {
	codec, err := erasure.NewCodec(shardCount)
	if err != nil {
		return 0
	}
	return codec.GetStripeCapacity()
}

// streamPart codes data and sends each shard to a relay.
func (r *Replica) streamPart(round *roundState, data []byte, boundary protocol.Boundary) {
	codec, err := round.relays.createCodec(len(data))
	if r.recordError(err) {
		return
	}
	encoded, err := codec.Encode(data)
	if r.recordError(err) {
		return
	}
	for index, coded := range encoded {
		header := protocol.Stripe{Position: r.getPosition(round), Index: len(round.stream.stripes), ShardCount: codec.GetShardCount()}
		if index == len(encoded)-1 {
			header.Boundary = boundary
		}
		signature := r.config.Signer.Sign(header.BuildSignBytes(r.chainID, coded.Root))
		round.stream.addStripe(&stripe{header: header, signature: signature, root: coded.Root, codec: codec, ownShards: coded.Shards})
		for _, shard := range coded.Shards[:r.countSentShards(round, codec)] {
			r.sendMessage(round.relays.takeNext(), PriorityBulk, &protocol.Shard{Stripe: header, Signature: signature, Relay: true, Data: shard})
		}
	}
}

// updateRelays puts the validators that are live and not suspected in a random order, unless they are unchanged.
// It takes more validators if those are not a quorum.
func (r *Replica) updateRelays(cycle *relayCycle) {
	roster := r.getRoster()
	var eligible chain.Bitmap
	for _, eligible = range [...]chain.Bitmap{r.removeSuspects(r.directory.Live), r.removeSuspects(roster.Occupied()), roster.Occupied()} {
		if eligible = eligible.Intersect(roster.Occupied()); roster.IsQuorum(roster.SumStake(eligible)) && eligible.Count() > 1 {
			break
		}
	}
	if eligible.Clear(r.self); eligible != cycle.set {
		cycle.set, cycle.order = eligible, slices.Collect(eligible.All())
		r.random.Shuffle(len(cycle.order), func(i, j int) { cycle.order[i], cycle.order[j] = cycle.order[j], cycle.order[i] })
	}
}
