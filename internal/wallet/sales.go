package wallet

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
)

const (
	maxSales = 50
	// saleWatchDuration is how long an open sale on the screen keeps asking for incoming payments.
	saleWatchDuration = 10 * time.Minute
)

var (
	errUnknownSale = WithKind(KindUnknownSale, errors.New("this wallet has no such sale; start a new one"))
	errSaleClosed  = WithKind(KindSaleClosed, errors.New("this sale already has another payment code; start a new sale"))
)

type saleRecord struct {
	ID         string    `json:"id"`
	Amount     uint64    `json:"amount"`
	CreatedAt  time.Time `json:"created_at"`
	CodeDigest string    `json:"code_digest,omitempty"` // of the one code that the sale has taken
}

// Sale is a request of this wallet and the payment that answers it.
type Sale struct {
	ID        string    `json:"id"`
	Amount    uint64    `json:"amount"`  // zero leaves it to the buyer
	Request   string    `json:"request"` // the text to show to the buyer
	CreatedAt time.Time `json:"created_at"`
	// IsPaid is set only with a proof for a payment that names this sale.
	IsPaid  bool            `json:"paid"`
	Carried *client.Carried `json:"carried,omitempty"` // set once the buyer's code is scanned
}

// CreateSale stores a new sale. It needs no connection.
func (s *Session) CreateSale(value uint64) (Sale, error) {
	created, err := s.Client.NewSale(value)
	if err != nil {
		return Sale{}, err
	}
	record := saleRecord{ID: created.ID, Amount: value, CreatedAt: cmp.Or(s.Client.GetHealth().NetworkTime, time.Now()).UTC()}
	return s.buildSale(record, nil), s.updateState(func(state *localState) { state.Sales = appendBounded(state.Sales, record, maxSales) })
}

func (s *Session) buildSale(record saleRecord, carried []client.Carried) Sale {
	sale := Sale{
		ID: record.ID, Amount: record.Amount, CreatedAt: record.CreatedAt,
		Request: Request{Recipient: s.Account, Amount: record.Amount, SaleID: record.ID}.Format(s.Currency),
	}
	if index := slices.IndexFunc(carried, func(entry client.Carried) bool { return entry.SaleID == record.ID }); index >= 0 {
		sale.Carried, sale.IsPaid = &carried[index], carried[index].Status == client.StatusConfirmed
	}
	return sale
}

// ListSales returns the sales, oldest first, without those whose payment has left the history.
func (s *Session) ListSales() []Sale {
	records := s.getState().Sales
	carried, sales := s.Client.ListCarried(), []Sale{}
	for _, record := range records {
		if sale := s.buildSale(record, carried); sale.Carried != nil || record.CodeDigest == "" {
			sales = append(sales, sale)
		}
	}
	return sales
}

// GetSale returns the sale with id. An empty id selects the newest.
func (s *Session) GetSale(id string) (Sale, error) {
	if records := s.getState().Sales; id == "" && len(records) > 0 {
		id = records[len(records)-1].ID
	}
	for _, sale := range s.ListSales() {
		if sale.ID == id {
			return sale, nil
		}
	}
	return Sale{}, errUnknownSale
}

// Collect carries the payment code in text if it answers the sale with id, and fails otherwise. A sale takes one code.
func (s *Session) Collect(id, text string) (Sale, error) {
	kind, code, err := FindCode(text)
	if err == nil && kind != CodePayment {
		err = WithKind(KindInvalidCode, errors.New("this is not a buyer's payment code; the buyer scans your request, confirms, and then shows one"))
	}
	if err != nil {
		return Sale{}, err
	}
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	sale, err := s.GetSale(id)
	if err != nil {
		return Sale{}, err
	}
	digest, isThisSale := computeCodeDigest(code), func(record saleRecord) bool { return record.ID == sale.ID }
	if slices.ContainsFunc(s.getState().Sales, func(record saleRecord) bool { return isThisSale(record) && cmp.Or(record.CodeDigest, digest) != digest }) {
		return Sale{}, errSaleClosed
	}
	if _, err := s.Client.CarryForSale(client.Sale{ID: sale.ID, Recipient: s.Account, Amount: sale.Amount}, code); err != nil {
		return Sale{}, err
	}
	err = s.updateState(func(state *localState) {
		if index := slices.IndexFunc(state.Sales, isThisSale); index >= 0 {
			state.Sales = slices.Clone(state.Sales)
			state.Sales[index].CodeDigest = digest
		}
	})
	if err != nil {
		return Sale{}, err
	}
	return s.GetSale(sale.ID)
}

// WatchSale asks for the incoming payments while sale is new and has no code, since its buyer may pay directly. It
// reports whether it still does.
func (s *Session) WatchSale(sale Sale) (bool, error) {
	if health := s.Client.GetHealth(); sale.Carried != nil || !health.Ready || health.NetworkTime.Sub(sale.CreatedAt) > saleWatchDuration {
		return false, nil
	}
	return true, s.Client.RequestIncoming()
}

// ListArrivals returns the payments that certainly arrived after sale was made and that this wallet did not carry.
// They are proven, but nothing ties them to the sale.
func (s *Session) ListArrivals(sale Sale) (arrivals []client.IncomingPayment) {
	carried := s.Client.ListCarried()
	for _, incoming := range s.Client.ListIncoming() {
		index := slices.IndexFunc(carried, func(entry client.Carried) bool {
			return entry.Sender == incoming.Sender && entry.Output == client.Output{Recipient: s.Account, Amount: incoming.Amount} &&
				(!entry.Status.IsFinal() || !entry.Time.Before(incoming.EarliestTime))
		})
		if index >= 0 {
			carried = slices.Delete(carried, index, index+1)
		} else if incoming.EarliestTime.After(sale.CreatedAt) {
			arrivals = append(arrivals, incoming)
		}
	}
	return arrivals
}

// ScanResult is what Scan did with a code. A balance answer sets only Kind.
type ScanResult struct {
	Kind    CodeKind        `json:"kind"`
	Request *Request        `json:"request,omitempty"` // parsed, and not paid
	Payment *client.Payment `json:"payment,omitempty"` // this wallet's own, which the receipt settled
	Sale    *Sale           `json:"sale,omitempty"`    // the open sale that the payment code answers
	Carried *client.Carried `json:"carried,omitempty"` // any other code, which is no payment for a new sale
}

// Scan acts on the code in text: it parses a request, verifies a receipt, or carries a payment or a balance query.
func (s *Session) Scan(text string) (ScanResult, error) {
	kind, code, err := FindCode(text)
	if err != nil {
		return ScanResult{}, err
	}
	result := ScanResult{Kind: kind}
	switch kind {
	case CodeRequest:
		request, err := ParseRequest(s.Currency, code)
		result.Request = &request
		return result, err
	case CodeReceipt:
		payment, err := s.Client.AcceptReceiptCode(code)
		if payment.Key != "" {
			result.Payment = &payment
		}
		return result, err
	case CodePayment:
		for _, open := range slices.Backward(s.ListSales()) {
			if open.Carried != nil {
				continue
			}
			if sale, err := s.Collect(open.ID, code); !errors.Is(err, client.ErrWrongSale) {
				result.Sale = &sale
				return result, err
			}
		}
	case CodeQuery:
	}
	carried, err := s.Client.Carry(code)
	result.Carried = &carried
	return result, err
}
