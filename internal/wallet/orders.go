package wallet

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

const (
	saleKeyPrefix  = orderbook.SaleKeyPrefix
	maxPayoutNames = 20
)

// ErrUnconfirmedRepeat is returned by PayReviewed.
var ErrUnconfirmedRepeat = NewError(KindRepeatedPayment, "error.tick_repeat")

// Order is a payment to make.
type Order struct {
	// Key is the idempotency key. A sale's payment ignores it and uses the sale's id, so a request is paid once.
	Key     string          `json:"key,omitempty"`
	Outputs []ledger.Output `json:"outputs"`
	SaleID  string          `json:"sale_id,omitempty"`
	// IsCarried signs a code for another phone to carry. This phone then sends nothing.
	IsCarried bool `json:"carried,omitempty"`
	// Payout names an approved payout. Without a name, PayoutID selects one.
	Payout   string `json:"payout,omitempty"`
	PayoutID []byte `json:"payout_id,omitempty"`
	// IsList marks the rows of a file, even if there is only one.
	IsList bool `json:"list,omitempty"`
	// HasDefaultName marks a list whose Key is only its file's name. It continues no list that may have paid.
	HasDefaultName bool `json:"default_name,omitempty"`
	// IsKeyNew marks a key that was drawn at random for this order.
	IsKeyNew bool `json:"new_key,omitempty"`
	// MayBeRerun marks a single payment whose command draws a new key at each run. Pay then refuses a FindRepeat.
	MayBeRerun bool `json:"rerun,omitempty"`
	// IsRepeat and ContinuesLatestList answer client.LatestListError.
	IsRepeat            bool `json:"repeat,omitempty"`
	ContinuesLatestList bool `json:"continues,omitempty"`
	// IsRetry starts a later attempt if Key is in use. With a Revision, it does so only from that state of the payment.
	IsRetry  bool   `json:"retry,omitempty"`
	Revision string `json:"revision,omitempty"`
	// PaysCancelled, PaysHeld and PaysAgain confirm the rows that RetryPlan counts.
	PaysCancelled bool `json:"pay_cancelled,omitempty"`
	PaysHeld      bool `json:"pay_held,omitempty"`
	PaysAgain     bool `json:"pay_again,omitempty"`
}

func (o Order) isList() bool { return o.IsList || len(o.Outputs) != 1 }

func (o Order) hasPayout() bool { return len(o.PayoutID) > 0 || strings.TrimSpace(o.Payout) != "" }

// GetKey returns the key under which the order is paid.
func (o Order) GetKey() string {
	if o.SaleID != "" {
		return saleKeyPrefix + o.SaleID
	}
	return o.Key
}

func (o Order) convert() client.Order {
	order := client.Order{Key: o.GetKey(), Outputs: make([]client.Output, len(o.Outputs)), PayoutID: o.PayoutID}
	for index, output := range o.Outputs {
		order.Outputs[index] = client.Output{Recipient: client.AccountFromIndex(output.Recipient), Amount: output.Amount}
	}
	if strings.TrimSpace(o.Payout) != "" {
		order.PayoutID = client.DerivePayoutID(o.Payout)
	}
	order.IsList, order.IsKeyNew = o.isList(), o.IsKeyNew && o.SaleID == ""
	order.IsRepeat, order.ContinuesLatestList = o.IsRepeat, o.ContinuesLatestList
	return order
}

// CheckListSize returns an error if a list of rowCount rows can never fit the wallet's queue.
func CheckListSize(rowCount int) error {
	if rowCount > client.DefaultMaxQueuedRows {
		return NewError(KindInvalidList, "error.list_too_long", rowCount, client.DefaultMaxQueuedRows)
	}
	return nil
}

// CheckRecipients returns an error if order pays this wallet's own account.
func (s *Session) CheckRecipients(order Order) error {
	if slices.ContainsFunc(order.Outputs, func(output ledger.Output) bool { return output.Recipient == s.Account }) {
		return NewError(KindOwnAccount, "error.own_account", ledger.FormatAccount(s.Account))
	}
	return nil
}

// IsUnpaid reports whether row is proven not to have reached its recipient, in this payment or under its payout.
func IsUnpaid(row client.Row) bool {
	isPaidOtherwise := IsAlreadyPaid(row) || isMismatch(row.Reason) || IsForgotten(row)
	return row.Status == client.StatusCancelled || row.Status == client.StatusRejected && !isPaidOtherwise
}

// IsForgotten reports whether the ledger refused row because it may have forgotten its ID.
func IsForgotten(row client.Row) bool { return row.Reason == client.ReasonKeyMayBeForgotten }

// IsAbandoned reports whether this wallet has not paid row and never will, because it is replaced.
func IsAbandoned(row client.Row) bool { return row.Reason == client.ReasonWalletReplaced }

// isMismatch reports whether the row's ID or payout has paid another amount.
func isMismatch(reason client.Reason) bool {
	return reason == client.ReasonPaidOtherAmount || reason == client.ReasonOrderConflict
}

// MayHavePaid reports whether any row of payment has reached its recipient, or still can.
func MayHavePaid(payment client.Payment) bool {
	return slices.ContainsFunc(payment.Rows, func(row client.Row) bool { return !IsUnpaid(row) })
}

func convertOutput(output client.Output) ledger.Output {
	return ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount}
}

// getOutcomeTime falls back on the creation time for a payment that an earlier version finished.
func getOutcomeTime(payment client.Payment) time.Time {
	return cmp.Or(payment.FinalAt, payment.CreatedAt)
}

