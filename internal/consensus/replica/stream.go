package replica

import (
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// stream holds the stripes of one round and the work done on them.
type stream struct {
	stripes map[int]*stripe
	// chargedBytes bounds the memory and the pairings that the proposer can cause.
	chargedBytes int
	relayedBytes int
	// nextRepair is zero until the relays have fallen silent.
	nextRepair time.Time
	askedPeers chain.Bitmap

	consumedCount int    // stripes
	partial       []byte // the consumed stripes of an unfinished part
	parts         []*part
	// actions is set once the last part has been consumed.
	actions *chain.Actions
	// isFinished means that the stripes gave block, or that they are invalid if block is nil.
	isFinished bool
	block      *block
}

type stripe struct {
	header    protocol.Stripe
	signature chain.Signature
	root      erasure.Root
	codec     *erasure.Codec
	// assembler is set on receivers, and ownShards on the proposer.
	assembler *erasure.Assembler
	ownShards [][]byte
	isRelayed bool
}

func (s *stream) addStripe(added *stripe) {
	if s.stripes == nil {
		s.stripes = make(map[int]*stripe)
	}
	s.stripes[added.header.Index] = added
}

func (s *stream) isNextComplete() bool {
	next := s.stripes[s.consumedCount]
	return next != nil && next.assembler.IsComplete()
}

func (s *stripe) getShard(index int) []byte {
	if s.assembler == nil {
		return s.ownShards[index]
	}
	return s.assembler.GetShard(index)
}

func (r *Replica) handleShard(from chain.ValidatorID, round *roundState, shard *protocol.Shard) {
	if round.proposer == r.self {
		return
	}
	known := round.stream.stripes[shard.Index]
	if known == nil {
		if known = r.admitStripe(from, round, shard); known == nil {
			return
		}
	}
	mustRelay := shard.Relay && from == round.proposer && !known.isRelayed
	if known.assembler.IsComplete() && !mustRelay {
		return
	}
	if r.addShard(from, round, known, shard.Data) && mustRelay {
		known.isRelayed = true
		r.relayShard(round, &protocol.Shard{Stripe: known.header, Signature: known.signature, Data: shard.Data}, len(shard.Data))
	}
}

// addShard reports whether data is a shard of target.
func (r *Replica) addShard(from chain.ValidatorID, round *roundState, target *stripe, data []byte) bool {
	neededCount := target.assembler.CountNeededShards()
	// An equivocating proposer makes honest relays send shards of another stripe, so the sender is not muted.
	if _, err := target.assembler.Add(data); err != nil {
		r.countDrop("invalid shard")
		return false
	}
	if target.assembler.CountNeededShards() < neededCount {
		round.lastActivity = r.now
		if !round.stream.askedPeers.Has(from) {
			round.stream.nextRepair = time.Time{} // The relays are still delivering.
		}
	}
	return true
}

// admitStripe verifies the proposer's signature on the first shard of a stripe.
func (r *Replica) admitStripe(from chain.ValidatorID, round *roundState, shard *protocol.Shard) *stripe {
	if round.stream.chargedBytes > 4*r.parameters.MaxBlockBytes+4*blocksync.MaxActionsSize {
		r.countDrop("stream too large")
		return nil
	}
	codec, err := erasure.NewCodec(shard.ShardCount)
	var root erasure.Root
	if err == nil {
		root, _, err = codec.ComputeRoot(shard.Data)
	}
	if err != nil || !r.getRoster().VerifySignature(r.config.Scheme, round.proposer, shard.BuildSignBytes(r.chainID, root), shard.Signature) {
		r.mutePeer(from, "invalid stripe")
		return nil
	}
	// The second term is what relaying a shard to all costs.
	round.stream.chargedBytes += max(shard.ShardCount*len(shard.Data), len(r.getRoster().Members)*erasure.MaxShardSize/4)
	admitted := &stripe{header: shard.Stripe, signature: shard.Signature, root: root, codec: codec, assembler: codec.NewAssembler(root)}
	round.stream.addStripe(admitted)
	return admitted
}

func (r *Replica) handleProposal(from chain.ValidatorID, round *roundState, proposal *protocol.Proposal) {
	if from != round.proposer || round.proposal != nil {
		return
	}
	if certificate := proposal.Certificate; certificate != nil {
		vote := certificate.Vote
		if vote != (chain.Vote{Type: chain.Prevote, Height: proposal.Height, Round: vote.Round, Block: proposal.Header.Hash()}) ||
			tendermint.Round(vote.Round) >= round.number {
			r.mutePeer(from, "invalid proposal")
			return
		}
		r.handleCertificate(from, certificate)
	}
	round.proposal, round.lastActivity = proposal, r.now
}

// pollStreams processes the current round's stripes, and those of a neighbouring round whose block is certified.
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
	isStreamed := round.proposer != r.self && (proposal == nil || proposal.Certificate == nil)
	if isStreamed && !r.consumeStripes(round) {
		return
	}
	if proposal == nil {
		return
	}
	if isStreamed {
		if !s.isFinished {
			r.repairStream(round)
			return
		}
		// The stripes may be at fault and not the block, so the machine is not told that the block is invalid.
		if s.block == nil || !s.block.MatchHeader(proposal.Header) {
			round.isEvaluated = true
			r.countDrop("invalid block")
			r.applyOutputs(h.machine.HandleTimeout(tendermint.StepPropose, round.number))
			return
		}
		r.addBlock(s.block)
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

// consumeStripes checks each part as it completes and executes after the last. It returns false if it has yielded
// after an early part, so that the caller can relay queued shards before the next long computation.
func (r *Replica) consumeStripes(round *roundState) bool {
	s := &round.stream
	for !s.isFinished && s.actions == nil {
		if proposal := round.proposal; proposal != nil && s.consumedCount >= proposal.StripeCount {
			r.consumeLastPart(round, proposal.Tail)
			break
		}
		if !s.isNextComplete() || r.isHandoffImminent() {
			break
		}
		next := s.stripes[s.consumedCount]
		s.consumedCount++
		data := next.assembler.GetData()
		if s.partial != nil || next.header.Boundary == protocol.BoundaryNone {
			data = append(s.partial, data...)
		}
		s.partial = nil
		switch next.header.Boundary {
		case protocol.BoundaryNone:
			s.partial = data
		case protocol.BoundaryBlock:
			r.consumeLastPart(round, data)
		case protocol.BoundaryPart:
			if s.isFinished = r.checkPart(s, data) != nil; !s.isFinished && (round.proposal == nil || !s.isNextComplete()) {
				r.storePart(round, s.parts[len(s.parts)-1])
				r.wakeAt(r.now)
				return false
			}
		}
	}
	if s.actions != nil && !s.isFinished {
		s.isFinished, r.current.stages.LastStripe = true, r.getStageTime()
		s.block, _ = r.executeParts(s.parts, *s.actions, round.proposer, uint32(round.number))
		r.setTimer(&r.current.executionTimer, 0)
	}
	return true
}

func (r *Replica) checkPart(s *stream, transactions []byte) error {
	if len(s.parts) > len(r.listHandoffOffsets())+2*r.parameters.MaxBlockBytes/minPartLimit {
		return errors.New("more parts than a full block has")
	}
	batch, err := r.state.Check(transactions)
	if err == nil {
		s.parts = append(s.parts, &part{transactions: transactions, batch: batch})
	}
	return err
}

func (r *Replica) consumeLastPart(round *roundState, data []byte) {
	s, reader := &round.stream, wire.NewReader(data)
	actions := chain.ReadActions(reader)
	if transactions := reader.Rest(); reader.Finish() == nil && r.checkPart(s, transactions) == nil {
		s.actions = &actions
	} else {
		s.isFinished = true
	}
}
