package sim

import (
	"time"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// One validator alone saves a restart block, and votes in the next height. It then loses its disk, and its operator
// repeats the approval. The same restart block is certified again, and must not release it. Stalled runs reach this
// state too rarely, so Options.WipesAfterRestart selects it.

const eventWipeAfterRestart = "incident: wipe after a restart block"

// selectWipeAfterRestart replaces the drawn scenario.
func (sim *simulation) selectWipeAfterRestart() error {
	s := &scenario{
		incident: incidentWipeAfterRestart, allocation: sim.scenario.allocation, faultDuration: 100 * time.Second,
		maxLatency: sim.scenario.maxLatency, maxRelaunchDelay: time.Second, paymentCount: 2, maxRowCount: 4, burstSize: 1,
	}
	for range 3 { // Every quorum then needs the wiped validator, so the height stays open.
		s.addValidator(1)
	}
	sim.scenario, sim.hasOperators, sim.mayHalt = s, true, true
	return s.createGenesis(sim.random)
}

func (sim *simulation) wipeAfterRestart() {
	target, wipeDelay := sim.pickNode(), 30*time.Second+sim.drawDuration(10*time.Second)
	sim.approveEverywhere(sim.nodes)
	sim.network.addFilter(wipeDelay, func(from, _ *node, message protocol.Message) bool {
		positioned, isPositioned := message.(protocol.RoundMessage)
		restartHeight := sim.checker.getRoster().RestartHeight
		_, hasLock := classifyStep(message)
		return from == target && (hasLock || restartHeight > 0 && (!isPositioned || positioned.GetPosition().Height > restartHeight))
	})
	sim.scheduleAfter(wipeDelay, func() {
		if sim.checker.getRoster().RestartHeight > 0 && sim.wipeDisk(target) {
			sim.countEvent(eventWipeAfterRestart)
			sim.scheduleAfter(10*time.Second, func() { sim.approveRestart(target) })
		}
	})
}
