package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// approvalStep is an approval by the payer 0, and whether it must take effect.
type approvalStep struct {
	name, repeats string
	rows          []ledger.Output
	isAccepted    bool
}

func (f *fixture) requireSteps(isOffline bool, steps ...approvalStep) {
	f.t.Helper()
	for _, step := range steps {
		expected := ledger.OutcomeRepeatsEarlier
		if step.isAccepted {
			expected = ledger.OutcomeConfirmed
		}
		f.requireApproval(approval{name: step.name, repeats: step.repeats, payers: []uint32{0}, rows: step.rows, isOffline: isOffline}, expected)
	}
}

// newAcknowledgementFixture has format 4 if isOffline, since format 5 admits Repeats only with a KnownHeight.
func newAcknowledgementFixture(t *testing.T, isOffline bool) *fixture {
	if isOffline {
		return newFormat4Fixture(t, 9, 1000)
	}
	return newOfficeFixture(t, 9, 1000)
}

func TestApprovalMustCoverEveryPayoutWithAnEqualRow(t *testing.T) {
	week := buildRows(1, 5, 2, 5, 3, 5, 4, 5)
	for name, steps := range map[string][]approvalStep{
		"half of a file": {{"final", "", buildRows(1, 5, 5, 6), false}, {"final", "week", buildRows(1, 5, 5, 6), true}},
		"two payouts": {
			{"east", "", buildRows(5, 5, 6, 5), true},
			{"south", "east", buildRows(4, 5, 5, 5, 6, 5), false},
			{"south", "week", buildRows(4, 5, 5, 5, 6, 5), false},
			{"south", "week,east", buildRows(4, 5, 5, 5, 6, 5), true},
			{"next", "south", buildRows(1, 5, 6, 5), true},
		},
		"household that was absent for a week": {
			{"second", "week", week[1:], true}, {"third", "week", week, false}, {"third", "second", week, true}, {"again", "second", week[:1], false},
		},
		"correction after an acknowledged row": {
			{"south", "week", buildRows(4, 5, 5, 5, 6, 5), true},
			{"south", "", buildRows(3, 5, 4, 5, 5, 5, 6, 5), false},
			{"south", "south", buildRows(3, 5, 4, 5, 5, 5, 6, 5), false},
			{"south", "", buildRows(3, 6, 4, 5, 5, 5, 6, 5), false},
			{"south", "", buildRows(4, 6, 5, 5, 7, 5), true},
			{"south", "", buildRows(4, 5, 5, 5, 7, 5), false},
			{"south", "week", week, true},
		},
		"withdrawal acknowledges no other row": {
			{"south", "week", buildRows(3, 5, 4, 5, 5, 5, 6, 5), true}, {"south", "", week[2:], true}, {"south", "", week, false},
		},
		"withdrawn row": {{"week", "", week[1:], true}, {"south", "", week[:1], true}, {"week", "", week, false}},
		"name that is approved later": {
			{"early", "late", buildRows(5, 5), true}, {"late", "week", week, true}, {"next", "early", week, false},
		},
	} {
		for _, isOffline := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isOffline), func(t *testing.T) {
				f := newAcknowledgementFixture(t, isOffline)
				f.requireSteps(isOffline, approvalStep{"week", "", week, true})
				f.requireSteps(isOffline, steps...)
			})
		}
	}
}

func TestCorrectionGivesNoLaterApprovalACover(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		f, week := newAcknowledgementFixture(t, isOffline), buildRows(1, 5, 2, 5, 3, 5, 4, 5)
		f.requireSteps(isOffline,
			approvalStep{"week", "", week, true}, approvalStep{"south", "", buildRows(5, 5), true}, approvalStep{"south", "week", week, true},
			approvalStep{"next", "week", week, false}, approvalStep{"next", "south", week, false}, approvalStep{"next", "south,week", week, !isOffline})
	}
}

func TestHalfOfAPaidFileIsNotApprovedAgainUnderANewName(t *testing.T) {
	f := newFixture(t, 4, 100)
	f.requireSteps(false, approvalStep{"week", "", buildRows(1, 5, 2, 6), true})
	f.requireOutcomes(f.signRelease("week", 0, 1, 5, 2, 6), ledger.OutcomeConfirmed, ledger.OutcomeConfirmed)
	f.requireSteps(true, approvalStep{"final", "", buildRows(1, 5, 3, 6), false})
	f.requireOutcomes(f.signRelease("final", 0, 1, 5), ledger.OutcomeUnknownPayout)
}

