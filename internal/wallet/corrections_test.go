package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

const unknownAccount = 500_000

// buildListOrder pays 10 to each recipient.
func buildListOrder(key string, recipients ...uint32) Order {
	order := Order{Key: key, IsList: true}
	for _, recipient := range recipients {
		order.Outputs = append(order.Outputs, ledger.Output{Recipient: recipient, Amount: 10})
	}
	return order
}

func payUntilFinalOrHeld(n *inprocess.Network, session *Session, order Order) {
	key := must(session.Pay(order)).Key
	n.WaitUntil("the outcome of "+key, func() bool {
		status := must(session.Client.GetPayment(key)).Status
		return status.IsFinal() || status == client.StatusHeld
	})
}

// prepareCorrection corrects the payment with the key "list".
func prepareCorrection(session *Session, order Order) (Order, error) {
	order.Corrects = "list"
	correction, _, err := session.PrepareCorrection(order)
	return correction, err
}

// payMissing does what pay-list --corrects list does, unless the wallet refuses.
func payMissing(n *inprocess.Network, session *Session, order Order) {
	if correction, err := prepareCorrection(session, order); err == nil {
		payUntilFinalOrHeld(n, session, correction)
	}
}

func payUnrelated(n *inprocess.Network, session *Session, count int) {
	for index := range count {
		purchase := buildListOrder(fmt.Sprint("unrelated-", index), unknownAccount+1)
		purchase.IsList = false
		payUntilFinalOrHeld(n, session, purchase)
	}
}

func requireSpent(t *testing.T, n *inprocess.Network, session *Session, expected uint64) {
	t.Helper()
	if spent := inprocess.OpeningBalance - n.QueryBalance(session.Client.(*client.Client)); spent != expected {
		t.Errorf("the account has spent %d, expected %d", spent, expected)
	}
}

// openPruningSession returns a session whose client prunes by count alone, as if every payment were an old list.
func openPruningSession(t *testing.T, config client.Config) *Session {
	session := openSession(t, config, true)
	requireNoError(t, session.Client.Close())
	pruning := must(client.Open(config))
	t.Cleanup(func() { _ = pruning.Close() })
	session.Client, session.IsOffline = pruning, false
	return session
}

// With a history of 3 payments, 2 unrelated ones prune the list, and 3 also prune its correction.
func TestCorrectionDoesNotPayAListThatLeftTheHistory(t *testing.T) {
	t.Parallel()
	for _, unrelatedCount := range []int{0, 2, 3} {
		t.Run(fmt.Sprint(unrelatedCount), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				config.HistoryLimit = 3
				payer := openPruningSession(t, config)
				payUntilFinalOrHeld(n, payer, buildListOrder("list", 1, 2, unknownAccount))
				payMissing(n, payer, buildListOrder("fix", 1, 2, 3))
				payUnrelated(n, payer, unrelatedCount)
				payMissing(n, payer, buildListOrder("fix", 1, 2, 3))
				payMissing(n, payer, buildListOrder("again", 1, 2, unknownAccount))
				requireSpent(t, n, payer, 30)
			})
		})
	}
}

func TestCorrectionOfEveryAmountDoesNotPayTheRowsInFull(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer, corrected := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("fix", 1, 2)
		payUntilFinalOrHeld(n, payer, buildListOrder("list", 1, 2))
		corrected.Outputs[0].Amount, corrected.Outputs[1].Amount = 11, 11
		_, err := prepareCorrection(payer, corrected)
		requireKind(t, err, KindUndecidedRows)
		_, err = payer.Pay(corrected)
		requireKind(t, err, KindRepeatedList)
	})
}

