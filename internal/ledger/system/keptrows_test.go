package system

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// buildKeptRows returns count equal rows of consecutive accounts, as packRows would.
func buildKeptRows(first uint32, count int, amount uint64) keptRows {
	if count == 0 {
		return keptRows{}
	}
	kept := packRows(slices.Values([]ledger.Output{{Recipient: first, Amount: amount}}))
	return keptRows{append(kept.packed, make([]byte, count-1)...), count}
}

func TestKeptRowsSurviveBothEncodings(t *testing.T) {
	var rows []ledger.Output
	random := rand.New(rand.NewPCG(1, 2))
	for recipient := uint32(0); recipient < ledger.MaxAccounts; recipient += 1 + random.Uint32N(3)/2*random.Uint32N(5000) {
		rows = append(rows, ledger.Output{Recipient: recipient, Amount: ledger.MaxAmount / (1 + random.Uint64N(300))})
	}
	kept := packRows(slices.Values(rows))
	fromList, listError := wire.Decode(kept.appendList(nil), readKeptList)
	fromPacked, packedError := wire.Decode(wire.AppendSized(nil, kept.packed), readPackedRows)
	if listError != nil || packedError != nil || !bytes.Equal(fromList.packed, kept.packed) || !slices.Equal(slices.Collect(fromPacked.listRows), rows) {
		t.Errorf("the decoded rows differ, or the errors are %v and %v", listError, packedError)
	}
}

func TestOtherBytesForKeptRowsAreRefused(t *testing.T) {
	for name, packed := range map[string][]byte{
		"unknown number": {2}, "missing amount": {0}, "empty gap": {1, 0, 5}, "repeated amount": {0, 5, 2, 5},
		"recipient beyond the accounts": appendUvarints(nil, 1, ledger.MaxAccounts, 5),
	} {
		if _, err := wire.Decode(wire.AppendSized(nil, packed), readPackedRows); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, err := wire.Decode([]byte{2, 7, 5, 7, 5}, readKeptList); err == nil {
		t.Error("a list with a repeated recipient is accepted")
	}
}

func TestWeeklyPayoutsToANationKeepTheirRowsForMonths(t *testing.T) {
	const householdCount, keptWeekCount = 1_500_000, 22
	state := NewState(&chain.Roles{})
	for week := range keptWeekCount + 2 {
		payout := NewCandidate("", nil)
		if payout.Payers, payout.ApprovalNumber = []uint32{0}, uint64(week+1); week <= keptWeekCount {
			payout.keptRows = buildKeptRows(0, householdCount, uint64(1000+week))
		}
		state.Payouts[ledger.PayoutID{byte(week)}] = payout
	}
	editor, last := state.NewEditor(&chain.Protocol{Format: chain.Format5}, 1, 0), ledger.PayoutID{keptWeekCount + 1}
	editor.editPayout(last).setRow(1, PayoutRow{Amount: 5, Paid: true})
	editor.keepPaidRows(last, editor.next.newApprovalOrder(nil))
	for week := range byte(keptWeekCount + 1) {
		if count := editor.GetPayout(ledger.PayoutID{week}).keptRows.count; (count == householdCount) != (week > 0) {
			t.Errorf("week %d keeps %d rows, expected all in the latest %d weeks only", week, count, keptWeekCount)
		}
	}
	candidate := NewCandidate("again", []ledger.Output{{Recipient: householdCount - 1, Amount: 1001}})
	if equalCount, _, _ := editor.GetPayout(ledger.PayoutID{1}).CountEqualRows(candidate); equalCount != 1 {
		t.Error("a row of the earliest kept week is not recognised")
	}
}

// BenchmarkCloseNationalPayout closes one more weekly payout to 1.5 million accounts, after a year of them.
func BenchmarkCloseNationalPayout(b *testing.B) {
	state, random := NewState(&chain.Roles{}), rand.New(rand.NewPCG(1, 2))
	for week := 0; week < 52 || b.Loop(); week++ {
		if week >= 52 {
			b.StopTimer()
		}
		editor, id := state.NewEditor(&chain.Protocol{Format: chain.Format5}, uint64(week+1), 0), ledger.PayoutID{byte(week), byte(week >> 8)}
		payout := editor.editPayout(id)
		if payout.Payers, payout.ApprovalNumber, payout.approvalHeight = []uint32{0}, uint64(week+1), uint64(week+1); week > 0 {
			payout.repeatedIDs = []ledger.PayoutID{{byte(week - 1), byte((week - 1) >> 8)}}
		}
		for recipient := range uint32(1_500_000) {
			payout.setRow(recipient, PayoutRow{Amount: uint64(10_007+week) * (1 + random.Uint64N(12)), Paid: true})
		}
		editor.AddRecord(Record{Height: uint64(week + 1)})
		editor = editor.Finish(Supply{}).NewEditor(editor.protocol, editor.height, 0)
		b.StartTimer()
		editor.ClosePayout(id, nil)
		state = editor.Finish(Supply{})
	}
	rowCount := 0
	for _, payout := range state.Payouts {
		rowCount += payout.keptRows.count
	}
	b.ReportMetric(float64(rowCount), "kept-rows")
}
