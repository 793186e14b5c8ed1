package client

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A transaction that the wallet does not know comes from another phone of the account, or from a later
// copy of this Store. Signing is deterministic, so the wallet recognises the latter by signing its queued
// rows for that sequence number. What it can neither recognise nor rule out, it holds.

// maxForeignEntries bounds the unknown entries that the wallet keeps, to recognise an order that is repeated later.
const maxForeignEntries = 256

// foreignEntry is a proven entry that the wallet has no record of. proven is nil if it was stored.
type foreignEntry struct {
	*ledger.SentEntry
	proven *provenPage
	offset int
}

// mayBePaid reports whether a later copy of the Store may have paid queued rows of source without the wallet's knowledge.
func (w *wallet) mayBePaid(source *payment) bool {
	return w.isCopy || w.account.NeedsFence || source.isLoaded && !w.isChecked
}

// adoptSequenceEnd raises the next sequence number to end, which the first sentCount entries prove. If the wallet has
// not signed that far, another copy has, and may have paid an order that the caller repeats.
func (w *wallet) adoptSequenceEnd(end, sentCount uint64) {
	if account := &w.account; end > account.NextSequence {
		if account.NextSequence = end; !w.hasUnknownEntries() {
			account.UnknownCount = sentCount
		}
	}
}

// hasUnknownEntries reports whether the wallet has yet to read entries of another copy. It signs no queued row until then.
func (w *wallet) hasUnknownEntries() bool { return w.account.Base.Count < w.account.UnknownCount }

// checkByCount ends the check without a scan if the unexplained entries are as many as the wallet's open
// transactions whose numbers are used. A later copy would have needed a further number to pay a queued row.
func (w *wallet) checkByCount(statement *ledger.Statement) {
	count, window := w.account.Base.Count+uint64(len(w.account.Settled)), statement.Sequences
	for _, transaction := range w.transactions {
		sequence := transaction.Sequence
		if !transaction.IsUnchecked && sequence < window.End && sequence+ledger.WindowSize >= window.End && !window.IsOpen(sequence) {
			count++
		}
	}
	if isLatest := statement.Sent.Count == w.account.ProvenCount; isLatest && count == statement.Sent.Count {
		w.finishCheck()
		w.finishCancelled()
	}
}

// finishCancelled cancels the queued rows that Cancel had to leave open.
func (w *wallet) finishCancelled() {
	for _, entry := range w.open {
		if entry.CancelRequested && !w.mayBePaid(entry) {
			w.changeRows(entry, StatusQueued, StatusCancelled)
		}
	}
}

// applyForeign recognises or holds the queued rows that entries may have paid.
func (w *wallet) applyForeign(entries []foreignEntry) {
	var unknown []foreignRecord
	isSearchFutile := false
	for _, entry := range entries {
		// After one unrecognised list every loaded row is held, so further searches would only cost time.
		isList := entry.Transaction == nil
		if isCancel(entry.Transaction) || (!isList || !isSearchFutile) && w.recognizeEntry(entry, w.open) {
			continue
		}
		isConcurrent := !w.isCopy && !w.account.NeedsFence && w.queries.firstProofPacket != 0 &&
			entry.proven.page.Start.Count+uint64(entry.offset) >= w.queries.firstProofCount
		unknown, isSearchFutile = append(unknown, foreignRecord{*entry.SentEntry, isConcurrent}), isSearchFutile || isList
		w.account.HoldsSinglePayments = w.account.HoldsSinglePayments || isList && !isConcurrent
	}
	if len(unknown) == 0 {
		return
	}
	for source, rowIndex := range listQueuedRows(w.open) {
		mayHavePaid := func(entry foreignRecord) bool {
			return entry.Transaction == nil || paysOnly(entry.Transaction, source.Rows[rowIndex].Output)
		}
		if source.isLoaded && slices.ContainsFunc(unknown, mayHavePaid) {
			w.markChanged(source)
			source.Rows[rowIndex].Status = StatusHeld
		}
	}
	w.storeForeign(append(w.foreign, unknown...))
}

// OtherPayment is a proven transaction of the account that this wallet did not sign.
type OtherPayment struct {
	TransactionID string `json:"transaction_id"`
	Sequence      uint64 `json:"sequence"`
	// Row is nil unless the transaction is a single payment of format 2.
	Row *Row `json:"row,omitempty"`
}

