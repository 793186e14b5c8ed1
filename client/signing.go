package client

import (
	"bytes"
	"crypto/rand"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// transactionCapacity is the space for transactions in one packet.
const transactionCapacity = message.MaxRequestSize - ledger.RequestOverhead

// maxSignedTransactions bounds the transactions without an outcome, which every answer must be matched against.
const maxSignedTransactions = 64

// buildRequest returns the number and the ledger request of the next payload packet. The
// request is nil for cover. Every transaction in it is durable.
// The caller holds w.mutex.
func (w *wallet) buildRequest() (packet uint64, request []byte) {
	w.lastPacket++
	if w.failure != nil {
		return w.lastPacket, nil
	}
	query, isUrgent := w.selectQuery()
	if !isUrgent {
		items, firstSequence := w.outbox.Fill(w.lastPacket, transactionCapacity, w.signQueuedRows)
		if w.commit() != nil {
			return w.lastPacket, nil
		}
		if len(items) > 0 {
			transactions := make([]ledger.Transaction, len(items))
			for i, item := range items {
				transactions[i] = item.Data
			}
			return w.lastPacket, ledger.EncodeSubmission(firstSequence, transactions)
		}
	}
	if query == nil {
		return w.lastPacket, nil
	}
	w.queries.lastPacket = w.lastPacket
	return w.lastPacket, query.Sign(w.config.Network.genesis.ID(), w.key)
}

// draft is an unsigned transaction and the rows that it would pay.
type draft struct {
	contents ledger.Contents
	spans    []rowSpan
}

// signQueuedRows signs queued rows, oldest first, into at most freeBytes. Each payment gets
// its own transaction, unless the queue then does not fit: merging saves a signature per payment.
func (w *wallet) signQueuedRows(freeBytes int) []outbox.Item {
	if !w.account.Synchronized || w.lastPacket < w.signFromPacket || len(w.transactions) >= maxSignedTransactions {
		return nil
	}
	drafts, isComplete := w.planTransactions(freeBytes, false)
	if !isComplete {
		drafts, _ = w.planTransactions(freeBytes, true)
	}
	var items []outbox.Item
	for _, planned := range drafts {
		transaction := &transactionRecord{Sequence: planned.contents.Sequence, Signed: w.sign(&planned.contents), Spans: planned.spans}
		id := transaction.Signed.ComputeID().String()
		w.updateRows(transaction, func(_ *payment, row *Row, _ int) { row.Status, row.TransactionID = StatusSent, id })
		w.transactions = append(w.transactions, transaction)
		w.stage(formatRecordKey(transactionPrefix, transaction.Sequence), encodeRecord(transaction))
		items = append(items, outbox.Item{Sequence: transaction.Sequence, Data: transaction.Signed})
	}
	return items
}

// planTransactions packs queued rows into freeBytes and reports whether all of them fit.
func (w *wallet) planTransactions(freeBytes int, mergePayments bool) (drafts []*draft, isComplete bool) {
	var current *draft
	var previous *payment
	currentSize := 0
	for _, source := range w.open {
		for rowIndex, row := range source.Rows {
			if row.Status != StatusQueued {
				continue
			}
			if source != previous && (!mergePayments || previous == nil || !bytes.Equal(previous.PayoutID, source.PayoutID)) {
				freeBytes -= currentSize
				current = w.newDraft(source, len(drafts))
			}
			previous = source
			outputs := &current.contents.Outputs
			*outputs = append(*outputs, ledger.Output(row.Output))
			if currentSize = current.contents.ComputeSize(); currentSize > freeBytes {
				*outputs = (*outputs)[:len(*outputs)-1]
				return drafts, false
			}
			if len(*outputs) == 1 {
				drafts = append(drafts, current)
			}
			current.addRow(source.Number, rowIndex)
		}
	}
	return drafts, true
}

// newDraft returns an empty transaction for source that follows draftCount other drafts.
func (w *wallet) newDraft(source *payment, draftCount int) *draft {
	contents := ledger.Contents{
		Kind: ledger.KindPayment, Account: w.account.Number,
		Sequence: w.account.Base.Count + uint64(len(w.transactions)+draftCount),
	}
	if len(source.PayoutID) > 0 {
		contents.Kind, contents.Payout = ledger.KindPayout, ledger.PayoutID(source.PayoutID)
	}
	return &draft{contents: contents}
}

func (d *draft) addRow(paymentNumber uint64, rowIndex int) {
	if last := len(d.spans) - 1; last >= 0 && d.spans[last].Payment == paymentNumber && d.spans[last].FirstRow+d.spans[last].RowCount == rowIndex {
		d.spans[last].RowCount++
	} else {
		d.spans = append(d.spans, rowSpan{Payment: paymentNumber, FirstRow: rowIndex, RowCount: 1})
	}
}

// sign draws the salt of contents and signs it.
func (w *wallet) sign(contents *ledger.Contents) ledger.Transaction {
	_, _ = rand.Read(contents.Salt[:])
	transaction, err := contents.Sign(w.config.Network.genesis.ID(), w.key)
	if err != nil {
		panic(err) // Pay and loadRecord validate every row, and a packet holds far fewer than ledger.MaxRows.
	}
	return transaction
}

// updateRows calls update for each output of transaction and adds the payments to the next commit.
func (w *wallet) updateRows(transaction *transactionRecord, update func(owner *payment, row *Row, outputIndex int)) {
	outputIndex := 0
	for _, span := range transaction.Spans {
		owner := w.findOpenPayment(span.Payment)
		for i := range span.RowCount {
			update(owner, &owner.Rows[span.FirstRow+i], outputIndex)
			outputIndex++
		}
		w.markChanged(owner)
	}
}
