package wallet

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
)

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
	// PhoneTime is the phone's wall clock at CreatedAt.
	PhoneTime time.Time `json:"phone_time,omitzero"`
	// Height is that of the newest block that the wallet knew at CreatedAt.
	Height uint64 `json:"height,omitempty"`
	// CodeDigest is set once the sale has taken a code. The sale then leaves the history with that code.
	CodeDigest string                  `json:"code_digest,omitempty"`
	IsClosed   bool                    `json:"closed,omitempty"`
	Accepted   *client.IncomingPayment `json:"accepted,omitempty"`
	// CodeIDs has the Carried.ID of each code that the sale took, except those discarded without an outcome. It
	// outlasts the codes, which are pruned one at a time.
	CodeIDs []string `json:"code_ids,omitempty"`
}

// hasAccepted reports whether the seller accepted the payment of code as an arrival of this sale.
func (r saleRecord) hasAccepted(code client.Carried) bool {
	return r.Accepted != nil && code.Matches(*r.Accepted)
}

// isPaymentListed reports whether the accepted payment is in incoming or carried. Without r it could pay another sale.
func (r saleRecord) isPaymentListed(incoming []client.IncomingPayment, carried []client.Carried) bool {
	isAccepted := func(payment client.IncomingPayment) bool {
		return r.Accepted != nil && payment.Index == r.Accepted.Index
	}
	return slices.ContainsFunc(incoming, isAccepted) || slices.ContainsFunc(carried, r.hasAccepted)
}

// mayClaimPaymentOf reports whether a code for r could be the payment that other has accepted.
func (r saleRecord) mayClaimPaymentOf(other saleRecord) bool {
	accepted := other.Accepted
	return accepted != nil && r.Height < accepted.Height && (r.Amount == 0 || r.Amount == accepted.Amount)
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
}

// IsWaitingForBuyer reports whether the sale has no payment, and is not closed.
func (s Sale) IsWaitingForBuyer() bool { return s.Carried == nil && s.Accepted == nil && !s.IsClosed }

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
		Height: max(health.Height, s.Client.GetBalance().Height),
	}
	incoming, carried := s.Client.ListIncoming(), s.Client.ListCarried()
	return s.buildSale(record), s.updateState(func(state *localState) {
		state.Sales = append(pruneSales(state.Sales, isOpen, incoming, carried), record)
	})
}

