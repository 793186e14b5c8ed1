package wallet

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

func requireNotice(t *testing.T, summary Summary, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if line := FormatPayment(summary); !strings.Contains(line, text) {
			t.Fatalf("the status is %q, expected %q in it", line, text)
		}
	}
}

func TestRepeatedListPaysOnlyWhatIsUnpaid(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		requireNotice(t, p.payOrder(buildListOrder("list", 1, 2, unknownAccount)), "Partly paid", "2 of 3 rows paid now")
		requireNotice(t, p.payOrder(buildListOrder("list", 1, 2, unknownAccount)), "Partly paid", "0 of 3 rows paid now", "2 paid earlier")
		corrected := p.payOrder(buildListOrder("list", 3, 2, 1))
		requireNotice(t, corrected, "0.30 XTS to 3 accounts", "Confirmed", "1 of 3 rows paid now (0.10 XTS)", "2 paid earlier")
		for _, row := range corrected.Rows {
			if IsUnpaid(row) {
				t.Errorf("the corrected list has the unpaid row %+v", row)
			}
		}
		requireNotice(t, p.payOrder(buildListOrder("list", 1, 2, 3)), "Already paid", "0 of 3 rows paid now", "3 paid earlier")
		p.expectPaid(1, 2, 3)
	})
}

func TestRepeatedListAsksBeforeItPaysAnAccountThatAnotherPaymentHasPaidSince(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(Order{Key: "before", Outputs: buildListOrder("", 4).Outputs})
		p.payOrder(buildListOrder("list", 1, unknownAccount))
		p.payOrder(Order{Key: "instead", Outputs: buildListOrder("", 2).Outputs})
		corrected := buildListOrder("list", 1, 2)
		p.requireRefusal(corrected, KindPaidSince)

		// An attempt without the row does not make the wallet forget the other payment.
		other := buildListOrder("list", 1, 4)
		p.requireRefusal(other, KindPaidSince)
		other.IsRepeat = true
		p.payOrder(other)
		p.requireRefusal(corrected, KindPaidSince)
		corrected.PaysAgain = true
		requireNotice(t, p.payOrder(corrected), "1 of 2 rows paid now")
		p.network.ExpectSpent(0, 50)
	})
}

func TestTotalOfAListExcludesThePaidRowsThatItsFileHasDropped(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, 2, 3))
		unlisted := p.GetSnapshot().computeUnlisted()
		requireNotice(t, p.payOrder(buildListOrder("list", 1)), "list: 0.10 XTS to "+ledger.FormatAccount(1), "also paid 0.20 XTS")
		if actual := p.GetSnapshot().computeUnlisted(); actual != unlisted {
			t.Errorf("the unlisted amount is %d, expected %d", actual, unlisted)
		}
	})
}

func TestCorrectionOfAPaidAmountPaysNothing(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, 2))
		corrected := buildListOrder("list", 1, 2)
		corrected.Outputs[0].Amount, corrected.Outputs[1].Amount = 11, 9
		for range 2 {
			requireNotice(t, p.payOrder(corrected), "Mismatched", "another amount")
		}
		_, err := p.PrepareRetry("list", nil)
		requireKind(t, err, KindNothingToRetry)

		// The retry must not take the paid rows for further rows of the file.
		corrected.Outputs = append(corrected.Outputs, ledger.Output{Recipient: unknownAccount, Amount: 1})
		p.payOrder(corrected)
		p.payOrder(must(p.PrepareRetry("list", nil)))
		p.expectPaid(1, 2)
	})
}

