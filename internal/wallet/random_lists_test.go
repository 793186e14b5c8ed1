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
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

var (
	randomFirstSeed = flag.Uint64("random-first-seed", 0, "first seed of the TestRandom tests")
	randomSeedCount = flag.Uint64("random-seed-count", 6, "number of seeds of the TestRandom tests")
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

// listRound is one file, such as a week's, in which each account is to be paid once.
type listRound struct {
	rows   []ledger.Output
	keys   []string // of its payments; the first is its list
	isPaid map[uint32]bool
}

type preparedOrder struct {
	round *listRound
	order Order
}

// listModel is a user who never passes IsRepeat for an account that the round has paid, and otherwise does anything.
type listModel struct {
	*randomRun
	config   client.Config
	payer    *Session
	bank     *Session
	backup   map[string][]byte
	rounds   []*listRound
	prepared []preparedOrder
	keyCount int
	// isRestored is set once the payer's history may lack payments that were not pruned.
	isRestored bool
}

const (
	bankAccount        = 100
	listRecipientCount = 8
	// listOperationCount takes a run beyond the default history, and beyond the ledger's window of 64 transactions.
	listOperationCount = 160
)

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

func (m *listModel) buildOrder(rows []ledger.Output) Order {
	return Order{Key: m.drawKey(), Outputs: slices.Clone(rows), IsList: true, HasRandomKey: true}
}

// payOrder fails if the ledger credits an account that round has paid. It reports whether the wallet took order.
func (m *listModel) payOrder(round *listRound, order Order) bool {
	balances := make(map[uint32]uint64)
	for _, row := range order.Outputs {
		balances[row.Recipient] = m.readBalance(row.Recipient)
	}
	_, err := m.payer.Pay(order)
	m.logStep("round", slices.Index(m.rounds, round), "pay", fmt.Sprintf("%+v", order), err)
	if err != nil {
		return false
	}
	round.keys = append(round.keys, order.Key)
	if m.waitWhileInProgress(m.payer, order.Key).Status == client.StatusHeld {
		isPaid := slices.ContainsFunc(order.Outputs, func(row ledger.Output) bool { return round.isPaid[row.Recipient] })
		m.logStep("held; pay again:", !isPaid)
		must(m.payer.Client.ResolveHeld(order.Key, !isPaid))
		m.waitWhileInProgress(m.payer, order.Key)
	}
	for account, before := range balances {
		if m.readBalance(account) == before {
			continue
		}
		if round.isPaid[account] {
			m.reportViolation("account %d is paid twice", account)
		}
		round.isPaid[account] = true
	}
	return true
}

func (m *listModel) startRound() {
	round := &listRound{isPaid: map[uint32]bool{}}
	for range 5 {
		m.editFile(round)
	}
	m.rounds = append(m.rounds, round)
	order := m.buildOrder(round.rows)
	if order.IsRepeat = !m.payOrder(round, order); order.IsRepeat {
		m.payOrder(round, order)
	}
}

// hasWholeHistory reports whether the payer's history has every payment of round.
func (m *listModel) hasWholeHistory(round *listRound) bool {
	return !slices.ContainsFunc(round.keys, func(key string) bool {
		_, err := m.payer.Client.GetPayment(key)
		return err != nil
	})
}

// prepareCorrection fails if the wallet omits an unpaid row without reporting it.
func (m *listModel) prepareCorrection(round *listRound) {
	order := m.buildOrder(round.rows)
	order.Corrects = round.keys[0]
	repeat := m.payer.FindRepeat(m.buildOrder(round.rows))
	if repeat != nil && repeat.List != nil && slices.Contains(round.keys, repeat.List.Key) && m.hasWholeHistory(round) {
		order.Corrects = pickElement(m.randomRun, []string{order.Corrects, repeat.List.Key})
	}
	correction, undecided, err := m.payer.PrepareCorrection(order)
	m.logStep("correct", order.Corrects, order.Outputs, correction.Outputs, undecided, err)
	isRefused := err != nil && len(undecided) == 0 && !strings.Contains(err.Error(), "every row")
	for _, row := range round.rows {
		isReported := slices.Contains(correction.Outputs, row) || slices.Contains(undecided, row)
		// A dismissed payment counts as paid, and only a restored wallet has one.
		if !isRefused && !isReported && !round.isPaid[row.Recipient] && !m.isRestored {
			m.reportViolation("the unpaid row %v is omitted", row)
		}
	}
	if err == nil {
		m.prepared = append(m.prepared, preparedOrder{round, correction})
	}
}

// setBalance makes the payer's next list run out of money, or not.
func (m *listModel) setBalance(expected uint64) {
	session, output, balance := m.bank, ledger.Output{}, m.readBalance(0)
	if output.Amount = expected - balance; balance > expected {
		session, output = m.payer, ledger.Output{Recipient: bankAccount, Amount: balance - expected}
	}
	if output.Amount > 0 {
		m.waitWhileInProgress(session, must(session.Pay(Order{Key: m.drawKey(), Outputs: []ledger.Output{output}})).Key)
	}
}

func (m *listModel) reopenPayer(records map[string][]byte) {
	m.network.Require(m.payer.Client.Close())
	m.config.Store, m.prepared = new(client.MemoryStore), nil
	m.network.Require(m.config.Store.Commit(records))
	m.payer = openSession(m.T, m.config, false)
}

func (m *listModel) runOperation() {
	round, preparedCount := m.rounds[max(0, len(m.rounds)-1-m.random.IntN(5)/4)], len(m.prepared)
	unpaid := slices.DeleteFunc(slices.Clone(round.rows), func(row ledger.Output) bool { return round.isPaid[row.Recipient] })
	switch operation := m.random.IntN(23); {
	case operation < 2:
		m.startRound()
	case operation < 7:
		m.editFile(round)
		m.prepareCorrection(round)
	case operation < 10:
		if retry, err := m.payer.PrepareRetry(pickElement(m.randomRun, round.keys), ""); err == nil {
			m.prepared = append(m.prepared, preparedOrder{round, retry})
		}
	case operation < 11 && m.hasWholeHistory(round):
		m.payOrder(round, m.buildOrder(round.rows))
	case operation < 13 && len(unpaid) > 0:
		order := m.buildOrder(unpaid[m.random.IntN(len(unpaid)):])
		order.IsList, order.IsRepeat = len(order.Outputs) > 1, true
		m.payOrder(round, order)
	case operation < 14:
		m.payOrder(&listRound{isPaid: map[uint32]bool{}}, Order{Key: m.drawKey(), Outputs: []ledger.Output{m.drawRow()}})
	case operation < 17:
		m.setBalance(pickElement(m.randomRun, []uint64{0, 15, 25, 1000}))
	case operation < 18:
		m.logStep("restart and back up")
		m.backup = must(m.config.Store.Load())
		m.reopenPayer(m.backup)
	case operation < 19 && m.backup != nil:
		m.logStep("restore")
		m.isRestored = true
		m.reopenPayer(m.backup)
	case operation == 20 && m.random.IntN(3) == 0:
		records := must(m.config.Store.Load())
		m.network.Require(m.payer.Client.Close())
		m.logStep("an hour passes")
		time.Sleep(repeatWindow)
		m.reopenPayer(records)
	case operation > 20 && len(unpaid) > 0:
		order, err := m.payer.PrepareRowCorrection(pickElement(m.randomRun, round.keys), m.random.IntN(3), unpaid[0])
		if err == nil {
			m.prepared = append(m.prepared, preparedOrder{round, order})
		}
	case len(m.prepared) > 0:
		late := pickElement(m.randomRun, m.prepared)
		m.payOrder(late.round, late.order)
	}
	if len(m.prepared) > preparedCount && m.random.IntN(4) > 0 {
		m.payOrder(round, m.prepared[preparedCount].order)
	}
}

// No sequence of lists, edits, corrections, retries, pruning and restores pays an account twice for one file.
func TestRandomLists(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		model := &listModel{randomRun: run, config: buildPhoneConfig(run.network, 0)}
		model.config.HistoryLimit = pickElement(run, []int{2, 3, 5, client.DefaultHistoryLimit})
		model.payer = openSession(run.T, model.config, false)
		model.bank = openSession(run.T, buildPhoneConfig(run.network, bankAccount), false)
		model.setBalance(25)
		model.startRound()
		for range run.selectOperationCount(listOperationCount) {
			model.runOperation()
		}
	})
}
