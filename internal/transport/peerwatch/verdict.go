package peerwatch

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Condition is why a validator is suspected, or Healthy.
type Condition uint8

// The conditions. The first that holds is reported.
const (
	Healthy Condition = iota
	Silent
	NotReady
	Deaf
	Delayed
	Lossy
	Intermittent
	Lagging
	Restarting
	conditionCount
)

// String returns the text of the status page, which is empty for Healthy.
func (c Condition) String() string {
	return [...]string{
		Silent: "silent", NotReady: "not ready", Deaf: "does not receive", Delayed: "answers late", Lossy: "loses datagrams",
		Intermittent: "stalls or disconnects repeatedly", Lagging: "saves blocks late",
		Restarting: "has approved a restart",
	}[c]
}

// Verdict is this validator's assessment of every member. The first two sets are disjoint and never hold this validator.
type Verdict struct {
	// Unavailable members are silent or not ready.
	Unavailable chain.Bitmap
	// Degraded members run and may vote, so they still get blocks, but nothing should depend on their speed.
	Degraded chain.Bitmap
	// Distant holds the degraded members whose round trip still lets a batch or a proposer wait for them.
	Distant chain.Bitmap
	// Standby holds the members that are too far from the others to mix, which can include this validator. That is no
	// fault, but the others are in Degraded.
	Standby chain.Bitmap
	// Conditions is indexed by ID. It includes this validator, and conditions that are too common to exclude for.
	Conditions [chain.MaxValidators]Condition
	// HasFaultyLink means that this validator's own link fails its test, or failed during the last heartbeats. Both sets
	// then hold no live member, since any peer could seem to fail, and such a report would support whatever faulty validators
	// claim. They keep the excluded members that fail, since a report without them would count towards their return.
	HasFaultyLink bool
}

// GetSuspects returns the members that should be left out of the live set.
func (v *Verdict) GetSuspects() chain.Bitmap { return v.Unavailable.Union(v.Degraded) }

// GetUnawaited returns the suspects that no batch should wait for. A member that is distant from few others stays live,
// and they must not drop its replies.
func (v *Verdict) GetUnawaited() chain.Bitmap { return v.GetSuspects().Subtract(v.Distant) }

const (
	// A process that fails again within relapseSlots stays suspected until a third failure is overdue, and for at least
	// minHoldSlots.
	relapseSlots, minHoldSlots = 6, 3
	// A peer is lagging from lagStrikeThreshold late blocks on, until as many blocks in time have cancelled them.
	lagStrikeThreshold, maxLagStrikes = 2, 3
	// A block is late if it is saved minLag, and a third of the time that the block took, after the median member.
	minLag = time.Second
)

// history is the hysteresis of one member.
type history struct {
	isFailing    bool
	failedAt     time.Time // the last evaluation that failed
	holdDuration time.Duration
	heldUntil    time.Time

	lagStrikes int
	isLagging  bool
	// hasStrikeForLastBlock keeps the block of Watcher.lastMedian from counting again in the next evaluation.
	hasStrikeForLastBlock bool
}

func (h *history) recordExchange(now time.Time, hasFailed bool, interval time.Duration) {
	if hasFailed && !h.isFailing {
		h.holdDuration = 0
		if gap := now.Sub(h.failedAt); gap < relapseSlots*interval+interval/2 {
			h.holdDuration = max(gap+interval/2, minHoldSlots*interval)
		}
	}
	h.isFailing = hasFailed
	if hasFailed {
		h.failedAt, h.heldUntil = now, now.Add(h.holdDuration)
	}
}

// clearFailures is for a new process, which must mix as soon as it is ready.
func (h *history) clearFailures() {
	h.isFailing, h.failedAt, h.holdDuration, h.heldUntil = false, time.Time{}, 0, time.Time{}
}

func (h *history) recordBlock(isLate bool) {
	if isLate {
		h.lagStrikes = min(h.lagStrikes+1, maxLagStrikes)
	} else {
		h.lagStrikes = max(h.lagStrikes-1, 0)
	}
	h.isLagging = h.lagStrikes >= lagStrikeThreshold || h.isLagging && h.lagStrikes > 0
}

// getCondition returns the condition of a peer, from the last evaluation and the heartbeats since.
func (w *Watcher) getCondition(now time.Time, id chain.ValidatorID) Condition {
	switch state := &w.peers[id]; {
	case state.isSilent, !state.unheardSince.IsZero():
		return Silent
	case !state.ready && !state.heardAt.IsZero():
		return NotReady
	case state.isDeaf:
		return Deaf
	case state.isDelayed:
		return Delayed
	case state.linkCondition != Healthy:
		return state.linkCondition
	case now.Before(state.heldUntil):
		return Intermittent
	case state.isLagging:
		return Lagging
	}
	return Healthy
}

