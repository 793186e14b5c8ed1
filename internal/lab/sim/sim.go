// Package sim runs the production replica, ledger and store on a simulated
// clock, network and disk. A seed determines the whole run: the validator set,
// the adversary, a fault phase, and a liveness phase without new faults.
//
//	scenario -> simulation (nodes, network, faults, workload, adversaries) -> checker -> Result
//
// docs/simulation.md lists the faults and the checked properties.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// ViolationKind names the property that a run violated.
type ViolationKind string

// The checked properties.
const (
	ViolationFork          ViolationKind = "fork"           // two blocks committed at one height
	ViolationQuorum        ViolationKind = "quorum"         // a commit without a valid certificate of more than 2/3 of stake
	ViolationDoubleSign    ViolationKind = "double-sign"    // an honest validator sent conflicting votes
	ViolationLock          ViolationKind = "lock"           // an honest validator prevoted against its lock
	ViolationStaleVote     ViolationKind = "stale-vote"     // a vote at a height that the validator's disk has forgotten
	ViolationRollback      ViolationKind = "rollback"       // a restored disk was accepted although its validator could have known better
	ViolationRestart       ViolationKind = "restart"        // a restart block, although no operator's approval is in force
	ViolationLedger        ViolationKind = "ledger"         // the state differs from the reference model, or a transaction ran twice
	ViolationDirectory     ViolationKind = "directory"      // the adversary alone removed an honest validator from the live set
	ViolationProposal      ViolationKind = "proposal"       // a roster change without its approvals, or a replayed motion
	ViolationDurability    ViolationKind = "durability"     // an intact disk lost or changed a block
	ViolationLiveness      ViolationKind = "liveness"       // the liveness phase did not complete
	ViolationRecoveryDelay ViolationKind = "recovery-delay" // the first block after healing was late
	ViolationBacklog       ViolationKind = "backlog"        // a block left executable payments out although it had room, or a backlog grew
	ViolationError         ViolationKind = "error"          // a panic, a busy loop, or an error without an injected cause
)

// Violation describes the first violated property of a run.
type Violation struct {
	Kind    ViolationKind
	Time    time.Duration
	Message string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Kind, v.Time, v.Message) }

// Options adjusts a run without changing its events.
type Options struct {
	// Trace receives one line per fault, message and commit. It may be nil.
	Trace io.Writer
	// ForksOnly disables the checks of single votes, which otherwise stop a run
	// before a faulty vote can lead to a fork. It measures what those checks gain
	// (journal/simulator.md).
	ForksOnly bool
	// StallsOnly skips the seeds whose run has no stalls, and so no restarts.
	StallsOnly bool
	// WipesAfterRestart gives every seed the schedule of restartwipe.go.
	WipesAfterRestart bool
	// Blackouts gives every seed a schedule of blackout.go.
	Blackouts bool
	// Departures gives every seed a schedule of departure.go.
	Departures bool

	// These are for tests, and do change the events. drawsNoIncident keeps a seed's independent faults, and needsIncident
	// skips the seeds without one. script may modify the scenario and schedule events.
	drawsNoIncident, needsIncident bool
	script                         func(*simulation)
}

// Result summarises one run.
type Result struct {
	Seed      uint64
	Violation *Violation // nil if every property held
	// Fingerprint hashes every message and its time. Equal seeds give equal fingerprints.
	Fingerprint uint64
	// Counters holds the injected faults and the replicas' slow paths, by name.
	Counters      map[string]uint64
	SimulatedTime time.Duration
	// RecoveryDelay is the time from the end of the fault phase to the next new block, or 0 if none is required.
	RecoveryDelay time.Duration
	// HasLastingFault reports that an adversary or disagreeing clocks remained in the liveness phase.
	HasLastingFault bool
}

// simulation is the state of one run.
type simulation struct {
	scheduler
	options  Options
	random   *rand.Rand
	scenario *scenario
	genesis  *chain.Genesis
	nodes    []*node
	network  network
	workload workload
	checker  *checker
	result   Result
	// healedAt is zero during the fault phase.
	healedAt   time.Duration
	isFinished bool
	// mayHalt means that stale and Byzantine validators have together held a third of stake, or that a restart has
	// been approved. Liveness then needs operators.
	mayHalt bool
	// hasOperators means that operators approve a restart if the chain halts in the liveness phase.
	hasOperators bool
	// hasApprovals means that an operator has approved a restart, and that it has not been abandoned.
	hasApprovals bool
	// hasUndetectedRollback means that a validator has accepted a restored disk, or its operator has approved a restart on one.
	hasUndetectedRollback bool
	// exceedsFaultBudget means that such validators and the Byzantine ones hold a third of the stake at some height.
	exceedsFaultBudget bool
	// exposedHeights holds the blocks that have lost more copies than they tolerate, and lostHeights those of them that
	// no honest member held after the latest replaced disk or roster change.
	exposedHeights, lostHeights []uint64
	// shiftHeight is the height of the chain at the last quorum shift.
	shiftHeight uint64
	// revealedHeight is the highest block that behaviorEcho serves.
	revealedHeight uint64
	// signedMotions holds every motion so far, for replays.
	signedMotions []chain.Motion
	pendingMoves  []pendingMove
	// changesHeldUntil is when the honest nodes' checks of proposals first pass.
	changesHeldUntil time.Duration
	// healedHeight is the height of the chain at healedAt.
	healedHeight uint64
	// afterNewBlock is a fault that waits for the first commit of a height.
	afterNewBlock func()
	// afterLock is a fault for the next honest node that precommits a block, and afterRestart for the next one that
	// votes just above a restart block.
	afterLock, afterRestart func(*node)
}

