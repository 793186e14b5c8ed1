package invariants

import (
	"cmp"
	"slices"
)

const (
	recoveryLimitMs = 15_000
	deadlineMs      = 60_000
	// haltGraceMs lets a block that was certified just before a halt reach the median validator.
	haltGraceMs = 3_000
)

// checkHalts checks the validators' side of promise 4: no block without a quorum, and one soon after every healing.
func checkHalts(r *evidence, report *Report) {
	if len(r.blockTimes) == 0 {
		report.addNotef("promise 4: halts NOT CHECKED, since the record has no timeline.jsonl")
		return
	}
	var haltCount int
	var recoveriesMs []int64
	for _, o := range r.outages {
		if o.Halts {
			haltCount++
			for _, block := range r.blockTimes {
				if o.StartMs+haltGraceMs < block.CommittedMs && block.CommittedMs < o.EndMs-clockToleranceMs {
					report.addViolationf(RuleBlockDuringHalt, "height %d was committed at %d ms, with no quorum from %d to %d ms", block.Height, block.CommittedMs, o.StartMs, o.EndMs)
				}
			}
		}
		if delayMs, isHealing := r.measureRecovery(o); isHealing {
			recoveriesMs = append(recoveriesMs, delayMs)
			if delayMs > recoveryLimitMs {
				report.addViolationf(RuleSlowRecovery, "no block for %d ms after the healing at %d ms, expected at most %d", delayMs, o.EndMs, recoveryLimitMs)
			}
		}
	}
	report.addNotef("promise 4: %d intervals without a quorum; first block after each healing, in ms: %v", haltCount, recoveriesMs)
}

// measureRecovery returns the time from the end of o to the next block, or to the end of the record if there
// is none. It returns false unless a quorum is certain to exist from then on, and was not before.
func (r *evidence) measureRecovery(o outage) (delayMs int64, isHealing bool) {
	isInterrupted := slices.ContainsFunc(r.outages, func(other outage) bool {
		return (other.Halts || other.MayHalt) && other.StartMs < o.EndMs+recoveryLimitMs && other.EndMs > o.EndMs
	})
	if !o.Halts && !o.MayHalt || o.EndMs == neverMs || isInterrupted {
		return 0, false
	}
	nextMs := r.computeEndMs()
	for _, block := range r.blockTimes {
		if block.CommittedMs >= o.EndMs {
			nextMs = min(nextMs, block.CommittedMs)
		}
	}
	return nextMs - o.EndMs, nextMs >= o.EndMs
}

// computeEndMs returns a time that the run is known to have reached.
func (r *evidence) computeEndMs() (endMs int64) {
	for _, block := range r.blockTimes {
		endMs = max(endMs, block.CommittedMs)
	}
	for _, p := range r.Payments {
		endMs = max(endMs, p.OfferedMs)
		for _, timeMs := range []*int64{p.FinalMs, p.UnconfirmedMs} {
			if timeMs != nil {
				endMs = max(endMs, *timeMs)
			}
		}
	}
	return endMs
}

// checkDeadlines checks the phones' side of promise 4: by the deadline a payment has an outcome or is reported
// as unconfirmed, and in the end it has an outcome.
func checkDeadlines(r *evidence, report *Report) {
	crashes := r.listPhoneCrashes()
	endMs, reportedCount, crashedSenders := r.computeEndMs(), 0, map[uint32]bool{}
	for _, p := range r.Payments {
		toldMs := endMs
		if p.FinalMs != nil {
			toldMs = *p.FinalMs
		} else {
			report.addViolationf(RuleNoOutcome, "%v has no outcome", p)
		}
		if p.UnconfirmedMs != nil {
			if reportedCount++; *p.UnconfirmedMs > toldMs {
				report.addViolationf(RuleFalseOutcome, "%v became unconfirmed at %d ms, after its outcome at %d ms", p, *p.UnconfirmedMs, toldMs)
			}
			toldMs = min(toldMs, *p.UnconfirmedMs)
		}
		// No client knows of a code while the benchmark holds it back.
		startMs := *cmp.Or(p.HandedMs, &p.OfferedMs)
		var offlinePeriods []outage
		if p.Carrier == nil { // A carrier stays online.
			offlinePeriods = r.offlinePeriods[p.Sender]
		}
		switch {
		case toldMs <= extendDeadline(startMs, offlinePeriods, nil)+clockToleranceMs:
		case toldMs <= extendDeadline(startMs, offlinePeriods, crashes)+clockToleranceMs:
			crashedSenders[p.GetSendingPhone()] = true
		default:
			report.addViolationf(RuleMissedDeadline, "%v had no status for %d ms, expected at most %d", p, toldMs-startMs, deadlineMs)
		}
	}
	crashCount := 0
	for _, crash := range crashes {
		crashCount += crash.phoneCount
	}
	if len(crashedSenders) > crashCount {
		report.addViolationf(RuleMissedDeadline, "%d phones missed a deadline around a crash, but only %d crashed", len(crashedSenders), crashCount)
	}
	report.addNotef("promise 4: %d payments were reported as unconfirmed; %d phones were late because of a crash", reportedCount, len(crashedSenders))
}

// extendDeadline returns the deadline of a payment whose phone was closed in offlinePeriods and hit by every crash.
// A phone trusts no wall clock, so the deadline starts again with the process.
func extendDeadline(offeredMs int64, offlinePeriods []outage, crashes []phoneCrash) int64 {
	closures := slices.Clone(offlinePeriods)
	for _, crash := range crashes {
		closures = append(closures, crash.outage)
	}
	slices.SortFunc(closures, func(a, b outage) int { return cmp.Compare(a.StartMs, b.StartMs) })
	extendedMs := offeredMs + deadlineMs
	for _, closure := range closures {
		if closure.StartMs <= extendedMs {
			extendedMs = max(extendedMs, closure.EndMs+deadlineMs)
		}
	}
	return extendedMs
}