// The key of a correction follows from the history, which differs between copies, and a retry has another key.
func TestOlderCopyDoesNotRepeatACorrection(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"equal history", "other history", "retry"} {
		t.Run(method, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config, list := n.GetPhoneConfig(0), buildListOrder("list", 1, 2)
				list.Outputs[1].Amount = inprocess.OpeningBalance
				original := openSession(t, config, false)
				payUntilFinalOrHeld(n, original, list)
				records := must(config.Store.Load())
				for _, funder := range []uint32{2, 3} {
					n.ConfirmPayment(n.OpenPhone(funder), "funds", 0, inprocess.OpeningBalance)
				}
				if method == "other history" {
					payUnrelated(n, original, 1)
				}
				list.Key = "fix"
				payMissing(n, original, list)
				requireNoError(t, original.Client.Close())

				config.Store = new(client.MemoryStore)
				requireNoError(t, config.Store.Commit(records))
				backup := openSession(t, config, false)
				if method == "retry" {
					payUntilFinalOrHeld(n, backup, must(backup.PrepareRetry("list", "")))
				} else {
					payMissing(n, backup, list)
				}
				const expected = 2*inprocess.OpeningBalance - 10
				if balance := n.QueryBalance(backup.Client.(*client.Client)); balance != expected {
					t.Errorf("the balance is %d, expected %d", balance, expected)
				}
			})
		})
	}
}

// A correction pays a rejected row at another amount. An order that was prepared without it must not pay the row too.
func TestAmendmentDoesNotPayARowThatACorrectionPaid(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"equal amount", "retry", "prepared correction", "other recipient"} {
		t.Run(method, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				const largeAmount = inprocess.OpeningBalance
				payer, list := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("list", 1, 2)
				list.Outputs[1].Amount = largeAmount
				payUntilFinalOrHeld(n, payer, list)
				for _, funder := range []uint32{2, 3} {
					n.ConfirmPayment(n.OpenPhone(funder), "funds", 0, largeAmount)
				}
				list.Key = "fix"
				late := must(payer.PrepareRetry("list", ""))
				switch method {
				case "prepared correction":
					late = must(prepareCorrection(payer, list))
					fallthrough
				case "retry":
					list.Outputs[1].Amount--
				case "other recipient":
					list.Outputs[1] = ledger.Output{Recipient: 3, Amount: 1}
				}
				payMissing(n, payer, list)
				_, err := payer.Pay(late)
				requireKind(t, err, KindRepeatedList)
			})
		})
	}
}

// The history is pruned in the order of the outcomes, so a list that stays open outlasts its correction.
func TestCorrectionDoesNotRepeatOneThatLeftTheHistoryBeforeItsList(t *testing.T) {
	t.Parallel()
	for _, unrelatedCount := range []int{0, 3} {
		t.Run(fmt.Sprint(unrelatedCount), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config, list := n.GetPhoneConfig(0), buildListOrder("lost", 1, 2)
				list.HasRandomKey = true
				lost := openSession(t, config, false)
				payUntilFinalOrHeld(n, lost, list)
				requireNoError(t, lost.Client.Close())

				config.Store, config.HistoryLimit, list.Key = new(client.MemoryStore), 3, "list"
				payer := openPruningSession(t, config)
				payUntilFinalOrHeld(n, payer, list)
				payAddedRow := func() {
					correction, err := prepareCorrection(payer, buildListOrder("fix", 1, 2, 3))
					if err == nil { // The user knows that the other copy has not paid this row.
						payUntilFinalOrHeld(n, payer, correction)
						waitForOutcome(n, payer, must(payer.Client.ResolveHeld(correction.Key, true)).Key)
					}
				}
				payAddedRow()
				payUnrelated(n, payer, unrelatedCount)
				payAddedRow()
				requireSpent(t, n, payer, 30)
			})
		})
	}
}

// The rejected row is paid without a retry, and its amount is corrected afterwards.
func TestCorrectionCountsARejectedRowThatWasPaidSeparately(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"retry", "single payment", "list"} {
		t.Run(method, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				const largeAmount = inprocess.OpeningBalance
				payer, list := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("list", 1, 2)
				list.Outputs[1].Amount = largeAmount
				payUntilFinalOrHeld(n, payer, list)
				for _, funder := range []uint32{2, 3} {
					n.ConfirmPayment(n.OpenPhone(funder), "funds", 0, largeAmount)
				}
				rest := Order{Key: "rest", Outputs: list.Outputs[1:], IsList: method == "list"}
				if method == "retry" {
					rest = must(payer.PrepareRetry("list", ""))
				}
				payUntilFinalOrHeld(n, payer, rest)
				list.Key, list.Outputs[1].Amount = "fix", largeAmount+1
				payMissing(n, payer, list)
				const expected = 2*largeAmount - 10
				if balance := n.QueryBalance(payer.Client.(*client.Client)); balance != expected {
					t.Errorf("the balance is %d, expected %d", balance, expected)
				}
			})
		})
	}
}

