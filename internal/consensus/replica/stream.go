package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	// maxChunkCount exceeds the chunks of an honest proposer's largest block. Each has a fixed cost.
	maxChunkCount = 2048
	// repairDelay is the silence, after the proposal, that makes a validator ask for shards.
	repairDelay = 300 * time.Millisecond
	// repairSourceCount peers are asked in each attempt after the first, which shows that few hold the stripe.
	repairSourceCount = 3
	// proposerRepairFanout is how many validators ask the proposer in each attempt if none can restore a stripe.
	// The others ask each other, so the repaired stripe spreads exponentially.
	proposerRepairFanout = 2
)

// streamReceiver receives one round's proposal, and relays, repairs and executes its stream.
type streamReceiver struct {
	*roundInfo
	receiver     *dissemination.Receiver
	relayedBytes int
	// nextRepairAt is zero until the relays have fallen silent.
	nextRepairAt time.Time
	askedPeers   chain.Bitmap

	// executor is nil before the first record and after the last one.
	executor              *ledgerstate.BodyExecutor
	chunkCount, bodyBytes int
	// isFinished means that the stream gave block, or that it is invalid if block is nil.
	isFinished bool
	block      *block
}

func newStreamReceiver(r *roundInfo) *streamReceiver {
	round, maxSize := dissemination.Round{ChainID: r.chainID, Position: r.position}, r.parameters.MaxBlockBytes+blocksync.MaxActionsSize
	return &streamReceiver{roundInfo: r, receiver: dissemination.NewReceiver(round, maxSize, func(message []byte, signature chain.Signature) bool {
		return r.roster.VerifySignature(r.config.Scheme, r.proposerID, message, signature)
	})}
}

func (s *streamReceiver) handleShard(from chain.ValidatorID, shard *protocol.Shard) {
	receipt, err := s.receiver.HandleShardFrom(from, shard, from == s.proposerID)
	if errors.Is(err, dissemination.ErrCorruptStripe) {
		s.streams.recordCorruption()
	}
	if errors.Is(err, dissemination.ErrInvalidStripe) {
		s.peers.ignore(from, err.Error())
	} else if err != nil {
		s.countDrop(err.Error())
	}
	if s.emit(proposalProgressed); receipt.IsNew {
		s.lastActivity = s.clock.now
		if !s.askedPeers.Has(from) {
			s.nextRepairAt = time.Time{} // The relays are still delivering.
		}
		s.schedule.recordStageOnce(&s.schedule.stages.FirstShard)
	}
	// A proposer that resumes after a pause must not occupy the uplinks in its successor's round.
	if receipt.Forward != nil && s.number >= s.schedule.round {
		s.relayShard(receipt.Forward)
	}
}

// relayShard forwards a shard to all but the proposer. An oversized block must not occupy the uplink into
// the next round, so a round's relaying is bounded.
func (s *streamReceiver) relayShard(shard *protocol.Shard) {
	if s.relayedBytes += len(shard.Data) * len(s.roster.Members); s.relayedBytes > 4*s.streams.getBlockBudget(s.config.UplinkBitsPerSecond)+blocksync.MaxActionsSize {
		s.countDrop("relay budget exceeded")
		return
	}
	recipients := s.peers.removeSuspects(s.roster.Occupied())
	recipients.Clear(s.proposerID)
	s.outbox.broadcastToExitsFirst(recipients, PriorityBulk, false, shard)
}

// handleProposal reports whether it has accepted the proposer's message. The caller verifies its certificate.
func (s *streamReceiver) handleProposal(proposal *protocol.Proposal) bool {
	if s.proposal != nil {
		return false
	}
	if certificate := proposal.Certificate; certificate != nil {
		vote := certificate.Vote
		if vote != (chain.Vote{Type: chain.Prevote, Height: proposal.Height, Round: vote.Round, Block: proposal.Header.Hash()}) ||
			tendermint.Round(vote.Round) >= s.number {
			s.peers.ignore(s.proposerID, "invalid proposal")
			return false
		}
	} else if proposal.StripeCount == 0 {
		s.receiver.SetTail(proposal.Tail)
	}
	s.proposal, s.lastActivity = proposal, s.clock.now
	s.emit(proposalProgressed)
	return true
}

// advance performs at most one long computation. A finished stream gives its block, or nil if that is invalid.
func (s *streamReceiver) advance() (b *block, isFinished bool) {
	if !s.isFinished {
		s.consumeRecord()
	}
	// A signed stream is a proposal by itself. Waiting for the message would cost some exit a retransmission in most slots.
	if s.proposal == nil && s.block != nil {
		s.proposal = &protocol.Proposal{Position: s.position, Header: s.block.Header}
	}
	if s.block == nil || !s.block.MatchHeader(s.proposal.Header) {
		return nil, s.isFinished
	}
	if s.askedPeers != (chain.Bitmap{}) {
		s.streams.recordRepair()
	}
	return s.block, true
}

// consumeRecord checks and executes the next chunk, or builds the block after the last one, or else has the stream repaired.
func (s *streamReceiver) consumeRecord() {
	record, found := s.receiver.PeekRecord()
	if !found && s.proposal != nil {
		if s.isFinished = s.receiver.IsExhausted(s.proposal.StripeCount); !s.isFinished {
			s.requestRepair()
		}
	}
	if !found || !s.clock.startComputation() {
		return
	}
	s.receiver.SkipRecord()
	s.lastActivity = s.clock.now
	if s.executor == nil {
		s.executor = s.state.NewBodyExecutor(s.height)
	}
	if record.IsLast {
		s.isFinished, s.schedule.stages.LastStripe = true, s.schedule.getStageTime()
		reader := wire.NewReader(record.Data)
		if slot, actions := reader.Uvarint(), chain.ReadActions(reader); reader.Finish() == nil {
			s.block, _ = s.finishBlock(s.executor, actions, slot)
		}
	} else {
		s.chunkCount, s.bodyBytes = s.chunkCount+1, s.bodyBytes+len(record.Data)
		s.isFinished = s.chunkCount > maxChunkCount || s.bodyBytes > s.parameters.MaxBlockBytes || s.executor.AddData(record.Data) != nil
	}
	if s.isFinished {
		s.executor = nil
	}
}

// requestRepair asks for the shards that the relays have not delivered.
func (s *streamReceiver) requestRepair() {
	now, delay := s.clock.now, repairDelay+s.clock.getSlowdown()/4
	deadline, sourceCount := s.nextRepairAt, repairSourceCount
	if deadline.IsZero() {
		deadline, sourceCount = s.lastActivity.Add(delay), 1
	}
	if !s.clock.isDue(deadline) {
		return
	}
	s.nextRepairAt = now.Add(delay + min(now.Sub(s.lastActivity)/4, statusInterval))
	s.clock.wakeAt(s.nextRepairAt)
	reachable := s.peers.removeSuspects(s.roster.Occupied())
	others := slices.DeleteFunc(slices.Collect(reachable.All()), func(id chain.ValidatorID) bool { return id == s.self })
	for _, request := range s.receiver.ListRepairRequests(s.proposal.StripeCount, sourceCount) {
		s.countSlowPath("shard request")
		var sources chain.Bitmap
		for count := 0; count < sourceCount && len(others) > 0; count++ {
			sources.Set(others[s.random.IntN(len(others))])
		}
		if s.random.IntN(max(1, reachable.Count())) < proposerRepairFanout {
			sources.Set(s.proposerID)
		}
		s.askedPeers = s.askedPeers.Union(sources)
		s.receiver.AddRepairSources(request, sources)
		s.outbox.broadcast(sources, PriorityVote, true, request)
	}
}
