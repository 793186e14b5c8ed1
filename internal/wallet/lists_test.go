package wallet

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// testPayer is the wallet of account 0, with a history of 2 payments.
type testPayer struct {
	*Session
	t       *testing.T
	network *phonenet.Network
	config  client.Config
}

func runPayer(t *testing.T, test func(*testing.T, *testPayer)) {
	phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
		config := buildPhoneConfig(n, 0)
		config.HistoryLimit = 2
		test(t, &testPayer{openSession(t, config, false), t, n, config})
	})
}

// payOrder returns the key of order once that is final or held.
func (p *testPayer) payOrder(order Order) string {
	key := must(p.Pay(order)).Key
	p.network.WaitUntil("the outcome of "+key, 10*time.Minute, func() bool { return !isInProgress(must(p.Client.GetPayment(key))) })
	return key
}

func (p *testPayer) payPurchases(count int) {
	for range count {
		p.payOrder(Order{Key: time.Now().String(), Outputs: []ledger.Output{{Recipient: unknownAccount + 1, Amount: 1}}})
	}
}

func (p *testPayer) restartAfter(duration time.Duration) {
	requireNoError(p.t, p.Close())
	time.Sleep(duration)
	p.Session = openSession(p.t, p.config, false)
	p.network.WaitUntil("the wallet is ready", time.Minute, func() bool { return p.Client.GetHealth().Ready })
}

// payCancelledList enters the list "list", and cancels it in time.
func (p *testPayer) payCancelledList(recipients ...uint32) {
	must(p.Pay(buildListOrder("list", recipients...)))
	must(p.Cancel("list"))
	p.payOrder(buildListOrder("list", recipients...))
}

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

func TestRetrySkipsACorrectedRow(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payCancelledList(1, 2, 9)
		staleRetry := must(p.PrepareRetry("list", ""))
		p.payOrder(must(p.PrepareRowCorrection("list", 2, ledger.Output{Recipient: 3, Amount: 10})))
		staleRetry.IsRepeat = true
		_, err := p.Pay(staleRetry)
		requireError(t, err, "in the meantime")
		p.restartAfter(2 * repeatWindow)
		_, err = p.PrepareRowCorrection("list", 2, ledger.Output{Recipient: 4, Amount: 10})
		requireKind(t, err, KindNothingToRetry)
		for range 2 {
			p.payOrder(must(p.PrepareRowCorrection("list", 2, ledger.Output{Recipient: 3, Amount: 10})))
			p.payOrder(must(p.PrepareRetry("list", "")))
		}
		_, err = prepareCorrection(p.Session, buildListOrder("old file", 1, 2, 9))
		requireKind(t, err, KindUndecidedRows)
		p.expectPaid(1, 2, 3)
	})
}

func TestRetrySkipsTheRowsThatACorrectedFileHasRemoved(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payCancelledList(1, 8, 9)
		p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2))))
		_, err := p.PrepareRetry("list", "")
		requireKind(t, err, KindNothingToRetry)
		p.expectPaid(1, 2)
	})
}

func TestCorrectedFileOfALaterWeekPaysItsRow(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		for index, order := range []Order{buildListOrder("week-1", 1, 2, 3), buildListOrder("week-2", 1, 2, 3), buildListOrder("list", 1, 2, unknownAccount)} {
			order.IsRepeat = index > 0
			p.payOrder(order)
		}
		fixed := buildListOrder("fix", 1, 2, 3)
		if repeat := p.FindRepeat(fixed); repeat.List.Key != "list" || repeat.ListRowCount != 2 {
			t.Errorf("the repeat is %+v, expected 2 paid rows of the latest list", repeat)
		}
		p.payOrder(must(prepareCorrection(p.Session, fixed)))
		_, err := prepareCorrection(p.Session, fixed)
		requireError(t, err, "every row")
		p.expectPaid(1, 1, 1, 2, 2, 2, 3, 3, 3)
	})
}

func TestListWithAPayoutCountsRowsThatOwnMoneyPaidAtAnotherAmount(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, 2))
		fixed := buildListOrder("fix", 2, 3)
		fixed.Outputs[0].Amount, fixed.Payout = 11, "week"
		_, err := p.Pay(fixed)
		requireKind(t, err, KindRepeatedList)
		fixed.Corrects = "list"
		if order, undecided, err := p.PrepareCorrection(fixed); err != nil || len(order.Outputs) != 1 || len(undecided) != 1 {
			t.Errorf("the correction pays %v and leaves %v, with error %v; expected one row each", order.Outputs, undecided, err)
		}
	})
}