// ListOtherPayments returns the latest transactions that other phones or copies of this wallet made, newest first.
// A wallet that is restored from its phrase reads up to 256 of them, so that its user sees what the lost phone paid.
func (c *Client) ListOtherPayments() (payments []OtherPayment) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	for _, entry := range c.wallet.foreign {
		other := OtherPayment{TransactionID: entry.ID.String(), Sequence: entry.Sequence}
		contents, _ := entry.Transaction.Decode()
		if outcomes, verdict := entry.Match(entry.Transaction); verdict == ledger.VerdictSame && len(contents.Outputs) == 1 {
			other.Row = &Row{Output: Output(contents.Outputs[0]), TransactionID: other.TransactionID}
			other.Row.Status, other.Row.Reason = convertOutcome(outcomes[0])
		}
		payments = append(payments, other)
	}
	slices.SortFunc(payments, func(a, b OtherPayment) int { return cmp.Compare(b.Sequence, a.Sequence) })
	return payments
}

// recognizeEarlier finishes the rows of a new order that a later copy of this Store has paid under the same key.
func (w *wallet) recognizeEarlier(added *payment) {
	count := len(w.foreign)
	w.foreign = slices.DeleteFunc(w.foreign, func(entry foreignRecord) bool {
		return w.recognizeEntry(foreignEntry{SentEntry: &entry.SentEntry}, []*payment{added})
	})
	if len(w.foreign) < count {
		w.stage(foreignKey, encodeRecord(w.foreign))
	}
}

func paysOnly(transaction ledger.Transaction, output Output) bool {
	contents, err := transaction.Decode()
	return err == nil && len(contents.Outputs) == 1 && Output(contents.Outputs[0]) == output
}

// recognizeEntry finishes the queued rows of payments that entry is proven to be, and reports whether there are any.
func (w *wallet) recognizeEntry(entry foreignEntry, payments []*payment) bool {
	if entry.IsFormat1 {
		return false // Its salt was random.
	}
	disclosed, _ := entry.Transaction.Decode()
	var current *draft
	var first *payment
	for source, rowIndex := range listQueuedRows(payments) {
		if entry.Transaction != nil && !slices.Equal(disclosed.Outputs, []ledger.Output{ledger.Output(source.Rows[rowIndex].Output)}) {
			continue
		}
		// A transaction of several rows starts at the oldest queued row.
		if first == nil || entry.Transaction != nil {
			first, current = source, w.newDraft(source, entry.Sequence)
		}
		if current.addRow(source, rowIndex); !bytes.Equal(first.PayoutID, source.PayoutID) || current.contents.ComputeSize() > transactionCapacity {
			return false
		}
		if entry.Transaction == nil && len(current.contents.Outputs) == 1 {
			continue
		}
		signed, _ := w.signRows(&current.contents, current.spans[0])
		if outcomes, verdict := entry.Match(signed); verdict == ledger.VerdictSame {
			paid := w.applyOutcomes(&transactionRecord{Spans: current.spans}, signed, outcomes)
			if entry.proven != nil {
				w.subtractPaid(entry.proven.page.Start.Count+uint64(entry.offset), paid)
				w.stageReceipt(entry.proven, entry.offset, signed, outcomes)
			}
			return true
		}
	}
	return false
}

// ResolveHeld ends StatusHeld, once the user has checked the balance or asked the recipients. With payAgain
// the held rows are queued, or signed if the order came from SignCode, and otherwise they become StatusDismissed.
func (c *Client) ResolveHeld(key string, payAgain bool) (Payment, error) {
	w := c.wallet
	return w.changePayment(key, func(target *payment) error {
		switch {
		case !target.hasRow(StatusHeld):
			return ErrNotHeld
		case payAgain && target.NeedsCode && !w.canSignCode():
			return ErrNotSynchronized
		case payAgain:
			w.changeRows(target, StatusHeld, StatusQueued)
			target.CancelRequested, target.IsRepeat = false, true
			if len(target.Rows) == 1 && w.mayBeHidden(target) {
				w.account.HoldsSinglePayments = false
				w.stageAccount()
			}
			if target.NeedsCode {
				target.NeedsCode = false
				w.signCode(target)
			}
		default:
			w.changeRows(target, StatusHeld, StatusDismissed)
		}
		return nil
	})
}
