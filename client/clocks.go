package client

import (
	"cmp"
	"slices"
	"time"
)

// wallClock is Config.WallClock.
type wallClock func() time.Time

// readTime returns the clock's time in a form that a record can hold.
func (c wallClock) readTime() time.Time { return clampTime(c()) }

// clampTime limits instant to the years that JSON can encode.
func clampTime(instant time.Time) time.Time {
	const maxMilliseconds = 1 << 47 // the year 6429
	return time.UnixMilli(min(max(instant.UnixMilli(), 0), maxMilliseconds)).UTC()
}

// callTime is the time of a call by both clocks: the monotonic one may stop in a suspension, and the wall clock may step.
type callTime struct{ monotonic, wall time.Time }

func (c wallClock) readCallTime() callTime { return callTime{time.Now(), c.readTime()} }

func (c wallClock) measureAge(call callTime) time.Duration {
	return max(time.Since(call.monotonic), c.readTime().Sub(call.wall).Abs())
}

func (c wallClock) isRecentSend(send callTime) bool { return c.measureAge(send) <= maxBriefOutage }

// maxClockAnchors bounds the headers that the wallet remembers in order to date incoming payments.
const maxClockAnchors = 128

// clockAnchor is the height and slot of a certified header.
type clockAnchor struct {
	Height uint64 `json:"height"`
	Slot   uint64 `json:"slot"`
}

// blockClock dates a height, since a received entry has no time. It holds ascending anchors: the
// first and the last of each run of blocks in consecutive slots.
type blockClock []clockAnchor

// addAnchor forgets an earlier block with a later slot. Before format 3, one proposer could claim such a slot.
func (c *blockClock) addAnchor(anchor clockAnchor) {
	*c = slices.DeleteFunc(*c, func(old clockAnchor) bool {
		return old.Height < anchor.Height && old.Slot > anchor.Slot
	})
	last := len(*c) - 1
	isInRun := func(index int) bool {
		return index >= 0 && (*c)[index].Slot-(*c)[index].Height == anchor.Slot-anchor.Height
	}
	switch {
	case anchor.Height == 0 || last >= 0 && anchor.Height <= (*c)[last].Height:
	case isInRun(last) && isInRun(last-1):
		(*c)[last] = anchor
	default:
		*c = append((*c)[max(len(*c)-maxClockAnchors+1, 0):], anchor)
	}
}

// findSlots bounds the slot of a height that is not above the last anchor. A slot has at most one block.
func (c blockClock) findSlots(height uint64) (earliest, latest uint64) {
	index, found := slices.BinarySearchFunc(c, height, func(anchor clockAnchor, height uint64) int {
		return cmp.Compare(anchor.Height, height)
	})
	if index == len(c) {
		return 0, 0
	}
	before := clockAnchor{Height: 1} // The first block can be in slot 0.
	if index > 0 {
		before = c[index-1]
	}
	after := c[index]
	switch {
	case found:
		return after.Slot, after.Slot
	case after.Slot < before.Slot+after.Height-before.Height: // A proposer's clock was wrong.
		return min(before.Slot, after.Slot), max(before.Slot, after.Slot)
	}
	return before.Slot + height - before.Height, after.Slot - (after.Height - height)
}
