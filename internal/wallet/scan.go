package wallet

import (
	"errors"
	"slices"

	"github.com/bilvana/mixledger/client"
)

var errSecondPayment = NewError(KindSaleFinished, "error.second_payment")

// Collect carries the payment code in text if it answers the sale with id, and fails otherwise. A sale takes one code.
func (s *Session) Collect(id, text string) (Sale, error) { return s.collectCode(id, text, false) }

// CollectFromFurtherBuyer is Collect for a code whose request another buyer has answered too, whichever request that
// is. The result is a sale of its own.
func (s *Session) CollectFromFurtherBuyer(text string) (Sale, error) {
	_, inspected, err := s.inspectPaymentCode(text)
	if err != nil {
		return Sale{}, err
	}
	if inspected.SaleID == "" {
		return Sale{}, errUnknownSale
	}
	return s.collectCode(inspected.SaleID, text, true)
}

// inspectPaymentCode returns the payment code in text, and what it claims.
func (s *Session) inspectPaymentCode(text string) (code string, inspected client.Carried, err error) {
	kind, code, err := FindCode(text)
	if err != nil {
		return "", inspected, err
	}
	if kind != CodePayment {
		return "", inspected, NewError(KindInvalidCode, "error.not_payment_code")
	}
	inspected, err = s.Client.InspectCode(code)
	return code, inspected, err
}

func (s *Session) collectCode(id, text string, allowsFurtherBuyer bool) (Sale, error) {
	if err := s.checkFork(ActionCollect); err != nil {
		return Sale{}, err
	}
	code, inspected, err := s.inspectPaymentCode(text)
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
	// The ledger pays one of a buyer's codes with equal amounts, and none with a used sequence number.
	mayMoveMoney := known.SaleID == "" && !slices.ContainsFunc(s.getState().Accepted, inspected.Matches)
	isOtherPayment := func(arrival Arrival) bool {
		return arrival.NamesSale && arrival.Sender == inspected.Sender &&
			(arrival.Amount != inspected.Amount || arrival.Tag != inspected.Tag)
	}
	isTaken, isFurther := false, false
	for _, other := range s.listRequestSales(sale.requestID) {
		switch {
		case mayMoveMoney && slices.ContainsFunc(slices.Concat(other.Arrivals, other.OtherArrivals), isOtherPayment):
			return Sale{}, errSecondPayment
		case !isBuyersSale(other):
			isTaken = isTaken || other.mayBePaid()
			isFurther = isFurther || other.ID == other.requestID && !other.GetPayer().IsZero()
		case other.IsPaid:
			other.IsRescanned = true
			return other, nil
		case other.mayBePaid() && mayMoveMoney && other.Carried.Output != inspected.Output:
			return Sale{}, NewError(KindSaleFinished, "error.second_code", s.Currency.FormatWithCode(other.Carried.Amount))
		}
	}
	if isTaken && known.SaleID == "" && !allowsFurtherBuyer {
		return Sale{}, NewError(KindSaleClosed, "error.sale_closed")
	}
	if known.SaleID == "" {
		if err := s.prepareForCode(sale.requestID, inspected.Sender, isFurther); err != nil {
			return Sale{}, err
		}
	}
	request := client.Sale{ID: sale.requestID, Recipient: client.AccountFromIndex(s.Account), Amount: sale.Amount}
	if _, err := s.Client.CarryForSale(request, code); err != nil {
		return Sale{}, err
	}
	sale, err = s.findSale(sale.requestID, isBuyersSale)
	sale.IsRescanned = known.Status == client.StatusConfirmed && !sale.IsOpen() // Another code may be open.
	return sale, err
}

// prepareForCode stores what a new code of buyer changes in its request. Usually that is nothing.
func (s *Session) prepareForCode(requestID string, buyer client.Account, isFurther bool) error {
	hasID := func(record saleRecord) bool { return record.ID == requestID }
	records, isResumed := s.getState().Sales, slices.ContainsFunc(s.loadedSales, hasID)
	if !isFurther && !isResumed && records[slices.IndexFunc(records, hasID)].CompletionNumber == 0 {
		return nil
	}
	return s.updateSale(requestID, func(_ *localState, record *saleRecord) {
		if record.IsResumed = isResumed; isFurther {
			record.addFurtherBuyer(buyer)
		}
	})
}

// CodeInspection is what the wallet knows about a payment code.
type CodeInspection struct {
	// Code has a Status if the wallet carries it, and otherwise holds only its claims.
	Code client.Carried
	// Sale is the wallet's sale that the code names, or nil. Its status may be that of another buyer's payment.
	Sale *Sale
	// IsForThisAccount is set if the code claims to pay this wallet from its sender's own money.
	IsForThisAccount bool
	// Incoming is the incoming payment that matches the code, or nil if the wallet has read none.
	Incoming *client.IncomingPayment
}

