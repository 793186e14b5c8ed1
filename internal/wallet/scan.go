package wallet

import (
	"errors"

	"github.com/bilvana/mixledger/client"
)

// KnownCodeError is the error of Collect for a code that is spent, or that answers another of this wallet's sales.
// Scan gives its status.
type KnownCodeError struct{ error }

func (e KnownCodeError) Unwrap() error { return e.error }

// Collect carries the payment code in text if it answers the sale with id, and fails otherwise. A sale takes one code.
func (s *Session) Collect(id, text string) (Sale, error) { return s.collectCode(id, text, false) }

// CollectFromFurtherBuyer is Collect for a code whose request another buyer has answered too. The result is a sale of
// its own.
func (s *Session) CollectFromFurtherBuyer(text string) (Sale, error) {
	_, code, err := FindCode(text)
	if err != nil {
		return Sale{}, err
	}
	return s.collectForAnySale(code, true)
}

func (s *Session) collectCode(id, text string, allowsFurtherBuyer bool) (Sale, error) {
	kind, code, err := FindCode(text)
	if err != nil {
		return Sale{}, err
	}
	if kind != CodePayment {
		return Sale{}, NewError(KindInvalidCode, "error.not_payment_code")
	}
	inspected, err := s.Client.InspectCode(code)
	if err != nil {
		return Sale{}, err
	}
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	sale, err := s.GetSale(id)
	if err != nil {
		return Sale{}, err
	}
	known, _ := s.Client.GetCarried(inspected.ID) // The zero value for a new code.
	if inspected.SaleID != sale.requestID {
		return Sale{}, s.explainWrongSale(inspected.SaleID, known)
	}
	isBuyersSale := func(other Sale) bool {
		return other.requestID == sale.requestID && other.GetPayer() == inspected.Sender
	}
	isTaken := false
	for _, other := range s.ListSales() {
		if isBuyersSale(other) && other.IsPaid {
			other.IsRescanned = true
			return other, nil
		}
		mayBePaid := other.IsPaid || other.IsOpen() && other.Carried != nil
		isTaken = isTaken || other.requestID == sale.requestID && !isBuyersSale(other) && mayBePaid
	}
	if isTaken && known.SaleID == "" && !allowsFurtherBuyer {
		return Sale{}, NewError(KindSaleClosed, "error.sale_closed")
	}
	if err := s.addFurtherBuyer(sale.requestID, inspected.Sender); err != nil {
		return Sale{}, err
	}
	request := client.Sale{ID: sale.requestID, Recipient: client.AccountFromIndex(s.Account), Amount: sale.Amount}
	if _, err := s.Client.CarryForSale(request, code); err != nil {
		return Sale{}, err
	}
	sale, err = s.findSale(isBuyersSale)
	sale.IsRescanned = known.Status == client.StatusConfirmed && !sale.IsOpen() // Another code may be open.
	return sale, err
}

// explainWrongSale never advises paying again: the code may be spent.
func (s *Session) explainWrongSale(saleID string, known client.Carried) error {
	if known.Status == client.StatusConfirmed {
		paidAmount := s.Currency.FormatWithCode(known.Amount)
		return KnownCodeError{NewError(KindWrongSale, "error.already_paid", paidAmount, FormatTime(known.Time))}
	}
	if _, err := s.findSale(func(sale Sale) bool { return sale.ID == saleID }); err == nil {
		return KnownCodeError{NewError(KindWrongSale, "error.other_sale", saleID)}
	}
	return client.ErrWrongSale
}

// ScanResult is what Scan did with a code. A balance answer sets only Kind and NextQuery.
type ScanResult struct {
	Kind    CodeKind        `json:"kind"`
	Request *Request        `json:"request,omitempty"` // parsed, and not paid
	Payment *client.Payment `json:"payment,omitempty"` // this wallet's own, which the receipt settled
	Sale    *Sale           `json:"sale,omitempty"`    // which the payment code answers, unless it was paid before
	Carried *client.Carried `json:"carried,omitempty"` // any other code, which is no payment for a new sale
	// NextQuery follows an answer if the history needs another one. It is a code for the same phone to carry.
	NextQuery string `json:"next_query,omitempty"`
}

// Scan acts on the code in text: it parses a request, verifies a receipt, or carries a payment or a balance query.
// It refuses a code that could pay its sale a second time.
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
		} else if err == nil && !s.Client.GetHealth().Ready {
			result.NextQuery, err = s.Client.SignHistoryCode()
		}
		return result, err
	case CodePayment:
		sale, err := s.collectForAnySale(code, false)
		isOutsideSales := errors.Is(err, errUnknownSale) || errors.Is(err, client.ErrWrongSale)
		if !isOutsideSales && !sale.IsRescanned {
			result.Sale = &sale
			return result, err
		}
		if sale.IsRescanned && s.isSecondPayment(sale, code) {
			return result, NewError(KindSaleFinished, "error.second_payment")
		}
	case CodeQuery:
	}
	carried, err := s.Client.Carry(code)
	result.Carried = &carried
	return result, err
}

// isSecondPayment reports whether carrying code can move more money for paid, which the code's sender has paid. It
// cannot if code repeats the transaction or the order of that payment. A sale and an amount identify an order.
func (s *Session) isSecondPayment(paid Sale, code string) bool {
	inspected, _ := s.Client.InspectCode(code) // collectCode has inspected it.
	if _, err := s.Client.GetCarried(inspected.ID); err == nil {
		return false
	}
	if paid.Accepted != nil {
		return !inspected.Matches(*paid.Accepted)
	}
	return inspected.Output != paid.Carried.Output
}

// collectForAnySale collects code for the sale that it names.
func (s *Session) collectForAnySale(code string, allowsFurtherBuyer bool) (Sale, error) {
	inspected, err := s.Client.InspectCode(code)
	if err != nil {
		return Sale{}, err
	}
	if inspected.SaleID == "" {
		return Sale{}, errUnknownSale
	}
	return s.collectCode(inspected.SaleID, code, allowsFurtherBuyer)
}
