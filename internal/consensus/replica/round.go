package replica

import (
	"bytes"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// roundInfo identifies a round and holds what this validator has learnt from its proposer. The round's parts share it.
type roundInfo struct {
	scope
	schedule   *schedule
	streams    *streamHistory
	number     tendermint.Round
	position   protocol.Position
	proposerID chain.ValidatorID

	// lastActivity is when the proposer last sent something new, or a shard of its proposal arrived.
	lastActivity time.Time
	// isDeclined means that the proposer has said that it will not propose.
	isDeclined bool
	// handoffDelay is the median exit's, as the proposer has stated it.
	handoffDelay time.Duration
	// plan and shards are nil until the proposer has sent a plan.
	plan   *protocol.Plan
	shards *dissemination.Stream
	// throughput is the bytes of a block that the plan's relays deliver in a second.
	throughput int
	takenOver  protocol.RangeSet
	proposal   *protocol.Proposal
	// uploadTime is how long the relays need for the proposal's block, and servedAt is when this validator's turn
	// should be over.
	uploadTime time.Duration
	servedAt   time.Time
}

// recordHeartbeat reports whether heartbeat has brought the plan or the failed relays.
func (r *roundInfo) recordHeartbeat(heartbeat *protocol.Heartbeat) (hasNewRelays bool) {
	r.lastActivity, r.isDeclined = r.clock.now, r.isDeclined || heartbeat.Decline
	r.takenOver |= heartbeat.TakenOver &^ 1
	if r.plan == nil {
		r.handoffDelay = min(heartbeat.HandoffDelay, r.schedule.getMaxHandoffDelay())
	}
	if r.plan == nil && heartbeat.Plan != nil {
		r.plan, r.throughput = heartbeat.Plan, dissemination.ComputeThroughput(heartbeat.Plan)
		r.shards = dissemination.NewStream(dissemination.Config{
			Position: r.position, Self: r.self, Proposer: r.proposerID, Plan: r.plan, GetLaneLimit: r.getLaneLimit, Random: r.random,
		})
		hasNewRelays = true
	}
	if r.plan != nil && r.shards.SetFailedRelays(heartbeat.FailedRelays) {
		hasNewRelays = true
	}
	r.emit(proposalProgressed | planChanged)
	return hasNewRelays
}

// getHandoffTime returns when the median exit hands off.
func (r *roundInfo) getHandoffTime() time.Time {
	return r.schedule.getDelayedHandoffTime(r.handoffDelay)
}

// getProgressTime returns the latest time at which the round is known, or expected, to make progress.
func (r *roundInfo) getProgressTime() time.Time {
	return gridtimer.Latest(gridtimer.Latest(r.lastActivity, r.servedAt), r.getHandoffTime())
}

// computeUploadTime returns how long the relays need for size bytes. It is bounded, since their rate is only a claim.
func (r *roundInfo) computeUploadTime(size int) time.Duration {
	return min(time.Duration(size)*time.Second/time.Duration(r.throughput), maxUploadTime)
}

func (r *roundInfo) getActionsLane() int { return len(r.plan.Ranges) }

// getLane returns the lane that now carries the range at index.
func (r *roundInfo) getLane(rangeIndex int) int {
	if r.takenOver.Has(rangeIndex) {
		return len(r.plan.Ranges) + rangeIndex
	}
	return rangeIndex
}

// getRangeLimit returns the most bytes of payments in one range.
func (r *roundInfo) getRangeLimit() int {
	return min(r.plan.BlockBytes, r.parameters.MaxBlockBytes) / len(r.plan.Ranges)
}

// getLaneLimit gives the office's transactions room beside the first range. No block exceeds MaxBlockBytes.
func (r *roundInfo) getLaneLimit(lane int) int {
	limit := r.getRangeLimit()
	switch total := limit * len(r.plan.Ranges); lane {
	case 0:
		return limit + min((total-limit)/3, r.parameters.MaxBlockBytes-total)
	case r.getActionsLane():
		return blocksync.MaxActionsSize
	}
	return limit
}

// roundState holds the parts of one round and routes its messages, except votes and certificates.
type roundState struct {
	*roundInfo
	voter    *voter
	handoff  *handoffSender
	builder  *builder
	relay    *shardRelay
	stream   *streamExecutor
	proposer *proposer // nil if another validator proposes
	server   *blocksync.Server
	// pending holds the hand-offs and shards that precede the plan, the round or the naming of the failed relays.
	pending messageBuffer
	// isEvaluated means that the machine has been told the verdict on the proposal.
	isEvaluated bool
	repairs     *repairServer // nil until getRepairServer
}

func newRound(s *schedule, c components, certificates *certificateSet, candidates *candidateSet, number tendermint.Round) *roundState {
	info := &roundInfo{
		scope: s.scope, schedule: s, streams: c.streams, number: number, handoffDelay: s.getOwnHandoffDelay(),
		position: protocol.Position{Height: s.height, Round: number}, proposerID: SelectProposer(s.directory, s.height, number),
	}
	r := &roundState{
		roundInfo: info, server: c.server, relay: &shardRelay{roundInfo: info},
		stream:  &streamExecutor{roundInfo: info, parsed: make(map[int]*parsedPart)},
		handoff: &handoffSender{roundInfo: info, guard: c.guard, mempool: c.mempool, actions: &c.actions.pending},
		voter: &voter{
			roundInfo: info, guard: c.guard, certificates: certificates, candidates: candidates,
			collectors: SelectCollectors(s.directory, s.height, number, s.parameters.CollectorCount),
		},
	}
	r.builder = &builder{roundInfo: info, stream: r.stream, jobs: make(map[int]*rangeJob)}
	if signer.IsRestartRound(number) {
		r.voter.collectors = chain.Bitmap{} // A stale validator must see each vote.
	} else if info.proposerID == s.self {
		r.proposer = &proposer{
			roundInfo: info, guard: c.guard, certificates: certificates, candidates: candidates,
			planner: newPlanner(r), voter: r.voter,
		}
	}
	return r
}

// handleMessage returns the unverified certificate of a proposal that it has accepted, or nil.
func (r *roundState) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) *protocol.Certificate {
	switch message := message.(type) {
	case *protocol.Heartbeat:
		if from == r.proposerID && r.recordHeartbeat(message) {
			r.releasePending()
		}
	case *protocol.Proposal:
		if from == r.proposerID && r.handleProposal(message) {
			return message.Certificate
		}
	case *protocol.Shard:
		if r.admitMessage(from, message, len(message.Data)) && r.relay.handleShard(from, message) {
			r.bufferMessage(from, message, len(message.Data))
		}
	case *protocol.Handoff:
		if !r.isOpen() {
			message.Transactions = bytes.Clone(message.Transactions) // The buffer's limit does not count the padding.
		}
		if r.admitMessage(from, message, len(message.Transactions)) {
			r.builder.handleFragment(from, message)
		}
	case *protocol.Lane:
		r.stream.handleLane(from, message.Part)
		r.emit(contributionReceived)
	case *protocol.ShardRequest:
		r.getRepairServer().handleRequest(from, message)
	default:
		if r.proposer == nil {
			r.countDrop("not the proposer")
		} else if r.proposer.sentProposal == nil {
			r.proposer.planner.handleMessage(from, message)
			r.emit(contributionReceived)
		}
	}
	return nil
}

