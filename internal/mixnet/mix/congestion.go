package mix

import (
	"math"
	"math/rand/v2"

	"github.com/bilvana/mixledger/internal/chain"
)

// Several entries, each within its pair quota, can together exceed a middle's quota at one exit. So a middle marks
// the entries that concentrate their packets on single exits, and drops only their packets from a congested link.
//
// Invariant: a packet's fate depends on another packet's exit only through a sum with a random limit, as for the pair
// quota, so an entry that counts its own replies does not learn a phone's exit. See journal/dropper-bypass.md.
const (
	// An entry's allowance of packets above a pair's share is drawn again after allowanceSlots.
	minAllowance, maxAllowance, allowanceSlots = 10, 60, 18
	// An entry that has exceeded its allowance stays marked for markedSlots.
	markedSlots = 360
	// A link is congested from a random share of its quota on. The rest is for the unmarked entries.
	minCongestionPercent, maxCongestionPercent = 25, 75
)

// concentration is what a middle remembers of one entry across slots.
type concentration struct {
	// allowance is negative while the entry is marked. It is valid before expirySlot.
	allowance  int
	expirySlot uint64
}

// linkLoad counts one slot's batched packets from a middle to one exit.
type linkLoad struct{ packetCount, congestionThreshold int }

// recordPairCount notes that entry has sent pairCount batched packets to one exit, and reports whether it is marked.
func (m *middle) recordPairCount(entry chain.ValidatorID, pairCount int) (isMarked bool) {
	record := m.concentrations.Get(entry)
	if m.currentSlot >= record.expirySlot {
		*record = concentration{drawTriangular(m.random.Rand, minAllowance, maxAllowance), m.currentSlot + allowanceSlots}
	}
	// Twice the mean of an entry that uses its whole quota adds up to a middle's quota at an exit. A small mean needs three
	// standard deviations more, or chance would mark honest entries.
	mean := float64(m.limits.byPeer[entry]) / float64(max(m.limits.liveCounts[chain.LayerExit], 1))
	if pairCount > max(int(middleQuotaFactor*mean), int(mean+3*math.Sqrt(mean)), minPairShare) {
		record.allowance--
		if record.allowance < 0 {
			record.expirySlot = m.currentSlot + markedSlots
		}
	}
	return record.allowance < 0
}

// admitToLink counts a batched packet for exit, unless the link is congested and the packet's entry is marked.
func (m *middle) admitToLink(state *slotState, exit chain.ValidatorID, isMarked bool) bool {
	load := state.linkLoads.Get(exit)
	if load.packetCount == 0 {
		quota := int(m.limits.byPeer[m.state.Self])
		low, high := quota*minCongestionPercent/100, quota*maxCongestionPercent/100
		load.congestionThreshold = drawTriangular(m.random.Rand, low, high)
	}
	if isMarked && load.packetCount >= load.congestionThreshold {
		return false
	}
	load.packetCount++
	return true
}

// drawTriangular returns a limit from low to high. Its density has no step for a count of admitted packets to find.
func drawTriangular(random *rand.Rand, low, high int) int {
	return low + int(float64(high-low)*(random.Float64()+random.Float64())/2)
}
