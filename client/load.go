package client

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// loader collects the records from which the book is built.
type loader struct {
	*wallet
	record       accountRecord
	orders       []*orderbook.Order
	transactions []*orderbook.Transaction
}

// load fills w from records, and stores what an upgrade or a replaced key has changed.
func (w *wallet) load(records map[string][]byte) error {
	credentials, networkID := &w.config.Credentials, w.config.Network.ID()
	w.key = ed25519.NewKeyFromSeed(credentials.AccountSeed[:])
	w.history = paymentHistory{byKey: map[string]*orderbook.Order{}, usedKeys: map[string]prunedOutcome{}}
	changes, err := upgradeRecords(records, w.key)
	if err != nil {
		return err
	}
	if len(changes) > 0 {
		records, w.changes = maps.Clone(records), changes
		applyChanges(records, changes)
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
	w.account = l.record.accountState
	w.account.DebitLog = cmp.Or(w.account.DebitLog, &debitLog{FirstIndex: l.record.ProvenCount})
	w.deriveVolatileState()
	config := orderbook.Config{
		ChainID: w.config.Network.genesis.ID(), Key: w.key, Outbox: &w.outbox, EncodeCode: w.encodePaymentCode,
		IsKeyGenerated: credentials.IsSeedGenerated,
	}
	if w.book, err = orderbook.Load(config, l.record.Account, l.orders, l.transactions); err != nil {
		return fmt.Errorf("%w: %w", ErrStoreCorrupt, err)
	}
	w.book.SetBalance(0, w.account.Balance.Amount)
	w.loadOnlineTime()
	w.scheduleTakeover()
	w.expireLoadedDeadlines()
	return w.commit()
}

func (w *wallet) deriveVolatileState() {
	account := &w.account
	w.deadlines.sortPending()
	w.packets.turn, w.outbox.NextGroup = w.packets.storedTurn, w.packets.storedTurn.NextGroup
	viewKey, found := strings.CutPrefix(string(account.ViewKey), string(w.key[ed25519.SeedSize:]))
	if found && len(viewKey) == len(ledger.ViewKey{}) {
		w.setViewKey(ledger.ViewKey([]byte(viewKey)), 0)
	} else {
		account.ViewKey = nil
	}
	account.Reading.IsActive = false // A query at the start of a session would identify the phone.
	w.history.sortFinal()
	w.clock.addAnchor(clockAnchor{account.Balance.Height, w.config.Network.genesis.GetSlot(account.Balance.Time)})
	for index := range w.incoming {
		if w.incoming[index].Time.IsZero() {
			w.setIncomingTime(&w.incoming[index])
		}
	}
}

func (l *loader) loadRecord(key string, data []byte) error {
	switch {
	case key == accountKey:
		return decodeRecord(key, data, &l.record)
	case key == incomingKey:
		return decodeRecord(key, data, &l.incoming)
	case key == transitionsKey:
		return l.loadTransitions(data)
	case key == clockKey:
		return decodeRecord(key, data, &l.clock)
	case key == scanKey || strings.HasPrefix(key, carriedScanPrefix):
		l.loadScan(key, data)
	case key == partsKey:
		l.loadParts(data)
	case key == turnKey:
		return decodeRecord(key, data, &l.packets.storedTurn)
	case key == latestListKey:
		return decodeRecord(key, data, &l.listReader)
	case strings.HasPrefix(key, paymentPrefix):
		return l.loadOrder(key, data)
	case strings.HasPrefix(key, carriedPrefix):
		return l.loadCarried(key, data)
	case strings.HasPrefix(key, transactionPrefix):
		transaction := new(orderbook.Transaction)
		l.transactions = append(l.transactions, transaction)
		return decodeRecord(key, data, transaction)
	case strings.HasPrefix(key, usedKeyPrefix):
		var used usedKeyRecord
		err := decodeRecord(key, data, &used)
		l.history.usedKeys[key], l.history.nextNumber = used.prunedOutcome, max(l.history.nextNumber, used.Number+1)
		return err
	}
	return nil
}

func (l *loader) loadOrder(key string, data []byte) error {
	order := new(orderbook.Order)
	if err := decodeRecord(key, data, order); err != nil {
		return err
	}
	hasInvalidPayout := len(order.PayoutID) != 0 && len(order.PayoutID) != len(ledger.PayoutID{})
	hasInvalidID := !order.IsTakeover() && (len(order.ID) != len(ledger.OrderID{}) || ledger.OrderID(order.ID) == ledger.OrderID{})
	if order.Number < l.history.nextNumber || hasInvalidPayout || hasInvalidID {
		return fmt.Errorf("%w: record %q has an invalid number, payout id or order id", ErrStoreCorrupt, key)
	}
	isInvalid := func(row orderbook.Row) bool { return !isValidAmount(row.Amount) || row.Offset > ledger.MaxAmount }
	openCount := len(slices.DeleteFunc(slices.Clone(order.Rows), func(row orderbook.Row) bool { return row.Status.IsFinal() }))
	if slices.ContainsFunc(order.Rows, isInvalid) || len(order.Rows) == 0 || (order.IsCarried || !order.IsList) && openCount > 1 {
		return fmt.Errorf("%w: record %q has invalid rows", ErrStoreCorrupt, key)
	}
	if order.IsFinal() {
		l.history.final, l.history.finalCount = append(l.history.final, order), max(l.history.finalCount, order.FinalNumber)
	} else {
		l.orders = append(l.orders, order)
	}
	l.indexOrder(order, l.config.WallClock().Sub(order.CreatedAt))
	return nil
}
