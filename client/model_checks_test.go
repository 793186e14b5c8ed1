package client

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// executedRow is one outcome of a debt.
type executedRow struct {
	ledger.Output
	entryIndex int
	offset     uint64
	outcome    ledger.Outcome
	payout     ledger.PayoutID // zero for own money
	orderID    ledger.OrderID
}

// isOfOtherPayout reports whether two payouts, each of which decides its own rows, have executed the two rows.
func (r executedRow) isOfOtherPayout(other executedRow) bool {
	return r.payout != other.payout && r.payout != ledger.PayoutID{} && other.payout != ledger.PayoutID{}
}

func (r executedRow) overlaps(other executedRow, isList bool) bool {
	return !isList || r.Recipient == other.Recipient && r.offset < other.offset+other.Amount && other.offset < r.offset+r.Amount
}

func (m *accountModel) addSigned(book *orderbook.Book, transaction *orderbook.Transaction) {
	id := transaction.Signed.ComputeID()
	if m.signed[id] != nil {
		return
	}
	added := &signedTransaction{signed: transaction.Signed, takeoverCount: len(m.takeovers)}
	if book.IsTakingOver() {
		added.takeoverCount = -1
	}
	for _, span := range transaction.Spans {
		order := book.Orders[slices.IndexFunc(book.Orders, func(order *orderbook.Order) bool { return order.Number == span.Order })]
		added.keys = append(added.keys, slices.Repeat([]string{order.Key}, span.RowCount)...)
	}
	m.signed[id], m.history = added, append(m.history, added)
}

// mapRows returns the executed rows of each debt, oldest first.
func (m *accountModel) mapRows() map[*modelDebt][]executedRow {
	rows := map[*modelDebt][]executedRow{}
	for entryIndex, entry := range m.ledger.entries {
		transaction, first := m.signed[entry.ID], 0
		if transaction == nil {
			m.ledger.t.Fatalf("entry %d was sent before it was stored", entryIndex)
		}
		for _, part := range entry.Orders {
			if debt := m.byKey[transaction.keys[first]]; debt != nil {
				for index := range part.RowCount {
					rows[debt] = append(rows[debt], executedRow{entry.Outputs[first+index], entryIndex, part.GetOffset(index), entry.Outcomes[first+index], entry.Payout, part.ID})
				}
			}
			first += part.RowCount
		}
	}
	return rows
}

// formatListKey returns the key that spells the ID of the latest row of debt.
func (m *accountModel) formatListKey(debt *modelDebt) string {
	rows := m.mapRows()[debt]
	return orderbook.FormatListKey(rows[len(rows)-1].orderID[:])
}

func (m *accountModel) findLatestList() (latest *modelDebt) {
	latestIndex := -1
	for debt, rows := range m.mapRows() {
		for _, row := range rows {
			isLater := row.entryIndex > latestIndex || row.entryIndex == latestIndex && m.findLastKey(row.entryIndex) == debt
			if debt.isList && row.outcome != ledger.OutcomeForgotten && isLater {
				latest, latestIndex = debt, row.entryIndex
			}
		}
	}
	return latest
}

// findLastKey returns the debt of the last list in the entry at index.
func (m *accountModel) findLastKey(index int) *modelDebt {
	entry := m.ledger.entries[index]
	for row, key := range slices.Backward(m.signed[entry.ID].keys) {
		if debt := m.byKey[key]; debt != nil && debt.isList && entry.Outcomes[row] != ledger.OutcomeForgotten {
			return debt
		}
	}
	return nil
}

// checkUnsharedAccounts fails if the file of debt was accepted as a new list although the debt has paid one of its accounts.
func (m *accountModel) checkUnsharedAccounts(debt *modelDebt) {
	for _, row := range m.mapRows()[debt] {
		hasRecipient := func(output Output) bool { return output.Recipient.GetIndex() == row.Recipient }
		if row.outcome == ledger.OutcomeConfirmed && slices.ContainsFunc(debt.file, hasRecipient) {
			m.ledger.t.Fatalf("%s has paid %+v, and its file was accepted under a new key", debt.key, row)
		}
	}
}

// checkLedger requires that no row is paid twice, nor after its refusal unless the user has retried it since.
func (m *accountModel) checkLedger() {
	t := m.ledger.t
	for debt, rows := range m.mapRows() {
		byRecipient := map[uint32][]executedRow{}
		for _, row := range rows {
			group := row.Recipient
			if !debt.isList {
				group = 0
			}
			earlierRows := byRecipient[group]
			if byRecipient[group] = append(earlierRows, row); row.outcome != ledger.OutcomeConfirmed {
				continue
			}
			total := row.Amount
			for _, earlier := range earlierRows {
				if earlier.isOfOtherPayout(row) && (earlier.outcome == ledger.OutcomeConfirmed || earlier.outcome == ledger.OutcomeAlreadyPaid || earlier.outcome == ledger.OutcomePaidOtherAmount) {
					continue
				}
				if earlier.outcome == ledger.OutcomeConfirmed && earlier.Recipient == row.Recipient {
					total += earlier.Amount
				}
				isRefusal := earlier.outcome.IsFirstExecution() ||
					earlier.outcome == ledger.OutcomeCancelled || earlier.outcome == ledger.OutcomeRejectedBefore
				if earlier.overlaps(row, debt.isList) && (earlier.outcome == ledger.OutcomeConfirmed || isRefusal && earlier.entryIndex >= debt.retryCount) {
					t.Fatalf("%s has paid %+v after %+v", debt.key, row, earlier)
				}
			}
			if total > debt.maxTotals[row.Recipient] {
				t.Fatalf("%s has paid %d to %d, which is more than any of its files", debt.key, total, row.Recipient)
			}
		}
	}
	// A takeover closes the numbers of everything that an active wallet had signed before the restored one's statement.
	takeoverCount := 0
	for index, entry := range m.ledger.entries {
		if count := m.signed[entry.ID].takeoverCount; count >= 0 && count < takeoverCount {
			t.Fatalf("entry %d was signed before a takeover, and has executed after it", index)
		} else if count < 0 {
			takeoverCount = max(takeoverCount, 1+slices.Index(m.takeovers, entry.Sequence))
		}
	}
}

