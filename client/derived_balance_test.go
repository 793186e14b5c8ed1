package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// expectNoWrongBalance accepts the ledger's balance of account, or none.
func (p *testPhone) expectNoWrongBalance(account uint32) {
	p.n.t.Helper()
	expected, _ := p.n.State.GetAccount(account)
	if balance := p.GetBalance(); balance.Known && (balance.Amount != expected.Balance || balance.Frozen != expected.Frozen) {
		p.n.t.Errorf("balance is %d and frozen is %v, expected %d and %v", balance.Amount, balance.Frozen, expected.Balance, expected.Frozen)
	}
}

func (p *testPhone) readIncoming() {
	p.n.t.Helper()
	p.n.Require(p.RequestIncoming())
	p.n.WaitUntil("the incoming payments are read", recoveryTimeout, func() bool { return !p.GetBalance().QueryPending })
}

// dropStatements makes the exits answer the queries of account 0 only with arrivals.
func (n *testNetwork) dropStatements() {
	n.Update(func() {
		n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
			if request.Query != nil && request.Account == 0 && !ledger.IsArrivals(answer) {
				return nil
			}
			return answer
		}
	})
}

// The receipt code has the balance of a block before the first sale.
func TestOlderConfirmationAndLaterArrivalsGiveABalanceOfTheLedger(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		seller, buyer := n.connectPhone(0, lossless).queryBalance(), n.connectPhone(1, lossless)
		seller.readIncoming()
		n.dropStatements()
		sell := func(key string, amount uint64) {
			count := len(seller.ListIncoming())
			buyer.payAndConfirm(key, newOutput(0, amount))
			n.Require(seller.RequestIncoming())
			n.WaitUntil("the sale is listed", recoveryTimeout, func() bool { return len(seller.ListIncoming()) > count })
		}
		carried := n.connectPhone(2, lossless).carry(seller.signCode("own", newOutput(3, 5), ""), StatusConfirmed, settleTimeout)
		sell("first", 100)
		seller.acceptReceipt(carried)
		sell("second", 7)
		if amount := seller.GetBalance().Amount; amount != openingBalance-5 && amount != openingBalance+102 {
			n.t.Errorf("balance is %d, expected one that the ledger has had", amount)
		}
	})
}

func TestArrivalOfAnInterruptedReadingCountsOnce(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		seller, buyer := n.newPhone(0, lossless), n.connectPhone(1, lossless)
		seller.config.HistoryLimit = 2
		for index := range 4 {
			buyer.payAndConfirm(fmt.Sprint(index), newOutput(0, 1))
		}
		seller.start().readIncoming()
		n.dropStatements()
		seller.config.HistoryLimit = 10
		buyer.payAndConfirm("sale", newOutput(0, 100))
		for range 2 {
			n.Require(seller.start().RequestIncoming())
			time.Sleep(3 * slotLength)
		}
		seller.expectNoWrongBalance(0)
	})
}

// The seller's own code has executed, and its receipt code has not come back.
func TestCompletedReadingHasTheBalanceOfItsHeight(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		seller, buyer := n.connectPhone(0, lossless).queryBalance(), n.connectPhone(1, lossless)
		seller.readIncoming()
		n.connectPhone(2, lossless).carry(seller.signCode("own", newOutput(3, 5000), ""), StatusConfirmed, settleTimeout)
		buyer.payAndConfirm("sale", newOutput(0, 100))
		seller.readIncoming()
		seller.expectNoWrongBalance(0)
	})
}

func TestArrivalsDoNotHideThePaymentOfARestoredWallet(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		seller, buyer := n.connectPhone(0, lossless).queryBalance(), n.connectPhone(1, lossless)
		seller.readIncoming()
		n.restoreFromPhrase(0).queryBalance().payAndConfirm("spend", newOutput(3, 5000))
		for index := range 3 {
			buyer.payAndConfirm(fmt.Sprint("sale", index), newOutput(0, 100))
			seller.readIncoming()
			seller.expectNoWrongBalance(0)
		}
	})
}

// An own payment executes between the two parts of each statement. The incoming payment is too old for arrivals.
func TestRequestsOfAWalletThatKeepsPayingComplete(t *testing.T) {
	for name, request := range map[string]func(*Client) error{"balance": (*Client).RequestBalance, "incoming": (*Client).RequestIncoming} {
		for period := 1; period <= 3; period++ {
			t.Run(fmt.Sprint(name, "/", period), func(t *testing.T) {
				runLargeNetwork(t, func(n *largeNetwork) {
					const requestSlot, timeoutSlots = 8, 16
					seller := n.connectPhone(0, lossless).queryBalance()
					n.connectPhone(1, lossless).payAndConfirm("old", newOutput(0, 100))
					n.AdvanceToOffset(slotLength / 2)
					for slot := 0; slot <= requestSlot || seller.GetBalance().QueryPending; slot++ {
						if slot%period == 0 {
							seller.pay(seller.NewKey(), newOutput(3, 1))
						}
						if slot == requestSlot {
							n.Require(request(seller.Client))
						} else if slot > requestSlot+timeoutSlots {
							n.t.Fatalf("the request is pending after %d slots", timeoutSlots)
						}
						time.Sleep(slotLength)
					}
					if count := len(seller.ListIncoming()); name == "incoming" && count != 1 {
						n.t.Errorf("the wallet lists %d incoming payments, expected 1", count)
					}
				})
			})
		}
	}
}

// The funding of a payout changes the balance of account 0, and neither of its histories.
func TestArrivalsDoNotHideTheFundingOfAPayout(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		seller, buyer := n.connectPhone(0, lossless).queryBalance(), n.connectPhone(1, lossless)
		seller.readIncoming()
		n.dropStatements()
		n.ApprovePayout(ledger.PayoutID{1}, 2, []ledger.Output{{Recipient: 3, Amount: 5000}})
		buyer.payAndConfirm("sale", newOutput(0, 100))
		seller.readIncoming()
		seller.expectBalance(openingBalance - 5000 + 100)
	})
}
