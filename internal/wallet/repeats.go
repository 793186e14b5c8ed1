package wallet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The ledger pays one idempotency key once. This file recognises the same rows under a new key, which is what a user
// produces by repeating a command or by loading a corrected file. Only the user can say whether that is intended.

// repeatWindow is how long a finished payment makes an equal single payment a suspected repeat.
const repeatWindow = time.Hour

var (
	errNoListToCorrect   = NewError(KindNothingToRetry, "error.no_list_to_correct")
	errIncompleteHistory = NewError(KindNothingToRetry, "error.incomplete_history")
)

// Repeat describes the earlier payments that have paid, or may still pay, rows of an order.
type Repeat struct {
	// Key and CreatedAt are those of the newest one. Key is empty if it has left the history or another copy made it.
	Key       string
	CreatedAt time.Time
	// Rows are the order's rows. They are nil if the earlier rows are no longer known; all rows are then repeated.
	Rows []RepeatedRow

	// isMostlyListed is set if the earlier lists in the history have more than half of the order's recipients.
	isMostlyListed bool
	// hasPrunedSuccessor is set if a payment that followed one of them has left the history.
	hasPrunedSuccessor bool
}

// RepeatedRow is a row of an order, with the part of it that is paid or on its way.
type RepeatedRow struct {
	ledger.Output
	PaidAmount uint64 // can exceed Amount
}

// ListMissing returns what each row lacks, without the rows that lack nothing.
func (r *Repeat) ListMissing() (outputs []ledger.Output) {
	for _, row := range r.Rows {
		if row.Amount > row.PaidAmount {
			outputs = append(outputs, ledger.Output{Recipient: row.Recipient, Amount: row.Amount - row.PaidAmount})
		}
	}
	return outputs
}

// ListChanged returns the rows whose account was paid another amount.
func (r *Repeat) ListChanged() []RepeatedRow {
	isUnchanged := func(row RepeatedRow) bool { return row.PaidAmount == 0 || row.PaidAmount == row.Amount }
	return slices.DeleteFunc(slices.Clone(r.Rows), isUnchanged)
}

// CountPaid returns the number of rows that lack nothing.
func (r *Repeat) CountPaid() int { return len(r.Rows) - len(r.ListMissing()) }

// FindRepeat returns what order repeats, or nil. An order whose key is in use repeats nothing: it is that payment.
func (s *Session) FindRepeat(order Order) *Repeat {
	converted := order.convert()
	if _, err := s.Client.GetPayment(converted.Key); err == nil {
		return nil
	}
	payments := s.Client.ListPayments()
	checkedIndex := slices.IndexFunc(payments, func(payment client.Payment) bool {
		return payment.Key == order.CheckedUntil
	})
	// The ledger skips the rows that a payout has paid.
	payments = slices.DeleteFunc(payments[checkedIndex+1:], func(payment client.Payment) bool {
		return len(converted.PayoutID) > 0 && len(payment.PayoutID) > 0
	})
	if !order.isList() {
		return s.findRepeatedPayment(order.Outputs[0], payments)
	}
	if repeat := findRepeatedRows(order.Outputs, payments); repeat != nil {
		return repeat
	}
	if order.CheckedUntil != "" {
		return findAmendedRows(order.Outputs, payments)
	}
	match, found := s.Client.FindMatchingList(converted.Outputs)
	if found && match.Key == "" && len(converted.PayoutID) == 0 {
		return &Repeat{CreatedAt: match.CreatedAt}
	}
	return nil
}

func (s *Session) findRepeatedPayment(output ledger.Output, payments []client.Payment) *Repeat {
	for _, earlier := range slices.Backward(payments) {
		isRecent := !earlier.Status.IsFinal() || time.Since(getOutcomeTime(earlier)) < repeatWindow
		if isRecent && slices.Contains(listPaidOutputs(earlier), output) {
			return &Repeat{Key: earlier.Key, CreatedAt: earlier.CreatedAt}
		}
	}
	for _, other := range s.Client.ListOtherPayments() {
		if other.Row != nil && convertOutput(other.Row.Output) == output && !IsUnpaid(*other.Row) {
			return new(Repeat)
		}
	}
	return nil
}

