package mobile

import (
	"errors"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

// Order is a payment to one recipient or a list.
type Order struct{ order wallet.Order }

// NewOrder returns an order without rows. Paying twice with one idempotencyKey pays once.
func NewOrder(idempotencyKey string) *Order { return &Order{wallet.Order{Key: idempotencyKey}} }

// AddRow appends a recipient. It fails for a mistyped account or an amount that is not positive.
func (o *Order) AddRow(account string, amount int64) error {
	recipient, err := identifier.ParseAccount(account)
	if err != nil {
		return exportError(wallet.WithKind(wallet.KindInvalidAccount, err))
	}
	if amount <= 0 {
		return newArgumentError(wallet.KindInvalidAmount, "amount is %d, expected a positive number of minor units", amount)
	}
	o.order.Outputs = append(o.order.Outputs, ledger.Output{Recipient: recipient, Amount: uint64(amount)})
	return nil
}

// SetPayout makes the rows part of the approved payout with the given name, ignoring letter case and spacing.
func (o *Order) SetPayout(name string) { o.order.Payout = name }

// SetCarried selects whether Pay signs a code for another phone to carry, or sends the payment itself.
func (o *Order) SetCarried(isCarried bool) { o.order.IsCarried = isCarried }

// MarkKeyNew says that the app drew the idempotency key at random for this order, so no earlier phone has used it.
func (o *Order) MarkKeyNew() { o.order.IsKeyNew = true }

// AllowRetry lets Pay start a later attempt under a key in use. That pays only the unpaid rows, which may be edited.
func (o *Order) AllowRetry() { o.order.IsRetry = true }

// AllowCancelled answers cancelled_rows: the attempt also pays what was cancelled.
func (o *Order) AllowCancelled() { o.order.PaysCancelled = true }

// AllowAgain answers paid_since: the order also pays what the earlier payments of its plan may have paid.
func (o *Order) AllowAgain() { o.order.PaysAgain = true }

// AllowHeld answers held_rows: the attempt also pays what an earlier version held.
func (o *Order) AllowHeld() { o.order.PaysHeld = true }

// AllowRepeat answers repeated_list: this is a new list, and pays every row.
func (o *Order) AllowRepeat() { o.order.IsRepeat = true }

// SetPlanDigest makes Pay fail with plan_changed unless the order still has the plan with that digest.
func (o *Order) SetPlanDigest(digest string) { o.order.PlanDigest = digest }

// ContinueLatestList answers repeated_list or paid_since with no: the rows that may be paid are dismissed, and the others
// are paid. Finish an earlier list that has a key under that key instead, with AllowRetry.
func (o *Order) ContinueLatestList() { o.order.ContinuesLatestList = true }

// ParseAmount returns the minor units of an amount that a person typed, in any script.
func (w *Wallet) ParseAmount(text string) (int64, error) {
	value, err := wallet.ParseAmount(w.currency, text)
	return exportResult(int64(value), err)
}

// FormatAmount returns minor units as text with the currency's code.
func (w *Wallet) FormatAmount(amount int64) (string, error) {
	if amount < 0 {
		return "", newArgumentError(wallet.KindInvalidAmount, "amount is %d, expected 0 or more", amount)
	}
	return w.currency.FormatWithCode(uint64(amount)), nil
}

// ParseRequest reads an account number, or the payment request in text, and returns JSON with recipient, amount
// (0 leaves it to the payer) and sale_id. It pays nothing.
func (w *Wallet) ParseRequest(text string) (string, error) {
	return encodeResult(wallet.ParseRequest(w.currency, text))
}

// NewOrderForRequest returns the order that pays the account number or request in text. amountText is what the payer
// typed, and is empty if the request has an amount. A request is carried by default, and one that names a sale is paid
// once whatever idempotencyKey is.
func (w *Wallet) NewOrderForRequest(idempotencyKey, text, amountText string) (*Order, error) {
	order, err := wallet.ParseOrder(w.currency, text, amountText)
	order.Key, order.IsCarried = idempotencyKey, wallet.HasRequest(text)
	return exportResult(&Order{order}, err)
}

// ListOptions holds the user's choices for a file whose layout ParseList cannot infer. Each may be empty.
type ListOptions struct {
	Worksheet, AccountColumn, AmountColumn string
	// DecimalSeparator is "point" or "comma".
	DecimalSeparator string
	// CommasSeparateColumns reads an unquoted 12,50 as the amount 12 and the next column.
	CommasSeparateColumns bool
	// Ignored holds the keys of the summary's ambiguities that the user ignores, separated by spaces.
	Ignored string
	// Total is what the user intends to pay, such as "225.50 USD". It is required if the summary has needs_total.
	Total string
}

// NewListOptions returns options with no choice made.
func NewListOptions() *ListOptions { return new(ListOptions) }

// List is a parsed CSV or XLSX file.
type List struct {
	check               payout.Check
	outputs             []ledger.Output
	worksheets, columns []string
	err                 error
}

// ParseList reads a CSV or XLSX file as the office does. options may be nil. Any problem is in the result.
func (w *Wallet) ParseList(data []byte, options *ListOptions) *List {
	if options == nil {
		options = NewListOptions()
	}
	parsed, err := payout.ReadList(data, payout.Options{
		Currency: w.currency, IsForm: true, Worksheet: options.Worksheet, AccountColumn: options.AccountColumn, AmountColumn: options.AmountColumn,
		Separator: amount.ParseSeparator(options.DecimalSeparator), CommasSeparateColumns: options.CommasSeparateColumns,
		Ignored: strings.Fields(options.Ignored), AllowsRepeatedAccounts: true, // The ledger enforces the rule of a payout.
	})
	if err == nil {
		err = wallet.CheckListSize(len(parsed.Rows))
	}
	list := &List{check: payout.NewCheck(w.currency, parsed, err), err: err}
	if choice, ok := errors.AsType[*payout.ChoiceError](err); ok {
		list.worksheets, list.columns = choice.Worksheets, choice.Columns
	} else if err == nil {
		list.outputs, list.err = parsed.ListOutputs(), parsed.ValidateWithTotal(w.currency, options.Total)
	}
	return list
}

// GetSummary returns the JSON of "mixledger payout check --json", whose source says which cells were read: show it.
// If the user must choose, worksheets or columns holds the values for ListOptions.
func (l *List) GetSummary() (string, error) {
	return encodeResult(struct {
		payout.Check
		Worksheets []string `json:"worksheets,omitempty"`
		Columns    []string `json:"columns,omitempty"`
	}{l.check, l.worksheets, l.columns}, nil)
}

// NewOrder returns the order that pays every row, under the list's name as its key. It fails if the list has a problem.
func (l *List) NewOrder(idempotencyKey string) (*Order, error) {
	order := wallet.Order{Key: idempotencyKey, Outputs: l.outputs, IsList: true}
	return exportResult(&Order{order}, wallet.WithKind(wallet.KindInvalidList, l.err))
}
