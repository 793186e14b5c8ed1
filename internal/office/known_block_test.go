package office

import (
	"errors"
	"fmt"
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

func TestOfflineRemovalOfVersion3IsSubmittedOnceSignedWithoutRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 6)
		office, first := connectOffice(network, "payer"), NewPayoutAction("first", []uint32{0}, buildList(2, 3))
		second := NewPayoutAction("second", []uint32{0}, buildList(2, 2))
		second.Repeats = first.PayoutName
		replaced := approveAction(t, network.Genesis, second)
		requireNoError(t, submitAction(t, office, first))
		_, err := office.SubmitProposal(t.Context(), replaced)
		requireNoError(t, err)
		submitCorrection := func(rowCount uint32, repeats string) error {
			action := NewPayoutAction("second", []uint32{0}, buildList(2, rowCount))
			action.Repeats, action.Replaces = repeats, &ReplacedApproval{Payers: second.Payers, Outputs: second.Outputs, Salt: replaced.Salt}
			proposal := approveAction(t, network.Genesis, action)
			proposal.Format = 3
			result, err := office.SubmitProposal(t.Context(), proposal)
			return errors.Join(err, errors.Join(result.Rejections...))
		}
		requireError(t, submitCorrection(3, second.Repeats), "needs --known-block")
		requireError(t, submitCorrection(1, second.Repeats), "without --repeats")
		requireNoError(t, submitCorrection(1, ""))
		requireBalance(t, network, 0, -4*rowAmount)
	})
}

// 0.3.0 copied Repeats from the proposal of --replaces into an offline correction. The replaced proposal's Salt stands in
// for an approval before the upgrade.
func TestOfflineRemovalOfVersion3IsRefusedOnlyWithRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, next := connectOffice(network, "approver-1"), NewPayoutAction("next", []uint32{0}, run.List)
		next.Repeats = run.Name
		latest := approveAction(t, network.Genesis, next)
		submitLatest := func() error {
			result, err := office.SubmitProposal(t.Context(), latest)
			return errors.Join(err, errors.Join(result.Rejections...))
		}
		submitRemoval := func(remainingCount uint32, repeats string) error {
			removal := NewPayoutAction("next", []uint32{0}, buildList(2, remainingCount))
			removal.Repeats, removal.Replaces = repeats, &ReplacedApproval{Payers: latest.Payers, Outputs: latest.Outputs, Salt: latest.Salt}
			latest = approveAction(t, network.Genesis, removal)
			latest.Format = 3
			return submitLatest()
		}
		requireNoError(t, errors.Join(submitLatest(), submitRemoval(2, "")))
		executed := latest
		requireError(t, submitRemoval(1, run.Name), "without --repeats")
		latest = executed
		requireNoError(t, submitRemoval(1, ""))
	})
}

func TestRefusalWithoutAKnownHeightNamesTheCorrectionAndARemedyThatWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, correction := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0}, run.List)
		correction.Outputs[0].Amount++
		requireNoError(t, office.PrepareCorrection(t.Context(), &correction, false))
		requireNoError(t, submitAction(t, office, correction))
		next := correction
		next.PayoutName, next.Repeats, next.Replaces, next.KnownHeight = "next", run.Name, nil, 0
		requireRepeatRefusal(t, office, next, fmt.Sprintf("%s, with --repeats %q. A correction has added or changed those rows", currentHeightRemedy, run.Name))
		next.KnownHeight = office.Client.GetVerifiedHeight()
		requireNoError(t, submitAction(t, office, next))
	})
}
