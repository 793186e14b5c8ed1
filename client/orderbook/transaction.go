package orderbook

import (
	"cmp"
	"errors"
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Transaction is the stored form of a sequence number without a proven outcome.
type Transaction struct {
	Sequence uint64             `json:"sequence"`
	Signed   ledger.Transaction `json:"signed"`
	// Superseded holds the earlier values of Signed, from before a cancellation or a replacement of the account's key.
	Superseded []ledger.Transaction `json:"superseded,omitempty"`
	// Spans lists the rows that are the outputs, in order. In a ledger.KindCancel they are rows that wait for it.
	Spans []Span `json:"spans"`
	// Packing is the form of Signed in a packet. HasUnpackFailure reports an exit's ledger.UnpackFailure of that.
	Packing          ledger.Packing `json:"packing,omitempty"`
	HasUnpackFailure bool           `json:"unpack_failed,omitempty"`

	// cancelPacket is the first packet that may depend on HasUnpackFailure.
	cancelPacket uint64
}

// CountRows returns the number of rows in Spans.
func (t *Transaction) CountRows() (count int) {
	for _, span := range t.Spans {
		count += span.RowCount
	}
	return count
}

// isOld reports whether an earlier release signed the transaction. It is never sent or signed again.
func (t *Transaction) isOld() bool { return !t.Signed.IsCurrent() }

// listVersions returns everything that the wallet has signed for Sequence.
func (t *Transaction) listVersions() []ledger.Transaction {
	return append([]ledger.Transaction{t.Signed}, t.Superseded...)
}

func (b *Book) findTransaction(sequence uint64) *Transaction {
	index, found := slices.BinarySearchFunc(b.Transactions, sequence, func(t *Transaction, sequence uint64) int {
		return cmp.Compare(t.Sequence, sequence)
	})
	if !found {
		return nil
	}
	return b.Transactions[index]
}

// ListTransactions returns the transactions that hold rows of order.
func (b *Book) ListTransactions(order *Order) (transactions []*Transaction) {
	for _, transaction := range b.Transactions {
		if slices.ContainsFunc(transaction.Spans, func(span Span) bool { return span.Order == order.Number }) {
			transactions = append(transactions, transaction)
		}
	}
	return transactions
}

// IsUnsettled reports whether the Book still has a transaction with sequence.
func (b *Book) IsUnsettled(sequence uint64) bool { return b.findTransaction(sequence) != nil }

// IsSending reports whether this phone still sends a transaction with sequence.
func (b *Book) IsSending(sequence uint64) bool {
	transaction := b.findTransaction(sequence)
	return transaction != nil && b.findOrder(transaction.Spans[0].Order).IsSentByPhone()
}

// CountOpenCodes returns the number of transactions that this phone does not send.
func (b *Book) CountOpenCodes() (count int) {
	for _, transaction := range b.Transactions {
		if !b.IsSending(transaction.Sequence) {
			count++
		}
	}
	return count
}

func (b *Book) sendTransaction(transaction *Transaction) {
	if !transaction.isOld() && b.IsSending(transaction.Sequence) {
		b.config.Outbox.Put(transaction.buildItem())
	}
}

func (b *Book) removeTransaction(packet uint64, transaction *Transaction) {
	b.Transactions = slices.DeleteFunc(b.Transactions, func(other *Transaction) bool { return other == transaction })
	b.markTransaction(transaction.Sequence, nil)
	b.config.Outbox.Resolve(outbox.OwnGroup, transaction.Sequence, packet)
}

// updateRows calls update for each row of transaction and adds the orders to the Changes.
func (b *Book) updateRows(transaction *Transaction, update func(order *Order, row *Row, outputIndex int)) {
	outputIndex := 0
	for _, span := range transaction.Spans {
		order := b.findOrder(span.Order)
		b.MarkChanged(order)
		for offset := range span.RowCount {
			update(order, &order.Rows[span.FirstRow+offset], outputIndex)
			outputIndex++
		}
	}
}

func (b *Book) checkTransaction(transaction *Transaction) error {
	for _, span := range transaction.Spans {
		order := b.findOrder(span.Order)
		if order == nil || span.FirstRow < 0 || span.RowCount < 1 || span.RowCount > len(order.Rows)-span.FirstRow {
			return errors.New("its rows are not in an open payment")
		}
		rows := order.Rows[span.FirstRow:][:span.RowCount]
		if slices.ContainsFunc(rows, func(row Row) bool { return row.Status != StatusSent }) {
			return errors.New("a row of it does not have the status sent")
		}
	}
	if transaction.Packing > ledger.PackingRecipients {
		return errors.New("its packing is undefined")
	}
	for _, version := range transaction.listVersions() {
		contents, err := version.Decode()
		if err != nil {
			return err
		}
		rowCount := transaction.CountRows()
		hasParts := !version.IsCurrent() || len(contents.Orders) > 0
		hasRows := rowCount > 0 && (contents.Kind == ledger.KindCancel || len(contents.Outputs) == rowCount && hasParts)
		if contents.Kind.GetClass() != ledger.ClassAccount || contents.Sequence != transaction.Sequence || !hasRows {
			return errors.New("its contents do not match its rows")
		}
	}
	return nil
}

// resumeTransaction signs a stored transaction again if the account's key was replaced.
func (b *Book) resumeTransaction(transaction *Transaction) {
	if !transaction.isOld() && !b.IsReplaced && !transaction.Signed.VerifySignature(b.config.ChainID, ledger.GetPublicKey(b.config.Key)) {
		contents, _ := transaction.Signed.Decode() // checkTransaction has decoded it.
		b.signTransaction(transaction, &contents)
	}
	b.sendTransaction(transaction)
}
