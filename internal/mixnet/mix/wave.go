package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// A middle that stands in for a failed one passes the resent packets on as a wave: all at once, in the place of their
// delays, and only when most entries have resent. So a wave mixes as many entries as the failed middle would have, and
// an entry that fakes a failure starts no wave. The replies return all at once too.
const (
	// waveWindow is how long a wave waits for the remaining entries.
	waveWindow = 100 * time.Millisecond
	// A wave waits waveTimeoutPercent of the reply drain once half of the exits have answered.
	waveTimeoutPercent = 70
	// resendQuotaFactor times its quota bounds the packets that one peer may resend in a slot.
	resendQuotaFactor = onion.AlternativeCount
)

// receivedResend is a message.Resend until it is answered. The circuit of a packet that was dropped is nil.
type receivedResend struct {
	from     chain.ValidatorID
	slot, id uint32
	circuits []*circuit
}

// takeover collects the resends for one failed middle.
type takeover struct {
	senders chain.Bitmap
	queued  []*receivedResend
	// dueAt is zero until most entries have resent and something is queued.
	dueAt time.Time
	// hasFinalWave means that a wave has held all entries. Each later one waits for dueAt, which bounds their rate.
	hasFinalWave bool
}

type wave struct {
	resends   []*receivedResend
	transfers []*transfer
	// timeoutAt is zero until half of the transfers with packets are closed, and the rest are due.
	timeoutAt time.Time
}

// acceptResend returns the packets of resend for unwrapping, or the reason to drop it.
func (m *Mixer) acceptResend(
	at time.Time,
	from chain.ValidatorID,
	resend message.Resend,
) ([]*arrivedPacket, dropReason) {
	slot, layer := uint64(resend.Slot), m.getLayer(m.state.Self)
	switch {
	case slot != m.currentSlot:
		return nil, dropSlotOutsideWindow
	case !HoldsReplies(m.config.Genesis) || layer <= chain.LayerEntry || m.getLayer(from) != layer-1:
		return nil, dropRoute
	case layer == chain.LayerMiddle && !m.isAlternative(m.state.Self, resend.Failed):
		return nil, dropRoute
	}
	state := m.getSlotState(slot)
	resentCount := state.resentCounts.Get(from)
	*resentCount += len(resend.Items)
	if *resentCount > resendQuotaFactor*int(m.limits.byPeer[from]) {
		return nil, dropPeerQuota
	}
	received := &receivedResend{from, resend.Slot, resend.ID, make([]*circuit, len(resend.Items))}
	if layer == chain.LayerMiddle {
		state.queueForWave(resend.Failed, received)
	} else {
		m.queueAtExit(resend, received)
	}
	packets := make([]*arrivedPacket, len(resend.Items))
	for index, item := range resend.Items {
		wrapped := onion.Layer{
			Label:  onion.Label{Slot: resend.Slot, IsBatched: true},
			Packet: item.Packet,
			Wrap:   item.Wrap,
		}
		packets[index] = &arrivedPacket{at: at, from: from, Layer: wrapped, resentCircuit: &received.circuits[index]}
	}
	return packets, ""
}

// isAlternative reports whether id stands in for middle in the current slot.
func (m *Mixer) isAlternative(id, middle chain.ValidatorID) bool {
	return m.getLayer(middle) == chain.LayerMiddle &&
		slices.Contains(route.ListAlternatives(m.getRoster(), middle, m.currentSlot), id)
}

func (s *slotState) queueForWave(failed chain.ValidatorID, received *receivedResend) {
	if s.takeovers[failed] == nil {
		s.takeovers[failed] = new(takeover)
	}
	s.takeovers[failed].senders.Set(received.from)
	s.takeovers[failed].queued = append(s.takeovers[failed].queued, received)
}

// advanceWaves sends the waves that are due, answers those that have returned, and returns the next deadline.
func (m *Mixer) advanceWaves(now time.Time, state *slotState) (deadline time.Time) {
	for failed, collected := range state.takeovers {
		entries := m.selectRouted(chain.LayerEntry, m.listMixes().Subtract(m.suspects))
		missingCount := entries.Subtract(collected.senders).Count()
		if len(collected.queued) == 0 || 2*missingCount >= entries.Count() {
			continue
		}
		if collected.dueAt.IsZero() {
			collected.dueAt = now.Add(waveWindow)
		}
		if (missingCount > 0 || collected.hasFinalWave) && now.Before(collected.dueAt) {
			deadline = gridtimer.Earliest(deadline, collected.dueAt)
			continue
		}
		header := message.Resend{Slot: uint32(m.currentSlot), Failed: failed, IsFinal: missingCount == 0}
		state.waves = append(state.waves, m.sendWave(header, collected.queued))
		collected.queued, collected.dueAt = nil, time.Time{}
		collected.hasFinalWave = collected.hasFinalWave || header.IsFinal
		deadline = gridtimer.Earliest(deadline, now.Add(watchTick))
	}
	state.waves = slices.DeleteFunc(state.waves, func(sent *wave) bool {
		if !m.hasReturned(now, sent) {
			deadline = gridtimer.Earliest(deadline, sent.timeoutAt)
			return false
		}
		for _, received := range sent.resends {
			m.maskReplies(received.circuits)
			m.answerResend(received)
		}
		return true
	})
	return deadline
}

// sendWave sends every exit a message, so that each knows when to hand off.
func (m *Mixer) sendWave(header message.Resend, resends []*receivedResend) *wave {
	byExit := make(map[chain.ValidatorID][]*circuit)
	for id := range m.selectRouted(chain.LayerExit, m.listMixes()).Subtract(m.suspects).All() {
		byExit[id] = nil
	}
	for _, received := range resends {
		for _, upstream := range received.circuits {
			if upstream != nil {
				byExit[upstream.next] = append(byExit[upstream.next], upstream)
			}
		}
	}
	sent := &wave{resends: resends}
	for exit, circuits := range byExit {
		started := m.startTransfer(header, exit, 0, circuits)
		if started.isOpen() {
			sent.transfers = append(sent.transfers, started)
		}
	}
	m.statistics.Waves++
	return sent
}

func (m *Mixer) hasReturned(now time.Time, sent *wave) bool {
	openCount := 0
	for _, t := range sent.transfers {
		if t.isOpen() {
			openCount++
		}
	}
	if sent.timeoutAt.IsZero() && 2*openCount <= len(sent.transfers) && m.areRepliesDue(m.currentSlot, openCount) {
		sent.timeoutAt = now.Add(m.getReplyDrain() * waveTimeoutPercent / 100)
	}
	return openCount == 0 || !sent.timeoutAt.IsZero() && !now.Before(sent.timeoutAt)
}

func (m *Mixer) answerResend(received *receivedResend) {
	replies := message.ResendReplies{Slot: received.slot, ID: received.id}
	for _, upstream := range received.circuits {
		reply := dummyReply
		if upstream != nil && upstream.reply != nil {
			reply = upstream.reply
		}
		replies.Items = append(replies.Items, reply)
	}
	if len(replies.Items) > 0 && !m.isReplaced(received.from, received.slot) {
		m.config.SendBundle(received.from, replies.Encode())
	}
}
