package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

const (
	// holdLead before the earliest hand-off, an exit lists the middles that it has not heard lately.
	holdLead = 50 * time.Millisecond
	// resendAnswerInterval bounds the calls of Config.Answer that resends can cause after the slot has settled.
	resendAnswerInterval = 40 * time.Millisecond
)

// HandoffState is what failures in the current slot mean for an exit's hand-off. It does not depend on which packets
// are real.
type HandoffState struct {
	// IsHeld means that packets of a failed mix are on their way. It ends within a tenth of a slot of the hand-off
	// time.
	IsHeld bool
	// ResendCount rises when resent packets have arrived, whose requests an earlier hand-off lacks.
	ResendCount uint64
}

// handoffHold is an exit's evidence of failures in one slot.
type handoffHold struct {
	// awaited holds the silent middles, once isListed, and passed those whose final wave has arrived.
	awaited, passed chain.Bitmap
	isListed        bool
}

// GetHandoffState returns the state as of the last call of Config.OnHandoffChange.
func (m *Mixer) GetHandoffState() HandoffState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.handoff
}

func (m *Mixer) queueAtExit(resend message.Resend, received *receivedResend) {
	if resend.IsFinal && m.isAlternative(received.from, resend.Failed) {
		m.getSlotState(m.currentSlot).hold.passed.Set(resend.Failed)
	}
	if len(resend.Items) > 0 {
		m.exit.resends = append(m.exit.resends, received)
		m.exit.resendCount++
	}
}

// answerResends answers the packets that have arrived since the slot settled. It returns when to call it again, or
// zero.
func (m *Mixer) answerResends(now time.Time, answer AnswerFunc) time.Time {
	if len(m.exit.resends) > 0 && now.Before(m.exit.nextResendAnswer) {
		return m.exit.nextResendAnswer
	}
	m.answerDeliveries(answer)
	for _, received := range m.exit.resends {
		m.answerResend(received)
		m.exit.nextResendAnswer = now.Add(resendAnswerInterval)
	}
	m.exit.resends = nil
	return time.Time{}
}

// advanceHandoffHold publishes the HandoffState and returns the next deadline.
func (m *Mixer) advanceHandoffHold(now time.Time) time.Time {
	isHeld, deadline := m.evaluateHold(now, &m.getSlotState(m.currentSlot).hold)
	m.publishHandoffState(isHeld)
	return deadline
}

func (m *Mixer) publishHandoffState(isHeld bool) {
	next := HandoffState{isHeld, m.exit.resendCount}
	m.mutex.Lock()
	previous := m.handoff
	m.handoff = next
	m.mutex.Unlock()
	if next != previous && m.config.OnHandoffChange != nil {
		m.config.OnHandoffChange()
	}
}

func (m *Mixer) evaluateHold(now time.Time, hold *handoffHold) (isHeld bool, deadline time.Time) {
	start, offset, mixes := m.getSlotStart(m.currentSlot), m.getParameters().HandoffOffset, m.listMixes()
	if listAt := start.Add(offset - holdLead); now.Before(listAt) {
		return false, listAt
	}
	if !hold.isListed && mixes.Has(m.state.Self) {
		hold.awaited = m.selectRouted(chain.LayerMiddle, mixes).Subtract(m.suspects)
	}
	hold.isListed = true
	maxPingGap := time.Duration(m.getRoundScale()*fastRoundTicks+repeatTicks)*watchTick + holdLead
	for id := range hold.awaited.All() {
		if now.Sub(m.config.Links.GetLastHeard(id)) < maxPingGap {
			hold.awaited.Clear(id)
		}
	}
	// The exits of a network without alternatives would wait in vain.
	hasAlternatives := m.getParameters().AlternativeMixes && len(m.getRoster().ListRegularMixes(chain.LayerMiddle)) > 1
	var wait time.Duration
	if hold.awaited.Subtract(hold.passed) != (chain.Bitmap{}) && hasAlternatives {
		wait = m.getHoldDuration(hold.awaited.Count())
	}
	endAt := start.Add(max(offset, m.GetDrainTime()) + wait)
	if wait == 0 || !now.Before(endAt) {
		return false, time.Time{}
	}
	return true, gridtimer.Earliest(endAt, now.Add(watchTick))
}

// getHoldDuration returns how long exits hold their hand-offs for the packets of failureCount middles.
func (m *Mixer) getHoldDuration(failureCount int) time.Duration {
	if m.isFew(failureCount, chain.LayerMiddle) {
		return m.getBriefWait()
	}
	return 2 * m.getBriefWait()
}