func TestRejectedPaymentIsRetriedOrCorrectedUnderItsID(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		order := Order{Key: "rent", IsRetry: true, Outputs: []ledger.Output{{Recipient: 1, Amount: phonenet.OpeningBalance + 1}}}
		requireNotice(t, p.payOrder(order), "Rejected", "insufficient funds")
		order.Outputs[0].Amount = 10
		requireNotice(t, p.payOrder(order), "Confirmed")
		requireNotice(t, p.payOrder(order), "Already paid", "No money moved now")
		order.Outputs[0].Recipient = 2
		p.requireRefusal(order, GetErrorKind(client.ErrKeyReused))

		order.Key = "list"
		p.payOrder(buildListOrder("list", unknownAccount))
		p.requireRefusal(order, GetErrorKind(client.ErrKeyReused))

		order.Key = "cancelled"
		reply := must(p.enterOrder(order))
		must(p.Cancel(order.Key))
		p.waitForReply(reply)
		order.Outputs[0].Recipient = 3
		p.requireRefusal(order, KindCancelledRows)
		p.expectPaid(1)
	})
}

func TestRejectedCodeIsRetriedAsACodeOrDirectly(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		order := Order{Key: "rent", IsRetry: true, IsCarried: true, Outputs: []ledger.Output{{Recipient: unknownAccount, Amount: 10}}}
		carrier, codes := openSession(t, buildPhoneConfig(p.network, 2), false), map[string]bool{}
		for range 2 {
			code := p.payOrder(order).Code
			id := must(carrier.Carry(code)).Carried.ID
			p.network.WaitUntil("the outcome", client.RepeatWindow, func() bool { return must(carrier.Client.GetCarried(id)).Status.IsFinal() })
			codes[code] = must(p.Scan(must(carrier.Client.GetCarried(id)).ReceiptCode)).Payment.Rows[0].Reason == client.ReasonUnknownAccount
		}
		if len(codes) != 2 {
			t.Errorf("two attempts have the codes %v", codes)
		}
		order.IsCarried, order.Outputs[0].Recipient = false, 1
		requireNotice(t, p.payOrder(order), "Confirmed")
		p.expectPaid(1)
	})
}

func TestCancelledRowsArePaidOnlyWhenAsked(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored ", isRestored), func(t *testing.T) {
			runPayer(t, func(_ *testing.T, p *testPayer) {
				p.payCancelledList(1, 2)
				order := buildListOrder("list", 1, 2)
				if isRestored {
					p.restoreFromPhrase()
				} else {
					p.requireRefusal(must(p.PrepareRetry("list", nil)), KindCancelledRows)
				}
				p.requireRefusal(order, KindCancelledRows)

				// A file without the cancelled rows does not make the wallet forget them.
				p.payOrder(buildListOrder("list", 3))
				p.requireRefusal(order, KindCancelledRows)
				p.expectPaid(3)
				order.PaysCancelled = true
				p.payOrder(order)
				p.expectPaid(1, 2, 3)
			})
		})
	}
}

func TestRetrySkipsReplacedAndRemovedRows(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payCancelledList(1, 8, 9)
		staleRetry := must(p.PrepareRetry("list", nil))
		correction := must(p.PrepareRetry("list", map[int]ledger.Output{1: {Recipient: 2, Amount: 10}}))
		correction.Outputs = correction.Outputs[:2]
		correction.PaysCancelled, staleRetry.PaysCancelled = true, true
		for range 2 {
			p.payOrder(correction)
			p.requireRefusal(staleRetry, GetErrorKind(client.ErrKeyReused))
			_, err := p.PrepareRetry("list", nil)
			requireKind(t, err, KindNothingToRetry)
			p.reopenAfter(2 * client.RepeatWindow)
		}
		p.expectPaid(1, 2)
	})
}

func TestCorrectionWaitsForTheOpenAttempt(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		must(p.enterOrder(buildListOrder("list", 1, 9)))
		p.requireRefusal(buildListOrder("list", 1, 2), GetErrorKind(client.ErrPaymentOpen))
		must(p.Cancel("list"))
		p.requireRefusal(buildListOrder("list", 1, 2), GetErrorKind(client.ErrPaymentOpen))
		requireNotice(t, p.payOrder(buildListOrder("list", 9, 1)), "Cancelled")
		p.expectPaid()
	})
}