// The list is rejected for lack of money. One row is then paid alone, and the others as a second list.
func TestCorrectionCountsWhatFollowedAListThatPaidNothing(t *testing.T) {
	t.Parallel()
	for _, isSinglePaymentFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("single payment first ", isSinglePaymentFirst), func(t *testing.T) {
			inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
				payer, list := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("list", 1, 2, 3)
				n.ConfirmPayment(payer.Client.(*client.Client), "everything", 4, inprocess.OpeningBalance)
				payUntilFinalOrHeld(n, payer, list)
				n.ConfirmPayment(n.OpenPhone(4), "funds", 0, inprocess.OpeningBalance)
				first, second := buildListOrder("rest", 1, 2), Order{Key: "single", Outputs: list.Outputs[2:]}
				if isSinglePaymentFirst {
					first, second = second, first
				}
				payUntilFinalOrHeld(n, payer, first)
				payUntilFinalOrHeld(n, payer, second)
				list.Key = "fix"
				payMissing(n, payer, list)
				requireSpent(t, n, payer, 30)
			})
		})
	}
}

// Most of a list is rejected and then paid as a second list, which outlasts the first in the history.
func TestCorrectionDoesNotTakeTheRestOfAPrunedListForTheList(t *testing.T) {
	t.Parallel()
	for _, unrelatedCount := range []int{0, 2} {
		t.Run(fmt.Sprint(unrelatedCount), func(t *testing.T) {
			inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				config.HistoryLimit = 3
				payer := openPruningSession(t, config)
				n.ConfirmPayment(payer.Client.(*client.Client), "almost everything", 4, inprocess.OpeningBalance-10)
				payUntilFinalOrHeld(n, payer, buildListOrder("list", 1, 2, 3))
				n.ConfirmPayment(n.OpenPhone(4), "funds", 0, inprocess.OpeningBalance-10)
				payUntilFinalOrHeld(n, payer, buildListOrder("rest", 2, 3))
				payUnrelated(n, payer, unrelatedCount)
				payMissing(n, payer, buildListOrder("fix", 1, 2, 3))
				requireSpent(t, n, payer, 30)
			})
		})
	}
}

// The page keeps a prepared correction while an equal one is paid and leaves the history.
func TestPreparedCorrectionDoesNotOutlastTheHistory(t *testing.T) {
	t.Parallel()
	for _, unrelatedCount := range []int{0, 3} {
		t.Run(fmt.Sprint(unrelatedCount), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				config.HistoryLimit = 3
				payer := openPruningSession(t, config)
				payUntilFinalOrHeld(n, payer, buildListOrder("list", 1, 2))
				late := must(prepareCorrection(payer, buildListOrder("fix", 1, 2, 3)))
				payMissing(n, payer, buildListOrder("fix", 1, 2, 3, unknownAccount))
				payUnrelated(n, payer, unrelatedCount)
				if _, err := payer.Pay(late); err == nil {
					t.Error("the wallet took the earlier correction, expected an error")
				}
			})
		})
	}
}

// openBackupOfFirstList pays a list, backs the wallet up, calls useOriginal, and replaces the original by the backup.
func openBackupOfFirstList(t *testing.T, n *inprocess.Network, useOriginal func(*Session)) *Session {
	config := n.GetPhoneConfig(0)
	original := openSession(t, config, false)
	payUntilFinalOrHeld(n, original, buildListOrder("list", 1, 2))
	records := must(config.Store.Load())
	useOriginal(original)
	requireNoError(t, original.Client.Close())

	config.Store = new(client.MemoryStore)
	requireNoError(t, config.Store.Commit(records))
	return openSession(t, config, false)
}

