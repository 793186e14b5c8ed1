package connection

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// An overloaded entry announces a chain.Share. The phone then keeps its session, and sends nothing in the slots that
// the Share does not give to its group. It gets no frame or header for those, so they count towards no timeout.
//
// Invariant: the wallet is not asked about a skipped slot, and has no say in it. See journal/admission.md.
const (
	// An entry could feign overload to slow a phone down, or to excuse missing headers. So a phone whose entry has
	// announced a Share in minOverloadedPeriods of the last 32 periods of overloadPeriodSlots asks a backup for room, once
	// in each such period, and moves if there is some. The periods are the same for a whole group.
	overloadPeriodSlots, minOverloadedPeriods = 16, 3
	// maxSkipHistory covers the skipped slots between the first and the last of headerTimeoutSlots packets.
	maxSkipHistory = (headerTimeoutSlots + 1) * chain.MaxSkippedSlots
)

// turnState is the part of schedule that records the skipped slots.
type turnState struct {
	// skippedAt holds the times at which their packets were due, in ascending order.
	skippedAt []time.Time
	// skipCount is the number of slots that were skipped since the last packet.
	skipCount int
	// limitedAt is the last time at which the phone had a partial Share.
	limitedAt time.Time
	// overloadedKey is the link key of the entry that has caused the last query for room.
	overloadedKey chain.Key
}

// overloadRecord is the part of entryRecord that counts overloaded periods.
type overloadRecord struct {
	// Bit i of history is set if the entry announced a Share in the period i before lastPeriod, as it first did in that
	// one at recordedAt.
	lastPeriod uint64
	recordedAt time.Time
	history    uint32
}

// recordShare notes the Share of a beacon from source.
func (c *Connection) recordShare(now time.Time, source *session, share chain.Share) {
	if !c.isSlotted() {
		return
	}
	if source.share.IsPartial() || share.IsPartial() {
		c.schedule.limitedAt = now
	}
	source.share = share
	record, period := &source.overloadRecord, c.genesis.GetSlot(source.ToNetworkTime(now))/overloadPeriodSlots
	// The entry chooses period, so the phone's own clock says how many have passed.
	elapsedCount := now.Sub(record.recordedAt) / (overloadPeriodSlots * c.genesis.Parameters.BlockInterval)
	isOwnEntry := c.entries.current != nil && c.entries.current.linkKey == source.linkKey // Also in a new handshake.
	if !share.IsPartial() || !isOwnEntry || period == record.lastPeriod && elapsedCount == 0 {
		return
	}
	*record = overloadRecord{period, now, record.history<<max(elapsedCount, 1) | 1}
	backups := slices.DeleteFunc(slices.Clone(c.entries.ranking), func(id chain.ValidatorID) bool {
		return c.isCurrentEntry(id) || c.isAvoided(id) || !c.entries.view.live.Has(id)
	})
	if bits.OnesCount32(record.history) >= minOverloadedPeriods && len(backups) > 0 {
		c.schedule.overloadedKey = source.linkKey
		for range promptRoundCount { // A lost datagram should not divide the group.
			c.queryEntry(backups[period%uint64(min(len(backups), backupsPerRound))], queryRoom, source.endpoint.getSocket())
		}
	}
}

// handleRoomResponse leaves the entry that has caused the query, if another has room. Its present Share does not count,
// since it could withdraw that for a round trip.
func (c *Connection) handleRoomResponse(now time.Time, hasRoom bool) {
	if current := c.entries.current; hasRoom && current != nil && current.linkKey == c.schedule.overloadedKey {
		c.avoidCurrentEntry(now)
	}
}

// isSkipped reports whether slot follows skipCount skipped ones, and is skipped too.
func (c *Connection) isSkipped(slot uint64, skipCount int) bool {
	isAdmitted := c.entries.current.share.Admits(c.entries.deviceSeed, slot) && !c.awaitsOwnEntry(c.eventTime)
	return skipCount < chain.MaxSkippedSlots && !isAdmitted
}

// advanceSkip moves packet to the next slot once its own has been skipped.
func (c *Connection) advanceSkip(now time.Time, packet *payloadPacket) {
	state, interval := &c.schedule, c.genesis.Parameters.BlockInterval
	if !packet.isSkipped || now.Before(packet.sendAt) {
		return
	}
	state.skippedAt = append(state.skippedAt[max(len(state.skippedAt)+1-maxSkipHistory, 0):], now)
	state.skipCount, state.limitedAt = state.skipCount+1, now
	state.nominalAt = state.nominalAt.Add(interval + packet.slew)
	packet.gap += interval
	c.alignWithSlot(now, packet)
}

// countSkippedSlots returns the number of slots whose packets were due after since, and were skipped.
func (c *Connection) countSkippedSlots(since time.Time) int {
	index, _ := slices.BinarySearchFunc(c.schedule.skippedAt, since, time.Time.Compare)
	return len(c.schedule.skippedAt) - index
}

// measureActiveTime returns the time from since to now without the skipped slots.
func (c *Connection) measureActiveTime(now, since time.Time) time.Duration {
	return now.Sub(since) - time.Duration(c.countSkippedSlots(since))*c.genesis.Parameters.BlockInterval
}

// wasLimitedSince reports whether headers may be missing because of a Share that applied after since.
func (c *Connection) wasLimitedSince(since time.Time) bool {
	current := c.entries.current
	return c.schedule.limitedAt.After(since) || current != nil && current.share.IsPartial()
}

// getNextTurn returns the send time of the next packet that is not skipped, by the current Share.
func (c *Connection) getNextTurn(packet *payloadPacket) time.Time {
	count := 0
	for packet.isSkipped && c.isSkipped(packet.slot+uint64(count), c.schedule.skipCount+count) {
		count++
	}
	return packet.sendAt.Add(time.Duration(count) * c.genesis.Parameters.BlockInterval)
}
