package wallet

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
)

// A payment makes at most one sale paid, once. It can do so in two ways, and each record outlasts what depends on it:
//
//   - By its code, which names one sale. The client keeps that code until addSale has removed the sale. Until then
//     the code hides its payment from the arrivals, and afterwards Client.GetRemovedSaleHeight does.
//   - As an accepted arrival. localState.Accepted has it while any sale may take it, and no later sale may.

const (
	maxFinishedSales = 50
	maxOpenSales     = 1000
	// saleWatchDuration is how long an open sale on the screen keeps asking for incoming payments.
	saleWatchDuration = 10 * time.Minute
)

var errUnknownSale = NewError(KindUnknownSale, "error.unknown_sale")

type saleRecord struct {
	ID        string    `json:"id"`
	Amount    uint64    `json:"amount"`
	CreatedAt time.Time `json:"created_at"`
	// HasEntryTime is set if CreatedAt is from the entry's clock, and not from the phone's.
	HasEntryTime bool `json:"entry_time,omitempty"`
	// PhoneTime is the phone's wall clock at CreatedAt.
	PhoneTime time.Time `json:"phone_time,omitzero"`
	// Height is that of the newest block that the wallet knew at CreatedAt.
	Height   uint64                  `json:"height,omitempty"`
	IsClosed bool                    `json:"closed,omitempty"`
	Accepted *client.IncomingPayment `json:"accepted,omitempty"`
	// AcceptedForCodes holds the arrivals that replace failed codes, at most one for each buyer.
	AcceptedForCodes []client.IncomingPayment `json:"accepted_for_codes,omitempty"`
	// FurtherBuyers have sales of their own. None takes ID, even if the first buyer's code is discarded.
	FurtherBuyers []client.Account `json:"further_buyers,omitempty"`
	// CodeDigestV1 is for convertSalesV1.
	CodeDigestV1 string `json:"code_digest,omitempty"`
}

// mayTake reports whether payment can be an arrival of r, or the payment of one of its codes.
func (r saleRecord) mayTake(payment client.IncomingPayment) bool {
	return r.Height < payment.Height && (r.Amount == 0 || r.Amount == payment.Amount)
}

// Sale is a request of this wallet and the payment that answers it.
type Sale struct {
	// ID is that of the request. For a further buyer of the same request that buyer's account follows it.
	ID        string    `json:"id"`
	Amount    uint64    `json:"amount"`  // zero leaves it to the buyer
	Request   string    `json:"request"` // the text to show to the buyer
	CreatedAt time.Time `json:"created_at"`
	// IsPaid is set with a proof for a payment that names this sale, or with Accepted. One payment sets it on one sale.
	IsPaid  bool            `json:"paid"`
	Carried *client.Carried `json:"carried,omitempty"` // set once the buyer's code is scanned
	// Arrivals are the payments that no sale has taken and that may have come after this one began, newest first.
	// Nothing ties them to this sale, so only the seller can make one of them Accepted.
	Arrivals []Arrival               `json:"arrivals,omitempty"`
	Accepted *client.IncomingPayment `json:"accepted,omitempty"`
	IsClosed bool                    `json:"closed,omitempty"` // by the seller, without a payment
	// IsRescanned marks the result of Collect for a code that this wallet already knew to be paid.
	IsRescanned bool `json:"rescanned,omitempty"`

	requestID string
	phoneTime time.Time
}

// IsWaitingForBuyer reports whether the sale has no payment, and is not closed.
func (s Sale) IsWaitingForBuyer() bool { return s.Carried == nil && s.Accepted == nil && !s.IsClosed }

// hasFailedCode reports whether the sale's code moved no money. Its buyer may still pay the order directly.
func (s Sale) hasFailedCode() bool { return s.Carried != nil && hasFailed(*s.Carried) }

func hasFailed(code client.Carried) bool {
	return code.Status.IsFinal() && code.Status != client.StatusConfirmed
}

// IsOpen reports whether the sale has no outcome yet.
func (s Sale) IsOpen() bool {
	return s.IsWaitingForBuyer() || s.Carried != nil && !s.Carried.Status.IsFinal()
}

