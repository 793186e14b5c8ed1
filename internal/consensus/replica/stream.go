package replica

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// parsedPart is a part with the state of its checks.
type parsedPart struct {
	part  protocol.Part
	chunk ledgerstate.Chunk
	// isInvalid is final. isVerified means that the signatures have been checked.
	isInvalid, isVerified bool
	// loads is set by the execution.
	loads accountLoads
}

// streamExecutor checks the lanes of one round as they arrive, and executes them in the order of their ranges. It
// starts before the proposal, with the parts that the proposal will most likely name.
//
// Invariant: advance returns a block only after it has checked every signature. An exit announces the execution
// before that, since its answers count only with the block's certificate.
type streamExecutor struct {
	*roundInfo
	// admitted holds, on the proposer, the part of each range that it has found valid.
	admitted [protocol.MaxRangeCount]*protocol.Part
	// declared holds, on the proposer, the part that the builder of each range has named.
	declared [protocol.MaxRangeCount]*protocol.Part
	// parsed holds, by lane, the parts that await their execution.
	parsed map[int]*parsedPart

	executor  *ledgerstate.BodyExecutor
	executed  []*parsedPart
	bodyBytes int
	block     *block
}

// selectPart returns the part of the range at index, and whether its contents are known.
func (s *streamExecutor) selectPart(rangeIndex int) (protocol.Part, bool) {
	switch {
	case s.proposal != nil:
		return s.proposal.Parts[rangeIndex], s.shards.HasData(s.proposal.Parts[rangeIndex])
	case s.self != s.proposerID:
		return s.shards.FindRestoredPart(s.getLane(rangeIndex))
	case s.admitted[rangeIndex] != nil:
		return *s.admitted[rangeIndex], true
	}
	return protocol.Part{}, false
}

// handleLane records the first valid part that the builder of a range names.
func (s *streamExecutor) handleLane(from chain.ValidatorID, part protocol.Part) {
	if s.plan == nil || part.Lane >= len(s.plan.Ranges) || s.shards.GetDealer(part.Lane) != from ||
		len(part.Hashes) == 0 || !s.shards.IsValid(part) {
		s.countDrop("invalid lane")
	} else if s.declared[part.Lane] == nil {
		s.declared[part.Lane] = &part
	}
}

// findDeclaredPart returns the part that the builder of the range at index has named, and whether the relays have
// delivered it. Any other version of the lane may be the relays' own, and omit transactions.
func (s *streamExecutor) findDeclaredPart(rangeIndex int) (protocol.Part, bool) {
	if part := s.declared[rangeIndex]; part != nil {
		return *part, s.shards.HasData(*part)
	}
	return protocol.Part{}, false
}

// isProposalValid reports whether each part is in a lane of its range, and within that lane's limit.
func (s *streamExecutor) isProposalValid() bool {
	rangeCount := len(s.plan.Ranges)
	for index, part := range s.proposal.Parts {
		if part.Lane != index && (index == 0 || part.Lane != rangeCount+index) || !s.shards.IsValid(part) {
			return false
		}
	}
	return len(s.proposal.Parts) == rangeCount+1
}

// advance performs at most one long computation. A finished stream gives its block, or nil if that is invalid.
func (s *streamExecutor) advance() (b *block, isFinished bool) {
	if s.proposal != nil && !s.isProposalValid() {
		return nil, true
	}
	for index, executed := range s.executed {
		if part, _ := s.selectPart(index); !part.Equal(executed.part) {
			s.executor, s.executed, s.bodyBytes = nil, nil, 0
			break
		}
	}
	if slices.ContainsFunc(s.executed, func(p *parsedPart) bool { return p.isInvalid }) {
		return nil, s.proposal != nil
	}
	step := s.selectStep()
	if step == nil {
		return s.block, s.block != nil
	}
	if s.clock.startComputation() {
		step()
		s.emit(proposalProgressed)
		if s.proposal != nil {
			s.lastActivity = s.clock.now
		}
	}
	return nil, false
}

// selectStep returns the most urgent computation, or nil.
func (s *streamExecutor) selectStep() func() {
	rangeCount := len(s.plan.Ranges)
	unverified := slices.IndexFunc(s.executed, func(p *parsedPart) bool { return !p.isVerified })
	verifyExecuted := func() {
		s.executed[unverified].verify()
		s.executed[unverified].releaseChunk()
	}
	if unverified >= 0 && !s.peers.exits.Has(s.self) {
		return verifyExecuted
	}
	if len(s.executed) < rangeCount {
		if part, isKnown := s.selectPart(len(s.executed)); isKnown {
			return func() { s.executePart(s.parsePart(part)) }
		}
	} else if s.proposal != nil && s.block == nil && s.shards.HasData(s.proposal.Parts[rangeCount]) {
		return s.finishBlock
	}
	for index := len(s.executed) + 1; index < rangeCount; index++ {
		if part, isKnown := s.selectPart(index); isKnown && !s.findParsed(part).isChecked() {
			return func() { s.parsePart(part).verify() }
		}
	}
	if unverified >= 0 {
		return verifyExecuted
	}
	return nil
}

func (p *parsedPart) isChecked() bool { return p != nil && (p.isVerified || p.isInvalid) }

func (p *parsedPart) verify() {
	if !p.isChecked() {
		p.isVerified, p.isInvalid = true, p.chunk.Verify() != nil
	}
}

func (p *parsedPart) releaseChunk() {
	p.chunk.Release()
	p.chunk = ledgerstate.Chunk{}
}

func (s *streamExecutor) findParsed(part protocol.Part) *parsedPart {
	if parsed := s.parsed[part.Lane]; parsed != nil && parsed.part.Equal(part) {
		return parsed
	}
	return nil
}

// parsePart returns the state of part, whose contents are known.
func (s *streamExecutor) parsePart(part protocol.Part) *parsedPart {
	if s.findParsed(part) == nil {
		chunk, err := s.state.ParseChunk(s.shards.GetData(part))
		s.parsed[part.Lane] = &parsedPart{part: part, chunk: chunk, isInvalid: err != nil}
	}
	return s.parsed[part.Lane]
}

func (s *streamExecutor) executePart(parsed *parsedPart) {
	if s.executor == nil {
		s.executor = s.state.NewBodyExecutor(s.height)
	}
	delete(s.parsed, parsed.part.Lane)
	s.executed, s.bodyBytes = append(s.executed, parsed), s.bodyBytes+parsed.part.Size
	parsed.isInvalid = parsed.isInvalid || s.executor.AddChunk(parsed.chunk) != nil
	if !parsed.isInvalid {
		parsed.loads = measureLoads(parsed.chunk.ListSenders(), parsed.part.Size)
	}
	if parsed.isVerified {
		parsed.releaseChunk()
	}
}

// finishBlock sets block, or else marks the last part as invalid.
func (s *streamExecutor) finishBlock() {
	actions, err := wire.Decode(slices.Clone(s.shards.GetData(s.proposal.Parts[s.getActionsLane()])), chain.ReadActions)
	var execution *ledgerstate.Execution
	if err == nil {
		execution, err = s.executor.FinishExecution()
	}
	if err == nil {
		s.block, err = s.buildBlock(execution, actions, s.proposerID, uint32(s.number))
	}
	s.executor = nil
	if err != nil {
		s.executed[len(s.executed)-1].isInvalid = true
		return
	}
	s.block.Header.Slot = s.proposal.Slot
	s.clock.setTimer(&s.schedule.executionTimer, 0)
	s.announceExecution(s.block)
	s.streams.loads = nil
	for _, executed := range s.executed {
		s.streams.loads = append(s.streams.loads, executed.loads...)
	}
}
