package orderbook

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// PacketCapacity is the space for transactions in one packet. It is at least maxPartSize.
const PacketCapacity = message.MaxRequestSize - ledger.RequestOverhead

// maxSequenceSpan keeps a packet of new transactions from moving the ledger's window past an open one.
const maxSequenceSpan = ledger.WindowSize - 12

// Transaction is the stored form of a sequence number without a proven outcome.
type Transaction struct {
	Sequence uint64             `json:"sequence"`
	Signed   ledger.Transaction `json:"signed"`
	// Superseded holds the earlier values of Signed, from before a cancellation or a replacement of the account's key.
	Superseded []ledger.Transaction `json:"superseded,omitempty"`
	// Spans lists the rows that are the outputs, in order.
	Spans []Span `json:"spans"`
}

// CountRows returns the number of outputs.
func (t *Transaction) CountRows() (count int) {
	for _, span := range t.Spans {
		count += span.RowCount
	}
	return count
}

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

func (b *Book) isSentByPhone(transaction *Transaction) bool {
	return b.findOrder(transaction.Spans[0].Order).IsSentByPhone()
}

// isDue reports whether the phone is to send order, and packet may hold it.
func (b *Book) isDue(order *Order, packet uint64) bool {
	return order.IsSentByPhone() && order.firstPacket <= packet && order.LeavesAt <= b.OnlineCount
}

func (b *Book) canSign(order *Order, packet, sequence uint64) bool {
	if packet >= b.firstUnexplainedPacket && b.awaitsExplanation(order) {
		return false
	}
	isReady := b.isDue(order, packet) && !b.isBlocked(order, sequence) && !b.awaitsStart(order) && !b.awaitsRefused(order, packet)
	return isReady && order.HasRow(StatusQueued)
}

// HasUnsigned reports whether SignQueued would return an item for an empty packet.
func (b *Book) HasUnsigned(packet uint64) bool {
	b.baseCount.Get(packet) // Drops the changes that are due, so that they do not accumulate.
	if oldest, found := b.config.Outbox.GetOldestOwnID(); found && b.NextSequence > oldest+maxSequenceSpan {
		return false
	}
	return slices.ContainsFunc(b.Orders, func(order *Order) bool {
		return b.canSign(order, packet, b.NextSequence) || b.canAdvanceWindow(order, packet)
	})
}

func (b *Book) canAdvanceWindow(order *Order, packet uint64) bool {
	return order.needsWindowAdvance && b.isDue(order, packet) && order.HasRow(StatusQueued)
}

// advanceWindow signs a transaction without rows for the next part of order. Its execution raises the order's limit,
// and queues the part again.
func (b *Book) advanceWindow(order *Order, freeBytes int) []outbox.Item {
	contents := b.newCancelContents(b.NextSequence)
	if contents.ComputeSize() > freeBytes {
		return nil
	}
	for _, other := range b.Orders {
		other.needsWindowAdvance = false
	}
	transaction := &Transaction{Sequence: b.NextSequence, Spans: order.listQueuedSpans()[:1]}
	b.Transactions, b.NextSequence = append(b.Transactions, transaction), transaction.Sequence+1
	b.signTransaction(transaction, contents)
	return []outbox.Item{{ID: transaction.Sequence, Data: transaction.Signed}}
}

func (b *Book) newCancelContents(sequence uint64) *ledger.UnsignedTransaction {
	return &ledger.UnsignedTransaction{Kind: ledger.KindCancel, Encoding: ledger.EncodingPacked, Account: b.Number, Sequence: sequence}
}

// SignQueued signs the oldest queued parts that fit freeBytes of packet. Each part gets its own transaction, unless
// the queue then does not fit: merging saves a signature per part.
func (b *Book) SignQueued(packet uint64, freeBytes int) (items []outbox.Item) {
	if index := slices.IndexFunc(b.Orders, func(order *Order) bool { return b.canAdvanceWindow(order, packet) }); index >= 0 {
		defer b.holdExpired()
		return b.advanceWindow(b.Orders[index], freeBytes)
	}
	planned, isComplete := b.planTransactions(packet, freeBytes, false)
	if !isComplete {
		planned, _ = b.planTransactions(packet, freeBytes, true)
	}
	for _, transaction := range planned {
		b.addTransaction(transaction, b.baseCount.Get(packet))
		items = append(items, outbox.Item{ID: transaction.Sequence, Data: transaction.Signed})
	}
	b.holdExpired()
	return items
}

