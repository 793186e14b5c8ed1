package wallet

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// Client is the part of *client.Client that the page and the control socket use.
type Client interface {
	Pay(order client.Order) (client.Payment, error)
	Cancel(key string) (client.Payment, error)
	GetPayment(key string) (client.Payment, error)
	ListPayments() []client.Payment
	ExportReceipts(key string) ([][]byte, error)
	RequestIncoming() error
	GetBalance() client.Balance
	ListIncoming() []client.IncomingPayment
	GetHealth() client.Health
}

// Session is a running wallet.
type Session struct {
	Client   Client
	Account  uint32
	Currency amount.Currency
	// TokenExpiry is the end of the device token's validity.
	TokenExpiry time.Time
}

// Snapshot is everything that a wallet shows. Reading it sends nothing.
type Snapshot struct {
	Account     string                   `json:"account"`
	Currency    amount.Currency          `json:"currency"`
	TokenExpiry time.Time                `json:"token_expiry"`
	Balance     client.Balance           `json:"balance"`
	Health      client.Health            `json:"health"`
	Payments    []client.Payment         `json:"payments"`
	Incoming    []client.IncomingPayment `json:"incoming"`
}

// GetSnapshot returns the wallet's current state.
func (s *Session) GetSnapshot() Snapshot {
	snapshot := s.getSummary()
	snapshot.Payments, snapshot.Incoming = s.Client.ListPayments(), s.Client.ListIncoming()
	return snapshot
}

// getSummary returns a Snapshot without its lists.
func (s *Session) getSummary() Snapshot {
	return Snapshot{
		Account: ledger.FormatAccount(s.Account), Currency: s.Currency, TokenExpiry: s.TokenExpiry,
		Balance: s.Client.GetBalance(), Health: s.Client.GetHealth(),
	}
}

// Pay queues outputs under the idempotency key. payoutName is empty for an ordinary payment.
func (s *Session) Pay(key string, outputs []ledger.Output, payoutName string) (client.Payment, error) {
	order := client.Order{Key: key, Outputs: make([]client.Output, len(outputs))}
	for index, output := range outputs {
		if output.Recipient == s.Account {
			return client.Payment{}, fmt.Errorf("account %s is this wallet's own", ledger.FormatAccount(s.Account))
		}
		order.Outputs[index] = client.Output(output)
	}
	if payoutName != "" {
		id := payout.DeriveID(payoutName)
		order.PayoutID = id[:]
	}
	return s.Client.Pay(order)
}

// Cancel asks to cancel a payment. If its outcome has arrived first, Cancel returns it unchanged.
func (s *Session) Cancel(key string) (client.Payment, error) {
	payment, err := s.Client.Cancel(key)
	if errors.Is(err, client.ErrAlreadyFinal) {
		return s.Client.GetPayment(key)
	}
	return payment, err
}

const requestScheme = "mixledger:"

// FormatRequest returns the text of a payment request's QR code. A zero value leaves the amount to the payer.
func FormatRequest(currency amount.Currency, account uint32, value uint64) string {
	request := requestScheme + ledger.FormatAccount(account)
	if value > 0 {
		request += "?amount=" + currency.Format(value)
	}
	return request
}

// ParseOutput reads a typed payment. recipientText is an account number or a payment request; amountText may be empty
// if the request has an amount.
func ParseOutput(currency amount.Currency, recipientText, amountText string) (ledger.Output, error) {
	accountText, query, _ := strings.Cut(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(recipientText)), requestScheme), "?")
	recipient, err := payout.ParseAccount(accountText)
	if err != nil {
		return ledger.Output{}, err
	}
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return ledger.Output{}, fmt.Errorf("payment request: %w", err)
	}
	var requested uint64
	if parameters.Has("amount") {
		if requested, err = currency.Parse(parameters.Get("amount"), amount.Point); err != nil {
			return ledger.Output{}, fmt.Errorf("payment request: %w", err)
		}
		if strings.TrimSpace(amountText) == "" {
			return ledger.Output{Recipient: recipient, Amount: requested}, nil
		}
	}
	value, err := currency.ParseTyped(amountText)
	if err == nil && requested != 0 && value != requested {
		err = errors.New("amount differs from the request's " + currency.FormatWithCode(requested) + "; leave it empty, or enter the account number alone")
	}
	return ledger.Output{Recipient: recipient, Amount: value}, err
}

// CheckListSize returns an error if a list of rowCount rows can never fit the wallet's queue.
func CheckListSize(rowCount int) error {
	if rowCount > client.DefaultMaxQueuedRows {
		return fmt.Errorf("the list has %d rows; a wallet takes at most %d", rowCount, client.DefaultMaxQueuedRows)
	}
	return nil
}