func TestCorrectionKeepsThePayoutOfASecondRetry(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", unknownAccount, unknownAccount+1))
		p.payOrder(must(p.PrepareRetry(p.payOrder(must(p.PrepareRetry("list", ""))), "week")))
		if order := must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2))); order.Payout != "week" {
			t.Errorf("the correction has the payout %q, expected that of the second retry", order.Payout)
		}
	})
}

// Earlier versions stored no link, and only derived an amendment's key from its list's.
func TestAmendmentsWithoutALinkBelongToTheirList(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		for _, order := range []Order{
			buildListOrder("list", 1, unknownAccount), buildListOrder(GetRetryKey("list"), unknownAccount),
			buildListOrder(deriveKey(deriveKey(correctionKeyPrefix, "list"), "source"), 2),
		} {
			must(p.Client.Pay(client.Order{Key: order.Key, Outputs: order.convert().Outputs}))
			p.payOrder(order)
		}
		_, err := p.PrepareRetry(GetRetryKey("list"), "")
		requireKind(t, err, KindNothingToRetry)
		p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2, 3))))
		p.expectPaid(1, 2, 3)
	})
}

func TestListWhoseIDResemblesARetryCanBeCorrected(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		fixed := buildListOrder("fix", 1, 2)
		fixed.Corrects = p.payOrder(buildListOrder("retry-march", 1, unknownAccount))
		order, _, err := p.PrepareCorrection(fixed)
		requireNoError(t, err)
		p.payOrder(order)
		p.expectPaid(1, 2)
	})
}

func TestRerunOfMoreCommandsThanTheHistoryHoldsPaysNothing(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		buildOrder := func(run string, account uint32) Order {
			return Order{Key: fmt.Sprint(run, account), Outputs: []ledger.Output{{Recipient: 1 + account, Amount: 10}}, HasRandomKey: true}
		}
		for account := range uint32(5) {
			p.payOrder(buildOrder("first", account))
		}
		p.restartAfter(repeatWindow / 2)
		p.payPurchases(1)
		for account := range uint32(5) {
			_, err := p.Pay(buildOrder("second", account))
			requireKind(t, err, KindRepeatedPayment)
		}
		p.restartAfter(repeatWindow)
		p.payPurchases(1)
		if shown, kept := len(p.Client.ListPayments()), len(p.Client.ListRetainedPayments()); shown != 2 || kept != 2 {
			t.Errorf("after an hour the wallet shows %d payments and keeps %d, expected 2", shown, kept)
		}
	})
}

func TestListOutlastsLaterPurchases(t *testing.T) {
	for _, recipients := range [][]uint32{{1}, {1, 2, unknownAccount}} {
		t.Run(fmt.Sprint(recipients), func(t *testing.T) {
			runPayer(t, func(t *testing.T, p *testPayer) {
				p.payOrder(buildListOrder("list", recipients...))
				p.payPurchases(2)
				p.restartAfter(2 * repeatWindow)
				p.payPurchases(2)
				_, err := p.Pay(buildListOrder("changed", 1, 3))
				requireKind(t, err, KindRepeatedList)
				// A purchase that is gone may have paid the added account.
				_, err = prepareCorrection(p.Session, buildListOrder("changed", 1, 3))
				requireError(t, err, "left the wallet's history")
				if _, err = p.PrepareRetry("list", ""); len(recipients) > 1 {
					requireError(t, err, "left the wallet's history")
				}
			})
		})
	}
}

// pruneLists makes the wallet drop every earlier payment.
func (p *testPayer) pruneLists() {
	p.restartAfter(2 * repeatWindow)
	p.payOrder(buildListOrder("later-1", 21, 22))
	p.payOrder(buildListOrder("later-2", 23, 24))
}

