package connection

import (
	"encoding/binary"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// Outside chain.Parameters.ServiceHours a phone passes through these states (journal/service-hours.md):
//
//	closing ── cover ── cover, and asks others for their height ── asleep ── cover ── opening
//
// Every phone stops and starts asking its wallet for requests in the same slots, so no payment leaves while few phones are
// online. The handshakes are spread over the time before that, by the device and the day.
const (
	// hoursSpreadSlots is the time over which the phones fall asleep, and over which they wake.
	hoursSpreadSlots = 60
	// wakeMarginSlots lets the last phone to wake find an entry and download the directory before the opening.
	wakeMarginSlots = 12
	// confirmationSlots is the least time in which another entry can show that the header of a closure is a replayed one.
	// The phone also sends confirmationQueryCount height queries first, since its entry can pause those.
	confirmationSlots, confirmationQueryCount = 6, 6
	// sleepCheckInterval bounds the oversleeping after a suspension, in which timers stop. The check sends nothing.
	sleepCheckInterval = time.Minute
)

// hoursState outlasts a sleep.
type hoursState struct {
	// confirmationEnd is set while the phone is about to sleep.
	confirmationEnd time.Time
	// queryCount counts the height queries since then, up to confirmationQueryCount.
	queryCount int
	isAsleep   bool
	// opensAt is the network time at which the closure of the latest sleep ends.
	opensAt time.Time
	// wakeAt ends that sleep by the monotonic clock. wallWakeAt can only end it earlier, and the phone then asks the network.
	wakeAt, wallWakeAt time.Time
}

// markIfClosed makes packet cover if its slot is outside the service hours. That slot can move until the preparation.
func (c *Connection) markIfClosed(packet *payloadPacket) {
	if _, isClosed := c.getParameters().ServiceHours.FindClosure(c.genesis.GetSlotStart(packet.slot)); isClosed {
		packet.isClosed, c.workingSince = true, time.Time{} // To the wallet a closure is an outage, whose payments it spreads.
	}
}

// countConfirmationQuery follows each height query, and leaves its answer a slot.
func (c *Connection) countConfirmationQuery(now time.Time) {
	if state := &c.hours; !state.confirmationEnd.IsZero() && state.queryCount < confirmationQueryCount {
		state.queryCount++
		state.confirmationEnd = gridtimer.Latest(state.confirmationEnd, now.Add(c.genesis.Parameters.BlockInterval))
	}
}

// getResumeTime returns the network time of the next opening, or the zero time while the service is open or that is unknown.
func (c *Connection) getResumeTime(now time.Time) time.Time {
	if c.hours.isAsleep {
		return c.hours.opensAt
	} else if c.entries.current == nil {
		return time.Time{}
	}
	closure, _ := c.getParameters().ServiceHours.FindClosure(c.entries.current.ToNetworkTime(now))
	return closure.End
}

// computeSleepInterval returns the network times between which this device sleeps. Its offsets change with each closure,
// since constant ones would identify the device at a new address.
func (c *Connection) computeSleepInterval(closure chain.Closure) (start, end time.Time) {
	interval := c.genesis.Parameters.BlockInterval
	hash := chain.ComputeHash("service hours", binary.BigEndian.AppendUint64(c.config.DeviceKey[:], uint64(closure.Start.Unix())))
	getOffset := func(data []byte) time.Duration {
		return time.Duration(binary.BigEndian.Uint64(data) % uint64(hoursSpreadSlots*interval))
	}
	return closure.Start.Add(getOffset(hash[:])), closure.End.Add(-wakeMarginSlots*interval - getOffset(hash[8:]))
}

// planSleep returns the time for which the phone may sleep from now, which is not positive unless both the latest certified
// header and the entry's clock are in one closure. Neither can lengthen a sleep beyond that closure's length.
func (c *Connection) planSleep(now time.Time) (duration time.Duration, opensAt time.Time) {
	certifiedTime := c.genesis.GetSlotStart(c.lightClient.Header().Slot)
	closure, isClosed := c.getParameters().ServiceHours.FindClosure(certifiedTime)
	if !isClosed || c.entries.current == nil || c.lightClient.GetRequest().Urgent {
		return 0, time.Time{}
	}
	start, end := c.computeSleepInterval(closure)
	networkTime := c.entries.current.ToNetworkTime(now)
	if networkTime.Before(start) || certifiedTime.Before(start) {
		return 0, time.Time{}
	}
	duration = min(end.Sub(networkTime), end.Sub(certifiedTime))
	if closure.End.Equal(c.hours.opensAt) {
		duration = min(duration, c.hours.wakeAt.Sub(now)) // No entry can make the phone sleep through one closure twice.
	}
	return duration, closure.End
}

// advanceHours puts the phone to sleep or wakes it. It returns the next deadline while the phone sleeps, and otherwise zero.
func (c *Connection) advanceHours(now time.Time) time.Time {
	state := &c.hours
	if !state.isAsleep {
		switch duration, opensAt := c.planSleep(now); {
		case duration <= 0:
			state.confirmationEnd, state.queryCount = time.Time{}, 0
		case state.confirmationEnd.IsZero():
			state.confirmationEnd = now.Add(confirmationSlots * c.genesis.Parameters.BlockInterval)
		case !now.Before(state.confirmationEnd) && state.queryCount == confirmationQueryCount:
			c.closeSessions()
			*state = hoursState{isAsleep: true, opensAt: opensAt, wakeAt: now.Add(duration), wallWakeAt: now.Round(0).Add(duration)}
		}
	}
	remaining := min(state.wakeAt.Sub(now), state.wallWakeAt.Sub(now))
	if state.isAsleep = state.isAsleep && remaining > 0; !state.isAsleep {
		return time.Time{}
	}
	return now.Add(min(remaining, sleepCheckInterval))
}

// closeSessions leaves the Connection as New does, except for what it has verified.
func (c *Connection) closeSessions() {
	c.closePrevious()
	c.entries.current.Close(c.entries.current.send)
	c.entries, c.schedule, c.replies, c.workingSince = entrySelector{}, schedule{}, replyTracker{}, time.Time{}
	c.initializeLink()
}
