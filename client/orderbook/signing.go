package orderbook

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// PacketCapacity is the space for transactions in one packet.
const PacketCapacity = message.MaxRequestSize - ledger.RequestOverhead

// maxSequenceSpan keeps a packet of new transactions from moving the ledger's window past an open one.
const maxSequenceSpan = ledger.WindowSize - 12

// noPacket stands for the packet of a code, which may depend on every reply.
const noPacket = math.MaxUint64

// draft is a transaction that is not signed yet.
type draft struct {
	contents ledger.UnsignedTransaction
	spans    []Span
	packing  ledger.Packing
}

func (d *draft) computeSize() int { return d.contents.ComputePackedSize(d.packing) }

// density is a way to plan a packet. Each is used only if the queue does not fit with the one before it.
type density int

const (
	// densitySeparate gives each order its own transaction.
	densitySeparate density = iota
	// densityMerged saves a signature for each order.
	densityMerged
	// densitySorted also sorts lists and omits a payout's amounts, as packing.go allows.
	densitySorted
)

// isDue reports whether the phone is to send order, and no outage delays it.
func (b *Book) isDue(order *Order) bool {
	return order.IsSentByPhone() && order.LeavesAt <= b.OnlineCount
}

// awaitsProof reports whether the queued rows of order need a proof before the phone signs anything for them.
func (b *Book) awaitsProof(order *Order, state signingState) bool {
	return order.NeedsProof || state.hasOldTransaction || state.hasUnexplained && b.NextSequence >= state.sequenceLimit
}

// NeedsHistory reports whether rows that the phone is to send wait for Base to reach the end of the sent history.
func (b *Book) NeedsHistory() bool {
	state := b.getSigningState()
	return !b.IsReplaced && slices.ContainsFunc(b.Orders, func(order *Order) bool {
		return b.isDue(order) && order.proofPacket != noPacket && (b.awaitsProof(order, state) && order.HasRow(StatusQueued) ||
			state.hasOldTransaction && slices.ContainsFunc(b.ListTransactions(order), (*Transaction).isOld))
	})
}

// listSignable returns the orders for which packet may hold a new transaction.
func (b *Book) listSignable(packet uint64) (orders []*Order) {
	state := b.state.Get(packet)
	oldest, isSending := b.config.Outbox.GetOldestOwnID()
	isSpanFull := b.NextSequence > oldest+maxSequenceSpan || b.NextSequence >= state.sequenceLimit
	if b.IsReplaced || state.sequenceLimit == 0 || isSending && isSpanFull {
		return nil
	}
	for _, order := range b.Orders {
		isReady := b.isDue(order) && !b.awaitsProof(order, state) && order.findReadyRow(packet) >= 0
		if isReady && (!isSending || !order.IsTakeover()) { // Any transaction takes the account over.
			orders = append(orders, order)
		}
	}
	return orders
}

// HasUnsigned reports whether SignQueued would return an item for an empty packet.
func (b *Book) HasUnsigned(packet uint64) bool { return len(b.listSignable(packet)) > 0 }

// SignQueued signs the oldest queued rows that fit freeBytes of packet. Orders share a transaction if they
// would otherwise not fit, or would take the repeatBytes that make a lost packet cost only one slot.
func (b *Book) SignQueued(packet uint64, freeBytes, repeatBytes int) (items []outbox.Item) {
	orders, state := b.listSignable(packet), b.state.Get(packet)
	payments := slices.DeleteFunc(slices.Clone(orders), (*Order).IsTakeover)
	var drafts []*draft
	if len(payments) > 0 && b.NextSequence < state.sequenceLimit {
		var isComplete bool
		drafts, isComplete = b.planTransactions(payments, packet, freeBytes-repeatBytes, densitySeparate)
		for level := densityMerged; level <= densitySorted && !isComplete; level++ {
			drafts, isComplete = b.planTransactions(payments, packet, freeBytes, level)
		}
	} else if len(orders) > 0 {
		// Only an executed transaction raises a limit that unused codes have reached. A cancel pays nothing, so it may exceed it.
		if cancel := b.newCancel(orders[0], packet); cancel.computeSize() <= freeBytes {
			drafts = append(drafts, cancel)
		}
	}
	for _, planned := range drafts {
		items = append(items, b.addTransaction(planned).buildItem())
	}
	return items
}

