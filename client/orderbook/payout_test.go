package orderbook

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestPayoutDecidesARowWithAnotherAmount(t *testing.T) {
	for _, outcome := range []ledger.Outcome{ledger.OutcomeConfirmed, ledger.OutcomeAlreadyPaid, ledger.OutcomePaidOtherAmount} {
		book := New(Config{})
		previous := &Order{IsList: true, PayoutID: []byte{1}, Rows: NewRows([]ledger.Output{{Recipient: 1, Amount: 57}})}
		previous.Rows[0].setOutcome(outcome)
		order := &Order{Number: 1, Key: "week", Rows: NewRows([]ledger.Output{{Recipient: 1, Amount: 75}})}
		if book.PrepareLaterAttempt(order, previous, true); order.Rows[0].Status != StatusQueued {
			t.Fatalf("after %q the corrected row is %+v, expected it to be sent", outcome, order.Rows[0])
		}
		book.AddOrder(order)
		order.Rows[0].setOutcome(ledger.OutcomeConfirmed)
		book.TakeChanges()
		if len(order.Rows) > 1 && !order.Rows[1].IsReversed {
			t.Errorf("after %q the rows are %+v, expected the earlier amount not to count as paid", outcome, order.Rows)
		}
	}
}
