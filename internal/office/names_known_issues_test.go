package office

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const asciiCommaName, arabicCommaName = "week 2, north", "week 2\u060c north"

// newFormat1Action returns an approval of one row, with the kind and the ID that version 0.1.0 gives name.
func newFormat1Action(name string) Action {
	action := NewPayoutAction(payout.ConvertFormat1Name(name), []uint32{0}, buildList(2, 1))
	action.Kind = ledger.KindApprovePayout
	return action
}

func TestKnownIssueRegistrarCannotSubmitANameWithAnArabicComma(t *testing.T) {
	submitAsRegistrar := func(name string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			err = submitAction(t, connectOffice(apitest.Start(t, 5), "registrar"), NewPayoutAction(name, []uint32{0}, buildList(2, 1)))
		})
		return err
	}
	requireNoError(t, submitAsRegistrar(asciiCommaName))
	knownissue.ExpectFailure(t, submitAsRegistrar(arabicCommaName))
}

func TestKnownIssueSecondApprovalCorruptsAFormat1ProposalWithAnArabicComma(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(5)
	readAfterSecondApproval := func(name string) error {
		stored, path := approveAction(t, genesis, newFormat1Action(name)), filepath.Join(t.TempDir(), "week.proposal")
		stored.Format, stored.PayoutName, stored.Approvals = 1, name, stored.Approvals[:1]
		requireNoError(t, stored.Write(path))
		proposal, err := ReadProposal(genesis, path)
		requireNoError(t, err)
		requireNoError(t, errors.Join(proposal.Approve(genesis, apitest.DeriveKey("approver-2")), proposal.Write(path)))
		_, err = ReadProposal(genesis, path)
		return err
	}
	requireNoError(t, readAfterSecondApproval(asciiCommaName))
	knownissue.ExpectFailure(t, readAfterSecondApproval(arabicCommaName))
}

func TestKnownIssueSupersededFormat1ProposalWithAnArabicCommaExecutes(t *testing.T) {
	submitSuperseded := func(name string) (violation error) {
		synctest.Test(t, func(t *testing.T) {
			office, replacement := connectOffice(apitest.Start(t, 5), "approver-1"), NewPayoutAction(name, []uint32{0}, buildList(2, 1))
			replacement.Outputs[0].Amount++
			requireNoError(t, submitAction(t, office, replacement))
			if submitAction(t, office, newFormat1Action(name)) == nil {
				violation = errors.New("the proposal of 0.1.0 started a second payout with the same name and recipient")
			}
		})
		return violation
	}
	requireNoError(t, submitSuperseded(asciiCommaName))
	knownissue.ExpectFailure(t, submitSuperseded(arabicCommaName))
}
