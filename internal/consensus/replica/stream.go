package replica

import (
	"errors"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// maxChunkCount exceeds the chunks of an honest proposer's largest block. Each has a fixed cost.
const maxChunkCount = 2048

// stream is the work done on the stream of another validator's round.
type stream struct {
	receiver     *dissemination.Receiver
	relayedBytes int
	repair       repairState

	// executor is nil before the first record and after the last one.
	executor              *ledgerstate.BodyExecutor
	chunkCount, bodyBytes int
	// isFinished means that the stream gave block, or that it is invalid if block is nil.
	isFinished bool
	block      *block
}

func (r *Replica) identifyStream(round *roundState) dissemination.Round {
	return dissemination.Round{ChainID: r.chainID, Position: r.getPosition(round)}
}

func (r *Replica) newReceiver(round *roundState) *dissemination.Receiver {
	maxSize := r.parameters.MaxBlockBytes + blocksync.MaxActionsSize
	return dissemination.NewReceiver(r.identifyStream(round), maxSize, func(message []byte, signature chain.Signature) bool {
		return r.getRoster().VerifySignature(r.config.Scheme, round.proposer, message, signature)
	})
}

func (r *Replica) handleShard(from chain.ValidatorID, round *roundState, shard *protocol.Shard) {
	if round.proposer == r.self {
		return
	}
	s := &round.stream
	receipt, err := s.receiver.HandleShardFrom(from, shard, from == round.proposer)
	if errors.Is(err, dissemination.ErrCorruptStripe) {
		r.proofsUntil = r.current.height + proofBlocks
	}
	if errors.Is(err, dissemination.ErrInvalidStripe) {
		r.ignorePeer(from, err.Error())
	} else if err != nil {
		r.countDrop(err.Error())
	}
	if receipt.IsNew {
		round.lastActivity = r.now
		s.repair.recordShard(from)
		if r.current.stages.FirstShard == 0 {
			r.current.stages.FirstShard = r.getStageTime()
		}
	}
	// A proposer that resumes after a pause must not occupy the uplinks in its successor's round.
	if receipt.Forward != nil && round.number >= r.current.round.number {
		r.relayShard(round, receipt.Forward)
	}
}

// relayShard forwards a shard to all but the proposer. An oversized block must not occupy the uplink into
// the next round, so a round's relaying is bounded.
func (r *Replica) relayShard(round *roundState, shard *protocol.Shard) {
	s := &round.stream
	if s.relayedBytes += len(shard.Data) * len(r.getRoster().Members); s.relayedBytes > 4*r.getBlockBudget(r.config.UplinkBitsPerSecond)+blocksync.MaxActionsSize {
		r.countDrop("relay budget exceeded")
		return
	}
	recipients := r.removeSuspects(r.getRoster().Occupied())
	recipients.Clear(round.proposer)
	r.broadcastToExitsFirst(recipients, PriorityBulk, false, shard)
}

// broadcastToExitsFirst is for a block's data. Phones wait for the exits' execution, and the others only vote.
func (r *Replica) broadcastToExitsFirst(recipients chain.Bitmap, priority Priority, reliable bool, message protocol.Message) {
	exits := r.getExits()
	r.broadcastMessage(recipients.Intersect(exits), priority, reliable, message)
	r.broadcastMessage(recipients.Subtract(exits), priority, reliable, message)
}

func (r *Replica) handleProposal(from chain.ValidatorID, round *roundState, proposal *protocol.Proposal) {
	if from != round.proposer || round.proposal != nil {
		return
	}
	if certificate := proposal.Certificate; certificate != nil {
		vote := certificate.Vote
		if vote != (chain.Vote{Type: chain.Prevote, Height: proposal.Height, Round: vote.Round, Block: proposal.Header.Hash()}) ||
			tendermint.Round(vote.Round) >= round.number {
			r.ignorePeer(from, "invalid proposal")
			return
		}
		r.handleCertificate(from, certificate)
	} else if proposal.StripeCount == 0 {
		round.stream.receiver.SetTail(proposal.Tail)
	}
	round.proposal, round.lastActivity = proposal, r.now
}

// pollStreams processes the current round's stream, and that of a neighbouring round whose block is certified.
func (r *Replica) pollStreams() {
	h := r.current
	r.pollStream(h.round)
	if needed := r.findNeededCertificate(); needed != nil {
		if round := h.rounds[tendermint.Round(needed.Vote.Round)]; round != nil && round != h.round {
			r.pollStream(round)
		}
	}
}

func (r *Replica) pollStream(round *roundState) {
	h, s, proposal := r.current, &round.stream, round.proposal
	if round.isEvaluated {
		return
	}
	if round.proposer != r.self && (proposal == nil || proposal.Certificate == nil) {
		if r.consumeRecord(round); !s.isFinished {
			return
		}
		// A signed stream is a proposal by itself. Waiting for the message would cost some exit a retransmission in most slots.
		if proposal == nil && s.block != nil {
			proposal = &protocol.Proposal{Position: r.getPosition(round), Header: s.block.Header}
			round.proposal = proposal
		}
		// The stripes may be at fault and not the block, so the machine is not told that the block is invalid.
		if s.block == nil || !s.block.MatchHeader(proposal.Header) {
			round.isEvaluated = true
			r.countDrop("invalid block")
			r.applyOutputs(h.machine.HandleTimeout(tendermint.StepPropose, round.number))
			return
		}
		if s.repair.askedPeers != (chain.Bitmap{}) {
			r.fullRedundancyUntil = h.height + fullRedundancyBlocks
		}
		r.addBlock(s.block)
	}
	if proposal == nil {
		return
	}
	hash, validRound := proposal.Header.Hash(), tendermint.NoRound
	if proposal.Certificate != nil {
		validRound = tendermint.Round(proposal.Certificate.Vote.Round)
	}
	if h.blocks[hash] != nil {
		round.isEvaluated = true
		r.applyOutputs(h.machine.HandleProposal(round.number, hash, validRound, true))
	}
}

// consumeRecord checks and executes the next chunk, or builds the block after the last one, or else has the stream repaired.
func (r *Replica) consumeRecord(round *roundState) {
	s := &round.stream
	if s.isFinished {
		return
	}
	record, found := s.receiver.PeekRecord()
	if !found {
		if round.proposal != nil {
			if s.isFinished = s.receiver.IsExhausted(round.proposal.StripeCount); !s.isFinished {
				r.repairStream(round)
			}
		}
		return
	}
	if !r.startComputation() {
		return
	}
	s.receiver.SkipRecord()
	round.lastActivity = r.now
	if s.executor == nil {
		s.executor = r.state.NewBodyExecutor(r.current.height)
	}
	if record.IsLast {
		s.isFinished, r.current.stages.LastStripe = true, r.getStageTime()
		reader := wire.NewReader(record.Data)
		if slot, actions := reader.Uvarint(), chain.ReadActions(reader); reader.Finish() == nil {
			if s.block, _ = r.finishBlock(round, s.executor, actions); s.block != nil {
				s.block.Header.Slot = slot
			}
		}
	} else {
		s.isFinished = !r.executeChunk(s, record.Data)
	}
	if s.isFinished {
		s.executor = nil
	}
}

// executeChunk reports whether data is a valid next chunk of the stream.
func (r *Replica) executeChunk(s *stream, data []byte) bool {
	s.chunkCount, s.bodyBytes = s.chunkCount+1, s.bodyBytes+len(data)
	return s.chunkCount <= maxChunkCount && s.bodyBytes <= r.parameters.MaxBlockBytes && s.executor.AddData(data) == nil
}