// planTransactions packs queued parts into freeBytes and reports whether all of them fit.
func (b *Book) planTransactions(packet uint64, freeBytes int, mayMerge bool) (planned []*Transaction, isComplete bool) {
	var last ledger.UnsignedTransaction
	lastSize, hasStart := 0, false
	for _, order := range b.Orders {
		if !b.canSign(order, packet, b.NextSequence) {
			continue
		}
		for _, span := range order.listQueuedSpans() {
			isMerged := (mayMerge || last.Check == ledger.CheckListStart) && len(planned) > 0 && canMerge(&last, order, span)
			if order.startsList() && hasStart && !isMerged {
				break // The ledger would refuse a second list start.
			}
			if !isMerged {
				last = order.newContents(b.Number, b.NextSequence+uint64(len(planned)))
				freeBytes, hasStart = freeBytes-lastSize, hasStart || order.startsList()
			}
			if b.isBlocked(order, last.Sequence) {
				return planned, false
			}
			addPart(&last, order, span)
			lastSize = last.ComputeSize()
			if lastSize > freeBytes {
				return planned, false
			}
			if !isMerged {
				planned = append(planned, &Transaction{Sequence: last.Sequence})
			}
			transaction := planned[len(planned)-1]
			transaction.Spans = append(transaction.Spans, span)
			if order.needsFirstOutcome() {
				break // The other parts wait for its outcome.
			}
		}
	}
	return planned, true
}

func canMerge(contents *ledger.UnsignedTransaction, order *Order, span Span) bool {
	other := order.newContents(0, 0)
	hasRoom := len(contents.Parts) < ledger.MaxParts && len(contents.Outputs)+span.RowCount <= ledger.MaxTaggedRows
	// Any order may share ledger.CheckTags, which an own payment fails only by a collision.
	isSameCheck := max(contents.Check, ledger.CheckTags) == max(order.getCheck(), ledger.CheckTags)
	isSameKind := contents.Kind == other.Kind && isSameCheck
	return hasRoom && isSameKind && contents.Payout == other.Payout
}

func addPart(contents *ledger.UnsignedTransaction, order *Order, span Span) {
	part := ledger.Part{Tag: order.selectTag(span), RowCount: span.RowCount, IsCancelled: order.CancelRequested, IsForced: order.IsForced}
	copy(part.ID[:], order.ID)
	contents.Check = max(contents.Check, order.getCheck())
	contents.Outputs = append(contents.Outputs, order.ListOutputs(span.FirstRow, span.RowCount)...)
	contents.Parts = append(contents.Parts, part)
}

func (b *Book) buildContents(transaction *Transaction) *ledger.UnsignedTransaction {
	contents := b.findOrder(transaction.Spans[0].Order).newContents(b.Number, transaction.Sequence)
	for _, span := range transaction.Spans {
		addPart(&contents, b.findOrder(span.Order), span)
	}
	return &contents
}

// SignCode signs the only row of order, if it is queued and no proof is needed first.
// It does not wait for unread entries, since the phone may be offline.
func (b *Book) SignCode(order *Order) {
	if order.NeedsCode() && b.awaitsComparison(order) {
		b.compareOrder(order)
		b.holdIfExpired(order)
	}
	if !order.HasRow(StatusQueued) || b.isBlocked(order, b.NextSequence) {
		return
	}
	transaction := &Transaction{Sequence: b.NextSequence, Spans: order.listParts()}
	b.addTransaction(transaction, b.Base.Count)
	if order.IsSentByPhone() {
		b.sendTransaction(transaction)
	}
	b.holdExpired()
}

// EncodeCancelCode returns the code of the signed cancellation of order, or nothing if it has no transaction
// of its own.
func (b *Book) EncodeCancelCode(order *Order) string {
	transactions := b.ListTransactions(order)
	if len(transactions) != 1 || transactions[0].CountRows() != 1 {
		return ""
	}
	contents, _ := transactions[0].Signed.Decode() // checkTransaction has decoded it.
	signed, opening := b.signContents(&contents, nil)
	if !bytes.Equal(signed, transactions[0].Signed) || len(contents.Parts) == 0 {
		return ""
	}
	return b.config.EncodeCode(signed, opening, "")
}

// addTransaction signs a transaction that has the next sequence number. knownCount is at most Base.Count.
func (b *Book) addTransaction(transaction *Transaction, knownCount uint64) {
	b.Transactions, b.NextSequence = append(b.Transactions, transaction), transaction.Sequence+1
	contents := b.buildContents(transaction)
	contents.KnownCount = uint8(knownCount)
	b.signTransaction(transaction, contents)
}

