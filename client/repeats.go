package client

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A new order may repeat one that another copy has paid under another key, or with another device key. The wallet
// cannot reproduce such a transaction, so before it signs it compares the order with the entries that it did not sign.

// foreignRecord is a stored entry that the wallet did not sign.
type foreignRecord struct {
	ledger.SentEntry
	// IsConcurrent marks an entry that executed after the session's first proof, and so comes from a second phone in use.
	IsConcurrent bool `json:"concurrent,omitempty"`
}

// isHistoryUnread reports whether the account may have entries of another copy that the wallet has yet to read.
// It signs no queued row until then.
func (w *wallet) isHistoryUnread() bool {
	return w.isCopy || w.hasUnknownEntries() || w.account.RestoredAt.Count > 0
}

// isCheckPending reports whether queued rows wait for a proof of the end of the sent history. An idle wallet sends no query.
func (w *wallet) isCheckPending() bool {
	return !w.isChecked && slices.ContainsFunc(w.open, func(entry *payment) bool { return (w.isCopy || entry.isLoaded) && entry.hasRow(StatusQueued) })
}

func (w *wallet) hasQueuedRows() bool {
	return slices.ContainsFunc(w.open, func(entry *payment) bool { return entry.hasRow(StatusQueued) })
}

// finishCheck records that a proof from this session has left no entry of a later copy unexplained.
func (w *wallet) finishCheck() {
	if w.isChecked, w.account.NeedsScan = true, false; w.isCopy {
		w.isCopy, w.account.NeedsFence = false, true
		w.stage(copiedKey, nil)
	}
}

// storeForeign keeps the latest maxForeignEntries of entries, and makes the wallet screen its queued rows again.
func (w *wallet) storeForeign(entries []foreignRecord) {
	excess := max(len(entries)-maxForeignEntries, 0)
	if slices.ContainsFunc(entries[:excess], func(entry foreignRecord) bool { return !entry.IsConcurrent }) {
		w.markHistoryIncomplete()
	}
	w.foreign = entries[excess:]
	w.stage(foreignKey, encodeRecord(w.foreign))
	for _, entry := range w.open {
		entry.isScreened = false
	}
}

func (w *wallet) markHistoryIncomplete() {
	w.account.IsHistoryIncomplete, w.account.HoldsSinglePayments = true, true
	w.stageAccount()
}

// applyRestoredPage keeps the next older transactions from before the wallet was restored. It ignores any other page.
func (w *wallet) applyRestoredPage(page *ledger.Page) {
	account := &w.account
	if len(page.Sent) == 0 || slices.ContainsFunc(page.Sent, isOpaque) || !page.Verify(account.RestoredAt) {
		return
	}
	var entries []foreignRecord
	for _, entry := range page.Sent {
		if !isCancel(entry.Transaction) {
			entries = append(entries, foreignRecord{SentEntry: entry})
			account.HoldsSinglePayments = account.HoldsSinglePayments || entry.Transaction == nil
		}
	}
	account.RestoredAt, account.RestoreQueryCount = page.Start, 0
	w.stageAccount()
	if w.storeForeign(append(entries, w.foreign...)); len(w.foreign) == maxForeignEntries && page.Start.Count > 0 {
		w.abandonRestoredHistory()
	}
}

// abandonRestoredHistory stops reading at RestoredAt, and treats the entries before it as undisclosed.
func (w *wallet) abandonRestoredHistory() {
	w.account.RestoredAt, w.account.RestoreQueryCount = ledger.Checkpoint{}, 0
	w.markHistoryIncomplete()
}

// screenQueuedRows must precede signing.
func (w *wallet) screenQueuedRows() {
	if len(w.foreign) == 0 && !w.account.IsHistoryIncomplete || w.isSigningBlocked() {
		return
	}
	for _, source := range w.open {
		if !source.isScreened && source.canSign(w.lastPacket) {
			w.screenPayment(source)
		}
	}
}

// screenPayment finishes the queued rows of source that the wallet recognises among the foreign entries, and
// holds those that the others may have paid.
func (w *wallet) screenPayment(source *payment) {
	w.recognizeEarlier(source)
	// The ledger itself pays a row of a payout at most once.
	if source.isScreened = !w.isHistoryUnread(); !source.isScreened || source.IsRepeat || len(source.PayoutID) > 0 {
		return
	}
	paid, hasUndisclosed := w.listForeignOutputs()
	holdsAll := hasUndisclosed && (len(source.Rows) > 1 || w.account.HoldsSinglePayments && w.mayBeHidden(source))
	for rowIndex := range source.Rows {
		if row := &source.Rows[rowIndex]; row.Status == StatusQueued && (holdsAll || paid[row.Output]) {
			w.markChanged(source)
			row.Status = StatusHeld
		}
	}
}

// mayBeHidden reports whether an earlier payment of source may be among the entries whose rows the wallet does not
// know. A sale is a transaction of one row, which the history discloses as far as the wallet has read it.
func (w *wallet) mayBeHidden(source *payment) bool {
	return source.SaleID == "" || w.account.IsHistoryIncomplete
}

// listForeignOutputs returns the confirmed single payments of earlier copies, and whether any entry hides its rows.
func (w *wallet) listForeignOutputs() (paid map[Output]bool, hasUndisclosed bool) {
	paid, hasUndisclosed = make(map[Output]bool), w.account.IsHistoryIncomplete
	for _, entry := range w.foreign {
		switch contents, err := entry.Transaction.Decode(); {
		case entry.IsConcurrent:
		case err != nil:
			hasUndisclosed = true
		case len(contents.Outputs) == 1 && entry.Digest == entry.ID:
			paid[Output(contents.Outputs[0])] = true
		}
	}
	return paid, hasUndisclosed
}

// mayRepeatForeign reports whether a foreign entry may have paid the only row of source.
func (w *wallet) mayRepeatForeign(source *payment) bool {
	paid, _ := w.listForeignOutputs()
	return paid[source.Rows[0].Output]
}
