package replica

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// Timeouts affect speed and never safety. extendTimeout lengthens them on a slow network.
const (
	// roundLead starts round 0 before the slot, so that a suspected or slow proposer is replaced while the mix drains.
	roundLead = 600 * time.Millisecond
	// silenceTimeout runs from the hand-off to the proposer's first message. Until then, heartbeats may wait behind onions.
	silenceTimeout = 800 * time.Millisecond
	// inactivityTimeout runs from the later of the hand-off and the proposer's latest heartbeat.
	inactivityTimeout = 1200 * time.Millisecond
	// repairTimeout replaces it after the proposal. The proposer has then sent everything, so the block can be fetched.
	repairTimeout = 5 * time.Second
	// proposeTimeout runs from the hand-off, and bounds a proposer that sends slowly on purpose.
	proposeTimeout = 12 * time.Second
	// minStreamRate, in body bytes per second, extends proposeTimeout to at most twice its length. A late block
	// shares the uplinks with the mix, and abandoning it would only start the same upload again.
	minStreamRate = 400_000
	// voteTimeout is the algorithm's timeoutPrevote and timeoutPrecommit.
	voteTimeout = 1500 * time.Millisecond
	// timeoutIncrement is added for each round that was not skipped, up to maxTimeoutRound.
	timeoutIncrement = 500 * time.Millisecond
	maxTimeoutRound  = 120
	// clockTolerance is how much earlier than this validator a third of stake may vote before it follows their schedule.
	clockTolerance = 1500 * time.Millisecond

	// firstSynchronizedRound is the first round that starts only when a quorum has entered it. Without this,
	// faulty validators could keep honest ones in different rounds forever.
	firstSynchronizedRound = 2
	// suspicionRoundLimit ends early nil votes, in case the suspicions are what stops the height. It does not apply to a
	// proposer that has sent nothing for maxProposerSilence, since one that runs sends a Status every few seconds.
	suspicionRoundLimit, maxProposerSilence = 32, time.Minute
)

// schedule gives the times of one height and of its current round, and records when the stages ended.
type schedule struct {
	scope
	enteredAt time.Time
	// isOverdue means that others have voted long before the slot by this validator's clock.
	isOverdue  bool
	peerClocks map[chain.ValidatorID]peerClock

	round tendermint.Round
	// startedAt is zero until the round's times apply.
	startedAt time.Time
	// skippedRoundCount counts the rounds whose proposer was suspected or declined.
	skippedRoundCount tendermint.Round

	stages StageTimes
	// executionTimer has no duration: it starts when the call that executed the block has returned.
	executionTimer timer
}

func (s *schedule) enterRound(number tendermint.Round) { s.round, s.startedAt = number, time.Time{} }
func (s *schedule) hasStarted() bool                   { return !s.startedAt.IsZero() }

// startRound starts the round if its time has come. voters have voted at this height.
func (s *schedule) startRound(voters chain.Bitmap) bool {
	if s.getSlotStart().Sub(s.clock.now) > clockTolerance && s.roster.IncludesHonest(s.roster.SumStake(voters)) {
		s.isOverdue = true
	}
	if s.clock.hasReached(s.getSlotStart().Add(-min(roundLead, s.parameters.BlockInterval/10))) {
		s.startedAt = s.clock.now
		s.emit(scheduleChanged)
	}
	return s.hasStarted()
}

func (s *schedule) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + s.clock.getSlowdown() + time.Duration(s.countTimedRounds())*timeoutIncrement
}

// countTimedRounds returns the number of earlier rounds that a longer timeout might have saved.
func (s *schedule) countTimedRounds() tendermint.Round {
	return min(max(0, s.round%chain.RestartRound-s.skippedRoundCount), maxTimeoutRound)
}

