package office

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// requireRepeatRefusal asserts that the review refuses action with expected, and that the ledger does.
func requireRepeatRefusal(t *testing.T, office *Office, action Action, expected string) {
	t.Helper()
	_, err := office.ReviewAction(t.Context(), action)
	requireError(t, err, expected)
	requireError(t, submitAction(t, office, action), expected)
}

func TestFileThatSharesOneRowWithAPayoutNeedsItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction("final", []uint32{0}, buildList(4, 3))
		requireRepeatRefusal(t, office, action, "has paid 0 of these 3 rows, and can pay 1 more")
		requireRepeatRefusal(t, office, action, "does not acknowledge 1 rows, starting with the accounts "+ledger.FormatAccount(4)+"\n")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		const paid = "has paid 1 of these 3 rows"
		requireRepeatRefusal(t, office, action, paid)

		network.SetFalseSlots(map[uint64]uint64{network.State.GetSummary().Height + 1: network.Genesis.GetSlot(time.Now().Add(repeatWindow))})
		network.AdvanceBlocks(1)
		_, err = office.ReviewAction(t.Context(), action)
		requireError(t, err, paid)
		action.Repeats = run.Name
		if notes, err := office.ReviewAction(t.Context(), action); err != nil || len(omitComparison(notes)) != 1 || !strings.Contains(notes[0], paid) {
			t.Errorf("next week's file gave %q, %v; expected a note", notes, err)
		}
	})
}

func TestTwoOpenProposalsPayTheirSharedRowsOnce(t *testing.T) {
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
		_, err = office.RunPayout(t.Context(), south)
		requireError(t, err, north.Name)
		requireBalance(t, network, 5, rowAmount)
	})
}

func TestRepeatsFlagHidesNoOverlapWithAnEarlierPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 6))
		office := connectOffice(network, "approver-1")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, errors.Join(err, submitAction(t, office, NewPayoutAction("east", []uint32{0}, buildList(11, 3)))))
		action := NewPayoutAction("south", []uint32{0}, buildList(5, 7))
		action.Repeats = "east"
		requireRepeatRefusal(t, office, action, `with --repeats "east" --repeats "week 2"`)

		action.SetRepeats([]string{"east", "week 2"})
		if notes, err := office.ReviewAction(t.Context(), action); err != nil || len(omitComparison(notes)) != 2 {
			t.Errorf("the review gave %q, %v; expected a note on each payout", notes, err)
		}
		requireNoError(t, submitAction(t, office, action))
		_, err = office.ReviewAction(t.Context(), NewPayoutAction("next", []uint32{0}, buildList(2, 12)))
		if err == nil || !strings.HasSuffix(err.Error(), `with --repeats "south"`) {
			t.Errorf("error is %v, expected only the name of the payout that acknowledges the others", err)
		}
	})
}

func TestAcknowledgedRowHidesNoOverlapOfACorrection(t *testing.T) {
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
		requireRepeatRefusal(t, office, correction, `"week 2", approved on 2000-01-01T00:00:20Z, has paid 2 of these 4 rows`)
	})
}

func TestRepeatedNamesAreSignedInAnyOrder(t *testing.T) {
	var first, second Action
	first.SetRepeats([]string{"north", "south", "east"})
	second.SetRepeats([]string{"east", "", "south", "north", "south"})
	if !first.Equal(second) || len(first.listRepeats()) != 3 {
		t.Errorf("the names are %q and %q, expected the same three", first.listRepeats(), second.listRepeats())
	}
	if second.SetRepeats(slices.Clone(first.OtherRepeats)); first.Equal(second) {
		t.Error("an action with fewer names is equal")
	}
}

func TestApproverIsToldWhatAProposalFromBeforeFormat3Does(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		action := NewPayoutAction("north", []uint32{0}, buildList(2, 3))
		network, _ := startWithOldPayout(t, 5, ledger.KindRevisePayout, action)
		action.PayoutName = "north final"
		_, err := connectOffice(network, "approver-2").ReviewAction(t.Context(), action)
		requireError(t, err, "can pay 3 more")

		correction := Proposal{Action: NewPayoutAction("north", []uint32{0}, buildList(2, 2))}
		correction.Replaces = &ReplacedApproval{Payers: action.Payers, Outputs: action.Outputs}
		if description := correction.Describe(network.Genesis); !strings.Contains(description, "pay from their own balances") {
			t.Errorf("expected the payers' own balances in:\n%s", description)
		}
	})
}
