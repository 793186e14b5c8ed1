package client

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// incomingRecord is the part of an incomingList that the accountRecord stores.
type incomingRecord struct {
	// ReadCount and ReadHeight are those of the statement at Balance.IncomingTime.
	ReadCount  uint64 `json:"incoming_count,omitempty"`
	ReadHeight uint64 `json:"incoming_height,omitempty"`
	// ReadAccumulator is that of the received history at ReadCount. Earlier releases left it zero.
	ReadAccumulator chain.Hash `json:"incoming_accumulator,omitzero"`
}

// incomingList holds the proven incoming payments. An accountReader fetches them.
type incomingList struct {
	genesis      *chain.Genesis
	key          ed25519.PrivateKey
	historyLimit int
	wallClock    wallClock
	link         headerSource
	batch        *recordBatch
	blockClock   *blockClock
	balance      *balanceTracker
	getRetention func() Retention

	incomingRecord
	payments []IncomingPayment // newest first
}

// ListIncoming returns the proven incoming payments and the office's debits, newest first. It needs no network.
func (c *Client) ListIncoming() []IncomingPayment {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return slices.Clone(c.wallet.incoming.payments)
}

func (l *incomingList) setIncomingTime(incoming *IncomingPayment) {
	earliest, latest := l.blockClock.findSlots(incoming.Height)
	genesis := l.genesis
	incoming.EarliestTime, incoming.Time = genesis.GetSlotStart(earliest), genesis.GetSlotStart(latest)
	if _, nextSlot := l.blockClock.findSlots(incoming.Height + 1); nextSlot > 0 {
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

func (l *incomingList) pruneIncoming() {
	if limit := l.historyLimit; len(l.payments) > limit {
		var kept []IncomingPayment
		if retention := l.getRetention(); retention.Select != nil {
			kept = retention.Select(l.payments[limit:])
		}
		l.payments = slices.Concat(l.payments[:limit], kept)
	}
}

// findHistoryStart returns the index of the oldest of the latest Config.HistoryLimit received entries that the wallet knows of.
// The received history has at least count entries.
func (l *incomingList) findHistoryStart(count uint64) uint64 {
	if len(l.payments) > 0 {
		count = max(count, l.payments[0].Index+1)
	}
	return count - min(count, uint64(l.historyLimit))
}

// listReceived adds verified entries to the incoming payments. provenCount is the argument of findHistoryStart.
func (l *incomingList) listReceived(entries []ledger.ReceivedEntry, provenCount uint64) {
	header, _ := l.link.GetLatestHeader()
	l.blockClock.addAnchor(clockAnchor{header.Height, header.Slot})
	readBlockTime := l.balance.Proven.Time
	if header.Height > l.balance.Proven.Height {
		readBlockTime = l.genesis.GetSlotStart(header.Slot)
	}
	historyStart := l.findHistoryStart(provenCount)
	for _, entry := range entries {
		if entry.Index < min(l.ReadCount, historyStart) {
			continue // A pruned payment does not return, so a caller may forget what it was used for.
		}
		incoming := IncomingPayment{Index: entry.Index, Amount: entry.Amount, Height: entry.Height}
		incoming.Kind, incoming.Sender = classifyReceived(entry)
		if !incoming.Sender.IsZero() {
			incoming.Sequence = &entry.Sequence
		}
		if entry.OrderID != (ledger.OrderID{}) {
			incoming.Tag, incoming.IsForSale = hex.EncodeToString(entry.OrderID[:]), orderbook.IsSaleOf(l.key, entry.OrderID)
		}
		l.setIncomingTime(&incoming)
		incoming.ReadAt, incoming.ReadBlockTime = l.wallClock.readTime(), readBlockTime
		l.payments = append(l.payments, incoming)
	}
	slices.SortStableFunc(l.payments, func(a, b IncomingPayment) int { return cmp.Compare(b.Index, a.Index) })
	l.payments = slices.CompactFunc(l.payments, func(a, b IncomingPayment) bool { return a.Index == b.Index })
	l.pruneIncoming()
	l.batch.stage(incomingKey, encodeRecord(l.payments))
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