// updateCondition reports whether the condition of a peer has changed.
func (w *Watcher) updateCondition(now time.Time, id chain.ValidatorID) bool {
	previous := w.conditions[id]
	w.conditions[id] = w.getCondition(now, id)
	return w.conditions[id] != previous
}

func (w *Watcher) updateConditions(now time.Time) {
	hasChanged := false
	for id := range w.listPeers().All() {
		hasChanged = w.updateCondition(now, id) || hasChanged
	}
	if hasChanged {
		w.config.OnChange()
	}
}

// GetVerdict returns the current assessment.
func (w *Watcher) GetVerdict() *Verdict {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.buildVerdict()
}

// SetExcluded sets the members that are not in the live set.
func (w *Watcher) SetExcluded(excluded chain.Bitmap) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if excluded != w.excluded {
		w.excluded = excluded
		w.config.OnChange()
	}
}

func (w *Watcher) buildVerdict() *Verdict {
	var deaf chain.Bitmap
	verdict := &Verdict{HasFaultyLink: w.link.isFaulty()}
	for id := range w.listPeers().All() {
		verdict.Conditions[id] = w.conditions[id]
		switch w.conditions[id] {
		case Healthy:
		case Silent, NotReady:
			verdict.Unavailable.Set(id)
		case Deaf:
			deaf.Set(id)
			fallthrough
		default:
			verdict.Degraded.Set(id)
		}
	}
	if w.roster.Has(w.self) {
		verdict.Conditions[w.self] = w.link.condition
		if w.link.condition == Healthy && w.peers[w.self].isLagging {
			verdict.Conditions[w.self] = Lagging
		}
	}
	verdict.Degraded = removeCommonFaults(w.roster, verdict.Degraded, verdict.Unavailable, deaf).Union(deaf.Intersect(w.excluded))
	w.applyStandby(verdict)
	if verdict.HasFaultyLink {
		verdict.Unavailable, verdict.Degraded = verdict.Unavailable.Intersect(w.excluded), verdict.Degraded.Intersect(w.excluded)
	}
	for id := range verdict.Degraded.All() {
		if (w.conditions[id] == Delayed || w.conditions[id] == Healthy) && w.peers[id].isAwaited {
			verdict.Distant.Set(id)
		}
	}
	return verdict
}

// removeCommonFaults returns degraded without the members whose fault most of the stake, or over a third of their
// layer, shares. Its cause is then probably the load, and excluding them would overload the rest. It also omits
// those of a layer without a healthy member, since routes would otherwise use its unavailable ones as well. Of those, the
// deaf ones stay while another receives.
func removeCommonFaults(roster *chain.Roster, degraded, unavailable, deaf chain.Bitmap) chain.Bitmap {
	const minCommonCount = 5 // Fewer faults can coincide.
	if 2*roster.SumStake(degraded) > roster.TotalStake() {
		return chain.Bitmap{}
	}
	for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
		members := roster.GetLayerSet(layer)
		count := degraded.Intersect(members).Count()
		switch running := members.Subtract(unavailable); {
		case count >= minCommonCount && 3*count > members.Count(), running.Subtract(deaf) == chain.Bitmap{}:
			degraded = degraded.Subtract(members)
		case count == running.Count():
			degraded = degraded.Subtract(running.Subtract(deaf))
		}
	}
	return degraded
}

// evaluateExchanges ends a cycle of heartbeats.
func (w *Watcher) evaluateExchanges(now time.Time) {
	var failed chain.Bitmap
	for id := range w.listPeers().All() {
		state := &w.peers[id]
		state.changeCount = 0
		if state.reachableFrom.After(w.cycleStart) {
			continue
		}
		state.isSilent = state.heardAt.Before(w.cycleStart)
		state.isDeaf = !state.isSilent && !w.hasRecentEcho(state)
		state.isDelayed = state.hasSlowRoundTrip // Its heartbeat may still arrive, and end the silence.
		if state.isSilent || state.isDeaf || state.isDelayed {
			failed.Set(id)
		}
	}
	w.link.hasMissedHeartbeats = failed != chain.Bitmap{} && w.link.outageEnd.After(w.cycleStart)
	// A partition, or a fault of the own link, says nothing about a single peer.
	isAttributable := !w.link.isFaulty() && !w.roster.IncludesHonest(w.roster.SumStake(failed))
	for id := range w.listPeers().All() {
		if state := &w.peers[id]; isAttributable && !state.echoedAt.IsZero() {
			state.recordExchange(now, failed.Has(id), w.getInterval())
		}
	}
}
