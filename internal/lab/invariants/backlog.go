package invariants

import (
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

const (
	// minFullness is the least mean size of blocks, as a share of their capacity, while transactions wait.
	minFullness = 0.8
	// backlogWindowBlocks is the number of blocks that are judged together. A phone resends within fewer.
	backlogWindowBlocks = 4
	// backlogGraceMs is the time after a fault in which mixes may still lose packets.
	backlogGraceMs = 20_000
	// Up to maxStragglerShare of the phones, and minStragglerCount, may wait because of their own link. Under
	// the Poisson schedule e^-4, or 1.8%, send no packet during a window.
	maxStragglerShare, maxPoissonStragglerShare = 0.01, 0.03
	minStragglerCount                           = 5
	// maxSenderRowsPerSlot is the most that one phone is certain to get into its packet.
	maxSenderRowsPerSlot = 50
)

// queuedPayment is a payment with the height at which it executed, or math.MaxUint64.
type queuedPayment struct {
	// phone sends the payment for the account sender. They differ if it is carried.
	phone, sender uint32
	offeredMs     int64
	height        uint64
}

// checkBacklog checks two rules on every run of consecutive blocks without a fault. While phones wait,
// blocks are full. While payments are overdue and the offered load is below capacity, the backlog shrinks.
func checkBacklog(r *evidence, report *Report) {
	if len(r.blocks) == 0 {
		report.addNotef("backlog: NOT CHECKED, since the record has no %s", record.BlocksFile)
		return
	}
	payments := r.listQueuedPayments()
	capacityBytes, capacityPayments := r.estimateCapacity()
	stragglerShare := maxStragglerShare
	if r.scenario.Schedule == "poisson" {
		stragglerShare = maxPoissonStragglerShare
	}
	stragglerLimit := max(minStragglerCount, int(stragglerShare*float64(r.scenario.Phones.Count)))
	var windowCount, waitingCount, drainingCount int
	lowestFullness := 1.0
	for index := 1; index+backlogWindowBlocks <= len(r.blocks); index++ {
		previous, window := r.blocks[index-1], r.blocks[index:index+backlogWindowBlocks]
		first, last := window[0], window[len(window)-1]
		if r.hasFault(previous.ProposedMs-backlogGraceMs, last.ProposedMs) {
			continue
		}
		windowCount++
		w := r.measureWindow(payments, previous, last)
		if w.unservedSenderCount > stragglerLimit {
			fullness := 0.0
			for _, block := range window {
				fullness += float64(block.BodyBytes) / capacityBytes / backlogWindowBlocks
			}
			if waitingCount, lowestFullness = waitingCount+1, min(lowestFullness, fullness); fullness < minFullness {
				report.addViolationf(RuleUnderfullBlock, "heights %d to %d are %.0f%% full while %d phones wait, expected at least %.0f%%",
					first.Height, last.Height, 100*fullness, w.unservedSenderCount, 100*minFullness)
			}
		}
		// An overdue backlog below one slot's payments is hidden by the variation of the arrivals.
		if w.overdueCount > max(w.offeredCount/backlogWindowBlocks, stragglerLimit) && float64(w.offeredCount) < minFullness*capacityPayments*backlogWindowBlocks {
			if drainingCount++; w.executedCount <= w.offeredCount {
				report.addViolationf(RuleGrowingBacklog, "heights %d to %d executed %d payments while %d were offered and %d were overdue, at a capacity of %.0f a block",
					first.Height, last.Height, w.executedCount, w.offeredCount, w.overdueCount, capacityPayments)
			}
		}
	}
	if windowCount == 0 {
		report.addNotef("backlog: NOT CHECKED, since no %d consecutive blocks were free of faults", backlogWindowBlocks)
		return
	}
	report.addNotef("backlog: of %d runs of %d blocks, phones waited in %d (at least %.0f%% full) and a backlog had to shrink in %d",
		windowCount, backlogWindowBlocks, waitingCount, 100*lowestFullness, drainingCount)
}

func (r *evidence) listQueuedPayments() []queuedPayment {
	heights := make(map[string]uint64, len(r.Ledger))
	for _, t := range r.Ledger {
		heights[t.ID] = t.Height
	}
	payments := make([]queuedPayment, len(r.Payments))
	for index, p := range r.Payments {
		payments[index] = queuedPayment{p.GetSendingPhone(), p.Sender, *cmp.Or(p.HandedMs, &p.OfferedMs), cmp.Or(heights[p.GetTransactionID()], math.MaxUint64)}
	}
	return payments
}

// estimateCapacity returns the size of a full block, and the number of single payments in one. Without
// max_block_bytes in the scenario the proposers' uplinks set the limit, and the largest block stands for it.
func (r *evidence) estimateCapacity() (byteCount, paymentCount float64) {
	largest := slices.MaxFunc(r.blocks, func(a, b record.Block) int { return a.BodyBytes - b.BodyBytes })
	byteCount = float64(max(largest.BodyBytes, 1))
	if limit, found := r.scenario.Parameters["max_block_bytes"].(int64); found {
		byteCount = float64(limit)
	}
	return byteCount, byteCount * float64(largest.TransactionCount) / float64(max(largest.BodyBytes, 1))
}

func (r *evidence) hasFault(startMs, endMs int64) bool {
	overlaps := func(o outage) bool { return o.StartMs <= endMs && startMs < o.EndMs }
	return slices.ContainsFunc(r.outages, overlaps) || slices.ContainsFunc(r.listPhoneCrashes(), func(c phoneCrash) bool { return overlaps(c.outage) })
}

// windowCounts describes the blocks after one block, up to and including another.
type windowCounts struct {
	// unservedSenderCount is the number of phones that had a payment a slot before the window and got nothing into it.
	unservedSenderCount int
	// overdueCount payments were two slots old and not executed at its start. It leaves out those of
	// a phone whose queue is longer than its own packets can hold in the window.
	overdueCount                int
	offeredCount, executedCount int
}

// measureWindow omits the payments that an offline period of their phone may have delayed.
func (r *evidence) measureWindow(payments []queuedPayment, previous, last record.Block) (w windowCounts) {
	waiting, served, overdue := map[uint32]bool{}, map[uint32]bool{}, map[uint32]int{}
	overdueSenders := map[uint32][]uint32{} // by phone
	for _, p := range payments {
		if p.height <= previous.Height || p.offeredMs > last.ProposedMs || r.mayBeOffline(p.phone, p.offeredMs, last.ProposedMs) {
			continue
		}
		if p.height <= last.Height {
			w.executedCount++
			served[p.phone] = true
		}
		// A payment needs up to a slot to reach a proposer.
		if p.offeredMs > previous.ProposedMs-slotMs && p.offeredMs <= last.ProposedMs-slotMs {
			w.offeredCount++
		}
		if p.offeredMs <= previous.ProposedMs-slotMs {
			waiting[p.phone] = true
		}
		if p.offeredMs <= previous.ProposedMs-2*slotMs {
			if overdue[p.phone]++; !slices.Contains(overdueSenders[p.phone], p.sender) {
				overdueSenders[p.phone] = append(overdueSenders[p.phone], p.sender)
			}
		}
	}
	for phone := range waiting {
		if !served[phone] {
			w.unservedSenderCount++
		}
		// A packet holds one account's transactions.
		if overdue[phone] <= backlogWindowBlocks*maxSenderRowsPerSlot && len(overdueSenders[phone]) <= backlogWindowBlocks {
			w.overdueCount += overdue[phone]
		}
	}
	return w
}