func TestPrunedKeyKeepsItsOutcome(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		orders := map[string]Order{
			"was made before":        buildListOrder("paid", 1, 2),
			"moved no money":         buildListOrder("rejected", unknownAccount),
			"cannot show which rows": buildListOrder("partly paid", 3, unknownAccount),
		}
		for _, order := range orders {
			p.payOrder(order)
		}
		p.pruneLists()
		p.restartAfter(0)
		for expected, order := range orders {
			_, err := p.Pay(order)
			requireKind(t, err, GetErrorKind(client.ErrAlreadyFinal))
			requireError(t, errors.New(FormatError(err)), expected)
		}
		_, err := p.Pay(buildListOrder("paid", 5))
		requireKind(t, err, GetErrorKind(client.ErrKeyReused))
		_, err = p.Pay(buildListOrder("other", 2, 1))
		requireKind(t, err, KindRepeatedList)
	})
}

// The original's correction is no longer among the account's last 64 transactions.
func TestBackupHoldsACorrectionThatItsOriginalPaidLongAgo(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, unknownAccount))
		records := must(p.config.Store.Load())
		p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2, 3))))
		p.config.Store = new(client.MemoryStore)
		requireNoError(t, p.config.Store.Commit(records))
		p.restartAfter(0)
		p.payPurchases(ledger.WindowSize + 1)
		p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2))))
		p.expectPaid(1, 2, 3)
	})
}

func TestRowThatItsPayoutPaidAtAnotherAmountIsNeitherPaidNorUnpaid(t *testing.T) {
	row := client.Row{Status: client.StatusRejected, Reason: client.ReasonPaidOtherAmount}
	summary := Snapshot{}.Summarize(client.Payment{Status: row.Status, Rows: []client.Row{row}})
	if summary.IsSettled || summary.UnpaidCount > 0 || summary.Tone != ToneWarning || (Snapshot{}).DescribeRow(row).Tone != ToneWarning {
		t.Errorf("the summary is %+v, expected a warning without a row to retry", summary)
	}
}

func TestCorrectionWaitsForACancellation(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		must(p.Pay(buildListOrder("list", 1, 9)))
		must(p.Cancel("list"))
		_, err := prepareCorrection(p.Session, buildListOrder("fix", 1, 2))
		requireError(t, err, "once the list has its outcome")
	})
}

func TestCorrectionOfAnOpenListKeepsTheDroppedRowFromARetry(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		list := buildListOrder("list", 1, unknownAccount)
		must(p.Pay(list))
		p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2))))
		_, err := p.PrepareRetry(p.payOrder(list), "")
		requireError(t, err, "replaced or removed")
	})
}

func TestFileThatOnlyRemovesARowKeepsItFromARetry(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, unknownAccount))
		staleRetry := must(p.PrepareRetry("list", ""))
		_, err := prepareCorrection(p.Session, buildListOrder("fix", 1))
		requireError(t, err, "every row")
		p.restartAfter(0)
		_, err = p.Pay(staleRetry)
		requireError(t, err, "in the meantime")
		_, err = p.PrepareRetry("list", "")
		requireKind(t, err, KindNothingToRetry)
	})
}

func TestRestoredWalletHoldsTheCorrectionOfAListThatItEnteredAgain(t *testing.T) {
	runPayer(t, func(_ *testing.T, p *testPayer) {
		list, fixed := buildListOrder("list", 1, unknownAccount), buildListOrder("fix", 1, 2, 3)
		p.payOrder(list)
		p.payOrder(must(prepareCorrection(p.Session, fixed)))
		p.config.Store = new(client.MemoryStore)
		p.restartAfter(0)
		p.payPurchases(ledger.WindowSize + 1)
		p.payOrder(list)
		p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", 1, 2))))
		p.expectPaid(1, 2, 3)
	})
}

// The page offers to pay only the missing rows of a retry if one of its accounts has got money since.
func TestNarrowedRetryRemovesNoOtherRowOfItsList(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payCancelledList(1, 2, 9)
		correction := p.payOrder(must(p.PrepareRowCorrection("list", 2, ledger.Output{Recipient: unknownAccount, Amount: 10})))
		p.payOrder(Order{Key: "single", Outputs: []ledger.Output{{Recipient: 1, Amount: 10}}})
		narrowed, _, err := p.PrepareCorrection(must(p.PrepareRetry("list", "")))
		requireNoError(t, err)
		p.payOrder(narrowed)
		p.payOrder(must(p.PrepareRowCorrection(correction, 0, ledger.Output{Recipient: 3, Amount: 10})))
		p.expectPaid(1, 2, 3)
	})
}
