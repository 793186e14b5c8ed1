package wallet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

var (
	randomFirstSeed = flag.Uint64("random-first-seed", 0, "first seed of the TestRandom tests")
	randomSeedCount = flag.Uint64("random-seed-count", longtest.Choose[uint64](3, 6), "number of seeds of the TestRandom tests")
)

// randomRun is the part that the models share. Their oracles read the ledger, and no record of the wallet.
type randomRun struct {
	*testing.T
	network *phonenet.Network
	random  *rand.Rand
	steps   []string
	seed    uint64
}

func runSeeds(t *testing.T, test func(*randomRun)) {
	for seed := *randomFirstSeed; seed < *randomFirstSeed+*randomSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				test(&randomRun{T: t, seed: seed, network: n, random: rand.New(rand.NewPCG(seed, 0))})
			})
		})
	}
}

// selectOperationCount returns longCount for every third seed, and 30 for the others and on ARM, which CI emulates.
func (r *randomRun) selectOperationCount(longCount int) int {
	if r.seed%3 == 0 && !strings.HasPrefix(runtime.GOARCH, "arm") {
		return longCount
	}
	return 30
}

func pickElement[T any](r *randomRun, values []T) T { return values[r.random.IntN(len(values))] }

func (r *randomRun) logStep(values ...any) { r.steps = append(r.steps, fmt.Sprintln(values...)) }

func (r *randomRun) reportViolation(format string, arguments ...any) {
	r.Fatalf("%s, after:\n%s", fmt.Sprintf(format, arguments...), strings.Join(r.steps, ""))
}

func (r *randomRun) readBalance(account uint32) (balance uint64) {
	r.network.Update(func() {
		state, _ := r.network.State.GetAccount(account)
		balance = state.Balance
	})
	return balance
}

func (r *randomRun) waitWhileInProgress(session *Session, key string) (payment client.Payment) {
	r.network.WaitUntil("the outcome of "+key, 10*time.Minute, func() bool {
		payment = must(session.Client.GetPayment(key))
		return !isInProgress(payment)
	})
	return payment
}

// listRound is one list, such as a week's, in which each account is to be paid once.
type listRound struct {
	name                string
	rows                []ledger.Output
	isPaid, isCancelled map[uint32]bool
}

// listModel is a user who gives each round its own name, and otherwise does anything.
type listModel struct {
	*randomRun
	payer    *testPayer
	bank     *Session
	backup   map[string][]byte
	rounds   []*listRound
	prepared []Order
	keyCount int
}

const (
	bankAccount        = 100
	listRecipientCount = 8
	// listOperationCount takes a run beyond the default history, and beyond the ledger's window of 64 transactions.
	listOperationCount = 160
)

func newListModel(run *randomRun, historyLimits ...int) listModel {
	model := listModel{randomRun: run, payer: openPayer(run.T, run.network, pickElement(run, historyLimits))}
	model.bank = openSession(run.T, buildPhoneConfig(run.network, bankAccount), false)
	model.setBalance(25)
	return model
}

func (m *listModel) drawKey() string {
	m.keyCount++
	return fmt.Sprint("key-", m.keyCount)
}

func (m *listModel) drawRow() ledger.Output {
	return ledger.Output{Recipient: 1 + m.random.Uint32N(listRecipientCount), Amount: 10 + m.random.Uint64N(2)}
}

// editFile adds a row, changes an amount, or replaces an account.
func (m *listModel) editFile(round *listRound) {
	added := m.drawRow()
	removedIndex := m.random.IntN(3 * listRecipientCount)
	if removedIndex < len(round.rows) {
		round.rows = slices.Delete(round.rows, removedIndex, removedIndex+1)
	}
	round.rows = slices.DeleteFunc(round.rows, func(row ledger.Output) bool { return row.Recipient == added.Recipient })
	round.rows = append(round.rows, added)
}

func (r *listRound) buildOrder() Order {
	return Order{Key: r.name, Outputs: slices.Clone(r.rows), IsList: true, IsRetry: true}
}

// runOrder enters order, may cancel it or reopen the wallet, and returns the rows that the ledger has credited. It
// restores a wallet that turns out to be replaced.
func (m *listModel) runOrder(order Order) (credited []ledger.Output, summary Summary, err error) {
	balances := make(map[uint32]uint64)
	for _, row := range order.Outputs {
		balances[row.Recipient] = m.readBalance(row.Recipient)
	}
	reply, err := m.payer.enterOrder(order)
	m.logStep(time.Now().Format(time.TimeOnly), fmt.Sprintf("%+v", order), err)
	if err == nil {
		switch m.random.IntN(8) {
		case 0:
			m.logStep("cancel")
			_, _ = m.payer.Cancel(order.Key) // A replaced wallet refuses.
		case 1:
			m.payer.reopenAfter(0)
		}
		summary = m.payer.waitForReply(reply).SummarizePayment()
		m.logStep(summary.Rows)
	}
	if m.payer.Client.GetHealth().IsReplaced {
		m.logStep("replaced, and restored from the phrase")
		m.payer.restoreFromPhrase()
	}
	for _, row := range order.Outputs {
		if m.readBalance(row.Recipient) != balances[row.Recipient] {
			credited = append(credited, row)
		}
	}
	return credited, summary, err
}

