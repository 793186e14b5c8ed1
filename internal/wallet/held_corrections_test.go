package wallet

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// resolveUntilFinalOrHeld calls resolve for the held payment with key, and returns its next held or final status.
func resolveUntilFinalOrHeld(n *inprocess.Network, session *Session, key string, resolve func(string) (client.Payment, error)) (status client.Status) {
	must(resolve(key))
	n.WaitUntil("the outcome of "+key, func() bool {
		status = must(session.Client.GetPayment(key)).Status
		return status.IsFinal() || status == client.StatusHeld
	})
	return status
}

// payAllOfCorrection corrects the payment with the key "list" to recipients, and passes that to PayAllHeld.
func payAllOfCorrection(n *inprocess.Network, session *Session, recipients ...uint32) client.Status {
	correction := must(prepareCorrection(session, buildListOrder("fix", recipients...)))
	payUntilFinalOrHeld(n, session, correction)
	return resolveUntilFinalOrHeld(n, session, correction.Key, session.Client.PayAllHeld)
}

// openRestoredSession closes lost, and opens its account with an empty store.
func openRestoredSession(t *testing.T, n *inprocess.Network, lost *Session) *Session {
	requireNoError(t, lost.Client.Close())
	config := n.GetPhoneConfig(0)
	config.Store, config.Credentials.Restored = new(client.MemoryStore), true
	return openSession(t, config, false)
}

func TestPayAllOfABackupSkipsTheCorrectionOfItsOriginal(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 5, func(t *testing.T, n *inprocess.Network) {
		backup := openBackupOfFirstList(t, n, func(original *Session) { payMissing(n, original, buildListOrder("fix", 1, 2, 3)) })
		if status := payAllOfCorrection(n, backup, 1, 2, 3, 4); status != client.StatusHeld {
			t.Errorf("the correction is %s, expected held", status)
		}
		requireSpent(t, n, backup, 40)
	})
}

// The lost phone paid the list under another key, and corrected its second row.
func TestPayAllOfACorrectionSkipsTheCorrectionOfAListWithAnotherKey(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 5, func(t *testing.T, n *inprocess.Network) {
		lost := openSession(t, n.GetPhoneConfig(0), false)
		payUntilFinalOrHeld(n, lost, buildListOrder("random", 1, unknownAccount, unknownAccount+1))
		correction := buildListOrder("fix", 1, 2, unknownAccount+1)
		correction.Corrects = "random"
		correction, _, err := lost.PrepareCorrection(correction)
		requireNoError(t, err)
		payUntilFinalOrHeld(n, lost, correction)

		restored := openRestoredSession(t, n, lost)
		payUntilFinalOrHeld(n, restored, buildListOrder("list", 1, unknownAccount, unknownAccount+1))
		resolveUntilFinalOrHeld(n, restored, "list", func(key string) (client.Payment, error) { return restored.Client.ResolveHeld(key, true) })
		payAllOfCorrection(n, restored, 1, 2, 3)
		requireSpent(t, n, restored, 30)
	})
}

func TestPayAllOfACorrectionInANewWeekPaysAnAccountOfTheWeekBefore(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		lost := openSession(t, n.GetPhoneConfig(0), false)
		payUntilFinalOrHeld(n, lost, buildListOrder("week before", 1, 2))
		restored := openRestoredSession(t, n, lost)
		payUntilFinalOrHeld(n, restored, buildListOrder("list", 1, unknownAccount))
		resolveUntilFinalOrHeld(n, restored, "list", restored.Client.PayAllHeld)
		if status := payAllOfCorrection(n, restored, 1, 2); status != client.StatusConfirmed {
			t.Errorf("the correction is %s, expected confirmed", status)
		}
		requireSpent(t, n, restored, 40)
	})
}

