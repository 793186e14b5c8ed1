package wallet

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	retryKeyPrefix         = "retry-"
	correctionKeyPrefix    = "correction-"
	rowCorrectionKeyPrefix = "row-"
	derivedKeyLength       = 16
)

// GetRetryKey returns the key of the payment that retries the unpaid rows of the one with key.
func GetRetryKey(key string) string { return deriveKey(retryKeyPrefix, key) }

func deriveKey(prefix, source string) string {
	return prefix + strings.ToLower(computeCodeDigest(source)[:derivedKeyLength])
}

// IsRetry reports whether the order is a result of PrepareRetry.
func (o Order) IsRetry() bool { return o.Corrects != "" && strings.HasPrefix(o.Key, retryKeyPrefix) }

// startAmendment makes order continue the present state of list. Without a payout it gets that of the list: the rows
// would otherwise be paid from the wallet's own money, and stay payable in the payout.
func (s *Session) startAmendment(order Order, list *paymentList) Order {
	order.Corrects, order.Revision, order.IsList, order.IsRepeat = list.getKey(), list.getRevision(), true, false
	if !order.hasPayout() {
		order.PayoutID = list.findPayoutID()
		order.Payout = s.GetOverview().GetPayoutName(client.Payment{PayoutID: order.PayoutID})
	}
	return order
}

// checkAmendment returns an error unless the list that order amends is no sale and is unchanged since order was prepared,
// and the wallet has all later payments, one of which may have paid a row.
func (s *Session) checkAmendment(order Order) error {
	if order.Corrects == "" {
		return nil
	}
	if _, err := s.Client.GetPayment(order.GetKey()); err == nil {
		return nil
	}
	switch list := findList(order.Corrects, s.Client.ListRetainedPayments()); {
	case list == nil || list.payments[0].HasPrunedSuccessor:
		return NewError(KindNothingToRetry, "error.incomplete_history", QuoteText(order.Corrects))
	case list.isSale():
		return NewError(KindNothingToRetry, "error.sale_not_amendable")
	case list.getRevision() != order.Revision:
		return NewError(KindNothingToRetry, "error.list_changed")
	}
	return nil
}

// PrepareRetry returns the order for those unpaid rows of a final payment that no later payment of its list has taken
// over. Its key follows from key, so they are retried once. An empty payoutName keeps the list's payout.
func (s *Session) PrepareRetry(key, payoutName string) (Order, error) {
	payment, err := s.Client.GetPayment(key)
	if err != nil {
		return Order{}, err
	}
	list := findList(key, s.Client.ListRetainedPayments())
	switch {
	case !payment.Status.IsFinal() || tallyRows(payment.Rows).unpaidCount == 0:
		return Order{}, NewError(KindNothingToRetry, "error.nothing_to_retry")
	case list == nil:
		return Order{}, NewError(KindNothingToRetry, "error.incomplete_history", QuoteText(key))
	}
	order := s.startAmendment(Order{Key: GetRetryKey(key), Payout: payoutName}, list)
	if earlier, err := s.Client.GetPayment(order.Key); err == nil {
		if payoutName == "" {
			order.Payout, order.PayoutID = s.GetOverview().GetPayoutName(earlier), earlier.PayoutID
		} else if !bytes.Equal(earlier.PayoutID, order.convert().PayoutID) {
			return Order{}, NewError(KindNothingToRetry, "error.already_retried", order.Key)
		}
		order.Outputs = listOutputs(earlier.Rows)
		return order, nil
	}
	ids := list.mapPayableRows(key)
	for index, row := range payment.Rows {
		if id, found := ids[index]; found {
			order.Outputs, order.RowIDs = append(order.Outputs, convertOutput(row.Output)), append(order.RowIDs, id)
		}
	}
	if len(order.Outputs) == 0 {
		return Order{}, NewError(KindNothingToRetry, "error.rows_replaced")
	}
	return order, s.checkAmendment(order)
}

