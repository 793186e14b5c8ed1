package peerwatch

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A lost probe is weaker evidence than a lost heartbeat, because faulty mixes on its path can cause it, and can make
// each validator name other honest mixes. So validators exchange their lists of droppers, and suspect only what
// SelectDroppers leaves of them. See journal/format-3-review-mix.md.

const (
	// A dropper needs the lists of confirmingNinths of the stake. Faulty validators hold less than three ninths, so
	// honest ones with more than candidateNinths have named it, and every validator counts it as a candidate.
	confirmingNinths, candidateNinths = 4, 1
	// Only the first candidates by ID, up to one in excludedShareDivisor members of a layer, can be droppers.
	excludedShareDivisor = 3
)

// SelectDroppers returns the droppers that follow from each member's list, which lists holds by ID. Whatever less than
// a third of the stake tells each validator, the results of all together hold at most a third of a layer.
func SelectDroppers(roster *chain.Roster, lists []chain.Bitmap) (droppers chain.Bitmap) {
	namingStakes := make([]uint64, len(roster.Members))
	for observer := range roster.Occupied().All() {
		if lists[observer] == (chain.Bitmap{}) {
			continue
		}
		for id := range lists[observer].Intersect(roster.Occupied()).All() {
			namingStakes[id] += roster.Members[observer].Stake
		}
	}
	for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
		members, candidateCount := roster.Layer(layer), 0
		for _, id := range members {
			if 9*namingStakes[id] > candidateNinths*roster.TotalStake() {
				candidateCount++
			}
			isConfirmed := 9*namingStakes[id] >= confirmingNinths*roster.TotalStake()
			if isConfirmed && candidateCount <= len(members)/excludedShareDivisor {
				droppers.Set(id)
			}
		}
	}
	return droppers
}

// SetDroppers names the mixes that fail this validator's payload probes. The peers learn a change at once.
func (w *Watcher) SetDroppers(droppers chain.Bitmap) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if droppers == w.ownDroppers {
		return
	}
	now := time.Now()
	w.ownDroppers = droppers
	w.broadcastHeartbeats(now)
	w.updateDroppingConditions(now)
}

// listOwnDroppers is empty while this validator's link could have lost the probes.
func (w *Watcher) listOwnDroppers() chain.Bitmap {
	if w.link.condition != Healthy {
		return chain.Bitmap{}
	}
	return w.ownDroppers
}

// updateDroppingConditions changes no other condition, so that it cannot lift another peer's maxChangesPerCycle.
func (w *Watcher) updateDroppingConditions(now time.Time) {
	previous := w.droppers
	w.updateDroppers()
	changed := previous.Union(w.droppers).Subtract(previous.Intersect(w.droppers))
	for id := range changed.Intersect(w.listPeers()).All() {
		if w.updateCondition(now, id) {
			w.config.OnChange()
		}
	}
}

func (w *Watcher) updateDroppers() {
	lists := make([]chain.Bitmap, len(w.peers))
	for id := range w.listPeers().All() {
		if state := &w.peers[id]; !state.isSilent {
			lists[id] = state.droppers
		}
	}
	if w.roster.Has(w.self) {
		lists[w.self] = w.listOwnDroppers()
	}
	w.droppers = SelectDroppers(w.roster, lists)
}
