package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// newEnrolledPhone returns a phone of account 0 that has finished its enrolment with seed, and has never connected.
func (n *testNetwork) newEnrolledPhone(seed [32]byte) *testPhone {
	phone := n.newPhone(0, lossless)
	credentials := &phone.config.Credentials
	credentials.AccountSeed, credentials.Restored, credentials.IsSeedGenerated = seed, true, true
	return phone
}

func TestBackupFromBeforeTheFirstBalanceStops(t *testing.T) {
	for _, isKeyReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced key ", isKeyReplaced), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				seed := n.newPhone(0, lossless).config.Credentials.AccountSeed
				if isKeyReplaced {
					n.addEntries(3)
					seed = generateSecret()
					n.ReplaceKey(0, seed)
				}
				active := n.newEnrolledPhone(seed).start()
				active.payWithNewKey("first", newOutput(2, 30))
				active.waitForStatus("first", StatusConfirmed, recoveryTimeout)

				backup := n.newEnrolledPhone(seed).start()
				backup.payWithNewKey("again", newOutput(2, 30))
				backup.waitForStatus("again", StatusDismissed, recoveryTimeout)
				if !backup.start().GetHealth().IsReplaced || active.queryBalance().GetHealth().IsReplaced {
					n.t.Error("the backup is active or the original is replaced, expected neither")
				}
				n.expectSpentFinally(30)
			})
		})
	}
}

func TestExactlyOneOfTwoCopiesThatHaveBothPaidContinues(t *testing.T) {
	for _, codeCounts := range [][2]int{{0, 1}, {1, 0}, {2, 7}} {
		t.Run(fmt.Sprint(codeCounts), func(t *testing.T) {
			runWithEachAccountCount(t, func(n *testNetwork) {
				phones := []*testPhone{n.connectPhone(0, lossless).queryBalance(), n.connectPhone(0, lossless).queryBalance()}
				time.Sleep(3 * slotLength)
				for index, phone := range phones {
					phone.signUncarriedCodes(codeCounts[index])
					phone.payAndConfirm(fmt.Sprint("own-", index), newOutput(2, 5))
				}
				for _, phone := range phones {
					phone.queryBalance()
				}
				time.Sleep(recoveryTimeout)
				active := slices.DeleteFunc(phones, func(phone *testPhone) bool { return phone.start().GetHealth().IsReplaced })
				if len(active) != 1 {
					n.t.Fatalf("%d wallets are active, expected 1", len(active))
				}
				active[0].payAndConfirm("later", newOutput(2, 1))
				n.expectSpentFinally(11)
			})
		})
	}
}

func TestStoppedCopyContinuesOnceItsCodeHasStoppedTheOther(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		first, second := n.connectPhone(0, lossless), n.connectPhone(0, lossless)
		second.signUncarriedCodes(2)
		code := second.listSigned()[1]
		first.payAndConfirm("rent", newOutput(2, 100))
		second.queryBalance().waitUntilReplaced()
		n.execute(code)
		first.queryBalance().waitUntilReplaced()
		second.queryBalance()
		n.WaitUntil("the second copy continues", recoveryTimeout, func() bool { return !second.GetHealth().IsReplaced })
		second.payAndConfirm("rent", newOutput(2, 100))
		n.expectSpentFinally(101)
	})
}

func TestCopyThatContinuesComparesTheOthersPaymentsOnBothSidesOfItsOwn(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		first, second := n.openOfflinePhone(0), n.openOfflinePhone(0)
		first.signCode("early", newOutput(3, 7), "")
		first.signCode("late", newOutput(4, 9), "")
		second.signUncarriedCodes(3)
		for _, transaction := range []ledger.Transaction{first.listSigned()[0], second.listSigned()[2], first.listSigned()[1]} {
			n.execute(transaction)
			time.Sleep(slotLength)
		}
		second.restoreOnline(second.config.Store).queryBalance()
		time.Sleep(recoveryTimeout)
		_, err := second.enter((*Client).Pay, Order{Key: "again", Outputs: []Output{newOutput(4, 9)}, IsKeyNew: true, MayBeRerun: true})
		n.expectError(err, ErrMayBePaid)
	})
}

func TestRequestedTakeoverOutlastsARestartAndAnOutage(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.addEntries(1)
		phone := n.restoreOffline()
		n.Require(phone.TakeOver())
		time.Sleep(2 * maxSpread)
		phone.config.Offline = false
		phone.start()
		n.WaitUntil("the takeover", 6*slotLength, func() bool { return !phone.GetHealth().IsTakingOver })
	})
}

