package office

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestProposalOfAnEarlierFormatOpensAndIsReportedButNeverSubmitted(t *testing.T) {
	for format := 1; format < proposalFormat; format++ {
		synctest.Test(t, func(t *testing.T) {
			network, run := startPayout(t, buildList(2, 2))
			office, action := connectOffice(network, "approver-1"), NewPayoutAction("next", []uint32{0}, run.List)
			_, err := office.GetTime(t.Context())
			requireNoError(t, err)
			action.Repeats, action.KnownHeight, run.Name = run.Name, office.Client.GetVerifiedHeight(), action.PayoutName
			run.Proposal = approveAction(t, network.Genesis, action)
			run.Proposal.Format = format
			_, err = office.SubmitProposal(t.Context(), run.Proposal)
			requireErrorIs(t, err, ErrObsoleteProposal)
			_, err = office.RunPayout(t.Context(), run)
			requireErrorIs(t, err, ErrObsoleteProposal)
			requireBalance(t, network, 0, -2*rowAmount)

			halfSigned, path := *run.Proposal, filepath.Join(t.TempDir(), "next.proposal")
			halfSigned.Approvals = halfSigned.Approvals[:1]
			requireNoError(t, halfSigned.Write(path))
			opened, err := ReadProposal(network.Genesis, path)
			requireNoError(t, err)
			requireErrorIs(t, opened.Approve(network.Genesis, apitest.DeriveKey("approver-2")), ErrObsoleteProposal)

			// As if it had executed before the upgrade.
			executeUnchecked(t, network, run.Proposal)
			_, err = office.RunPayout(t.Context(), run)
			requireNoError(t, err)
			requireBalance(t, network, 2, rowAmount)
		})
	}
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

func TestRepeatsWithoutAKnownHeightAreRefusedWithARemedyThatWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, correction := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0}, run.List)
		correction.Outputs[0].Amount++
		requireNoError(t, office.PrepareCorrection(t.Context(), &correction, false))
		requireNoError(t, submitAction(t, office, correction))
		next := correction
		next.PayoutName, next.Repeats, next.Replaces, next.KnownHeight = "next", run.Name, nil, 0
		_, err := office.SubmitProposal(t.Context(), approveAction(t, network.Genesis, next))
		requireError(t, err, "without a known block; make a new proposal, "+currentHeightRemedy)
		next.KnownHeight = office.Client.GetVerifiedHeight()
		requireNoError(t, submitAction(t, office, next))
	})
}
