package client

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// maxClockAnchors bounds the headers that the wallet remembers in order to date incoming payments.
const maxClockAnchors = 128

// clockAnchor is the height and slot of a certified header.
type clockAnchor struct {
	Height uint64 `json:"height"`
	Slot   uint64 `json:"slot"`
}

// blockClock dates a height, since a received entry has no time. It holds ascending anchors: the
// first and the last of each run of blocks in consecutive slots.
type blockClock []clockAnchor

// addAnchor forgets an earlier block with a later slot. Before format 3, one proposer could claim such a slot.
func (c *blockClock) addAnchor(anchor clockAnchor) {
	*c = slices.DeleteFunc(*c, func(old clockAnchor) bool {
		return old.Height < anchor.Height && old.Slot > anchor.Slot
	})
	last := len(*c) - 1
	isInRun := func(index int) bool {
		return index >= 0 && (*c)[index].Slot-(*c)[index].Height == anchor.Slot-anchor.Height
	}
	switch {
	case anchor.Height == 0 || last >= 0 && anchor.Height <= (*c)[last].Height:
	case isInRun(last) && isInRun(last-1):
		(*c)[last] = anchor
	default:
		*c = append((*c)[max(len(*c)-maxClockAnchors+1, 0):], anchor)
	}
}

// findSlots bounds the slot of a height that is not above the last anchor. A slot has at most one block.
func (c blockClock) findSlots(height uint64) (earliest, latest uint64) {
	index, found := slices.BinarySearchFunc(c, height, func(anchor clockAnchor, height uint64) int {
		return cmp.Compare(anchor.Height, height)
	})
	if index == len(c) {
		return 0, 0
	}
	before := clockAnchor{Height: 1} // The first block can be in slot 0.
	if index > 0 {
		before = c[index-1]
	}
	after := c[index]
	switch {
	case found:
		return after.Slot, after.Slot
	case after.Slot < before.Slot+after.Height-before.Height: // A proposer's clock was wrong.
		return min(before.Slot, after.Slot), max(before.Slot, after.Slot)
	}
	return before.Slot + height - before.Height, after.Slot - (after.Height - height)
}

// ListIncoming returns the proven incoming payments and the office's debits, newest first. It needs no network.
func (c *Client) ListIncoming() []IncomingPayment {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return slices.Clone(c.wallet.incoming)
}

func (w *wallet) setIncomingTime(incoming *IncomingPayment) {
	earliest, latest := w.clock.findSlots(incoming.Height)
	genesis := w.config.Network.genesis
	incoming.EarliestTime, incoming.Time = genesis.GetSlotStart(earliest), genesis.GetSlotStart(latest)
	if _, nextSlot := w.clock.findSlots(incoming.Height + 1); nextSlot > 0 {
		incoming.NextBlockTime = genesis.GetSlotStart(nextSlot)
	}
}

// Retention is the result of Config.GetRetention. The zero value exempts nothing.
type Retention struct {
	// RequestIncoming reads each payment above Height once, however many follow it.
	Height uint64
	// Select gets the payments beyond Config.HistoryLimit, newest first, and returns those to keep in the same order.
	Select func(older []IncomingPayment) []IncomingPayment
}

func (w *wallet) getRetention() Retention {
	if w.config.GetRetention == nil {
		return Retention{}
	}
	return w.config.GetRetention(w.listCarried())
}

func (w *wallet) pruneIncoming() {
	if limit := w.config.HistoryLimit; len(w.incoming) > limit {
		var kept []IncomingPayment
		if retention := w.getRetention(); retention.Select != nil {
			kept = retention.Select(w.incoming[limit:])
		}
		w.incoming = slices.Concat(w.incoming[:limit], kept)
	}
}

// findHistoryStart returns the index of the oldest of the latest Config.HistoryLimit received entries that the wallet knows of.
func (w *wallet) findHistoryStart() uint64 {
	count := w.queries.incomingEnd.Count
	if len(w.incoming) > 0 {
		count = max(count, w.incoming[0].Index+1)
	}
	return count - min(count, uint64(w.config.HistoryLimit))
}

