package client

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

const recoveryTimeout = 5 * time.Minute

// copyStore returns a backup of the phone's store.
func (p *testPhone) copyStore() Store {
	records, err := p.config.Store.Load()
	p.n.Require(err)
	return &MemoryStore{records: records}
}

func (p *testPhone) restore(backup Store) *testPhone {
	p.config.Store = backup
	return p.start()
}

// execute offers transactions to the next block, as another phone would.
func (n *testNetwork) execute(transactions ...ledger.Transaction) {
	batch, err := n.State.Check(slices.Concat(transactions...))
	n.Require(err)
	n.Update(func() { n.Pool.Add(batch) })
	time.Sleep(slotLength)
}

func (n *testNetwork) signAs(account uint32, contents ledger.UnsignedTransaction) ledger.Transaction {
	seed := phonenet.GetAccountSeed(account)
	contents.Account = account
	transaction, err := contents.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:]))
	n.Require(err)
	return transaction
}

// dropPageAnswers makes the exits answer no query for an older page.
func (n *testNetwork) dropPageAnswers() {
	n.Update(func() {
		n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
			if request.Query != nil && request.Query.End.Count > 0 {
				return nil
			}
			return answer
		}
	})
}

func TestReopenedWalletSignsWithoutWaitingForAScanOfItsOwnTransactions(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		for number := range 60 {
			// The wallet cannot guess this outcome.
			phone.signCode(fmt.Sprint(number), newOutput(accountCount, 1), "")
		}
		phone.pay("queued", newOutput(1, 5))
		n.execute(phone.listSigned()...)
		phone.config.Offline = false
		phone.start().waitForStatus("queued", StatusConfirmed, 2*slotLength)
		n.Require(phone.RequestBalance())
		phone.waitForStatus("0", StatusRejected, recoveryTimeout)
	})
}

func TestResendLongAfterExecutionGetsTheOriginalOutcomes(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		for account, amount := range []uint64{5, openingBalance + 1} {
			phone := n.connectPhone(uint32(account), lossless)
			phone.pay("p", newOutput(9, amount))
			n.WaitUntil("the payment executes", settleTimeout, func() bool { return len(n.ListExecuted(uint32(account))) == 1 })
			n.Require(phone.Close())
			time.Sleep(40 * slotLength)
			phone.start().waitForStatus("p", []Status{StatusConfirmed, StatusRejected}[account], recoveryTimeout)
		}
	})
}

func TestHaltStopsResendsAndTheQueueDrainsInOnePacket(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const paymentCount = 25 // as many as fit a packet
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Update(func() { n.IsHalted = true })
		for number := range paymentCount {
			phone.pay(fmt.Sprint(number), newOutput(1, 1))
			time.Sleep(slotLength)
		}
		n.Update(func() {
			if n.IsHalted = false; len(n.Requests) > haltSlots+2 {
				n.t.Errorf("exits received %d requests during the halt, expected at most %d", len(n.Requests), haltSlots+2)
			}
		})
		phone.waitForStatus(fmt.Sprint(paymentCount-1), StatusConfirmed, 4*slotLength)
		n.ExpectSpent(0, paymentCount)
	})
}
