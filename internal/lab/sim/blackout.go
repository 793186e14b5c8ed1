package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// In a blackout every process of a network of 20 or more ends, at once or one by one while no link works, and some
// members stay down until the liveness phase. Either all disks are intact, and some operators approve a restart, or
// signers of the last blocks return to snapshots, on both sides of the share that a supermajority tolerates.

const (
	blackoutPeriod      = 80 // one seed in so many
	blackoutMemberCount = 20 // at least
	supermajorityWait   = time.Minute
	// maxResumptionDelay runs from the return of the power to the next block.
	maxResumptionDelay = 90 * time.Second

	blackoutBackupTime, blackoutTime, powerReturnTime = 8 * time.Second, 45 * time.Second, 55 * time.Second
)

// selectBlackout replaces the drawn scenario.
func (sim *simulation) selectBlackout() error {
	s := &scenario{
		incident: incidentBlackout, allocation: sim.scenario.allocation, faultDuration: powerReturnTime + maxResumptionDelay + time.Second,
		maxLatency: sim.scenario.maxLatency, maxRelaunchDelay: 5 * time.Second, paymentCount: 2, maxRowCount: 4, burstSize: 1,
	}
	maxStake := pickElement(sim.random, 1, 3)
	for range blackoutMemberCount + sim.random.IntN(3) {
		s.addValidator(1 + sim.random.IntN(maxStake))
	}
	sim.scenario, sim.result.HasLastingFault = s, true // The liveness phase may begin with the wait for a restart.
	if err := s.createGenesis(sim.random); err != nil {
		return err
	}
	if sim.hasOperators = sim.random.IntN(6) == 0; sim.hasOperators {
		s.assignBehaviors(sim.random)
	}
	return nil
}

func isBlackoutSeed(seed uint64) bool {
	return rand.New(rand.NewPCG(seed, blackoutStream)).IntN(blackoutPeriod) == 0
}

func (sim *simulation) scheduleBlackout() {
	sim.countEvent("incident: blackout")
	nodes := slices.Clone(sim.nodes)
	sim.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	absent := sim.takeStake(nodes, pickElement[uint64](sim.random, 10, 19, 19, 24, 24, 32))
	returning := nodes[len(absent):]
	unknownShare := pickElement(sim.random, 0, 0, 0.1, 0.5)
	for _, n := range nodes {
		n.hasUnknownIdentity = sim.random.Float64() < unknownShare
	}
	if !sim.hasOperators && sim.random.IntN(2) == 0 {
		sim.scheduleRollbacks(absent, returning)
	} else {
		sim.scheduleResumption(returning)
	}
	isShutdown := sim.random.IntN(2) == 0
	sim.scheduleAfter(blackoutTime, func() {
		sim.network.addFilter(powerReturnTime-blackoutTime, func(_, _ *node, _ protocol.Message) bool { return true })
		for index, n := range nodes {
			var stopDelay time.Duration
			startDelay := powerReturnTime - blackoutTime + sim.drawDuration(sim.scenario.maxRelaunchDelay)
			if isShutdown {
				stopDelay = sim.drawDuration((powerReturnTime - blackoutTime) / 2)
				startDelay = stopDelay + time.Second
			}
			if sim.scheduleAfter(stopDelay, func() { n.stop(true) }); index >= len(absent) {
				sim.scheduleAfter(startDelay, n.start)
			}
		}
	})
}

// takeStake returns the longest prefix of nodes that holds at most percent of the stake.
func (sim *simulation) takeStake(nodes []*node, percent uint64) []*node {
	var stake uint64
	for index, n := range nodes {
		if stake += n.validator.member.Stake; 100*stake > percent*sim.scenario.rosters[0].TotalStake() {
			return nodes[:index]
		}
	}
	return nodes
}

// sumOriginalStake returns the stake of the honest ones among nodes whose disks pass as originals.
func (sim *simulation) sumOriginalStake(nodes []*node) uint64 {
	return sim.scenario.sumStake(sim.scenario.rosters[0], func(v *validator) bool {
		return v.behaviors == 0 && slices.ContainsFunc(nodes, func(n *node) bool { return n.validator == v && !n.hasUnknownIdentity && !n.isCopy })
	})
}

// scheduleResumption has some operators approve, and requires a block if a supermajority returns.
func (sim *simulation) scheduleResumption(returning []*node) {
	for _, n := range sim.takeStake(returning, pickElement[uint64](sim.random, 0, 20, 40, 60)) {
		sim.scheduleAfter(powerReturnTime+10*time.Second+sim.drawDuration(supermajorityWait), func() { sim.approveRestart(n) })
	}
	if sim.hasOperators || 5*sim.sumOriginalStake(returning) <= 4*sim.scenario.rosters[0].TotalStake() {
		return
	}
	sim.scheduleAfter(powerReturnTime+maxResumptionDelay, func() {
		if sim.countEvent("blackout: supermajority returns"); sim.checker.lastBlockTime < powerReturnTime {
			sim.reportViolation(ViolationRecoveryDelay, "no block within %v of the return of four-fifths of the stake", maxResumptionDelay)
		}
	})
}

// scheduleRollbacks has under a third of the stake miss the last blocks, and restores most or all of their signers that return.
func (sim *simulation) scheduleRollbacks(absent, returning []*node) {
	lagging := sim.takeStake(returning, pickElement[uint64](sim.random, 20, 33, 33))
	restored := returning[len(lagging)+pickElement(sim.random, 0, 0, 0, 1):]
	copyShare := pickElement(sim.random, 0, 0, 0, 0.5)
	sim.scheduleAfter(blackoutBackupTime, func() {
		for _, n := range lagging {
			n.stop(true)
		}
		for _, n := range restored {
			taken := n.takeBackup()
			sim.scheduleAfter(powerReturnTime-blackoutBackupTime-time.Millisecond, func() {
				sim.installBackup(n, taken)
				n.isCopy = sim.random.Float64() < copyShare
			})
		}
	})
	if len(absent) > 0 && sim.random.IntN(3) == 0 {
		sim.scheduleAfter(powerReturnTime+sim.drawDuration(supermajorityWait-5*time.Second), absent[0].start)
	}
}

// mayOverlook reports whether a supermajority may rightly resume without the blocks of holder: that is down, the wait
// for it is over, originals with over 4/5 of the stake run, and disks that pass as originals were rolled back in over 7/15.
func (sim *simulation) mayOverlook(holder *node) bool {
	if sim.scenario.incident != incidentBlackout || holder.replica != nil || sim.now < powerReturnTime+supermajorityWait {
		return false
	}
	restored := slices.DeleteFunc(slices.Clone(sim.nodes), func(n *node) bool { return !n.hasReplacedDisk })
	running := slices.DeleteFunc(slices.Clone(sim.nodes), func(n *node) bool { return n.replica == nil })
	totalStake := sim.scenario.rosters[0].TotalStake()
	return 5*sim.sumOriginalStake(running) > 4*totalStake && 15*sim.sumOriginalStake(restored) > 7*totalStake
}
