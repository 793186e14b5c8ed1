package peerwatch

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// offsetDeadband keeps measurement noise from moving the slot boundary.
	offsetDeadband = 4 * time.Millisecond
	// maxOffsetAge keeps the offset of a silent peer out of the median, since clocks drift apart.
	maxOffsetAge = 2 * time.Minute
	// A sample can be wrong by half of its round trip. Beyond maxPreciseRoundTrip it is used only as a bound, and beyond
	// maxSampleRoundTrip not at all.
	maxPreciseRoundTrip, maxSampleRoundTrip = time.Second, 5 * time.Second
)

// recordOffset takes a sample of the sender's wall clock minus the own steady time, which assumes equal delays in both
// directions of roundTrip. A slow one may be due to a queue or a pause in one direction, so it replaces neither a recent
// precise sample nor the own wall clock while it is consistent with them.
func (w *Watcher) recordOffset(now time.Time, sender *peer, offset, roundTrip time.Duration) {
	isConsistent := func(estimate time.Duration) bool { return (estimate - offset).Abs() <= roundTrip/2+offsetDeadband }
	isPrecise := roundTrip <= maxPreciseRoundTrip
	switch ownOffset := w.config.Clock.readWallOffset(); {
	case roundTrip < 0 || roundTrip > maxSampleRoundTrip:
		return
	case isPrecise:
	case sender.isOffsetPrecise && w.hasRecentOffset(now, sender) && isConsistent(sender.offset):
		return
	case isConsistent(ownOffset):
		offset = ownOffset
	}
	sender.offset, sender.measuredAt, sender.isOffsetPrecise = offset, now, isPrecise
	if isPrecise && !w.config.Clock.IsSynchronized() { // Otherwise a better sample may follow within the cycle.
		w.updateOffset(now)
	}
}

func (w *Watcher) hasRecentOffset(now time.Time, state *peer) bool {
	return !state.measuredAt.IsZero() && now.Sub(state.measuredAt) < maxOffsetAge+w.getInterval()
}

// updateOffset sets the clock to the stake-weighted median, once members with more than half of the stake are measured.
func (w *Watcher) updateOffset(now time.Time) {
	var measured chain.Bitmap
	for id := range w.roster.Occupied().All() {
		if id == w.self || w.hasRecentOffset(now, &w.peers[id]) {
			measured.Set(id)
		}
	}
	measuredStake := w.roster.SumStake(measured)
	if 2*measuredStake <= w.roster.TotalStake() {
		return
	}
	ownOffset := w.config.Clock.readWallOffset()
	if w.roster.Has(w.self) {
		w.peers[w.self].offset = ownOffset
	}
	byOffset := slices.SortedFunc(measured.All(), func(a, b chain.ValidatorID) int {
		return cmp.Compare(w.peers[a].offset, w.peers[b].offset)
	})
	findOffset := func(order iter.Seq2[int, chain.ValidatorID],
		isEnough func(stake uint64) bool) (offset time.Duration) {
		var stake uint64
		for _, id := range order {
			offset, stake = w.peers[id].offset, stake+w.roster.Members[id].Stake
			if isEnough(stake) {
				break
			}
		}
		return offset
	}
	median := findOffset(slices.All(byOffset), func(stake uint64) bool { return 2*stake >= measuredStake })
	// While at most two-thirds of the stake is measured, the median may be a faulty validator's. So the
	// offset goes only as far from the own wall clock as a third of all stake supports.
	lowest := findOffset(slices.All(byOffset), w.roster.IncludesHonest)
	highest := findOffset(slices.Backward(byOffset), w.roster.IncludesHonest)
	offset := min(max(median, min(lowest, ownOffset)), max(highest, ownOffset))
	if clock := w.config.Clock; !clock.IsSynchronized() || (offset-clock.GetOffset()).Abs() > offsetDeadband {
		clock.SetOffset(offset)
		w.config.OnChange()
	}
}
