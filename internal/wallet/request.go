package wallet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

// A request is mixledger:ACCOUNT?[amount=AMOUNT&][sale=ID&]check=CHECKSUM. The checksum is last, has a fixed size and
// includes everything before it, so no part of a request is another request.
const requestScheme = "mixledger:"

var (
	// requestPattern matches what follows requestScheme.
	requestPattern = regexp.MustCompile(`^/*((\d+)\?(?:amount=([\d.]+)&)?(?:sale=([0-9a-f]{32})&)?)check=([0-9a-f]{8})`)
	// mailDecoder undoes HTML escaping and the soft line breaks of quoted-printable text.
	mailDecoder = strings.NewReplacer("&amp;", "&", "=\r\n", "\n", "=\n", "\n")
	// parameterPattern restores the equals sign that mailDecoder removes where a line ends after a parameter's name.
	parameterPattern = regexp.MustCompile(`([?&](?:amount|sale|check))=?`)

	errDamagedRequest  = NewError(KindInvalidRequest, "error.damaged_request")
	errSeveralRequests = NewError(KindInvalidRequest, "error.several_requests")
)

// Request asks for a payment.
type Request struct {
	Recipient uint32 `json:"recipient"`
	Amount    uint64 `json:"amount"`            // zero leaves it to the payer
	SaleID    string `json:"sale_id,omitempty"` // set if the seller waits for the payer's code
}

// Format returns the text of the request's QR code.
func (r Request) Format(currency amount.Currency) string {
	fields := ledger.FormatAccount(r.Recipient) + "?"
	if r.Amount > 0 {
		fields += "amount=" + currency.Format(r.Amount) + "&"
	}
	if r.SaleID != "" {
		fields += "sale=" + r.SaleID + "&"
	}
	return requestScheme + fields + "check=" + computeRequestChecksum(fields)
}

func computeRequestChecksum(fields string) string {
	return fmt.Sprintf("%x", textcode.ComputeChecksum(requestScheme, []byte(fields)))
}

// splitRequests returns the text after each requestScheme, without the white space and quotation marks that a mail
// program inserts. The checksum shows whether that restored the request.
func splitRequests(text string) []string {
	text = amount.NormalizeDigits(mailDecoder.Replace(text[:min(len(text), maxTextSize)]))
	text = strings.NewReplacer(" ", "", ">", "", "|", "").Replace(strings.ToLower(text))
	return strings.Split(parameterPattern.ReplaceAllString(text, "$1="), requestScheme)[1:]
}

// HasRequest reports whether text holds a payment request, which may be damaged, and not only an account number.
func HasRequest(text string) bool { return len(splitRequests(text)) > 0 }

// ParseRequest reads an account number, or the payment request in text.
func ParseRequest(currency amount.Currency, text string) (Request, error) {
	var requests []Request
	for _, candidate := range splitRequests(text) {
		if candidate == "" || !strings.ContainsAny(candidate[:1], "/0123456789") {
			continue // the program's name in a sentence
		}
		request, err := decodeRequest(currency, candidate)
		if err != nil {
			return Request{}, err
		}
		requests = slices.Compact(append(requests, request))
		if len(requests) > 1 {
			return Request{}, errSeveralRequests
		}
	}
	switch {
	case len(requests) == 1:
		return requests[0], nil
	case HasRequest(text):
		return Request{}, errDamagedRequest
	}
	recipient, err := identifier.ParseAccount(text)
	return Request{Recipient: recipient}, WithKind(KindInvalidAccount, err)
}

// decodeRequest reads the request at the start of an element of splitRequests.
func decodeRequest(currency amount.Currency, text string) (Request, error) {
	match := requestPattern.FindStringSubmatch(text)
	if match == nil || match[5] != computeRequestChecksum(match[1]) {
		return Request{}, errDamagedRequest
	}
	accountText, amountText, saleID := match[2], match[3], match[4]
	recipient, err := ledger.ParseAccount(accountText)
	request := Request{Recipient: recipient, SaleID: saleID}
	if err == nil && amountText != "" {
		request.Amount, err = currency.Parse(amountText, amount.Point)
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
		return Order{}, NewError(KindInvalidAmount, "error.amount_differs", currency.FormatWithCode(request.Amount))
	}
	return Order{Outputs: []ledger.Output{{Recipient: request.Recipient, Amount: value}}, SaleID: request.SaleID, IsCarried: request.SaleID != ""}, nil
}
