package client

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"iter"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// transactionCapacity is the space for transactions in one packet.
const transactionCapacity = message.MaxRequestSize - ledger.RequestOverhead

// maxSequenceSpan keeps a packet of new transactions from moving the ledger's window past an open one.
const maxSequenceSpan = ledger.WindowSize - 12

// draft is an unsigned transaction and the rows that it would pay.
type draft struct {
	contents ledger.UnsignedTransaction
	spans    []rowSpan
}

// listQueuedRows yields each payment of payments with the index of each of its queued rows.
func listQueuedRows(payments []*payment) iter.Seq2[*payment, int] {
	return func(yield func(*payment, int) bool) {
		for _, source := range payments {
			for rowIndex := range source.Rows {
				if source.Rows[rowIndex].Status == StatusQueued && !yield(source, rowIndex) {
					return
				}
			}
		}
	}
}

func (p *payment) canSign(packet uint64) bool { return !p.CancelRequested && p.firstPacket <= packet }

// isSigningBlocked reports whether every queued row waits for a reply.
func (w *wallet) isSigningBlocked() bool {
	return !w.account.Synchronized || w.isHistoryUnread() || w.isCheckPending() || w.account.Fence != nil
}

func (w *wallet) hasUnsigned() bool {
	if oldest, found := w.outbox.GetOldestOwnID(); w.isSigningBlocked() || found && w.account.NextSequence > oldest+maxSequenceSpan {
		return false
	}
	for source := range listQueuedRows(w.open) {
		// A cancellation of queued rows waits for the fence too.
		if source.canSign(w.lastPacket) || w.account.NeedsFence && source.CancelRequested {
			return true
		}
	}
	return false
}

// signAfterReply signs one packet of the rows that waited for the reply to packet. The account check holds for one
// session, which may end before the first packet that this reply may affect.
func (w *wallet) signAfterReply(packet uint64) {
	if w.screenQueuedRows(); w.hasUnsigned() {
		for _, item := range w.signQueuedRows(transactionCapacity) {
			w.outbox.PutAfterReply(item, packet)
		}
	}
}

// signQueuedRows signs queued rows, oldest first. Each payment gets its
// own transaction, unless the queue then does not fit: merging saves a signature per payment.
func (w *wallet) signQueuedRows(freeBytes int) (items []outbox.Item) {
	if w.account.NeedsFence {
		return w.signFence(freeBytes)
	}
	drafts, isComplete := w.planTransactions(freeBytes, false)
	if !isComplete {
		drafts, _ = w.planTransactions(freeBytes, true)
	}
	for _, planned := range drafts {
		transaction := w.addTransaction(planned, false)
		items = append(items, outbox.Item{ID: transaction.Sequence, Data: transaction.Signed})
	}
	return items
}

// canMergeWith keeps a sale in a transaction of one row, which the history discloses to other copies.
func (p *payment) canMergeWith(other *payment) bool {
	return bytes.Equal(p.PayoutID, other.PayoutID) && p.SaleID == "" && other.SaleID == ""
}

// planTransactions packs queued rows into freeBytes and reports whether all of them fit.
func (w *wallet) planTransactions(freeBytes int, mergePayments bool) (drafts []*draft, isComplete bool) {
	var current *draft
	var previous *payment
	currentSize := 0
	for source, rowIndex := range listQueuedRows(w.open) {
		if !source.canSign(w.lastPacket) {
			continue
		}
		if source != previous && (!mergePayments || previous == nil || !previous.canMergeWith(source)) {
			freeBytes -= currentSize
			current = w.newDraft(source, w.account.NextSequence+uint64(len(drafts)))
		}
		previous = source
		extended := current.contents
		extended.Outputs = append(extended.Outputs, ledger.Output(source.Rows[rowIndex].Output))
		if currentSize = extended.ComputeSize(); currentSize > freeBytes {
			return drafts, false
		}
		if current.addRow(source, rowIndex); len(extended.Outputs) == 1 {
			drafts = append(drafts, current)
		}
	}
	return drafts, true
}

// newDraft returns an empty transaction for rows of source.
func (w *wallet) newDraft(source *payment, sequence uint64) *draft {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Packed: true, Account: w.account.Number, Sequence: sequence}
	if len(source.PayoutID) > 0 {
		contents.Kind, contents.Payout = ledger.KindPayout, ledger.PayoutID(source.PayoutID)
	}
	return &draft{contents: contents}
}

