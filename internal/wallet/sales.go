package wallet

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
)

// A payment makes at most one sale paid, once. It can do so in two ways, and each record outlasts what depends on it:
//
//   - By its code, which names one sale. The code hides its payment from the arrivals, and localState.Spent does once
//     the code is discarded.
//   - As an accepted arrival. localState.Accepted has it while any sale may take it, and no later sale may.
//
// A request is one Sale for each account that answers it. Every code and every arrival of a request is listed by one.

const (
	maxFinishedSales = 50
	maxOpenSales     = 1000
	// maxListedArrivals bounds the arrivals of all sales in ListSales, apart from those that name their sale.
	maxListedArrivals = 10_000
	// saleWatchDuration is how long an open sale on the screen keeps asking for incoming payments.
	saleWatchDuration = 10 * time.Minute
)

var (
	errUnknownSale  = NewError(KindUnknownSale, "error.unknown_sale")
	errSaleFinished = NewError(KindSaleFinished, "error.sale_finished")
)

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
	// AcceptedForCodes holds the other accepted arrivals, at most one for each buyer.
	AcceptedForCodes []client.IncomingPayment `json:"accepted_for_codes,omitempty"`
	// FurtherBuyers have sales of their own. None takes ID, even if the first buyer's code is discarded.
	FurtherBuyers []client.Account `json:"further_buyers,omitempty"`
	// IsResumed is set if a later session than the sale's collected a code. That session may be of a restored backup,
	// whose original has seen the code paid.
	IsResumed bool `json:"resumed,omitempty"`
	// AcceptedCodeIDs holds the codes that had paid before their scan, and that the seller has accepted since.
	AcceptedCodeIDs []string `json:"accepted_codes,omitempty"`
	// CompletionNumber orders the finished sales. It is 0 until addSale has seen the sale finished.
	CompletionNumber uint64 `json:"completion,omitempty"`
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
	// OtherCodes are the buyer's other codes for this sale. A confirmed one has moved money too.
	OtherCodes []client.Carried `json:"other_codes,omitempty"`
	// ExcessPayments are the buyer's further payments of this paid sale that this wallet did not carry.
	ExcessPayments []client.IncomingPayment `json:"excess_payments,omitempty"`
	// Arrivals are the payments that no sale has taken and that may have come after this one began, newest first.
	// Only the seller can make one of them Accepted.
	Arrivals []Arrival `json:"arrivals,omitempty"`
	// OtherArrivals are the remaining payments that CloseSale can accept: those with Arrival.IsOld, those of a closed
	// sale, and those of further buyers.
	OtherArrivals []Arrival               `json:"other_arrivals,omitempty"`
	Accepted      *client.IncomingPayment `json:"accepted,omitempty"`
	// PaymentsOfOtherSales is set by PollSale only. The buyer at the till may have scanned an earlier request.
	PaymentsOfOtherSales []UnacceptedPayment `json:"payments_of_other_sales,omitempty"`
	IsClosed             bool                `json:"closed,omitempty"` // by the seller, without a payment
	// IsRescanned marks the result of Collect for a code that this wallet already knew to be paid.
	IsRescanned bool `json:"rescanned,omitempty"`
	// IsUndated marks a paid sale of an earlier session until the incoming payments show whether its code was paid
	// before the scan.
	IsUndated bool `json:"undated,omitempty"`

	requestID string
	phoneTime time.Time
}

// IsWaitingForBuyer reports whether the sale has no payment, and is not closed.
func (s Sale) IsWaitingForBuyer() bool { return s.Carried == nil && s.Accepted == nil && !s.IsClosed }

// WasPaidBeforeScan reports a paid sale whose goods the original of a restored backup may have given. CloseSale with
// the payer's account ends that.
func (s Sale) WasPaidBeforeScan() bool { return s.IsPaid && s.Carried != nil && s.Carried.AlreadyPaid }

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

// GetPaymentID returns the ID of the code or the arrival that the sale shows, or nothing.
func (s Sale) GetPaymentID() string {
	if s.Carried != nil {
		return s.Carried.ID
	}
	if s.Accepted != nil {
		return formatArrivalID(*s.Accepted)
	}
	return ""
}

// mayBePaid reports whether the sale is paid, or has a code that may pay it.
func (s Sale) mayBePaid() bool { return s.IsPaid || s.IsOpen() && s.Carried != nil }

// CanAccept reports whether arrival has the sale's amount.
func (s Sale) CanAccept(arrival Arrival) bool {
	return s.Amount == 0 || s.Amount == arrival.Amount
}

func (s *Session) buildSale(record saleRecord) Sale {
	return Sale{
		ID: record.ID, requestID: record.ID, Amount: record.Amount, CreatedAt: record.CreatedAt,
		phoneTime: record.PhoneTime,
		Request:   Request{Recipient: s.Account, Amount: record.Amount, SaleID: record.ID}.Format(s.Currency),
	}
}

