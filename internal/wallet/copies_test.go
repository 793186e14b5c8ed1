package wallet

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The page and the command draw a key for each list, so the ledger cannot recognise a file that is loaded again.
func TestOlderCopyHoldsAListWithAnotherKey(t *testing.T) {
	for _, origin := range []string{"backup", "phrase"} {
		t.Run(origin, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payList := func(session *Session, key string) client.Status {
					rows := []ledger.Output{{Recipient: 1, Amount: 10}, {Recipient: 2, Amount: 20}}
					must(session.Pay(Order{Key: key, Outputs: rows, HasRandomKey: true}))
					var status client.Status
					n.WaitUntil("the outcome of "+key, func() bool {
						status = must(session.Client.GetPayment(key)).Status
						return status.IsFinal() || status == client.StatusHeld
					})
					return status
				}
				config := n.GetPhoneConfig(0)
				lost := openSession(t, config, false)
				// This code leaves sequence number 0 unused.
				must(lost.Pay(Order{Key: "code", Outputs: []ledger.Output{{Recipient: 3, Amount: 1}}, IsCarried: true}))
				if status := payList(lost, "random-1"); status != client.StatusConfirmed {
					t.Fatalf("the only copy's list is %s, expected it confirmed", status)
				}
				requireNoError(t, lost.Client.Close())

				config.Store, config.Credentials.Restored = new(client.MemoryStore), origin == "phrase"
				second := openSession(t, config, false)
				if status := payList(second, "random-2"); status != client.StatusHeld {
					t.Fatalf("the repeated list is %s, expected it held", status)
				}
				must(second.Client.ResolveHeld("random-2", false))
				must(second.Pay(Order{Key: "other", Outputs: []ledger.Output{{Recipient: 3, Amount: 5}}, IsList: true, HasRandomKey: true}))
				if payment := must(second.Client.ResolveHeld("other", true)); payment.Status.IsFinal() {
					t.Fatalf("the list is %s, expected it open", payment.Status)
				}
				waitForOutcome(n, second, "other")
				if balance := n.QueryBalance(second.Client.(*client.Client)); balance != inprocess.OpeningBalance-35 {
					t.Errorf("the balance is %d, expected %d", balance, inprocess.OpeningBalance-35)
				}
			})
		})
	}
}

// The tags of a list depend on its rows and their order, so its key alone does not identify it to the ledger.
func TestOlderCopyDoesNotPayAnEditedListWithTheSameKey(t *testing.T) {
	t.Parallel()
	for name, recipients := range map[string][]uint32{"control": {1, 2}, "sorted": {2, 1}, "extended": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				original := openSession(t, config, false)
				payUntilFinalOrHeld(n, original, buildListOrder("week", 1, 2))
				requireNoError(t, original.Client.Close())

				config.Store = new(client.MemoryStore)
				backup := openSession(t, config, false)
				payUntilFinalOrHeld(n, backup, buildListOrder("week", recipients...))
				if name == "control" { // The ledger still recognises the unchanged list.
					must(backup.Client.ResolveHeld("week", true))
					waitForOutcome(n, backup, "week")
				}
				requireSpent(t, n, backup, 20)
			})
		})
	}
}
