package replica

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// checkedPart is the result of checking the signatures of a part.
type checkedPart struct {
	part  protocol.Part
	chunk *ledgerstate.Chunk // nil if the part is invalid
}

// streamExecutor checks the lanes of one round as they arrive, and executes them in the order of their ranges. It
// starts before the proposal, with the parts that the proposal will most likely name.
type streamExecutor struct {
	*roundInfo
	// admitted holds, on the proposer, the part of each range that it has found valid.
	admitted [protocol.MaxRangeCount]*protocol.Part
	// checked holds, by lane, the parts that await their execution.
	checked map[int]*checkedPart

	executor *ledgerstate.BodyExecutor
	executed []protocol.Part
	// hasFailed means that the last one of executed is invalid.
	hasFailed bool
	bodyBytes int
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
		if part, _ := s.selectPart(index); !part.Equal(executed) {
			s.executor, s.executed, s.hasFailed, s.bodyBytes = nil, nil, false, 0
			break
		}
	}
	if s.hasFailed {
		return nil, s.proposal != nil
	}
	for index := len(s.executed); index < len(s.plan.Ranges); index++ {
		part, isKnown := s.selectPart(index)
		if isNext := index == len(s.executed); !isKnown || !isNext && s.findChecked(part) != nil {
			continue
		} else if !s.clock.startComputation() {
			return nil, false
		} else if isNext {
			s.executePart(part)
		} else {
			s.checkPart(part)
		}
		s.emit(proposalProgressed)
		return nil, false
	}
	if s.proposal == nil || len(s.executed) < len(s.plan.Ranges) {
		return nil, false
	}
	actions := s.proposal.Parts[s.getActionsLane()]
	if !s.shards.HasData(actions) || !s.clock.startComputation() {
		return nil, false
	}
	return s.finishBlock(s.shards.GetData(actions)), true
}

func (s *streamExecutor) findChecked(part protocol.Part) *checkedPart {
	if checked := s.checked[part.Lane]; checked != nil && checked.part.Equal(part) {
		return checked
	}
	return nil
}

// checkPart returns the result for part, whose contents are known.
func (s *streamExecutor) checkPart(part protocol.Part) *checkedPart {
	if s.findChecked(part) == nil {
		s.checked[part.Lane] = &checkedPart{part: part}
		if chunk, err := s.state.CheckChunk(s.shards.GetData(part)); err == nil {
			s.checked[part.Lane].chunk = &chunk
		}
	}
	return s.checked[part.Lane]
}

func (s *streamExecutor) executePart(part protocol.Part) {
	if s.executor == nil {
		s.executor = s.state.NewBodyExecutor(s.height)
	}
	chunk := s.checkPart(part).chunk
	delete(s.checked, part.Lane)
	s.executed, s.bodyBytes = append(s.executed, part), s.bodyBytes+part.Size
	s.hasFailed = chunk == nil || s.executor.AddChunk(*chunk) != nil
	if chunk != nil {
		chunk.Release()
	}
	if s.proposal != nil {
		s.lastActivity = s.clock.now
	}
}

// finishBlock returns nil if the block is invalid.
func (s *streamExecutor) finishBlock(encodedActions []byte) *block {
	s.schedule.stages.LastStripe = s.schedule.getStageTime()
	executor := s.executor
	s.executor, s.checked = nil, nil
	actions, err := wire.Decode(slices.Clone(encodedActions), chain.ReadActions)
	if err != nil {
		return nil
	}
	execution, err := executor.FinishExecution()
	if err != nil {
		return nil
	}
	s.clock.setTimer(&s.schedule.executionTimer, 0)
	b, err := s.buildBlock(execution, actions, s.proposerID, uint32(s.number))
	if err != nil {
		return nil
	}
	b.Header.Slot = s.proposal.Slot
	s.streams.loads = nil
	for index, part := range s.executed {
		s.streams.loads = append(s.streams.loads, rangeLoad{s.plan.Ranges[index].End, part.Size})
	}
	return b
}
