package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// successors open the wallet that follows the one of account 0, so that the ledger may have forgotten its keys.
var successors = map[string]func(n *testNetwork) *testPhone{
	"new key": (*testNetwork).replaceKey,
	"new key and a restore": func(n *testNetwork) *testPhone {
		phone := n.replaceKey()
		phone.config.Credentials.IsSeedGenerated = false
		return phone.restore(new(MemoryStore))
	},
	"long history": func(n *testNetwork) *testPhone {
		n.dropOrderRecords()
		return n.restoreFromPhrase(0)
	},
}

// expectForgotten enters a single payment, which the wallet or the ledger must refuse as forgotten.
func (p *testPhone) expectForgotten(order Order) {
	p.n.t.Helper()
	if _, err := p.Pay(order); !errors.Is(err, ErrKeyMayBeForgotten) {
		p.n.Require(err)
		payment, _ := p.waitForStatus(order.Key, StatusRejected, recoveryTimeout)
		p.n.expectRows(payment, "rejected/key_may_be_forgotten")
	}
}

func TestKeyThatMayBeForgottenIsRefusedUntilTheUserConfirms(t *testing.T) {
	for name, openSuccessor := range successors {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost := n.connectPhone(0, lossless)
				lost.payAndConfirm("invoice", newOutput(2, 100))
				n.Require(lost.Close())
				phone, next := openSuccessor(n), Order{Key: "next invoice", Outputs: []Output{newOutput(2, 20)}}
				phone.expectForgotten(next)
				for _, output := range []Output{newOutput(2, 100), newOutput(2, 110), newOutput(3, 100)} {
					_, err := phone.start().Pay(Order{Key: "invoice", Outputs: []Output{output}})
					n.expectError(err, ErrKeyMayBeForgotten)
				}
				_, err := phone.SignCode(Order{Key: "invoice", Outputs: []Output{newOutput(2, 100)}}, "")
				n.expectError(err, ErrKeyMayBeForgotten)
				phone.payWithNewKey("random", newOutput(2, 3))
				n.expectSpentFinally(103)

				n.Require(phone.ConfirmNewKeys())
				next.PaysAgain = true // The account was paid in between.
				n.expectRows(phone.start().settle((*Client).Pay, next), "confirmed")
				phone.payAndConfirm("third invoice", newOutput(2, 4))
				// The confirmation does not make an old key pay again.
				if _, err = phone.Pay(Order{Key: "invoice", Outputs: []Output{newOutput(2, 100)}}); err != nil {
					n.expectError(err, ErrMayBePaid)
				}
				n.expectSpentFinally(127)
			})
		})
	}
}

// The requests are of version 0.3.0, of a seller that knows no block, and of one that knows a block before the payment.
func TestOnlyASaleFromBeforeTheLastUnknownEntryMayBeForgotten(t *testing.T) {
	for name, openSuccessor := range successors {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost := n.connectPhone(0, lossless)
				time.Sleep(2 * slotLength)
				keys := []string{orderbook.SaleKeyPrefix + strings.Repeat("aa", saleIDSize), generateSaleID(), n.createSale().ID}
				for _, key := range keys {
					lost.payAndConfirm(key, newOutput(1, 5))
				}
				n.Require(lost.Close())
				phone := openSuccessor(n).queryBalance()
				phone.buy(n.connectPhone(1, lossless))
				for _, key := range keys {
					// The ID of a sale outlasts a key replacement, so the ledger may still recognise it.
					if _, err := phone.Pay(Order{Key: key, Outputs: []Output{newOutput(1, 5)}}); err != nil {
						n.expectError(err, ErrKeyMayBeForgotten)
					}
				}
				n.expectSpentFinally(20)
			})
		})
	}
}

func TestRestoredWalletNeedsNoConfirmationWhileTheLedgerRemembersEverything(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("rent", newOutput(2, 100))
		n.addEntries(ledger.RememberedCount - 10)
		n.dropPageAnswers()
		phone := n.restoreFromPhrase(0)
		n.expectRows(phone.settle((*Client).Pay, Order{Key: "next rent", Outputs: []Output{newOutput(2, 100)}}), "confirmed")
		n.expectRows(phone.settle((*Client).Pay, Order{Key: "rent", Outputs: []Output{newOutput(3, 110)}}), "rejected/order_conflict")
		n.expectRows(phone.settle((*Client).Retry, Order{Key: "rent", Outputs: []Output{newOutput(2, 100)}, PaysAgain: true}),
			"confirmed/already_paid", "dropped rejected/order_conflict")
		n.ExpectSpent(0, 200)
	})
}

