package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	// lateRoundDelay lets hand-offs and capacities arrive in a round that starts after the hand-off offset.
	lateRoundDelay = 200 * time.Millisecond
	// capacityTimeout is the time into a round after which an exit without a Capacity message is not awaited.
	capacityTimeout = time.Second
	// flushLead is the queue on the uplink below which the proposer sends a stripe that is not full.
	flushLead = 50 * time.Millisecond
	// shardOverhead is what its message, the transport, UDP and IP add to a shard.
	shardOverhead = 130
)

// builder is the proposer's state of one round.
type builder struct {
	capacities     dissemination.Capacities
	started        chain.Bitmap // the members in capacities
	isSlow         bool         // most of the stake has a much faster uplink
	requiresProofs bool         // some member has asked for Merkle paths
	collector      *mempool.Collector
	reports        map[chain.ValidatorID]*protocol.Report
	actions        chain.Actions

	// hasBegun means that the signing state records this round as proposed, by this process.
	hasBegun        bool
	lastHeartbeatAt time.Time

	// sender, body and executor are nil until the first slice. remainingBytes is what the body may still grow by.
	sender         *dissemination.Sender
	body           *ledgerstate.BodyBuilder
	executor       *ledgerstate.BodyExecutor
	pendingChunks  []ledgerstate.Chunk // sent and not yet executed
	remainingBytes int
	// uplinkFreeAt estimates when the queued shards will have left.
	uplinkFreeAt time.Time
	proposal     *protocol.Proposal
}

func (r *Replica) newBuilder() *builder {
	return &builder{
		capacities: make(dissemination.Capacities), reports: make(map[chain.ValidatorID]*protocol.Report),
		collector: mempool.NewCollector(r.getRoster(), r.getHandoffLimits(r.config.UplinkBitsPerSecond), r.addDrops),
	}
}

func (r *Replica) dispatchProposerMessage(from chain.ValidatorID, round *roundState, message protocol.RoundMessage) {
	b := round.builder
	if b == nil {
		r.countDrop("not the proposer")
		return
	}
	if b.proposal != nil {
		if handoff, isHandoff := message.(*protocol.Handoff); isHandoff && handoff.Offset == 0 && b.proposal.Certificate == nil {
			r.countDrop("late hand-off")
		}
		return
	}
	switch message := message.(type) {
	case *protocol.Capacity:
		if b.capacities[from] == 0 && message.UplinkBitsPerSecond > 0 {
			b.capacities[from] = message.UplinkBitsPerSecond
			b.started.Set(from)
			b.requiresProofs = b.requiresProofs || message.RequiresProofs
			b.isSlow = b.isSlow || message.UplinkBitsPerSecond > r.config.UplinkBitsPerSecond && b.capacities.IsSlow(r.getRoster(), r.config.UplinkBitsPerSecond)
		}
	case *protocol.HandoffDelay:
		dueAt := r.now.Add(message.Delay)
		if latest := r.getSlotStart().Add(r.getMaxHandoffOffset()); dueAt.After(latest) {
			dueAt = latest
		}
		b.collector.HandleDelay(from, dueAt)
	case *protocol.Handoff:
		if b.collector.HandleFragment(r.now, from, message) != nil {
			r.ignorePeer(from, "invalid hand-off")
		}
	case *protocol.Report:
		b.reports[from] = message
	case *protocol.Actions:
		if r.getActionVerifier().MergeActions(&b.actions, message.Actions) != nil {
			r.ignorePeer(from, "invalid action")
		}
	}
}

// buildNewBlock advances the proposer's pipeline by at most one long computation.
func (r *Replica) buildNewBlock(round *roundState) {
	b := round.builder
	b.collector.Advance(r.now, mempool.Schedule{
		Expected: r.listExpectedExits(round), DueAt: gridtimer.Latest(r.getHandoffTime(), round.startedAt.Add(lateRoundDelay)),
		BusyUntil: b.uplinkFreeAt, IsDue: r.isDue,
	})
	if b.collector.IsClosed() && r.current.stages.HandoffsIn == 0 {
		r.current.stages.HandoffsIn = r.getStageTime()
	}
	if (b.collector.HasSlice() || b.collector.IsDrained()) && r.startComputation() {
		if b.sender == nil {
			r.openStream(round)
		}
		if b.collector.IsDrained() {
			r.proposeBlock(round)
			return
		}
		r.streamSlice(b)
	} else if len(b.pendingChunks) > 0 && r.startComputation() {
		b.executeChunk() // Only without a slice to send, since all validators wait for the stream.
	}
	if b.sender != nil && !b.collector.IsDrained() && r.hasReached(b.uplinkFreeAt.Add(-flushLead)) {
		r.recordError(b.sender.Flush())
	}
}

