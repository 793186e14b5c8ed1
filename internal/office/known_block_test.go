package office

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestOfflineRepeatsOfVersion3AreNotSubmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 2))
		office := connectOffice(network, "approver-1")
		approveNext := func(name string) *Proposal {
			action := NewPayoutAction(name, []uint32{0}, run.List)
			action.Repeats, run.Name = run.Name, name
			proposal := approveAction(t, network.Genesis, action)
			proposal.Format = 3
			return proposal
		}
		requireExecution := func(proposal *Proposal) {
			t.Helper()
			result, err := office.SubmitProposal(t.Context(), proposal)
			requireNoError(t, errors.Join(err, errors.Join(result.Rejections...)))
		}
		run.Proposal = approveNext("next")
		_, err := office.SubmitProposal(t.Context(), run.Proposal)
		requireError(t, err, "needs --known-block")
		_, err = office.RunPayout(t.Context(), run)
		requireError(t, err, "needs --known-block")
		requireBalance(t, network, 0, -2*rowAmount)

		// An online approver adds a role proof, and has seen the named payout.
		roles, err := office.Client.GetRoles(t.Context())
		requireNoError(t, err)
		run.Proposal.RoleProof = roles.Encode()
		requireExecution(run.Proposal)
		// The outcome of an executed proposal is reported in any case.
		run.Proposal.RoleProof = nil
		requireExecution(run.Proposal)
		requireBalance(t, network, 0, -4*rowAmount)
	})
}

func TestRefusalOfAStaleKnownHeightNamesEveryNeededFlag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 2))
		office, next := connectOffice(network, "approver-1"), NewPayoutAction("next", []uint32{0}, run.List)
		_, err := office.GetTime(t.Context())
		requireNoError(t, err)
		next.KnownHeight = office.Client.GetVerifiedHeight()
		later := NewPayoutAction("later", []uint32{0}, run.List)
		later.Repeats = run.Name
		requireNoError(t, errors.Join(submitAction(t, office, later), submitAction(t, office, issueAction)))
		for _, next.Repeats = range []string{"", "later"} {
			requireRepeatRefusal(t, office, next, currentHeightRemedy+`, with --repeats "later"`)
		}
		issue := issueAction
		issue.KnownHeight = next.KnownHeight
		requireRepeatRefusal(t, office, issue, currentHeightRemedy)

		next.KnownHeight = office.Client.GetVerifiedHeight()
		issue.KnownHeight = next.KnownHeight
		requireNoError(t, errors.Join(submitAction(t, office, next), submitAction(t, office, issue)))
	})
}

func TestOfflineCorrectionOfVersion3NeedsNoKnownHeightToRemoveARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 6)
		office, first := connectOffice(network, "payer"), NewPayoutAction("first", []uint32{0}, buildList(2, 3))
		second := NewPayoutAction("second", []uint32{0}, buildList(2, 2))
		second.Repeats = first.PayoutName
		replaced := approveAction(t, network.Genesis, second)
		requireNoError(t, submitAction(t, office, first))
		_, err := office.SubmitProposal(t.Context(), replaced)
		requireNoError(t, err)
		submitCorrection := func(rowCount uint32) error {
			action := NewPayoutAction("second", []uint32{0}, buildList(2, rowCount))
			action.Repeats, action.Replaces = second.Repeats, &ReplacedApproval{Payers: second.Payers, Outputs: second.Outputs, Salt: replaced.Salt}
			proposal := approveAction(t, network.Genesis, action)
			proposal.Format = 3
			result, err := office.SubmitProposal(t.Context(), proposal)
			return errors.Join(err, errors.Join(result.Rejections...))
		}
		requireError(t, submitCorrection(3), "needs --known-block")
		requireNoError(t, submitCorrection(1))
		requireBalance(t, network, 0, -4*rowAmount)
	})
}
