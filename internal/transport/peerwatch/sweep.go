package peerwatch

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// The heartbeats find a failure up to a slot after it, which is too late for the phones that send or move first. If
// many members fail together, some pings of the link test go unanswered within a round or two. A sweep then pings all
// peers, and finds the silent ones about 2 s after their failure. See journal/several-layers.md.
const (
	// A peer is silent once sweepPingCount pings have had no answer, and nothing else has come from it.
	sweepPingCount, sweepPingInterval = 6, 200 * time.Millisecond
	// A sweep that finds nobody is followed by no other for minSweepGap, or for requestSpacing per peer if that is longer.
	minSweepGap = 2500 * time.Millisecond
)

// sweep is the state of the sweeps. The peers that the current one awaits have peer.isSwept.
type sweep struct {
	startedAt time.Time
	// pingAt is the time of the next step, or zero between sweeps.
	pingAt    time.Time
	pingCount int
	// allowedAt is the earliest start of the next sweep.
	allowedAt time.Time
}

// isExpectedToAnswer reports whether the silence of id would be news.
func (w *Watcher) isExpectedToAnswer(now time.Time, id chain.ValidatorID) bool {
	if !w.roster.Has(id) || id == w.self {
		return false
	}
	state := &w.peers[id]
	return w.conditions[id] == Healthy && !state.heardAt.IsZero() && !state.hasSlowRoundTrip && state.reachableFrom.Before(now)
}

// listUnheard returns the live peers of round that should have been heard since it was sent.
func (w *Watcher) listUnheard(now time.Time, round *pingRound) (unheard chain.Bitmap) {
	for _, id := range round.peers {
		if !w.excluded.Has(id) && w.isExpectedToAnswer(now, id) && w.config.Links.GetLastHeard(id).Before(round.sentAt) {
			unheard.Set(id)
		}
	}
	return unheard
}

// considerSweep follows the evaluation of the link test's pings. Two lost ones start a sweep.
func (w *Watcher) considerSweep(now time.Time) {
	w.recheckUnheard(now)
	test, state := &w.link, &w.sweep
	if !state.pingAt.IsZero() || now.Before(state.allowedAt) || test.isInOutage || test.isFaulty() {
		return
	}
	unheard := w.listUnheard(now, &test.latest)
	if unheard.Count() < 2 && unheard.Intersect(w.listUnheard(now, &test.previous)) == (chain.Bitmap{}) {
		return
	}
	*state = sweep{startedAt: now, pingAt: now}
	for id := range w.listPeers().All() {
		w.peers[id].isSwept = w.isExpectedToAnswer(now, id)
	}
}

// advanceSweep sends the pings that are due, and returns the next deadline or the zero time. Each step is timed from the
// previous one, so a paused process gives its peers the full time to answer.
func (w *Watcher) advanceSweep(now time.Time) time.Time {
	state := &w.sweep
	if state.pingAt.IsZero() || now.Before(state.pingAt) {
		return state.pingAt
	}
	var unheard chain.Bitmap
	for id := range w.listPeers().All() {
		if swept := &w.peers[id]; swept.isSwept && w.config.Links.GetLastHeard(id).Before(state.startedAt) {
			unheard.Set(id)
		}
	}
	if unheard != (chain.Bitmap{}) && state.pingCount < sweepPingCount {
		for id := range unheard.All() {
			w.config.Links.Ping(id)
		}
		state.pingAt, state.pingCount = now.Add(sweepPingInterval), state.pingCount+1
		return state.pingAt
	}
	state.pingAt = time.Time{}
	// A partition, or an outage of the own link, says nothing about a single peer.
	if unheard == (chain.Bitmap{}) || w.link.outageEnd.After(state.startedAt) || w.roster.IncludesHonest(w.roster.SumStake(unheard)) {
		state.allowedAt = state.startedAt.Add(max(minSweepGap, time.Duration(len(w.peers))*requestSpacing))
		return time.Time{}
	}
	for id := range unheard.All() {
		w.peers[id].unheardSince = state.startedAt
	}
	w.updateConditions(now)
	if w.config.OnSweep != nil && w.config.Clock.IsSynchronized() {
		go w.config.OnSweep(w.buildVerdict())
	}
	return time.Time{}
}

// recheckUnheard ends the result of a sweep for the peers that have since been heard, or that the heartbeats have found
// silent too. It pings the others.
func (w *Watcher) recheckUnheard(now time.Time) {
	for id := range w.listPeers().All() {
		switch state := &w.peers[id]; {
		case state.unheardSince.IsZero():
		case state.isSilent || w.config.Links.GetLastHeard(id).After(state.unheardSince):
			if state.unheardSince = (time.Time{}); w.updateCondition(now, id) {
				w.config.OnChange()
			}
		default:
			w.config.Links.Ping(id)
		}
	}
}
