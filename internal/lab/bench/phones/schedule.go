package phones

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	eventGoOffline
	eventCrash
	eventGoOnline
	eventRelaunch
	eventOffer
	eventQuery
)

type event struct {
	at   time.Duration // from the start of the load
	kind eventKind
	// subject is a phone's account for an outage or a query, and the index of the first row for an offer.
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
		// Every phone is online after the load, so that every payment can get its outcome.
		for start, end := range workload.DrawOfflinePeriods(s, account, w.plan.LoadDuration) {
			events = append(events, event{start, eventGoOffline, account}, event{end, eventGoOnline, account})
		}
		for _, at := range workload.DrawQueryTimes(s, account, w.plan.LoadDuration) {
			events = append(events, event{at, eventQuery, account})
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
		events = append(events, event{start, eventCrash, account})
		if fault.Duration > 0 {
			events = append(events, event{start + fault.Duration.Duration(), eventRelaunch, account})
		}
	}
	return events
}

// runEvents runs the events until ctx is done. It is open-loop: an event that is late runs at once,
// and its latency still counts from the scheduled time.
func (w *worker) runEvents(ctx context.Context, events []event, loadStart time.Time) (totals Totals, err error) {
	var startCPUTime time.Duration
	var startBytes uint64
	for _, e := range events {
		if err := w.waitForEvent(ctx, loadStart.Add(e.at)); err != nil || ctx.Err() != nil {
			return totals, err
		}
		totals.MaxLag = max(totals.MaxLag, time.Since(loadStart)-e.at)
		switch {
		case e.kind != eventMeasure:
			if err := w.applyEvent(e); err != nil {
				return totals, err
			}
		case e.at == 0:
			startBytes, startCPUTime = w.traffic.byteCount.Load(), process.ReadOwnUsage().CPUTime
			w.online.total, w.online.since = 0, time.Now()
		default:
			w.online.addPhones(0)
			totals.Bytes, totals.OnlineTime = w.traffic.byteCount.Load()-startBytes, w.online.total
			totals.CPUCores = float64(process.ReadOwnUsage().CPUTime-startCPUTime) / float64(e.at)
		}
	}
	return totals, w.waitForEvent(ctx, time.Now().Add(math.MaxInt64/2))
}

// waitForEvent returns receipts until deadline or until ctx is done.
func (w *worker) waitForEvent(ctx context.Context, deadline time.Time) error {
	if !time.Now().Before(deadline) {
		return nil
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return w.returnReceipts()
		case <-timer.C:
			return nil
		case <-w.outcomes.hasFinalCarried:
			if err := w.returnReceipts(); err != nil {
				return err
			}
		}
	}
}

func (w *worker) applyEvent(e event) error {
	if e.kind == eventOffer {
		w.outcomes.countOffer(e.subject)
		payment := w.outcomes.payments[e.subject]
		if payment.IsCarried {
			return w.offerCode(w.getPhone(int(payment.Sender)), e.subject)
		}
		return w.getPhone(int(payment.Sender)).offer(w.outcomes.buildOrder(e.subject))
	}
	p := w.getPhone(e.subject)
	switch e.kind {
	case eventQuery:
		if p.client == nil {
			return nil
		}
		return p.client.RequestBalance()
	case eventCrash:
		p.crashCount++
	case eventRelaunch:
		p.crashCount--
	default:
		p.isOffline = e.kind == eventGoOffline
	}
	return w.updatePhone(p)
}

// updatePhone opens or closes the phone's client as its state requires, and does what the phone had put off.
func (w *worker) updatePhone(p *phone) (err error) {
	switch isRunning := p.client != nil; {
	case isRunning && !p.shouldRun():
		w.online.addPhones(-1)
		err = p.close()
	case !isRunning && p.shouldRun():
		w.online.addPhones(1)
		err = p.open()
	}
	return errors.Join(err, w.acceptReceipts(p), w.releaseCodes(p))
}

// onlineMeter integrates the number of running phones over time.
type onlineMeter struct {
	phoneCount int
	since      time.Time
	total      time.Duration
}

func (m *onlineMeter) addPhones(count int) {
	now := time.Now()
	m.total += now.Sub(m.since) * time.Duration(m.phoneCount)
	m.phoneCount, m.since = m.phoneCount+count, now
}
