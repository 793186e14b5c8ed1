package client

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// loader collects the records from which the book is built.
type loader struct {
	*wallet
	record       accountRecord
	orders       []*orderbook.Order
	transactions []*orderbook.Transaction
	foreign      []*orderbook.ForeignEntry
	fingerprints []ledger.Fingerprint
}

// load fills w from records, and stores what an upgrade or a replaced key has changed.
func (w *wallet) load(records map[string][]byte) error {
	credentials, networkID := &w.config.Credentials, w.config.Network.ID()
	w.key = ed25519.NewKeyFromSeed(credentials.AccountSeed[:])
	w.history = paymentHistory{
		byKey: map[string]*orderbook.Order{}, usedKeys: map[string]prunedOutcome{}, prunedLists: map[string]time.Time{},
		prunedFingerprints: map[ledger.Fingerprint]bool{},
	}
	changes, err := convertRecordsV1(records)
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
	w.deriveVolatileState()
	config := orderbook.Config{
		ChainID: w.config.Network.genesis.ID(), Key: w.key, Outbox: &w.outbox, EncodeCode: w.encodePaymentCode,
		IsKeyGenerated: credentials.IsSeedGenerated, IsOwn: w.isOwnEntry,
		FindOrder: func(key string) *orderbook.Order { return w.history.byKey[key] },
	}
	if w.book, err = orderbook.Load(config, l.record.Account, l.orders, l.transactions, l.foreign); err != nil {
		return fmt.Errorf("%w: %w", ErrStoreCorrupt, err)
	}
	w.book.AddFingerprints(l.fingerprints)
	w.loadOnlineTime()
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
	w.sortOthers()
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
	case key == turnKey:
		return decodeRecord(key, data, &l.packets.storedTurn)
	case key == othersKey:
		return decodeRecord(key, data, &l.others)
	case strings.HasPrefix(key, paymentPrefix):
		return l.loadOrder(key, data)
	case strings.HasPrefix(key, carriedPrefix):
		return l.loadCarried(key, data)
	case strings.HasPrefix(key, transactionPrefix):
		transaction := new(orderbook.Transaction)
		l.transactions = append(l.transactions, transaction)
		return decodeRecord(key, data, transaction)
	case strings.HasPrefix(key, foreignPrefix):
		return l.loadForeign(key, data)
	case strings.HasPrefix(key, listPrefix):
		var createdAt time.Time
		err := decodeRecord(key, data, &createdAt)
		l.history.prunedLists[key] = createdAt
		return err
	case strings.HasPrefix(key, recipientsPrefix):
		var record recipientsRecord
		err := decodeRecord(key, data, &record)
		l.history.addPrunedRecipients(record)
		return err
	case strings.HasPrefix(key, usedKeyPrefix):
		var used usedKeyRecord
		err := decodeRecord(key, data, &used)
		l.history.usedKeys[key], l.history.nextNumber = used.prunedOutcome, max(l.history.nextNumber, used.Number+1)
		l.history.maxPrunedNumber = max(l.history.maxPrunedNumber, used.Number)
		l.fingerprints = append(l.fingerprints, used.Fingerprints...)
		for _, fingerprint := range used.Fingerprints {
			l.history.prunedFingerprints[fingerprint] = true
		}
		return err
	}
	return nil
}

func (l *loader) loadForeign(key string, data []byte) error {
	entry := new(orderbook.ForeignEntry)
	if err := decodeRecord(key, data, entry); err != nil {
		return err
	}
	if slices.ContainsFunc(entry.Parts, func(part orderbook.ForeignPart) bool { return len(part.Outcomes) != len(part.Rows) }) {
		return fmt.Errorf("%w: record %q does not have one outcome per row", ErrStoreCorrupt, key)
	}
	l.foreign = append(l.foreign, entry)
	return nil
}

func (l *loader) loadOrder(key string, data []byte) error {
	order := new(orderbook.Order)
	if err := decodeRecord(key, data, order); err != nil {
		return err
	}
	hasInvalidPayout := len(order.PayoutID) != 0 && len(order.PayoutID) != len(ledger.PayoutID{})
	if order.Number < l.history.nextNumber || hasInvalidPayout {
		return fmt.Errorf("%w: record %q has an invalid number or payout id", ErrStoreCorrupt, key)
	}
	hasInvalidAmount := slices.ContainsFunc(order.Rows, func(row orderbook.Row) bool {
		return !isValidAmount(row.Amount)
	})
	if hasInvalidAmount || len(order.Rows) == 0 || order.IsCarried && len(order.Rows) > 1 {
		return fmt.Errorf("%w: record %q has invalid rows", ErrStoreCorrupt, key)
	}
	if order.IsFinal() {
		l.history.final, l.history.finalCount = append(l.history.final, order), max(l.history.finalCount, order.FinalNumber)
		l.fingerprints = append(l.fingerprints, order.ListFingerprints()...)
	} else {
		l.orders = append(l.orders, order)
	}
	l.indexOrder(order, l.config.WallClock().Sub(order.CreatedAt))
	return nil
}
