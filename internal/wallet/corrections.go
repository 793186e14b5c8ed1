package wallet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// One rule covers new lists, retries and corrections: without Order.IsRepeat, a list pays no account that a payment
// in the history may have paid. Order.Corrects exempts only the payments before the named list, and only for that
// list's accounts. The named list and all later payments must be in the history, so an account that got anything since
// then gets nothing more. No amount is computed, and no payment is assigned to a week.

// rowClasses partitions the rows of a list. It omits those that the corrected list, its retry or its corrections pay.
type rowClasses struct {
	unpaid    []ledger.Output
	undecided []ledger.Output // the account got another amount, or got it from another payment
	// newest is the newest payment that keeps a row out of unpaid, or nil.
	newest *client.Payment
}

func buildRecipientSet(outputs []ledger.Output) map[uint32]bool {
	isRecipient := make(map[uint32]bool, len(outputs))
	for _, output := range outputs {
		isRecipient[output.Recipient] = true
	}
	return isRecipient
}

// buildRowFilter returns whether a row of payments[index] concerns order. One of another amount does not if order has a
// payout, which pays only approved amounts. Nor does a purchase concern a new list: a single payment of another amount
// that follows no list with its account.
func buildRowFilter(order Order, payments []client.Payment) func(index int, output ledger.Output) bool {
	isRecipient, isRow := buildRecipientSet(order.Outputs), make(map[ledger.Output]bool)
	for _, output := range order.Outputs {
		isRow[output] = true
	}
	firstListIndexes := make(map[uint32]int)
	for index, payment := range slices.Backward(payments) {
		mayBePurchase := order.Corrects == "" && len(payment.Rows) == 1 && !isAmendment(payment.Key)
		if mayBePurchase || order.hasPayout() {
			continue
		}
		for _, output := range listOutputs(payment.Rows) {
			if isRecipient[output.Recipient] {
				firstListIndexes[output.Recipient] = index
			}
		}
	}
	return func(index int, output ledger.Output) bool {
		firstIndex, isListed := firstListIndexes[output.Recipient]
		return isListed && index >= firstIndex || isRow[output]
	}
}

// classifyRows compares order with payments, which are oldest first.
func classifyRows(order Order, payments []client.Payment) (rows rowClasses) {
	isPaid, settledCounts := make(map[uint32]bool), make(map[ledger.Output]int)
	isComparable, hasPayout := buildRowFilter(order, payments), order.hasPayout()
	var isExempt map[uint32]bool
	for index, payment := range slices.Backward(payments) {
		isCheckedByLedger := hasPayout && len(payment.PayoutID) > 0
		isOwn := belongsToList(payment.Key, order.Corrects)
		for _, output := range listPaidOutputs(payment) {
			if isCheckedByLedger || isExempt[output.Recipient] || !isComparable(index, output) {
				continue
			}
			isPaid[output.Recipient] = true
			if isOwn {
				settledCounts[output]++
			}
			if rows.newest == nil {
				rows.newest = &payments[index]
			}
		}
		if payment.Key == order.Corrects {
			isExempt = buildRecipientSet(listOutputs(payment.Rows))
		}
	}
	for _, output := range order.Outputs {
		switch {
		case !isPaid[output.Recipient]:
			rows.unpaid = append(rows.unpaid, output)
		case settledCounts[output] > 0:
			settledCounts[output]--
		default:
			rows.undecided = append(rows.undecided, output)
		}
	}
	return rows
}

// belongsToList reports whether key is listKey, or that of its retry or of one of its corrections.
func belongsToList(key, listKey string) bool {
	isCorrection := strings.HasPrefix(key, deriveKey(correctionKeyPrefix, listKey))
	return key == listKey || key == GetRetryKey(listKey) || isCorrection
}