// The backup knows only the first week, so its user confirms the second as a repeat of that one.
func TestBackupHoldsARepeatedListThatItsOriginalHasPaid(t *testing.T) {
	for _, isPaidByOriginal := range []bool{false, true} {
		t.Run(fmt.Sprint("paid by the original ", isPaidByOriginal), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				paySecondWeek := func(session *Session, key string) {
					list := buildListOrder(key, 1, 2)
					list.HasRandomKey, list.IsRepeat = true, true
					payUntilFinalOrHeld(n, session, list)
				}
				backup := openBackupOfFirstList(t, n, func(original *Session) {
					if isPaidByOriginal {
						paySecondWeek(original, "random-1")
					}
				})
				paySecondWeek(backup, "random-2")
				requireSpent(t, n, backup, 40)
			})
		})
	}
}

// The page offers a code for a correction of one row. The backup has already read the account.
func TestBackupSignsNoCodeForACorrectionThatItsOriginalHasPaid(t *testing.T) {
	t.Parallel()
	for _, isPaidByOriginal := range []bool{false, true} {
		t.Run(fmt.Sprint("paid by the original ", isPaidByOriginal), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				backup := openBackupOfFirstList(t, n, func(original *Session) {
					if isPaidByOriginal {
						payMissing(n, original, buildListOrder("fix", 1, 2, 3, unknownAccount))
					}
				})
				n.QueryBalance(backup.Client.(*client.Client))
				correction := must(prepareCorrection(backup, buildListOrder("fix", 1, 2, 3)))
				correction.IsCarried = true
				payment := must(backup.Pay(correction))
				if payment.Code != "" {
					waitForOutcome(n, backup, must(backup.SendDirectly(payment.Key)).Key)
				}
				requireSpent(t, n, backup, 30)
				if payment.Code != "" {
					return
				}
				if must(backup.Client.ResolveHeld(payment.Key, true)).Code != "" {
					t.Error("ResolveHeld gave a code for an account that the original has paid")
				}
				if must(backup.Client.PayAllHeld(payment.Key)).Code != "" {
					t.Error("PayAllHeld gave a code for an account that the original has paid since the list")
				}
			})
		})
	}
}

// The backup signs its code before any proof, at a sequence number that its original has used for that correction.
func TestBackupDoesNotRenewTheVoidCodeOfACorrection(t *testing.T) {
	t.Parallel()
	for _, isPaidByOriginal := range []bool{false, true} {
		for _, isSentDirectly := range []bool{false, true} {
			t.Run(fmt.Sprint("paid before ", isPaidByOriginal, ", direct ", isSentDirectly), func(t *testing.T) {
				inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
					carrier := openSeller(t, n, 0)
					backup := openBackupOfFirstList(t, n, func(original *Session) {
						if isPaidByOriginal {
							payMissing(n, original, buildListOrder("fix", 1, 2, 3, unknownAccount))
						}
					})
					correction := must(prepareCorrection(backup, buildListOrder("fix", 1, 2, 3)))
					correction.IsCarried = true
					payment := must(backup.Pay(correction))
					if isSentDirectly {
						must(backup.Client.SendDirectly(payment.Key))
						payUntilFinalOrHeld(n, backup, correction)
					}
					for !isSentDirectly && payment.Code != "" && !payment.Status.IsFinal() {
						payment = carryCode(n, carrier, backup, payment.Code)
					}
					requireSpent(t, n, backup, 30)
					status := must(backup.Client.GetPayment(payment.Key)).Status
					if isHeld := status == client.StatusHeld; isHeld != isPaidByOriginal {
						t.Errorf("the status is %s, expected held only after the original's payment", status)
					}
				})
			})
		}
	}
}

