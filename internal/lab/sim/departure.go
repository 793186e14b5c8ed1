package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// In a departure, members with under a third of the stake and some candidates stop for good, and other candidates lose
// their disks, after a proposal's approval and before it may apply.
// Blocks would continue without the change, so they must continue. One proposer skips every check.

const (
	departurePeriod = 16 // one seed in so many
	// A failure takes departureDetectionTime to be noticed. One that is later is like a failure after the change.
	departureDetectionTime = 5 * time.Second
	// departureBlockCount blocks must follow the fault phase.
	departureBlockCount = 4

	eventDeparture, eventChangeWaits = "incident: departure after an approval", "proposals: runs in which a change waits for good"
)

func isDepartureSeed(seed uint64) bool {
	return rand.New(rand.NewPCG(seed, departureStream)).IntN(departurePeriod) == 0
}

// selectDeparture replaces the drawn scenario.
func (sim *simulation) selectDeparture() error {
	s := &scenario{
		incident: incidentDeparture, allocation: sim.scenario.allocation, faultDuration: 200 * time.Second,
		maxLatency: sim.scenario.maxLatency, paymentCount: 2, maxRowCount: 4, burstSize: 1,
	}
	maxStake := pickElement(sim.random, 1, 1, 3)
	for range pickElement(sim.random, 3, 4, 4, 5, 7, 7, 10) {
		s.addValidator(1 + sim.random.IntN(maxStake))
	}
	sim.scenario, sim.changesHeldUntil, sim.result.HasLastingFault = s, s.faultDuration, true
	err := s.createGenesis(sim.random)
	if err == nil && sim.random.IntN(4) == 0 {
		var growth chain.RosterChange
		for range 2 + sim.random.IntN(7) {
			growth.Upsert = append(growth.Upsert, s.addValidator(1+sim.random.IntN(maxStake)).member)
		}
		err = s.appendChange(growth)
	}
	for count := 1 + sim.random.IntN(2); err == nil && len(s.changes) < count; {
		err = s.addRosterChange(sim.random, maxStake)
	}
	return err
}

// scheduleDeparture waits for an approved proposal.
func (sim *simulation) scheduleDeparture() {
	directory := sim.checker.getLatestBlock().directory
	isApproved := func(open chain.OpenProposal) bool { return hasQuorumStake(directory.Roster, open.Approvers) }
	if !slices.ContainsFunc(directory.Governance.Proposals, isApproved) {
		if sim.now < sim.scenario.faultDuration/2 {
			sim.scheduleAfter(time.Second, sim.scheduleDeparture)
		}
		return
	}
	sim.countEvent(eventDeparture)
	var departedStake uint64
	for _, index := range sim.random.Perm(len(sim.nodes)) {
		n := sim.nodes[index]
		if _, isMember := directory.Roster.FindVoteKey(n.validator.member.VoteKey); !isMember {
			if n.isStoppedForGood = sim.random.IntN(4) == 0; !n.isStoppedForGood && sim.random.IntN(4) == 0 {
				n.stop(true)
				n.disk = vfs.NewMemory()
				n.start()
			}
		} else if stake := n.validator.member.Stake; 3*(departedStake+stake) < directory.Roster.TotalStake() && sim.random.IntN(4) > 0 {
			n.isStoppedForGood, departedStake = true, departedStake+stake
		}
		if n.isStoppedForGood {
			n.stop(true)
		}
	}
	sim.changesHeldUntil = sim.now + departureDetectionTime + sim.drawScaledDuration(30*time.Second)
	if n := sim.pickNode(); sim.scenario.isWithinFaultBudget(func(v *validator) bool { return v == n.validator }) {
		n.isRecklessProposer = true
	}
}
