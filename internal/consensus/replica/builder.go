package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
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

// builder makes a new block from the other validators' contributions, and streams it while it grows.
type builder struct {
	*roundInfo
	capacities     dissemination.Capacities
	started        chain.Bitmap // the members in capacities
	isSlow         bool         // most of the stake has a much faster uplink
	requiresProofs bool         // some member has asked for Merkle paths
	collector      *mempool.Collector
	reports        map[chain.ValidatorID]*protocol.Report
	actions        chain.Actions

	// sender, body and executor are nil until the first slice. remainingBytes is what the body may still grow by.
	sender         *dissemination.Sender
	body           *ledgerstate.BodyBuilder
	executor       *ledgerstate.BodyExecutor
	pendingChunks  []ledgerstate.Chunk // sent and not yet executed
	remainingBytes int
	// uplinkFreeAt estimates when the queued shards will have left.
	uplinkFreeAt time.Time
}

func newBuilder(r *roundInfo) *builder {
	return &builder{
		roundInfo: r, capacities: make(dissemination.Capacities), reports: make(map[chain.ValidatorID]*protocol.Report),
		collector: mempool.NewCollector(r.roster, r.streams.getHandoffLimits(r.peers.exits, r.config.UplinkBitsPerSecond), r.addDrops),
	}
}

func (b *builder) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) {
	switch message := message.(type) {
	case *protocol.Capacity:
		if b.capacities[from] == 0 && message.UplinkBitsPerSecond > 0 {
			b.capacities[from] = message.UplinkBitsPerSecond
			b.started.Set(from)
			if b.peers.exits.Has(from) {
				b.collector.HandleDelay(from, min(message.HandoffDelay, b.schedule.getMaxHandoffDelay()))
			}
			b.requiresProofs = b.requiresProofs || message.RequiresProofs
			b.isSlow = b.isSlow || message.UplinkBitsPerSecond > b.config.UplinkBitsPerSecond && b.capacities.IsSlow(b.roster, b.config.UplinkBitsPerSecond)
		}
	case *protocol.Handoff:
		if b.collector.HandleFragment(b.clock.now, from, message) != nil {
			b.peers.ignore(from, "invalid hand-off")
		}
	case *protocol.Report:
		b.reports[from] = message
	case *protocol.Actions:
		if b.getActionVerifier().MergeActions(&b.actions, message.Actions) != nil {
			b.peers.ignore(from, "invalid action")
		}
	}
}

// advance performs at most one long computation, and returns the block and its proposal after the last one.
func (b *builder) advance() (*protocol.Proposal, *block) {
	b.collector.Advance(b.clock.now, mempool.Schedule{
		Expected: b.listExpectedExits(), DueAt: gridtimer.Latest(b.schedule.getHandoffTime(), b.schedule.startedAt.Add(lateRoundDelay)),
		EarliestAt: b.schedule.getSlotStart().Add(b.parameters.HandoffOffset), BusyUntil: b.uplinkFreeAt, IsDue: b.clock.isDue,
	})
	if b.collector.IsClosed() {
		b.schedule.recordStageOnce(&b.schedule.stages.HandoffsIn)
	}
	if (b.collector.HasSlice() || b.collector.IsDrained()) && b.clock.startComputation() {
		if b.sender == nil {
			b.openStream()
		}
		if b.collector.IsDrained() {
			return b.finishProposal()
		}
		b.streamSlice()
	} else if len(b.pendingChunks) > 0 && b.clock.startComputation() {
		b.executeChunk() // Only without a slice to send, since all validators wait for the stream.
	}
	if b.sender != nil && !b.collector.IsDrained() && b.clock.hasReached(b.uplinkFreeAt.Add(-flushLead)) {
		b.recordError(b.sender.Flush())
	}
	return nil, nil
}

func (b *builder) getDelayLimit() time.Duration {
	return b.collector.GetDelayLimit(b.listExpectedExits())
}

// listExpectedExits returns the exits that have started the round, and until that is known the live ones too,
// without the excluded and the degraded ones.
func (b *builder) listExpectedExits() chain.Bitmap {
	started := b.started
	if roster := b.roster; !b.clock.hasReached(b.schedule.startedAt.Add(capacityTimeout)) || !roster.IsQuorum(roster.SumStake(started)) {
		started = started.Union(b.peers.removeSuspects(b.directory.Live))
	}
	exits := started.Intersect(b.peers.exits)
	return cmp.Or(exits.Intersect(b.directory.Live).Subtract(b.peers.degraded), exits)
}

// listRelayCandidates returns the first of several sets, from the most to the least likely to be running, that is a quorum.
func (b *builder) listRelayCandidates() (candidates chain.Bitmap) {
	roster := b.roster
	for _, candidates = range [...]chain.Bitmap{
		b.peers.selectDelivering(b.started.Intersect(b.directory.Live)), b.started,
		b.peers.selectDelivering(b.directory.Live), b.peers.removeSuspects(roster.Occupied()), roster.Occupied(),
	} {
		if candidates = candidates.Intersect(roster.Occupied()); roster.IsQuorum(roster.SumStake(candidates)) && candidates.Count() > 1 {
			break
		}
	}
	candidates.Clear(b.self)
	return candidates
}