// InspectCode describes the payment code in text. It stores and sends nothing.
func (s *Session) InspectCode(text string) (CodeInspection, error) {
	_, code, err := s.inspectPaymentCode(text)
	if err != nil {
		return CodeInspection{}, err
	}
	inspection := CodeInspection{Code: code, IsForThisAccount: code.Recipient.GetIndex() == s.Account && !code.IsCancel && !code.IsPayout}
	if known, err := s.Client.GetCarried(code.ID); err == nil {
		inspection.Code = known
	}
	if !inspection.IsForThisAccount {
		return inspection, nil
	}
	for _, sale := range s.listRequestSales(code.SaleID) {
		if inspection.Sale == nil || sale.GetPayer() == code.Sender {
			inspection.Sale = &sale
		}
	}
	incoming := s.Client.ListIncoming()
	if index := slices.IndexFunc(incoming, code.Matches); index >= 0 {
		inspection.Incoming = &incoming[index]
	}
	return inspection, nil
}

// explainWrongSale never advises paying again: the code may be spent.
func (s *Session) explainWrongSale(saleID string, known client.Carried) error {
	if known.Status == client.StatusConfirmed {
		paidAmount := s.Currency.FormatWithCode(known.Amount)
		return NewError(KindWrongSale, "error.already_paid", paidAmount, FormatTime(known.Time))
	}
	if _, err := s.findSale(saleID, func(sale Sale) bool { return sale.ID == saleID }); err == nil {
		return NewError(KindWrongSale, "error.other_sale", saleID)
	}
	return client.ErrWrongSale
}

// ScanResult is what Scan or Carry did with a code. A balance answer sets only Kind and the last two fields.
type ScanResult struct {
	Kind    CodeKind        `json:"kind"`
	Request *Request        `json:"request,omitempty"` // parsed, and not paid
	Payment *client.Payment `json:"payment,omitempty"` // this wallet's own, which the receipt settled
	Sale    *Sale           `json:"sale,omitempty"`    // which the payment code answers, unless it was paid before
	Carried *client.Carried `json:"carried,omitempty"` // any other code, which is no payment for a new sale
	// Unsent holds the claims of a payment code that Scan has not carried. Show them, and pass the text to Carry if the
	// user agrees.
	Unsent *client.Carried `json:"unsent,omitempty"`
	// WasOpen is set if Payment had no outcome before the scan.
	WasOpen bool `json:"was_open,omitempty"`
	// NextQuery follows an answer if the history needs another one. It is a code for the same phone to carry.
	NextQuery string `json:"next_query,omitempty"`
	// HasOldBalance marks an answer that proves no later balance than the wallet had, such as a page of history.
	HasOldBalance bool `json:"old_balance,omitempty"`
}

// Scan is Carry, except that it moves no money: a payment code that the wallet does not carry yet is only described.
func (s *Session) Scan(text string) (ScanResult, error) {
	if inspection, err := s.InspectCode(text); err == nil && inspection.Code.Status == "" && !inspection.Code.IsCancel {
		return ScanResult{Kind: CodePayment, Unsent: &inspection.Code}, nil
	}
	return s.Carry(text)
}

// Carry acts on the code in text: it parses a request, verifies a receipt, or carries a payment or a balance query.
// It refuses a code for a sale of this account that is paid, closed or unknown.
func (s *Session) Carry(text string) (ScanResult, error) {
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
		height, earlier := s.Client.GetBalance().Height, s.Client.ListPayments()
		payment, err := s.Client.AcceptReceiptCode(code)
		result.HasOldBalance = payment.Key == "" && s.Client.GetBalance().Height == height
		if errors.Is(err, client.ErrUnreadableReply) {
			err = NewError(KindInvalidProof, "error.unreadable_answer")
		} else if errors.Is(err, client.ErrUnknownPayment) {
			err = NewError(GetErrorKind(err), "error.foreign_receipt")
		}
		if payment.Key != "" {
			result.Payment = &payment
			result.WasOpen = slices.ContainsFunc(earlier, func(other client.Payment) bool { return other.Key == payment.Key && !other.Status.IsFinal() })
		} else if err == nil && !s.Client.GetHealth().Ready {
			result.NextQuery, err = s.Client.SignHistoryCode()
		}
		return result, err
	case CodePayment:
		if result.Sale, err = s.collectForNamedSale(code); result.Sale != nil || err != nil {
			return result, err
		}
	case CodeQuery:
	}
	carried, err := s.Client.Carry(code)
	result.Carried = &carried
	return result, err
}

// collectForNamedSale collects code for the sale that it names. It returns neither a sale nor an error if carrying the
// code cannot move new money for a sale of this account.
func (s *Session) collectForNamedSale(code string) (*Sale, error) {
	inspection, err := s.InspectCode(code)
	isKnown := inspection.Code.Status != ""
	switch {
	case err != nil || inspection.Sale == nil && (isKnown || !inspection.IsForThisAccount || inspection.Code.SaleID == ""):
		return nil, err
	case inspection.Sale == nil:
		return nil, errUnknownSale
	case inspection.Sale.IsClosed:
		return nil, NewError(KindSaleFinished, "error.closed_sale_code", inspection.Sale.ID)
	}
	sale, err := s.collectCode(inspection.Sale.ID, code, false)
	switch {
	case !sale.IsRescanned:
		return &sale, err
	case !isKnown && (sale.Accepted == nil || !inspection.Code.Matches(*sale.Accepted)):
		err = errSecondPayment
	}
	return nil, err
}