// The named payout is corrected while the approval waits. Only a row that both then pay rejects it.
func TestApprovalCoversNoRowThatItsNamedPayoutGainedLater(t *testing.T) {
	for added, isAccepted := range map[uint64]bool{2: false, 3: true} {
		f := newFixture(t, 4, 100)
		f.requireSteps(false, approvalStep{"week", "", buildRows(1, 5), true})
		delayed := f.signApproval(approval{name: "next", repeats: "week", payers: []uint32{0}, rows: buildRows(1, 5, 2, 5)})
		f.requireSteps(false, approvalStep{"week", "", buildRows(1, 5, added, 5), true}, approvalStep{"week", "", buildRows(1, 5, added, 5), true})
		if f.commitBlock(delayed...); f.getPayout("next").IsApproved() != isAccepted {
			t.Errorf("after a correction for account %d the approval took effect: %t", added, !isAccepted)
		}
	}
}

func TestPayoutOfFormat3CoversTheEarlierOnes(t *testing.T) {
	f, rows := newFormatFixture(t, chain.Format3, 4, 100), buildRows(1, 5, 2, 5)
	f.requireSteps(false, approvalStep{"first", "", rows, true}, approvalStep{"second", "first", rows, true}, approvalStep{"other", "", buildRows(3, 5), true})
	f.setParent(1000, chain.Protocol{Format: chain.Format4})
	f.requireSteps(true,
		approvalStep{"third", "first", rows, false}, approvalStep{"third", "second", buildRows(1, 5, 2, 5, 3, 5), false},
		approvalStep{"third", "second", rows, true}, approvalStep{"fourth", "third", rows, true})
}

func TestNameOfAFormat3PayoutCoversNoUnrelatedEarlierOne(t *testing.T) {
	f, rows := newFormatFixture(t, chain.Format3, 3, 100), buildRows(1, 5, 2, 5)
	f.requireSteps(false, approvalStep{"north", "", rows[:1], true}, approvalStep{"south", "", rows[1:], true})
	f.setParent(1000, chain.Protocol{})
	f.requireSteps(false, approvalStep{"next", "south", rows, false})
	requireNoError(t, f.findDoublePayment("north", "next", 1, 5))
	f.requireSteps(false, approvalStep{"south", "north", rows, true}, approvalStep{"next", "south", rows, false}, approvalStep{"next", "south,north", rows, true})
}

// The first and the last week share no row, and another programme lies between the weeks.
func TestNameOfAFormat3PayoutCoversItsWholeSeries(t *testing.T) {
	f := newFormatFixture(t, chain.Format3, 9, 1000)
	f.requireSteps(false,
		approvalStep{"first", "", buildRows(1, 5, 2, 5), true}, approvalStep{"second", "", buildRows(2, 5, 3, 5), true},
		approvalStep{"other", "", buildRows(1, 7), true}, approvalStep{"third", "", buildRows(3, 5, 4, 5), true})
	f.setParent(1000, chain.Protocol{Format: chain.Format4})
	f.requireSteps(true, approvalStep{"fourth", "third", buildRows(1, 5, 4, 5), true}, approvalStep{"fifth", "fourth", buildRows(1, 5, 2, 5), true})
}

func TestCorrectionDoesNotMakeAFormat1PayoutTheLatest(t *testing.T) {
	f, rows := newFormatFixture(t, chain.Format1, 3, 100), buildRows(1, 5)
	f.commitBlock(f.signOldApproval(ledger.KindApprovePayout, "first", rows))
	f.setParent(500, chain.Protocol{Format: chain.Format2})
	f.commitBlock()
	f.setParent(600, chain.Protocol{Format: chain.Format3})
	f.requireSteps(false, approvalStep{"second", "first", rows, true})
	f.setParent(1000, chain.Protocol{})
	f.requireSteps(false,
		approvalStep{"first", "", buildRows(1, 5, 2, 4), true}, approvalStep{"copy", "first", rows, false}, approvalStep{"third", "second", rows, true})
}

