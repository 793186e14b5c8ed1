package inprocess

import (
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// DatagramCost is the CPU time that a host spends on each datagram that it sends or receives.
type DatagramCost struct {
	PerDatagram, PerByte time.Duration
	// PerHandshake is added for each response to a phone's initiation.
	PerHandshake time.Duration
}

// cpu models the core of one host, on which sending and receiving wait for each other. Computation is free.
type cpu struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// addBatch returns the last tick before the core has handled batch.
func (c *cpu) addBatch(cost DatagramCost, batch []udp.Datagram) time.Time {
	var duration time.Duration
	for _, datagram := range batch {
		duration += cost.PerDatagram + time.Duration(len(datagram.Data))*cost.PerByte
		if phonelink.IsResponse(datagram.Data) {
			duration += cost.PerHandshake
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busyUntil = gridtimer.Latest(c.busyUntil, time.Now()).Add(duration)
	return gridtimer.RoundUp(c.busyUntil).Add(-gridtimer.Tick)
}