func (b *builder) openStream() {
	hasFullRedundancy, allowsCompactStripes := b.streams.selectCoding()
	relays := dissemination.SelectRelays(b.listRelayCandidates(), b.capacities, b.config.UplinkBitsPerSecond, hasFullRedundancy, b.random)
	if allowsCompactStripes && !b.requiresProofs {
		relays.AllowCompactStripes()
	}
	b.body, b.remainingBytes = b.state.NewBodyBuilder(b.height), b.streams.getBlockBudget(relays.GetRate())
	b.executor = b.state.NewBodyExecutor(b.height)
	b.sender = dissemination.NewSender(dissemination.Round{ChainID: b.chainID, Position: b.position}, b.config.Signer, relays, func(relay chain.ValidatorID, shard *protocol.Shard) {
		bits := 8 * time.Duration(len(shard.Data)+shardOverhead)
		b.uplinkFreeAt = gridtimer.Latest(b.uplinkFreeAt, b.clock.now).Add(bits * time.Second / time.Duration(b.config.UplinkBitsPerSecond))
		b.schedule.recordStageOnce(&b.schedule.stages.FirstShard)
		b.outbox.send(relay, PriorityBulk, shard)
	})
}

func (b *builder) streamSlice() {
	transactions, quota := b.collector.TakeSlice(b.remainingBytes)
	batch, err := b.state.Check(transactions)
	if b.recordError(err) { // The collector has parsed them.
		return
	}
	chunk, omittedCount := b.body.BuildChunk(batch, quota)
	b.addDrops("invalid transaction", batch.InvalidCount)
	b.addDrops("block full", omittedCount)
	if data := chunk.GetData(); len(data) > 0 {
		b.pendingChunks, b.remainingBytes = append(b.pendingChunks, chunk), b.remainingBytes-len(data)
		b.recordError(b.sender.Write(data))
	}
}

func (b *builder) executeChunk() {
	_ = b.executor.AddChunk(b.pendingChunks[0]) // FinishExecution returns the same error.
	b.pendingChunks = slices.Delete(b.pendingChunks, 0, 1)
}

// finishProposal ends the stream before it finishes the execution, so that the relays work meanwhile.
func (b *builder) finishProposal() (*protocol.Proposal, *block) {
	actions := b.actions
	actions.Reports = b.aggregateReports()
	if actions.Change != nil {
		// The change was checked alone, and an epoch boundary in this block can still invalidate it.
		if _, err := b.directory.Apply(b.config.Scheme, b.config.Genesis, b.height, uint32(b.number), actions); err != nil {
			actions.Change = nil
		}
	}
	slot := b.schedule.getProposalSlot()
	stripeCount, tail, err := b.sender.Close(actions.Append(binary.AppendUvarint(nil, slot)))
	if b.recordError(err) {
		return nil, nil
	}
	for len(b.pendingChunks) > 0 {
		b.executeChunk()
	}
	built, err := b.finishBlock(b.executor, actions, slot)
	if err != nil {
		b.recordError(fmt.Errorf("own proposal at height %d is invalid: %w", b.height, err))
		return nil, nil
	}
	return &protocol.Proposal{Header: built.Header, Extension: built.Extension, StripeCount: stripeCount, Tail: tail}, built
}

// releaseInputs frees everything but the stream, which repairs still need.
func (b *builder) releaseInputs() { b.collector, b.executor, b.pendingChunks = nil, nil, nil }

// aggregateReports returns verified reports that change the live set as all received ones would. Every validator
// checks each distinct report, so it takes the heaviest ones and no more than it needs.
func (b *builder) aggregateReports() (reports []chain.LivenessReport) {
	sets := make(map[chain.Bitmap]*signatureSet)
	var unverified []chain.LivenessReport
	for _, id := range slices.Sorted(maps.Keys(b.reports)) {
		report := b.reports[id]
		if sets[report.Suspects] == nil {
			sets[report.Suspects] = new(signatureSet)
			unverified = append(unverified, chain.LivenessReport{Suspects: report.Suspects})
		}
		sets[report.Suspects].add(b.roster, id, report.Signature)
	}
	for index := range unverified {
		unverified[index].Signers = sets[unverified[index].Suspects].signers
	}
	slices.SortStableFunc(unverified, func(a, b chain.LivenessReport) int {
		return cmp.Compare(sets[b.Suspects].stake, sets[a.Suspects].stake)
	})
	expected := b.directory.ComputeLive(unverified)
	for _, report := range unverified {
		if len(reports) == chain.MaxReportGroups || b.directory.ComputeLive(reports) == expected {
			break
		}
		set, message := sets[report.Suspects], chain.BuildReportSignBytes(b.chainID, b.height, uint32(b.number), report.Suspects)
		report.Signature, _ = set.verify(b.scope, message)
		// Valid signatures have an invalid aggregate if their keys sum to the identity, which faulty members can arrange.
		if report.Signers = set.signers; b.roster.VerifyAggregate(b.config.Scheme, report.Signers, message, report.Signature) {
			reports = append(reports, report)
		}
	}
	return reports
}