// inheritPayout gives a correction that names no payout the one that its list was last paid under, if any. The rows
// would otherwise be paid from the wallet's own money, and stay payable in the payout.
func (s *Session) inheritPayout(order Order, payments []client.Payment) Order {
	for _, payment := range slices.Backward(payments) {
		if !order.hasPayout() && len(payment.PayoutID) > 0 && belongsToList(payment.Key, order.Corrects) {
			order.Payout, order.PayoutID = s.GetOverview().GetPayoutName(payment), payment.PayoutID
		}
	}
	return order
}

// isAmendment reports whether key is that of a retry or a correction.
func isAmendment(key string) bool {
	return strings.HasPrefix(key, retryKeyPrefix) || strings.HasPrefix(key, correctionKeyPrefix)
}

// suggestList returns the list that order corrects, or else the newest paid one with most of its accounts, or nil.
func suggestList(order Order, payments []client.Payment) *client.Payment {
	isRecipient := buildRecipientSet(order.Outputs)
	isOtherRecipient := func(row client.Row) bool { return !isRecipient[row.Recipient.GetIndex()] }
	for _, payment := range slices.Backward(payments) {
		sharedCount := len(slices.DeleteFunc(slices.Clone(payment.Rows), isOtherRecipient))
		isSimilar := 2*sharedCount > len(isRecipient) && MayHavePaid(payment) && !isAmendment(payment.Key)
		if payment.Key == order.Corrects || order.Corrects == "" && isSimilar {
			return &payment
		}
	}
	return nil
}

// checkHistory returns an error unless the history has the list that order corrects, and all later payments.
func (s *Session) checkHistory(order Order) error {
	_, err := s.Client.GetPayment(order.GetKey())
	if err == nil || order.Corrects == "" || order.hasPayout() {
		return nil
	}
	list, err := s.Client.GetPayment(order.Corrects)
	if err != nil || list.HasPrunedSuccessor {
		return NewError(KindNothingToRetry, "error.incomplete_history", QuoteText(order.Corrects))
	}
	return nil
}

// NewUndecidedError returns the error that names the undecided rows of PrepareCorrection, or nil if there are none.
func NewUndecidedError(undecided []ledger.Output) error {
	if len(undecided) == 0 {
		return nil
	}
	accounts := make([]string, len(undecided))
	for index, row := range undecided {
		accounts[index] = ledger.FormatAccount(row.Recipient)
	}
	return NewError(KindUndecidedRows, "error.undecided_rows", strings.Join(accounts, ", "))
}

// PrepareCorrection returns the order for those rows of a corrected file whose account has got nothing, and the rows
// that the user must decide on. order.Corrects is the key under which the file was first paid. Two corrections that
// are prepared from the same history have one key. An order without a payout gets that of the list.
func (s *Session) PrepareCorrection(order Order) (_ Order, undecided []ledger.Output, _ error) {
	isRetry, payments := order.Key == GetRetryKey(order.Corrects), s.Client.ListPayments()
	isNamed := func(payment client.Payment) bool { return payment.Key == order.Corrects }
	if !slices.ContainsFunc(payments, isNamed) || isAmendment(order.Corrects) && !isRetry {
		return Order{}, nil, NewError(KindNothingToRetry, "error.no_list_to_correct", QuoteText(order.Corrects))
	}
	rows := classifyRows(order, payments)
	order.Outputs, order.IsList, order.IsRepeat = rows.unpaid, true, false
	source := fmt.Sprint(payments[len(payments)-1].Key, order.Payout, order.Outputs)
	order.Key = deriveKey(deriveKey(correctionKeyPrefix, order.Corrects), source)
	err := s.checkHistory(order)
	switch {
	case err != nil:
		return Order{}, nil, err
	case len(rows.unpaid) > 0:
		return s.inheritPayout(order, payments), rows.undecided, nil
	case len(rows.undecided) > 0:
		return Order{}, rows.undecided, NewUndecidedError(rows.undecided)
	}
	return Order{}, nil, NewError(KindNothingToRetry, "error.nothing_missing")
}
