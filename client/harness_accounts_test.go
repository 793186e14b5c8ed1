package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// replaceKey moves account 0 to a new key, and returns the new phone.
func (n *testNetwork) replaceKey() *testPhone {
	phone := n.newPhone(0, lossless)
	phone.config.Credentials.AccountSeed, phone.config.Credentials.Restored = generateSecret(), true
	phone.config.Credentials.IsSeedGenerated = true
	n.ReplaceKey(0, phone.config.Credentials.AccountSeed)
	return phone.start()
}

// generateSaleID returns the ID of a new sale of some seller that knows no block.
func generateSaleID() string {
	return orderbook.GenerateSaleID(make(ed25519.PrivateKey, ed25519.PrivateKeySize), 0)
}

// createSale returns a request for 5 of a connected seller of account 1.
func (n *testNetwork) createSale() Sale {
	seller := n.connectPhone(1, lossless)
	sale, err := seller.NewSale(5)
	n.Require(err)
	n.Require(seller.Close())
	return sale
}

// countCredits returns how often the ledger has paid each row for account 0.
func (n *testNetwork) countCredits() map[ledger.Output]int {
	counts := make(map[ledger.Output]int)
	for _, transaction := range n.ListExecuted(0) {
		for index, output := range transaction.Outputs {
			if transaction.Outcomes[index] == ledger.OutcomeConfirmed && transaction.Kind.GetClass() == ledger.ClassAccount {
				counts[output]++
			}
		}
	}
	return counts
}

// buildScatteredList returns rows of which every second is rejected, so that a full transaction and its outcomes exceed a page.
func buildScatteredList(rowCount int) []Output {
	rows := buildList(rowCount, 5)
	for index := range rows {
		if rows[index].Amount += uint64(index * 37 % 2000); index%2 == 1 {
			rows[index].Recipient = AccountFromIndex(uint32(accountCount + index))
		}
	}
	return rows
}

// signUncarriedCodes uses up codeCount sequence numbers.
func (p *testPhone) signUncarriedCodes(codeCount int) {
	for number := range codeCount {
		p.signCode(fmt.Sprint("uncarried-", number), newOutput(2, 1), "")
	}
}

// addEntries executes count cancels of account 0 in a few blocks, as a phone with a long history has.
func (n *testNetwork) addEntries(count int) {
	for count > 0 {
		account, _ := n.State.GetAccount(0)
		var cancels []ledger.Transaction
		for ; count > 0 && len(cancels) < ledger.WindowSize; count-- {
			cancels = append(cancels, n.signAs(0, ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: account.Sequences.End + uint64(len(cancels))}))
		}
		n.execute(cancels...)
		time.Sleep(slotLength)
	}
}

// dropOrderRecords makes the ledger forget the single payments of account 0.
func (n *testNetwork) dropOrderRecords() { n.addEntries(2 * ledger.RememberedCount) }

// expectSpentFinally lets every open payment finish, and then compares what account 0 has paid.
func (n *testNetwork) expectSpentFinally(expected uint64) {
	n.t.Helper()
	time.Sleep(recoveryTimeout)
	n.ExpectSpent(0, expected)
}

// enter calls method, which is Pay or Retry, and repeats that after ErrReadingHistory.
func (p *testPhone) enter(method func(*Client, Order) (Payment, error), order Order) (Payment, error) {
	p.n.t.Helper()
	for {
		payment, err := method(p.Client, order)
		if !errors.Is(err, ErrReadingHistory) {
			return payment, err
		}
		p.n.WaitUntil("the latest list is read", time.Hour, func() bool { return !p.GetHealth().IsReadingHistory })
	}
}

// settle enters order with method, and returns the payment once it is final.
func (p *testPhone) settle(method func(*Client, Order) (Payment, error), order Order) (payment Payment) {
	p.n.t.Helper()
	_, err := p.enter(method, order)
	p.n.Require(err)
	p.n.WaitUntil("the payment is final", recoveryTimeout, func() bool {
		payment, _ = p.GetPayment(order.Key)
		return payment.Status.IsFinal()
	})
	return payment
}

// payFirstPartAndClose enters a list of several transactions, and returns the number of rows that the ledger then pays.
func (p *testPhone) payFirstPartAndClose(key string, rows []Output) (paidCount int) {
	entryCount := len(p.n.ListExecuted(0))
	p.pay(key, rows...)
	p.n.WaitUntil("the list has started", recoveryTimeout, func() bool { return len(p.n.ListExecuted(0)) > entryCount })
	p.n.Require(p.Close())
	time.Sleep(2 * slotLength)
	for _, transaction := range p.n.ListExecuted(0)[entryCount:] {
		paidCount += len(transaction.Outputs)
	}
	if paidCount == len(rows) {
		p.n.t.Fatalf("all %d rows have executed, expected an unfinished list", paidCount)
	}
	return paidCount
}

func (p *testPhone) waitUntilReplaced() {
	p.n.t.Helper()
	p.n.WaitUntil("the wallet is replaced", 2*maxSpread, func() bool { return p.GetHealth().IsReplaced })
}

// expectRows compares each row's status and reason, as in "confirmed", "rejected/order_conflict" or "dropped confirmed".
func (n *testNetwork) expectRows(payment Payment, expected ...string) {
	n.t.Helper()
	var actual []string
	for _, row := range payment.Rows {
		text := strings.TrimSuffix(fmt.Sprint(row.Status, "/", row.Reason), "/")
		if row.IsDropped {
			text = "dropped " + text
		}
		actual = append(actual, text)
	}
	if !slices.Equal(actual, expected) {
		n.t.Fatalf("the rows of %q are %q, expected %q", payment.Key, actual, expected)
	}
}

func (n *testNetwork) expectError(err, expected error) {
	n.t.Helper()
	if !errors.Is(err, expected) {
		n.t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

// expectLimit fails if violation is nil, because docs/client.md then states a limit that no longer holds.
func (n *testNetwork) expectLimit(violation error) {
	n.t.Helper()
	if violation == nil {
		n.t.Error("the documented limit does not apply")
	}
}
