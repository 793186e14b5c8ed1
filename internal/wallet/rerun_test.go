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

func (c fastClockClient) ListPayments() []client.Payment {
	payments := c.Client.ListPayments()
	for index := range payments {
		payments[index].FinalAt = payments[index].FinalAt.Add(-c.offset)
	}
	return payments
}

func (c fastClockClient) GetHealth() client.Health {
	health := c.Client.GetHealth()
	health.NetworkTime = health.NetworkTime.Add(-c.offset)
	return health
}

func buildSingleOrder(key string, isRepeat bool) Order {
	return Order{Key: key, Outputs: []ledger.Output{{Recipient: 1, Amount: 10}}, HasRandomKey: true, IsRepeat: isRepeat}
}

func TestFastClockDoesNotDisableTheRepeatCheck(t *testing.T) {
	for _, offset := range []time.Duration{0, 2 * time.Hour} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payer := openSession(t, n.GetPhoneConfig(0), false)
				payUntilFinalOrHeld(n, payer, buildSingleOrder("first", false))
				payer.Client = fastClockClient{payer.Client, offset}
				_, err := payer.Pay(buildSingleOrder("second", false))
				requireKind(t, err, KindRepeatedPayment)
			})
		})
	}
}

func TestRepeatedCommandDoesNotConfirmItsOwnPayment(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer := openSession(t, n.GetPhoneConfig(0), false)
		payUntilFinalOrHeld(n, payer, buildSingleOrder("first", false))
		payUntilFinalOrHeld(n, payer, buildSingleOrder(RepeatKeyPrefix+"1", true))
		_, err := payer.Pay(buildSingleOrder(RepeatKeyPrefix+"2", true))
		requireKind(t, err, KindRepeatedPayment)
		requireSpent(t, n, payer, 20)
	})
}