// PrepareRowCorrection returns the order that pays output in place of the unpaid row at index of the payment with key.
func (s *Session) PrepareRowCorrection(key string, index int, output ledger.Output) (Order, error) {
	list := findList(key, s.Client.ListRetainedPayments())
	if list == nil {
		return Order{}, NewError(KindNothingToRetry, "error.incomplete_history", QuoteText(key))
	}
	order := Order{Key: deriveKey(rowCorrectionKeyPrefix, fmt.Sprint(index, " ", key)), Outputs: []ledger.Output{output}}
	order = s.startAmendment(order, list)
	if earlier, err := s.Client.GetPayment(order.Key); err == nil && order.Matches(earlier) {
		return order, nil
	}
	id, found := list.mapPayableRows(key)[index]
	if !found {
		return Order{}, NewError(KindNothingToRetry, "error.rows_replaced")
	}
	order.RowIDs = []int{id}
	return order, s.checkAmendment(order)
}

// PrepareCorrection returns the order for those rows of a corrected file whose account has got nothing, and the rows
// that the user must decide on. order.Corrects is the key of any payment of the file's list. Two corrections that are
// prepared from the same state of the list have one key. If the file leaves nothing to pay, the unpaid rows that it
// lacks are removed at once. If order is a prepared amendment and no file, the list's other rows stay as they are.
func (s *Session) PrepareCorrection(order Order) (_ Order, undecided []ledger.Output, _ error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	payments := s.Client.ListRetainedPayments()
	list := findList(order.Corrects, payments)
	if list == nil || isUnlinkedAmendment(list.payments[0]) {
		return Order{}, nil, NewError(KindNothingToRetry, "error.no_list_to_correct", QuoteText(order.Corrects))
	}
	isAmendment := len(order.RowIDs) > 0
	openIDs, isUndecided := list.listDroppedOpenRows(order.Outputs)
	if isUndecided && !isAmendment {
		return Order{}, nil, NewError(KindNothingToRetry, "error.list_open")
	} else if isAmendment && order.Revision != list.getRevision() {
		return Order{}, nil, NewError(KindNothingToRetry, "error.list_changed")
	}
	order = s.startAmendment(order, list)
	rows := classifyRows(order, s.prependPrunedLists(order, payments))
	link := list.linkOutputs(rows.unpaid, true)
	link.RemovedRowIDs = append(link.RemovedRowIDs, openIDs...)
	if isAmendment {
		link.RowIDs, link.RemovedRowIDs = order.selectRowIDs(rows.unpaid), order.RemovedRowIDs
	}
	order.Outputs, order.RowIDs, order.RemovedRowIDs = rows.unpaid, link.RowIDs, link.RemovedRowIDs
	source := fmt.Sprintf("%d %x %v", order.Revision, order.convert().PayoutID, order.Outputs)
	order.Key = deriveKey(deriveKey(correctionKeyPrefix, order.Corrects), source)
	err := s.checkAmendment(order)
	if err == nil && len(rows.unpaid) == 0 && len(link.RemovedRowIDs) > 0 {
		list.lastLink.RemovedRowIDs = append(list.lastLink.RemovedRowIDs, link.RemovedRowIDs...)
		err = s.Client.SetListLink(list.payments[len(list.payments)-1].Key, list.lastLink)
	}
	switch {
	case err != nil:
		return Order{}, nil, err
	case len(rows.unpaid) > 0:
		return order, rows.undecided, nil
	case len(rows.undecided) > 0:
		return Order{}, rows.undecided, NewUndecidedError(rows.undecided)
	}
	return Order{}, nil, NewError(KindNothingToRetry, "error.nothing_missing")
}

// selectRowIDs returns the IDs of outputs, which are a subsequence of the order's.
func (o Order) selectRowIDs(outputs []ledger.Output) (ids []int) {
	for index, id := range o.RowIDs {
		if len(ids) < len(outputs) && o.Outputs[index] == outputs[len(ids)] {
			ids = append(ids, id)
		}
	}
	return ids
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
