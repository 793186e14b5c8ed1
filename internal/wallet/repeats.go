package wallet

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The ledger pays one idempotency key once. This file recognises the same payment under a new key, which is what a user
// produces by repeating a command or by loading a corrected file. Only the user can say whether that is intended.

// repeatWindow is how long after its outcome no command without a key of the user's repeats a payment.
const repeatWindow = client.RepeatWindow

// Repeat describes the earlier payments that have paid, or may still pay, accounts of an order.
type Repeat struct {
	// Key and CreatedAt are those of the newest one. Key is empty if it has left the history or another copy made it.
	Key       string
	CreatedAt time.Time
	// RowCount is the number of the order's rows whose account they pay.
	RowCount int
	// List is a suggestion for Order.Corrects, or nil.
	List *client.Payment
	// ListRowCount is the number of the order's rows that a correction of List would not pay.
	ListRowCount int
	// hasEqualRows is set if a list that has left the history had the order's rows.
	hasEqualRows bool
}

// FindRepeat returns what order repeats, or nil. An order whose key is in use repeats nothing: it is that payment.
func (s *Session) FindRepeat(order Order) *Repeat {
	converted := order.convert()
	if _, err := s.Client.GetPayment(converted.Key); err == nil || errors.Is(err, client.ErrPruned) {
		return nil
	}
	payments := s.Client.ListRetainedPayments()
	if !order.isList() {
		return s.findRepeatedPayment(order, payments)
	}
	if rows := classifyRows(order, s.prependPrunedLists(order, payments)); rows.newest != nil {
		repeat := &Repeat{
			Key: rows.newest.Key, CreatedAt: rows.newest.CreatedAt, RowCount: len(order.Outputs) - len(rows.unpaid),
			List: suggestList(order, payments),
		}
		if repeat.List != nil {
			order.Corrects = repeat.List.Key
			repeat.ListRowCount = len(order.Outputs) - len(classifyRows(order, s.prependPrunedLists(order, payments)).unpaid)
		}
		return repeat
	}
	if order.Corrects != "" {
		return nil
	}
	if match, found := s.Client.FindMatchingList(converted.Outputs); found && match.Key == "" && len(converted.PayoutID) == 0 {
		return &Repeat{CreatedAt: match.CreatedAt, RowCount: len(order.Outputs), hasEqualRows: true}
	}
	if rowCount, createdAt := s.Client.CountPrunedRecipients(converted); rowCount > 0 {
		return &Repeat{CreatedAt: createdAt, RowCount: rowCount}
	}
	return nil
}

func (s *Session) findRepeatedPayment(order Order, payments []client.Payment) *Repeat {
	output, hasPayout, isRecent := order.Outputs[0], order.hasPayout(), s.buildRecencyFilter(order)
	for _, earlier := range slices.Backward(payments) {
		isCheckedByLedger := hasPayout && len(earlier.PayoutID) > 0
		if isRecent(earlier) && !isCheckedByLedger && slices.Contains(listPaidOutputs(earlier), output) {
			return &Repeat{Key: earlier.Key, CreatedAt: earlier.CreatedAt}
		}
	}
	// After an upgrade the wallet lists payments that it has yet to read again.
	isEqual := func(other client.OtherPayment) bool {
		return other.Row != nil && convertOutput(other.Row.Output) == output && !IsUnpaid(*other.Row)
	}
	if s.Client.HasOtherPayment(order.convert().Outputs[0]) || slices.ContainsFunc(s.Client.ListOtherPayments(), isEqual) {
		return new(Repeat)
	}
	return nil
}

func listPaidOutputs(payment client.Payment) []ledger.Output {
	return listOutputs(slices.DeleteFunc(slices.Clone(payment.Rows), IsUnpaid))
}

// buildRecencyFilter returns whether a payment is open or within repeatWindow. It measures the age on the phone's clock
// and on the network's, since either may have been changed, and takes the lesser. Without a connection the network's
// is that of the latest proof. A sale has an ID of its own, so the phone's clock is enough for its buyer.
func (s *Session) buildRecencyFilter(order Order) func(client.Payment) bool {
	networkTime := s.Client.GetHealth().NetworkTime
	if networkTime.IsZero() && order.SaleID == "" {
		networkTime = cmp.Or(s.Client.GetBalance().Time, time.Unix(0, 0))
	}
	return func(payment client.Payment) bool {
		age := time.Since(cmp.Or(payment.FinalPhoneTime, getOutcomeTime(payment)))
		if !networkTime.IsZero() {
			age = min(age, networkTime.Sub(getOutcomeTime(payment)))
		}
		return !payment.Status.IsFinal() || age < repeatWindow
	}
}

// checkRerun returns an error if order is new, and a recent payment may have paid its accounts. Whatever made that
// payment, it may have done the work of an earlier run of the same command.
func (s *Session) checkRerun(order Order) error {
	isRecent := s.buildRecencyFilter(order)
	payments := slices.DeleteFunc(s.Client.ListRetainedPayments(), func(payment client.Payment) bool { return !isRecent(payment) })
	rows := classifyRows(order, payments)
	if _, err := s.Client.GetPayment(order.Key); err == nil || rows.newest == nil {
		return nil
	}
	return NewError(KindRepeatedList, "error.repeated_rows", FormatTime(rows.newest.CreatedAt),
		len(order.Outputs)-len(rows.unpaid), len(order.Outputs), QuoteText(rows.newest.Key))
}

// checkRepeat returns an error if order needs the user's confirmation that it is a new payment.
func (s *Session) checkRepeat(order Order) error {
	if order.IsRepeat && order.MayBeRerun {
		return s.checkRerun(order)
	}
	if order.IsRepeat || !order.isList() && !order.HasRandomKey {
		return nil
	}
	repeat := s.FindRepeat(order)
	switch {
	case repeat == nil:
		return nil
	case repeat.CreatedAt.IsZero():
		return NewError(KindRepeatedPayment, "error.repeated_by_copy")
	case !order.isList():
		return NewError(KindRepeatedPayment, "error.repeated_payment",
			FormatTime(repeat.CreatedAt), QuoteText(repeat.Key))
	case repeat.hasEqualRows:
		return NewError(KindRepeatedList, "error.repeated_list", FormatTime(repeat.CreatedAt))
	case repeat.Key == "":
		return NewError(KindRepeatedList, "error.repeated_pruned_rows", FormatTime(repeat.CreatedAt), repeat.RowCount, len(order.Outputs))
	}
	return NewError(KindRepeatedList, "error.repeated_rows",
		FormatTime(repeat.CreatedAt), repeat.RowCount, len(order.Outputs), QuoteText(repeat.Key))
}
