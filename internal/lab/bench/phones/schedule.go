package phones

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
	"github.com/bilvana/mixledger/internal/lab/process"
)

type eventKind uint8

// Events of one instant run in this order.
const (
	eventMeasure eventKind = iota
	eventBeginOutage
	eventEndOutage
	eventOffer
)

type event struct {
	at   time.Duration // from the start of the load
	kind eventKind
	// subject is a phone's account for an outage, and the index of the first row for an offer.
	subject int
}

// listEvents returns everything that the worker does after the start of the load, in order.
func (w *worker) listEvents() []event {
	s, payments := w.plan.Scenario, w.outcomes.payments
	limit := w.plan.LoadDuration + s.Drain.Duration()
	var events []event
	for index := 0; index < len(payments); index += int(payments[index].RowCount) {
		events = append(events, event{time.Duration(payments[index].OfferedMs) * time.Millisecond, eventOffer, index})
	}
	for at := time.Duration(0); at <= limit; at += w.genesis.Parameters.BlockInterval {
		events = append(events, event{at: at, kind: eventMeasure})
	}
	for account := w.index; account < s.Phones.Count; account += w.plan.WorkerCount {
		for start, end := range workload.DrawOfflinePeriods(s, account, limit) {
			events = append(events, event{start, eventBeginOutage, account}, event{end, eventEndOutage, account})
		}
	}
	for i := range s.Faults {
		events = w.appendCrashes(events, i)
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.kind, b.kind)) })
	return events
}

func (w *worker) appendCrashes(events []event, faultIndex int) []event {
	fault := w.plan.Scenario.Faults[faultIndex]
	if fault.Action != scenario.ActionCrashPhones {
		return events
	}
	for rank, account := range workload.DrawFaultTargets(w.plan.Scenario, faultIndex, workload.NoProposer) {
		if w.plan.GetWorker(uint32(account)) != w.index {
			continue
		}
		start := fault.ComputeStart(rank)
		events = append(events, event{start, eventBeginOutage, account})
		if fault.Duration > 0 {
			events = append(events, event{start + fault.Duration.Duration(), eventEndOutage, account})
		}
	}
	return events
}

// runEvents runs the events until ctx is done. It is open-loop: an event that is late runs at once,
// and its latency still counts from the scheduled time.
func (w *worker) runEvents(ctx context.Context, events []event, loadStart time.Time) (totals Totals, err error) {
	var previous, onlineTime, startCPUTime time.Duration
	var startBytes uint64
	for _, e := range events {
		if !process.SleepUntil(ctx, loadStart.Add(e.at)) {
			break
		}
		onlineTime += (e.at - previous) * time.Duration(w.onlineCount)
		previous, totals.MaxLag = e.at, max(totals.MaxLag, time.Since(loadStart)-e.at)
		switch {
		case e.kind != eventMeasure:
			if err := w.applyEvent(e); err != nil {
				return totals, err
			}
		case e.at == 0:
			startBytes, startCPUTime = w.traffic.byteCount.Load(), process.ReadOwnUsage().CPUTime
		default:
			totals.Bytes, totals.OnlineTime = w.traffic.byteCount.Load()-startBytes, onlineTime
			totals.CPUCores = float64(process.ReadOwnUsage().CPUTime-startCPUTime) / float64(e.at)
		}
	}
	<-ctx.Done()
	return totals, nil
}

func (w *worker) applyEvent(e event) error {
	if e.kind == eventOffer {
		w.outcomes.countOffer(e.subject)
		return w.getPhone(int(w.outcomes.payments[e.subject].Sender)).offer(w.outcomes.buildOrder(e.subject))
	}
	p := w.getPhone(e.subject)
	if e.kind == eventBeginOutage {
		if p.outageCount == 0 {
			w.onlineCount--
		}
		return p.beginOutage()
	}
	if p.outageCount == 1 {
		w.onlineCount++
	}
	return p.endOutage()
}