const (
	// maxEventCount stops a run whose replicas exchange messages without end.
	maxEventCount   = 5_000_000
	randomStream    = 0x73696d
	incidentStream  = randomStream + 1
	blackoutStream  = randomStream + 2
	departureStream = randomStream + 3
)

// Run simulates seed and returns at the first violation or at the end of the liveness phase.
func Run(seed uint64, options Options) (result Result) {
	sim := &simulation{options: options, random: rand.New(rand.NewPCG(seed, randomStream))}
	sim.result = Result{Seed: seed, Counters: make(map[string]uint64)}
	defer func() {
		if cause := recover(); cause != nil {
			sim.reportViolation(ViolationError, "panic: %v\n%s", cause, debug.Stack())
		}
		sim.result.SimulatedTime = sim.now
		if sim.mayHalt {
			sim.result.RecoveryDelay = 0
		}
		result = sim.result
	}()
	if err := sim.initialize(); err != nil {
		sim.reportViolation(ViolationError, "initialize: %v", err)
	}
	for !sim.isFinished {
		if sim.runNextEvent(); sim.eventCount > maxEventCount {
			sim.reportViolation(ViolationError, "more than %d events", maxEventCount)
		}
	}
	for _, n := range sim.nodes {
		n.collectCounters()
	}
	sim.excuseViolation()
	return sim.result
}

func (sim *simulation) initialize() (err error) {
	var incidentRandom *rand.Rand
	if !sim.options.drawsNoIncident {
		incidentRandom = rand.New(rand.NewPCG(sim.result.Seed, incidentStream))
	}
	if sim.scenario, err = generateScenario(sim.random, incidentRandom); err != nil {
		return err
	}
	switch isDrawn := incidentRandom != nil && !sim.options.Departures; {
	case sim.options.WipesAfterRestart:
		err = sim.selectWipeAfterRestart()
	case sim.options.Blackouts || isDrawn && isBlackoutSeed(sim.result.Seed):
		err = sim.selectBlackout()
	case sim.options.Departures || isDrawn && isDepartureSeed(sim.result.Seed):
		err = sim.selectDeparture()
	}
	if err != nil {
		return err
	}
	if sim.options.script != nil {
		sim.options.script(sim)
	}
	if sim.options.StallsOnly && !sim.scenario.hasStalls || sim.options.needsIncident && sim.scenario.incident == incidentNone {
		sim.countEvent("runs skipped")
		sim.isFinished = true
		return nil
	}
	sim.genesis = sim.scenario.genesis
	sim.network.simulation, sim.workload.simulation, sim.checker = sim, sim, newChecker(sim)
	sim.writeTrace("scenario: %v", sim.scenario)
	for _, v := range sim.scenario.validators {
		instanceCount := 1
		if v.behaviors&behaviorTwin != 0 {
			instanceCount = 2
		}
		for range instanceCount {
			if err := sim.addNode(v); err != nil {
				return err
			}
		}
	}
	for _, n := range sim.nodes {
		sim.scheduleAfter(sim.drawDuration(time.Second), n.start)
	}
	sim.workload.schedulePayments()
	sim.scheduleEvery(suspicionInterval, sim.updateSuspects)
	sim.scheduleEvery(lookupInterval, sim.lookUpTransitions)
	if !sim.usesProposals() {
		sim.scheduleEvery(resendInterval/2, sim.submitRosterChange)
	}
	sim.scheduleEvery(resendInterval, sim.announceMixKey)
	if sim.usesProposals() {
		sim.scheduleEvery(motionInterval, sim.submitMotions)
		sim.scheduleEvery(changeCheckInterval, sim.checkChanges)
	}
	sim.scheduleFaults()
	sim.scheduleIncident()
	sim.scheduleAfter(sim.scenario.faultDuration, sim.startLivenessPhase)
	return nil
}

func (sim *simulation) reportViolation(kind ViolationKind, format string, arguments ...any) {
	if sim.result.Violation == nil {
		sim.result.Violation = &Violation{Kind: kind, Time: sim.now, Message: fmt.Sprintf(format, arguments...)}
		sim.writeTrace("violation: %v", sim.result.Violation)
	}
	sim.isFinished = true
}

func (sim *simulation) writeTrace(format string, arguments ...any) {
	if sim.options.Trace != nil {
		_, _ = fmt.Fprintf(sim.options.Trace, "%10.4f %s\n", sim.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (sim *simulation) countEvent(name string) { sim.result.Counters[name]++ }

func (sim *simulation) pickNode() *node { return sim.nodes[sim.random.IntN(len(sim.nodes))] }

// drawDuration returns a uniformly random duration less than limit.
func (sim *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(sim.random.Int64N(int64(limit)))
}

// drawScaledDuration returns a duration less than limit whose magnitude is random too.
func (sim *simulation) drawScaledDuration(limit time.Duration) time.Duration {
	return sim.drawDuration(limit >> sim.random.IntN(10))
}
