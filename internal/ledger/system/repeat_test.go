package system

import (
	"errors"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestSimilarNames(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"2027-w02", "2027-w2"}: true, {"2027-w2", "2027 W 002"}: true, {"2027-w02", "2027–W02"}: true,
		{"2027/1/8", "2027-01-08"}: true, {"Nord 2027.01", "nord2027-1"}: true, {"أسبوع ٢", "أسبوع 02"}: true,
		{"week 0", "week0"}: true, {"2027-w02", "2027-w03"}: false, {"2027-w02", "2027-w20"}: false,
		{"2027-1-12", "2027-11-2"}: false, {"w12", "w1-2"}: false, {"week 2", "week 2 b"}: false,
		{"север 1", "юг 1"}: false, {"w10", "w1"}: false,
	} {
		if actual := BuildNameKey(names[0]) == BuildNameKey(names[1]); actual != expected {
			t.Errorf("%q gave %t, expected %t", names, actual, expected)
		}
	}
}

func TestEarliestPayoutLosesItsKeptRowsBeyondTheLimit(t *testing.T) {
	state := NewState(&chain.Roles{})
	for index, keptCount := range []int{2, maxKeptRowsV4 - 2, 0} {
		payout := NewCandidate("", nil)
		payout.Payers, payout.ApprovalNumber, payout.keptRows = []uint32{0}, uint64(index+1), buildKeptRows(0, keptCount, 1)
		state.Payouts[ledger.PayoutID{byte(index)}] = payout
	}
	editor := state.NewEditor(&chain.Protocol{Format: chain.Format4}, 1, 0)
	editor.editPayout(ledger.PayoutID{2}).setRow(1, PayoutRow{Amount: 5, Paid: true})
	editor.keepPaidRows(ledger.PayoutID{2}, editor.next.newApprovalOrder(nil))
	for index, expected := range []int{0, maxKeptRowsV4 - 2, 1} {
		if actual := editor.GetPayout(ledger.PayoutID{byte(index)}).keptRows.count; actual != expected {
			t.Errorf("payout index %d keeps %d rows, expected %d", index, actual, expected)
		}
	}
}

func TestKnownIssueRowsBeyondTheKeptLimitAreForgotten(t *testing.T) {
	state, row := NewState(&chain.Roles{}), ledger.Output{Recipient: 1, Amount: 5}
	for index, kept := range []keptRows{buildKeptRows(row.Recipient, 1, row.Amount), buildKeptRows(0, maxKeptRowsV4-1, 1), {}} {
		payout := NewCandidate("", nil)
		payout.Payers, payout.ApprovalNumber, payout.keptRows = []uint32{0}, uint64(index+1), kept
		state.Payouts[ledger.PayoutID{byte(index)}] = payout
	}
	isRecognised := func(state *State) bool {
		repeats := state.FindRepeats(ledger.PayoutID{9}, NewCandidate("final", []ledger.Output{row}), Acknowledgement{}, nil)
		return slices.ContainsFunc(repeats, func(repeat Repeat) bool { return repeat.NeedsName })
	}
	if !isRecognised(state) {
		t.Fatal("the row is not recognised at maxKeptRowsV4")
	}
	editor := state.NewEditor(&chain.Protocol{Format: chain.Format4}, 1, 0)
	editor.editPayout(ledger.PayoutID{2}).setRow(2, PayoutRow{Amount: 5, Paid: true})
	editor.keepPaidRows(ledger.PayoutID{2}, editor.next.newApprovalOrder(nil))
	var violation error
	if !isRecognised(editor.Finish(Supply{})) {
		violation = errors.New("the oldest paid row can be approved again without --repeats")
	}
	knownissue.ExpectFailure(t, violation)
}
