package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// findConfirmation commits transactions, and returns an error if the ledger confirms one of their rows.
func (f *fixture) findConfirmation(transactions ...ledger.Transaction) error {
	for _, executed := range f.commitBlock(transactions...) {
		if slices.Contains(executed.Outcomes, ledger.OutcomeConfirmed) {
			return fmt.Errorf("the outcomes of the %v are %v, expected a rejection", executed.Kind, executed.Outcomes)
		}
	}
	return nil
}

func TestKnownIssueRowsThatFormat3DeletedAreForgotten(t *testing.T) {
	f, week := newFormatFixture(t, chain.Format3, 2, 100), approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 5)}
	f.requireApproval(week, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signRelease("week", 0, 1, 5), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signClosure("week"), ledger.OutcomeConfirmed)
	f.close256Payouts()
	f.setParent(1000, chain.Protocol{})
	week.name = "final"
	knownissue.ExpectFailure(t, f.findConfirmation(f.signApproval(week)...))
}

func TestKnownIssuePayerOfAnUnfundedPayoutSendsASupersededRowAlone(t *testing.T) {
	f := newFormatFixture(t, chain.Format2, 4, 100)
	f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, "week", buildRows(2, 6)))
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(f.signRelease("week", 0, 2, 6), ledger.OutcomeConfirmed)
	knownissue.ExpectFailure(t, f.findConfirmation(f.signPayment(0, buildRows(2, 60)...)))
}

// findDoublePayment pays row under the payout with firstName, and returns an error if secondName then pays it too.
func (f *fixture) findDoublePayment(firstName, secondName string, row ...uint64) error {
	f.requireOutcomes(f.signRelease(firstName, 0, row...), ledger.OutcomeConfirmed)
	return f.findConfirmation(f.signRelease(secondName, 0, row...))
}

// TestNameOfAFormat3PayoutCoversNoUnrelatedEarlierOne has the same steps without the deletion.
func TestKnownIssueNameOfADeletedFormat3PayoutCoversAnUnrelatedEarlierOne(t *testing.T) {
	f, rows := newFormatFixture(t, chain.Format3, 3, 1000), buildRows(1, 5, 2, 5)
	f.requireSteps(false, approvalStep{"north", "", rows[:1], true}, approvalStep{"south", "", rows[1:], true})
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(f.signClosure("south"), ledger.OutcomeConfirmed)
	f.close256Payouts()
	f.commitBlock(f.signApproval(approval{name: "next", repeats: "south", payers: []uint32{0}, rows: rows})...)
	knownissue.ExpectFailure(t, f.findDoublePayment("north", "next", 1, 5))
}

// The records show the same for a correction of format 2 as for a first approval, and name no payout in format 1.
func TestKnownIssueOrderOfFormat1PayoutsIsUnknown(t *testing.T) {
	for _, format := range []chain.Format{chain.Format1, chain.Format2} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			f, rows := newFormatFixture(t, chain.Format1, 3, 100), buildRows(1, 5)
			f.commitBlock(f.signOldApproval(ledger.KindApprovePayout, "first", rows))
			f.setParent(500, chain.Protocol{Format: format})
			f.commitBlock(f.signOldApproval(ledger.KindApprovePayout, "second", rows))
			f.requireOutcomes(f.signOldApproval(ledger.KindApprovePayout, "first", buildRows(2, 5)), ledger.OutcomeConfirmed)
			f.setParent(1000, chain.Protocol{})
			f.commitBlock(f.signApproval(approval{name: "copy", repeats: "first", payers: []uint32{0}, rows: rows})...)
			knownissue.ExpectFailure(t, f.findDoublePayment("second", "copy", 1, 5))
		})
	}
}