// listExpectedExits returns the exits that have started the round, and until that is known the live ones too.
func (r *Replica) listExpectedExits(round *roundState) chain.Bitmap {
	started := round.builder.started
	if roster := r.getRoster(); !r.hasReached(round.startedAt.Add(capacityTimeout)) || !roster.IsQuorum(roster.SumStake(started)) {
		started = started.Union(r.removeSuspects(r.directory.Live))
	}
	return started.Intersect(r.getExits())
}

// listRelayCandidates returns the first of several sets, from the most to the least likely to be running, that is a quorum.
func (r *Replica) listRelayCandidates(b *builder) (candidates chain.Bitmap) {
	roster := r.getRoster()
	for _, candidates = range [...]chain.Bitmap{b.started, r.removeSuspects(r.directory.Live), r.removeSuspects(roster.Occupied()), roster.Occupied()} {
		if candidates = candidates.Intersect(roster.Occupied()); roster.IsQuorum(roster.SumStake(candidates)) && candidates.Count() > 1 {
			break
		}
	}
	candidates.Clear(r.self)
	return candidates
}

func (r *Replica) openStream(round *roundState) {
	h, b := r.current, round.builder
	hasFullRedundancy := h.failedStreamCount > 1 || h.height <= r.fullRedundancyUntil
	relays := dissemination.SelectRelays(r.listRelayCandidates(b), b.capacities, r.config.UplinkBitsPerSecond, hasFullRedundancy, r.random)
	if !hasFullRedundancy && !b.requiresProofs && h.failedStreamCount == 0 {
		relays.AllowCompactStripes()
	}
	b.body, b.remainingBytes = r.state.NewBodyBuilder(h.height), r.getBlockBudget(relays.GetRate())
	b.executor = r.state.NewBodyExecutor(h.height)
	b.sender = dissemination.NewSender(r.identifyStream(round), r.config.Signer, relays, func(relay chain.ValidatorID, shard *protocol.Shard) {
		bits := 8 * time.Duration(len(shard.Data)+shardOverhead)
		b.uplinkFreeAt = gridtimer.Latest(b.uplinkFreeAt, r.now).Add(bits * time.Second / time.Duration(r.config.UplinkBitsPerSecond))
		h.stages.FirstShard = cmp.Or(h.stages.FirstShard, r.getStageTime())
		r.sendMessage(relay, PriorityBulk, shard)
	})
}

func (r *Replica) streamSlice(b *builder) {
	transactions, quota := b.collector.TakeSlice(b.remainingBytes)
	batch, err := r.state.Check(transactions)
	if r.recordError(err) { // The collector has parsed them.
		return
	}
	chunk, omittedCount := b.body.BuildChunk(batch, quota)
	r.addDrops("invalid transaction", batch.InvalidCount)
	r.addDrops("block full", omittedCount)
	if data := chunk.GetData(); len(data) > 0 {
		b.pendingChunks, b.remainingBytes = append(b.pendingChunks, chunk), b.remainingBytes-len(data)
		r.recordError(b.sender.Write(data))
	}
}

func (b *builder) executeChunk() {
	_ = b.executor.AddChunk(b.pendingChunks[0]) // FinishExecution returns the same error.
	b.pendingChunks = slices.Delete(b.pendingChunks, 0, 1)
}

// proposeBlock ends the stream before it finishes the execution, so that the relays work meanwhile.
func (r *Replica) proposeBlock(round *roundState) {
	h, b := r.current, round.builder
	actions := b.actions
	actions.Reports = r.aggregateReports(round)
	if actions.Change != nil {
		// The change was checked alone, and an epoch boundary in this block can still invalidate it.
		if _, err := r.directory.Apply(r.config.Scheme, r.config.Genesis, h.height, uint32(round.number), actions); err != nil {
			actions.Change = nil
		}
	}
	slot := r.getProposalSlot()
	stripeCount, tail, err := b.sender.Close(actions.Append(binary.AppendUvarint(nil, slot)))
	if r.recordError(err) {
		return
	}
	for len(b.pendingChunks) > 0 {
		b.executeChunk()
	}
	built, err := r.finishBlock(round, b.executor, actions)
	if err != nil {
		r.recordError(fmt.Errorf("own proposal at height %d is invalid: %w", h.height, err))
		return
	}
	built.Header.Slot = slot
	r.addBlock(built)
	r.sendProposal(round, &protocol.Proposal{Header: built.Header, Extension: built.Extension, StripeCount: stripeCount, Tail: tail})
}
