package client

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// newStoreV2 is newStoreV1 for releases 0.3.0 and 0.4.0. It has the present end of account 0 as its base.
func (n *testNetwork) newStoreV2(accountFields string) *oldStore {
	account, _ := n.State.GetAccount(0)
	store := &oldStore{n: n, version: 2, records: map[string][]byte{}, signedCount: account.Sequences.End}
	store.put(accountKey, `{"network":%q,"number":0,"synchronized":true,"base":%s,"proven_count":%d,"base_sequence_end":%d,`+
		`"next_sequence":%[4]d,"balance_sent_count":%[3]d,"balance":{"height":%[5]d}%[6]s}`,
		n.network.ID(), store.encodeJSON(account.Sent), account.Sent.Count, account.Sequences.End, n.State.GetSummary().Height, accountFields)
	return store
}

// signV4 returns the transaction that release 0.4.0 signs for a single payment, or for one part of a list.
func (n *testNetwork) signV4(sequence uint64, outputs ...Output) ledger.Transaction {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Encoding: ledger.EncodingPacked, Sequence: sequence, Outputs: convertOutputs(outputs)}
	contents.Parts = []ledger.Part{{Tag: ledger.OrderTag{byte(sequence), 1}, RowCount: len(outputs)}}
	if contents.Check = ledger.CheckTags; len(outputs) == 1 {
		contents.Check, contents.Parts[0].ID = ledger.CheckNone, ledger.OrderID{byte(sequence), 1}
	}
	return n.signAs(0, contents)
}

func (s *oldStore) addSignedV4(key, fields string, outputs ...Output) ledger.Transaction {
	signed := s.n.signV4(s.signedCount, outputs...)
	s.addTransaction(signed, 0, len(outputs))
	s.addOrder(key, StatusSent, fields, outputs...)
	return signed
}

// addCodeV4 adds an open code, and returns its text.
func (s *oldStore) addCodeV4(key string, output Output) (string, ledger.Transaction) {
	signed := s.n.signV4(s.signedCount, output)
	_, signature := signed.SplitSignatures()
	code := s.n.openOfflinePhone(0).wallet.codes.encodePaymentCode(signed, ledger.NonceOpening(signature), "")
	return code, s.addSignedV4(key, fmt.Sprintf(`,"carried":true,"code":%q,"code_id":%q`, code, signed.ComputeID()), output)
}

func (s *oldStore) openOffline() *testPhone {
	phone := s.n.newPhone(0, lossless)
	phone.config.Offline = true
	return phone.restore(&MemoryStore{records: s.records})
}

func (n *testNetwork) executeAndWait(transactions ...ledger.Transaction) {
	time.Sleep(2 * slotLength)
	n.execute(transactions...)
}

func TestFullPartOfRelease4GetsAnOutcomeOrIsSignedAgain(t *testing.T) {
	for _, executedCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(executedCount), func(t *testing.T) {
			runOldNetwork(t, func(n *testNetwork) {
				const rowCount = 108 // of 24 bits
				store, rows := n.newStoreV2(""), buildList(280, 1)
				for index := range rows {
					rows[index] = newOutput(uint32(10+index%200), uint64(1+index/200))
				}
				rows[0].Amount, rows[rowCount].Amount = 1<<15, 1<<15
				signed := []ledger.Transaction{n.signV4(0, rows[:rowCount]...), n.signV4(1, rows[rowCount:2*rowCount]...)}
				if len(signed[1]) != 399 {
					n.t.Fatalf("the part has %d bytes, expected 399", len(signed[1]))
				}
				store.addTransaction(signed[0], 0, rowCount)
				store.addTransaction(signed[1], rowCount, rowCount)
				store.addRows("list", slices.Concat(slices.Repeat([]Status{StatusSent}, 2*rowCount), slices.Repeat([]Status{StatusQueued}, len(rows)-2*rowCount)), "", rows...)
				n.executeAndWait(signed[2-executedCount:]...)

				// Before the upgrade the other parts can still execute.
				phone := store.open()
				time.Sleep(recoveryTimeout)
				if count := len(phone.listSigned()); count != 2-executedCount && executedCount < 2 {
					n.t.Fatalf("the wallet has %d open transactions in format 4, expected %d", count, 2-executedCount)
				}
				n.UpgradeFormat()
				phone.start().waitForStatus("list", StatusConfirmed, recoveryTimeout)
				n.ExpectSpent(0, 200-2+2*80+2<<15)
				n.Update(func() {
					for _, request := range n.Requests {
						if slices.ContainsFunc(request.Submission.Transactions, func(sent ledger.Transaction) bool { return !sent.IsCurrent() }) {
							n.t.Error("the wallet has submitted a transaction of an earlier release")
						}
					}
				})
				if part := n.ListExecuted(0)[executedCount].Orders[0]; part.IsContinuation != (executedCount > 0) {
					n.t.Errorf("the first new part is %+v, expected IsContinuation only after an executed one", part)
				}
			})
		})
	}
}