// observeWallet requires that the wallet stops at another's entry, and that every final status which it shows is true.
func (m *accountModel) observeWallet(w *modelWallet) {
	t, book := m.ledger.t, w.wallet.book
	if w.wallet.getFailure() != nil {
		return
	}
	if book.TakeoverSequence > 0 && !slices.Contains(m.takeovers, book.TakeoverSequence) {
		m.takeovers = append(m.takeovers, book.TakeoverSequence)
	}
	isOwn := func(entry ledger.ExecutedTransaction) bool { return w.signedIDs[entry.ID] }
	accounted := m.ledger.entries[:book.Base.Count]
	first := slices.IndexFunc(accounted, isOwn)
	compareSequences := func(a, b ledger.ExecutedTransaction) int { return cmp.Compare(a.Sequence, b.Sequence) }
	isOvertaken := first >= 0 && uint64(first) < book.UnknownEnd && !isOwn(slices.MaxFunc(accounted, compareSequences))
	if !book.IsReplaced && (isOvertaken ||
		slices.ContainsFunc(accounted[book.UnknownEnd:], func(entry ledger.ExecutedTransaction) bool { return !isOwn(entry) })) {
		t.Fatalf("a wallet is active behind another's entry: %+v", book.Account)
	}
	var rows map[*modelDebt][]executedRow
	for key, order := range w.wallet.history.byKey {
		if debt := m.byKey[key]; debt != nil {
			if rows == nil {
				rows = m.mapRows()
			}
			payment, err := w.GetPayment(order.Key)
			m.ledger.require(err)
			m.checkPayment(payment, debt, rows[debt])
			m.checkAbandoned(w, payment, rows[debt])
		}
	}
}

// checkAbandoned requires that no transaction that w signed for payment has paid a row that it shows with
// ReasonWalletReplaced. After a key replacement, w can have a second payment for the same debt.
func (m *accountModel) checkAbandoned(w *modelWallet, payment Payment, executed []executedRow) {
	unshownCounts := map[Output]int{}
	for _, row := range executed {
		id := m.ledger.entries[row.entryIndex].ID
		if row.outcome == ledger.OutcomeConfirmed && w.signedIDs[id] && slices.Contains(m.signed[id].keys, payment.Key) {
			unshownCounts[convertOutput(row.Output)]++
		}
	}
	for _, row := range payment.Rows {
		if row.Status == StatusConfirmed || !row.Status.IsFinal() {
			unshownCounts[row.Output]--
		}
	}
	for _, row := range payment.Rows {
		if row.Reason == ReasonWalletReplaced && (!w.wallet.book.IsReplaced && w.wallet.book.UnknownEnd == 0 || unshownCounts[row.Output] > 0) {
			m.ledger.t.Fatalf("%s shows %+v, and the ledger has %+v", payment.Key, row, executed[:min(len(executed), 20)])
		}
	}
}

func (m *accountModel) checkPayment(payment Payment, debt *modelDebt, executed []executedRow) {
	paidCounts, isRefused, mayBePaid := map[Output]int{}, map[Row]bool{}, map[Account]bool{}
	for _, row := range executed {
		output := convertOutput(row.Output)
		status, reason := convertOutcome(row.outcome)
		isRefused[Row{Output: output, Status: status, Reason: reason}] = true
		// A payout that has paid the recipient has paid the debt.
		if row.outcome == ledger.OutcomeConfirmed || row.outcome == ledger.OutcomeAlreadyPaid {
			paidCounts[output]++
		}
		if row.outcome == ledger.OutcomeConfirmed || row.outcome == ledger.OutcomeAlreadyPaid || row.outcome == ledger.OutcomePaidOtherAmount {
			mayBePaid[output.Recipient], mayBePaid[Account{}] = true, true
		}
		if row.outcome == ledger.OutcomePaidOtherAmount {
			for _, id := range modelPayouts[2:] {
				paidCounts[Output{output.Recipient, uint64(id[0]) + 1}]++
			}
		}
	}
	for _, row := range payment.Rows {
		isTrue := true
		switch {
		case row.Status == StatusConfirmed:
			paidCounts[row.Output]--
			isTrue = paidCounts[row.Output] >= 0
		case row.Reason == ReasonWalletReplaced: // checkAbandoned covers it.
		case row.Status == StatusDismissed || row.Reason == ReasonOrderConflict:
			// An edit of an abandoned row is dismissed like that row, since another copy may have paid it.
			isTrue = mayBePaid[row.Recipient] || !debt.isList && mayBePaid[Account{}] || row.Status == StatusDismissed &&
				slices.ContainsFunc(payment.Rows, func(old Row) bool {
					return old.IsDropped && old.Reason == ReasonWalletReplaced && (!debt.isList || old.Recipient == row.Recipient)
				})
		case row.Status.IsFinal():
			isTrue = isRefused[Row{Output: row.Output, Status: row.Status, Reason: row.Reason}]
		}
		if !isTrue {
			m.ledger.t.Fatalf("%s shows %+v among %+v, and the ledger has %+v", payment.Key, row, payment.Rows[:min(len(payment.Rows), 20)], executed[:min(len(executed), 20)])
		}
	}
}