// newCancel returns a transaction without outputs, for which the first queued row of order waits.
func (b *Book) newCancel(order *Order, packet uint64) *draft {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: b.Number, Sequence: b.NextSequence}
	return &draft{contents: contents, spans: []Span{{order.Number, order.findReadyRow(packet), 1}}}
}

// newDraft returns a transaction for order, without rows.
func (b *Book) newDraft(order *Order, state signingState) *draft {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: b.Number, Sequence: b.NextSequence}
	if len(order.PayoutID) > 0 {
		contents.Kind, contents.Payout = ledger.KindPayout, ledger.PayoutID(order.PayoutID)
	}
	contents.Since, contents.HasSince = state.getSince(order)
	return &draft{contents: contents}
}

// planTransactions packs the queued rows of orders into freeBytes, and reports whether all of them fit. A packet holds no
// more rows than one transaction can, since its answer holds their outcomes.
func (b *Book) planTransactions(orders []*Order, packet uint64, freeBytes int, level density) (drafts []*draft, isComplete bool) {
	state := b.state.Get(packet)
	var last *draft
	rowCount := 0
	for _, order := range orders {
		empty := b.newDraft(order, state)
		if level == densitySorted && len(order.PayoutID) > 0 && !order.NeedsAmounts {
			empty.packing = ledger.PackingRecipients
		}
		indexes := order.listReadyRows(packet)
		if b.maySortRows(order, state) {
			order.sortRows(indexes, level == densitySorted)
		}
		for _, index := range indexes {
			if rowCount++; rowCount > ledger.MaxTaggedRows {
				return drafts, false
			}
			if last != nil && (level >= densityMerged || last.endsWith(order)) && last.canAdd(order, index, empty) {
				if !last.addRow(order, index, packet, freeBytes) {
					return drafts, false
				}
				continue
			}
			if last != nil {
				freeBytes -= last.computeSize()
			}
			last = new(*empty)
			last.contents.Sequence = b.NextSequence + uint64(len(drafts))
			if last.contents.Sequence >= state.sequenceLimit || !last.addRow(order, index, packet, freeBytes) {
				return drafts, false
			}
			drafts = append(drafts, last)
		}
	}
	return drafts, true
}

