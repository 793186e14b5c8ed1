package wallet

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (p *testPayer) requireRepeat(t *testing.T, order Order, expectedRowCount int) {
	t.Helper()
	if repeat := p.FindRepeat(order); repeat == nil || repeat.RowCount != expectedRowCount {
		t.Fatalf("the repeat is %+v, expected one of %d rows", repeat, expectedRowCount)
	}
	_, err := p.Pay(order)
	requireKind(t, err, KindRepeatedList)
}

func TestChangedFileIsARepeatOnceItsListIsPruned(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, 2))
		p.pruneLists()
		p.requireRepeat(t, buildListOrder("changed", 1, 2, 3), 2)
	})
}

func TestNewListRepeatsASinglePaymentOfAnotherAmount(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(Order{Key: "row", Outputs: []ledger.Output{{Recipient: 1, Amount: 9}}})
		p.requireRepeat(t, buildListOrder("list", 1, 2), 1)
	})
}

// A correction treats an earlier list alike whether the wallet still has it or only its accounts.
func TestCorrectionCountsTheAccountsOfAPrunedList(t *testing.T) {
	for name, test := range map[string]struct{ list, corrected, expectedPaid []uint32 }{
		"added account":           {[]uint32{3, 4}, []uint32{3, 4, 1, 5}, []uint32{1, 2, 3, 4, 5}},
		"replaced row":            {[]uint32{3, unknownAccount}, []uint32{3, 1, 5}, []uint32{1, 2, 3, 5}},
		"replaced row, next week": {[]uint32{2, unknownAccount}, []uint32{2, 1}, []uint32{1, 1, 2, 2}},
	} {
		for _, isPruned := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", pruned ", isPruned), func(t *testing.T) {
				runPayer(t, func(t *testing.T, p *testPayer) {
					p.payOrder(buildListOrder("earlier", 1, 2))
					if p.restartAfter(2 * repeatWindow); isPruned {
						p.payOrder(buildListOrder("unrelated", unknownAccount+1, unknownAccount+2))
					}
					list := buildListOrder("list", test.list...)
					list.IsRepeat = true
					p.payOrder(list)
					if _, err := p.Client.GetPayment("earlier"); (err != nil) != isPruned {
						t.Fatalf("GetPayment of the earlier list gave %v, expected an error only if it is pruned", err)
					}
					p.payOrder(must(prepareCorrection(p.Session, buildListOrder("fix", test.corrected...))))
					p.expectPaid(test.expectedPaid...)
				})
			})
		}
	}
}

func TestRetriedPaymentIsNotReportedAsUnpaid(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payCancelledList(1, 2)
		retryKey := p.payOrder(must(p.PrepareRetry("list", "")))
		reply := must(p.executeCommand(Command{Action: ActionGetPayment, Key: "list"}))
		if detail := reply.SummarizePayment().Detail; !strings.Contains(detail, retryKey) {
			t.Errorf("the status is %q, expected it to name %s", detail, retryKey)
		}
		p.pruneLists()
		if _, err := p.Pay(buildListOrder("list", 1, 2)); !errors.Is(err, client.ErrAlreadyFinal) || errors.Is(err, client.ErrUnpaidEarlier) {
			t.Errorf("the pruned key gave %v, expected ErrAlreadyFinal without ErrUnpaidEarlier", err)
		}
	})
}