func TestRejectedApprovalDoesNotMakeAFormat2PayoutEarlier(t *testing.T) {
	for format, acknowledgingName := range map[chain.Format]string{chain.Format3: "first", chain.Format4: "second"} {
		f, rows := newFormatFixture(t, chain.Format2, 3, 100), buildRows(1, 5)
		f.requireOutcomes(f.signOldApproval(ledger.KindApprovePayout, "second", buildRows(9, 5)), ledger.OutcomeUnknownAccount)
		for _, name := range []string{"first", "second"} {
			f.requireOutcomes(f.signOldApproval(ledger.KindApprovePayout, name, rows), ledger.OutcomeConfirmed)
		}
		f.setParent(1000, chain.Protocol{Format: format}) // Format 3 replays its blocks with the wrong order.
		for _, name := range slices.DeleteFunc([]string{"first", "second"}, func(name string) bool { return name == acknowledgingName }) {
			f.requireSteps(false, approvalStep{"third", name, rows, false})
		}
		f.requireSteps(false, approvalStep{"third", acknowledgingName, rows, true})
	}
}

func TestOfflineWeekIsApprovedAfterACorrectionOfTheWeekBeforeLast(t *testing.T) {
	f, week := newFormat4Fixture(t, 4, 1000), buildRows(1, 5, 2, 5)
	f.requireSteps(true,
		approvalStep{"first", "", week, true}, approvalStep{"second", "first", week, true},
		approvalStep{"first", "second", buildRows(1, 7, 2, 5, 3, 7), true},
		approvalStep{"third", "second", buildRows(1, 7, 2, 5), false},
		approvalStep{"third", "second", buildRows(1, 5, 2, 5, 3, 5), false},
		approvalStep{"third", "second", week, true})
}

func TestApprovalMustCoverAnUnfundedPayoutWithOneEqualRow(t *testing.T) {
	for format, kind := range map[chain.Format]ledger.Kind{chain.Format1: ledger.KindApprovePayout, chain.Format2: ledger.KindRevisePayout} {
		f, south := newFormatFixture(t, format, 4, 100), buildRows(2, 5, 3, 5)
		f.commitBlock(f.signOldApproval(kind, "north", buildRows(1, 5, 2, 5)))
		f.requireOutcomes(f.signRelease("north", 0, 2, 5), ledger.OutcomeConfirmed)
		f.setParent(1000, chain.Protocol{})
		f.requireSteps(false, approvalStep{"south", "", south, false}, approvalStep{"south", "north", south, true})
	}
}

// close256Payouts makes the ledger delete the pages of every payout that is closed now.
func (f *fixture) close256Payouts() {
	for index := range 256 {
		name := fmt.Sprint("other ", index)
		f.commitBlock(f.signApproval(approval{name: name, payers: []uint32{0}, rows: buildRows(0, 1)})...)
		f.requireOutcomes(f.signClosure(name), ledger.OutcomeConfirmed)
	}
}

func TestEveryPaidRowIsRecognisedAfter256Closures(t *testing.T) {
	f := newFixture(t, 52, 1000)
	var rows []ledger.Output
	for recipient := range uint32(51) {
		rows = append(rows, ledger.Output{Recipient: recipient + 1, Amount: 5})
	}
	paid, unpaid := rows[:50], rows[50:]
	for _, step := range []approvalStep{{"first", "", rows, true}, {"second", "first", rows[1:], true}} {
		f.requireSteps(false, step)
		f.commitBlock(f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: ledger.DerivePayoutID(step.name), Outputs: paid}))
		f.requireOutcomes(f.signClosure(step.name), ledger.OutcomeConfirmed)
	}
	f.close256Payouts()
	first, second := f.getPayout("first"), f.getPayout("second")
	if len(slices.Concat(first.ListApproved(), second.ListApproved())) > 0 || len(first.Encode()) > len(second.Encode())-2*(len(paid)-10) {
		t.Fatal("a payout still has its pages, or both keep the rows that they share")
	}
	for index := range paid {
		f.requireSteps(false, approvalStep{"final", "", paid[index : index+1], false})
	}
	f.requireSteps(false, approvalStep{"final", "", rows[20:], false}, approvalStep{"final", "first", paid, false},
		approvalStep{"remainder", "", unpaid, true}, approvalStep{"third", "second", paid, true})
}

func TestOfflineApprovalCoversNoRowThatItsNamedPayoutGainedLater(t *testing.T) {
	f, rows := newFormat4Fixture(t, 3, 100), buildRows(1, 5, 2, 5)
	f.requireSteps(false, approvalStep{"week", "", rows[:1], true})
	delayed := f.signApproval(approval{name: "next", repeats: "week", payers: []uint32{0}, rows: rows, isOffline: true})
	f.requireSteps(false, approvalStep{"week", "", rows, true})
	f.commitBlock(delayed...)
	requireNoError(t, f.findDoublePayment("week", "next", 2, 5))
	f.requireSteps(false, approvalStep{"next", "week", rows, true})
	f.requireSteps(true, approvalStep{"third", "next", rows, true})
}