// openRunningCopies returns two wallets of account 0 that both have a new proof, and as many open codes as codeCounts says.
func (n *testNetwork) openRunningCopies(codeCounts [2]int) (first, second *testPhone) {
	first, second = n.connectPhone(0, lossless).queryBalance(), n.connectPhone(0, lossless).queryBalance()
	time.Sleep(3 * slotLength)
	first.signUncarriedCodes(codeCounts[0])
	second.signUncarriedCodes(codeCounts[1])
	return first, second
}

func (p *testPhone) payNewList(key string, rowCount int) {
	p.n.t.Helper()
	_, err := p.Pay(Order{Key: key, Outputs: buildList(rowCount, 1), IsKeyNew: true, IsRepeat: true})
	p.n.Require(err)
}

func TestRunningCopyDoesNotPayAListAgainUnderAnotherKey(t *testing.T) {
	for _, codeCounts := range [][2]int{{0, 0}, {1, 0}, {5, 0}, {0, 1}, {1, 3}} {
		for _, rowCount := range []int{2, 250} {
			t.Run(fmt.Sprint(codeCounts, rowCount), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					first, second := n.openRunningCopies(codeCounts)
					first.payNewList("first", rowCount)
					first.waitForStatus("first", StatusConfirmed, recoveryTimeout)
					second.payNewList("second", rowCount)
					second.waitUntilReplaced()
					if n.expectSpentFinally(uint64(rowCount)); first.queryBalance().GetHealth().IsReplaced {
						n.t.Error("the copy that has paid is replaced")
					}
				})
			})
		}
	}
}

func TestListThatALaterPaymentOvertakesIsPaidOnce(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless).queryBalance()
		n.Update(func() { n.Validators[0].IsCensoring = true })
		phone.payNewList("list", 2)
		phone.waitForStatus("list", StatusSent, settleTimeout)
		phone.signCode("code", newOutput(9, 5), "")
		code := phone.listSigned()[1]
		n.Require(phone.Close())
		time.Sleep(2 * slotLength)
		n.Update(func() { n.Validators[0].IsCensoring = false })
		n.execute(code)
		phone.start().waitForStatus("list", StatusConfirmed, recoveryTimeout)
		if n.expectSpentFinally(7); len(n.ListExecuted(0)) != 3 {
			n.t.Errorf("%d transactions have executed, expected the code and two of the list", len(n.ListExecuted(0)))
		}
	})
}

func TestKnownIssueStaleCopyWithAnOpenCodeRepeatsASinglePayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		first, second := n.openRunningCopies([2]int{0, 1})
		first.payWithNewKey("first", newOutput(2, 30))
		first.waitForStatus("first", StatusConfirmed, recoveryTimeout)
		second.payWithNewKey("second", newOutput(2, 30))
		time.Sleep(recoveryTimeout)
		var violation error
		if second.hasStatus("second", StatusConfirmed) {
			violation = errors.New("the stale copy has paid again")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

// The lost phone's code has the higher of two random takeover numbers.
func TestKnownIssueCodeOfAnEarlierRestoreStopsTheLaterOne(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, current := n.restoreOffline(), n.restoreOffline()
		carrier := n.connectPhone(1, lossless)
		for lost.wallet.book.TakeoverSequence <= current.wallet.book.TakeoverSequence+ledger.WindowSize {
			lost, current = n.restoreOffline(), n.restoreOffline()
			lost.carryQuery(carrier, lost.SignBalanceCode)
			current.carryQuery(carrier, current.SignBalanceCode)
		}
		lost.signCode("code", newOutput(1, 5), "")
		current.buy(carrier)
		n.execute(lost.listSigned()...)
		current.carryQuery(carrier, current.SignBalanceCode)
		var violation error
		if current.GetHealth().IsReplaced {
			violation = errors.New("the lost phone's code has stopped the wallet that took the account over")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueReceiptOfAVoidCodeLeavesItOpenOnAReplacedPhone(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		code := lost.signCode("code", newOutput(1, 5), "")
		restored := n.restoreFromPhrase(0)
		restored.payAndConfirm("takeover", newOutput(2, 1))
		restored.payAndConfirm("later", newOutput(2, 2))
		_, err := lost.AcceptReceiptCode(seller.carry(code, StatusCancelled, recoveryTimeout).ReceiptCode)
		n.expectError(err, ErrReplaced)
		var violation error
		if !lost.hasStatus("code", StatusDismissed) {
			violation = errors.New("the void code has no outcome after its receipt")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