// Rows of a payout stay payable by its other payers, so own money must not pay them.
func TestRetryKeepsThePayoutOfItsList(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		order := buildListOrder("list", 1, 2)
		order.Payout = "wek"
		requireNotice(t, p.payOrder(order), `spelling of the payout name "wek"`, "0.00 XTS of")
		retry := must(p.PrepareRetry("list", nil))
		retry.Payout = "week"
		p.payOrder(retry)
		if summary := p.payOrder(buildListOrder("list", 1, 3)); summary.PayoutName != "week" {
			t.Errorf("the correction has the payout %q, expected week", summary.PayoutName)
		}
		p.expectPaid()
	})
}

// Between two commands of one list, the wallet loses what it knew in one of several ways.
func TestListIsPaidOnceWhateverItsWalletForgets(t *testing.T) {
	for name, test := range map[string]struct {
		forget    func(p *testPayer, backup map[string][]byte)
		mayRefuse bool
	}{
		"purchases": {func(p *testPayer, _ map[string][]byte) {
			p.reopenAfter(2 * client.RepeatWindow)
			p.payPurchases(3)
		}, false},
		"pruning": {func(p *testPayer, _ map[string][]byte) { p.pruneLists() }, true},
		"phrase":  {func(p *testPayer, _ map[string][]byte) { p.restoreFromPhrase() }, false},
		"phrase and purchases": {func(p *testPayer, _ map[string][]byte) {
			p.restoreFromPhrase()
			p.payPurchases(ledger.WindowSize + 1)
		}, false},
		"backup":          {(*testPayer).restoreBackup, true},
		"key replacement": {func(p *testPayer, _ map[string][]byte) { p.replaceKey() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runPayer(t, func(t *testing.T, p *testPayer) {
				p.payOrder(buildListOrder("list", 1, unknownAccount))
				backup := must(p.config.Store.Load())
				p.payOrder(buildListOrder("list", 1, 2))
				test.forget(p, backup)
				underPayout := buildListOrder("list", 1, 2)
				underPayout.Payout = "week"
				for _, order := range []Order{buildListOrder("list", 2, 1), buildListOrder("list", 1, 2), underPayout} {
					summary, err := p.tryOrder(order)
					if !test.mayRefuse && (err != nil || summary.EarlierCount != 2) {
						t.Fatalf("the repeat reads %q with the error %v, expected 2 rows that were paid earlier", FormatNotice(summary.Notice), err)
					}
				}
				p.expectPaid(1, 2)
				if !test.mayRefuse {
					p.restoreFromPhrase() // This drops the payout.
					p.payOrder(buildListOrder("list", 3, 2, 1))
					p.expectPaid(1, 2, 3)
				}
			})
		})
	}
}

// getLatestListName returns the name that the refusal of order, which continues the latest list, shows.
func (p *testPayer) getLatestListName(order Order) string {
	p.t.Helper()
	_, err := p.tryOrder(order)
	requireKind(p.t, err, KindOtherListName)
	other, _ := errors.AsType[*client.OtherKeyError](err)
	order.ContinuesLatestList = false
	if _, err = p.tryOrder(order); !strings.Contains(FormatError(err), other.Key) {
		p.t.Errorf("the question is %q, expected the name %s in it", FormatError(err), other.Key)
	}
	return other.Key
}