// ListSales returns the sales, oldest first. They share maxListedArrivals, so only GetSale has every arrival of one.
func (s *Session) ListSales() []Sale {
	return s.listSales("", maxListedArrivals/max(len(s.getState().Sales), 1))
}

// listRequestSales returns the sales of the request with requestID, with all their arrivals.
func (s *Session) listRequestSales(requestID string) []Sale {
	if requestID == "" {
		return nil
	}
	return s.listSales(requestID, math.MaxInt)
}

// listSales returns the sales of the request with requestID, or of all if that is empty.
func (s *Session) listSales(requestID string, arrivalLimit int) []Sale {
	// Whatever hides a payment is read after it.
	readHeight, incoming := s.Client.GetBalance().IncomingHeight, s.Client.ListIncoming()
	codes, state := s.Client.ListCarried(), s.getState()
	untaken := state.listUntaken(incoming, codes)
	if requestID != "" {
		state.Sales = slices.DeleteFunc(slices.Clone(state.Sales), func(record saleRecord) bool { return record.ID != requestID })
	}
	return s.buildSales(state, codes, untaken, readHeight, arrivalLimit)
}

// buildSales does not call the client. readHeight is Balance.IncomingHeight.
func (s *Session) buildSales(
	state localState, codes []client.Carried, untaken []untakenPayment, readHeight uint64, arrivalLimit int,
) []Sale {
	codesBySale := make(map[string][]client.Carried)
	for _, code := range codes {
		codesBySale[code.SaleID] = append(codesBySale[code.SaleID], code)
	}
	sales := []Sale{}
	for _, record := range state.Sales {
		added := s.buildRequestSales(record, codesBySale[record.ID], state.Accepted)
		for _, arrival := range record.listArrivals(untaken, s.Network.GetTimeTolerance(), arrivalLimit) {
			assignArrival(added, arrival)
		}
		for _, sale := range added {
			if code := sale.Carried; sale.IsPaid && code != nil {
				// Whoever sent the code, only another copy of the wallet can have taken its payment before.
				mayBeTaken := record.IsResumed && !slices.Contains(record.AcceptedCodeIDs, code.ID)
				code.AlreadyPaid = code.AlreadyPaid && mayBeTaken
				sale.IsUndated = mayBeTaken && !code.AlreadyPaid && code.ProofHeight > readHeight
			}
			sales = append(sales, sale)
		}
	}
	return sales
}