// The store is copied after the order is entered, and before the restored wallet has its first proof.
func TestCopyOfARestoredWalletWithoutAProofDoesNotPayAgain(t *testing.T) {
	for expected, entryCount := range map[string]int{"confirmed/already_paid": 0, "rejected/key_may_be_forgotten": 2 * ledger.RememberedCount} {
		for _, isReopened := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, reopened %v", expected, isReopened), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					n.Update(func() { n.RewriteAnswer = func(ledger.Request, []byte) []byte { return nil } })
					phone, order := n.restoreFromPhrase(0), Order{Key: "random", Outputs: []Output{newOutput(2, 100)}, IsKeyNew: true}
					phone.payWithNewKey(order.Key, order.Outputs...)
					first := n.openOfflinePhone(0)
					first.signCode(order.Key, order.Outputs[0], "")
					n.executeAndWait(first.listSigned()...)
					if n.addEntries(entryCount); isReopened {
						phone.start()
					} else {
						time.Sleep(time.Minute)
					}
					n.Update(func() { n.RewriteAnswer = nil })
					n.expectRows(phone.settle((*Client).Pay, order), expected)
					n.ExpectSpent(0, 100)
				})
			})
		}
	}
}

// The order is entered anew after another wallet has paid it, and its code is void by the time that it is sent.
func TestOrderThatIsEnteredAnewDoesNotOutlastItsRecord(t *testing.T) {
	for expected, codeCount := range map[Status]int{StatusConfirmed: 10, StatusRejected: 2 * ledger.RememberedCount} {
		t.Run(string(expected), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				n.connectPhone(0, lossless).payAndConfirm("rent", newOutput(2, 100))
				restored := n.restoreFromPhrase(0).queryBalance()
				restored.signCode("rent", newOutput(2, 100), "")
				for number := range codeCount {
					_, err := restored.SignCode(Order{Key: fmt.Sprint(number), Outputs: []Output{newOutput(1, 1)}, IsKeyNew: true}, "")
					if n.Require(err); number%32 == 31 || number == codeCount-1 {
						signed := restored.listSigned()
						n.execute(signed[len(signed)-1-number%32:]...)
						restored.queryBalance()
					}
				}
				restored.sendDirectly("rent")
				restored.waitForStatus("rent", expected, recoveryTimeout)
				n.ExpectSpent(0, uint64(100+codeCount))
			})
		})
	}
}

func TestListThatIsOlderThanTheLatestTwoMayBeForgotten(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		for week := range 3 {
			lost.payAndConfirm(fmt.Sprint(week), buildList(2, 5)...)
		}
		n.Require(lost.Close())
		n.dropOrderRecords()
		phone := n.restoreFromPhrase(0)
		for week, expected := range []string{"rejected/key_may_be_forgotten", "confirmed/already_paid", "confirmed/already_paid"} {
			n.expectRows(phone.settle((*Client).Pay, Order{Key: fmt.Sprint(week), Outputs: buildList(2, 5), IsRepeat: true}), expected, expected)
		}
		n.ExpectSpent(0, 30)
	})
}

func TestLimitUnlockedWalletDisclosesPrunedPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start().payAndConfirm("pruned", newOutput(2, 100))
		phone.payAndConfirm("kept", newOutput(1, 1))
		key := ed25519.NewKeyFromSeed(phone.config.Credentials.AccountSeed[:])
		request, err := ledger.DecodeRequest((&ledger.Query{Kind: ledger.QuerySent}).Sign(n.Chain.Genesis.ID(), key))
		n.Require(err)
		var sealed []byte
		n.Update(func() { sealed = n.State.AnswerBatch([]ledger.Request{request}, n, 2*message.AnswerSize)[0] })
		answer, err := ledger.OpenAnswer(key, sealed)
		n.Require(err)
		var violation error
		if contents, _ := answer.Page.Sent[0].Transaction.Decode(); slices.Contains(contents.Outputs, ledger.Output{Recipient: 2, Amount: 100}) {
			violation = errors.New("the wallet's credentials recover a payment that has left its history")
		}
		n.expectLimit(violation)
	})
}
