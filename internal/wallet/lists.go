package wallet

import (
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A list is a first payment and its amendments: retries, corrected files and corrected rows. Each amendment is stored
// with a client.ListLink that names the rows of which it is an attempt, and the client keeps or prunes a list as a whole.
//
// Invariant: a row gets a new attempt only once all its earlier ones are proven unpaid.

// rowAttempt is the row at index of the payment with key.
type rowAttempt struct {
	client.Row
	key   string
	index int
}

type listRow struct {
	attempts []rowAttempt // oldest first
	// isRemoved marks a row that a corrected file no longer has.
	isRemoved bool
}

func (r listRow) getLastAttempt() rowAttempt { return r.attempts[len(r.attempts)-1] }

// isPayable reports whether the row may get a new attempt.
func (r listRow) isPayable() bool { return !r.isRemoved && IsUnpaid(r.getLastAttempt().Row) }

type paymentList struct {
	payments []client.Payment // oldest first
	rows     []listRow        // by ID
	lastLink client.ListLink  // of the last payment
}

// mapListKeys returns the key of each payment's list. An amendment of an earlier version has no link, but a key that is
// derived from an earlier payment's.
func mapListKeys(payments []client.Payment) map[string]string {
	listKeys := make(map[string]string, len(payments))
	for index, payment := range payments {
		listKeys[payment.Key] = payment.Key
		if payment.List != nil {
			listKeys[payment.Key] = payment.List.Key
		} else if isUnlinkedAmendment(payment) {
			for _, earlier := range payments[:index] {
				if payment.Key == GetRetryKey(earlier.Key) || strings.HasPrefix(payment.Key, deriveKey(correctionKeyPrefix, earlier.Key)) {
					listKeys[payment.Key] = listKeys[earlier.Key]
				}
			}
		}
	}
	return listKeys
}

func isUnlinkedAmendment(payment client.Payment) bool {
	hasForm := func(prefix string, digestCount int) bool {
		return strings.HasPrefix(payment.Key, prefix) && len(payment.Key) == len(prefix)+digestCount*derivedKeyLength
	}
	return payment.List == nil && (hasForm(retryKeyPrefix, 1) || hasForm(correctionKeyPrefix, 2))
}

// findList returns the list of the payment with key, or nil if payments lacks that or the list's first payment.
func findList(key string, payments []client.Payment) *paymentList {
	list, listKeys := new(paymentList), mapListKeys(payments)
	if _, found := listKeys[listKeys[key]]; !found {
		return nil
	}
	for _, payment := range payments {
		if listKeys[payment.Key] == listKeys[key] {
			list.addPayment(payment)
		}
	}
	return list
}

func (l *paymentList) addPayment(payment client.Payment) {
	link := client.ListLink{Key: payment.Key}
	if payment.List != nil {
		link = *payment.List
	} else if len(l.payments) > 0 {
		link = l.linkOutputs(listOutputs(payment.Rows), strings.HasPrefix(payment.Key, correctionKeyPrefix))
	}
	l.payments, l.lastLink = append(l.payments, payment), link
	for index, row := range payment.Rows {
		id := len(l.rows)
		if index < len(link.RowIDs) && link.RowIDs[index] < id {
			id = link.RowIDs[index]
		} else {
			l.rows = append(l.rows, listRow{})
		}
		l.rows[id].attempts = append(l.rows[id].attempts, rowAttempt{row, payment.Key, index})
	}
	for _, id := range link.RemovedRowIDs {
		if id < len(l.rows) {
			l.rows[id].isRemoved = true
		}
	}
}

func (l *paymentList) getKey() string { return l.payments[0].Key }

// isSale reports whether the list is the payment of a sale, which has no amendments: the ledger's outcome for the sale's
// order ID is final, and a payment with another ID would not name the sale.
func (l *paymentList) isSale() bool { return l.payments[0].SaleID != "" }

// getRevision returns a number that every change of the list raises.
func (l *paymentList) getRevision() int {
	return len(l.payments) + len(slices.DeleteFunc(slices.Clone(l.rows), func(row listRow) bool { return !row.isRemoved }))
}

// listDroppedOpenRows returns the IDs of the open rows that a corrected file with outputs lacks. isUndecided reports
// that one of them is held, or that a cancellation has no outcome yet.
func (l *paymentList) listDroppedOpenRows(outputs []ledger.Output) (ids []int, isUndecided bool) {
	isRecipient := buildRecipientSet(outputs)
	for id, row := range l.rows {
		if last := row.getLastAttempt(); !last.Status.IsFinal() && !row.isRemoved && !isRecipient[last.Recipient.GetIndex()] {
			ids, isUndecided = append(ids, id), isUndecided || last.Status == client.StatusHeld
		}
	}
	isCancelling := func(payment client.Payment) bool { return payment.CancelRequested && !payment.Status.IsFinal() }
	return ids, isUndecided || slices.ContainsFunc(l.payments, isCancelling)
}

// linkOutputs makes each output an attempt of the payable row with its account. If the outputs are all that a corrected
// file has left to pay, the other outputs replace the other payable rows, in order. The rest is added or removed.
func (l *paymentList) linkOutputs(outputs []ledger.Output, isWholeFile bool) client.ListLink {
	link := client.ListLink{Key: l.getKey(), RowIDs: make([]int, len(outputs))}
	unlinked := make(map[uint32][]int) // indexes of outputs, by account
	for index, output := range outputs {
		link.RowIDs[index], unlinked[output.Recipient] = -1, append(unlinked[output.Recipient], index)
	}
	for id, row := range l.rows {
		switch account := row.getLastAttempt().Recipient.GetIndex(); {
		case !row.isPayable():
		case len(unlinked[account]) > 0:
			link.RowIDs[unlinked[account][0]], unlinked[account] = id, unlinked[account][1:]
		case isWholeFile:
			link.RemovedRowIDs = append(link.RemovedRowIDs, id)
		}
	}
	nextID := len(l.rows)
	for index, id := range link.RowIDs {
		switch {
		case id >= 0:
		case len(link.RemovedRowIDs) > 0:
			link.RowIDs[index], link.RemovedRowIDs = link.RemovedRowIDs[0], link.RemovedRowIDs[1:]
		default:
			link.RowIDs[index], nextID = nextID, nextID+1
		}
	}
	return link
}

// mapPayableRows returns the IDs of the payable rows whose last attempt is in the payment with key, by index in that.
func (l *paymentList) mapPayableRows(key string) map[int]int {
	ids := make(map[int]int)
	for id, row := range l.rows {
		if attempt := row.getLastAttempt(); attempt.key == key && row.isPayable() {
			ids[attempt.index] = id
		}
	}
	return ids
}

// findPayoutID returns the payout that the list was last paid under, or nil.
func (l *paymentList) findPayoutID() []byte {
	for _, payment := range slices.Backward(l.payments) {
		if len(payment.PayoutID) > 0 {
			return payment.PayoutID
		}
	}
	return nil
}

// ListView is what has become of the unpaid rows of one payment. Its maps are by index in the payment.
type ListView struct {
	IsPayable, IsRemoved map[int]bool
	// LaterKeys holds the key of the payment with the row's latest attempt, if that is another one.
	LaterKeys map[int]string
	HasPayout bool
}

// GetListView returns the view for the payment with key. No row is payable if the wallet no longer has its list.
func (s *Session) GetListView(key string) ListView {
	view := ListView{IsPayable: map[int]bool{}, IsRemoved: map[int]bool{}, LaterKeys: map[int]string{}}
	list := findList(key, s.Client.ListRetainedPayments())
	if list == nil {
		return view
	}
	for _, row := range list.rows {
		for _, attempt := range row.attempts {
			switch last := row.getLastAttempt(); {
			case attempt.key != key:
			case last.key != key:
				view.LaterKeys[attempt.index] = last.key
			case row.isRemoved && IsUnpaid(last.Row):
				view.IsRemoved[attempt.index] = true
			case row.isPayable() && !list.isSale():
				view.IsPayable[attempt.index] = true
			}
		}
	}
	view.HasPayout = list.findPayoutID() != nil
	return view
}