// buildRequestSales returns the sale with the ID of record, followed by one for each further buyer.
func (s *Session) buildRequestSales(record saleRecord, codes []client.Carried, accepted []client.IncomingPayment) []Sale {
	sales := []Sale{s.buildSale(record)}
	sales[0].Accepted = record.Accepted
	getBuyersSale := func(buyer client.Account) *Sale {
		if payer := sales[0].GetPayer(); (payer.IsZero() || payer == buyer) && !slices.Contains(record.FurtherBuyers, buyer) {
			return &sales[0]
		}
		id := record.ID + "-" + buyer.String()
		index := slices.IndexFunc(sales, func(sale Sale) bool { return sale.ID == id })
		if index < 0 {
			index, sales = len(sales), append(sales, s.buildSale(record))
			sales[index].ID = id
		}
		return &sales[index]
	}
	for _, code := range codes {
		getBuyersSale(code.Sender).addCode(code, accepted)
	}
	for _, payment := range record.AcceptedForCodes {
		getBuyersSale(payment.Sender).Accepted = &payment
	}
	for index := range sales {
		if sale := &sales[index]; sale.Accepted != nil {
			if sale.Carried != nil {
				sale.OtherCodes = append(sale.OtherCodes, *sale.Carried)
			}
			sale.Carried, sale.IsPaid = nil, true
		}
	}
	sales[0].IsClosed = record.IsClosed && sales[0].IsWaitingForBuyer()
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

// addCode makes code, which is newer than the sale's other ones, either Carried or one of OtherCodes.
func (s *Sale) addCode(code client.Carried, accepted []client.IncomingPayment) {
	switch {
	case s.Carried == nil:
	case replacesCode(code, *s.Carried, accepted):
		s.OtherCodes = append(s.OtherCodes, *s.Carried)
	default:
		s.OtherCodes = append(s.OtherCodes, code)
		return
	}
	s.setCarried(code, accepted)
}

// setCarried leaves the sale unpaid if the payment of code is among accepted.
func (s *Sale) setCarried(code client.Carried, accepted []client.IncomingPayment) {
	rank := rankCode(code, accepted)
	code.AlreadyPaid = code.AlreadyPaid || rank == rankSpent
	s.Carried, s.IsPaid = &code, rank == rankPaid
}

// GetSale returns the sale with id. An empty id selects the newest.
func (s *Session) GetSale(id string) (Sale, error) {
	if records := s.getState().Sales; id == "" && len(records) > 0 {
		id = records[len(records)-1].ID
	}
	requestID, _, _ := strings.Cut(id, "-")
	return s.findSale(requestID, func(sale Sale) bool { return sale.ID == id })
}

// PollSale is GetSale for a caller that waits for the sale. It asks for the incoming payments while IsUndated is set,
// or its code is overdue, since they can prove that code paid.
func (s *Session) PollSale(id string) (Sale, error) {
	if err := s.checkFork(ActionGetSale); err != nil {
		return Sale{}, err
	}
	sale, err := s.GetSale(id)
	sale.PaymentsOfOtherSales = s.listPaymentsOfOtherSales(sale)
	isOverdue := sale.Carried != nil && sale.Carried.Status == client.StatusUnconfirmed
	if (sale.IsUndated || isOverdue) && s.Client.GetHealth().Ready {
		err = s.pollIncoming()
	}
	return sale, err
}

func (s *Session) findSale(requestID string, matches func(Sale) bool) (Sale, error) {
	sales := s.listRequestSales(requestID)
	if index := slices.IndexFunc(sales, matches); index >= 0 {
		return sales[index], nil
	}
	return Sale{}, errUnknownSale
}

// updateSale stores a change of the request with requestID, which then counts as the last to have finished.
func (s *Session) updateSale(requestID string, update func(*localState, *saleRecord)) error {
	return s.updateState(func(state *localState) {
		state.Sales = slices.Clone(state.Sales)
		record := &state.Sales[slices.IndexFunc(state.Sales, func(record saleRecord) bool { return record.ID == requestID })]
		record.CompletionNumber = 0
		update(state, record)
	})
}

func (r *saleRecord) addFurtherBuyer(buyer client.Account) {
	if !slices.Contains(r.FurtherBuyers, buyer) {
		r.FurtherBuyers = append(slices.Clip(r.FurtherBuyers), buyer)
	}
}

// CloseSale ends a sale that waits for its buyer. With a selector, it accepts an arrival instead: that with this ID, or
// the only one from this account. It then returns the sale that the arrival pays, which is a new one for a further buyer.
// Collect still takes a late code for a sale that is closed without a payment.
func (s *Session) CloseSale(id, selector string) (Sale, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	sale, err := s.GetSale(id)
	switch {
	case err != nil:
		return Sale{}, err
	case sale.WasPaidBeforeScan() && s.selectsAccount(selector, sale.GetPayer()):
		err := s.updateSale(sale.requestID, func(_ *localState, record *saleRecord) {
			record.AcceptedCodeIDs = append(slices.Clip(record.AcceptedCodeIDs), sale.Carried.ID)
		})
		if err != nil {
			return Sale{}, err
		}
		return s.GetSale(sale.ID)
	case selector != "":
		return s.acceptArrival(sale, selector)
	case !sale.IsWaitingForBuyer():
		return Sale{}, errSaleFinished
	}
	if err := s.updateSale(sale.requestID, func(_ *localState, record *saleRecord) { record.IsClosed = true }); err != nil {
		return Sale{}, err
	}
	return s.GetSale(sale.ID)
}

func (s *Session) selectsAccount(selector string, account client.Account) bool {
	selected, err := ParseRequest(s.Currency, selector)
	return err == nil && selected.Recipient == account.GetIndex()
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

// WatchSale asks for the incoming payments while sale is new, since any buyer who has scanned its request may pay
// directly. It pauses while a code is being sent, which needs the packets. It reports whether it watches.
func (s *Session) WatchSale(sale Sale) (bool, error) {
	isSending := sale.Carried != nil && sale.Carried.Status == client.StatusSent
	if isSending || !s.Client.GetHealth().Ready || time.Since(sale.phoneTime) > saleWatchDuration {
		return false, nil
	}
	return true, s.pollIncoming()
}

// pollIncoming asks for the incoming payments unless a query is in progress, so that every query ends.
func (s *Session) pollIncoming() error {
	if balance := s.Client.GetBalance(); balance.QueryPending && !balance.QueryDelayed {
		return nil
	}
	return s.Client.RequestIncoming()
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
	if isStale && s.Client.GetHealth().Ready {
		err = s.pollIncoming()
	}
	return total, err
}

func (s *Session) hasCodeQueue() bool {
	open := slices.DeleteFunc(s.Client.ListCarried(), func(code client.Carried) bool { return !isOpenCode(code) })
	return slices.ContainsFunc(open, func(code client.Carried) bool { return code.Sender != open[0].Sender })
}
