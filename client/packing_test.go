package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// buildShuffledList returns rows for different accounts in no order, with amounts from 1 to maxAmount.
func buildShuffledList(rowCount int, maxAmount uint64) []Output {
	random, rows := rand.New(rand.NewPCG(1, 2)), buildList(rowCount, 0)
	for index := range rows {
		rows[index].Amount = 1 + random.Uint64N(maxAmount)
	}
	random.Shuffle(rowCount, func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
	return rows
}

func (n *testNetwork) listExecutedRows(account uint32) (rows []ledger.Output) {
	for _, transaction := range n.ListExecuted(account) {
		rows = append(rows, transaction.Outputs...)
	}
	return rows
}

func TestListIsSortedOnlyIfTheKnownBalanceFundsEveryOpenPayment(t *testing.T) {
	for name, testCase := range map[string]struct {
		maxAmount, earlierAmount uint64
		isSorted                 bool
	}{
		"covered":                  {4000, 1, true},
		"too long":                 {16_000, 1, false},
		"after a larger payment":   {4000, phonenet.OpeningBalance * 3 / 4, false},
		"after a rejected payment": {4000, phonenet.OpeningBalance + 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone, list := n.connectPhone(0, lossless), buildShuffledList(250, testCase.maxAmount)
				n.Require(phone.RequestBalance())
				n.WaitUntil("the balance is proven", settleTimeout, func() bool { return phone.GetBalance().Known })
				time.Sleep(2 * slotLength)
				phone.pay("earlier", newOutput(1, testCase.earlierAmount))
				phone.pay("list", list...)
				payment, _ := phone.waitForStatus("list", StatusConfirmed, recoveryTimeout)
				executed, expected := n.listExecutedRows(0)[1:], convertOutputs(list)
				if testCase.isSorted {
					ledger.SortOutputs(expected)
				}
				// Once a rejection is known, the balance may cover the remaining rows.
				if testCase.earlierAmount > phonenet.OpeningBalance {
					executed, expected = executed[:80], expected[:80]
				}
				if !slices.Equal(executed, expected) || payment.Rows[0].Status != StatusConfirmed {
					n.t.Errorf("the rows executed as %v, expected %v", executed, expected)
				}
			})
		})
	}
}

func TestPayoutLeavesWithoutItsAmounts(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		list, id := buildShuffledList(280, 4000), ledger.DerivePayoutID("week 1")
		n.ApprovePayout(id, 1, convertOutputs(list))
		phone := n.connectPhone(1, lossless)
		payment := phone.settle((*Client).Pay, Order{Key: "mine", Outputs: list[:250], PayoutID: id[:], IsRepeat: true})
		n.expectRows(payment, slices.Repeat([]string{"confirmed"}, 250)...)
		if count := len(n.ListExecuted(1)); count != 2 {
			n.t.Errorf("250 rows took %d transactions, expected 2", count)
		}
		files, err := phone.ExportReceipts("mine")
		n.Require(err)
		if receipt, err := n.network.VerifyReceipt(files[0]); err != nil || !slices.Contains(list, receipt.Rows[0].Output) {
			n.t.Errorf("the receipt is %+v, with the error %v", receipt, err)
		}
	})
}

func TestPayoutThatDiffersFromItsApprovalGetsAnOutcomeForEachRow(t *testing.T) {
	for _, reopens := range []bool{false, true} {
		t.Run(fmt.Sprint("reopens ", reopens), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				list, id := buildShuffledList(250, 4000), ledger.DerivePayoutID("week 1")
				n.ApprovePayout(id, 0, convertOutputs(list[1:]))
				list[7].Amount++
				phone := n.connectPhone(0, lossless)
				_, err := phone.Pay(Order{Key: "mine", Outputs: list, PayoutID: id[:], IsRepeat: true})
				if n.Require(err); reopens {
					phone.reopenUntil("the list is final", 30, func() bool { return phone.hasStatus("mine", StatusConfirmed) })
					phone.start()
				}
				payment, _ := phone.waitForStatus("mine", StatusConfirmed, recoveryTimeout)
				credits := n.countCredits()
				for index, row := range convertOutputs(list) {
					isApproved := index != 0 && index != 7
					if shown := payment.Rows[index]; isApproved != (shown.Status == StatusConfirmed) || isApproved != (credits[row] == 1) ||
						!isApproved && shown.Reason != ReasonNotApproved {
						n.t.Errorf("row %d is %+v, and was credited %d times", index, shown, credits[row])
					}
				}
			})
		})
	}
}

