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
	// The second measurement is checkPercent of a slot after the evaluation, when blocks and replies have passed.
	checkPercent = 17
	// Each change moves an entry's phones. So a validator that is remote again within minStandbySlots keeps announcing that
	// for as long, and for twice as long after each further relapse.
	minStandbySlots, maxStandbySlots = 12, 360
)

// distanceState is what a validator knows of one member's distance.
type distanceState struct {
	// roundTrip is the shortest of the last cycle that had an echo. isRoundTripOld means that this cycle has had none.
	roundTrip      time.Duration
	isRoundTripOld bool
	// distance is the last that the member has announced, or 0.
	distance time.Duration
	isRemote bool
}

func (s *distanceState) recordRoundTrip(roundTrip time.Duration) {
	if roundTrip = max(roundTrip, time.Millisecond); s.isRoundTripOld || s.roundTrip == 0 || roundTrip < s.roundTrip {
		s.roundTrip, s.isRoundTripOld = roundTrip, false
	}
}

// distances holds the one that this validator announces and the median, which are 0 while unknown.
type distances struct {
	own, median time.Duration
	// checkAt is when this cycle measures every round trip again, or zero. isChecked is set from then on.
	checkAt   time.Time
	isChecked bool
	// remoteAt is the last evaluation that found this validator remote. own does not fall before heldUntil.
	remoteAt, heldUntil time.Time
	holdDuration        time.Duration
}

// recordRemote follows each evaluation that finds this validator remote.
func (d *distances) recordRemote(now time.Time, wasRemote bool, interval time.Duration) {
	if !wasRemote {
		isRelapse := now.Sub(d.remoteAt) < minStandbySlots*interval
		if d.holdDuration = min(max(2*d.holdDuration, minStandbySlots*interval), maxStandbySlots*interval); !isRelapse {
			d.holdDuration = 0
		}
		d.heldUntil = now.Add(d.holdDuration)
	}
	d.remoteAt = now
}

// measureDistance returns the round trip within which a third of the stake answers, or 0. That third
// includes an honest member, and honest members alone suffice for it.
func (w *Watcher) measureDistance() time.Duration {
	answered := slices.DeleteFunc(slices.Collect(w.listPeers().All()), func(id chain.ValidatorID) bool {
		state := &w.peers[id]
		return state.roundTrip == 0 || state.isSilent || state.isDeaf
	})
	slices.SortFunc(answered, func(a, b chain.ValidatorID) int { return cmp.Compare(w.peers[a].roundTrip, w.peers[b].roundTrip) })
	var stake uint64
	for _, id := range answered {
		if stake += w.roster.Members[id].Stake; w.roster.IncludesHonest(stake) {
			return w.peers[id].roundTrip
		}
	}
	return 0
}

// advanceDistanceCheck asks the peers for a heartbeat once that is due, and until then returns that time.
func (w *Watcher) advanceDistanceCheck(now time.Time) time.Time {
	if state := &w.distances; !state.checkAt.IsZero() && !now.Before(state.checkAt) {
		state.checkAt, state.isChecked = time.Time{}, true
		for id := range w.listPeers().All() {
			if !w.peers[id].isSilent && !w.peers[id].hasSlowRoundTrip { // The others have had their request.
				w.requests.pending.Set(id)
			}
		}
	}
	return w.distances.checkAt
}

// updateOwnDistance precedes the heartbeats. A long distance counts only after a second measurement, since a stall or a
// large block in the downlink's queue can delay all heartbeats of a slot.
func (w *Watcher) updateOwnDistance(now time.Time) {
	state := &w.distances
	distance := w.measureDistance()
	isConfirmed := distance > 0 && (state.isChecked || distance <= state.median+returnMargin)
	if isConfirmed && (distance > state.own || !now.Before(state.heldUntil)) {
		state.own = distance
	}
	state.checkAt, state.isChecked = time.Time{}, false
	for id := range w.peers {
		w.peers[id].isRoundTripOld = true
	}
}

// evaluateDistances compares the announced distances, and plans a second measurement if the own one seems long.
func (w *Watcher) evaluateDistances(now time.Time) {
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
			isRemote := excess > standbyMargin || state.isRemote && excess > returnMargin
			if isRemote && id == w.self {
				w.distances.recordRemote(now, state.isRemote, w.getInterval())
			}
			state.isRemote = isRemote
		}
	}
	if w.measureDistance() > w.distances.median+returnMargin {
		w.distances.checkAt = now.Add(w.getInterval() * checkPercent / 100)
	}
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
