package client

import (
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Invariant: Balance.Amount is the ledger's balance at Balance.Height, less the own payments that are proven to follow it.
// Statements, sealed balances and arrivals each prove a balance, and may come in any order, since the wallet records those payments.

// maxDebits holds two transactions in each of the 32 blocks for which an exit serves a statement's second part.
const maxDebits = 64

// balanceRecord is the stored part of a balanceTracker.
type balanceRecord struct {
	Proven Balance `json:"balance"`
	// BalanceSentCount is the length of the sent history at Proven.Height.
	BalanceSentCount uint64 `json:"balance_sent_count,omitempty"`
	// DebitLog is nil only in the record of an earlier release.
	DebitLog *debitLog `json:"debit_log,omitempty"`
}

// balanceTracker keeps the account's proven balance.
type balanceTracker struct {
	genesis    *chain.Genesis
	batch      *recordBatch
	book       *orderbook.Book
	blockClock *blockClock
	viewKeys   *viewKeyCache

	balanceRecord
}

// debitLog holds the latest own sent entries that Balance.Amount has subtracted.
type debitLog struct {
	// FirstIndex is the index in the sent history from which Debits is complete.
	FirstIndex uint64  `json:"first_index,omitempty"`
	Debits     []debit `json:"debits,omitempty"`
}

// debit is what the sent entry at Index has taken from the balance.
type debit struct {
	Index  uint64 `json:"index"`
	Amount uint64 `json:"amount"`
}

func (l *debitLog) addDebit(added debit) {
	if l.Debits = append(l.Debits, added); len(l.Debits) > maxDebits {
		l.trimBefore(l.Debits[0].Index + 1)
	}
}

func (l *debitLog) trimBefore(index uint64) {
	l.FirstIndex = max(l.FirstIndex, index)
	l.Debits = slices.DeleteFunc(l.Debits, func(recorded debit) bool { return recorded.Index < l.FirstIndex })
}

func (b *Balance) subtract(amount uint64) {
	b.Known = b.Known && amount <= b.Amount
	b.Amount -= min(amount, b.Amount)
}

// subtractPaid corrects a balance that was proven before the sent entry at index. If the payment exceeds that
// balance, unknown payments have come in. A payout's rows are not paid from the balance.
func (b *balanceTracker) subtractPaid(index uint64, execution orderbook.Execution) {
	if index < b.BalanceSentCount {
		return
	}
	contents, _ := execution.Transaction.Decode()
	paid := debit{Index: index}
	for rowIndex, output := range contents.Outputs {
		if contents.Kind != ledger.KindPayout && execution.Outcomes[rowIndex] == ledger.OutcomeConfirmed {
			paid.Amount += output.Amount
		}
	}
	b.Proven.subtract(paid.Amount)
	b.DebitLog.addDebit(paid)
}

// adoptBalance takes the account's state after the block of header, unless the wallet has a later one. It reports whether
// the balance is then of that block or a later one.
func (b *balanceTracker) adoptBalance(header *chain.Header, amount uint64, isFrozen bool, sentCount uint64) bool {
	balance, log := &b.Proven, b.DebitLog
	if header.Height < balance.Height || sentCount < log.FirstIndex {
		return header.Height < balance.Height
	}
	balance.Known, balance.Amount, balance.Frozen = true, amount, isFrozen
	balance.Height, balance.Time = header.Height, b.genesis.GetSlotStart(header.Slot)
	b.BalanceSentCount = sentCount
	log.trimBefore(sentCount)
	for _, later := range log.Debits {
		balance.subtract(later.Amount)
	}
	b.blockClock.addAnchor(clockAnchor{header.Height, header.Slot})
	b.batch.stageAccount()
	return true
}

// adoptSealedBalance takes the balance from a verified proof of an own entry, if the wallet has the view key that sealed it.
func (b *balanceTracker) adoptSealedBalance(header *chain.Header, proof *ledger.AccountProof) {
	isKeyKnown := b.viewKeys.ViewKey != nil && ledger.KeepsViewKey(b.book.Number, b.viewKeys.ViewKeyHeight, header.Height)
	if isKeyKnown && proof.Item != nil && proof.Item.SealedBalance != nil {
		amount, isFrozen := proof.Item.OpenBalance(header.AccountRoot, b.viewKeys.current)
		b.adoptBalance(header, amount, isFrozen, proof.Sent.Count)
	}
}
