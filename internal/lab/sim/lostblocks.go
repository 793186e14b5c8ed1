package sim

import (
	"slices"

	"github.com/bilvana/mixledger/internal/storage/store"
)

// Old blocks survive the loss of any third of the stake, or of any half of the members. Stalls and quorum shifts can
// replace more disks at once. The checks then exempt a block whose last copy on an honest member ends with a replaced
// disk or with a roster change, for as long as no honest member holds it.

// checkLossTolerance must follow each replacement of a disk.
func (sim *simulation) checkLossTolerance() {
	isLost := func(v *validator) bool { return v.behaviors != 0 || sim.hasRecoveringNode(v) }
	roster, lostCount := sim.checker.getRoster(), 0
	for id := range roster.Occupied().All() {
		if isLost(sim.scenario.getValidator(roster.Members[id].VoteKey)) {
			lostCount++
		}
	}
	if 2*lostCount > roster.Occupied().Count() && 3*sim.scenario.sumStake(roster, isLost) > roster.TotalStake() {
		sim.hasExcessiveLoss = true
	}
	sim.recordLostBlocks()
}

// recordLostBlocks must follow each roster change.
func (sim *simulation) recordLostBlocks() {
	if !sim.hasExcessiveLoss {
		return
	}
	sim.lostHeights = nil
	for height := range sim.checker.getHeight() {
		sim.lostHeights = append(sim.lostHeights, height+1)
	}
	sim.lostHeights = sim.listLostHeights()
}

// listLostHeights returns the elements of lostHeights whose block no honest member holds now.
func (sim *simulation) listLostHeights() []uint64 {
	heights := slices.Clone(sim.lostHeights)
	for _, n := range sim.listHonestMembers() {
		if len(heights) == 0 {
			break
		}
		if log, err := store.OpenBlockLogReadOnly(n.disk.Clone()); err == nil {
			heights = slices.DeleteFunc(heights, func(height uint64) bool { return sim.checkStoredBlock(log, height) == nil })
		}
	}
	return heights
}

// lacksOnlyLostBlocks reports whether some blocks are lost, and the node holds every other one up to its last.
func (n *node) lacksOnlyLostBlocks() bool {
	lostHeights := n.simulation.listLostHeights()
	if len(lostHeights) == 0 {
		return false
	}
	log, err := store.OpenBlockLogReadOnly(n.disk.Clone())
	for height := uint64(1); err == nil && height <= n.getHeight(); height++ {
		if !slices.Contains(lostHeights, height) {
			err = n.simulation.checkStoredBlock(log, height)
		}
	}
	return err == nil
}
