package office

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func TestRemovalOfAPaidRowIsRefusedOrReportedAtEveryStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0}, buildList(3, 2))
		late := action
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		run.List = buildList(2, 1)
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)

		requireError(t, office.PrepareCorrection(t.Context(), &late, true), "has been paid 100.00 XTS")
		_, err = office.ReviewAction(t.Context(), action)
		requireError(t, err, "has been paid 100.00 XTS")
		run.List, run.Proposal = buildList(3, 2), approveAction(t, network.Genesis, action)
		_, err = connectOffice(network, "registrar").SubmitProposal(t.Context(), run.Proposal)
		requireError(t, err, "it is unknown whether")
		result, err := office.SubmitProposal(t.Context(), run.Proposal)
		if err != nil || !result.IsPartial {
			t.Fatalf("the correction gave %+v and the error %v, expected IsPartial", result, err)
		}
		outcomes, err := office.RunPayout(t.Context(), run)
		requireError(t, err, "account "+ledger.FormatAccount(2)+": already paid")
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 2})
	})
}

func TestCorrectionReportsRowsThatChangeBetweenItsTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, list := apitest.Start(t, ledger.MaxRows+2), buildList(1, ledger.MaxRows+1)
		for index := range list.Rows {
			list.Rows[index].Amount = 10
		}
		office, first := connectOffice(network, "approver-1"), NewPayoutAction("week", []uint32{0}, list)
		requireNoError(t, submitAction(t, office, first))
		action := NewPayoutAction("week", []uint32{0}, list)
		action.Outputs[0].Amount, action.Outputs[1].Amount = 7, 7
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		payRow := func(index int) {
			rows := &payout.List{Rows: list.Rows[index : index+1]}
			_, err := office.RunPayout(t.Context(), PayoutRun{Name: "week", List: rows, PayerKey: apitest.DeriveKey(0), RowsPerBlock: 1})
			requireNoError(t, err)
		}
		payRow(0)
		proposal := approveAction(t, network.Genesis, action)
		transactions, err := proposal.assembleTransactions()
		requireNoError(t, errors.Join(err, office.Client.Submit(t.Context(), transactions[:1])))
		network.AdvanceBlocks(1)
		payRow(1)
		reversal, err := office.PrepareReversal(t.Context(), "week", 1, nil)
		requireNoError(t, errors.Join(err, submitAction(t, office, reversal)))

		result, err := office.SubmitProposal(t.Context(), proposal)
		if err != nil || len(result.Rejections) != 1 {
			t.Fatalf("the correction gave %v and the error %v, expected one omitted row", result.Rejections, err)
		}
		requireError(t, result.Rejections[0], ledger.FormatAccount(2))
	})
}

func TestRunReportsARejectedRowThatAnotherPayerHasPaidSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, other := connectOffice(network, "payer"), connectOffice(network, "approver-1")
		_, err := other.SetFrozen(t.Context(), 2, true)
		requireNoError(t, err)
		office.OnProgress = func(stage string, _, _ int) {
			if stage != "Paying" {
				return
			}
			office.OnProgress = nil
			_, unfreezeError := other.SetFrozen(t.Context(), 2, false)
			_, err := other.RunPayout(t.Context(), PayoutRun{Name: run.Name, List: buildList(2, 1), PayerKey: apitest.DeriveKey(1), RowsPerBlock: 1})
			requireNoError(t, errors.Join(unfreezeError, err))
		}
		outcomes, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusAlreadyPaid: 1, payout.StatusPaid: 2})
	})
}

func TestOmittedRowDoesNotHoldUpTheOthersOnceItsAccountExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(rowCount+1, 2))
		_, err := connectOffice(network, "registrar").EnrolKeys(t.Context(), []chain.Key{apitest.DerivePublicKey("late")})
		requireNoError(t, err)
		run.Proposal = nil
		outcomes, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 1, payout.StatusMismatch: 1})
	})
}

