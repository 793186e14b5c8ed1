package connection

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

// Invariant: the time at which the Connection runs does not show on the wire, because the wallet's work can delay it.
// It computes with the time of each event, which is a timer's deadline or a datagram's arrival at this host. Its own
// sockets send what an event causes sendDelay after that time. To the link that is a longer uplink.
//
// The sockets of Config.Listen send at once. sendDelay is then 0, and an event has the time at which it is handled.

// maxSendDelay covers the scheduling delay of a slow CPU that the wallet and another process keep busy
// (journal/bugs/datagram-timing.md).
const maxSendDelay = 200 * time.Millisecond

func computeSendDelay(blockInterval time.Duration) time.Duration {
	return min(maxSendDelay, blockInterval/10)
}

// clampEventTime returns the time nearest to eventTime that has come, and whose datagrams can still leave on time.
func (c *Connection) clampEventTime(eventTime time.Time) time.Time {
	now := time.Now()
	return gridtimer.Earliest(gridtimer.Latest(eventTime, now.Add(-c.sendDelay)), now)
}

// getAdvanceTime is clampEventTime for advance, whose time never steps back.
func (c *Connection) getAdvanceTime(eventTime time.Time) time.Time {
	return c.clampEventTime(gridtimer.Latest(eventTime, c.advancedAt))
}

// waitForArrivals precedes a timer's event, and runs without c.mutex. Otherwise an acknowledgement that the reader's
// goroutine is late for would cause a retransmission.
func (c *Connection) waitForArrivals() {
	c.mutex.Lock()
	socket := c.socket
	c.mutex.Unlock()
	if socket != nil && socket.waitForArrivals != nil {
		socket.waitForArrivals()
	}
}

// beginArrival returns the event time of a datagram. It first does what was due before the datagram arrived, in case
// the timer's goroutine has not run yet.
func (c *Connection) beginArrival(arrivalTime time.Time) time.Time {
	if c.sendDelay == 0 {
		c.eventTime = arrivalTime
		return arrivalTime
	}
	if !c.wakeAt.IsZero() && c.wakeAt.Before(arrivalTime) {
		c.advance(c.getAdvanceTime(c.wakeAt))
	}
	c.eventTime = c.clampEventTime(arrivalTime)
	return c.eventTime
}