func TestCodeOfRelease4InASellersHandsGetsAnOutcomeOrIsProvenVoid(t *testing.T) {
	for _, entryCount := range []int{0, 100} {
		for _, expected := range []Status{StatusConfirmed, StatusCancelled} {
			t.Run(fmt.Sprint(entryCount, " entries, ", expected), func(t *testing.T) {
				runOldNetwork(t, func(n *testNetwork) {
					for sequence := range uint64(entryCount) {
						n.execute(n.signAs(0, ledger.UnsignedTransaction{Kind: ledger.KindCancel, Encoding: ledger.EncodingPacked, Sequence: sequence}))
					}
					time.Sleep(2 * slotLength)
					store := n.newStoreV2("")
					code, signed := store.addCodeV4("bread", newOutput(1, 5))
					if expected == StatusConfirmed {
						n.execute(signed)
					}
					n.UpgradeFormat()
					buyer, seller := store.openOffline(), n.connectPhone(1, lossless)
					carried := seller.carry(code, expected, recoveryTimeout)
					payment, err := buyer.AcceptReceiptCode(carried.ReceiptCode)
					if n.Require(err); expected == StatusCancelled {
						if carried.Reason != ReasonCodeVoid {
							n.t.Errorf("the seller has %+v, expected ReasonCodeVoid", carried)
						}
						buyer.acceptReceipt(seller.carry(payment.Code, StatusConfirmed, settleTimeout))
					}
					buyer.waitForStatus("bread", StatusConfirmed, 0)
					n.ExpectSpent(0, 5)
				})
			})
		}
	}
}

func TestOldCodeIsNotVoidOnAProofOfFormat4(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		store := n.newStoreV2("")
		code, _ := store.addCodeV4("bread", newOutput(1, 5))
		buyer, seller := store.openOffline(), n.connectPhone(1, lossless)
		buyer.carryQuery(seller, buyer.SignBalanceCode)
		if payment, err := buyer.GetPayment("bread"); err != nil || payment.Code != code {
			n.t.Fatalf("the payment is %+v with error %v, expected its old code", payment, err)
		}
		buyer.acceptReceipt(seller.carry(code, StatusConfirmed, settleTimeout))
	})
}

// The buyer has never scanned a receipt. Its first code carries Since, so it may need a second one.
func TestOfflineBuyerOfRelease4BuysAfterTheUpgrade(t *testing.T) {
	for name, testCase := range map[string]struct{ executedCount, uncarriedCount int }{
		"no codes": {0, 0}, "uncarried codes": {0, 3}, "executed codes": {3, 1}, "more codes than the limit": {0, 100},
	} {
		t.Run(name, func(t *testing.T) {
			runOldNetwork(t, func(n *testNetwork) {
				store, seller := n.newStoreV2(""), n.connectPhone(1, lossless)
				for number := range testCase.executedCount + testCase.uncarriedCount {
					if _, signed := store.addCodeV4(fmt.Sprint(number), newOutput(1, 1)); number < testCase.executedCount {
						n.executeAndWait(signed)
					}
				}
				n.UpgradeFormat()
				buyer := store.openOffline()
				if testCase.uncarriedCount >= ledger.WindowSize {
					buyer.carryQuery(seller, buyer.SignBalanceCode)
				}
				code := buyer.signCode("bread", newOutput(1, 5), "")
				if testCase.executedCount > 0 {
					payment, err := buyer.AcceptReceiptCode(seller.carry(code, StatusRejected, settleTimeout).ReceiptCode)
					n.Require(err)
					code = payment.Code
				}
				buyer.acceptReceipt(seller.carry(code, StatusConfirmed, settleTimeout))
				for _, payment := range buyer.ListPayments() {
					if payment.Status != StatusConfirmed && !payment.NeedsCode {
						n.t.Errorf("payment %q is %s, expected an outcome or a void code", payment.Key, payment.Status)
					}
				}
				n.ExpectSpent(0, uint64(5+testCase.executedCount))
			})
		})
	}
}

// The original has paid "rent" in format 4, which the ledger forgets at the upgrade.
func TestUpgradedBackupDoesNotRepeatWhatItsOriginalPaid(t *testing.T) {
	for name, act := range map[string]func(*testPhone){
		"pay": func(phone *testPhone) { phone.pay("rent", newOutput(1, 5)) },
		"code": func(phone *testPhone) {
			phone.signCode("rent", newOutput(1, 5), "")
			phone.sendDirectly("rent")
		},
		"cancel": func(phone *testPhone) {
			phone.pay("rent", newOutput(1, 5))
			phone.requestCancel("rent")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOldNetwork(t, func(n *testNetwork) {
				backup := n.newStoreV2("")
				n.executeAndWait(n.signV4(1, newOutput(1, 5)))
				n.UpgradeFormat()
				phone := backup.open()
				act(phone)
				payment, _ := phone.waitForStatus("rent", StatusRejected, recoveryTimeout)
				n.expectRows(payment, "rejected/key_may_be_forgotten")
				phone.waitUntilReplaced()
				n.ExpectSpent(0, 5)
			})
		})
	}
}

