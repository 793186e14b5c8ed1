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
	// MayBeRerun marks a single payment whose command or form draws a new key at each run.
	MayBeRerun bool `json:"rerun,omitempty"`
	// IsRepeat and ContinuesLatestList are those of client.Order, as are PaysAgain and PlanDigest.
	IsRepeat            bool `json:"repeat,omitempty"`
	ContinuesLatestList bool `json:"continues,omitempty"`
	// IsRetry starts a later attempt if Key is in use. With a Revision, it does so only from that state of the payment.
	IsRetry  bool   `json:"retry,omitempty"`
	Revision string `json:"revision,omitempty"`
	// PaysCancelled and PaysHeld confirm the rows that Plan counts.
	PaysCancelled bool   `json:"pay_cancelled,omitempty"`
	PaysHeld      bool   `json:"pay_held,omitempty"`
	PaysAgain     bool   `json:"pay_again,omitempty"`
	PlanDigest    string `json:"plan,omitempty"`
}

func (o Order) isList() bool { return o.IsList || len(o.Outputs) != 1 }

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
	order.IsRepeat, order.PaysAgain, order.ContinuesLatestList = o.IsRepeat, o.PaysAgain, o.ContinuesLatestList
	order.MayBeRerun, order.PlanDigest = o.MayBeRerun, o.PlanDigest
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

// Pay executes the Plan of order, if order answers its questions. It durably queues the rows, or signs their code.
func (s *Session) Pay(order Order) (client.Payment, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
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
	plan, err := s.PlanOrder(order)
	if err == nil && !plan.NeedsReading {
		err = plan.checkAnswers(order)
	}
	if err != nil {
		return client.Payment{}, err
	}
	payment, err := s.executePlan(order, plan)
	if errors.Is(err, client.ErrPlanChanged) && order.PlanDigest == "" {
		err = client.ErrReadingHistory
	}
	return payment, s.explainQuestion(err, order, plan)
}

func (s *Session) executePlan(order Order, plan Plan) (client.Payment, error) {
	converted := order.convert()
	if plan.NeedsReading {
		converted.PlanDigest = cmp.Or(order.PlanDigest, plan.Digest) // The reading may end before the client plans again.
	}
	switch {
	case plan.IsRetry && !plan.StartsAttempt:
		return *plan.Previous, nil
	case plan.IsRetry:
		payment, err := s.Client.Retry(converted)
		if err == nil && payment.Code != "" && !order.IsCarried {
			return s.Client.SendDirectly(payment.Key)
		}
		return payment, err
	case order.IsCarried:
		return s.Client.SignCode(converted, order.SaleID)
	case order.SaleID != "":
		return s.paySaleDirectly(order)
	}
	return s.Client.Pay(converted)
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
