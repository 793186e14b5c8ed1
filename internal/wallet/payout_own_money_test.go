package wallet

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

// No payout is approved in these tests, so the ledger rejects each row that is sent under one.

// buildPayoutOrder pays 10 to each recipient under the payout "week".
func buildPayoutOrder(key string, recipients ...uint32) Order {
	order := buildListOrder(key, recipients...)
	order.Payout = "week"
	return order
}

// checkPayoutNotSent enters order, and returns an error if the wallet neither refuses nor holds its first row.
func checkPayoutNotSent(n *inprocess.Network, session *Session, order Order) error {
	if _, err := session.Pay(order); GetErrorKind(err) == KindRepeatedList {
		return nil
	}
	payUntilFinalOrHeld(n, session, order)
	if row := must(session.Client.GetPayment(order.Key)).Rows[0]; row.Status == client.StatusRejected {
		return fmt.Errorf("the payout %s has sent a row to %v, which the account's own money had paid", order.Key, row.Recipient)
	}
	return nil
}

func TestPayoutWithAnotherKeyDoesNotRepeatOwnMoneyOfALostPhone(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"no ID", "retry"} {
		t.Run(command, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				lost, mistyped := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("list", 1, 2)
				mistyped.Payout, mistyped.IsRepeat = "wek", true // Without IsRepeat the restored phone holds this list already.
				payUntilFinalOrHeld(n, lost, mistyped)
				payUntilFinalOrHeld(n, lost, buildListOrder("own money", 1, 2))
				restored, order := openRestoredSession(t, n, lost), buildPayoutOrder("random", 1, 2)
				payUntilFinalOrHeld(n, restored, mistyped)
				if order.MayBeRerun = true; command == "retry" {
					order = must(restored.PrepareRetry("list", "week"))
				}
				requireNoError(t, checkPayoutNotSent(n, restored, order))
			})
		})
	}
}

func TestRowsOfAResolvedPayoutStillCountAsOwnMoney(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"new ID", "corrected amount"} {
		t.Run(command, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				lost := openSession(t, n.GetPhoneConfig(0), false)
				payUntilFinalOrHeld(n, lost, buildListOrder("list", 1, 2))
				restored := openRestoredSession(t, n, lost)
				payUntilFinalOrHeld(n, restored, buildPayoutOrder("list", 1, 2))
				resolveHeld := func(key string) (client.Payment, error) { return restored.Client.ResolveHeld(key, true) }
				if status := resolveUntilFinalOrHeld(n, restored, "list", resolveHeld); status != client.StatusConfirmed {
					t.Fatalf("the resolved payout is %s, expected confirmed", status)
				}
				order := buildPayoutOrder("again", 1, 2)
				if command == "corrected amount" {
					order.Outputs[0].Amount++
					var err error
					if order, err = prepareCorrection(restored, order); GetErrorKind(err) == KindUndecidedRows {
						return
					}
					requireNoError(t, err)
				}
				requireNoError(t, checkPayoutNotSent(n, restored, order))
			})
		})
	}
}

// The original's code is never carried, so the backup's payout takes its sequence number without a collision.
func TestStaleCopyHoldsAPayoutWhoseKeyPaidOwnMoney(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 6, func(t *testing.T, n *inprocess.Network) {
		backup := openBackupOfFirstList(t, n, func(original *Session) {
			purchase := buildListOrder("purchase", 5)
			purchase.IsList, purchase.IsCarried = false, true
			must(original.Pay(purchase))
			payUntilFinalOrHeld(n, original, buildListOrder("week", 3, 4))
		})
		requireNoError(t, checkPayoutNotSent(n, backup, buildPayoutOrder("week", 3, 4)))
	})
}
