package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	accountCount   = 4
	openingBalance = 1_000_000_000
	resendInterval = 5 * time.Second
)

var accountKeys, allocation = createAccounts()

func createAccounts() (keys [accountCount]ed25519.PrivateKey, opening ledger.Allocation) {
	for account := range keys {
		keys[account] = ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(account + 1)}, ed25519.SeedSize))
		opening = append(opening, ledger.OpeningAccount{Key: [32]byte(keys[account][ed25519.SeedSize:]), Balance: openingBalance})
	}
	return keys, opening
}

// signedPayment is a transaction that a simulated phone has signed.
type signedPayment struct {
	account     uint32
	sequence    uint64
	transaction []byte
}

// workload models phones that pay, sign conflicting payments, and resend both
// unconfirmed and already executed transactions.
type workload struct {
	simulation    *simulation
	nextSequences [accountCount]uint64
	payments      []signedPayment
}

func (l *workload) createPayment() {
	random := l.simulation.random
	account := uint32(random.IntN(accountCount))
	sequence := l.nextSequences[account]
	if sequence > 0 && random.IntN(5) == 0 {
		sequence-- // A second phone with the same wallet reuses the sequence number.
	} else {
		l.nextSequences[account]++
	}
	rowCount := 1
	if random.IntN(4) == 0 {
		rowCount = 1 + random.IntN(l.simulation.scenario.maxRowCount)
	}
	contents := ledger.Contents{Kind: ledger.KindPayment, Account: account, Sequence: sequence, Salt: [8]byte{byte(len(l.payments))}}
	for range rowCount {
		// Some rows name an unknown recipient, and some single payments exceed the balance.
		amount := 1 + random.Uint64N(openingBalance/uint64(rowCount))
		contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: uint32(random.IntN(accountCount + 1)), Amount: amount})
	}
	transaction, err := contents.Sign(l.simulation.genesis.ID(), accountKeys[account])
	if err != nil {
		l.simulation.reportViolation(ViolationError, "sign payment: %v", err)
		return
	}
	l.payments = append(l.payments, signedPayment{account, sequence, transaction})
	l.submitTransactions([][]byte{transaction})
}

func (l *workload) isExecuted(payment signedPayment) bool {
	return l.simulation.checker.executedIDs[computeSequenceKey(payment.account, payment.sequence)]
}

func (l *workload) isDrained() bool {
	return !slices.ContainsFunc(l.payments, func(payment signedPayment) bool { return !l.isExecuted(payment) })
}

func (l *workload) resendPayments() {
	var transactions [][]byte
	for _, payment := range l.payments {
		if !l.isExecuted(payment) || l.simulation.random.IntN(8) == 0 {
			transactions = append(transactions, payment.transaction)
		}
	}
	if len(transactions) > 0 {
		l.submitTransactions(transactions)
	}
}

func (l *workload) submitTransactions(transactions [][]byte) {
	target := l.simulation.pickNode()
	if target.adversary == nil || !target.adversary.hasBehavior(behaviorCensor) {
		target.callReplica(func(now time.Time) error {
			target.replica.Submit(now, transactions)
			return nil
		})
	}
}
