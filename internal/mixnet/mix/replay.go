package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// pastSlotCount is the number of slots before the current one whose packets are still accepted.
const pastSlotCount = 2

// replayFilter accepts each header once. Every header names a slot under its MAC, so the filter needs
// to remember only a window of slots. After a restart it refuses every slot that the previous process
// could have accepted, and therefore stores nothing on disk. See journal/replay-filter.md.
type replayFilter struct {
	genesis *chain.Genesis
	tags    map[uint64]map[[16]byte]struct{} // by slot
}

// admit returns the reason to drop a header, or "" after recording it. now and startedAt are network times.
func (f *replayFilter) admit(now, startedAt time.Time, slot uint64, tag [16]byte) dropReason {
	switch {
	case slot > f.getNewestSlot(now) || slot+pastSlotCount < f.genesis.GetSlot(now):
		return dropSlotOutsideWindow
	case slot <= f.getNewestSlot(startedAt):
		return dropSlotBeforeStart
	}
	tags := f.tags[slot]
	if _, found := tags[tag]; found {
		return dropReplay
	}
	if tags == nil {
		tags = make(map[[16]byte]struct{})
		f.tags[slot] = tags
	}
	tags[tag] = struct{}{}
	return ""
}

// getNewestSlot allows for the half slot by which a phone on a slow link sends before a boundary.
func (f *replayFilter) getNewestSlot(now time.Time) uint64 {
	return f.genesis.GetSlot(now.Add(f.genesis.Parameters.BlockInterval / 2))
}

// forgetExpired keeps one slot beyond the window, so that a small correction of the clock admits no replay.
func (f *replayFilter) forgetExpired(now time.Time) {
	for slot := range f.tags {
		if slot+pastSlotCount+1 < f.genesis.GetSlot(now) || slot > f.getNewestSlot(now)+1 {
			delete(f.tags, slot)
		}
	}
}
