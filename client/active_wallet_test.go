package client

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
