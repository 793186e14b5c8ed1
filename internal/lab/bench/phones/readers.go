package phones

import (
	"context"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

// reader is a phone that reads its incoming payments once, as a wallet does when it is opened.
type reader struct {
	seller
	reading record.Reading
	// isRequested is set from the request on, and knownHeight is that of the balance before it.
	isRequested bool
	knownHeight uint64
}

// watchReaders polls the worker's readers until ctx is done, and returns their readings and the payments that they have seen.
func (w *worker) watchReaders(ctx context.Context, loadStart time.Time) (readings []record.Reading, arrivals []Arrival) {
	s := w.plan.Scenario
	var readers []*reader
	for account := s.Phones.Count - s.Readers.Count; account < s.Phones.Count; account++ {
		if w.plan.GetWorker(uint32(account)) == w.index {
			reading := record.Reading{Account: uint32(account), RequestedMs: workload.DrawReadingTime(s, account).Milliseconds()}
			readers = append(readers, &reader{seller: seller{phone: w.getPhone(account), isSeen: map[uint64]bool{}}, reading: reading})
		}
	}
	ticker := time.NewTicker(sellerReadInterval)
	defer ticker.Stop()
	for open := slices.Clone(readers); len(open) > 0 && ctx.Err() == nil; <-ticker.C {
		open = slices.DeleteFunc(open, func(r *reader) bool {
			arrivals = r.advanceReading(arrivals, loadStart)
			return r.reading.CompleteMs != nil
		})
	}
	for _, r := range readers {
		readings = append(readings, r.reading)
	}
	return readings, arrivals
}

// advanceReading makes the request once it is due, notes its progress, and appends the new payments to arrivals.
func (r *reader) advanceReading(arrivals []Arrival, loadStart time.Time) []Arrival {
	nowMs := time.Since(loadStart).Milliseconds()
	if nowMs < r.reading.RequestedMs {
		return arrivals
	}
	running := r.getClient()
	if running == nil {
		return arrivals
	}
	balance := running.GetBalance()
	if !r.isRequested {
		r.isRequested, r.knownHeight = running.RequestIncoming() == nil, balance.Height
		return arrivals
	}
	arrivals = r.appendIncoming(arrivals, running, loadStart)
	noteFirstTime := func(timeMs **int64, isReached bool) {
		if isReached && *timeMs == nil {
			*timeMs = new(nowMs)
		}
	}
	noteFirstTime(&r.reading.BalanceMs, balance.Height > r.knownHeight)
	noteFirstTime(&r.reading.PaymentMs, len(r.isSeen) > 0)
	noteFirstTime(&r.reading.CompleteMs, !balance.QueryPending)
	return arrivals
}
