package office

import (
	"errors"
	"testing"
	"testing/synctest"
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
