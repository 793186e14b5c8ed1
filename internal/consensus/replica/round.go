package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// roundInfo identifies a round and holds what this validator has learnt from its proposer. The round's parts share it.
type roundInfo struct {
	scope
	schedule   *schedule
	streams    *streamHistory
	number     tendermint.Round
	position   protocol.Position
	proposerID chain.ValidatorID

	// lastActivity is when something new last came from the proposer, also through a relay.
	lastActivity time.Time
	// isDeclined means that the proposer has said that it will not propose.
	isDeclined bool
	// proposerBitsPerSecond is the proposer's uplink rate, or 0 before its heartbeat.
	proposerBitsPerSecond int64
	// handoffDelayLimit is the lowest one of the proposer's heartbeats.
	handoffDelayLimit time.Duration
	proposal          *protocol.Proposal
}

func (r *roundInfo) recordHeartbeat(heartbeat *protocol.Heartbeat) {
	r.lastActivity, r.isDeclined, r.proposerBitsPerSecond = r.clock.now, r.isDeclined || heartbeat.Decline, heartbeat.UplinkBitsPerSecond
	if r.emit(proposalProgressed); heartbeat.HandoffDelayLimit < r.handoffDelayLimit {
		r.handoffDelayLimit = heartbeat.HandoffDelayLimit
		r.emit(scheduleChanged)
	}
}

// finishBlock builds the round's new block from an executor that has all its chunks.
func (r *roundInfo) finishBlock(executor *ledgerstate.BodyExecutor, actions chain.Actions, slot uint64) (*block, error) {
	execution, err := executor.FinishExecution()
	if err != nil {
		return nil, err
	}
	r.clock.setTimer(&r.schedule.executionTimer, 0)
	b, err := r.buildBlock(execution, actions, r.proposerID, uint32(r.number))
	if err == nil {
		b.Header.Slot = slot
	}
	return b, err
}

// roundState holds the parts of one round and routes its messages, except votes and certificates.
type roundState struct {
	*roundInfo
	voter    *voter
	handoff  *handoffSender
	stream   *streamReceiver
	proposer *proposer // nil if another validator proposes
	server   *blocksync.Server
	// isEvaluated means that the machine has been told the verdict on the proposal.
	isEvaluated bool
}

func newRound(s *schedule, c components, certificates *certificateSet, candidates *candidateSet, number tendermint.Round) *roundState {
	info := &roundInfo{
		scope: s.scope, schedule: s, streams: c.streams, number: number, handoffDelayLimit: protocol.MaxHandoffDelay,
		position: protocol.Position{Height: s.height, Round: number}, proposerID: SelectProposer(s.directory, s.height, number),
	}
	r := &roundState{
		roundInfo: info, server: c.server, stream: newStreamReceiver(info),
		handoff: &handoffSender{roundInfo: info, mempool: c.mempool, actions: &c.actions.pending},
		voter: &voter{
			roundInfo: info, guard: c.guard, certificates: certificates, candidates: candidates,
			collectors: SelectCollectors(s.directory, s.height, number, s.parameters.CollectorCount),
		},
	}
	if signer.IsRestartRound(number) {
		r.voter.collectors = chain.Bitmap{} // A stale validator must see each vote.
	} else if info.proposerID == s.self {
		r.proposer = &proposer{roundInfo: info, guard: c.guard, certificates: certificates, candidates: candidates, builder: newBuilder(info)}
	}
	return r
}

// handleMessage returns the unverified certificate of a proposal that it has accepted, or nil.
func (r *roundState) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) *protocol.Certificate {
	switch message := message.(type) {
	case *protocol.Heartbeat:
		if from == r.proposerID {
			r.recordHeartbeat(message)
		}
	case *protocol.Proposal:
		if from == r.proposerID && r.stream.handleProposal(message) {
			return message.Certificate
		}
	case *protocol.Shard:
		if r.proposer == nil {
			r.stream.handleShard(from, message)
		}
	case *protocol.ShardRequest:
		r.handleShardRequest(from, message)
	default:
		if r.proposer == nil {
			r.countDrop("not the proposer")
		} else {
			r.proposer.handleContribution(from, message)
		}
	}
	return nil
}

func (r *roundState) handleShardRequest(from chain.ValidatorID, request *protocol.ShardRequest) {
	if r.clock.now.Before(r.server.GetNextAdmission(from)) {
		r.countDrop("request rate exceeded")
		return
	}
	selectShards := r.stream.receiver.SelectRepairShards
	if sender := r.getSender(); sender != nil {
		sender.RedealShards(request, r.random)
		selectShards = sender.SelectRepairShards
	}
	for _, shard := range selectShards(request, r.random) {
		r.server.Charge(from, len(shard.Data))
		r.outbox.send(from, PriorityBulk, shard)
	}
}

// getSender returns nil unless this validator has started the round's stream.
func (r *roundState) getSender() *dissemination.Sender {
	if r.proposer == nil {
		return nil
	}
	return r.proposer.builder.sender
}

// getOwnProposal returns nil unless this validator has sent the round's proposal.
func (r *roundState) getOwnProposal() *protocol.Proposal {
	if r.proposer == nil {
		return nil
	}
	return r.proposer.sentProposal
}

func (r *roundState) hasStream() bool { return r.stream.receiver.HasStarted() || r.getSender() != nil }

func (r *roundState) markEvaluated() {
	r.isEvaluated = true
	r.emit(proposalProgressed)
}
