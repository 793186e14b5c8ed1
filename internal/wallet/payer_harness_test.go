package wallet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

const unknownAccount = 500_000

// buildListOrder is the order of pay-list --id key for a file that pays 10 to each recipient.
func buildListOrder(key string, recipients ...uint32) Order {
	order := Order{Key: key, IsList: true, IsRetry: true}
	for _, recipient := range recipients {
		order.Outputs = append(order.Outputs, ledger.Output{Recipient: recipient, Amount: 10})
	}
	return order
}

func payUntilFinal(n *inprocess.Network, session *Session, order Order) {
	waitForOutcome(n, session, must(session.Pay(order)).Key)
}

func requireSpent(t *testing.T, n *inprocess.Network, session *Session, expected uint64) {
	t.Helper()
	if spent := inprocess.OpeningBalance - n.QueryBalance(session.Client.(*client.Client)); spent != expected {
		t.Errorf("the account has spent %d, expected %d", spent, expected)
	}
}

// testPayer is the wallet of account 0.
type testPayer struct {
	*Session
	t       *testing.T
	network *phonenet.Network
	config  client.Config
}

func openPayer(t *testing.T, n *phonenet.Network, historyLimit int) *testPayer {
	config := buildPhoneConfig(n, 0)
	config.HistoryLimit = historyLimit
	return &testPayer{openSession(t, config, false), t, n, config}
}

// runPayer gives the payer a history of 2 payments.
func runPayer(t *testing.T, test func(*testing.T, *testPayer)) {
	phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) { test(t, openPayer(t, n, 2)) })
}

// enterOrder repeats the command while the wallet reads its latest list.
func (p *testPayer) enterOrder(order Order) (reply Reply, err error) {
	p.network.WaitUntil("the wallet takes or refuses "+order.Key, 3*time.Hour, func() bool {
		reply, err = p.executeCommand(Command{Action: ActionPay, Order: order})
		return !errors.Is(err, client.ErrReadingHistory)
	})
	return reply, err
}

// waitForReply returns reply once its payment is final or the wallet is replaced.
func (p *testPayer) waitForReply(reply Reply) *Reply {
	p.network.WaitUntil("the outcome of "+reply.Payment.Key, 3*time.Hour, func() bool {
		reply.Payment, reply.Snapshot = must(p.Client.GetPayment(reply.Payment.Key)), p.GetOverview()
		return !isInProgress(reply.Payment) || reply.Health.IsReplaced
	})
	return &reply
}

// tryOrder returns what the command prints at its end.
func (p *testPayer) tryOrder(order Order) (Summary, error) {
	reply, err := p.enterOrder(order)
	if err != nil {
		return Summary{}, err
	}
	return p.waitForReply(reply).SummarizePayment(), nil
}

func (p *testPayer) payOrder(order Order) Summary {
	p.t.Helper()
	summary, err := p.tryOrder(order)
	requireNoError(p.t, err)
	return summary
}

func (p *testPayer) requireRefusal(order Order, expected ErrorKind) {
	p.t.Helper()
	_, err := p.tryOrder(order)
	requireKind(p.t, err, expected)
}

func (p *testPayer) payPurchases(count int) {
	for range count {
		p.payOrder(Order{Key: time.Now().String(), IsKeyNew: true, Outputs: []ledger.Output{{Recipient: unknownAccount + 1, Amount: 1}}})
	}
}

// payCancelledList enters the list "list", and cancels it in time.
func (p *testPayer) payCancelledList(recipients ...uint32) {
	reply := must(p.enterOrder(buildListOrder("list", recipients...)))
	must(p.Cancel("list"))
	p.waitForReply(reply)
}

func (p *testPayer) reopenAfter(duration time.Duration) {
	requireNoError(p.t, p.Close())
	time.Sleep(duration)
	p.Session = openSession(p.t, p.config, false)
	p.network.WaitUntil("the wallet is ready", time.Minute, func() bool { return !p.lacksSignal() })
}

// restoreBackup replaces the wallet by one with records.
func (p *testPayer) restoreBackup(records map[string][]byte) {
	p.config.Store = new(client.MemoryStore)
	requireNoError(p.t, p.config.Store.Commit(records))
	p.reopenAfter(0)
}

func (p *testPayer) restoreFromPhrase() {
	p.config.Credentials.Restored = true
	p.restoreBackup(nil)
}

// replaceKey gives the account a new key, and a new wallet that holds it.
func (p *testPayer) replaceKey() {
	p.config.Credentials.AccountSeed[0]++
	p.network.ReplaceKey(0, p.config.Credentials.AccountSeed)
	p.restoreFromPhrase()
}

// pruneLists makes the wallet drop every earlier payment.
func (p *testPayer) pruneLists() {
	p.reopenAfter(2 * client.RepeatWindow)
	p.payOrder(buildListOrder("later-1", unknownAccount+2, unknownAccount+3))
	p.payOrder(buildListOrder("later-2", unknownAccount+4, unknownAccount+5))
}

// expectPaid compares the recipients of all rows that the ledger has paid.
func (p *testPayer) expectPaid(expected ...uint32) {
	p.t.Helper()
	var recipients []uint32
	for _, transaction := range p.network.ListExecuted(0) {
		for index, output := range transaction.Outputs {
			if transaction.Outcomes[index] == ledger.OutcomeConfirmed {
				recipients = append(recipients, output.Recipient)
			}
		}
	}
	if slices.Sort(recipients); !slices.Equal(recipients, expected) {
		p.t.Errorf("the ledger has paid %v, expected %v", recipients, expected)
	}
}