// isOpen reports whether hand-offs and shards can be processed. The proposer of a later round must not occupy the
// uplinks in this one.
func (r *roundState) isOpen() bool { return r.plan != nil && r.number <= r.schedule.round }

// admitMessage buffers a message unless the round is open.
func (r *roundState) admitMessage(from chain.ValidatorID, message protocol.Message, size int) bool {
	if !r.isOpen() {
		r.bufferMessage(from, message, size)
	}
	return r.isOpen()
}

func (r *roundState) bufferMessage(from chain.ValidatorID, message protocol.Message, size int) {
	if !r.pending.addMessage(r.scope, from, message, size) {
		r.countDrop("round buffer full")
	}
}

func (r *roundState) releasePending() {
	if r.isOpen() && len(r.pending.envelopes) > 0 {
		r.outbox.queueLocal(r.pending.envelopes...)
		r.pending = messageBuffer{}
	}
}

// handleProposal reports whether it has accepted the proposer's message. The caller verifies its certificate.
func (r *roundState) handleProposal(proposal *protocol.Proposal) bool {
	if r.proposal != nil {
		return false
	}
	if certificate := proposal.Certificate; certificate != nil {
		vote := certificate.Vote
		if vote.Type != chain.Prevote || vote.Height != proposal.Height || vote.Block == (chain.Hash{}) ||
			tendermint.Round(vote.Round) >= r.number {
			r.peers.ignore(r.proposerID, "invalid proposal")
			return false
		}
	}
	r.proposal, r.lastActivity = proposal, r.clock.now
	r.schedule.stages.Proposal = r.schedule.getStageTime()
	r.emit(proposalProgressed)
	return true
}

// getOwnProposal returns nil unless this validator has sent the round's proposal.
func (r *roundState) getOwnProposal() *protocol.Proposal {
	if r.proposer == nil {
		return nil
	}
	return r.proposer.sentProposal
}

// hasStream reports whether a block of this round has used the relays.
func (r *roundState) hasStream() bool { return !r.relay.lastShardAt.IsZero() }

func (r *roundState) markEvaluated() {
	r.isEvaluated = true
	r.emit(proposalProgressed)
}
