package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func loadWallet(config *Config, records map[string][]byte) (*wallet, error) {
	credentials, genesis := &config.Credentials, config.Network.genesis
	w := &wallet{
		config: config, key: ed25519.NewKeyFromSeed(credentials.AccountSeed[:]), byKey: make(map[string]*payment),
		account:                accountRecord{NetworkID: genesis.ID().String(), Number: credentials.Account, Synchronized: !credentials.Restored},
		readLightClient:        func() (chain.Header, []chain.Transition) { return genesis.Header(), nil },
		readUnconfirmedTimeout: func() time.Duration { return genesis.Parameters.UnconfirmedAfter },
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := w.loadRecord(key, records[key]); err != nil {
			return nil, err
		}
	}
	if w.account.NetworkID != genesis.ID().String() {
		return nil, fmt.Errorf("client: store belongs to network %s, but genesis is %s", w.account.NetworkID, genesis.ID())
	}
	if w.account.Number != credentials.Account && (credentials.Enrolled || !credentials.Restored) {
		return nil, fmt.Errorf("client: store belongs to account %d, but Credentials.Account is %d", w.account.Number, credentials.Account)
	}
	slices.SortStableFunc(w.deadlines, func(a, b deadline) int { return a.startedAt.Compare(b.startedAt) })
	w.completeAccount()
	w.restoreFence()
	for i, transaction := range w.transactions {
		err := w.restoreTransaction(transaction)
		if i > 0 && transaction.Sequence <= w.transactions[i-1].Sequence {
			err = errors.New("its sequence number is out of order")
		}
		if err != nil {
			return nil, fmt.Errorf("%w: transaction %d: %w", ErrStoreCorrupt, transaction.Sequence, err)
		}
	}
	return w, nil
}

// completeAccount derives the volatile state, and the fields that records of version 0.1 lack.
func (w *wallet) completeAccount() {
	account := &w.account
	w.turn, w.outbox.NextGroup = w.storedTurn, w.storedTurn.NextGroup
	if account.ProvenCount < account.Base.Count {
		account.ProvenCount, account.BaseSequenceEnd, account.BalanceSentCount = account.Base.Count, account.Base.Count, account.Base.Count
	}
	account.NextSequence = max(account.NextSequence, account.BaseSequenceEnd)
	if viewKey, found := strings.CutPrefix(string(account.ViewKey), string(w.key[ed25519.SeedSize:])); found && len(viewKey) == len(ledger.ViewKey{}) {
		w.setViewKey(ledger.ViewKey([]byte(viewKey)), 0)
	} else {
		account.ViewKey = nil
	}
	w.clock.addAnchor(clockAnchor{account.Balance.Height, w.config.Network.genesis.GetSlot(account.Balance.Time)})
	for i := range w.incoming {
		if w.incoming[i].Time.IsZero() {
			w.setIncomingTime(&w.incoming[i])
		}
	}
}

func (w *wallet) loadRecord(key string, data []byte) error {
	switch {
	case key == accountKey:
		return decodeRecord(key, data, &w.account)
	case key == incomingKey:
		return decodeRecord(key, data, &w.incoming)
	case key == clockKey:
		return decodeRecord(key, data, &w.clock)
	case key == copiedKey:
		w.isCopy = true
	case key == scanKey || strings.HasPrefix(key, carriedScanPrefix):
		w.loadScan(key, data)
	case key == turnKey:
		return decodeRecord(key, data, &w.storedTurn)
	case key == foreignKey:
		return decodeRecord(key, data, &w.foreign)
	case strings.HasPrefix(key, paymentPrefix):
		return w.loadPayment(key, data)
	case strings.HasPrefix(key, carriedPrefix):
		return w.loadCarried(key, data)
	case strings.HasPrefix(key, transactionPrefix):
		transaction := new(transactionRecord)
		w.transactions = append(w.transactions, transaction)
		return decodeRecord(key, data, transaction)
	case strings.HasPrefix(key, listPrefix):
		var createdAt time.Time
		err := decodeRecord(key, data, &createdAt)
		w.addPrunedList(key, createdAt)
		return err
	case strings.HasPrefix(key, usedKeyPrefix):
		var number uint64
		err := decodeRecord(key, data, &number)
		if w.usedKeys == nil {
			w.usedKeys = make(map[string]struct{})
		}
		w.usedKeys[key], w.nextNumber = struct{}{}, max(w.nextNumber, number+1)
		return err
	}
	return nil
}

func (w *wallet) loadPayment(key string, data []byte) error {
	loaded := &payment{isLoaded: true}
	if err := decodeRecord(key, data, &loaded.paymentRecord); err != nil {
		return err
	}
	if loaded.Number < w.nextNumber || (len(loaded.PayoutID) != 0 && len(loaded.PayoutID) != len(ledger.PayoutID{})) {
		return fmt.Errorf("%w: record %q has an invalid number or payout id", ErrStoreCorrupt, key)
	}
	if slices.ContainsFunc(loaded.Rows, func(row Row) bool { return !isValidAmount(row.Amount) }) {
		return fmt.Errorf("%w: record %q has an invalid amount", ErrStoreCorrupt, key)
	}
	w.addPayment(loaded, w.config.WallClock().Sub(loaded.CreatedAt))
	return nil
}

// restoreTransaction checks a loaded transaction and resumes sending it. What it changes is stored with the first commit.
func (w *wallet) restoreTransaction(transaction *transactionRecord) error {
	for _, span := range transaction.Spans {
		owner := w.findOpenPayment(span.Payment)
		if owner == nil || span.FirstRow < 0 || span.RowCount < 0 || span.RowCount > len(owner.Rows)-span.FirstRow {
			return errors.New("its rows are not in an open payment")
		}
	}
	for _, version := range transaction.listVersions() {
		contents, err := version.Decode()
		if err != nil {
			return err
		}
		if rowCount := transaction.countRows(); contents.Kind.GetClass() != ledger.ClassAccount || contents.Sequence != transaction.Sequence ||
			rowCount == 0 || contents.Kind != ledger.KindCancel && len(contents.Outputs) != rowCount {
			return errors.New("its contents do not match its rows")
		}
	}
	w.account.NextSequence = max(w.account.NextSequence, transaction.Sequence+1)
	w.signWithCurrentKey(transaction)
	if transaction.Cancel == nil && len(transaction.Signed) > transactionCapacity {
		// Version 0.1 had larger packets. The rows are signed again once a proof shows that the cancel won.
		transaction.Cancel = w.signCancel(transaction.Sequence)
		w.stageTransaction(transaction)
	}
	if transaction.Cancel != nil || !w.isCode(transaction) {
		w.sendTransaction(transaction)
	}
	return nil
}

func (w *wallet) isSignedByCurrentKey(signed ledger.Transaction) bool {
	return signed.VerifySignature(w.config.Network.genesis.ID(), ledger.GetPublicKey(w.key))
}

// signWithCurrentKey signs the same contents again if the account's key was replaced. Either version may be the one that executed.
func (w *wallet) signWithCurrentKey(transaction *transactionRecord) {
	if !w.isSignedByCurrentKey(transaction.Signed) {
		contents, _ := transaction.Signed.Decode()
		transaction.Superseded = append(transaction.Superseded, transaction.Signed)
		w.signTransaction(transaction, &contents, w.isCode(transaction))
	}
	if transaction.Cancel != nil && !w.isSignedByCurrentKey(transaction.Cancel) {
		transaction.Superseded, transaction.Cancel = append(transaction.Superseded, transaction.Cancel), w.signCancel(transaction.Sequence)
		w.stageTransaction(transaction)
	}
}