// replaceTransaction signs the present state of the orders with the same sequence number. Either version may execute.
func (b *Book) replaceTransaction(transaction *Transaction) {
	contents, first := b.buildContents(transaction), b.findOrder(transaction.Spans[0].Order)
	signed, _ := transaction.Signed.Decode() // checkTransaction has decoded it.
	contents.Check, contents.KnownCount = signed.Check, signed.KnownCount
	for index, part := range signed.Parts {
		contents.Parts[index].Tag = part.Tag
		contents.Parts[index].ID = part.ID // A transaction of version 0.3.0 may have no room for them.
	}
	isLoneCode := first.IsCarried && !first.IsLimitFixed && transaction.CountRows() == 1 &&
		transaction.Sequence <= b.getLimit(first)
	if !transaction.Signed.HasParts() && !isLoneCode {
		// Tags may not fit, and another copy may have paid the rows without any. They are queued if this version wins.
		contents = b.newCancelContents(transaction.Sequence)
	}
	b.signTransaction(transaction, contents)
}

// signTransaction makes contents the version of transaction that is sent.
func (b *Book) signTransaction(transaction *Transaction, contents *ledger.UnsignedTransaction) {
	first := b.findOrder(transaction.Spans[0].Order)
	isCode := first.IsCarried && !first.CancelRequested && len(contents.Outputs) == 1
	var commitment []byte
	if isCode {
		commitment = SelectSaleCommitment(contents, first.SaleID)
	} else if contents.Check == ledger.CheckListStart {
		commitment = b.hashLaterParts(transaction)
	}
	signed, opening := b.signContents(contents, commitment)
	if transaction.Signed != nil && !bytes.Equal(transaction.Signed, signed) {
		transaction.Superseded = append(transaction.Superseded, transaction.Signed)
	}
	transaction.Signed = signed
	id := signed.ComputeID().String()
	b.updateRows(transaction, func(order *Order, row *Row, _ int) {
		row.Status, row.TransactionID = StatusSent, id
		if isCode {
			order.Code, order.CodeID = b.config.EncodeCode(signed, opening, order.SaleID), id
		}
	})
	b.markTransaction(transaction.Sequence, transaction)
}

// hashLaterParts returns a digest of the parts that follow those of a list start, or nil if there are none. Without it,
// two copies whose lists differ only there could sign equal bytes, and both continue.
func (b *Book) hashLaterParts(transaction *Transaction) []byte {
	var fingerprints []ledger.Fingerprint
	for _, span := range transaction.Spans {
		fingerprints = append(fingerprints, b.findOrder(span.Order).ListFingerprints()[1:]...)
	}
	return hashFingerprints(fingerprints)
}

func hashFingerprints(fingerprints []ledger.Fingerprint) []byte {
	var encoded []byte
	for _, fingerprint := range fingerprints {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(fingerprint))
	}
	if encoded == nil {
		return nil
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// signContents is deterministic, so a copy that signs an order with the same sequence number gets the same outcome.
func (b *Book) signContents(
	contents *ledger.UnsignedTransaction, commitment []byte,
) (ledger.Transaction, ledger.NonceOpening) {
	signed, opening, err := contents.SignHedged(b.config.ChainID, b.config.Key, nil, commitment)
	if err != nil {
		panic(err) // The caller validates every row, and planTransactions observes the limits of parts.
	}
	return signed, opening
}

func (b *Book) sendTransaction(transaction *Transaction) {
	b.config.Outbox.Put(outbox.Item{ID: transaction.Sequence, Data: transaction.Signed})
}

// updateRows calls update for each output of transaction and adds the orders to the Changes.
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
	for _, version := range transaction.listVersions() {
		contents, err := version.Decode()
		if err != nil {
			return err
		}
		rowCount := transaction.CountRows()
		hasRows := rowCount > 0 && (contents.Kind == ledger.KindCancel || len(contents.Outputs) == rowCount)
		if contents.Kind.GetClass() != ledger.ClassAccount || contents.Sequence != transaction.Sequence || !hasRows {
			return errors.New("its contents do not match its rows")
		}
	}
	return nil
}

// resumeTransaction signs a stored transaction again if the account's key was replaced. It cancels one of an earlier
// release that the phone is to send: that has no tags, so it would execute after another copy has paid or cancelled
// its orders.
func (b *Book) resumeTransaction(transaction *Transaction) {
	if !transaction.Signed.HasParts() && !b.findOrder(transaction.Spans[0].Order).IsCarried {
		b.replaceTransaction(transaction)
	} else if !transaction.Signed.VerifySignature(b.config.ChainID, ledger.GetPublicKey(b.config.Key)) {
		contents, _ := transaction.Signed.Decode() // checkTransaction has decoded it.
		b.signTransaction(transaction, &contents)
	}
	if b.isSentByPhone(transaction) {
		b.sendTransaction(transaction)
	}
}