func listPaidOutputs(payment client.Payment) []ledger.Output {
	return listOutputs(slices.DeleteFunc(slices.Clone(payment.Rows), IsUnpaid))
}

// isAmendment reports whether payment is a retry or a correction.
func isAmendment(payment client.Payment) bool {
	return strings.HasPrefix(payment.Key, retryKeyPrefix) || strings.HasPrefix(payment.Key, correctionKeyPrefix)
}

// findAmendedRows compares a retry or a correction with the others among payments. Those can have paid the same row
// at another amount, so any payment to one of its recipients counts.
func findAmendedRows(outputs []ledger.Output, payments []client.Payment) *Repeat {
	isRecipient, isRow := make(map[uint32]bool), make(map[ledger.Output]bool)
	for _, output := range outputs {
		isRecipient[output.Recipient] = true
	}
	var amendments []client.Payment
	for _, payment := range slices.Backward(payments) {
		if !isAmendment(payment) {
			continue
		}
		amendments = append(amendments, payment)
		for _, output := range listOutputs(payment.Rows) {
			isRow[output] = isRecipient[output.Recipient]
		}
	}
	return buildRepeat(outputs, isRow, amendments)
}

// findRepeatedRows adds up what the recipients of a list have got, going from the newest payment to the oldest.
//
// An earlier list counts if it has one of the rows, paid or not. Single payments, retries and corrections count with
// the list before them. The search ends at a list of which at least half of the paid recipients were already seen in a
// newer one: that is an earlier round to the same people, such as last week's. Of a payment without one of
// the rows, only those count that repeat an unpaid row of a counted list before it.
func findRepeatedRows(outputs []ledger.Output, payments []client.Payment) *Repeat {
	isRow, isRecipient := make(map[ledger.Output]bool), make(map[uint32]bool)
	for _, output := range outputs {
		isRow[output], isRecipient[output.Recipient] = true, true
	}
	var counted, pending, skipped []client.Payment
	isListed, isCounted := make(map[uint32]bool), make(map[uint32]bool)
	isOtherRecipient := func(output ledger.Output) bool { return !isRecipient[output.Recipient] }
	for _, earlier := range slices.Backward(payments) {
		shared := slices.DeleteFunc(listOutputs(earlier.Rows), isOtherRecipient)
		hasRow := slices.ContainsFunc(shared, func(output ledger.Output) bool { return isRow[output] })
		if isAmendment(earlier) || hasRow && len(earlier.Rows) == 1 {
			pending = append(pending, earlier)
			continue
		}
		if !hasRow {
			skipped = append(skipped, earlier)
			continue
		}
		pending = append(pending, takeRepaidRows(earlier, skipped))
		compared := slices.DeleteFunc(listPaidOutputs(earlier), isOtherRecipient)
		if len(compared) == 0 { // The payments that count with the list then identify its round.
			for _, payment := range pending {
				compared = append(compared, slices.DeleteFunc(listPaidOutputs(payment), isOtherRecipient)...)
			}
		}
		if len(compared) == 0 {
			compared = shared
		}
		unlisted := slices.DeleteFunc(slices.Clone(compared), func(output ledger.Output) bool {
			return isListed[output.Recipient]
		})
		if 2*len(unlisted) <= len(compared) {
			break
		}
		for _, output := range shared {
			isCounted[output.Recipient] = true
		}
		counted, pending = slices.Concat(counted, pending, []client.Payment{earlier}), nil
		// A list that paid nothing, such as a cancelled repeat, does not hide the one before it.
		if MayHavePaid(earlier) {
			for _, output := range shared {
				isListed[output.Recipient] = true
			}
		}
	}
	if len(isListed) == 0 {
		counted = append(counted, pending...)
	}
	repeat := buildRepeat(outputs, isRow, counted)
	if repeat != nil {
		repeat.isMostlyListed = 2*len(isCounted) > len(isRecipient)
		repeat.hasPrunedSuccessor = slices.ContainsFunc(counted, func(payment client.Payment) bool {
			return payment.HasPrunedSuccessor
		})
	}
	return repeat
}