// hasProposeTimedOut reports whether to stop waiting for the block of round, of which receivedBytes have arrived.
// isNilCertain means that no block can get a quorum in it.
func (s *schedule) hasProposeTimedOut(round *roundInfo, receivedBytes int, isNilCertain bool) bool {
	maySkip := s.round < suspicionRoundLimit || s.peers.hasBeenSilent(round.proposerID, maxProposerSilence)
	if round.proposal == nil && maySkip && (round.isDeclined || s.peers.isSuspected(round.proposerID)) {
		s.skippedRoundCount++
		return true
	}
	if round.proposal == nil && round.isDeclined || isNilCertain {
		return true
	}
	timeout := s.extendTimeout(repairTimeout)
	if round.proposal == nil {
		// A heartbeat waits for one computation of the proposer, and not for the whole block's.
		timeout = s.extendTimeout(inactivityTimeout) - s.clock.getSlowdown()*3/4
	}
	if round.lastActivity.IsZero() {
		timeout -= inactivityTimeout - silenceTimeout
	}
	uploadAllowance := min(time.Duration(receivedBytes)*time.Second/minStreamRate, proposeTimeout)
	return s.clock.isDue(round.getProgressTime().Add(timeout)) ||
		s.clock.isDue(round.getHandoffTime().Add(s.extendTimeout(proposeTimeout+uploadAllowance)))
}

// getSlot returns the slot of the height. A previous header's slot that is far ahead of this clock
// cannot postpone the height past the next boundary.
func (s *schedule) getSlot() uint64 {
	if s.height == 1 {
		return 0
	}
	networkTime := s.enteredAt.Add(s.clock.offset)
	return cmp.Or(s.getMinSlot(s.clock.offset), s.config.Genesis.GetSlot(networkTime)+1)
}

// getSlotStart returns the local time of the height's slot boundary.
func (s *schedule) getSlotStart() time.Time {
	if s.isOverdue {
		return s.enteredAt.Add(-s.parameters.HandoffOffset)
	}
	delay := s.config.Genesis.GetSlotStart(s.getSlot()).Sub(s.enteredAt.Add(s.clock.offset))
	switch interval := s.parameters.BlockInterval; {
	case s.height == 1:
	case delay > interval+maxParentLead:
		delay %= interval // The clock has jumped to before genesis.
	case delay > interval:
		delay = max(interval, delay-slotTolerance) // The parent's slot is ahead, and the next is timely by then.
	}
	return s.enteredAt.Add(delay)
}

// getHandoffTime returns the earliest time of the exits' hand-offs in the current round.
func (s *schedule) getHandoffTime() time.Time {
	return gridtimer.Latest(s.getSlotStart().Add(s.parameters.HandoffOffset), gridtimer.Latest(s.startedAt, s.enteredAt))
}

// getDelayedHandoffTime is getHandoffTime for an exit whose mix drains delay after the hand-off offset.
func (s *schedule) getDelayedHandoffTime(delay time.Duration) time.Time {
	return gridtimer.Latest(s.getHandoffTime(), s.getSlotStart().Add(s.parameters.HandoffOffset+delay))
}

func (s *schedule) getOwnHandoffDelay() time.Duration {
	return max(0, min(s.clock.handoffOffset-s.parameters.HandoffOffset, s.getMaxHandoffDelay()))
}

func (s *schedule) getMaxHandoffDelay() time.Duration {
	return min(protocol.MaxHandoffDelay, s.parameters.AnswerDeadline-s.parameters.HandoffOffset)
}

// getStageTime returns now relative to the slot boundary.
func (s *schedule) getStageTime() time.Duration { return s.clock.now.Sub(s.getSlotStart()) }

// recordStageOnce sets a field of stages unless it is set.
func (s *schedule) recordStageOnce(stage *time.Duration) {
	if *stage == 0 {
		*stage = s.getStageTime()
	}
}

// finishStages returns the stages of the height, which commits b now.
func (s *schedule) finishStages(b *block, certificate chain.Certificate) StageTimes {
	stages := s.stages
	stages.Height, stages.Round, stages.TransactionCount, stages.Commit = s.height, int32(certificate.Round), b.Execution.TransactionCount, s.getStageTime()
	if executedAt := s.executionTimer.expiry; !executedAt.IsZero() {
		stages.Executed = executedAt.Sub(s.getSlotStart())
	}
	return stages
}
