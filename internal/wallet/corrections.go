package wallet

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// One rule covers new lists and amendments: without Order.IsRepeat, a list pays no account that a retained payment may
// have paid. An amendment ignores only the payments before its list, and only for that list's rows. So an account that
// got anything since then gets nothing more. No amount is computed.

// rowClasses partitions the rows of a list. It omits those that the amended list has paid or is paying.
type rowClasses struct {
	unpaid    []ledger.Output
	undecided []ledger.Output // the account may have got another amount, or got it from another payment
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

func buildRowSet(outputs []ledger.Output) map[ledger.Output]bool {
	isRow := make(map[ledger.Output]bool, len(outputs))
	for _, output := range outputs {
		isRow[output] = true
	}
	return isRow
}

// buildRowFilter returns whether a row of payment concerns order. A single payment of another amount does not concern
// a new list under a payout, whose rows the office has approved and pays for.
func buildRowFilter(order Order) func(payment *client.Payment, output ledger.Output) bool {
	isRecipient, isRow := buildRecipientSet(order.Outputs), buildRowSet(order.Outputs)
	isNewPayout := order.Corrects == "" && order.hasPayout()
	return func(payment *client.Payment, output ledger.Output) bool {
		isSingle := len(payment.Rows) == 1 && payment.List == nil && !isUnlinkedAmendment(*payment)
		return isRow[output] || isRecipient[output.Recipient] && (!isNewPayout || !isSingle)
	}
}

// buildExemptionFilter returns whether an amendment of list ignores what payments[index] paid to an account. That is
// so for a payment before the list, if the list has the account. It is also so for the accounts that take the place of
// unpaid rows, as after a mistyped number, if the list repeats the earlier one, which is thus an earlier round.
func buildExemptionFilter(order Order, list *paymentList, payments []client.Payment) func(int, uint32) bool {
	if list == nil {
		// The ledger skips the accounts that the order's payout has paid, whatever else they got.
		var skipped []ledger.Output
		payoutID := order.convert().PayoutID
		for _, payment := range payments {
			if len(payoutID) > 0 && bytes.Equal(payment.PayoutID, payoutID) {
				skipped = append(skipped, listOutputs(slices.DeleteFunc(slices.Clone(payment.Rows), func(row client.Row) bool {
					return row.Status != client.StatusConfirmed && !IsAlreadyPaid(row)
				}))...)
			}
		}
		isSkipped := buildRecipientSet(skipped)
		return func(_ int, account uint32) bool { return isSkipped[account] }
	}
	isRecipient, isListed, droppedCount := buildRecipientSet(order.Outputs), make(map[uint32]bool), 0
	for _, row := range list.rows {
		for _, attempt := range row.attempts {
			isListed[attempt.Recipient.GetIndex()] = true
		}
		if row.isPayable() && !isRecipient[row.getLastAttempt().Recipient.GetIndex()] {
			droppedCount++
		}
	}
	firstIndex := slices.IndexFunc(payments, func(payment client.Payment) bool { return payment.Key == list.getKey() })
	isInFirst, listKeys := buildRecipientSet(listOutputs(list.payments[0].Rows)), mapListKeys(payments)
	isRepeated, isReplacement := make(map[string]bool), make(map[uint32]bool)
	for _, payment := range payments[:firstIndex] {
		for _, output := range listPaidOutputs(payment) {
			if isInFirst[output.Recipient] {
				isRepeated[listKeys[payment.Key]] = true
			} else if isRecipient[output.Recipient] && !isListed[output.Recipient] {
				isReplacement[output.Recipient] = true
			}
		}
	}
	// Whatever precedes an earlier round is not of this one either.
	lastRoundIndex := -1
	for index, payment := range payments[:firstIndex] {
		if isRepeated[payment.Key] && len(payment.Rows) > 1 {
			lastRoundIndex = index
		}
	}
	return func(index int, account uint32) bool {
		isEarlierRound := index < lastRoundIndex || isRepeated[listKeys[payments[index].Key]]
		return index < firstIndex && (isListed[account] || isEarlierRound && len(isReplacement) <= droppedCount)
	}
}

// prependPrunedLists returns payments after one without a key, which stands for the lists that have left the history. It
// has those accounts of order, and of the list that order amends, that they may have paid. An order that amends no
// list gets payments alone.
func (s *Session) prependPrunedLists(order Order, payments []client.Payment) []client.Payment {
	list := findList(order.Corrects, payments)
	if list == nil {
		return payments
	}
	pruned, probe := client.Payment{}, order.convert()
	for account := range buildRecipientSet(slices.Concat(order.Outputs, listOutputs(list.payments[0].Rows))) {
		probe.Outputs = []client.Output{{Recipient: client.AccountFromIndex(account)}}
		if rowCount, createdAt := s.Client.CountPrunedRecipients(probe); rowCount > 0 {
			pruned.Rows = append(pruned.Rows, client.Row{Output: probe.Outputs[0], Status: client.StatusConfirmed})
			pruned.CreatedAt = slices.MaxFunc([]time.Time{pruned.CreatedAt, createdAt}, time.Time.Compare)
		}
	}
	return append([]client.Payment{pruned}, payments...)
}

// classifyRows compares order with payments, which are oldest first.
func classifyRows(order Order, payments []client.Payment) (rows rowClasses) {
	isPaid, settledCounts, newestIndex := make(map[uint32]bool), make(map[ledger.Output]int), -1
	list, listKeys, payoutID := findList(order.Corrects, payments), mapListKeys(payments), order.convert().PayoutID
	isComparable, isExempt := buildRowFilter(order), buildExemptionFilter(order, list, payments)
	replacedAccounts, isRow := mapReplacedAccounts(list, buildRecipientSet(order.Outputs)), buildRowSet(order.Outputs)
	for index, payment := range payments {
		isOwn := list != nil && listKeys[payment.Key] == list.getKey()
		// The office approves each payout's rows, and the ledger pays them once.
		isCheckedByLedger := len(payoutID) > 0 && len(payment.PayoutID) > 0 && (!isOwn || bytes.Equal(payoutID, payment.PayoutID))
		for _, row := range payment.Rows {
			output := convertOutput(row.Output)
			isIgnored := isCheckedByLedger && (!isOwn || !isRow[output]) || isExempt(index, output.Recipient)
			if IsUnpaid(row) || isIgnored || !isComparable(&payments[index], output) {
				continue
			}
			isPaid[output.Recipient], newestIndex = true, index
			if isOwn && row.Status != client.StatusHeld && row.Status != client.StatusDismissed && row.Reason != client.ReasonPaidOtherAmount {
				settledCounts[output]++
			}
		}
		for _, account := range replacedAccounts[payment.Key] {
			if !isCheckedByLedger {
				isPaid[account], newestIndex = true, index
			}
		}
	}
	if newestIndex >= 0 {
		rows.newest = &payments[newestIndex]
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

// mapReplacedAccounts returns, by payment key, the accounts of isRecipient whose row in list that payment may have paid
// to another account. list may be nil.
func mapReplacedAccounts(list *paymentList, isRecipient map[uint32]bool) map[string][]uint32 {
	if list == nil {
		return nil
	}
	accounts := make(map[string][]uint32)
	for _, row := range list.rows {
		last := row.getLastAttempt()
		for _, attempt := range row.attempts {
			if account := attempt.Recipient.GetIndex(); isRecipient[account] && attempt.Recipient != last.Recipient && !IsUnpaid(last.Row) {
				accounts[last.key] = append(accounts[last.key], account)
			}
		}
	}
	return accounts
}

// suggestList returns the first payment of the list that order amends, or else of the newest list that may have paid
// and has most of its accounts, or nil.
func suggestList(order Order, payments []client.Payment) *client.Payment {
	isRecipient, listKeys, mayHavePaid := buildRecipientSet(order.Outputs), mapListKeys(payments), make(map[string]bool)
	isOtherRecipient := func(row client.Row) bool { return !isRecipient[row.Recipient.GetIndex()] }
	for _, payment := range slices.Backward(payments) {
		if MayHavePaid(payment) {
			mayHavePaid[listKeys[payment.Key]] = true
		}
		sharedCount := len(slices.DeleteFunc(slices.Clone(payment.Rows), isOtherRecipient))
		isSimilar := 2*sharedCount > len(isRecipient) && mayHavePaid[payment.Key] && !isUnlinkedAmendment(payment)
		if payment.Key == order.Corrects || order.Corrects == "" && isSimilar {
			return &payment
		}
	}
	return nil
}
