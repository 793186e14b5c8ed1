package tendermint

// Machine is the state machine of one validator at one height.
//
// Every input is recorded and the paper's "upon" rules are then evaluated until
// none applies, so inputs may be duplicated and may arrive in any order, also
// before Start. Memory grows with the number of distinct rounds and values
// passed in; the caller bounds proposals and Tally bounds thresholds.
type Machine struct {
	state   State
	started bool
	decided bool

	rounds      map[Round]*roundRecord
	validValues map[ValueID]bool
	skipRound   Round
	// decisions holds the precommit quorums for non-nil values in arrival order.
	decisions []Threshold

	outputs []Output
}

// roundRecord holds the inputs received for one round.
type roundRecord struct {
	proposals        []proposal
	hasPrevoteQuorum bool
	prevoteValue     ValueID
	// hasAnyQuorum and hasScheduledTimeout are indexed by VoteType.
	hasAnyQuorum        [Precommit + 1]bool
	hasScheduledTimeout [Precommit + 1]bool
}

type proposal struct {
	value      ValueID
	validRound Round
	valid      bool
}

// NewMachine returns a machine that begins at state: NewState, or a durable state
// after a restart. Its Start repeats the votes of state.Round and it never
// contradicts them. The caller passes in again the inputs that it still has.
func NewMachine(state State) *Machine {
	return &Machine{
		state:       state,
		rounds:      make(map[Round]*roundRecord),
		validValues: make(map[ValueID]bool),
	}
}

// GetState returns the state after all outputs returned so far. One durable
// write of it covers all of them.
func (m *Machine) GetState() State { return m.state }

// Start begins round 0, or resumes the restored round (line 10). Before Start
// the only possible output is OutputDecide, so an abstaining validator can
// follow a height without calling it.
func (m *Machine) Start() []Output {
	if m.started || m.decided {
		return nil
	}
	m.started = true
	m.resumeRound()
	return m.evaluateRules()
}

// HandleProposal records a proposal signed by the proposer of round. valid is
// the paper's valid(v); the caller must hold the whole value.
func (m *Machine) HandleProposal(round Round, value ValueID, validRound Round, valid bool) []Output {
	if value == NilValue || round < 0 || validRound < NoRound || validRound >= round {
		return nil
	}
	m.recordProposal(round, proposal{value: value, validRound: validRound, valid: valid})
	return m.evaluateRules()
}

// HandleValidValue records that the caller holds value and found it valid,
// without a proposal. Lines 36 and 49 use the proposal only to obtain the
// value, so a value fetched from a peer satisfies them.
func (m *Machine) HandleValidValue(value ValueID) []Output {
	if value != NilValue {
		m.validValues[value] = true
	}
	return m.evaluateRules()
}

// ForgetValue records that the caller no longer holds value. The machine does
// not lock it until it is passed in again. It must not be the locked value.
func (m *Machine) ForgetValue(value ValueID) { delete(m.validValues, value) }

// HandleThreshold records a stake condition met by verified votes.
func (m *Machine) HandleThreshold(threshold Threshold) []Output {
	if threshold.Kind == SkipRound {
		m.skipRound = max(m.skipRound, threshold.Round)
		return m.evaluateRules()
	}
	if threshold.Round < 0 || (threshold.VoteType != Prevote && threshold.VoteType != Precommit) {
		return nil
	}
	// A quorum for one value is also a quorum for any value, and any quorum exceeds a third.
	record := m.getRound(threshold.Round)
	record.hasAnyQuorum[threshold.VoteType] = true
	m.skipRound = max(m.skipRound, threshold.Round)
	if threshold.Kind == QuorumForValue {
		m.recordQuorum(record, threshold)
	}
	return m.evaluateRules()
}

// HandleTimeout reports an expired timeout. Safety does not depend on timeout
// durations, so the caller may also call it early: for StepPropose when the
// proposer is known to be down, or for StepPrecommit after a nil quorum.
func (m *Machine) HandleTimeout(step Step, round Round) []Output {
	switch {
	case step == StepPropose && m.isAt(round, StepPropose): // Lines 57-60.
		m.castVote(Prevote, NilValue)
	case step == StepPrevote && m.isAt(round, StepPrevote): // Lines 61-64.
		m.castVote(Precommit, NilValue)
	case step == StepPrecommit && m.isAt(round, m.state.Step): // Lines 65-67.
		m.startRound(round + 1)
	}
	return m.evaluateRules()
}

func (m *Machine) isAt(round Round, step Step) bool {
	return m.started && !m.decided && m.state.Round == round && m.state.Step == step
}

func (m *Machine) getRound(round Round) *roundRecord {
	record := m.rounds[round]
	if record == nil {
		record = new(roundRecord)
		m.rounds[round] = record
	}
	return record
}

func (m *Machine) recordProposal(round Round, received proposal) {
	if received.valid {
		m.validValues[received.value] = true
	}
	record := m.getRound(round)
	for _, known := range record.proposals {
		if known == received {
			return
		}
	}
	record.proposals = append(record.proposals, received)
}

func (m *Machine) recordQuorum(record *roundRecord, threshold Threshold) {
	if threshold.VoteType == Prevote {
		if !record.hasPrevoteQuorum {
			record.hasPrevoteQuorum, record.prevoteValue = true, threshold.Value
		}
		return
	}
	for _, known := range m.decisions {
		if known == threshold {
			return
		}
	}
	if threshold.Value != NilValue {
		m.decisions = append(m.decisions, threshold)
	}
}

// startRound is lines 11-13.
func (m *Machine) startRound(round Round) {
	m.state.Round, m.state.Step = round, StepPropose
	m.state.PrevoteValue, m.state.PrecommitValue = NilValue, NilValue
	m.resumeRound()
}

// resumeRound announces the round and repeats the votes that a restored state has cast in it.
func (m *Machine) resumeRound() {
	state := m.state
	m.emit(Output{Kind: OutputStartRound, Round: state.Round})
	if state.Step >= StepPrevote {
		m.emit(Output{Kind: OutputVote, VoteType: Prevote, Round: state.Round, Value: state.PrevoteValue})
	}
	if state.Step == StepPrecommit {
		m.emit(Output{Kind: OutputVote, VoteType: Precommit, Round: state.Round, Value: state.PrecommitValue})
	}
	// Line 21. Building a block is asynchronous and may never finish, so the
	// proposer schedules the timeout too.
	if state.Step == StepPropose {
		m.emit(Output{Kind: OutputScheduleTimeout, Step: StepPropose, Round: state.Round})
	}
}

func (m *Machine) castVote(voteType VoteType, value ValueID) {
	m.state.Step = Step(voteType)
	if voteType == Prevote {
		m.state.PrevoteValue = value
	} else {
		m.state.PrecommitValue = value
	}
	m.emit(Output{Kind: OutputVote, VoteType: voteType, Round: m.state.Round, Value: value})
}

func (m *Machine) emit(output Output) { m.outputs = append(m.outputs, output) }
