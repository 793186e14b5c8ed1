package office

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// expectWrongBalance asserts that the balance has changed by expectedChange. Only knownChange is an expected failure.
func expectWrongBalance(t *testing.T, network *apitest.Network, number uint32, expectedChange, knownChange int64) {
	t.Helper()
	var violation error
	if account, _ := network.State.GetAccount(number); int64(account.Balance) != apitest.OpeningBalance+expectedChange {
		requireBalance(t, network, number, knownChange)
		violation = fmt.Errorf("balance of account %d changed by %d, expected %d", number, knownChange, expectedChange)
	}
	knownissue.ExpectFailure(t, violation)
}

// expectMissedOverlap asserts that the review of action names the payout of startPayout. Only an acceptance without
// a note on that payout is an expected failure.
func expectMissedOverlap(t *testing.T, office *Office, action Action) {
	t.Helper()
	const name = `"week 2"`
	var violation error
	switch notes, err := office.ReviewAction(t.Context(), action); {
	case err != nil:
		requireError(t, err, name)
	case !strings.Contains(strings.Join(notes, "\n"), name):
		violation = fmt.Errorf("the review accepts paid rows of %s, with the notes %q", name, notes)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueTwoOpenProposalsPayTheirSharedRowsTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 11)
		office := connectOffice(network, "approver-1")
		approveRun := func(name string, firstAccount uint32) PayoutRun {
			list := buildList(firstAccount, 6)
			action := NewPayoutAction(name, []uint32{0}, list)
			_, err := office.ReviewAction(t.Context(), action)
			requireNoError(t, err)
			action.KnownHeight = office.Client.GetVerifiedHeight()
			return PayoutRun{Name: name, List: list, PayerKey: apitest.DeriveKey(0), Proposal: approveAction(t, network.Genesis, action), RowsPerBlock: 6}
		}
		north, south := approveRun("north", 2), approveRun("south", 5)
		_, err := office.RunPayout(t.Context(), north)
		requireNoError(t, err)
		if _, err := office.RunPayout(t.Context(), south); err != nil {
			requireError(t, err, north.Name)
		}
		expectWrongBalance(t, network, 5, rowAmount, 2*rowAmount)
	})
}

func TestKnownIssueRepeatsFlagHidesAnOverlapWithAnEarlierPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 6))
		office := connectOffice(network, "approver-1")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, errors.Join(err, submitAction(t, office, NewPayoutAction("east", []uint32{0}, buildList(11, 3)))))
		action := NewPayoutAction("south", []uint32{0}, buildList(5, 7))
		action.Repeats = "east"
		expectMissedOverlap(t, office, action)
	})
}

func TestKnownIssueAcknowledgedRowHidesTheOverlapOfACorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 6))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction("south", []uint32{0}, buildList(7, 5))
		action.Repeats = run.Name
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, errors.Join(err, submitAction(t, office, action)))
		_, err = office.RunPayout(t.Context(), PayoutRun{Name: "south", List: buildList(7, 5), PayerKey: run.PayerKey, RowsPerBlock: 5})
		requireNoError(t, err)
		correction := NewPayoutAction("south", []uint32{0}, buildList(5, 9))
		requireNoError(t, office.PrepareCorrection(t.Context(), &correction, true))
		expectMissedOverlap(t, office, correction)
	})
}

func TestKnownIssueSecondApproverAcceptsAFutureKnownBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office, action := connectOffice(network, "approver-2"), issueAction
		action.KnownHeight = network.State.GetSummary().Height + 20
		_, reviewError := office.ReviewAction(t.Context(), action)
		requireNoError(t, submitAction(t, office, issueAction))
		if reviewError != nil {
			requireError(t, reviewError, "block")
		} else {
			network.AdvanceBlocks(20)
			if err := submitAction(t, office, action); err != nil {
				requireError(t, err, getRepeatRemedy(action.Kind))
			}
		}
		expectWrongBalance(t, network, 1, 500, 1000)
	})
}

func TestKnownIssueCorrectionFromBeforeTheUpgradeSpendsTheEarlierSourcesMoney(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-2"), NewPayoutAction(run.Name, []uint32{1}, run.List)
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, true))
		action.Account = 1
		action.Replaces.Source, action.KnownHeight = nil, 0 // Proposal format 3 has neither.
		if _, err := office.ReviewAction(t.Context(), action); err != nil {
			requireError(t, err, "new proposal")
			knownissue.ExpectFailure(t, nil)
			return
		}
		requireNoError(t, submitAction(t, office, action))
		expectWrongBalance(t, network, 0, 0, -3*rowAmount)
	})
}