func TestListUnderANewNameIsRefusedUntilItsCaseIsStated(t *testing.T) {
	for name, forget := range map[string]func(*testPayer){
		"same wallet": func(*testPayer) {}, "phrase": (*testPayer).restoreFromPhrase,
		"key replacement": func(p *testPayer) {
			p.replaceKey()
			requireNoError(p.t, p.Client.ConfirmNewKeys())
		},
	} {
		for _, isNewList := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", new list ", isNewList), func(t *testing.T) {
				runPayer(t, func(t *testing.T, p *testPayer) {
					p.payOrder(buildListOrder("week-1", 1, 2))
					p.payPurchases(3)
					forget(p)
					order := buildListOrder("other", 3, 2, 1)
					expectedKind := KindRepeatedList
					if name == "key replacement" {
						expectedKind = KindPaidSince // The new key cannot tell whether that list had this name.
					}
					p.requireRefusal(order, expectedKind)
					underPayout := order
					underPayout.Payout = "week"
					p.requireRefusal(underPayout, expectedKind)
					if order.IsRepeat, order.ContinuesLatestList = isNewList, !isNewList; isNewList && expectedKind == KindPaidSince {
						p.requireRefusal(order, expectedKind)
						order.PaysAgain = true
					}
					if !isNewList {
						order.Key = p.getLatestListName(order)
					}
					for range 2 {
						if summary := p.payOrder(order); !summary.IsSettled {
							t.Fatalf("the list reads %q", FormatNotice(summary.Notice))
						}
					}
					if isNewList {
						p.expectPaid(1, 1, 2, 2, 3)
					} else {
						p.expectPaid(1, 2, 3)
					}
				})
			})
		}
	}
}

func TestContinuedListRetriesItsRejectedRowsButNoCancelledOne(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payCancelledList(1, 2)
		order := buildListOrder("renamed", 1, 2)
		order.ContinuesLatestList = true
		p.restoreFromPhrase()
		order.Key = p.getLatestListName(order)
		p.requireRefusal(order, KindCancelledRows)

		order = buildListOrder("large", 3, 4)
		order.Outputs[1].Amount = phonenet.OpeningBalance
		p.payOrder(order)
		payDirectly(p.network, openSession(t, buildPhoneConfig(p.network, 2), false), "funds", ledger.Output{Amount: 10})
		p.restoreFromPhrase()
		requireNotice(t, p.payOrder(order), "Confirmed", "1 of 2 rows paid now")
		p.expectPaid(3, 4)
	})
}

// Every week's file has one name, and may have one set of rows.
func TestFileNameIsAListsNameOnlyOnce(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		buildFileOrder := func(payoutName string, recipients ...uint32) Order {
			order := buildListOrder("", recipients...)
			order.Payout = payoutName
			order.NameListAfterFile("exports/week.csv")
			return order
		}
		p.payOrder(buildFileOrder("", unknownAccount))
		p.payOrder(buildFileOrder("", 1, 2))
		for _, order := range []Order{buildFileOrder("", 1, 2), buildFileOrder("", 1, 2, 3)} {
			for _, order.IsRepeat = range []bool{false, true} {
				p.requireRefusal(order, KindNameInUse)
			}
		}
		p.payOrder(buildListOrder("week", 1, 2, 3))
		p.expectPaid(1, 2, 3)
		if first, second := buildFileOrder("week-1", 1), buildFileOrder("week-2", 1); first.Key == second.Key || first.HasDefaultName {
			t.Errorf("the files of two payouts are %+v and %+v, expected two names that can be repeated", first, second)
		}
	})
}

func TestRestoredWalletAsksOnceAboutIDsThatMayBeForgotten(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		buildOrder := func(key string, recipient uint32) Order {
			return Order{Key: key, IsRetry: true, Outputs: []ledger.Output{{Recipient: recipient, Amount: 10}}}
		}
		p.payOrder(buildOrder("rent", 1))
		p.replaceKey()
		if summary, err := p.tryOrder(buildOrder("rent", 1)); err == nil {
			requireNotice(t, summary, "Not sent", "may have forgotten")
		}
		p.requireRefusal(buildOrder("rent", 1), KindForgottenKey)
		p.requireRefusal(buildOrder("school", 2), KindForgottenKey)
		must(p.executeCommand(Command{Action: ActionConfirmNewKeys}))
		p.reopenAfter(0)
		p.payOrder(buildOrder("school", 2))
		p.expectPaid(1, 2)
	})
}