// Pay durably queues order, or signs its code.
func (s *Session) Pay(order Order) (client.Payment, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	if order.MayBeRerun {
		if repeat := s.FindRepeat(order); repeat != nil {
			return client.Payment{}, NewError(KindRepeatedPayment, "error.repeated_payment", FormatTime(repeat.CreatedAt), QuoteText(repeat.Key))
		}
	}
	return s.payLocked(order)
}

// PayReviewed is Pay after a review that showed the result of FindRepeat. It returns ErrUnconfirmedRepeat unless
// confirmedKey is the key of that payment, which excludes one that was made since.
func (s *Session) PayReviewed(order Order, confirmedKey string) (client.Payment, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	if repeat := s.FindRepeat(order); repeat != nil && repeat.Key != confirmedKey {
		return client.Payment{}, ErrUnconfirmedRepeat
	}
	return s.payLocked(order)
}

func (s *Session) payLocked(order Order) (client.Payment, error) {
	if err := cmp.Or(getStopError(s.Client.GetHealth()), s.CheckRecipients(order)); err != nil {
		return client.Payment{}, err
	}
	if retry, found := s.findSaleRetry(order); found {
		return retry, nil
	}
	if s.isCodesOnly() && !order.IsCarried {
		return client.Payment{}, ErrCodesOnly
	}
	if order.Payout != "" && !slices.Contains(s.getState().PayoutNames, order.Payout) {
		if err := s.updateState(func(state *localState) {
			state.PayoutNames = appendBounded(state.PayoutNames, order.Payout, maxPayoutNames)
		}); err != nil {
			return client.Payment{}, err
		}
	}
	if len(s.getLaterKeys()) > 0 {
		defer s.loadLaterKeys()
	}
	switch plan := s.PlanRetry(order); {
	case plan != nil:
		return s.retryOrder(order, plan)
	case order.IsCarried:
		return s.Client.SignCode(order.convert(), order.SaleID)
	case order.SaleID != "":
		return s.paySaleDirectly(order)
	}
	return s.payFirstAttempt(order)
}

// payFirstAttempt queues order, or returns the payment that has its key.
func (s *Session) payFirstAttempt(order Order) (client.Payment, error) {
	payment, err := s.Client.Pay(order.convert())
	if errors.Is(err, client.ErrKeyReused) && order.IsList && order.Revision == "" {
		if earlier, _ := s.Client.GetPayment(order.Key); earlier.IsList && !CanRetry(earlier) {
			err = client.ErrPaymentOpen
		}
	}
	// A new key that continues the latest list takes its outcomes. If those leave nothing to send, the order retries them.
	if err == nil && order.isList() && payment.Status.IsFinal() && order.IsRetry && order.Revision == "" {
		if plan := s.PlanRetry(order); plan != nil {
			return s.retryOrder(order, plan)
		}
	}
	return payment, err
}

// FindPayment returns the payment that Pay would return for a repeat of order, or the error of client.GetPayment.
func (s *Session) FindPayment(order Order) (client.Payment, error) {
	if retry, found := s.findSaleRetry(order); found {
		return retry, nil
	}
	return s.Client.GetPayment(order.GetKey())
}

// lacksSignal is false for a client that has stopped, whose own error names the cause.
func (s *Session) lacksSignal() bool {
	health := s.Client.GetHealth()
	return !health.Ready && getStopError(health) == nil
}

func (s *Session) buildNotConnectedError() error {
	return NewError(KindNotConnected, Snapshot{Health: s.Client.GetHealth()}.SelectWaitKey("error.not_connected"))
}

func (s *Session) paySaleDirectly(order Order) (client.Payment, error) {
	if _, err := s.Client.GetPayment(order.GetKey()); err != nil && s.lacksSignal() {
		return client.Payment{}, s.buildNotConnectedError()
	}
	payment, err := s.Client.SignCode(order.convert(), order.SaleID)
	if err != nil {
		return payment, err
	}
	return s.SendDirectly(payment.Key)
}

// GetPayoutName returns the name under which payment was made, or nothing.
func (s Snapshot) GetPayoutName(payment client.Payment) string {
	for _, name := range s.PayoutNames {
		if id := identifier.DerivePayoutID(name); bytes.Equal(id[:], payment.PayoutID) {
			return name
		}
	}
	return ""
}

// Cancel asks to cancel a payment. If its outcome has arrived first, Cancel returns it unchanged.
func (s *Session) Cancel(key string) (client.Payment, error) {
	return s.changeOpenPayment(key, s.Client.Cancel)
}

// SendDirectly sends a code or a delayed payment now. If its outcome has arrived first, it returns it unchanged.
// Without a connection it fails, since the payment would leave at a time that the user cannot know.
func (s *Session) SendDirectly(key string) (client.Payment, error) {
	payment, err := s.Client.GetPayment(key)
	if err == nil && !payment.Status.IsFinal() && s.lacksSignal() {
		return client.Payment{}, s.buildNotConnectedError()
	}
	return s.changeOpenPayment(key, s.Client.SendDirectly)
}

// RenewCode signs a new code for a payment whose code is void.
func (s *Session) RenewCode(key string) (client.Payment, error) {
	payment, err := s.Client.GetPayment(key)
	if err != nil || !payment.NeedsCode {
		return payment, err
	}
	order := client.Order{Key: key, Outputs: []client.Output{payment.Rows[0].Output}, PayoutID: payment.PayoutID}
	return s.Client.SignCode(order, payment.SaleID)
}

func (s *Session) changeOpenPayment(key string, change func(key string) (client.Payment, error)) (client.Payment, error) {
	payment, err := change(key)
	if errors.Is(err, client.ErrAlreadyFinal) {
		return s.Client.GetPayment(key)
	}
	return payment, err
}
