package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Old blocks survive the loss of any third of the stake, or of any half of the members. Stalls and quorum shifts can
// replace more disks at once. That exposes the blocks so far, each until the members that lack it are within the
// tolerance again. The checks exempt an exposed block whose last copy on an honest member ends with a replaced disk or
// with a roster change that was offered before the loss, for as long as no honest member holds it.

// exceedsLossTolerance reports whether the faulty members and those that isLost selects are more than old blocks survive.
func (sim *simulation) exceedsLossTolerance(isLost func(*validator) bool) bool {
	isFailed := func(v *validator) bool { return v.behaviors != 0 || isLost(v) }
	roster, failedCount := sim.checker.getRoster(), 0
	for id := range roster.Occupied().All() {
		if isFailed(sim.scenario.getValidator(roster.Members[id].VoteKey)) {
			failedCount++
		}
	}
	return 2*failedCount > roster.Occupied().Count() && 3*sim.scenario.sumStake(roster, isFailed) > roster.TotalStake()
}

// checkLossTolerance must follow each replacement of a disk.
func (sim *simulation) checkLossTolerance(replaced *vfs.Memory) {
	if sim.exceedsLossTolerance(sim.hasRecoveringNode) {
		sim.exposedHeights = nil
		for height := range sim.checker.getHeight() {
			sim.exposedHeights = append(sim.exposedHeights, height+1)
		}
	}
	sim.recordLostBlocks(replaced)
}

// listHeldBlocks returns those of heights whose committed block is on one of disks.
func (sim *simulation) listHeldBlocks(heights []uint64, disks ...*vfs.Memory) (held []uint64) {
	for _, original := range disks {
		disk := original.Clone()
		log, err := store.OpenBlockLogReadOnly(disk)
		for _, height := range heights {
			if err == nil && sim.checkStoredBlock(log, height) == nil || sim.hasCandidate(disk, height) {
				held = append(held, height)
			}
		}
	}
	return held
}

// splitDisks returns the disks of the honest members of roster that next removes, and of those that it keeps.
func (sim *simulation) splitDisks(roster, next *chain.Roster) (removed, remaining []*vfs.Memory) {
	for _, n := range sim.nodes {
		_, wasMember := roster.FindVoteKey(n.validator.member.VoteKey)
		switch _, isMember := next.FindVoteKey(n.validator.member.VoteKey); {
		case !wasMember || n.adversary != nil:
		case isMember:
			remaining = append(remaining, n.disk)
		default:
			removed = append(removed, n.disk)
		}
	}
	return removed, remaining
}

// removesLastCopy models a node's check of the history before it offers a change to the roster next.
func (sim *simulation) removesLastCopy(next *chain.Roster) bool {
	if len(sim.exposedHeights) == 0 {
		return false
	}
	removed, remaining := sim.splitDisks(sim.checker.getRoster(), next)
	kept := sim.listHeldBlocks(sim.exposedHeights, remaining...)
	return slices.ContainsFunc(sim.listHeldBlocks(sim.exposedHeights, removed...), func(height uint64) bool { return !slices.Contains(kept, height) })
}

// recordLostBlocks must follow each roster change. It exempts only blocks that were on the departed disks.
func (sim *simulation) recordLostBlocks(departed ...*vfs.Memory) {
	candidates := sim.lostHeights
	sim.lostHeights = nil
	if len(sim.exposedHeights) == 0 {
		return
	}
	candidates = append(candidates, sim.listHeldBlocks(sim.exposedHeights, departed...)...)
	holders := make(map[uint64][]*validator)
	for _, n := range sim.listHonestMembers() {
		for _, height := range sim.listHeldBlocks(sim.exposedHeights, n.disk) {
			holders[height] = append(holders[height], n.validator)
		}
	}
	sim.exposedHeights = slices.DeleteFunc(sim.exposedHeights, func(height uint64) bool {
		return !sim.exceedsLossTolerance(func(v *validator) bool { return !slices.Contains(holders[height], v) })
	})
	for _, height := range sim.exposedHeights {
		if len(holders[height]) == 0 && slices.Contains(candidates, height) {
			sim.lostHeights = append(sim.lostHeights, height)
		}
	}
}

// hasCandidate reports whether the candidates on disk include the committed block of height.
func (sim *simulation) hasCandidate(disk vfs.FS, height uint64) bool {
	log, _ := vfs.ReadFile(disk, fmt.Sprintf("candidates-%d.log", height))
	header := sim.checker.blocks[height].header
	prevoted, _ := vfs.ReadFile(disk, fmt.Sprintf("candidates-%d.%s.bin", height, header.Hash()))
	return bytes.Contains(append(log, prevoted...), header.Append(nil))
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
