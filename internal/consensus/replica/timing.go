package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// Timeouts affect speed and never safety. extendTimeout lengthens them on a slow network.
const (
	// roundLead starts round 0 before the slot, so that a suspected or slow proposer is replaced while the mix drains.
	roundLead = 400 * time.Millisecond
	// silenceTimeout runs from the hand-off to the proposer's first message. Until then, heartbeats may wait behind onions.
	silenceTimeout = 800 * time.Millisecond
	// inactivityTimeout runs from the later of the hand-off and the proposer's latest heartbeat or shard.
	inactivityTimeout = 2 * time.Second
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
	// suspicionRoundLimit ends early nil votes, in case the suspicions are what stops the height.
	suspicionRoundLimit = 32
)

func (r *Replica) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + r.getSlowdown() + time.Duration(r.countTimedRounds())*timeoutIncrement
}

// countTimedRounds returns the number of earlier rounds that a longer timeout might have saved.
func (r *Replica) countTimedRounds() tendermint.Round {
	return min(max(0, r.current.round.number-r.current.skippedRoundCount), maxTimeoutRound)
}

// getSlot returns the slot of the current height. The previous header's slot is the proposer's claim, so it
// cannot postpone the height past the next boundary.
func (r *Replica) getSlot() uint64 {
	if r.current.height == 1 {
		return 0
	}
	return min(r.proof.Header.Slot, r.config.Genesis.GetSlot(r.current.enteredAt.Add(r.offset))) + 1
}

// getSlotStart returns the local time of the current height's slot boundary.
func (r *Replica) getSlotStart() time.Time {
	h := r.current
	if h.isOverdue {
		return h.enteredAt.Add(-r.parameters.HandoffOffset)
	}
	delay := r.config.Genesis.GetSlotStart(r.getSlot()).Sub(h.enteredAt.Add(r.offset))
	if h.height > 1 && delay > r.parameters.BlockInterval {
		delay %= r.parameters.BlockInterval // The clock has jumped to before genesis.
	}
	return h.enteredAt.Add(delay)
}

// getProposalSlot returns Header.Slot of a block proposed now: the latest slot whose hand-off is over.
func (r *Replica) getProposalSlot() uint64 {
	genesis, now := r.config.Genesis, r.getNetworkTime()
	return max(genesis.GetSlot(now.Add(-r.parameters.HandoffOffset)), min(r.getSlot(), genesis.GetSlot(now)))
}

// getHandoffTime returns the earliest time of the exits' hand-offs in the current round.
func (r *Replica) getHandoffTime() time.Time {
	h := r.current
	return gridtimer.Latest(r.getSlotStart().Add(r.parameters.HandoffOffset), gridtimer.Latest(h.round.startedAt, h.enteredAt))
}

// getOwnHandoffTime is getHandoffTime, postponed until this validator's mix has drained.
func (r *Replica) getOwnHandoffTime() time.Time {
	return gridtimer.Latest(r.getHandoffTime(), r.getSlotStart().Add(min(r.handoffOffset, r.getMaxHandoffOffset())))
}

func (r *Replica) getMaxHandoffOffset() time.Duration {
	return min(r.parameters.HandoffOffset+protocol.MaxHandoffDelay, r.parameters.AnswerDeadline)
}

// getStageTime returns now relative to the slot boundary.
func (r *Replica) getStageTime() time.Duration { return r.now.Sub(r.getSlotStart()) }

// pollRound starts the schedule of the current round.
func (r *Replica) pollRound() {
	h := r.current
	if r.maySign() && h.claimedRounds[r.self] < h.round.number {
		r.recordProgress(r.self, h.round.number, tendermint.StepPropose)
	}
	if !h.round.startedAt.IsZero() || r.self == noValidator || !r.isCaughtUp() {
		return
	}
	if r.maySign() {
		r.openCandidateLog()
	}
	if h.round.number >= firstSynchronizedRound {
		var entered chain.Bitmap
		for id, round := range h.claimedRounds {
			if round >= h.round.number {
				entered.Set(id)
			}
		}
		if !r.getRoster().IsQuorum(r.getRoster().SumStake(entered)) {
			return
		}
	}
	if roster := r.getRoster(); r.getSlotStart().Sub(r.now) > clockTolerance && roster.IncludesHonest(roster.SumStake(h.voters)) {
		h.isOverdue = true
	}
	if r.hasReached(r.getSlotStart().Add(-min(roundLead, r.parameters.BlockInterval/10))) {
		h.round.startedAt = r.now
		// A validator that has missed messages of this height asks for them at once.
		if h.isJoinedLate && r.now.After(r.getSlotStart()) {
			r.setTimer(&h.statusTimer, 0)
		}
		h.isJoinedLate = false
	}
}

// pollTimeouts passes expired timeouts to the machine, early if the outcome of the step is already certain.
func (r *Replica) pollTimeouts() {
	h := r.current
	round, step := h.round, h.machine.GetState().Step
	if h.decision != nil {
		return
	}
	if step == tendermint.StepPropose && !round.startedAt.IsZero() && r.maySign() {
		isSkipped := round.proposal == nil && round.number < suspicionRoundLimit && (round.isDeclined || r.isSuspected(round.proposer))
		if isSkipped {
			h.skippedRoundCount++
		}
		if isSkipped || r.hasProposeTimedOut() {
			r.countEvent("propose timeout")
			r.applyOutputs(h.machine.HandleTimeout(tendermint.StepPropose, round.number))
		}
	}
	for _, voteType := range [...]chain.VoteType{chain.Prevote, chain.Precommit} {
		t := &round.timers[voteType]
		isNilCertain := r.getRoster().IncludesHonest(round.ballots[voteType].getStake(chain.Hash{}))
		if certificate := h.certificates[certificateKey{round.number, voteType}]; certificate != nil {
			isNilCertain = certificate.Vote.Block == chain.Hash{}
		}
		if t.isSet && (isNilCertain || r.hasExpired(t)) {
			*t = timer{}
			r.applyOutputs(h.machine.HandleTimeout(tendermint.Step(voteType), round.number))
		}
	}
}

func (r *Replica) hasProposeTimedOut() bool {
	round, handoffTime := r.current.round, r.getOwnHandoffTime()
	// After nil prevotes from a third of stake, no block can get a quorum in this round.
	if round.proposal == nil && round.isDeclined || r.getRoster().IncludesHonest(round.ballots[chain.Prevote].getStake(chain.Hash{})) {
		return true
	}
	timeout := inactivityTimeout
	if round.lastActivity.IsZero() {
		timeout = silenceTimeout
	} else if round.proposal != nil {
		timeout = repairTimeout
	}
	uploadAllowance := min(time.Duration(round.stream.bodyBytes)*time.Second/minStreamRate, proposeTimeout)
	return r.isDue(gridtimer.Latest(round.lastActivity, handoffTime).Add(r.extendTimeout(timeout))) ||
		r.isDue(handoffTime.Add(r.extendTimeout(proposeTimeout+uploadAllowance)))
}
