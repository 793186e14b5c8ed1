package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// fastClockClient subtracts offset from the network's times, which is equivalent to a phone clock that is fast.
type fastClockClient struct {
	Client
	offset time.Duration
}

func (c fastClockClient) ListRetainedPayments() []client.Payment {
	payments := c.Client.ListRetainedPayments()
	for index := range payments {
		payments[index].FinalAt = payments[index].FinalAt.Add(-c.offset)
	}
	return payments
}

func (c fastClockClient) GetBalance() client.Balance {
	balance := c.Client.GetBalance()
	balance.Time = balance.Time.Add(-c.offset)
	return balance
}

func (c fastClockClient) GetHealth() client.Health {
	health := c.Client.GetHealth()
	if !health.NetworkTime.IsZero() {
		health.NetworkTime = health.NetworkTime.Add(-c.offset)
	}
	return health
}

func buildSingleOrder(key string) Order {
	return Order{Key: key, Outputs: []ledger.Output{{Recipient: 1, Amount: 10}}, HasRandomKey: true}
}

func TestFastClockDoesNotDisableTheRepeatCheck(t *testing.T) {
	for _, offset := range []time.Duration{0, 2 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payer := openSession(t, n.GetPhoneConfig(0), false)
				payUntilFinalOrHeld(n, payer, buildSingleOrder("first"))
				payer.Client = fastClockClient{payer.Client, offset}
				_, err := payer.Pay(buildSingleOrder("second"))
				requireKind(t, err, KindRepeatedPayment)
			})
		})
	}
}

func TestRepeatedCommandDoesNotConfirmItsOwnPayment(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer, chosen := openSession(t, n.GetPhoneConfig(0), false), buildSingleOrder("chosen")
		payUntilFinalOrHeld(n, payer, buildSingleOrder("first"))
		chosen.HasRandomKey = false
		for range 2 {
			payUntilFinalOrHeld(n, payer, chosen)
		}
		_, err := payer.Pay(buildSingleOrder("second"))
		requireKind(t, err, KindRepeatedPayment)
		requireSpent(t, n, payer, 20)
	})
}

// The payment is 2 hours older than its outcome. The command is repeated after a restart, without network time.
func TestRepeatWindowStartsWhenTheWalletLearnsTheOutcome(t *testing.T) {
	for _, offset := range []time.Duration{0, 2 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				config.WallClock = func() time.Time { return time.Now().Add(-2 * time.Hour) }
				payer := openSession(t, config, true)
				must(payer.Pay(buildSingleOrder("first")))
				requireNoError(t, payer.Client.Close())
				config.WallClock = time.Now
				payer = openSession(t, config, false)
				must(payer.Client.SendDirectly("first"))
				waitForOutcome(n, payer, "first")
				requireNoError(t, payer.Client.Close())

				payer = openSession(t, config, true)
				payer.Client = fastClockClient{payer.Client, offset}
				_, err := payer.Pay(buildSingleOrder("second"))
				requireKind(t, err, KindRepeatedPayment)
			})
		})
	}
}

// A dismissal has no proof, and thus no network time.
func TestRepeatWindowStartsAtTheDismissal(t *testing.T) {
	for _, heldDuration := range []time.Duration{0, 2 * time.Hour} {
		t.Run(fmt.Sprint(heldDuration), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config, list := n.GetPhoneConfig(0), buildListOrder("random-1", 1, 2)
				list.MayBeRerun, list.IsRepeat = true, true
				original := openSession(t, config, false)
				payUntilFinalOrHeld(n, original, list)
				requireNoError(t, original.Client.Close())

				config.Store, list.Key = new(client.MemoryStore), "random-2"
				config.WallClock = func() time.Time { return time.Now().Add(-heldDuration) }
				backup := openSession(t, config, false)
				payUntilFinalOrHeld(n, backup, list)
				requireNoError(t, backup.Client.Close())
				config.WallClock = time.Now
				backup = openSession(t, config, true)
				must(backup.Client.ResolveHeld(list.Key, false))
				_, err := backup.Pay(buildSingleOrder("row"))
				requireKind(t, err, KindRepeatedPayment)
			})
		})
	}
}

// The phone's clock moves forward by an hour after the outcome, which only the network's time disproves.
func TestRepeatWindowUsesNetworkTimeAfterAClockChange(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		config := n.GetPhoneConfig(0)
		config.WallClock = func() time.Time { return time.Now().Add(-repeatWindow) }
		payer := openSession(t, config, false)
		payUntilFinalOrHeld(n, payer, buildSingleOrder("first"))
		requireKind(t, payer.checkRepeat(buildSingleOrder("second")), KindRepeatedPayment)
		requireNoError(t, payer.Client.Close())

		payer = openSession(t, config, true)
		requireKind(t, payer.checkRepeat(buildSingleOrder("second")), KindRepeatedPayment)
	})
}

// The list of the command is rejected for lack of funds, and another command pays the rows.
func TestRepeatedCommandDoesNotConfirmTheAmendmentOfItsList(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"control", "retry", "correction", "single payment", "chosen key"} {
		t.Run(method, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				const amount = inprocess.OpeningBalance + 1
				payer, list := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("random-1", 1)
				list.Outputs[0].Amount, list.MayBeRerun, list.IsRepeat = amount, true, true
				if method != "control" {
					payUntilFinalOrHeld(n, payer, list)
				}
				for _, funder := range []uint32{2, 3} {
					n.ConfirmPayment(n.OpenPhone(funder), "funds", 0, inprocess.OpeningBalance)
				}
				order := list
				var err error
				switch method {
				case "retry":
					order, err = payer.PrepareRetry(list.Key, "")
				case "correction":
					order.Corrects, order.IsRepeat = list.Key, false
					order, _, err = payer.PrepareCorrection(order)
				case "single payment":
					order = Order{Key: "single", Outputs: list.Outputs, HasRandomKey: true}
				case "chosen key":
					order.Key, order.MayBeRerun = "chosen", false
				}
				requireNoError(t, err)
				payUntilFinalOrHeld(n, payer, order)
				list.Key = "random-2"
				_, err = payer.Pay(list)
				requireKind(t, err, KindRepeatedList)
			})
		})
	}
}
