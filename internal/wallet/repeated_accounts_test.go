package wallet

import (
	"testing"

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
