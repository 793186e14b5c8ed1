package wallet

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (p *testPayer) checkRepeatIsFound(order Order) error {
	if p.FindRepeat(order) == nil {
		return errors.New("the wallet takes a list with a paid account for a new one")
	}
	return nil
}

func TestKnownIssueChangedFileIsNewOnceItsListIsPruned(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("list", 1, 2))
		p.pruneLists()
		knownissue.ExpectFailure(t, p.checkRepeatIsFound(buildListOrder("changed", 1, 2, 3)))
	})
}

func TestKnownIssueNewListIgnoresASinglePaymentOfAnotherAmount(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(Order{Key: "row", Outputs: []ledger.Output{{Recipient: 1, Amount: 9}}})
		knownissue.ExpectFailure(t, p.checkRepeatIsFound(buildListOrder("list", 1, 2)))
	})
}