func TestRevokedPayerSubmitsNoRevocationAndGetsNoRefund(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, keys := connectOffice(network, "approver-1"), []chain.Key{apitest.DerivePublicKey(0)}
		run.List = buildList(2, 1)
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, errors.Join(err, submitAction(t, office, NewRolesAction(ledger.RolePayer, nil, keys))))
		revocation := NewRolesAction(ledger.RolePayer, keys, nil)
		requireError(t, submitAction(t, connectOffice(network, "0"), revocation), "nothing was submitted")
		requireNoError(t, submitAction(t, office, revocation))

		_, err = office.PrepareReversal(t.Context(), run.Name, 2, nil)
		requireError(t, err, "a revoked payer holds")
		_, err = office.PrepareReversal(t.Context(), run.Name, 2, new(uint32(1)))
		requireNoError(t, err)
		correction := NewPayoutAction(run.Name, []uint32{1}, run.List)
		requireNoError(t, office.PrepareCorrection(t.Context(), &correction, true))
		_, err = office.ReviewAction(t.Context(), correction)
		requireError(t, err, "a revoked payer holds")
		correction.Account = 1
		_, err = office.ReviewAction(t.Context(), correction)
		requireNoError(t, err)
		closure := Action{Kind: ledger.KindClosePayout, PayoutName: run.Name}
		_, err = office.ReviewAction(t.Context(), closure)
		requireError(t, err, "a revoked payer holds")
		_, freezeError := office.SetFrozen(t.Context(), 0, true)
		_, err = office.ReviewAction(t.Context(), closure)
		requireNoError(t, errors.Join(freezeError, err))
	})
}

func TestEnrolmentFitsTheSmallestBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.SetMaxBlockBytes(64 << 10)
		keys := make([]chain.Key, 2100)
		for index := range keys {
			keys[index] = apitest.DerivePublicKey(fmt.Sprint("new ", index))
		}
		enrolments, err := connectOffice(network, "registrar").EnrolKeys(t.Context(), keys)
		if err != nil || len(enrolments) != len(keys) {
			t.Errorf("%d enrolments and the error %v, expected %d", len(enrolments), err, len(keys))
		}
	})
}

func TestCorrectionWithAnotherSourceRefundsTheFirstAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0, 1}, run.List)
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		action.Account = 1
		if description := approveAction(t, network.Genesis, action).Describe(network.Genesis); !strings.Contains(description, "100008 gets back") {
			t.Errorf("the description does not name the first source:\n%s", description)
		}
		requireNoError(t, submitAction(t, office, action))
		requireBalance(t, network, 0, 0)
		requireBalance(t, network, 1, -3*rowAmount)
	})
}

func TestReplacedProposalSkipsNoCheckOfACorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0}, buildList(2, 4))
		run.List = buildList(2, 1)
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		action.Replaces = &ReplacedApproval{Payers: run.Proposal.Payers, Outputs: run.Proposal.Outputs[:2]}
		requireError(t, office.PrepareCorrection(t.Context(), &action, true), "is not the approval")
		action.Replaces.Outputs = run.Proposal.Outputs
		requireError(t, office.PrepareCorrection(t.Context(), &action, false), "pass --correct")
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, true))
	})
}

func TestCorrectionSignsTheBlockOfTheApprovalThatItShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0}, buildList(2, 4))
		connectHeight := office.Client.GetVerifiedHeight()
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		if action.KnownHeight != connectHeight+1 {
			t.Errorf("KnownHeight is %d, expected the block after %d", action.KnownHeight, connectHeight)
		}
	})
}

func TestPaidRowKeepsItsSourceAndACorrectionMustKnowThePresentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, stale := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0, 1}, run.List)
		payRow := func(recipient uint32) {
			rows := PayoutRun{Name: run.Name, List: buildList(recipient, 1), PayerKey: apitest.DeriveKey(0), RowsPerBlock: 1}
			_, err := office.RunPayout(t.Context(), rows)
			requireNoError(t, err)
		}
		payRow(2)
		requireNoError(t, office.PrepareCorrection(t.Context(), &stale, true))
		moved := stale
		moved.Account = 1
		requireNoError(t, submitAction(t, office, moved))
		stale.KnownHeight = office.Client.GetVerifiedHeight()
		requireError(t, submitAction(t, office, stale), ledger.OutcomeApprovalChanged.String())

		payRow(3)
		for _, recipient := range []uint32{2, 3} {
			reversal, err := office.PrepareReversal(t.Context(), run.Name, recipient, nil)
			requireNoError(t, errors.Join(err, submitAction(t, office, reversal)))
		}
		requireBalance(t, network, 0, 0)
		requireBalance(t, network, 1, -rowAmount)
	})
}

