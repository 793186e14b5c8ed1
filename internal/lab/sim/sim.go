// Package sim runs the production replica, ledger and store on a simulated
// clock, network and disk. A seed determines the whole run: the validator set,
// the adversary, a fault phase, and a liveness phase without new faults.
//
//	scenario -> world (nodes, network, faults, workload, adversaries) -> checker -> Result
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
	ViolationLedger        ViolationKind = "ledger"         // the state differs from the reference model, or a transaction ran twice
	ViolationDirectory     ViolationKind = "directory"      // the adversary alone removed an honest validator from the live set
	ViolationDurability    ViolationKind = "durability"     // an intact disk lost or changed a block
	ViolationLiveness      ViolationKind = "liveness"       // the liveness phase did not complete
	ViolationRecoveryDelay ViolationKind = "recovery-delay" // the first block after healing was late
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
	// RecoveryDelay is the time from the end of the fault phase to the next new block.
	RecoveryDelay time.Duration
	// HasLastingFault reports that an adversary or disagreeing clocks remained in the liveness phase.
	HasLastingFault bool
}

// world is the state of one run.
type world struct {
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
}

const (
	// maxEventCount stops a run whose replicas exchange messages without end.
	maxEventCount = 5_000_000
	randomStream  = 0x73696d
)

// Run simulates seed and returns at the first violation or at the end of the liveness phase.
func Run(seed uint64, options Options) (result Result) {
	w := &world{options: options, random: rand.New(rand.NewPCG(seed, randomStream))}
	w.result = Result{Seed: seed, Counters: make(map[string]uint64)}
	defer func() {
		if cause := recover(); cause != nil {
			w.reportViolation(ViolationError, "panic: %v\n%s", cause, debug.Stack())
		}
		w.result.SimulatedTime = w.now
		result = w.result
	}()
	if err := w.initialize(); err != nil {
		w.reportViolation(ViolationError, "initialize: %v", err)
	}
	for !w.isFinished {
		if w.runNextEvent(); w.eventCount > maxEventCount {
			w.reportViolation(ViolationError, "more than %d events", maxEventCount)
		}
	}
	for _, n := range w.nodes {
		n.collectCounters()
	}
	return w.result
}

func (w *world) initialize() (err error) {
	if w.scenario, err = generateScenario(w.random); err != nil {
		return err
	}
	w.genesis = w.scenario.genesis
	w.network.world, w.workload.world, w.checker = w, w, newChecker(w)
	w.writeTrace("scenario: %v", w.scenario)
	for _, v := range w.scenario.validators {
		instanceCount := 1
		if v.behaviors&behaviorTwin != 0 {
			instanceCount = 2
		}
		for range instanceCount {
			if err := w.addNode(v); err != nil {
				return err
			}
		}
	}
	for _, n := range w.nodes {
		w.scheduleAfter(w.drawDuration(time.Second), n.start)
	}
	for range w.scenario.paymentCount {
		delay := w.drawDuration(w.scenario.faultDuration)
		for range w.scenario.burstSize {
			w.scheduleAfter(delay, w.workload.createPayment)
		}
	}
	w.scheduleEvery(resendInterval, w.workload.resendPayments)
	w.scheduleEvery(suspicionInterval, w.updateSuspects)
	w.scheduleEvery(resendInterval, w.submitRosterChange)
	w.scheduleEvery(resendInterval, w.announceMixKey)
	w.scheduleFaults()
	w.scheduleAfter(w.scenario.faultDuration, w.startLivenessPhase)
	return nil
}

func (w *world) reportViolation(kind ViolationKind, format string, arguments ...any) {
	if w.result.Violation == nil {
		w.result.Violation = &Violation{Kind: kind, Time: w.now, Message: fmt.Sprintf(format, arguments...)}
		w.writeTrace("violation: %v", w.result.Violation)
	}
	w.isFinished = true
}

func (w *world) writeTrace(format string, arguments ...any) {
	if w.options.Trace != nil {
		_, _ = fmt.Fprintf(w.options.Trace, "%10.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) countEvent(name string) { w.result.Counters[name]++ }

func (w *world) pickNode() *node { return w.nodes[w.random.IntN(len(w.nodes))] }

// drawDuration returns a uniformly random duration less than limit.
func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// drawScaledDuration returns a duration less than limit whose magnitude is random too.
func (w *world) drawScaledDuration(limit time.Duration) time.Duration {
	return w.drawDuration(limit >> w.random.IntN(10))
}
