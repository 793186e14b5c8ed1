package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// balanceModel compares the balance of a wallet of account 0 with the ledger.
type balanceModel struct {
	*testPhone
	// accounts holds the ledger's account by height.
	accounts map[uint64]ledger.Account
	// sequences holds the sequence number of each signed payment by key.
	sequences map[string]uint64
	// requestHeight is the ledger's height at the pending RequestBalance, or 0.
	requestHeight uint64
}

// checkAmount requires the ledger's balance at Balance.Height, less the later payments that the wallet shows as confirmed.
func (m *balanceModel) checkAmount() {
	var height uint64
	m.n.Update(func() {
		height = m.n.State.GetSummary().Height
		m.accounts[height], _ = m.n.State.GetAccount(0)
	})
	m.wallet.mutex.Lock()
	for _, order := range m.wallet.book.Orders {
		for _, transaction := range m.wallet.book.ListTransactions(order) {
			m.sequences[order.Key] = transaction.Sequence
		}
	}
	m.wallet.unlock()
	balance := m.GetBalance()
	account, found := m.accounts[balance.Height]
	if !found || !balance.Known {
		m.n.t.Fatalf("balance is %+v, expected a known one of a height up to %d", balance, height)
	}
	expected := account.Balance
	for _, payment := range m.ListPayments() {
		if amount := payment.Rows[0].Amount; payment.Status == StatusConfirmed && account.Sequences.IsOpen(m.sequences[payment.Key]) {
			expected -= amount
		}
	}
	if balance.Amount != expected {
		m.n.t.Fatalf("balance at height %d is %d, expected %d", balance.Height, balance.Amount, expected)
	}
	if !balance.QueryPending {
		if balance.Height < m.requestHeight {
			m.n.t.Fatalf("the request of height %d ends with the balance of height %d", m.requestHeight, balance.Height)
		}
		m.requestHeight = 0
	}
}

// A wallet pays, signs codes, is paid, asks, loses answers and reopens. Odd seeds end with blocks that have no sealed balances.
func TestRandomBalances(t *testing.T) {
	const slotCount, largeSlotCount = 50, 16
	for seed := *randomFirstSeed; seed < *randomFirstSeed+*randomSeedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
				random, losses := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
				m := &balanceModel{testPhone: n.newPhone(0, lossless), accounts: map[uint64]ledger.Account{}, sequences: map[string]uint64{}}
				m.config.HistoryLimit = 1000
				m.start().queryBalance()
				buyer := n.connectPhone(1, lossless)
				n.Update(func() {
					m.accounts[m.GetBalance().Height], _ = n.State.GetAccount(0)
					n.RewriteAnswer = func(_ ledger.Request, answer []byte) []byte {
						if losses.Uint64N(10) < seed%3 {
							return nil
						}
						return answer
					}
				})
				for slot := range slotCount {
					if seed%2 == 1 && slot == slotCount-largeSlotCount {
						n.fillBlocks()
					}
					m.applyRandomOperations(random, buyer)
					for range slotLength / time.Second {
						time.Sleep(time.Second)
						synctest.Wait()
						m.checkAmount()
					}
				}
			})
		})
	}
}

func (m *balanceModel) applyRandomOperations(random *rand.Rand, buyer *testPhone) {
	if random.IntN(20) == 0 {
		m.start()
		m.requestHeight = 0
	}
	if random.IntN(2) == 0 {
		buyer.pay(buyer.NewKey(), newOutput(0, 1+random.Uint64N(1000)))
	}
	switch output := newOutput(2, 1+random.Uint64N(1000)); random.IntN(12) {
	case 0:
		_, err := buyer.Carry(m.signCode(m.NewKey(), output, ""))
		m.n.Require(err)
	case 1, 2, 3, 4, 5:
		m.pay(m.NewKey(), output)
	}
	if isPending := m.GetBalance().QueryPending; !isPending && random.IntN(2) == 0 {
		m.n.Update(func() { m.requestHeight = m.n.State.GetSummary().Height })
		m.n.Require(m.RequestBalance())
	} else if !isPending {
		m.n.Require(m.RequestIncoming())
	}
}
