package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: from the first unanswered datagram until an entry answers, the datagrams of any budgetSlots have at most
// the bytes that a healthy link carries in them, in both directions. Exempt are a verified download of a roster, the
// retransmissions before the search, and the status requests of its first rounds, since a packet that misses its slot
// costs privacy. See journal/phone-byte-budget.md.
const (
	budgetSlots = 6
	// fallbackSetupSize is the bytes of a TCP connection attempt that gets no answer: eight SYNs.
	fallbackSetupSize = 8 * 60
	// maxPingSize exceeds a session's datagrams that hold no frame.
	maxPingSize = 64
)

// priority selects what a datagram may take of the budget. For a slot after a handshake or a lookup was refused,
// so is every lower priority.
type priority uint8

const (
	priorityOnion priority = iota
	priorityHandshake
	priorityLookup
	priorityFallbackPoll
	// priorityPoll is that of status requests over UDP, and of pings.
	priorityPoll
	priorityCount
	// priorityExempt is that of a datagram to an entry that has just answered. It is outside the budget.
	priorityExempt
)

// reservePercents is the share of the budget that each priority leaves to later polls, so that the phone always notices
// the network's return.
var reservePercents = [priorityCount]int{
	priorityOnion: 50, priorityHandshake: 50, priorityLookup: 25, priorityFallbackPoll: 18, priorityPoll: 10,
}

// fallbackReservePercent of the budget holds one poll over the fallback in each slot.
const fallbackReservePercent = 50

func (c *Connection) usesFallback() bool {
	return c.entries.current != nil && c.entries.current.endpoint.isFallback
}

// getReservePercent applies reservePercents, unless the session uses the fallback. UDP polls then show nothing, and
// all other datagrams leave room for the polls over the fallback.
func (c *Connection) getReservePercent(level priority) int {
	switch {
	case !c.usesFallback():
		return reservePercents[level]
	case level == priorityFallbackPoll && c.isPolling():
		return 0
	}
	return max(reservePercents[level], fallbackReservePercent)
}

type expense struct {
	at   time.Time
	size int
}

// byteBudget holds what the phone has sent since an entry last answered. The zero value is empty.
type byteBudget struct {
	expenses []expense // oldest first
	// refusedAt is when each priority was last refused.
	refusedAt [priorityCount]time.Time
}

func (b *byteBudget) reset() { *b = byteBudget{expenses: b.expenses[:0]} }

// fits reports whether no window that includes now exceeds limit, if size bytes are sent now and reserve bytes per window
// afterwards.
func (b *byteBudget) fits(now time.Time, window time.Duration, size, reserve, limit int) bool {
	b.expenses = slices.DeleteFunc(b.expenses, func(old expense) bool { return now.Sub(old.at) > window })
	total := size
	for _, earlier := range slices.Backward(b.expenses) {
		remainingShare := 1 - float64(now.Sub(earlier.at))/float64(window)
		if total += earlier.size; total+int(remainingShare*float64(reserve)) > limit {
			return false
		}
	}
	return true
}

// computeBudget returns the bytes for budgetSlots.
func (c *Connection) computeBudget() int {
	var link *phonelink.Link
	var empty udp.Datagram
	if current := c.entries.current; current != nil {
		link, empty.Address = current.Link, current.endpoint.address
	}
	return budgetSlots * phonelink.ComputeSlotSize(link, message.UplinkSize, message.MinSlotFrameSize, empty.WireSize())
}

// canAfford reports whether the budget has room for size bytes at level.
func (c *Connection) canAfford(size int, level priority) bool {
	budget, now, interval := &c.entries.budget, c.eventTime, c.genesis.Parameters.BlockInterval
	isRecent := func(refusedAt time.Time) bool { return now.Sub(refusedAt) < interval }
	if level < priorityLookup && slices.ContainsFunc(budget.refusedAt[level+1:priorityFallbackPoll], isRecent) {
		return false
	}
	limit := c.computeBudget()
	fits := budget.fits(now, budgetSlots*interval, size, limit*c.getReservePercent(level)/100, limit)
	if !fits {
		budget.refusedAt[level] = now
	}
	return fits
}

// reachesNoEntry reports that the session is silent or absent, and that no other entry has accepted the phone.
func (c *Connection) reachesNoEntry() bool {
	return c.entries.mode == searchBackups && c.entries.standby == nil
}

// sendDatagram sends data, unless the phone reaches no entry and its budget has no room at level.
func (c *Connection) sendDatagram(to endpoint, data []byte, level priority) {
	if level == priorityExempt {
		c.transmit(to, data)
		return
	}
	cost := udp.Datagram{Address: to.address, Data: data}.WireSize()
	isPromptQuery := level == priorityPoll && (!to.isFallback || c.usesFallback()) && c.entries.searchRound <= promptRoundCount
	if level == priorityPoll && to.isFallback {
		// The datagram leaves only if the validator accepts the connection.
		cost, level = max(cost, fallbackSetupSize), priorityFallbackPoll
	} else if len(data) <= maxPingSize || !c.reachesNoEntry() {
		level = priorityPoll // Before the search everything is sent, and counted as far as possible.
	}
	if c.canAfford(cost, level) {
		c.entries.budget.expenses = append(c.entries.budget.expenses, expense{c.eventTime, cost})
	} else if c.reachesNoEntry() && !isPromptQuery {
		return
	}
	c.transmit(to, data)
}

// transmit sends data outside the budget.
func (c *Connection) transmit(to endpoint, data []byte) {
	c.usage.BytesSent += uint64(udp.Datagram{Address: to.address, Data: data}.WireSize())
	socket := c.socket
	if to.isFallback {
		socket = c.fallback
	}
	socket.send(c.eventTime, to, data)
}
