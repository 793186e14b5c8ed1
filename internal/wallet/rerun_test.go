package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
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
	return Order{Key: key, Outputs: []ledger.Output{{Recipient: 1, Amount: 10}}, IsKeyNew: true, MayBeRerun: true}
}

func TestFastClockDoesNotDisableTheRepeatCheck(t *testing.T) {
	for _, offset := range []time.Duration{0, 2 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payer := openSession(t, n.GetPhoneConfig(0), false)
				payUntilFinal(n, payer, buildSingleOrder("first"))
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
		payUntilFinal(n, payer, buildSingleOrder("first"))
		chosen.IsKeyNew, chosen.MayBeRerun = false, false
		for range 2 {
			payUntilFinal(n, payer, chosen)
		}
		_, err := payer.Pay(buildSingleOrder("second"))
		requireKind(t, err, KindRepeatedPayment)
		requireSpent(t, n, payer, 20)
	})
}

// The payment is 2 hours older than its outcome. The command is repeated after a reopening, without network time.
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

// The phone's clock moves forward by an hour after the outcome, which only the network's time disproves.
func TestRepeatWindowUsesNetworkTimeAfterAClockChange(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		config := n.GetPhoneConfig(0)
		config.WallClock = func() time.Time { return time.Now().Add(-client.RepeatWindow) }
		payer := openSession(t, config, false)
		payUntilFinal(n, payer, buildSingleOrder("first"))
		_, err := payer.Pay(buildSingleOrder("second"))
		requireKind(t, err, KindRepeatedPayment)
		requireNoError(t, payer.Client.Close())

		payer = openSession(t, config, true)
		_, err = payer.Pay(buildSingleOrder("second"))
		requireKind(t, err, KindRepeatedPayment)
	})
}

// The payment of the command is rejected for lack of funds, and another command pays its row.
func TestRerunDoesNotRepeatARowThatAnotherCommandPaid(t *testing.T) {
	for _, method := range []string{"retry", "list", "chosen key"} {
		t.Run(method, func(t *testing.T) {
			runPayer(t, func(t *testing.T, p *testPayer) {
				command := buildSingleOrder("random-1")
				command.Outputs[0].Amount = phonenet.OpeningBalance + 1
				p.payOrder(command)
				payDirectly(p.network, openSession(t, buildPhoneConfig(p.network, 2), false), "funds", ledger.Output{Amount: 1})
				if method == "retry" {
					p.payOrder(must(p.PrepareRetry(command.Key, nil)))
				} else {
					p.payOrder(Order{Key: "chosen", Outputs: command.Outputs, IsList: method == "list"})
				}
				command.Key = "random-2"
				p.requireRefusal(command, KindRepeatedPayment)
				p.expectPaid(1)
			})
		})
	}
}

func TestRerunOfMoreCommandsThanTheHistoryHoldsPaysNothing(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		buildOrder := func(run string, account uint32) Order {
			order := buildSingleOrder(fmt.Sprint(run, account))
			order.Outputs[0].Recipient += account
			return order
		}
		for account := range uint32(5) {
			p.payOrder(buildOrder("first", account))
		}
		p.reopenAfter(client.RepeatWindow / 2)
		p.payPurchases(1)
		for account := range uint32(5) {
			p.requireRefusal(buildOrder("second", account), KindRepeatedPayment)
		}
		p.reopenAfter(client.RepeatWindow)
		p.payPurchases(1)
		if shown, kept := len(p.Client.ListPayments()), len(p.Client.ListRetainedPayments()); shown != 2 || kept != 2 {
			t.Errorf("after an hour the wallet shows %d payments and keeps %d, expected 2", shown, kept)
		}
	})
}