// takeRepaidRows returns a payment with the paid rows of later payments that equal an unpaid row of list. It removes
// them from later, so that they count once.
func takeRepaidRows(list client.Payment, later []client.Payment) (repaid client.Payment) {
	unpaidCounts := make(map[client.Output]int)
	for _, row := range list.Rows {
		if IsUnpaid(row) {
			unpaidCounts[row.Output]++
		}
	}
	for index := 0; index < len(later) && len(unpaidCounts) > 0; index++ {
		var remaining []client.Row
		for _, row := range later[index].Rows {
			if unpaidCounts[row.Output] > 0 && !IsUnpaid(row) {
				unpaidCounts[row.Output]--
				repaid.Rows = append(repaid.Rows, row)
			} else {
				remaining = append(remaining, row)
			}
		}
		later[index].Rows = remaining
	}
	return repaid
}

// buildRepeat credits outputs with what payments, newest first, have paid. It returns nil if they paid no equal row.
func buildRepeat(outputs []ledger.Output, isRow map[ledger.Output]bool, payments []client.Payment) (repeat *Repeat) {
	paidAmounts := make(map[uint32]uint64)
	for _, payment := range payments {
		for _, output := range listPaidOutputs(payment) {
			paidAmounts[output.Recipient] += output.Amount
			if repeat == nil && isRow[output] {
				repeat = &Repeat{Key: payment.Key, CreatedAt: payment.CreatedAt}
			}
		}
	}
	if repeat == nil {
		return nil
	}
	lastIndexes := make(map[uint32]int)
	for index, output := range outputs {
		credit := min(output.Amount, paidAmounts[output.Recipient])
		paidAmounts[output.Recipient] -= credit
		lastIndexes[output.Recipient] = index
		repeat.Rows = append(repeat.Rows, RepeatedRow{output, credit})
	}
	for recipient, index := range lastIndexes {
		repeat.Rows[index].PaidAmount += paidAmounts[recipient]
	}
	return repeat
}

// checkRepeat returns an error if order needs the user's confirmation that it is a new payment.
func (s *Session) checkRepeat(order Order) error {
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
	case order.CheckedUntil != "" && len(repeat.ListChanged()) > 0:
		return NewError(KindRepeatedList, "error.amended_rows", FormatTime(repeat.CreatedAt))
	case len(repeat.ListMissing()) == 0:
		return NewError(KindRepeatedList, "error.repeated_list", FormatTime(repeat.CreatedAt))
	}
	return NewError(KindRepeatedList, "error.repeated_rows",
		FormatTime(repeat.CreatedAt), repeat.CountPaid(), len(repeat.Rows))
}

// PrepareCorrection returns the order for what the rows of a list still lack, and the rows whose account was paid
// another amount. Two corrections that are prepared from the same history have one key. It fails if it cannot
// tell what the rows have got, since they would then be paid in full.
func (s *Session) PrepareCorrection(order Order) (Order, []RepeatedRow, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	key := order.Key
	// Another copy of the wallet has another history, and so derives another key.
	order.Key, order.IsList, order.HasRandomKey = "", true, true
	repeat := s.FindRepeat(order)
	if repeat == nil && len(order.convert().PayoutID) > 0 { // The ledger skips the rows that are paid.
		order.Key = key
		return order, nil, nil
	}
	if repeat == nil {
		return Order{}, nil, errNoListToCorrect
	}
	order.Outputs = repeat.ListMissing()
	if len(order.Outputs) == 0 {
		return Order{}, nil, NewError(KindNothingToRetry, "error.nothing_missing")
	}
	payments := s.Client.ListPayments()
	if !repeat.isMostlyListed && len(payments) >= s.historyLimit {
		return Order{}, nil, errNoListToCorrect
	}
	if repeat.hasPrunedSuccessor {
		return Order{}, nil, errIncompleteHistory
	}
	order.CheckedUntil = payments[len(payments)-1].Key
	order.Key = deriveKey(correctionKeyPrefix, fmt.Sprint(order.CheckedUntil, order.Payout, order.Outputs))
	return order, repeat.ListChanged(), nil
}
