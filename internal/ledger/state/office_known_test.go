package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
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

func TestLimitPayerOfAnUnfundedPayoutSendsASupersededRowAlone(t *testing.T) {
	f := newFormatFixture(t, chain.Format2, 4, 100)
	f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, "week", buildRows(2, 6)))
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(f.signRelease("week", 0, 2, 6), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signPayment(0, buildRows(2, 60)...), ledger.OutcomeConfirmed)
}

// findDoublePayment pays row under the payout with firstName, and returns an error if secondName then pays it too.
func (f *fixture) findDoublePayment(firstName, secondName string, row ...uint64) error {
	f.requireOutcomes(f.signRelease(firstName, 0, row...), ledger.OutcomeConfirmed)
	return f.findConfirmation(f.signRelease(secondName, 0, row...))
}

// TestFileThatFormat3DeletedIsRecognised has the same steps with the whole file.
func TestLimitRowsThatFormat3DeletedAreForgotten(t *testing.T) {
	f, rows := startWithDeletedPayout(t)
	if f.findConfirmation(f.signApproval(approval{name: "final", payers: []uint32{0}, rows: rows[:1]})...) == nil {
		t.Error("a part of the deleted file is recognised")
	}
}

// TestNameCoversNoPayoutThatIsApprovedAfterTheKnownHeight has the same steps with a known height. Only 0.3.0 signs
// a name without one offline.
func TestOfflineNameCoversNoFirstApprovalThatItsSignersDidNotSee(t *testing.T) {
	requireNoError(t, repeatUnseenFirstApproval(t, true))
}

// The blocks are those of TestStepBackAfterALongHaltRevivesNoProposal, but here the jump is wrong and the last slot is right.
func TestLimitBriefJumpForwardVoidsAProposal(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.commitInSlots(9000)
	open := f.signOnline(buildIssue(1, 9020))
	f.commitInSlots(200_001, 200_002, 200_003, 9004)
	for _, transaction := range []ledger.Transaction{open, f.signUnsigned(buildIssue(2, 9020))} {
		f.requireOutcomes(transaction, ledger.OutcomeExpired)
	}
}