// Release 0.3.0 signs no earlier source.
func TestCorrectionThatSignsNoEarlierSourceCannotChangeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		action := NewPayoutAction(run.Name, []uint32{1}, buildList(2, 4))
		action.Replaces = &ReplacedApproval{Payers: run.Proposal.Payers, Outputs: run.Proposal.Outputs, Salt: run.Proposal.Salt}
		office := connectOffice(network, "approver-2")
		_, err := office.ReviewAction(t.Context(), action)
		requireError(t, err, "new proposal")
		requireError(t, submitAction(t, office, action), "new proposal")
		requireBalance(t, network, 0, -3*rowAmount)
		requireBalance(t, network, 1, 0)
	})
}

func TestCorrectionThatAddsAReversedRowAgainReportsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-1")
		_, runError := office.RunPayout(t.Context(), run)
		reversal, err := office.PrepareReversal(t.Context(), run.Name, 2, nil)
		requireNoError(t, errors.Join(runError, err, submitAction(t, office, reversal)))
		removal, addition := NewPayoutAction(run.Name, []uint32{0}, buildList(3, 2)), NewPayoutAction(run.Name, []uint32{0}, run.List)
		requireNoError(t, office.PrepareCorrection(t.Context(), &removal, true))
		requireNoError(t, submitAction(t, office, removal))
		addition.Replaces = &ReplacedApproval{Payers: removal.Payers, Outputs: removal.Outputs}
		addition.KnownHeight = office.Client.GetVerifiedHeight()
		requireError(t, submitAction(t, office, addition), ledger.FormatAccount(2)+": "+reversedRowReason)
		// Online, the replaced rows are the ledger's, which include the reversed one.
		addition.Replaces = nil
		requireNoError(t, office.PrepareCorrection(t.Context(), &addition, true))
		requireError(t, submitAction(t, office, addition), ledger.FormatAccount(2)+": "+reversedRowReason)
	})
}

func TestSecondApproverRefusesAFutureKnownBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "approver-2")
		for _, action := range []Action{issueAction, {Kind: ledger.KindReplaceKey}} {
			action.KnownHeight = network.State.GetSummary().Height + 20
			_, err := office.ReviewAction(t.Context(), action)
			requireError(t, err, "but the latest block is")
			action.KnownHeight = office.Client.GetVerifiedHeight()
			_, err = office.ReviewAction(t.Context(), action)
			requireNoError(t, err)
		}
	})
}

func TestOfflineCorrectionMustReplaceTheLatestProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-2")
		buildCorrection := func(earlier *Proposal, list *payout.List) Action {
			action := NewPayoutAction(run.Name, earlier.Payers, list)
			action.Replaces = &ReplacedApproval{Payers: earlier.Payers, Outputs: earlier.Outputs, Source: &earlier.Account, Salt: earlier.Salt}
			return action
		}
		latest := run.Proposal
		for _, list := range []*payout.List{buildList(2, 4), run.List} {
			latest = approveAction(t, network.Genesis, buildCorrection(latest, list))
			result, err := office.SubmitProposal(t.Context(), latest)
			requireNoError(t, errors.Join(err, errors.Join(result.Rejections...)))
		}
		withheld := buildCorrection(run.Proposal, buildList(2, 4))
		_, err := office.ReviewAction(t.Context(), withheld)
		requireError(t, err, "has another approval")
		requireError(t, submitAction(t, office, withheld), ledger.OutcomeApprovalChanged.String())
	})
}

func TestDescriptionStatesWhichEqualIssuesRejectAProposal(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(2)
	for repeatSlot, expected := range []string{"executed under version 0.3.0 or later", "executed under a later version than 0.3.0"} {
		proposal := Proposal{Action: issueAction}
		proposal.RepeatSlot = uint64(repeatSlot)
		if description := proposal.Describe(genesis); !strings.Contains(description, expected) {
			t.Errorf("expected %q in:\n%s", expected, description)
		}
	}
}
