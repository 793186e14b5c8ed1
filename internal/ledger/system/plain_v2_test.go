package system

import (
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

var format2Protocol = &chain.Protocol{Format: chain.Format2}

// closePaidPayout returns the state after payer has paid amount 1 to one account of each of pageCount pages, in a payout that is then closed.
func closePaidPayout(parent *State, payer uint32, pageCount int) *State {
	// The IDs descend, so that their order is not that of the closures.
	contents := &ledger.UnsignedTransaction{Payout: ledger.PayoutID{^byte(payer >> 8), ^byte(payer)}, Payers: []uint32{payer}}
	for index := range pageCount {
		contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: uint32(index * payoutPageSize), Amount: 1})
	}
	editor := parent.NewEditor(format2Protocol, 1, 0)
	editor.ApprovePayout(contents, ledger.MaxAccounts)
	editor.MarkPaid(contents.Payout, contents.Outputs[0])
	editor.ClosePayout(contents.Payout, nil)
	editor.AddRecord(Record{})
	return editor.Finish(Supply{})
}

func TestRowsOfClosedPayoutsAreBoundedAndNoListIsPaidAgain(t *testing.T) {
	for name, test := range map[string]struct{ retainedCount, pageCount int }{
		"payout limit": {maxRetainedPayouts, 1},
		"page limit":   {4, maxRetainedPages / 4},
	} {
		t.Run(name, func(t *testing.T) {
			const evictedCount = 2
			state, payoutCount := NewState(&chain.Roles{}), uint32(test.retainedCount+evictedCount)
			for payer := range payoutCount - 1 {
				state = closePaidPayout(state, payer, test.pageCount)
			}
			restored, reader := NewState(&chain.Roles{}), wire.NewReader(state.AppendTo(nil, chain.Format2))
			if restored.ReadFrom(reader, chain.Format2); reader.Finish() != nil {
				t.Fatal(reader.Err())
			}
			restored.Restore(chain.Format2, Supply{}, nil, make([]Record, payoutCount-1))
			state = closePaidPayout(state, payoutCount-1, test.pageCount)
			if closePaidPayout(restored, payoutCount-1, test.pageCount).Root != state.Root {
				t.Error("a state from a snapshot evicts other rows")
			}
			editor, pageCount := state.NewEditor(format2Protocol, 1, 0), 0
			for _, payout := range state.Payouts {
				pageCount += len(payout.pages)
			}
			if expected := test.retainedCount * test.pageCount; pageCount != expected {
				t.Errorf("the state has %d pages, expected %d", pageCount, expected)
			}
			for payer := range payoutCount {
				expected := ledger.OutcomeNeedsPayout
				if payer < evictedCount {
					expected = ledger.OutcomeListNeedsPayout
				}
				if outcome := editor.CheckPlainRow(payer, ledger.Output{Amount: 1}, 2); outcome != expected {
					t.Errorf("the list of payer %d has the outcome %q, expected %q", payer, outcome, expected)
				}
				if outcome := editor.CheckPlainRow(payer, ledger.Output{Amount: 2}, 1); outcome != ledger.OutcomeConfirmed {
					t.Errorf("another payment of payer %d has the outcome %q", payer, outcome)
				}
			}
		})
	}
}