func TestWalletThatRelease4RestoredHasUnknownEntries(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		rows := buildList(200, 5)
		n.executeAndWait(n.signV4(0, newOutput(1, 11)), n.signV4(1, rows[:80]...))
		store := n.newStoreV2(`,"foreign_end":2`)
		store.addOrder("compared", StatusQueued, "", newOutput(2, 1))
		store.addOrder("not compared", StatusQueued, `,"limit_fixed":true`, newOutput(1, 11))
		store.put("foreign/0000000000000000", `{"index":0,"sequence":0}`)
		n.UpgradeFormat()
		phone := store.open()
		phone.waitForStatus("compared", StatusConfirmed, recoveryTimeout)
		phone.waitForStatus("not compared", StatusRejected, recoveryTimeout)
		_, err := phone.Pay(Order{Key: "invoice", Outputs: []Output{newOutput(1, 11)}})
		n.expectError(err, ErrKeyMayBeForgotten)
		phone.buy(n.connectPhone(1, lossless))

		order := Order{Key: "week", Outputs: rows}
		phone.expectLatestListError(order, 80, false)
		order.ContinuesLatestList = true
		payment := phone.settle((*Client).Pay, order)
		n.expectRows(payment, slices.Concat(slices.Repeat([]string{"dismissed"}, 80), slices.Repeat([]string{"confirmed"}, 120))...)
		// A further wallet reads both halves of that list.
		n.Require(phone.Close())
		order.Key, order.ContinuesLatestList = "random", false
		phone = n.restoreFromPhrase(0)
		order = phone.continueList(order)
		_, err = phone.Retry(order)
		n.expectError(err, ErrMayBePaid)
		order.ContinuesLatestList = true
		phone.settle((*Client).Retry, order)
		n.ExpectSpent(0, 11+1+5+1000)
	})
}

func TestHeldRowsStayVisibleAndAreNeverSentUnasked(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		n.executeAndWait(n.signV4(0, newOutput(1, 11)))
		store := n.newStoreV2(`,"foreign_end":1`)
		store.addOrder("dismissed", StatusHeld, `,"limit_fixed":true`, newOutput(2, 1))
		store.addRows("list", []Status{StatusConfirmed, StatusHeld, StatusDismissed, StatusQueued}, "", buildList(4, 20)...)
		n.UpgradeFormat()
		phone := store.open()
		phone.pay("dismissed", newOutput(2, 1))
		n.expectSpentFinally(11 + 20)
		payment, _ := phone.start().waitForStatus("list", StatusHeld, 0)
		n.expectRows(payment, "confirmed", "held", "dismissed", "confirmed")
		phone.requestCancel("dismissed")
		phone.waitForStatus("dismissed", StatusDismissed, 0)
		n.expectRows(phone.settle((*Client).Retry, Order{Key: "dismissed"}), "dismissed")
		n.expectRows(phone.settle((*Client).Retry, Order{Key: "list"}), "confirmed/already_paid", "confirmed", "dismissed", "confirmed/already_paid")
		n.ExpectSpent(0, 11+40)
	})
}

// The first payment rejected two rows. A retry, which is a payment of its own, has paid one of them.
func TestRetryOfAnAmendedListOfAnEarlierReleasePaysOnlyTheRest(t *testing.T) {
	digest := sha256.Sum256([]byte("week"))
	for retryKey, fields := range map[string]string{fmt.Sprintf("retry-%x", digest[:8]): "", "linked": `,"list":{"key":"week"}`} {
		for _, key := range []string{"week", retryKey} {
			t.Run(retryKey+", "+key, func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					store, rows := n.newStoreV2(""), slices.Repeat(buildList(1, 5), 3)
					store.addRows("week", []Status{StatusConfirmed, StatusRejected, StatusRejected}, "", rows...)
					store.addOrder(retryKey, StatusConfirmed, fields, rows[1])
					phone := store.open()
					if payment, _ := phone.GetPayment(retryKey); payment.AmendedKey != "week" {
						n.t.Errorf("the retry is %+v, expected the AmendedKey of its list", payment)
					}
					payment := phone.settle((*Client).Retry, Order{Key: key, Outputs: rows})
					n.expectRows(payment, "confirmed/already_paid", "confirmed/already_paid", "confirmed")
					if n.ExpectSpent(0, 5); len(phone.start().ListPayments()) != 1 {
						n.t.Errorf("the payments are %+v, expected one", phone.ListPayments())
					}
				})
			})
		}
	}
}

func TestListOfAnEarlierReleaseIsNotRetriedIfALaterPaymentIsPruned(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		store := n.newStoreV2("")
		store.addRows("week", []Status{StatusConfirmed, StatusRejected}, "", buildList(2, 5)...)
		store.put(usedKeyPrefix+"00", `{"number":1}`)
		_, err := store.open().Retry(Order{Key: "week"})
		n.expectError(err, ErrAlreadyFinal)
	})
}
