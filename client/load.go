package client

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client/internal/filestore"
	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// loader collects the records from which the book is built.
type loader struct {
	wallet       *wallet
	record       accountRecord
	orders       []*orderbook.Order
	transactions []*orderbook.Transaction
	// prunedEnd exceeds the number of every pruned order.
	prunedEnd uint64
}

// load fills w from records, and stores what an upgrade or a replaced key has changed.
func (w *wallet) load(records map[string][]byte) error {
	credentials, networkID := &w.config.Credentials, w.config.Network.ID()
	changes, err := upgradeRecords(records, w.key)
	if err != nil {
		return err
	}
	if len(changes) > 0 {
		records, w.batch.changes = maps.Clone(records), changes
		filestore.ApplyChanges(records, changes)
	}
	l := loader{wallet: w}
	l.record.NetworkID, l.record.Number, l.record.Synchronized = networkID, credentials.Account, !credentials.Restored
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := l.loadRecord(key, records[key]); err != nil {
			return err
		}
	}
	if l.record.NetworkID != networkID {
		return fmt.Errorf("client: store belongs to network %s, but genesis is %s", l.record.NetworkID, networkID)
	}
	if l.record.Number != credentials.Account && (credentials.Enrolled || !credentials.Restored) {
		return fmt.Errorf("client: store belongs to account %d, but Credentials.Account is %d",
			l.record.Number, credentials.Account)
	}
	l.record.DebitLog = cmp.Or(l.record.DebitLog, &debitLog{FirstIndex: l.record.ProvenCount})
	w.loadAccountRecord(l.record)
	w.deriveVolatileState()
	if err := w.book.Load(l.record.Account, l.orders, l.transactions); err != nil {
		return fmt.Errorf("%w: %w", ErrStoreCorrupt, err)
	}
	w.paidLog.startLog(l.prunedEnd)
	w.book.SetBalance(0, w.balance.Proven.Amount)
	w.outage.loadOnlineTime()
	w.orders.scheduleTakeover()
	w.deadlines.expireLoadedDeadlines()
	return w.commit()
}

// loadAccountRecord gives each component its fields of record, except the book.
func (w *wallet) loadAccountRecord(record accountRecord) {
	w.scanner.needsScan, w.paidLog.paidLogRecord = record.NeedsScan, record.paidLogRecord
	w.history.prunedOldNumber, w.outage.onlineRecord = record.PrunedOldNumber, record.onlineRecord
	w.commitTime, w.balance.balanceRecord = record.CommitTime, record.balanceRecord
	w.incoming.incomingRecord, w.carrier.removedSaleHeight = record.incomingRecord, record.RemovedSaleHeight
	w.viewKeys.loadViewKey(record.viewKeyRecord)
}

// buildAccountRecord inverts loadAccountRecord.
func (w *wallet) buildAccountRecord() accountRecord {
	return accountRecord{
		w.book.Account, w.history.networkID, w.scanner.needsScan, w.paidLog.paidLogRecord, w.history.prunedOldNumber,
		w.outage.onlineRecord, w.commitTime, w.balance.balanceRecord, w.viewKeys.viewKeyRecord, w.incoming.incomingRecord,
		w.carrier.removedSaleHeight,
	}
}

func (w *wallet) deriveVolatileState() {
	w.deadlines.sortPending()
	w.requests.turn, w.outbox.NextGroup = w.requests.storedTurn, w.requests.storedTurn.NextGroup
	w.paidLog.Reading.IsActive = false // A query at the start of a session would identify the phone.
	w.history.sortFinal()
	w.blockClock.addAnchor(clockAnchor{w.balance.Proven.Height, w.config.Network.genesis.GetSlot(w.balance.Proven.Time)})
	for index := range w.incoming.payments {
		if w.incoming.payments[index].Time.IsZero() {
			w.incoming.setIncomingTime(&w.incoming.payments[index])
		}
	}
}

func (l *loader) loadRecord(key string, data []byte) error {
	w := l.wallet
	switch {
	case key == accountKey:
		return decodeRecord(key, data, &l.record)
	case key == incomingKey:
		return decodeRecord(key, data, &w.incoming.payments)
	case key == transitionsKey:
		return w.codes.loadTransitions(data)
	case key == clockKey:
		return decodeRecord(key, data, w.blockClock)
	case key == scanKey || strings.HasPrefix(key, carriedScanPrefix):
		w.scanStore.loadScan(key, data)
	case key == partsKey:
		w.parts.loadParts(data)
	case key == turnKey:
		return decodeRecord(key, data, &w.requests.storedTurn)
	case key == latestListKey:
		w.batch.stage(key, nil)
	case strings.HasPrefix(key, paidPrefix):
		return w.paidLog.loadOrder(key, data)
	case strings.HasPrefix(key, paymentPrefix):
		return l.loadOrder(key, data)
	case strings.HasPrefix(key, carriedPrefix):
		return w.carrier.loadCarried(key, data)
	case strings.HasPrefix(key, transactionPrefix):
		transaction := new(orderbook.Transaction)
		l.transactions = append(l.transactions, transaction)
		return decodeRecord(key, data, transaction)
	case strings.HasPrefix(key, usedKeyPrefix):
		var used usedKeyRecord
		err := decodeRecord(key, data, &used)
		l.prunedEnd = max(l.prunedEnd, used.Number+1)
		w.history.usedKeys[key], w.history.nextNumber = used.prunedOutcome, max(w.history.nextNumber, used.Number+1)
		return err
	}
	return nil
}

func (l *loader) loadOrder(key string, data []byte) error {
	w := l.wallet
	order := new(orderbook.Order)
	if err := decodeRecord(key, data, order); err != nil {
		return err
	}
	if bytes.Equal(order.ID, make([]byte, len(ledger.OrderID{}))) && !order.HasRow(orderbook.StatusSent) {
		w.batch.stage(key, nil) // Release 0.5.0 stored such an order, and crashed when it tried to sign it.
		return nil
	}
	hasInvalidPayout := len(order.PayoutID) != 0 && len(order.PayoutID) != len(ledger.PayoutID{})
	hasInvalidID := !order.IsTakeover() && (len(order.ID) != len(ledger.OrderID{}) || ledger.OrderID(order.ID) == ledger.OrderID{})
	if order.Number < w.history.nextNumber || hasInvalidPayout || hasInvalidID {
		return fmt.Errorf("%w: record %q has an invalid number, payout id or order id", ErrStoreCorrupt, key)
	}
	isInvalid := func(row orderbook.Row) bool { return !isValidAmount(row.Amount) || row.Offset > ledger.MaxAmount }
	openCount := len(slices.DeleteFunc(slices.Clone(order.Rows), func(row orderbook.Row) bool { return row.Status.IsFinal() }))
	if slices.ContainsFunc(order.Rows, isInvalid) || len(order.Rows) == 0 || (order.IsCarried || !order.IsList) && openCount > 1 {
		return fmt.Errorf("%w: record %q has invalid rows", ErrStoreCorrupt, key)
	}
	if order.IsFinal() {
		w.history.final, w.history.finalCount = append(w.history.final, order), max(w.history.finalCount, order.FinalNumber)
	} else {
		l.orders = append(l.orders, order)
	}
	w.history.indexOrder(order, w.config.WallClock().Sub(order.CreatedAt))
	return nil
}