// The first list has every second row, so the outcomes of the second have no runs.
func TestPayoutWithAlternatingOutcomesPaysEachRowOnce(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		list, id := buildShuffledList(250, 4000), ledger.DerivePayoutID("week 1")
		n.ApprovePayout(id, 0, convertOutputs(list))
		isShared := func(row Output) bool { return row.Recipient.GetIndex()%2 == 0 }
		phone := n.connectPhone(0, lossless)
		shared := slices.DeleteFunc(slices.Clone(list), func(row Output) bool { return !isShared(row) })
		phone.settle((*Client).Pay, Order{Key: "first", Outputs: shared, PayoutID: id[:], IsRepeat: true})
		payment := phone.settle((*Client).Pay, Order{Key: "second", Outputs: list, PayoutID: id[:], IsRepeat: true})
		credits := n.countCredits()
		for index, row := range payment.Rows {
			if (row.Reason == ReasonAlreadyPaidInPayout) != isShared(row.Output) || credits[convertOutputs(list)[index]] != 1 {
				t.Errorf("row %d is %+v, and was credited %d times", index, row, credits[convertOutputs(list)[index]])
			}
		}
	})
}

// With its amounts such a transaction exceeds a request, and the wallet must still read it as its latest list.
func TestRestoredWorkerFinishesAPayoutThatLeftWithoutItsAmounts(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		list, id := buildShuffledList(250, 1<<12), ledger.DerivePayoutID("week 1")
		n.ApprovePayout(id, 0, convertOutputs(list))
		lost, order := n.connectPhone(0, lossless), Order{Key: "mine", Outputs: list[:128], PayoutID: id[:], IsRepeat: true}
		lost.settle((*Client).Pay, order)
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0)
		order.Outputs, order.IsRepeat = list, false
		n.expectRows(phone.settle((*Client).Pay, order), slices.Concat(slices.Repeat([]string{"confirmed/already_paid"}, 128), slices.Repeat([]string{"confirmed"}, 122))...)
	})
}

func TestOnlyABusyOnlineWalletDrawsKeysInSeries(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		countSeriesKeys := func(phone *testPhone, period time.Duration) (count int) {
			for range 10 {
				if time.Sleep(period); len(phone.NewKey()) > 26 {
					count++
				}
			}
			return count
		}
		phone := n.connectPhone(0, lossless)
		counts := []int{countSeriesKeys(n.openOfflinePhone(1), 0), countSeriesKeys(phone, 3*time.Second), countSeriesKeys(n.connectPhone(2, lossless), 0)}
		if expected := []int{0, 0, 6}; !slices.Equal(counts, expected) {
			n.t.Errorf("an offline, a quiet and a busy wallet continued a series %v times, expected %v", counts, expected)
		}
	})
}

func TestSeriesFitsOnePacketAndIsRecognisedAfterARestore(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.connectPhone(0, lossless), buildShuffledList(45, 1000)
		n.AdvanceToOffset(time.Second)
		var keys []string
		for _, row := range rows {
			keys = append(keys, phone.NewKey())
			phone.pay(keys[len(keys)-1], row)
		}
		phone.waitForStatus(keys[44], StatusConfirmed, settleTimeout)
		if count := len(n.ListExecuted(0)); count != 1 {
			n.t.Errorf("45 payments took %d transactions, expected 1", count)
		}
		n.Require(phone.Close())
		n.restoreFromPhrase(0).settle((*Client).Pay, Order{Key: keys[30], Outputs: rows[30:31]})
		n.ExpectSpent(0, ledger.SumOutputs(convertOutputs(rows)))
	})
}