// listReadyRows returns the indexes of the rows that packet may hold.
func (o *Order) listReadyRows(packet uint64) (indexes []int) {
	for index := range o.Rows {
		if o.Rows[index].isReady(packet) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// sortRows moves the indexes of rows with After to the front, so that those share one part.
func (o *Order) sortRows(indexes []int, sortsByRecipient bool) {
	slices.SortStableFunc(indexes, func(a, b int) int {
		first, second := &o.Rows[a], &o.Rows[b]
		if !sortsByRecipient || first.After != second.After {
			return cmp.Compare(second.After, first.After)
		}
		return cmp.Or(cmp.Compare(first.Recipient, second.Recipient), cmp.Compare(first.Offset, second.Offset))
	})
}

// continuesPart reports whether the row at index of order can join the draft's last part.
func (d *draft) continuesPart(order *Order, index int) bool {
	if !d.endsWith(order) {
		return false
	}
	part, row := &d.contents.Orders[len(d.contents.Orders)-1], &order.Rows[index]
	return part.After == row.After && part.OverridesPayout() == (row.After > 0 && row.OverridesPayout)
}

func (d *draft) endsWith(order *Order) bool {
	return len(d.spans) > 0 && d.spans[len(d.spans)-1].Order == order.Number
}

// canAdd reports whether the draft may get the row at index of order, whose own transaction would start as empty.
func (d *draft) canAdd(order *Order, index int, empty *draft) bool {
	own, other := &d.contents, &empty.contents
	hasRoom := d.continuesPart(order, index) || len(own.Orders) < ledger.MaxParts
	return hasRoom && d.packing == empty.packing && own.Kind == other.Kind && own.Payout == other.Payout && own.HasSince == other.HasSince && own.Since == other.Since
}

// addRow appends the row at index of order, unless the transaction would then exceed maxSize.
func (d *draft) addRow(order *Order, index int, packet uint64, maxSize int) bool {
	contents, row := d.contents, &order.Rows[index]
	continuesPart := d.continuesPart(order, index)
	if contents.Orders = slices.Clone(contents.Orders); !continuesPart {
		contents.Orders = append(contents.Orders, order.newPart(row.After, packet))
	}
	part := &contents.Orders[len(contents.Orders)-1]
	part.IsContinuation = part.IsContinuation || row.After > 0 && row.OverridesPayout
	contents.Outputs, part.RowCount = append(contents.Outputs, row.GetOutput()), part.RowCount+1
	if order.IsList {
		part.Offsets = append(part.Offsets, row.Offset)
	}
	if contents.ComputePackedSize(d.packing) > maxSize {
		return false
	}
	if last := len(d.spans) - 1; continuesPart && d.spans[last].FirstRow+d.spans[last].RowCount == index {
		d.spans[last].RowCount++
	} else {
		d.spans = append(d.spans, Span{order.Number, index, 1})
	}
	d.contents = contents
	return true
}

// newPart returns a part without rows. Once a list has an outcome, no further part may pass for its beginning.
func (o *Order) newPart(after, packet uint64) ledger.OrderPart {
	part := ledger.OrderPart{ID: ledger.OrderID(o.ID), IsList: o.IsList, IsCancelled: o.CancelRequested, After: after}
	part.IsContinuation = o.IsList && after == 0 && o.OutcomeEnd > 0 && o.outcomePacket <= packet
	return part
}

// CanSignCode reports whether SignCode needs no further proof for order.
func (b *Book) CanSignCode(order *Order) bool {
	return !b.IsReplaced && !order.NeedsProof && b.NextSequence < b.getSigningState().sequenceLimit
}

// SignCode signs the only queued row of order, if CanSignCode.
func (b *Book) SignCode(order *Order) {
	index := order.findReadyRow(noPacket)
	if index < 0 || !b.CanSignCode(order) {
		return
	}
	planned := b.newCancel(order, noPacket)
	if !order.IsTakeover() {
		planned = b.newDraft(order, b.getSigningState())
		planned.addRow(order, index, noPacket, math.MaxInt)
	}
	b.sendTransaction(b.addTransaction(planned))
}

// EncodeCancelCode returns the code of the signed cancellation or takeover of order, or nothing if it has no such
// transaction of its own.
func (b *Book) EncodeCancelCode(order *Order) string {
	transactions := b.ListTransactions(order)
	if len(transactions) != 1 || transactions[0].CountRows() != 1 || transactions[0].isOld() {
		return ""
	}
	contents, _ := transactions[0].Signed.Decode() // checkTransaction has decoded it.
	signed, opening := b.signContents(&contents, nil)
	if !bytes.Equal(signed, transactions[0].Signed) || len(contents.Orders) == 0 && !order.IsTakeover() {
		return ""
	}
	return b.config.EncodeCode(signed, opening, "")
}

// addTransaction signs a draft that has the next sequence number.
func (b *Book) addTransaction(planned *draft) *Transaction {
	transaction := &Transaction{Sequence: planned.contents.Sequence, Spans: planned.spans, Packing: planned.packing}
	b.Transactions, b.NextSequence = append(b.Transactions, transaction), transaction.Sequence+1
	b.endsWithCode = !b.IsSending(transaction.Sequence)
	b.signTransaction(transaction, &planned.contents)
	return transaction
}

// cancelParts signs transaction again, with the parts of cancelled orders marked. Either version may execute.
func (b *Book) cancelParts(transaction *Transaction) {
	contents, _ := transaction.Signed.Decode() // checkTransaction has decoded it.
	if len(contents.Orders) == 0 {
		return
	}
	var rowOrders []*Order
	b.updateRows(transaction, func(order *Order, _ *Row, _ int) { rowOrders = append(rowOrders, order) })
	for index := range contents.Orders {
		part := &contents.Orders[index]
		part.IsCancelled, rowOrders = rowOrders[0].CancelRequested, rowOrders[part.RowCount:]
	}
	b.signTransaction(transaction, &contents)
}

// signTransaction makes contents the version of transaction that is sent.
func (b *Book) signTransaction(transaction *Transaction, contents *ledger.UnsignedTransaction) {
	first := b.findOrder(transaction.Spans[0].Order)
	isCode := first.IsCarried && !first.CancelRequested && len(contents.Outputs) == 1
	var commitment []byte
	if isCode {
		commitment = SelectSaleCommitment(contents, first.SaleID)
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

// signContents is deterministic, so a copy that signs an order with the same sequence number gets the same outcome.
func (b *Book) signContents(contents *ledger.UnsignedTransaction, commitment []byte) (ledger.Transaction, ledger.NonceOpening) {
	signed, opening, err := contents.SignHedged(b.config.ChainID, b.config.Key, nil, commitment)
	if err != nil {
		panic(err) // The caller validates every row, and planTransactions observes the limits of parts.
	}
	return signed, opening
}