func (d *draft) addRow(source *payment, rowIndex int) {
	d.contents.Outputs = append(d.contents.Outputs, ledger.Output(source.Rows[rowIndex].Output))
	if last := len(d.spans) - 1; last >= 0 && d.spans[last].Payment == source.Number && d.spans[last].FirstRow+d.spans[last].RowCount == rowIndex {
		d.spans[last].RowCount++
	} else {
		d.spans = append(d.spans, rowSpan{Payment: source.Number, FirstRow: rowIndex, RowCount: 1})
	}
}

// addTransaction signs a draft that has the next sequence number.
func (w *wallet) addTransaction(planned *draft, isCode bool) *transactionRecord {
	transaction := &transactionRecord{Sequence: planned.contents.Sequence, Spans: planned.spans, IsUnchecked: w.isSigningBlocked()}
	w.transactions, w.account.NextSequence = append(w.transactions, transaction), transaction.Sequence+1
	w.signTransaction(transaction, &planned.contents, isCode)
	return transaction
}

// signTransaction sets transaction.Signed and stages it with its rows.
func (w *wallet) signTransaction(transaction *transactionRecord, contents *ledger.UnsignedTransaction, isCode bool) {
	var opening ledger.NonceOpening
	transaction.Signed, opening = w.signRows(contents, transaction.Spans[0])
	id := transaction.Signed.ComputeID().String()
	w.updateRows(transaction, func(owner *payment, row *Row, _ int) {
		if row.Status, row.TransactionID = StatusSent, id; isCode {
			owner.Code, owner.CodeID = w.encodePaymentCode(transaction.Signed, opening, owner.SaleID), id
		}
	})
	w.stageTransaction(transaction)
}

// signRows hedges the nonce with the device and with the first row's idempotency key. Two phones of one
// account thus never sign equal bytes, while an older copy of this wallet reproduces what this one signed.
func (w *wallet) signRows(contents *ledger.UnsignedTransaction, first rowSpan) (ledger.Transaction, ledger.NonceOpening) {
	owner := w.findOpenPayment(first.Payment)
	saleID, _ := hex.DecodeString(owner.SaleID) // SignCode validates it.
	return w.signUnsigned(contents, append(binary.AppendUvarint(nil, uint64(first.FirstRow)), owner.Key...), saleID)
}

func (w *wallet) newCancel(sequence uint64) *ledger.UnsignedTransaction {
	return &ledger.UnsignedTransaction{Kind: ledger.KindCancel, Packed: true, Account: w.account.Number, Sequence: sequence}
}

func (w *wallet) signCancel(sequence uint64) ledger.Transaction {
	cancel, _ := w.signUnsigned(w.newCancel(sequence), nil, nil)
	return cancel
}

func (w *wallet) signUnsigned(contents *ledger.UnsignedTransaction, hedge, commitment []byte) (ledger.Transaction, ledger.NonceOpening) {
	transaction, opening, err := contents.SignHedged(w.config.Network.genesis.ID(), w.key, append(w.config.Credentials.DeviceKey[:], hedge...), commitment)
	if err != nil {
		panic(err) // Pay and loadRecord validate every row, and a packet holds far fewer than ledger.MaxRows.
	}
	return transaction, opening
}

// sendTransaction puts the transaction, or its cancel, into the outbox.
func (w *wallet) sendTransaction(transaction *transactionRecord) {
	item := outbox.Item{ID: transaction.Sequence, Data: transaction.Signed}
	if transaction.Cancel != nil {
		item.Data = transaction.Cancel
	}
	w.outbox.Put(item)
}

// isCode reports whether the transaction is for another phone to send.
func (w *wallet) isCode(transaction *transactionRecord) bool {
	return w.findOpenPayment(transaction.Spans[0].Payment).Code != ""
}

// updateRows calls update for each output of transaction and adds the payments to the next commit.
func (w *wallet) updateRows(transaction *transactionRecord, update func(owner *payment, row *Row, outputIndex int)) {
	outputIndex := 0
	for _, span := range transaction.Spans {
		owner := w.findOpenPayment(span.Payment)
		w.markChanged(owner)
		for i := range span.RowCount {
			update(owner, &owner.Rows[span.FirstRow+i], outputIndex)
			outputIndex++
		}
	}
}