// TestNameOfAFormat3PayoutCoversNoUnrelatedEarlierOne has the same steps without the deletion.
func TestNameOfADeletedFormat3PayoutCoversNoUnrelatedEarlierOne(t *testing.T) {
	f, rows := newFormatFixture(t, chain.Format3, 3, 1000), buildRows(1, 5, 2, 5)
	f.requireSteps(false, approvalStep{"north", "", rows[:1], true}, approvalStep{"south", "", rows[1:], true})
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(f.signClosure("south"), ledger.OutcomeConfirmed)
	f.close256Payouts()
	f.commitBlock(f.signApproval(approval{name: "next", repeats: "south", payers: []uint32{0}, rows: rows})...)
	requireNoError(t, f.findDoublePayment("north", "next", 1, 5))
}

// The records show the same for a correction of format 2 as for a first approval, and name no payout in format 1.
func TestNameOfAPayoutOfUnknownAgeCoversNoOther(t *testing.T) {
	for _, format := range []chain.Format{chain.Format1, chain.Format2} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			f, rows := newFormatFixture(t, chain.Format1, 3, 100), buildRows(1, 5)
			f.commitBlock(f.signOldApproval(ledger.KindApprovePayout, "first", rows))
			f.setParent(500, chain.Protocol{Format: format})
			f.commitBlock(f.signOldApproval(ledger.KindApprovePayout, "second", rows))
			f.requireOutcomes(f.signOldApproval(ledger.KindApprovePayout, "first", buildRows(2, 5)), ledger.OutcomeConfirmed)
			f.setParent(1000, chain.Protocol{})
			f.commitBlock(f.signApproval(approval{name: "copy", repeats: "first", payers: []uint32{0}, rows: rows})...)
			requireNoError(t, f.findDoublePayment("second", "copy", 1, 5))
			f.requireSteps(false, approvalStep{"third", "first,second", rows, true}, approvalStep{"fourth", "third", rows, true})
		})
	}
}

// The first record of "second" belongs to an approval that is never completed.
func TestIncompleteApprovalDoesNotMakeAFormat2PayoutEarlier(t *testing.T) {
	f, rows := newFormatFixture(t, chain.Format2, 3, 100), buildRows(1, 5)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindRevisePayout, ExpirySlot: distantSlot, Payout: ledger.DerivePayoutID("second"), Payers: []uint32{0}, Outputs: rows,
		Revision: &ledger.Revision{Name: "second", TransactionCount: 2},
	}), ledger.OutcomeConfirmed)
	for _, name := range []string{"first", "second"} {
		f.requireOutcomes(f.signOldApproval(ledger.KindRevisePayout, name, rows), ledger.OutcomeConfirmed)
	}
	f.setParent(1000, chain.Protocol{})
	f.requireSteps(false, approvalStep{"copy", "first", rows, false}, approvalStep{"third", "first,second", rows, true})
}

// Each week shares one row with the next. The household of account 1 returns after the pages of closedNames are deleted.
func TestNameOfAFormat3PayoutCoversItsSeriesAfterADeletion(t *testing.T) {
	for _, closedNames := range [][]string{{"1"}, {"2"}, {"3"}, {"1", "2", "3"}, {"3", "2", "1"}, {"2", "1"}} {
		t.Run(fmt.Sprint(closedNames), func(t *testing.T) {
			f := newFormatFixture(t, chain.Format3, 6, 1000)
			for week := uint64(1); week <= 3; week++ {
				f.requireSteps(false, approvalStep{fmt.Sprint(week), "", buildRows(week, 5, week+1, 5), true})
				f.commitBlock(f.signRelease(fmt.Sprint(week), 0, week, 5, week+1, 5))
			}
			f.setParent(1000, chain.Protocol{})
			f.requireSteps(false, approvalStep{"4", "3", buildRows(4, 5, 5, 5), true})
			for _, name := range closedNames {
				f.requireOutcomes(f.signClosure(name), ledger.OutcomeConfirmed)
			}
			f.close256Payouts()
			f.requireSteps(false, approvalStep{"5", "", buildRows(1, 5), false}, approvalStep{"5", "4", buildRows(1, 5, 2, 5, 3, 5, 4, 5), true})
		})
	}
}

