package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// An incident is a series of faults on many nodes at once, which independent draws do not give.
type incident uint8

const (
	incidentNone             incident = iota
	incidentMassRestore               // most or all nodes return to backups of one instant
	incidentTurnover                  // every genesis member is replaced, and a successor is then wiped
	incidentAbandonedRestart          // a third starts with empty disks, approves a restart, and gets its disks back
	incidentLostLock                  // all lose power, and the only locked validator its copy of the block
	incidentWipeAfterRestart          // never drawn; see restartwipe.go
	incidentDeparture                 // see departure.go
	incidentBlackout                  // see blackout.go
)

// drawIncident turns some runs with independent faults into runs with an incident, unless random is nil.
func (s *scenario) drawIncident(random *rand.Rand, validatorCount int) int {
	if random == nil || s.hasStalls || s.hasQuorumShifts || s.hasOverload || s.hasLongHalt || s.burstSize > 1 || validatorCount > 7 || random.IntN(3) > 0 {
		return validatorCount
	}
	s.incident = pickElement(random, incidentMassRestore, incidentMassRestore, incidentMassRestore, incidentTurnover, incidentAbandonedRestart, incidentLostLock)
	s.faultDuration += 100 * time.Second
	if s.incident != incidentTurnover {
		s.faultCount = 0
	}
	if s.incident == incidentLostLock {
		return 3 // The quorum then needs the locked validator.
	}
	return validatorCount
}

// addTurnover plans to replace the genesis members one at a time.
func (s *scenario) addTurnover() error {
	for _, member := range s.genesis.Members {
		change := chain.RosterChange{Remove: []string{member.Name}, Upsert: []chain.Member{s.addValidator(int(member.Stake)).member}}
		if err := s.appendChange(change); err != nil {
			return err
		}
	}
	return nil
}

func (sim *simulation) scheduleIncident() {
	switch third := sim.scenario.faultDuration / 3; sim.scenario.incident {
	case incidentNone:
	case incidentMassRestore:
		sim.scheduleAfter(sim.drawScaledDuration(third), func() { sim.startMassRestore(sim.drawDuration(third)) })
	case incidentTurnover:
		sim.scheduleAfter(2*third+sim.drawDuration(third), func() {
			if sim.checker.getLatestBlock().changeCount >= len(sim.genesis.Members) {
				sim.countEvent("incident: no genesis member remains")
			}
			sim.injectFault(faultWipeDisk, pickElement(sim.random, sim.listHonestMembers()...))
		})
	case incidentAbandonedRestart:
		sim.scheduleAfter(third+sim.drawDuration(third), sim.abandonRestart)
	case incidentLostLock:
		sim.scheduleAfter(sim.drawDuration(third), sim.loseLockedBlock)
	case incidentWipeAfterRestart:
		sim.scheduleAfter(2*time.Second+sim.drawDuration(5*time.Second), sim.wipeAfterRestart)
	case incidentDeparture:
		sim.scheduleDeparture()
	case incidentBlackout:
		sim.scheduleBlackout()
	}
}

// startMassRestore takes the backups, and restores them after delay.
func (sim *simulation) startMassRestore(delay time.Duration) {
	var backups []backup
	for _, n := range sim.nodes {
		backups = append(backups, n.takeBackup())
	}
	members, areCopies := sim.listHonestMembers(), sim.random.IntN(3) == 0
	sim.scheduleAfter(delay, func() {
		sim.countEvent("incident: mass restore")
		lowestChoice := pickElement(sim.random, 0, 4) // The latter restores every member.
		for index, n := range sim.nodes {
			switch choice := max(lowestChoice, sim.random.IntN(12)); {
			case choice == 0:
				sim.wipeDisk(n)
			case choice <= 2:
				n.stop(true) // It starts in the liveness phase.
			case choice > 3 && slices.Contains(members, n):
				sim.installBackup(n, backups[index])
				n.isCopy = areCopies
			}
		}
	})
}

func (sim *simulation) abandonRestart() {
	var affected []*node
	for _, n := range sim.nodes {
		if sim.scenario.isWithinFaultBudget(sim.hasRecoveringNode) && sim.wipeDisk(n) {
			affected = append(affected, n)
			n.start()
		}
	}
	sim.scheduleAfter(10*time.Second, func() { sim.approveEverywhere(affected) })
	sim.scheduleAfter(20*time.Second, func() {
		sim.countEvent("incident: abandoned restart")
		for _, n := range affected {
			sim.returnDisk(n)
		}
		sim.mayHalt, sim.hasApprovals = false, false
	})
}

func (sim *simulation) loseLockedBlock() {
	target, round := sim.pickNode(), pickElement(sim.random, 0, 2)
	sim.network.addFilter(sim.scenario.faultDuration, func(_, to *node, message protocol.Message) bool {
		positioned, isPositioned := message.(protocol.RoundMessage)
		if !isPositioned {
			return false
		}
		if int(positioned.GetPosition().Round) < round {
			return message.GetKind() == protocol.KindProposal
		}
		return to != target && classifyMessage(message)&(classVote|classStatus) != 0 && !isRoundClaim(message)
	})
	sim.afterLock = func(locked *node) {
		sim.injectFault(faultKind{"lose a locked block", func(sim *simulation, _ *node) bool {
			sim.crashAllNodes(nil)
			names, _ := locked.disk.ListFiles()
			for _, name := range names {
				if strings.HasPrefix(name, "candidates-") {
					_ = locked.disk.Remove(name) // The disk has no injected fault.
				}
			}
			return true
		}}, locked)
	}
}

// isRoundClaim reports whether message is a Status without votes or certificates of its round.
func isRoundClaim(message protocol.Message) bool {
	status, isStatus := message.(*protocol.Status)
	return isStatus && len(status.Votes) == 0
}

// checkTrustedRollback reports a restored disk that is accepted two or more blocks below a saved one, although its
// validator could have known. The first undetected rollback or a lie makes any later one possible.
func (n *node) checkTrustedRollback() {
	sim, height, r := n.simulation, n.getHeight(), n.rollback
	if sim.scenario.hasLiars() || sim.hasUndetectedRollback || r.savedHeight < height+2 {
		return
	}
	roster := sim.checker.getSigningRoster(height + 1)
	if roster.Epoch != sim.checker.getSigningRoster(height+2).Epoch {
		return // A trusted third of roster need not have committed its last block.
	}
	hasSigned := r.restored.Height > 0 // Otherwise a quorum suffices, as at the launch.
	for index, witness := range sim.nodes {
		_, isMember := roster.FindVoteKey(witness.validator.member.VoteKey)
		isPolling := false
		if sim.scenario.incident == incidentMassRestore && witness.replica != nil && witness.replica == r.processes[index] {
			_, isPolling = witness.findLink(n.validator)
		}
		if n.isCopy || !witness.hasReplacedDisk && r.durableHeights[index] >= height+2 && (isMember && hasSigned && !sim.mayOverlook(witness) || isPolling) {
			sim.reportViolation(ViolationRollback, "%s accepts a disk of height %d, although block %d was saved", n.name, height, r.savedHeight)
		}
	}
}