// moveIncomingCursor continues at cursor, or ends the request if no entry before it is missing. No such entry is above
// maxHeight.
func (w *wallet) moveIncomingCursor(cursor pageCursor, maxHeight uint64) {
	state := &w.queries
	knownEnd := w.findHistoryStart()
	for _, entry := range slices.Backward(w.incoming) {
		if entry.Index == knownEnd {
			knownEnd++
		}
	}
	state.incomingCursor = &cursor
	retention := w.getRetention()
	mayBeRetained := retention.Select != nil && maxHeight > retention.Height && cursor.end.Count > w.account.IncomingCount
	if knownEnd >= cursor.end.Count && !mayBeRetained {
		w.account.IncomingCount, w.account.IncomingHeight = state.incomingEnd.Count, state.incomingHeight
		state.incomingFrom, state.incomingCursor, w.account.Balance.IncomingTime = state.nextIncomingFrom, nil, state.incomingTime
		state.nextIncomingFrom, state.isRequestedByCode = 0, false
		w.account.IncomingAccumulator = state.incomingEnd.Accumulator
		w.stageAccount()
		w.stage(clockKey, encodeRecord(w.clock))
	}
	for _, code := range w.carrier.codes {
		w.dateCarried(code)
	}
}

// applyReceivedPage consumes a page that continues the cursor. Any other page is a repeat or a forgery, and is ignored.
func (w *wallet) applyReceivedPage(packet uint64, page *ledger.Page) {
	if w.advanceSearches(page); w.failure != nil {
		return
	}
	if cursor := w.queries.incomingCursor; cursor == nil || len(page.Received) == 0 || !page.Verify(cursor.end) {
		return
	}
	w.listReceived(page.Received)
	w.moveIncomingCursor(pageCursor{end: page.Start, packet: cmp.Or(packet, w.packets.last)}, page.Received[0].Height)
	w.endArrivals()
	w.applyBacklog(packet)
}

// listReceived adds verified entries to the incoming payments.
func (w *wallet) listReceived(entries []ledger.ReceivedEntry) {
	header, _ := w.link.GetLatestHeader()
	w.clock.addAnchor(clockAnchor{header.Height, header.Slot})
	readBlockTime := w.account.Balance.Time
	if header.Height > w.account.Balance.Height {
		readBlockTime = w.config.Network.genesis.GetSlotStart(header.Slot)
	}
	historyStart := w.findHistoryStart()
	for _, entry := range entries {
		if entry.Index < min(w.account.IncomingCount, historyStart) {
			continue // A pruned payment does not return, so a caller may forget what it was used for.
		}
		incoming := IncomingPayment{Index: entry.Index, Amount: entry.Amount, Height: entry.Height}
		incoming.Kind, incoming.Sender = classifyReceived(entry)
		if !incoming.Sender.IsZero() {
			incoming.Sequence = &entry.Sequence
		}
		if entry.OrderID != (ledger.OrderID{}) {
			incoming.Tag, incoming.IsForSale = hex.EncodeToString(entry.OrderID[:]), orderbook.IsSaleOf(w.key, entry.OrderID)
		}
		w.setIncomingTime(&incoming)
		incoming.ReadAt, incoming.ReadBlockTime = readWallClock(w.config), readBlockTime
		w.incoming = append(w.incoming, incoming)
	}
	slices.SortStableFunc(w.incoming, func(a, b IncomingPayment) int { return cmp.Compare(b.Index, a.Index) })
	w.incoming = slices.CompactFunc(w.incoming, func(a, b IncomingPayment) bool { return a.Index == b.Index })
	w.pruneIncoming()
	w.stage(incomingKey, encodeRecord(w.incoming))
}

func classifyReceived(entry ledger.ReceivedEntry) (kind IncomingKind, sender Account) {
	switch {
	case entry.Sender == ledger.IssuerAccount:
		return IncomingIssue, Account{}
	case entry.Sender == ledger.RedemptionAccount:
		return IncomingRedemption, Account{}
	case entry.Sender == ledger.ReversalAccount:
		return IncomingReversal, Account{}
	case entry.IsPayout:
		return IncomingPayout, AccountFromIndex(entry.Sender)
	}
	return IncomingTransfer, AccountFromIndex(entry.Sender)
}