// GetPayer returns the account that pays the sale, or the zero Account.
func (s Sale) GetPayer() (payer client.Account) {
	if s.Carried != nil {
		return s.Carried.Sender
	}
	if s.Accepted != nil {
		return s.Accepted.Sender
	}
	return payer
}

// GetAmount returns what the buyer pays, or 0 if they have yet to choose.
func (s Sale) GetAmount() uint64 {
	if s.Carried != nil {
		return s.Carried.Amount
	}
	if s.Accepted != nil {
		return s.Accepted.Amount
	}
	return s.Amount
}

// CanAccept reports whether arrival has the sale's amount.
func (s Sale) CanAccept(arrival Arrival) bool {
	return s.Amount == 0 || s.Amount == arrival.Amount
}

// CreateSale stores a new sale. It needs no connection.
func (s *Session) CreateSale(value uint64) (Sale, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	isOpen := make(map[string]bool)
	for _, sale := range s.ListSales() {
		if sale.IsOpen() {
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
	health := s.Client.GetHealth()
	now := cmp.Or(health.NetworkTime, time.Now())
	record := saleRecord{
		ID: created.ID, Amount: value, CreatedAt: now.UTC(), PhoneTime: time.Now().UTC(),
		HasEntryTime: !health.NetworkTime.IsZero(), Height: max(health.Height, s.Client.GetBalance().Height),
	}
	if err := s.updateState(func(state *localState) { state.addSale(record, isOpen) }); err != nil {
		return Sale{}, err
	}
	return s.buildSale(record), s.discardOrphanedCodes()
}

// addSale also removes the oldest finished sales, and the accepted payments that no remaining sale may take.
func (l *localState) addSale(added saleRecord, isOpen map[string]bool) {
	excessCount := len(l.Sales) - len(isOpen) - maxFinishedSales
	var kept []saleRecord
	for _, record := range l.Sales {
		if excessCount > 0 && !isOpen[record.ID] {
			excessCount--
		} else {
			kept = append(kept, record)
		}
	}
	l.Sales = append(slices.Clip(kept), added)
	l.Accepted = slices.DeleteFunc(slices.Clone(l.Accepted), func(payment client.IncomingPayment) bool {
		return !slices.ContainsFunc(l.Sales, func(record saleRecord) bool { return record.mayTake(payment) })
	})
}

// discardOrphanedCodes discards the final codes of the sales that have left the history. It keeps as many paid
// codes as there are incoming payments in the history, because discarding one hides all earlier arrivals.
func (s *Session) discardOrphanedCodes() error {
	records, codes, keptCount := s.getState().Sales, s.Client.ListCarried(), 0
	slices.SortStableFunc(codes, func(a, b client.Carried) int { return b.Time.Compare(a.Time) })
	for _, code := range codes {
		if code.SaleID != "" && code.Status == client.StatusConfirmed && keptCount < s.historyLimit {
			keptCount++
			continue
		}
		isSaleOfCode := func(record saleRecord) bool { return record.ID == code.SaleID }
		if code.SaleID == "" || !code.Status.IsFinal() || slices.ContainsFunc(records, isSaleOfCode) {
			continue
		}
		if err := s.Client.DiscardCarried(code.ID); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) buildSale(record saleRecord) Sale {
	return Sale{
		ID: record.ID, requestID: record.ID, Amount: record.Amount, CreatedAt: record.CreatedAt,
		phoneTime: record.PhoneTime,
		Request:   Request{Recipient: s.Account, Amount: record.Amount, SaleID: record.ID}.Format(s.Currency),
	}
}

// ListSales returns the sales, oldest first.
func (s *Session) ListSales() []Sale {
	state, carried := s.getState(), s.Client.ListCarried()
	codesBySale := make(map[string][]client.Carried)
	for _, code := range carried {
		codes := codesBySale[code.SaleID]
		index := slices.IndexFunc(codes, func(earlier client.Carried) bool { return earlier.Sender == code.Sender })
		if index < 0 {
			codesBySale[code.SaleID] = append(codes, code)
		} else if replacesCode(code, codes[index], state.Accepted) {
			codes[index] = code
		}
	}
	untaken := s.listUntakenIncoming(state.Accepted, carried)
	sales := []Sale{}
	for _, record := range state.Sales {
		sale, codes := s.buildSale(record), codesBySale[record.ID]
		sale.Accepted, sale.IsPaid = record.Accepted, record.Accepted != nil
		mayBeFirst := func(code client.Carried) bool { return !slices.Contains(record.FurtherBuyers, code.Sender) }
		if index := slices.IndexFunc(codes, mayBeFirst); index >= 0 && record.Accepted == nil {
			sale.setCarried(codes[index], state.Accepted)
			codes = slices.Delete(codes, index, index+1)
		}
		sale.IsClosed = record.IsClosed && sale.IsWaitingForBuyer()
		arrivals := record.listArrivals(untaken, s.Network.GetTimeTolerance())
		if sale.IsWaitingForBuyer() {
			sale.Arrivals = arrivals
		}
		sale.replaceFailedCode(record, arrivals)
		sales = append(sales, sale)
		for _, code := range codes {
			further := s.buildSale(record)
			further.ID += "-" + code.Sender.String()
			further.setCarried(code, state.Accepted)
			further.replaceFailedCode(record, arrivals)
			if !further.hasFailedCode() || code.Sender != sale.GetPayer() {
				sales = append(sales, further)
			}
		}
	}
	return sales
}

// codeRank orders the codes of one buyer for one sale. The sale shows the highest, so it is paid if any code has paid
// it, and otherwise open while any can.
type codeRank int

const (
	rankFailed codeRank = iota
	rankSpent           // confirmed, but a sale has accepted its payment as an arrival
	rankOpen
	rankPaid
)

func rankCode(code client.Carried, accepted []client.IncomingPayment) codeRank {
	switch {
	case !code.Status.IsFinal():
		return rankOpen
	case hasFailed(code):
		return rankFailed
	case slices.ContainsFunc(accepted, code.Matches):
		return rankSpent
	}
	return rankPaid
}

// replacesCode reports whether a sale shows later in place of earlier, which has the same buyer. Of equal ranks it
// shows the newest code, but the oldest paid one.
func replacesCode(later, earlier client.Carried, accepted []client.IncomingPayment) bool {
	earlierRank := rankCode(earlier, accepted)
	return earlierRank != rankPaid && rankCode(later, accepted) >= earlierRank
}

// replaceFailedCode gives a sale with a failed code its buyer's accepted payment, or else that buyer's arrivals.
func (s *Sale) replaceFailedCode(record saleRecord, arrivals []Arrival) {
	if !s.hasFailedCode() {
		return
	}
	payer := s.GetPayer()
	for _, accepted := range record.AcceptedForCodes {
		if accepted.Sender == payer {
			s.Carried, s.Accepted, s.IsPaid = nil, &accepted, true
			return
		}
	}
	isFromOther := func(arrival Arrival) bool { return arrival.Sender != payer }
	s.Arrivals = slices.DeleteFunc(slices.Clone(arrivals), isFromOther)
}

// setCarried leaves the sale unpaid if the payment of code is among accepted.
func (s *Sale) setCarried(code client.Carried, accepted []client.IncomingPayment) {
	rank := rankCode(code, accepted)
	code.AlreadyPaid = code.AlreadyPaid || rank == rankSpent
	s.Carried, s.IsPaid = &code, rank == rankPaid
}

// listUntakenIncoming returns the incoming payments that this wallet did not carry and that no sale has accepted.
func (s *Session) listUntakenIncoming(
	accepted []client.IncomingPayment, carried []client.Carried,
) (untaken []client.IncomingPayment) {
	isAccepted := make(map[uint64]bool)
	for _, payment := range accepted {
		isAccepted[payment.Index] = true
	}
	removedHeight := s.Client.GetRemovedSaleHeight()
	for _, incoming := range s.Client.ListIncoming() {
		if isAccepted[incoming.Index] || incoming.Kind != client.IncomingTransfer || incoming.Height <= removedHeight {
			continue
		}
		isCarried := slices.ContainsFunc(carried, func(code client.Carried) bool {
			mayBePaid := code.Status == client.StatusConfirmed || !code.Status.IsFinal()
			return mayBePaid && code.Recipient.GetIndex() == s.Account && code.Matches(incoming)
		})
		if !isCarried {
			untaken = append(untaken, incoming)
		}
	}
	return untaken
}

// GetSale returns the sale with id. An empty id selects the newest.
func (s *Session) GetSale(id string) (Sale, error) {
	if records := s.getState().Sales; id == "" && len(records) > 0 {
		id = records[len(records)-1].ID
	}
	return s.findSale(func(sale Sale) bool { return sale.ID == id })
}

func (s *Session) findSale(matches func(Sale) bool) (Sale, error) {
	sales := s.ListSales()
	if index := slices.IndexFunc(sales, matches); index >= 0 {
		return sales[index], nil
	}
	return Sale{}, errUnknownSale
}

// CloseSale ends a sale that waits for its buyer. With a selector, it accepts an arrival as the sale's payment: that
// with this ID, or the only one from this account. A sale that is closed without one still takes a late code.
func (s *Session) CloseSale(id, selector string) (Sale, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	sale, err := s.GetSale(id)
	if err != nil {
		return Sale{}, err
	}
	if !sale.IsWaitingForBuyer() && (selector == "" || len(sale.Arrivals) == 0) {
		return Sale{}, NewError(KindSaleFinished, "error.sale_finished")
	}
	var accepted *client.IncomingPayment
	if selector != "" {
		accepted, err = s.selectArrival(sale, selector)
		if err != nil {
			return Sale{}, err
		}
	}
	err = s.updateState(func(state *localState) {
		index := slices.IndexFunc(state.Sales, func(record saleRecord) bool { return record.ID == sale.requestID })
		state.Sales = slices.Clone(state.Sales)
		if record := &state.Sales[index]; sale.hasFailedCode() {
			record.AcceptedForCodes = append(slices.Clip(record.AcceptedForCodes), *accepted)
		} else {
			record.IsClosed, record.Accepted = true, accepted
		}
		if accepted != nil {
			state.Accepted = append(slices.Clip(state.Accepted), *accepted)
		}
	})
	if err != nil {
		return Sale{}, err
	}
	return s.GetSale(sale.ID)
}

// DiscardCarried stops carrying a code. Its sale, if any, waits for a buyer again unless it has another code of the
// same buyer. A sale's code that has an outcome stays with the sale.
func (s *Session) DiscardCarried(id string) error {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	carried, err := s.Client.GetCarried(id)
	if err != nil {
		return err
	}
	if carried.SaleID != "" {
		return s.Client.DiscardOpenCarried(id)
	}
	return s.Client.DiscardCarried(id)
}

// addFurtherBuyer gives buyer a sale of their own if another account has answered requestID first.
func (s *Session) addFurtherBuyer(requestID string, buyer client.Account) error {
	first, err := s.GetSale(requestID)
	if payer := first.GetPayer(); err != nil || payer.IsZero() || payer == buyer {
		return err
	}
	return s.updateState(func(state *localState) {
		index := slices.IndexFunc(state.Sales, func(record saleRecord) bool { return record.ID == requestID })
		state.Sales = slices.Clone(state.Sales)
		if record := &state.Sales[index]; !slices.Contains(record.FurtherBuyers, buyer) {
			record.FurtherBuyers = append(slices.Clip(record.FurtherBuyers), buyer)
		}
	})
}

// WatchSale asks for the incoming payments while sale is new and has no usable code, since its buyer may pay directly.
// It reports whether it still does.
func (s *Session) WatchSale(sale Sale) (bool, error) {
	isUnpaid := sale.IsWaitingForBuyer() || sale.hasFailedCode()
	if !isUnpaid || !s.Client.GetHealth().Ready || time.Since(sale.phoneTime) > saleWatchDuration {
		return false, nil
	}
	return true, s.Client.RequestIncoming()
}

// RefreshAfterSales returns the total of the paid sales that are newer than the balance, and asks for a balance that
// includes them.
func (s *Session) RefreshAfterSales(sales []Sale) (total uint64, err error) {
	balance := s.Client.GetBalance()
	isStale := false
	for _, sale := range sales {
		if sale.IsPaid && sale.Carried != nil && sale.Carried.Time.After(balance.IncomingTime) {
			isStale = true
			if sale.Carried.Time.After(balance.Time) && !sale.Carried.AlreadyPaid {
				total += sale.Carried.Amount
			}
		}
	}
	if isStale && !balance.QueryPending && s.Client.GetHealth().Ready {
		err = s.Client.RequestIncoming()
	}
	return total, err
}
