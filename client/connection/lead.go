package connection

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// Under the slotted schedule the phone's own monotonic clock sets the rate, and the entry's clock only the phase:
//
//	nominal times ──|─────────|─────────|──   one per block interval, drawn slowly towards the send times
//	send times    ────|─────────|─────────|   one lead before the boundary that is nearest
//
// So whatever time an entry reports, and whatever the RTT, the rate stays within maxSlewPercent. A change of the
// cohort's offset is below half a slot, so it moves the phase and neither adds nor skips a packet.

const maxSlewPercent = 2

// A phone's lead is at least minLeadPermille of a slot, plus its own fraction of a spread that its entry may widen.
// Slower links set the latency tail, so a fast link can afford to tolerate a short stall of either host, and the spread
// keeps an entry's phones from arriving at once. See journal/phone-lead-time.md.
const minLeadPermille, minLeadSpreadPermille = 62, 12

// getMaxLead is within the half slot before the boundary from which an entry accepts a packet.
func (c *Connection) getMaxLead() time.Duration { return c.genesis.Parameters.BlockInterval * 45 / 100 }

// getCohort depends only on the device key and the certified parameters.
func (c *Connection) getCohort() chain.Cohort {
	return c.getParameters().SelectCohort(c.entries.deviceSeed)
}

// getCohortOffset returns how long before the start of a slot the boundary of the phone's cohort is.
func (c *Connection) getCohortOffset() time.Duration {
	return c.getCohort().GetOffset(c.genesis.Parameters.BlockInterval)
}

// getLead returns how long before its cohort's boundary the payload packet is sent.
func (c *Connection) getLead() time.Duration {
	interval := c.genesis.Parameters.BlockInterval
	spread := interval * time.Duration(minLeadSpreadPermille+10*int(c.entries.current.leadSpread)) / 1000
	lead := max(c.entries.current.ComputeLead(), interval*minLeadPermille/1000+time.Duration(c.schedule.leadFraction*float64(spread)))
	if c.schedule.extension.IsActive(c.schedule.lastSlot) {
		lead += c.entries.current.Timeout()
	}
	return min(lead, c.getMaxLead())
}

// getReachableSlot returns the first boundary that a frame sent at sendTime can precede.
func (c *Connection) getReachableSlot(sendTime time.Time) uint64 {
	current := c.entries.current
	return c.genesis.GetSlot(current.ToNetworkTime(sendTime).Add(current.RTT()*2/3+c.getCohortOffset())) + 1
}

// findBoundary returns the local time of slot's boundary. An entry's time outside the chain's slots has no boundary
// within an interval of expected, which is then the result.
func (c *Connection) findBoundary(slot uint64, expected time.Time) time.Time {
	boundary := c.entries.current.ToLocalTime(c.genesis.GetSlotStart(slot))
	if boundary.Sub(expected).Abs() > c.genesis.Parameters.BlockInterval {
		return expected
	}
	return boundary
}

// alignWithSlot sets the slot and the times of packet.
func (c *Connection) alignWithSlot(now time.Time, packet *payloadPacket) {
	state, interval, lead := &c.schedule, c.genesis.Parameters.BlockInterval, c.getLead()
	packet.cohort = c.getCohort()
	offset := packet.cohort.GetOffset(interval)
	if state.nominalAt.IsZero() {
		state.nominalAt = c.findBoundary(c.getReachableSlot(now), now.Add(interval/2+offset)).Add(-lead - offset)
	}
	// A phone that wakes late still sends the planned packet, which keeps its rate, unless that would delay the next one.
	if now.Sub(gridtimer.Latest(state.nominalAt, packet.sendAt)) > interval/2 {
		state.nominalAt = state.nominalAt.Add(now.Sub(state.nominalAt).Truncate(interval) + interval)
	}
	expected := state.nominalAt.Add(lead + offset)
	packet.slot = c.genesis.GetSlot(c.entries.current.ToNetworkTime(expected).Add(interval / 2))
	packet.boundaryAt, packet.isSkipped = c.findBoundary(packet.slot, expected), c.isSkipped(packet.slot, state.skipCount)
	packet.slew = max(min(packet.boundaryAt.Sub(expected), interval*maxSlewPercent/100), -interval*maxSlewPercent/100)
	if packet.hasProbe { // Either packet may queue behind the other.
		lead = min(lead+c.entries.current.GetSerializationTime(), c.getMaxLead())
	}
	earliest := gridtimer.Latest(now, state.lastSendTime.Add(interval/2))
	packet.sendAt = gridtimer.Latest(packet.boundaryAt.Add(-lead-offset), earliest)
}

// checkForMissedSlot reads the tag of a slot's frame, which is 0 if the entry forwarded no packet of this phone.
// The frame of a slot whose packet has not been sent, or has only just been sent, says nothing about it.
func (c *Connection) checkForMissedSlot(now time.Time, source *session, tag uint8) {
	state := &c.schedule
	sinceBoundary := now.Sub(state.lastBoundaryAt)
	if state.lastSession != source || sinceBoundary < c.genesis.Parameters.BlockInterval*lateProofPercent/100 {
		return
	}
	state.lastSession = nil
	c.entries.recordFrameDelay(sinceBoundary)
	if !source.regularAt.Equal(now) {
		return // The network has missed a slot, so a lost packet says nothing about the link.
	}
	if source.HasSeenBurst() {
		state.extension.RecordBurst(state.lastSlot)
	} else if tag == 0 {
		state.extension.RecordMiss(state.lastSlot)
	}
}