func TestReplacedWalletSaysSoAndPaysNothing(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1))
		successor := openPayer(t, p.network, 2)
		successor.restoreFromPhrase()
		must(successor.executeCommand(Command{Action: ActionTakeOver}))
		p.network.WaitUntil("the takeover", client.RepeatWindow, func() bool { return !successor.Client.GetHealth().IsTakingOver })
		p.payOrder(buildListOrder("late", 2))
		p.network.WaitUntil("the final status", client.RepeatWindow, func() bool { return must(p.Client.GetPayment("late")).Status.IsFinal() })
		requireNotice(t, p.GetOverview().Summarize(must(p.Client.GetPayment("late"))), "Not paid here", "it never will")
		for _, action := range []Action{ActionPay, ActionCreateSale, ActionCancel, ActionTakeOver} {
			_, err := p.executeCommand(Command{Action: action, Key: "list", Order: buildListOrder("list", 1)})
			if err == nil || !strings.Contains(FormatError(err), "restore it from the recovery phrase") {
				t.Errorf("%s returned %v, expected the advice for a replaced wallet", action, err)
			}
		}
		if status := must(p.executeCommand(Command{Action: ActionFormatStatus})).Text; !strings.Contains(status, "Another phone") {
			t.Errorf("the status is:\n%s", status)
		}
		p.expectPaid(1)
	})
}

func TestRowThatWasPaidAtAnotherAmountIsNeitherPaidNorUnpaid(t *testing.T) {
	for _, reason := range []client.Reason{client.ReasonPaidOtherAmount, client.ReasonOrderConflict, client.ReasonKeyMayBeForgotten} {
		row := client.Row{Status: client.StatusRejected, Reason: reason}
		summary := Snapshot{}.Summarize(client.Payment{Status: row.Status, Rows: []client.Row{row}})
		if summary.IsSettled || IsUnpaid(row) || summary.Tone != ToneWarning || (Snapshot{}).DescribeRow(row).Tone != ToneWarning {
			t.Errorf("the summary for %s is %+v, expected a warning", reason, summary)
		}
	}
}

// The ledger would not know a second name, so the restored wallet would pay the list again under it.
func TestOwnListGetsNoSecondName(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("week-1", 1, 2))
		order := buildListOrder("week-2", 1, 2, 3)
		order.ContinuesLatestList = true
		_, err := p.tryOrder(order)
		if requireKind(t, err, KindOtherListName); !strings.Contains(FormatError(err), "under the name week-1") {
			t.Errorf("the error is %q, expected the name week-1", FormatError(err))
		}
		if payments := p.Client.ListPayments(); len(payments) != 1 || payments[0].Key != "week-1" {
			t.Errorf("the payments are %+v, expected only week-1", payments)
		}
		p.payOrder(buildListOrder("other accounts", 4, 5))
		p.restoreFromPhrase()
		p.payOrder(buildListOrder("week-1", 1, 2, 3))
		p.expectPaid(1, 2, 3, 4, 5)
	})
}

func TestRejectedRowOfAPayoutWarnsAgainstCash(t *testing.T) {
	for _, reason := range []client.Reason{client.ReasonNotPayer, client.ReasonPayoutClosed, client.ReasonRecipientFrozen} {
		row := client.Row{Status: client.StatusRejected, Reason: reason}
		payment := client.Payment{Status: row.Status, Rows: []client.Row{row}, PayoutID: client.DerivePayoutID("week")}
		requireNotice(t, Snapshot{}.Summarize(payment), "pay no cash")
	}
}

func TestEditedRowUnderALaterListsNameIsQuestioned(t *testing.T) {
	runPayer(t, func(_ *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("week-1", 1, 2))
		later := buildListOrder("week-2", 1, 3)
		later.Outputs[0].Amount, later.IsRepeat = 50, true
		reply := must(p.enterOrder(later))
		must(p.Cancel("week-2"))
		p.waitForReply(reply)

		edited := buildListOrder("week-2", 1)
		edited.Outputs[0].Amount, edited.PaysCancelled = 11, true
		p.requireRefusal(edited, KindPaidSince)
	})
}
