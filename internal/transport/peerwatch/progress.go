package peerwatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// medianBlock is the highest block that over half of the stake has saved.
type medianBlock struct {
	height uint64
	// deadline is tolerance after the time by which that stake had saved this block or a later one. Less than a third of
	// the stake cannot move that time before those of all honest members.
	deadline  time.Time
	tolerance time.Duration
}

func (p *peer) isBehind(block medianBlock) bool {
	return p.height < block.height && p.heardAt.After(block.deadline)
}

func (p *peer) hasSavedLate(block medianBlock) bool {
	return block.height > 0 && p.height == block.height && p.savedAt.After(block.deadline)
}

// evaluateProgress compares each member's last block with the median block. The heartbeats may precede its deadline, so
// the median block of the previous evaluation counts too.
func (w *Watcher) evaluateProgress(now time.Time) {
	var members []chain.ValidatorID
	ownBlock := w.config.GetLastBlock()
	if w.roster.Has(w.self) {
		own := &w.peers[w.self]
		own.heardAt, own.ready, own.isBlocked = now, w.config.IsReady(), w.config.IsBlocked()
		own.height, own.savedAt, own.localCauses = ownBlock.Height, ownBlock.SavedAt, w.localCauses
	}
	for id := range w.roster.Occupied().All() {
		if state := &w.peers[id]; state.ready && !state.heardAt.Before(w.cycleStart) {
			members = append(members, id)
		}
	}
	median, found := w.findMedianBlock(members, ownBlock)
	if !found {
		return
	}
	maxBusyTime := w.findMedianBusyTime(members) + median.tolerance
	for _, id := range members {
		w.peers[id].recordProgress(median, w.lastMedian, maxBusyTime)
	}
	w.lastMedian = median
}

func (p *peer) recordProgress(median, previous medianBlock, maxBusyTime time.Duration) {
	isNewBlock := median.height != previous.height // During a halt, the last block counts once.
	isBehind := p.isBehind(median) || p.isBehind(previous)
	isLate := isBehind || isNewBlock && p.hasSavedLate(median)
	wasLate := isNewBlock && p.hasSavedLate(previous)
	// A member that is two blocks behind needs no cause, since it should have said that it is not ready.
	hasCause := p.hasLocalCause(maxBusyTime) || isBehind && p.height+1 < median.height
	switch {
	case !hasCause || !isLate && !wasLate:
		p.recordBlock(false)
	case isLate || !p.hasStrikeForLastBlock:
		p.recordBlock(true)
	}
	p.hasStrikeForLastBlock = isLate && hasCause
	if isBehind && p.isBlocked { // A hung disk counts twice, which saves its phones a slot.
		p.recordBlock(true)
	}
}

// findMedianBlock reports false unless members hold over half of the stake.
func (w *Watcher) findMedianBlock(members []chain.ValidatorID, ownBlock SavedBlock) (medianBlock, bool) {
	median := w.findMedianPeer(members, func(a, b *peer) int { return cmp.Compare(b.height, a.height) })
	if median == nil {
		return medianBlock{}, false
	}
	holders := slices.DeleteFunc(slices.Clone(members), func(id chain.ValidatorID) bool {
		return w.peers[id].height < median.height
	})
	savedAt := w.findMedianPeer(holders, func(a, b *peer) int { return a.savedAt.Compare(b.savedAt) }).savedAt
	blockDuration := w.getSlotOffset(savedAt)
	if ownBlock.Height == median.height { // Under load, a block is saved after its slot has ended.
		slotStart := w.config.Clock.ToLocal(w.config.Genesis.GetSlotStart(ownBlock.Slot))
		blockDuration = max(blockDuration, savedAt.Sub(slotStart))
	}
	tolerance := minLag + blockDuration/3
	return medianBlock{height: median.height, deadline: savedAt.Add(tolerance), tolerance: tolerance}, true
}

// findMedianPeer sorts members by compare, and returns the one at which their stake exceeds half of all stake, or nil.
func (w *Watcher) findMedianPeer(members []chain.ValidatorID, compare func(a, b *peer) int) *peer {
	slices.SortFunc(members, func(a, b chain.ValidatorID) int { return compare(&w.peers[a], &w.peers[b]) })
	var stake uint64
	for _, id := range members {
		stake += w.roster.Members[id].Stake
		if 2*stake > w.roster.TotalStake() {
			return &w.peers[id]
		}
	}
	return nil
}