// payRound fails if the ledger credits an account twice or against a cancellation, or if the wallet's counts are false.
func (m *listModel) payRound(round *listRound, order Order) error {
	isExecuted := map[string]bool{}
	for _, transaction := range m.network.ListExecuted(0) {
		isExecuted[transaction.ID.String()] = true
	}
	credited, summary, err := m.runOrder(order)
	for _, row := range credited {
		if round.isPaid[row.Recipient] || round.isCancelled[row.Recipient] && !order.PaysCancelled {
			m.reportViolation("%v is paid twice, or although it was cancelled", row)
		}
		round.isPaid[row.Recipient] = true
	}
	for _, row := range summary.Rows {
		account := row.Recipient.GetIndex()
		if !row.IsDropped && row.Status.IsFinal() {
			round.isCancelled[account] = row.Status == client.StatusCancelled
		}
		if row.Status == client.StatusConfirmed && !round.isPaid[account] {
			m.reportViolation("%v is called paid", row)
		}
	}
	// A backup can sign the very transaction that its original has sent, and cannot tell that from its own.
	newRows := slices.DeleteFunc(slices.Clone(summary.Rows), func(row client.Row) bool { return row.Reason == "" && isExecuted[row.TransactionID] })
	if count := tallyRows(newRows).paidCount; summary.Status.IsFinal() && count != len(credited) {
		m.reportViolation("%d rows are called paid now, and the ledger has credited %v", count, credited)
	}
	return err
}

func (m *listModel) startRound() {
	round := &listRound{name: m.drawKey(), isPaid: map[uint32]bool{}, isCancelled: map[uint32]bool{}}
	for range 5 {
		m.editFile(round)
	}
	m.rounds = append(m.rounds, round)
	if order := round.buildOrder(); GetErrorKind(m.payRound(round, order)) == KindRepeatedList {
		order.IsRepeat = true
		_ = m.payRound(round, order) // A refusal pays nothing.
	}
}

// setBalance makes the payer's next list run out of money, or not.
func (m *listModel) setBalance(expected uint64) {
	switch balance := m.readBalance(0); {
	case balance > expected:
		_, _, _ = m.runOrder(Order{Key: m.drawKey(), IsKeyNew: true, Outputs: []ledger.Output{{Recipient: bankAccount, Amount: balance - expected}}})
	case balance < expected:
		m.waitWhileInProgress(m.bank, must(m.bank.Pay(Order{Key: m.drawKey(), Outputs: []ledger.Output{{Amount: expected - balance}}})).Key)
	}
}

func (m *listModel) runOperation() {
	round := m.rounds[max(0, len(m.rounds)-1-m.random.IntN(5)/4)]
	switch operation := m.random.IntN(23); {
	case operation < 2:
		m.startRound()
	case operation < 7:
		m.editFile(round)
		fallthrough
	case operation < 10:
		order := round.buildOrder()
		order.PaysCancelled, order.PaysAgain = m.random.IntN(3) == 0, m.random.IntN(3) > 0
		_ = m.payRound(round, order) // A refusal pays nothing.
	case operation < 12:
		if retry, err := m.payer.PrepareRetry(round.name, nil); err == nil {
			m.prepared = append(m.prepared, retry)
		}
	case operation < 13:
		_, _, _ = m.runOrder(Order{Key: m.drawKey(), IsKeyNew: true, Outputs: []ledger.Output{m.drawRow()}})
	case operation < 16:
		m.setBalance(pickElement(m.randomRun, []uint64{0, 15, 25, 1000}))
	case operation < 17:
		m.logStep("back up")
		m.backup = must(m.payer.config.Store.Load())
	case operation < 18 && m.backup != nil:
		m.logStep("restore the backup")
		m.payer.restoreBackup(m.backup)
	case operation < 19:
		m.logStep("restore from the phrase")
		m.payer.restoreFromPhrase()
	case operation == 20 && m.random.IntN(3) == 0:
		m.logStep("an hour passes")
		m.payer.reopenAfter(client.RepeatWindow)
	case len(m.prepared) > 0:
		late := pickElement(m.randomRun, m.prepared)
		_ = m.payRound(m.rounds[slices.IndexFunc(m.rounds, func(round *listRound) bool { return round.name == late.Key })], late)
	}
}

// No sequence of lists, edits, retries, cancellations, pruning and restores pays an account twice under one name.
func TestRandomLists(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		model := newListModel(run, 2, 3, 5, client.DefaultHistoryLimit)
		model.startRound()
		for range run.selectOperationCount(listOperationCount) {
			model.runOperation()
		}
	})
}