// The restored phone sends no row of the list, and takes every outcome from the history.
func TestPayAllOfACorrectionOfAnotherCopysListPaysAnAccountOfTheWeekBefore(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		lost, list := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("list", 1, unknownAccount, unknownAccount+1)
		list.IsRepeat = true
		payUntilFinalOrHeld(n, lost, buildListOrder("week before", 1, 2, 3))
		payUntilFinalOrHeld(n, lost, list)
		payMissing(n, lost, buildListOrder("fix", 1, 2, unknownAccount+1))
		restored := openRestoredSession(t, n, lost)
		payUntilFinalOrHeld(n, restored, list)
		resolveUntilFinalOrHeld(n, restored, "list", restored.Client.PayAllHeld)
		payAllOfCorrection(n, restored, 1, 2, 3)
		requireSpent(t, n, restored, 60)
	})
}

// The lost phone's list paid nobody, and its correction paid account 2. The restored phone's list has another key and
// pays account 1. After ledger.WindowSize purchases only the comparison with the history holds its correction.
func TestCorrectionSkipsTheCorrectionOfAListThatPaidNobody(t *testing.T) {
	t.Parallel()
	for _, purchaseCount := range []int{0, ledger.WindowSize} {
		t.Run(fmt.Sprint(purchaseCount, " purchases"), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				lost := openSession(t, n.GetPhoneConfig(0), false)
				payUntilFinalOrHeld(n, lost, buildListOrder("random", unknownAccount))
				correction := buildListOrder("fix", 2)
				correction.Corrects = "random"
				correction, _, err := lost.PrepareCorrection(correction)
				requireNoError(t, err)
				payUntilFinalOrHeld(n, lost, correction)

				restored := openRestoredSession(t, n, lost)
				payUntilFinalOrHeld(n, restored, buildListOrder("list", 1, unknownAccount))
				resolveUntilFinalOrHeld(n, restored, "list", func(key string) (client.Payment, error) { return restored.Client.ResolveHeld(key, true) })
				payUnrelated(n, restored, purchaseCount)
				if status := payAllOfCorrection(n, restored, 1, 2); status != client.StatusHeld {
					t.Errorf("the correction is %s, expected held", status)
				}
				requireSpent(t, n, restored, 20)
			})
		})
	}
}

// The lost phone's list paid nobody, so PayAllHeld of the list repeats no row. Its correction paid account 2.
func TestCorrectionAfterPayAllOfAListThatPaidNobodyIsHeld(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		lost := openSession(t, n.GetPhoneConfig(0), false)
		payUntilFinalOrHeld(n, lost, buildListOrder("random", unknownAccount))
		correction := buildListOrder("fix", 2)
		correction.Corrects = "random"
		correction, _, err := lost.PrepareCorrection(correction)
		requireNoError(t, err)
		payUntilFinalOrHeld(n, lost, correction)

		restored := openRestoredSession(t, n, lost)
		payUntilFinalOrHeld(n, restored, buildListOrder("list", 1, unknownAccount))
		resolveUntilFinalOrHeld(n, restored, "list", restored.Client.PayAllHeld)
		payUnrelated(n, restored, ledger.WindowSize)
		if status := payAllOfCorrection(n, restored, 1, 2); status != client.StatusHeld {
			t.Errorf("the correction is %s, expected held", status)
		}
		requireSpent(t, n, restored, 20)
	})
}

// The week before had a rejected row that the list has too. The lost phone paid account 2 only in that week.
func TestPayAllGivesACodeForADueCorrection(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		lost := openSession(t, n.GetPhoneConfig(0), false)
		payUntilFinalOrHeld(n, lost, buildListOrder("week before", 1, 2, unknownAccount))
		restored := openRestoredSession(t, n, lost)
		payUntilFinalOrHeld(n, restored, buildListOrder("list", 1, unknownAccount))
		resolveUntilFinalOrHeld(n, restored, "list", restored.Client.PayAllHeld)
		correction := must(prepareCorrection(restored, buildListOrder("fix", 1, 2)))
		correction.IsCarried = true
		if payment := must(restored.Pay(correction)); payment.Status != client.StatusHeld || payment.Code != "" {
			t.Fatalf("the correction is %s with code %q, expected held without one", payment.Status, payment.Code)
		}
		if must(restored.Client.PayAllHeld(correction.Key)).Code == "" {
			t.Fatal("PayAllHeld gave no code, expected one")
		}
		waitForOutcome(n, restored, must(restored.SendDirectly(correction.Key)).Key)
		requireSpent(t, n, restored, 40)
	})
}