// carryCode returns the buyer's payment after the receipt of code.
func carryCode(n *inprocess.Network, carrier, buyer *Session, code string) client.Payment {
	id := must(carrier.Client.Carry(code)).ID
	n.WaitUntil("the outcome of the code", func() bool { return must(carrier.Client.GetCarried(id)).Status.IsFinal() })
	return *must(buyer.Scan(must(carrier.Client.GetCarried(id)).ReceiptCode)).Payment
}

// The command for the second week is interrupted and run again, so it draws another key.
func TestRepeatedCommandDoesNotConfirmItsOwnList(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		config := n.GetPhoneConfig(0)
		payer := openSession(t, config, false)
		buildRepeat := func(key string) Order {
			order := buildListOrder(key, 1, 2)
			order.MayBeRerun, order.IsRepeat = key != "chosen", true
			return order
		}
		payUntilFinalOrHeld(n, payer, buildListOrder("list", 1, 2))
		_, err := payer.Pay(buildRepeat("random-0"))
		requireKind(t, err, KindRepeatedList)
		requireNoError(t, payer.Client.Close())
		time.Sleep(repeatWindow) // The clock is simulated.
		payer = openSession(t, config, false)
		n.WaitUntil("the wallet has the network's time", func() bool { return payer.Client.GetHealth().Ready })
		key := must(payer.Pay(buildRepeat("random-1"))).Key
		for range 2 {
			_, err := payer.Pay(buildRepeat("random-2"))
			requireKind(t, err, KindRepeatedList)
			payUntilFinalOrHeld(n, payer, buildRepeat(key))
		}
		payUntilFinalOrHeld(n, payer, buildRepeat("chosen"))
		requireSpent(t, n, payer, 60)
		requireNoError(t, payer.Client.Close())
		time.Sleep(repeatWindow)
		_, err = openSession(t, config, true).Pay(buildRepeat("random-2")) // Only the phone's clock shows the hour.
		requireKind(t, err, KindRepeatedList)
	})
}

// The payout's rows stay payable by its other payers, so a correction from the wallet's own money would pay them twice.
func TestCorrectionKeepsThePayoutOfItsList(t *testing.T) {
	t.Parallel()
	for name, names := range map[string]struct{ list, retry, correction, expected string }{
		"control":        {},
		"named again":    {list: "week", correction: "week", expected: "week"},
		"renamed":        {list: "wek", correction: "week", expected: "week"},
		"omitted":        {list: "week", expected: "week"},
		"named by retry": {list: "wek", retry: "week", expected: "week"},
	} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payer, list := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("list", 1, unknownAccount)
				list.Payout = names.list
				payUntilFinalOrHeld(n, payer, list)
				if names.retry != "" {
					payUntilFinalOrHeld(n, payer, must(payer.PrepareRetry("list", names.retry)))
				}
				corrected := buildListOrder("fix", 1, 2)
				corrected.Payout = names.correction
				correction := must(prepareCorrection(payer, corrected))
				payUntilFinalOrHeld(n, payer, correction)
				if summary := waitForOutcome(n, payer, correction.Key); summary.PayoutName != names.expected {
					t.Errorf("the correction has the payout %q, expected %q", summary.PayoutName, names.expected)
				}
				if names.expected != "" {
					requireSpent(t, n, payer, 0)
				}
			})
		})
	}
}

// IsRepeat confirms the whole file as a new week. It does not confirm a row that was paid after the preparation.
func TestCorrectionDoesNotInheritTheConfirmationOfARepeat(t *testing.T) {
	t.Parallel()
	for _, isRepeat := range []bool{false, true} {
		t.Run(fmt.Sprint(isRepeat), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payer, corrected := openSession(t, n.GetPhoneConfig(0), false), buildListOrder("fix", 1, 2)
				payUntilFinalOrHeld(n, payer, buildListOrder("list", 1, unknownAccount))
				corrected.IsRepeat = isRepeat
				late := must(prepareCorrection(payer, corrected))
				payMissing(n, payer, buildListOrder("fix", 1, 2, 3))
				_, err := payer.Pay(late)
				requireKind(t, err, KindRepeatedList)
			})
		})
	}
}
