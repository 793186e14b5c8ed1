package peerwatch

import (
	"sync/atomic"
	"time"
)

// Clock converts between three time scales:
//
//   - local time, as time.Now returns it;
//   - steady time: the wall clock at start plus the monotonic time since, which no clock jump moves;
//   - network time: steady time plus the offset to the stake-weighted median of all validators' wall clocks.
//
// It is safe for concurrent use.
type Clock struct {
	readWallClock func() time.Time
	start         time.Time // local
	steadyStart   time.Time
	offset        atomic.Int64
	synchronized  atomic.Bool
}

// NewClock returns a clock whose steady time starts at readWallClock(), and whose offset is 0.
func NewClock(readWallClock func() time.Time) *Clock {
	return &Clock{readWallClock: readWallClock, start: time.Now(), steadyStart: readWallClock().Round(0)}
}

// readWallOffset returns the wall clock minus steady time: the sum of the wall clock's steps and of the host's
// suspensions since the start.
func (c *Clock) readWallOffset() time.Duration {
	return c.readWallClock().Round(0).Sub(c.ToSteady(time.Now()))
}

// ToSteady converts a local time.
func (c *Clock) ToSteady(local time.Time) time.Time { return c.steadyStart.Add(local.Sub(c.start)) }

// ToNetwork converts a local time.
func (c *Clock) ToNetwork(local time.Time) time.Time { return c.ToSteady(local).Add(c.GetOffset()) }

// ToLocal converts a network time.
func (c *Clock) ToLocal(network time.Time) time.Time {
	return c.start.Add(network.Sub(c.steadyStart) - c.GetOffset())
}

// GetOffset returns network time minus steady time.
func (c *Clock) GetOffset() time.Duration { return time.Duration(c.offset.Load()) }

// SetOffset sets the offset and marks the clock as synchronized.
func (c *Clock) SetOffset(offset time.Duration) {
	c.offset.Store(int64(offset))
	c.synchronized.Store(true)
}

// IsSynchronized reports whether the offset has been measured.
func (c *Clock) IsSynchronized() bool { return c.synchronized.Load() }
