package tendermint

// evaluateRules applies the paper's "upon" rules until none applies and returns
// the accumulated outputs. Each rule reports whether it changed the state.
func (m *Machine) evaluateRules() []Output {
	for !m.decided {
		if m.applyDecision() || !m.started {
			break
		}
		record := m.getRound(m.state.Round)
		applied := m.applyRoundSkip() ||
			m.applyProposal(record) ||
			m.applyPrevoteQuorum(record) ||
			m.applyNilPrevoteQuorum(record) ||
			m.applyAnyQuorum(record, Prevote) ||
			m.applyAnyQuorum(record, Precommit)
		if !applied {
			break
		}
	}
	outputs := m.outputs
	m.outputs = nil
	return outputs
}

// applyProposal is lines 22-33.
func (m *Machine) applyProposal(record *roundRecord) bool {
	if m.state.Step != StepPropose {
		return false
	}
	for _, received := range record.proposals {
		if received.validRound != NoRound && !m.hasPrevoteQuorum(received.validRound, received.value) {
			continue // Line 28 waits for the prevotes of the valid round.
		}
		// Lines 23 and 29. With validRound = -1, line 29's comparison is line 23's lockedRound = -1.
		lockPermits := m.state.LockedRound <= received.validRound || m.state.LockedValue == received.value
		if received.valid && lockPermits {
			m.castVote(Prevote, received.value) // Lines 24 and 30.
		} else {
			m.castVote(Prevote, NilValue) // Lines 26 and 32.
		}
		return true
	}
	return false
}

func (m *Machine) hasPrevoteQuorum(round Round, value ValueID) bool {
	record := m.rounds[round]
	return record != nil && record.hasPrevoteQuorum && record.prevoteValue == value
}

// applyPrevoteQuorum is lines 36-43.
func (m *Machine) applyPrevoteQuorum(record *roundRecord) bool {
	isFirstTime := m.state.ValidRound < m.state.Round
	if !record.hasPrevoteQuorum || !m.validValues[record.prevoteValue] || m.state.Step < StepPrevote || !isFirstTime {
		return false
	}
	if m.state.Step == StepPrevote { // Lines 37-41.
		m.state.LockedValue, m.state.LockedRound = record.prevoteValue, m.state.Round
		m.castVote(Precommit, record.prevoteValue)
	}
	m.state.ValidValue, m.state.ValidRound = record.prevoteValue, m.state.Round // Lines 42-43.
	return true
}

// applyNilPrevoteQuorum is lines 44-46.
func (m *Machine) applyNilPrevoteQuorum(record *roundRecord) bool {
	if !record.hasPrevoteQuorum || record.prevoteValue != NilValue || m.state.Step != StepPrevote {
		return false
	}
	m.castVote(Precommit, NilValue)
	return true
}

// applyAnyQuorum is lines 34-35 for prevotes and lines 47-48 for precommits.
func (m *Machine) applyAnyQuorum(record *roundRecord, voteType VoteType) bool {
	if !record.hasAnyQuorum[voteType] || record.hasScheduledTimeout[voteType] {
		return false
	}
	if voteType == Prevote && m.state.Step != StepPrevote {
		return false
	}
	record.hasScheduledTimeout[voteType] = true
	m.emit(Output{Kind: OutputScheduleTimeout, Step: Step(voteType), Round: m.state.Round})
	return true
}

// applyDecision is lines 49-54. The caller creates the next height's machine.
func (m *Machine) applyDecision() bool {
	for _, quorum := range m.decisions {
		if m.validValues[quorum.Value] {
			m.decided = true
			m.emit(Output{Kind: OutputDecide, Round: quorum.Round, Value: quorum.Value})
			return true
		}
	}
	return false
}

// applyRoundSkip is lines 55-56.
func (m *Machine) applyRoundSkip() bool {
	if m.skipRound <= m.state.Round {
		return false
	}
	m.startRound(m.skipRound)
	return true
}