// startWithDeletedPayout returns a ledger in which format 3 has paid rows under the name "week", and then deleted them.
func startWithDeletedPayout(t *testing.T) (f *fixture, rows []ledger.Output) {
	f, rows = newFormatFixture(t, chain.Format3, 4, 1000), buildRows(1, 5, 2, 5)
	f.requireSteps(false, approvalStep{"week", "", rows, true})
	f.requireOutcomes(f.signRelease("week", 0, 1, 5, 2, 5), ledger.OutcomeConfirmed, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signClosure("week"), ledger.OutcomeConfirmed)
	f.close256Payouts()
	f.setParent(1000, chain.Protocol{})
	return f, rows
}

func TestFileThatFormat3DeletedIsRecognised(t *testing.T) {
	f, rows := startWithDeletedPayout(t)
	f.requireSteps(false,
		approvalStep{"final", "", rows, false}, approvalStep{"final", "other 255", rows, false},
		approvalStep{"equal total", "", buildRows(1, 4, 3, 6), true}, approvalStep{"equal total", "", rows, false},
		approvalStep{"final", "week", rows, true})

	f, rows = startWithDeletedPayout(t)
	f.requireSteps(false, approvalStep{"next", "", buildRows(1, 5, 3, 5), true}, approvalStep{"third", "next", rows, true})
}

// In both payouts, the count and the total differ from those of the signed rows.
func TestDeletedFileIsRecognisedIfItsApprovalHadOtherRows(t *testing.T) {
	f := newFormatFixture(t, chain.Format3, 4, 1000)
	rows, whole := buildRows(1, 5, 9, 5), buildRows(1, 7, 2, 7, 3, 7)
	signWhole := func(name string) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{
			Kind: ledger.KindFundPayout, ExpirySlot: distantSlot, Payout: ledger.DerivePayoutID(name), Payers: []uint32{0}, Outputs: rows,
			Revision: &ledger.Revision{Name: name, TransactionCount: 1, Digest: system.ComputeApprovalDigest([]uint32{0}, rows)},
		})
	}
	f.requireOutcomes(signWhole("north"), ledger.OutcomeConfirmed, ledger.OutcomeUnknownAccount)
	f.requireOutcomes(f.signRelease("north", 0, 1, 5), ledger.OutcomeConfirmed)
	f.requireSteps(false, approvalStep{"south", "", whole, true})
	f.requireOutcomes(f.signRelease("south", 0, 1, 7), ledger.OutcomeConfirmed)
	f.requireSteps(false, approvalStep{"south", "", whole[1:], true})
	f.requireOutcomes(f.signRelease("south", 0, 2, 7, 3, 7), ledger.OutcomeConfirmed, ledger.OutcomeConfirmed)
	f.commitBlock(f.signClosure("north"), f.signClosure("south"))
	f.close256Payouts()
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(signWhole("north, final"), ledger.OutcomeRepeatsEarlier, ledger.OutcomeRepeatsEarlier)
	f.requireApproval(approval{name: "south, final", payers: []uint32{1}, rows: whole[1:]}, ledger.OutcomeRepeatsEarlier)
	f.requireSteps(false, approvalStep{"south, final", "south", whole[1:], true})
}

// repeatUnseenFirstApproval signs "next" before "week" has an approval, and returns an error if both then pay one row.
func repeatUnseenFirstApproval(t *testing.T, isOffline bool) error {
	f, rows := newFixture(t, 3, 100), buildRows(1, 5, 2, 5)
	f.commitBlock()
	delayed := f.signApproval(approval{name: "next", repeats: "week", payers: []uint32{0}, rows: rows, isOffline: isOffline})
	f.requireSteps(false, approvalStep{"week", "", rows, true})
	f.commitBlock(delayed...)
	return f.findDoublePayment("week", "next", 2, 5)
}

func TestNameCoversNoPayoutThatIsApprovedAfterTheKnownHeight(t *testing.T) {
	requireNoError(t, repeatUnseenFirstApproval(t, false))
}

func TestNameThatCoveredNothingIsNotInherited(t *testing.T) {
	f, rows := newFixture(t, 3, 100), buildRows(1, 5, 2, 5)
	f.commitBlock()
	delayed := f.signApproval(approval{name: "next", repeats: "week", payers: []uint32{0}, rows: rows[:1]})
	f.requireSteps(false, approvalStep{"week", "", rows[1:], true})
	f.requireOutcomes(delayed[0], ledger.OutcomeConfirmed)
	f.requireSteps(false, approvalStep{"third", "next", rows, false}, approvalStep{"fourth", "next", rows[:1], true})
}
