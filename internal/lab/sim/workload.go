package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	defaultAccountCount = 4
	openingBalance      = 1_000_000_000
	resendInterval      = 5 * time.Second
)

var accountKeys, allocation = createAccounts()

func createAccounts() (keys [overloadAccountCount]ed25519.PrivateKey, opening ledger.Allocation) {
	for account := range keys {
		keys[account] = ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), uint64(account)))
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
	nextSequences [overloadAccountCount]uint64
	payments      []signedPayment
	backlog       backlog
}

func (l *workload) schedulePayments() {
	sim := l.simulation
	if sim.scenario.hasOverload {
		l.scheduleOverload()
		return
	}
	for range sim.scenario.paymentCount {
		delay := sim.drawDuration(sim.scenario.faultDuration)
		for range sim.scenario.burstSize {
			sim.scheduleAfter(delay, l.createPayment)
		}
	}
	sim.scheduleEvery(resendInterval, l.resendPayments)
}

func (l *workload) createPayment() {
	random := l.simulation.random
	account := uint32(random.IntN(defaultAccountCount))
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
	var outputs []ledger.Output
	for range rowCount {
		// Some rows name an unknown recipient, and some single payments exceed the balance.
		amount := 1 + random.Uint64N(openingBalance/uint64(rowCount))
		outputs = append(outputs, ledger.Output{Recipient: uint32(random.IntN(defaultAccountCount + 1)), Amount: amount})
	}
	l.simulation.pickNode().submitTransactions([][]byte{l.signPayment(account, sequence, outputs)})
}

func (l *workload) signPayment(account uint32, sequence uint64, outputs []ledger.Output) []byte {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: account, Sequence: sequence, Outputs: outputs}
	transaction, err := contents.Sign(l.simulation.genesis.ID(), accountKeys[account])
	if err != nil {
		l.simulation.reportViolation(ViolationError, "sign payment: %v", err)
	}
	l.payments = append(l.payments, signedPayment{account, sequence, transaction})
	return transaction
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
		l.simulation.pickNode().submitTransactions(transactions)
	}
}

func (n *node) submitTransactions(transactions [][]byte) {
	if n.adversary == nil || !n.adversary.hasBehavior(behaviorCensor) {
		n.callReplica(func(now time.Time) error {
			n.replica.Submit(now, transactions)
			return nil
		})
	}
}