// pruneSales returns a copy of records without the oldest finished sales. A sale that has accepted a payment stays
// while that is listed, or while the code of another sale could turn out to be that payment.
func pruneSales(
	records []saleRecord, isOpen map[string]bool, incoming []client.IncomingPayment, carried []client.Carried,
) []saleRecord {
	excessCount, isExcess := len(records)-len(isOpen)-maxFinishedSales, make(map[string]bool)
	var kept []saleRecord
	for _, record := range records {
		if len(isExcess) < excessCount && !isOpen[record.ID] && !record.isPaymentListed(incoming, carried) {
			isExcess[record.ID] = true
		} else {
			kept = append(kept, record)
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(record saleRecord) bool {
		mayClaimPayment := func(other saleRecord) bool { return other.mayClaimPaymentOf(record) }
		return isExcess[record.ID] && !slices.ContainsFunc(kept, mayClaimPayment)
	})
}

func (s *Session) buildSale(record saleRecord) Sale {
	return Sale{
		ID: record.ID, requestID: record.ID, Amount: record.Amount, CreatedAt: record.CreatedAt,
		Request: Request{Recipient: s.Account, Amount: record.Amount, SaleID: record.ID}.Format(s.Currency),
	}
}

// ListSales returns the sales, oldest first, without those whose payment has left the history.
func (s *Session) ListSales() []Sale {
	records, carried := s.getState().Sales, s.Client.ListCarried()
	codesBySale := make(map[string][]client.Carried)
	for _, code := range carried {
		// A buyer's new code replaces their void one, and never their paid one.
		codes := codesBySale[code.SaleID]
		index := slices.IndexFunc(codes, func(earlier client.Carried) bool { return earlier.Sender == code.Sender })
		if index < 0 {
			codesBySale[code.SaleID] = append(codes, code)
		} else if codes[index].Status != client.StatusConfirmed {
			codes[index] = code
		}
	}
	untaken := s.listUntakenIncoming(records, carried)
	sales := []Sale{}
	for _, record := range records {
		sale, codes := s.buildSale(record), codesBySale[record.ID]
		sale.Accepted, sale.IsPaid = record.Accepted, record.Accepted != nil
		if len(codes) > 0 && record.Accepted == nil {
			sale.setCarried(codes[0], records)
			codes = codes[1:]
		}
		sale.IsClosed = record.IsClosed && sale.IsWaitingForBuyer()
		if sale.IsWaitingForBuyer() {
			sale.Arrivals = record.listArrivals(untaken)
		}
		if sale.Carried != nil || sale.Accepted != nil || record.CodeDigest == "" {
			sales = append(sales, sale)
		}
		for _, code := range codes {
			further := s.buildSale(record)
			further.ID += "-" + code.Sender.String()
			further.setCarried(code, records)
			sales = append(sales, further)
		}
	}
	return sales
}

// setCarried leaves the sale unpaid if one of records has accepted the payment of code.
func (s *Sale) setCarried(code client.Carried, records []saleRecord) {
	s.Carried, s.IsPaid = &code, code.Status == client.StatusConfirmed
	if s.IsPaid && slices.ContainsFunc(records, func(record saleRecord) bool { return record.hasAccepted(code) }) {
		s.IsPaid, s.Carried.AlreadyPaid = false, true
	}
}

// listUntakenIncoming returns the incoming payments that this wallet did not carry and that no sale has accepted.
func (s *Session) listUntakenIncoming(records []saleRecord, carried []client.Carried) []client.IncomingPayment {
	var untaken []client.IncomingPayment
	isAccepted := make(map[uint64]bool)
	for _, record := range records {
		if record.Accepted != nil {
			isAccepted[record.Accepted.Index] = true
		}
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

func (s *Session) updateSale(requestID string, update func(*saleRecord)) error {
	return s.updateState(func(state *localState) {
		index := slices.IndexFunc(state.Sales, func(record saleRecord) bool { return record.ID == requestID })
		if index >= 0 {
			state.Sales = slices.Clone(state.Sales)
			update(&state.Sales[index])
		}
	})
}

// CloseSale ends a sale that waits for its buyer. With a payer, it accepts that account's arrival as the sale's
// payment. A sale that is closed without one still takes a late code.
func (s *Session) CloseSale(id, payerText string) (Sale, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	sale, err := s.GetSale(id)
	if err != nil {
		return Sale{}, err
	}
	if !sale.IsWaitingForBuyer() {
		return Sale{}, NewError(KindSaleFinished, "error.sale_finished")
	}
	var accepted *client.IncomingPayment
	if payerText != "" {
		payer, err := ParseRequest(s.Currency, payerText)
		if err != nil {
			return Sale{}, err
		}
		index := slices.IndexFunc(sale.Arrivals, func(arrival Arrival) bool {
			return arrival.Sender.GetIndex() == payer.Recipient && sale.CanAccept(arrival)
		})
		if index < 0 {
			return Sale{}, NewError(KindNoArrival, "error.no_arrival")
		}
		accepted = &sale.Arrivals[index].IncomingPayment
	}
	err = s.updateSale(sale.ID, func(record *saleRecord) { record.IsClosed, record.Accepted = true, accepted })
	if err != nil {
		return Sale{}, err
	}
	return s.GetSale(sale.ID)
}

// DiscardCarried stops carrying a code. Its sale, if any, waits for a buyer again unless it has another code.
func (s *Session) DiscardCarried(id string) error {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	carried, err := s.Client.GetCarried(id)
	isOtherCode := func(other client.Carried) bool { return other.SaleID == carried.SaleID && other.ID != id }
	hasOtherCode := slices.ContainsFunc(s.Client.ListCarried(), isOtherCode)
	if err == nil && carried.SaleID != "" && !carried.Status.IsFinal() {
		err = s.updateSale(carried.SaleID, func(record *saleRecord) {
			record.CodeIDs = slices.DeleteFunc(slices.Clone(record.CodeIDs), func(other string) bool { return other == id })
			if !hasOtherCode && len(record.CodeIDs) == 0 { // A sale of an earlier release has no CodeIDs.
				record.CodeDigest = ""
			}
		})
	}
	if err != nil {
		return err
	}
	return s.Client.DiscardCarried(id)
}

// WatchSale asks for the incoming payments while sale is new and has no code, since its buyer may pay directly. It
// reports whether it still does.
func (s *Session) WatchSale(sale Sale) (bool, error) {
	health := s.Client.GetHealth()
	if !sale.IsWaitingForBuyer() || !health.Ready || health.NetworkTime.Sub(sale.CreatedAt) > saleWatchDuration {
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
