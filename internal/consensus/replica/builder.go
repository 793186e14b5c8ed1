package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// rangeJob is one range that this validator builds.
type rangeJob struct {
	collector *mempool.Collector // nil once built
	// startedAt is when the exits could first hand off, and deadline when the wait for them ends at the latest.
	startedAt, deadline time.Time
	// senders holds the members whose hand-offs were in time, and part the result, once built.
	senders chain.Bitmap
	part    protocol.Part
}

func (j *rangeJob) isBuilt() bool { return j != nil && j.collector == nil }

// builder turns the hand-offs of the ranges that the plan gives this validator into lanes of the block.
type builder struct {
	*roundInfo
	stream *streamExecutor
	jobs   map[int]*rangeJob // by range index
	body   *ledgerstate.BodyBuilder
	// dealtAt estimates when the shards for the relays will have left.
	dealtAt time.Time
}

// getJob returns nil unless this validator builds the range at index.
func (b *builder) getJob(rangeIndex int) *rangeJob {
	if b.jobs[rangeIndex] != nil || rangeIndex >= len(b.plan.Ranges) || b.shards.GetDealer(b.getLane(rangeIndex)) != b.self {
		return b.jobs[rangeIndex]
	}
	plan := *b.plan
	var senders chain.Bitmap
	if first := b.jobs[0]; first.isBuilt() {
		// The proposer does not wait twice for an exit. In a takeover, other senders have no head start.
		senders, plan.Exits = first.senders, plan.Exits.Intersect(first.senders)
	}
	collector := mempool.NewCollector(&plan, rangeIndex, b.addDrops)
	collector.AwaitSenders(senders)
	b.jobs[rangeIndex] = &rangeJob{collector: collector, startedAt: b.clock.now}
	return b.jobs[rangeIndex]
}

func (b *builder) handleFragment(from chain.ValidatorID, fragment *protocol.Handoff) {
	switch job := b.getJob(fragment.RangeIndex); {
	case job == nil:
		b.countDrop("not the builder")
	case job.isBuilt():
		b.countDrop("late hand-off")
	case job.collector.HandleFragment(from, fragment) != nil:
		b.peers.ignore(from, "invalid hand-off")
	}
	b.emit(contributionReceived) // An invalid fragment can also end the wait for its sender.
}

// advance builds at most one range. The first range precedes the others, since its office transactions affect them.
func (b *builder) advance() {
	for index := range b.plan.Ranges {
		job := b.getJob(index)
		if job == nil || job.isBuilt() || b.shards.GetDealer(b.getLane(index)) != b.self {
			continue
		}
		dueAt := b.getDueTime(job)
		job.deadline = job.collector.GetDeadline(b.clock.now, dueAt)
		isDue := b.clock.hasReached(dueAt.Add(b.getStagger(index, job)))
		if isDue && (job.collector.IsComplete() || b.clock.isDue(job.deadline)) && b.clock.startComputation() {
			b.buildRange(index, job)
		}
		if index == 0 && !job.isBuilt() {
			return
		}
	}
}

// getDueTime returns when the hand-offs of job should start to arrive. Those of other validators precede the exits'. If
// the plan awaits no exit, they still need time to follow it, or every late round would give an empty block.
func (b *builder) getDueTime(job *rangeJob) time.Time {
	const roundTripTime = 350 * time.Millisecond
	if b.plan.Exits == (chain.Bitmap{}) {
		return gridtimer.Latest(b.getHandoffTime(), job.startedAt.Add(roundTripTime))
	}
	return gridtimer.Latest(b.getHandoffTime(), job.startedAt)
}

// getStagger delays a later range, so that validators receive the ranges in the order in which they execute them, and
// compute meanwhile. The relays serve the exits at about three times the rate at which one builder deals.
func (b *builder) getStagger(rangeIndex int, job *rangeJob) time.Duration {
	const parallelDealerCount = 5
	if b.self == b.proposerID {
		return 0
	}
	size := min(job.collector.EstimateChunkSize(), b.getRangeLimit())
	return b.computeUploadTime(rangeIndex*size) / parallelDealerCount
}

func (b *builder) buildRange(rangeIndex int, job *rangeJob) {
	if b.body == nil {
		b.body = b.state.NewBodyBuilder(b.height, b.schedule.getProposalSlot())
	}
	lane := b.getLane(rangeIndex)
	batches, officeBytes := job.collector.CheckTransactions(b.state)
	chunk, omittedCount := b.body.BuildChunk(min(b.getRangeLimit()+officeBytes, b.getLaneLimit(lane)), batches...)
	b.addDrops("block full", omittedCount)
	job.senders, job.collector = job.collector.ListCompleteSenders(), nil
	job.part = b.dealLane(lane, chunk.GetData())
	if b.self != b.proposerID {
		b.outbox.send(b.proposerID, PriorityProtected, &protocol.Lane{Position: b.position, Part: job.part})
	}
	b.stream.parsed[lane] = &parsedPart{part: job.part, chunk: chunk, isVerified: true}
	if lane == 0 {
		b.schedule.recordStageOnce(&b.schedule.stages.HandoffsIn)
	}
	b.emit(proposalProgressed)
}

// dealLane gives the relays their shards of data, unless it can travel in this validator's proposal.
func (b *builder) dealLane(lane int, data []byte) protocol.Part {
	if b.self == b.proposerID && len(data) <= protocol.MaxInlineSize {
		return protocol.Part{Lane: lane, Size: len(data), Data: data}
	}
	part := b.shards.DealLane(lane, data, b.sendShard)
	b.dealToSubstitutes()
	return part
}

func (b *builder) dealToSubstitutes() { b.shards.DealToSubstitutes(b.sendShard) }

func (b *builder) sendShard(relay chain.ValidatorID, shard *protocol.Shard) {
	uploadTime := time.Duration(8*len(shard.Data)) * time.Second / time.Duration(b.config.UplinkBitsPerSecond)
	b.dealtAt = gridtimer.Latest(b.dealtAt, b.clock.now).Add(uploadTime)
	b.outbox.send(relay, PriorityBulk, shard)
}
