package wallet

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
)

// maxRetainedArrivals bounds the incoming payments that one unpaid sale keeps beyond the client's history, among those
// that name it and again among those that name none.
const maxRetainedArrivals = 200

// loadSales completes the stored state once the client is open.
func (s *Session) loadSales() error {
	removedHeight := s.Client.GetRemovedSaleHeight()
	s.mutex.Lock()
	// The next updateState stores this, before any code is discarded.
	s.state.UntrackedHeight, s.loadedSales = cmp.Or(s.state.UntrackedHeight, &removedHeight), s.state.Sales
	s.mutex.Unlock()
	return s.convertSalesV1()
}

// CreateSale stores a new sale. It needs no connection.
func (s *Session) CreateSale(value uint64) (Sale, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	isOpen := make(map[string]bool)
	for _, sale := range s.listSales("", 0) {
		// Without its sale, a payment that names it would become an arrival of other sales.
		if sale.IsOpen() || len(ListUnacceptedPayments([]Sale{sale})) > 0 || slices.ContainsFunc(sale.Arrivals, sale.CanAccept) || slices.ContainsFunc(sale.OtherCodes, isOpenCode) {
			isOpen[sale.requestID] = true
		}
	}
	if len(isOpen) >= maxOpenSales {
		return Sale{}, NewError(KindTooManySales, "error.too_many_sales", maxOpenSales)
	}
	created, err := s.Client.NewSale(value)
	if err != nil {
		return Sale{}, err
	}
	health, balance := s.Client.GetHealth(), s.Client.GetBalance()
	incoming, codes := s.Client.ListIncoming(), s.Client.ListCarried()
	now := cmp.Or(health.NetworkTime, time.Now())
	record := saleRecord{
		ID: created.ID, Amount: value, CreatedAt: now.UTC(), PhoneTime: time.Now().UTC(),
		HasEntryTime: !health.NetworkTime.IsZero(), Height: max(health.Height, balance.Height),
	}
	for _, code := range codes {
		record.Height = max(record.Height, code.ProofHeight)
	}
	var orphans []client.Carried
	err = s.updateState(func(state *localState) {
		state.addSale(record, isOpen)
		orphans = state.listOrphanedCodes(codes, s.historyLimit)
		state.updateSpent(orphans, incoming, balance.IncomingHeight)
	})
	if err != nil {
		return Sale{}, err
	}
	for _, code := range orphans {
		if err := s.Client.DiscardCarried(code.ID); err != nil {
			return Sale{}, err
		}
	}
	return s.buildSale(record), nil
}

func isOpenCode(code client.Carried) bool { return !code.Status.IsFinal() }

// addSale also removes the sales that finished first, and the accepted payments that no remaining sale may take. It
// keeps each sale that has finished since the previous call, because the seller may not have seen its outcome.
func (l *localState) addSale(added saleRecord, isOpen map[string]bool) {
	l.Sales = slices.Clone(l.Sales)
	var removable []saleRecord
	nextNumber := uint64(1)
	for _, record := range l.Sales {
		if record.CompletionNumber != 0 && !isOpen[record.ID] {
			removable, nextNumber = append(removable, record), max(nextNumber, record.CompletionNumber+1)
		}
	}
	for index := range l.Sales {
		if record := &l.Sales[index]; record.CompletionNumber == 0 && !isOpen[record.ID] {
			record.CompletionNumber = nextNumber
		}
	}
	slices.SortStableFunc(removable, func(a, b saleRecord) int { return cmp.Compare(a.CompletionNumber, b.CompletionNumber) })
	excessCount := max(len(l.Sales)-len(isOpen)-maxFinishedSales, 0)
	for _, removed := range removable[:min(excessCount, len(removable))] {
		l.Sales = slices.DeleteFunc(l.Sales, func(record saleRecord) bool { return record.ID == removed.ID })
	}
	l.Sales = append(l.Sales, added)
	l.Accepted = slices.DeleteFunc(slices.Clone(l.Accepted), func(payment client.IncomingPayment) bool {
		return !l.mayTake(payment)
	})
}

func (l *localState) mayTake(payment client.IncomingPayment) bool {
	return slices.ContainsFunc(l.Sales, func(record saleRecord) bool { return record.mayTake(payment) })
}

// listOrphanedCodes returns the final codes of the sales that have left the history, except the latest keptCount paid
// ones, which a buyer may show again.
func (l *localState) listOrphanedCodes(codes []client.Carried, keptCount int) (orphans []client.Carried) {
	slices.SortStableFunc(codes, func(a, b client.Carried) int { return b.Time.Compare(a.Time) })
	for _, code := range codes {
		switch isSaleOfCode := func(record saleRecord) bool { return record.ID == code.SaleID }; {
		case code.SaleID == "" || isOpenCode(code):
		case code.Status == client.StatusConfirmed && keptCount > 0:
			keptCount--
		case !slices.ContainsFunc(l.Sales, isSaleOfCode):
			orphans = append(orphans, code)
		}
	}
	return orphans
}

// updateSpent adds the paid orphans to Spent, and removes the payments that cannot become arrivals any more. incoming is
// complete up to readHeight.
func (l *localState) updateSpent(orphans []client.Carried, incoming []client.IncomingPayment, readHeight uint64) {
	spent := slices.Clone(l.Spent)
	for _, code := range orphans {
		if code.Status == client.StatusConfirmed {
			spent = append(spent, client.Carried{
				Sender: code.Sender, Sequence: code.Sequence, Output: code.Output, ProofHeight: code.ProofHeight,
			})
		}
	}
	l.Spent = slices.DeleteFunc(spent, func(code client.Carried) bool {
		isPruned := code.ProofHeight <= readHeight && !slices.ContainsFunc(incoming, code.Matches)
		return isPruned || !l.mayTake(client.IncomingPayment{Height: code.ProofHeight, Amount: code.Amount})
	})
}

// getRetention is client.Config.GetRetention. Each unpaid sale keeps its earliest arrivals, whatever follows them.
func (s *Session) getRetention(codes []client.Carried) client.Retention {
	state, isUnpaid := s.getState(), make(map[string]bool)
	for _, sale := range s.buildSales(state, codes, nil, 0, 0) {
		isUnpaid[sale.requestID] = isUnpaid[sale.requestID] || !sale.IsPaid && !sale.IsClosed && !sale.phoneTime.IsZero()
	}
	unpaid := slices.DeleteFunc(slices.Clone(state.Sales), func(record saleRecord) bool { return !isUnpaid[record.ID] })
	if len(unpaid) == 0 {
		return client.Retention{}
	}
	oldest := slices.MinFunc(unpaid, func(a, b saleRecord) int { return cmp.Compare(a.Height, b.Height) })
	return client.Retention{Height: oldest.Height, Select: func(older []client.IncomingPayment) []client.IncomingPayment {
		untaken, isKept := state.listUntaken(older, codes), make(map[uint64]bool)
		for _, record := range unpaid {
			var keptCounts [2]int
			for _, payment := range slices.Backward(untaken) {
				if len(payment.saleIDs) > 0 && !slices.Contains(payment.saleIDs, record.ID) {
					continue
				}
				// Those that name the sale have a limit of their own, so that typed payments cannot displace them.
				if keptCount := &keptCounts[min(len(payment.saleIDs), 1)]; *keptCount < maxRetainedArrivals && record.mayTake(payment.IncomingPayment) {
					isKept[payment.Index], *keptCount = true, *keptCount+1
				}
			}
		}
		return slices.DeleteFunc(older, func(payment client.IncomingPayment) bool { return !isKept[payment.Index] })
	}}
}
