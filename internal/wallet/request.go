package wallet

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const requestScheme = "mixledger:"

var (
	requestPattern = regexp.MustCompile(requestScheme + `/* ?\d+(\?[^\s"'<>)\]»”]*)?`)
	saleIDPattern  = regexp.MustCompile(`^[0-9a-f]{32}$`)
)

// Request asks for a payment.
type Request struct {
	Recipient uint32 `json:"recipient"`
	Amount    uint64 `json:"amount"`            // zero leaves it to the payer
	SaleID    string `json:"sale_id,omitempty"` // set if the seller waits for the payer's code
}

// Format returns the text of the request's QR code.
func (r Request) Format(currency amount.Currency) string {
	parameters := url.Values{}
	if r.Amount > 0 {
		parameters.Set("amount", currency.Format(r.Amount))
	}
	if r.SaleID != "" {
		parameters.Set("sale", r.SaleID)
	}
	return strings.TrimSuffix(requestScheme+ledger.FormatAccount(r.Recipient)+"?"+parameters.Encode(), "?")
}

// findRequests returns the distinct requests in text, without the punctuation of the sentence around them.
func findRequests(text string) []string {
	requests := requestPattern.FindAllString(strings.ToLower(amount.NormalizeDigits(text)), -1)
	for index, request := range requests {
		requests[index] = strings.TrimRightFunc(request, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
	}
	return slices.Compact(requests)
}

// HasRequest reports whether text holds a payment request, and not only an account number.
func HasRequest(text string) bool { return len(findRequests(text)) > 0 }

// ParseRequest reads an account number, or the payment request in text.
func ParseRequest(currency amount.Currency, text string) (request Request, err error) {
	if requests := findRequests(text); len(requests) > 1 {
		return Request{}, WithKind(KindInvalidRequest, errors.New("the text holds several payment requests; copy only one"))
	} else if len(requests) == 1 {
		text = strings.TrimLeft(requests[0][len(requestScheme):], "/")
	}
	accountText, query, _ := strings.Cut(text, "?")
	if request.Recipient, err = payout.ParseAccount(accountText); err != nil {
		return Request{}, WithKind(KindInvalidAccount, err)
	}
	parameters, err := url.ParseQuery(query)
	if request.SaleID = parameters.Get("sale"); err == nil && parameters.Has("amount") {
		request.Amount, err = currency.Parse(parameters.Get("amount"), amount.Point)
	}
	for name, values := range parameters {
		// A request that lost its end must not become one for another amount or without its sale.
		if len(values) > 1 || name != "amount" && (name != "sale" || !saleIDPattern.MatchString(request.SaleID)) {
			err = errors.New("it is damaged or incomplete; scan or copy it again")
		}
	}
	if err != nil {
		return Request{}, WithKind(KindInvalidRequest, fmt.Errorf("payment request: %w", err))
	}
	return request, nil
}

// ParseAmount reads an amount that a person typed.
func ParseAmount(currency amount.Currency, text string) (uint64, error) {
	value, err := currency.ParseTyped(text)
	return value, WithKind(KindInvalidAmount, err)
}

// ParseOrder reads a typed payment, and leaves its key to the caller. recipientText is an account number or a payment
// request; amountText may be empty if the request has an amount.
func ParseOrder(currency amount.Currency, recipientText, amountText string) (Order, error) {
	request, err := ParseRequest(currency, recipientText)
	if err != nil {
		return Order{}, err
	}
	value := request.Amount
	if value == 0 || strings.TrimSpace(amountText) != "" {
		if value, err = ParseAmount(currency, amountText); err != nil {
			return Order{}, err
		}
	}
	if request.Amount != 0 && value != request.Amount {
		return Order{}, WithKind(KindInvalidAmount, fmt.Errorf("amount differs from the request's %s; leave it empty, or enter the account number alone", currency.FormatWithCode(request.Amount)))
	}
	return Order{Outputs: []ledger.Output{{Recipient: request.Recipient, Amount: value}}, SaleID: request.SaleID, IsCarried: request.SaleID != ""}, nil
}
