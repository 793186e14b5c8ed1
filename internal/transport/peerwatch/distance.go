package peerwatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Every step of a slot waits for its slowest mix, so a member that is much further away than most is put on standby: it
// votes, and is left out of the live set. Each member measures its own distance and its heartbeats carry that, so all
// validators select the same members.
//
// Invariant: whatever less than a third of the stake claims or delays, it cannot put an honest member on standby that is
// within standbyMargin of half of the honest stake. See journal/distant-members.md.
const (
	// A member is remote from standbyMargin beyond the median distance, until it is back within returnMargin. A quarter
	// of the members at standbyMargin add 0.8 s to every payment, and a little further they lose slots.
	standbyMargin, returnMargin = 200 * time.Millisecond, 150 * time.Millisecond
)

// distanceState is what a validator knows of one member's distance.
type distanceState struct {
	// roundTrip is that of the last echo, and distance the last that the member has announced, or 0.
	roundTrip, distance time.Duration
	isRemote            bool
}

// distances holds the results of the last evaluation, which are 0 while unknown.
type distances struct {
	own, median time.Duration
	// needsCheck makes this cycle measure every round trip again.
	needsCheck bool
}

// measureDistance returns the round trip within which a third of the stake has answered in this cycle, or 0. That third
// includes an honest member, and honest members alone suffice for it.
func (w *Watcher) measureDistance() time.Duration {
	answered := slices.DeleteFunc(slices.Collect(w.listPeers().All()), func(id chain.ValidatorID) bool {
		state := &w.peers[id]
		return state.heardAt.Before(w.cycleStart) || state.echoedAt.IsZero() || !w.hasRecentEcho(state)
	})
	slices.SortFunc(answered, func(a, b chain.ValidatorID) int { return cmp.Compare(w.peers[a].roundTrip, w.peers[b].roundTrip) })
	var stake uint64
	for _, id := range answered {
		if stake += w.roster.Members[id].Stake; w.roster.IncludesHonest(stake) {
			return max(w.peers[id].roundTrip, time.Millisecond)
		}
	}
	return 0
}

// planDistanceCheck asks for a second measurement before this validator first announces a distance that is remote. One
// stall during the heartbeats would otherwise move its phones twice.
func (w *Watcher) planDistanceCheck() {
	limit := w.distances.median + standbyMargin
	w.distances.needsCheck = w.distances.own <= limit && w.measureDistance() > limit
}

// evaluateDistances compares the announced distances, and then measures the own one for the next heartbeats.
func (w *Watcher) evaluateDistances() {
	if w.roster.Has(w.self) {
		w.peers[w.self].distance = w.distances.own
	}
	members := slices.DeleteFunc(slices.Collect(w.roster.Occupied().All()), func(id chain.ValidatorID) bool {
		return w.peers[id].distance == 0 || w.peers[id].isSilent
	})
	if median := w.findMedianPeer(members, func(a, b *peer) int { return cmp.Compare(a.distance, b.distance) }); median != nil {
		w.distances.median = median.distance
		for _, id := range members {
			state, excess := &w.peers[id], w.peers[id].distance-median.distance
			state.isRemote = excess > standbyMargin || state.isRemote && excess > returnMargin
		}
	}
	w.distances.own, w.distances.needsCheck = cmp.Or(w.measureDistance(), w.distances.own), false
}

// applyStandby puts the remote members on standby, the furthest first, while at least half of their layer's running members
// remain in use. So no member gets more than twice an equal share for claiming a short distance.
func (w *Watcher) applyStandby(verdict *Verdict) {
	if w.roster.Has(w.self) && w.peers[w.self].isRemote { // Its own link explains the slow round trips.
		for id := range verdict.Degraded.Subtract(w.excluded).All() {
			if w.conditions[id] == Delayed {
				verdict.Degraded.Clear(id)
			}
		}
	}
	running := w.roster.Occupied().Subtract(verdict.Unavailable)
	remote := slices.DeleteFunc(slices.Collect(running.All()), func(id chain.ValidatorID) bool { return !w.peers[id].isRemote })
	slices.SortStableFunc(remote, func(a, b chain.ValidatorID) int { return cmp.Compare(w.peers[b].distance, w.peers[a].distance) })
	for _, id := range remote {
		layer := w.roster.GetLayerSet(int(w.roster.Members[id].Layer))
		remaining := running.Subtract(verdict.Degraded).Subtract(verdict.Standby)
		remaining.Clear(id)
		if 2*w.roster.SelectMixes(remaining).Intersect(layer).Count() >= running.Intersect(layer).Count() {
			verdict.Standby.Set(id)
		}
	}
	verdict.Degraded = verdict.Degraded.Union(verdict.Standby.Intersect(w.listPeers()))
}
