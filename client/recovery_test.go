package client

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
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

func TestOlderCopyRecognisesWhatALaterOnePaid(t *testing.T) {
	for name, testCase := range map[string]struct{ paymentCount, rowCount int }{"single": {1, 1}, "singles": {4, 1}, "merged": {30, 1}, "lists": {2, 200}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone, lastKey := n.connectPhone(0, lossless), fmt.Sprint(testCase.paymentCount-1)
				n.AdvanceToOffset(time.Second)
				for number := range testCase.paymentCount {
					phone.pay(fmt.Sprint(number), buildList(testCase.rowCount, 7)...)
				}
				backup := phone.copyStore()
				phone.waitForStatus(lastKey, StatusConfirmed, recoveryTimeout)
				phone.pay("later", newOutput(1, 1000))
				phone.waitForStatus("later", StatusConfirmed, recoveryTimeout)

				if payment, err := phone.restore(backup).Cancel("0"); err != nil || payment.Status.IsFinal() {
					n.t.Fatalf("Cancel gave %s and error %v before the account was checked", payment.Status, err)
				}
				phone.waitForStatus("0", StatusConfirmed, recoveryTimeout)
				phone.waitForStatus(lastKey, StatusConfirmed, recoveryTimeout)
				// The copy has never seen this key.
				phone.start().pay("later", newOutput(1, 1000))
				phone.pay("new", newOutput(1, 1000))
				phone.waitForStatus("later", StatusConfirmed, recoveryTimeout)
				phone.waitForStatus("new", StatusConfirmed, recoveryTimeout)
				n.ExpectSpent(0, uint64(2000+7*testCase.paymentCount*testCase.rowCount))
			})
		})
	}
}

func TestReopenedWalletPaysOrCancelsDespiteAnotherPhonesSinglePayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.Offline = true
		phone.start().pay("different", newOutput(1, 5))
		phone.pay("equal", newOutput(1, 100))
		phone.pay("cancelled", newOutput(1, 7))
		n.connectPhone(0, lossless).payAndConfirm("other", newOutput(1, 100))
		phone.config.Offline = false
		_, err := phone.start().Cancel("cancelled")
		n.Require(err)
		phone.waitForStatus("different", StatusConfirmed, recoveryTimeout)
		phone.waitForStatus("equal", StatusConfirmed, 0)
		phone.waitForStatus("cancelled", StatusCancelled, 0)
		n.ExpectSpent(0, 205)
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

func TestCodeOfAnOlderCopyDoesNotMaskWhatALaterOnePaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.AdvanceToOffset(time.Second)
		phone.pay("list", buildList(80, 1000)...)
		backup := phone.copyStore()
		phone.waitForStatus("list", StatusConfirmed, settleTimeout)
		phone.config.Offline = true
		phone.restore(backup).signCode("code", newOutput(1, 5), "")
		phone.config.Offline = false
		phone.start().waitForStatus("list", StatusConfirmed, recoveryTimeout)
		n.Require(phone.RequestBalance())
		n.WaitUntil("the code is void", recoveryTimeout, func() bool {
			code, _ := phone.GetPayment("code")
			return code.NeedsCode && code.Code == ""
		})
		n.ExpectSpent(0, 80*1000)
	})
}

// The first repeated order reproduces its transaction, and its confirmation shows the account's next sequence number.
func TestOlderCopyThatRepeatsOrdersInTurnPaysNoneAgain(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		t.Run(fmt.Sprint("reopened=", isReopened), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				payInTurn := func(keys ...string) {
					for _, key := range keys {
						phone.pay(key, newOutput(1, 100))
						if phone.waitForStatus(key, StatusConfirmed, recoveryTimeout); isReopened {
							phone.start()
						}
					}
				}
				backup := phone.copyStore()
				payInTurn("a", "b", "c")
				phone.restore(backup)
				payInTurn("a", "b", "c", "new")
				n.ExpectSpent(0, 400)
			})
		})
	}
}

func TestOlderCopyRecognisesASaleThatALaterOnePaid(t *testing.T) {
	for _, isChecked := range []bool{false, true} {
		t.Run(fmt.Sprint("checked=", isChecked), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone, seller, saleID := n.connectPhone(0, lossless), n.connectPhone(1, lossless), strings.Repeat("ab", saleIDSize)
				backup := phone.copyStore()
				phone.pay("first", newOutput(2, 100))
				phone.waitForStatus("first", StatusConfirmed, settleTimeout)
				seller.carry(phone.signCode("sale", newOutput(1, 5), saleID), StatusConfirmed, settleTimeout)

				if phone.restore(backup); isChecked {
					n.Require(phone.RequestBalance())
					n.WaitUntil("both payments are known", recoveryTimeout, func() bool { return len(phone.ListOtherPayments()) == 2 })
				}
				if phone.signCode("sale", newOutput(1, 5), saleID) != "" {
					_, err := phone.SendDirectly("sale")
					n.Require(err)
				}
				phone.waitForStatus("sale", StatusConfirmed, recoveryTimeout)
				n.ExpectSpent(0, 105)
			})
		})
	}
}

func TestWalletRestoredFromItsPhraseShowsWhatTheLostPhonePaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, restored := n.connectPhone(0, lossless), n.newPhone(0, lossless)
		lost.pay("list", buildList(2, 1)...)
		lost.pay("single", newOutput(1, 5))
		expected, _ := lost.waitForStatus("single", StatusConfirmed, settleTimeout)
		restored.config.Credentials.Restored, restored.config.Credentials.Enrolled = true, false
		restored.start()
		n.WaitUntil("the history is read", recoveryTimeout, func() bool { return len(restored.ListOtherPayments()) > 0 })
		if others := restored.start().ListOtherPayments(); len(others) != 2 || *others[0].Row != expected.Rows[0] || others[1].Row != nil {
			n.t.Errorf("other payments are %+v, expected %+v and a list", others, expected.Rows[0])
		}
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
