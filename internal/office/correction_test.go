package office

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// approveOnline is approveAction with the current height, if only online approvers can sign action.
func approveOnline(t *testing.T, office *Office, action Action) *Proposal {
	if action.KnownHeight == 0 && (action.Repeats != "" || action.Kind == ledger.KindReplaceKey || action.Kind == ledger.KindReversePayout) {
		_, err := office.GetTime(t.Context())
		requireNoError(t, err)
		action.KnownHeight = office.Client.GetVerifiedHeight()
	}
	return approveAction(t, office.Client.Genesis, action)
}

// executeInFormat4 executes action as an earlier release did, without the checks of SubmitProposal.
func executeInFormat4(t *testing.T, network *apitest.Network, action Action) *Proposal {
	proposal := approveAction(t, network.Genesis, action)
	executeUnchecked(t, network, proposal)
	proposal.Format = map[ledger.Kind]int{ledger.KindApprovePayout: 1, ledger.KindRevisePayout: 2}[action.Kind]
	return proposal
}

func executeUnchecked(t *testing.T, network *apitest.Network, proposal *Proposal) {
	transactions, err := proposal.assembleTransactions()
	for _, transaction := range transactions {
		err = errors.Join(err, network.Submit(t.Context(), [][]byte{transaction}))
	}
	requireNoError(t, err)
	network.AdvanceBlocks(1)
}

// startWithOldPayout returns an upgraded network in which action, an approval, has executed with kind before the upgrade.
func startWithOldPayout(t *testing.T, accountCount int, kind ledger.Kind, action Action) (*apitest.Network, *Proposal) {
	network := apitest.StartInFormat(t, accountCount, chain.Format4)
	action.Kind = kind
	proposal := executeInFormat4(t, network, action)
	network.Upgrade()
	return network, proposal
}

func submitAction(t *testing.T, office *Office, action Action) error {
	result, err := office.SubmitProposal(t.Context(), approveOnline(t, office, action))
	return errors.Join(err, errors.Join(result.Rejections...))
}

func TestCorrectionShowsItsDifferenceAndReplacesTheUnpaidRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-1")
		run.List = buildList(2, 1)
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)

		run.List, run.Proposal = buildList(2, 4), nil
		run.List.Rows[0].Amount++
		requireError(t, office.PrepareCorrection(t.Context(), new(NewPayoutAction(run.Name, []uint32{0}, run.List)), true), "has been paid 100.00 XTS")
		run.List.Rows[0].Amount, run.List.Rows[1].Amount = rowAmount, 900
		run.List.Rows = append(run.List.Rows[:2], run.List.Rows[3])
		action := NewPayoutAction(run.Name, []uint32{0}, run.List)
		requireError(t, submitAction(t, office, action), "so that the approvers see the difference")

		requireError(t, office.PrepareCorrection(t.Context(), &action, false), "has already paid 1 of these accounts, last on 2000-01-01T00:00:30Z")
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, true))
		description := approveAction(t, network.Genesis, action).Describe(network.Genesis)
		for _, expected := range []string{"Removed:     payer 100105", "1 rows added, 1 removed, 1 changed", "Changed:     100396, from 100.00 to 9.00 XTS", "Removed:     100493, 100.00"} {
			if !strings.Contains(description, expected) {
				t.Errorf("expected %q in:\n%s", expected, description)
			}
		}
		requireNoError(t, submitAction(t, office, action))
		outcomes, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusAlreadyPaid: 1, payout.StatusPaid: 2})
		requireBalance(t, network, 0, -2*rowAmount-900)
	})
}

func TestRepeatedRunSubmitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(rowCount-1, 4)) // The last account does not exist.
		office := connectOffice(network, "approver-1")
		_, freezeError := office.SetFrozen(t.Context(), rowCount, true)
		_, runError := office.RunPayout(t.Context(), run)
		reversal, err := office.PrepareReversal(t.Context(), run.Name, rowCount-1, new(uint32(0)))
		requireNoError(t, errors.Join(freezeError, runError, err, submitAction(t, office, reversal)))
		before, _ := network.State.GetAccount(0)
		outcomes, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusAlreadyPaid: 1, payout.StatusRejected: 2, payout.StatusReversed: 1})
		network.AdvanceBlocks(1)
		if after, _ := network.State.GetAccount(0); after != before {
			t.Errorf("the payer's account changed from %+v to %+v", before, after)
		}
	})
}

func TestProposalOfSeveralTransactionsCannotBeCutOrRebased(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(2)
	action := NewPayoutAction("week", []uint32{0}, buildList(0, ledger.MaxRows+1))
	action.Replaces, action.Notes = &ReplacedApproval{Outputs: action.Outputs[:1]}, []string{"1 row is hidden"}
	for name, modify := range map[string]func(*Proposal){
		"": func(*Proposal) {},
		"cut": func(p *Proposal) {
			p.Outputs, p.Approvals[0].Signatures, p.Approvals[1].Signatures = p.Outputs[:ledger.MaxRows], p.Approvals[0].Signatures[:1], p.Approvals[1].Signatures[:1]
		},
		"base":          func(p *Proposal) { p.Replaces = &ReplacedApproval{Outputs: p.Outputs} },
		"notes":         func(p *Proposal) { p.Notes = nil },
		"repeats":       func(p *Proposal) { p.Repeats = "other" },
		"other repeats": func(p *Proposal) { p.OtherRepeats = []string{"other"} },
		"base salt":     func(p *Proposal) { p.Replaces = &ReplacedApproval{Outputs: p.Replaces.Outputs, Salt: [8]byte{1}} },
		"source":        func(p *Proposal) { p.Account++ },
		"expiry":        func(p *Proposal) { p.ExpirySlot++ },
	} {
		proposal, path := approveAction(t, genesis, action), filepath.Join(t.TempDir(), "proposal")
		modify(proposal)
		requireNoError(t, proposal.Write(path))
		data, err := os.ReadFile(path)
		requireNoError(t, errors.Join(err, os.WriteFile(path, append([]byte("\ufeff"), data...), 0o600)))
		if _, err := ReadProposal(genesis, path); (err == nil) != (name == "") {
			t.Errorf("modification %q gave %v", name, err)
		}
	}
}

func TestExpiredOrRevokedApprovalsDoNotExecute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		expired, unsigned := approveAction(t, network.Genesis, issueAction), NewProposal(network.Genesis, issueAction, time.Now().Add(time.Hour))
		network.AdvanceBlocks(365)
		requireError(t, unsigned.CheckExpiry(network.Genesis, time.Now()), "expired on")
		result, err := office.SubmitProposal(t.Context(), expired)
		requireError(t, errors.Join(append(result.Rejections, err)...), "has expired")

		executed, pending := approveAction(t, network.Genesis, issueAction), approveAction(t, network.Genesis, issueAction)
		_, err = office.SubmitProposal(t.Context(), executed)
		replacement := NewRolesAction(ledger.RoleApprover, []chain.Key{apitest.DerivePublicKey("approver-2")}, []chain.Key{apitest.DerivePublicKey("successor")})
		requireNoError(t, errors.Join(err, submitAction(t, office, replacement)))
		if result, err := office.SubmitProposal(t.Context(), executed); err != nil || !result.WasExecuted {
			t.Errorf("the executed proposal gave %+v, %v", result, err)
		}
		_, err = office.SubmitProposal(t.Context(), pending)
		requireError(t, err, "is not an approver in block")
		requireBalance(t, network, 1, 500)

		proposal := NewProposal(network.Genesis, issueAction, time.Now().Add(time.Hour))
		requireError(t, proposal.Approve(network.Genesis, apitest.DeriveKey("successor")), "pass --api")
		proof, err := office.Client.GetRoles(t.Context())
		requireNoError(t, err)
		proposal.RoleProof = proof.Encode()
		requireError(t, proposal.Approve(network.Genesis, apitest.DeriveKey("approver-2")), "not an approver")
		requireNoError(t, proposal.Approve(network.Genesis, apitest.DeriveKey("successor")))
	})
}

func TestRowsPaidBeforeTheirCorrectionDoNotHoldUpTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paidCount = maxListedRows + 5
		network, run := startPayout(t, buildList(2, 30))
		office, corrected := connectOffice(network, "payer"), buildList(2, 30)
		for index := range corrected.Rows {
			corrected.Rows[index].Amount = 7
		}
		action := NewPayoutAction(run.Name, []uint32{0}, corrected)
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		run.List = buildList(2, paidCount)
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)

		run.List, run.Proposal = corrected, approveAction(t, network.Genesis, action)
		result, err := office.SubmitProposal(t.Context(), run.Proposal)
		if err != nil || !result.IsPartial || len(result.Rejections) != maxListedRows+1 {
			t.Fatalf("the correction gave %+v, %v", result, err)
		}
		outcomes, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusMismatch: paidCount, payout.StatusPaid: 5})
		requireError(t, payout.Report{Rows: corrected.Rows, Outcomes: outcomes}.CheckRejections(), "100.00, which is paid")
		requireBalance(t, network, 0, -paidCount*rowAmount-5*7)
	})
}

func TestApproverIsToldOfARepeatedPayoutAndOfUnknownAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-2")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		const paid = `"week 2", approved on 2000-01-01T00:00:20Z, has paid 3 of these 3 rows, last on 2000-01-01T00:00:30Z`
		repeated := NewPayoutAction("week 2 final", []uint32{0}, run.List)
		_, err = office.ReviewAction(t.Context(), repeated)
		requireError(t, err, paid)
		requireError(t, submitAction(t, office, repeated), paid)
		_, err = office.ReviewAction(t.Context(), NewPayoutAction("Week02", []uint32{0}, buildList(50, 3)))
		requireError(t, err, `the payout "week 2"`)

		repeated.Repeats = "week 2"
		for expected, action := range map[string]Action{
			paid: repeated, "1 of the accounts do not exist": NewPayoutAction("week 20", []uint32{0}, buildList(rowCount, 3)),
			"3 of these rows, 300.00 XTS, are already paid, last on 2000-01-01T00:00:30Z; this approval pays only 1 rows": NewPayoutAction("week 2", []uint32{0}, buildList(2, 4)),
		} {
			notes, err := office.ReviewAction(t.Context(), action)
			if notes = omitComparison(notes); err != nil || len(notes) != 1 || !strings.Contains(notes[0], expected) {
				t.Errorf("%s gave %q, %v; expected %q", action.PayoutName, notes, err, expected)
			}
		}
	})
}

func TestApproverIsToldOfACorrectionWithThePaidFileOfAnotherPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-2")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireNoError(t, submitAction(t, office, NewPayoutAction("south", []uint32{0}, buildList(50, 3))))
		action := NewPayoutAction("south", []uint32{0}, run.List)
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		const paid = "has paid 3 of these 3 rows"
		_, err = office.ReviewAction(t.Context(), action)
		requireError(t, err, paid)
		requireError(t, submitAction(t, office, action), paid)

		action.Repeats = run.Name
		action.Outputs = append(action.Outputs[:1:1], action.Replaces.Outputs...)
		notes, err := office.ReviewAction(t.Context(), action)
		if err != nil || len(notes) != 2 || !strings.Contains(notes[1], "has paid 1 of these 1 rows") {
			t.Errorf("the acknowledged correction gave %q, %v; expected a note on its added row", notes, err)
		}
		requireNoError(t, submitAction(t, office, action))
	})
}

func TestUnfundedApprovalIsNotSubmittedAndStaysUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, list := apitest.Start(t, 2), buildList(0, 1)
		list.Rows[0].Amount = apitest.OpeningBalance + 500
		action := NewPayoutAction("week", []uint32{1}, list)
		run := PayoutRun{Name: "week", List: list, PayerKey: apitest.DeriveKey(1), RowsPerBlock: 1}
		run.Proposal = approveAction(t, network.Genesis, action)
		office := connectOffice(network, "payer")
		_, err := office.RunPayout(t.Context(), run)
		requireError(t, err, "lacks 5.00 XTS")
		_, err = connectOffice(network, "auditor").SubmitProposal(t.Context(), run.Proposal)
		requireError(t, err, "lacks 5.00 XTS")
		requireError(t, submitAction(t, connectOffice(network, "registrar"), action), "cannot fund the unpaid rows")
		requireNoError(t, submitAction(t, office, issueAction))
		for range 2 {
			_, err = office.RunPayout(t.Context(), run)
			requireNoError(t, err)
		}
		requireBalance(t, network, 1, -apitest.OpeningBalance)
	})
}

// Such payouts hold no approval number, so only the office log orders them.
func TestReviewRefusesAnOlderRepeatFromBeforeTheUpgrade(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		synctest.Test(t, func(t *testing.T) {
			network, list := apitest.StartInFormat(t, 5, chain.Format4), buildList(2, 3)
			approveRows := func(name string, rows []payout.Row) {
				action := NewPayoutAction(name, []uint32{0}, &payout.List{Rows: rows})
				action.Kind = ledger.KindRevisePayout
				executeInFormat4(t, network, action)
			}
			// The second payout has the row that the first leaves unpaid.
			approveRows(names[0], list.Rows)
			network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: identifier.DerivePayoutID(names[0]), Outputs: list.ListOutputs()[1:]}, 0)
			requireBalance(t, network, 3, rowAmount)
			executeInFormat4(t, network, Action{Kind: ledger.KindClosePayout, PayoutName: names[0]})
			approveRows(names[1], list.Rows[:1])
			network.Upgrade()
			office := connectOffice(network, "approver-2")
			next := NewPayoutAction("next", []uint32{0}, list)
			next.Repeats, next.KnownHeight = names[0], network.State.GetSummary().Height
			_, err := office.ReviewAction(t.Context(), next)
			requireError(t, err, "repeats the rows or the name")
			next.Repeats = names[1]
			_, err = office.ReviewAction(t.Context(), next)
			requireNoError(t, err)
			requireNoError(t, submitAction(t, office, next))
		})
	}
}

func TestApproverIsToldOfAPaidFileUnderTheNameOfItsSmallRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office := connectOffice(network, "approver-2")
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		extra := NewPayoutAction("extra", []uint32{0}, buildList(2, 1))
		extra.Repeats = run.Name
		requireNoError(t, submitAction(t, office, extra))
		action := NewPayoutAction("extra", []uint32{0}, run.List)
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		const paid = "has paid 2 of these 2 rows"
		_, err = office.ReviewAction(t.Context(), action)
		requireError(t, err, paid)
		requireError(t, submitAction(t, office, action), paid)
	})
}

func TestReviewRefusesACorrectionThatBecomesARepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 4))
		office, first := connectOffice(network, "approver-2"), NewPayoutAction("south", []uint32{0}, buildList(4, 4))
		first.Repeats = run.Name
		requireNoError(t, submitAction(t, office, first))
		action := NewPayoutAction("south", []uint32{0}, buildList(4, 5))
		requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
		_, err := office.ReviewAction(t.Context(), action)
		requireNoError(t, err)
		for _, list := range []*payout.List{buildList(3, 6), run.List} {
			action.Outputs = list.ListOutputs()
			requireRepeatRefusal(t, office, action, `with --repeats "week 2"`)
		}
	})
}

func TestReviewRefusesTheFileOfAPayoutThatWasClosedPartlyPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 5))
		run.List = buildList(2, 2)
		_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireNoError(t, err)
		office := connectOffice(network, "approver-2")
		requireNoError(t, submitAction(t, office, Action{Kind: ledger.KindClosePayout, PayoutName: run.Name}))

		action := NewPayoutAction("again", []uint32{0}, buildList(2, 5))
		_, err = office.ReviewAction(t.Context(), action)
		requireError(t, err, "has paid 2 of these 5 rows")
		requireError(t, submitAction(t, office, action), "has paid 2 of these 5 rows")

		action.Outputs = action.Outputs[2:]
		_, err = office.ReviewAction(t.Context(), action)
		requireNoError(t, err)
		requireNoError(t, submitAction(t, office, action))
	})
}

// The ledger keeps the paid rows that a correction omits, so the review must compare them too.
func TestReviewCountsThePaidRowsThatACorrectionOmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 4))
		office := connectOffice(network, "approver-2")
		south := PayoutRun{Name: "south", List: buildList(10, 4), PayerKey: apitest.DeriveKey(0), RowsPerBlock: 4}
		south.Proposal = approveAction(t, network.Genesis, NewPayoutAction(south.Name, []uint32{0}, south.List))
		_, err := office.RunPayout(t.Context(), south)
		requireNoError(t, err)

		action := NewPayoutAction(south.Name, []uint32{0}, buildList(2, 1))
		action.Repeats = run.Name
		_, err = office.ReviewAction(t.Context(), action)
		requireNoError(t, err)
		requireError(t, office.PrepareCorrection(t.Context(), &action, true), "nor be removed")
		requireError(t, submitAction(t, office, action), "were not removed")
	})
}

func TestBaseSaltShowsAnApprovalAfterTheKnownHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 5)
		office := connectOffice(network, "approver-2")
		requireNoError(t, submitAction(t, office, NewPayoutAction("other", []uint32{0}, buildList(4, 1))))
		correction := NewPayoutAction("week", []uint32{0}, buildList(2, 2))
		correction.KnownHeight = office.Client.GetVerifiedHeight()
		first := approveAction(t, network.Genesis, NewPayoutAction("week", []uint32{0}, buildList(2, 1)))
		_, err := office.SubmitProposal(t.Context(), first)
		requireNoError(t, err)
		correction.Replaces = &ReplacedApproval{Payers: first.Payers, Outputs: first.Outputs}
		requireError(t, submitAction(t, office, correction), "new proposal")
		correction.Replaces.Salt = first.Salt
		_, err = office.ReviewAction(t.Context(), correction)
		requireNoError(t, errors.Join(err, submitAction(t, office, correction)))
	})
}

func TestRepeatedSubmissionOfACorrectionSucceedsAfterAReversal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 2))
		office, correction := connectOffice(network, "approver-1"), NewPayoutAction(run.Name, []uint32{0}, buildList(2, 3))
		_, err := office.RunPayout(t.Context(), run)
		requireNoError(t, errors.Join(err, office.PrepareCorrection(t.Context(), &correction, true)))
		proposal := approveAction(t, network.Genesis, correction)
		_, submitError := office.SubmitProposal(t.Context(), proposal)
		reversal, err := office.PrepareReversal(t.Context(), run.Name, 2, nil)
		requireNoError(t, errors.Join(submitError, err, submitAction(t, office, reversal)))
		result, err := office.SubmitProposal(t.Context(), proposal)
		requireNoError(t, errors.Join(err, errors.Join(result.Rejections...)))
		requireError(t, errors.Join(result.Warnings...), ledger.FormatAccount(2)+": "+reversedRowReason)
	})
}

func TestRefusalNamesAnUnnamedPayoutByAnIDThatRepeatsAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startWithOldPayout(t, 5, ledger.KindApprovePayout, NewPayoutAction("pilot", []uint32{0}, buildList(2, 2)))
		office, next := connectOffice(network, "approver-2"), NewPayoutAction("week", []uint32{0}, buildList(2, 2))
		id := fmt.Sprintf("id:%x", identifier.DerivePayoutID("pilot"))
		_, err := office.ReviewAction(t.Context(), next)
		requireError(t, err, "--repeats "+id)
		next.SetRepeats([]string{id})
		_, err = office.ReviewAction(t.Context(), next)
		requireNoError(t, errors.Join(err, submitAction(t, office, next)))
	})
}

// The first transaction repeats a row, and the second does not.
func TestPartlyRejectedApprovalOfFormat1IsReportedAsPartial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = ledger.MaxRows + 1
		network, old := apitest.StartInFormat(t, 2+rowCount, chain.Format4), NewPayoutAction("second", []uint32{0}, buildList(2, rowCount))
		executeInFormat4(t, network, NewPayoutAction("first", []uint32{0}, buildList(2, 1)))
		old.Kind = ledger.KindApprovePayout
		run := PayoutRun{Name: "second", List: buildList(2, rowCount), PayerKey: apitest.DeriveKey(0), RowsPerBlock: rowCount}
		run.Proposal = executeInFormat4(t, network, old)
		network.Upgrade()
		office := connectOffice(network, "approver-2")
		result, err := office.SubmitProposal(t.Context(), run.Proposal)
		if err != nil || !result.IsPartial || result.Outcomes[rowCount-1] != ledger.OutcomeConfirmed {
			t.Fatalf("IsPartial is %t with the error %v, expected an approval of the last row", result.IsPartial, err)
		}
		requireError(t, errors.Join(result.Rejections...), ledger.OutcomeRepeatsEarlier.String())
		_, err = office.RunPayout(t.Context(), run)
		requireError(t, err, "not in the approved payout")
		correction := NewPayoutAction("second", []uint32{0}, buildList(2, rowCount))
		correction.SetRepeats([]string{"first"})
		requireNoError(t, office.PrepareCorrection(t.Context(), &correction, true))
		requireNoError(t, submitAction(t, office, correction))
		run.List = buildList(2, 1)
		_, err = office.RunPayout(t.Context(), run)
		requireNoError(t, err)
	})
}

func TestNoteOnDeletedRowsHasThePayoutsPaidCount(t *testing.T) {
	// The revision digest follows the fields of format 1, which a candidate has after the size of its name.
	empty := new(system.Payout)
	encoded := empty.Encode()
	encoded[len(empty.EncodeCandidate())-1] = 1
	record, err := system.DecodePayout(encoded)
	requireNoError(t, err)
	record.PaidCount = 4
	const deleted, wholeFile = "has paid 4 rows, which the ledger no longer lists", "was approved with this whole file and "
	for _, test := range []struct {
		repeat   system.Repeat
		expected string
	}{
		{system.Repeat{LatestRowCount: 4}, wholeFile + deleted},
		{system.Repeat{UnacknowledgedRowCount: 4, NeedsName: true}, wholeFile + deleted},
		{system.Repeat{NeedsName: true}, deleted},
	} {
		if text := formatPaidRows(record, test.repeat, system.NewCandidate("", []ledger.Output{{Recipient: 2, Amount: 5}}), ""); text != test.expected {
			t.Errorf("%+v: text is %q, expected %q", test.repeat, text, test.expected)
		}
	}
}

func TestReversalNeedsARefundAccountOnceAnUnfundedPayoutHadAnotherPayer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startWithOldPayout(t, 5, ledger.KindRevisePayout, NewPayoutAction("week", []uint32{0}, buildList(2, 2)))
		office := connectOffice(network, "approver-1")
		_, runError := office.RunPayout(t.Context(), PayoutRun{Name: "week", List: buildList(2, 1), PayerKey: apitest.DeriveKey(0), RowsPerBlock: 1})
		_, err := office.PrepareReversal(t.Context(), "week", 2, nil)
		correction := NewPayoutAction("week", []uint32{1}, buildList(2, 2))
		requireNoError(t, errors.Join(runError, err, office.PrepareCorrection(t.Context(), &correction, true)))
		requireNoError(t, submitAction(t, office, correction))
		_, err = office.PrepareReversal(t.Context(), "week", 2, nil)
		requireError(t, err, "--to")
		reversal, err := office.PrepareReversal(t.Context(), "week", 2, new(uint32(0)))
		requireNoError(t, errors.Join(err, submitAction(t, office, reversal)))
		requireBalance(t, network, 0, 0)
	})
}

func TestEveryOfflineCorrectionOfAnUnfundedPayoutStatesThatItsPayersPay(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(5)
	for _, kind := range []ledger.Kind{ledger.KindRevisePayout, ledger.KindFundPayout} {
		action := NewPayoutAction("week", []uint32{0}, buildList(2, 1))
		action.Kind = kind
		for correctionCount := uint32(1); correctionCount <= 3; correctionCount++ {
			earlier := approveAction(t, genesis, action)
			action = NewPayoutAction("week", []uint32{0}, buildList(2, 1+correctionCount))
			action.SetReplaced(earlier)
			description := approveAction(t, genesis, action).Describe(genesis)
			if strings.Contains(description, "own balances") != (kind == ledger.KindRevisePayout) {
				t.Errorf("correction %d of a %v reads:\n%s", correctionCount, kind, description)
			}
		}
	}
}

func TestPayoutOfFormat1WithAnArabicCommaIsFoundByItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "Week 2\u060c north"
		network, id := apitest.StartInFormat(t, 5, chain.Format4), ledger.DerivePayoutID("week 2\u060c north")
		action := NewPayoutAction(name+" (0.1.0)", []uint32{0}, buildList(2, 2))
		if identifier.DerivePayoutID(action.PayoutName) != id {
			t.Fatalf("%q does not have the ID %x", action.PayoutName, id)
		}
		action.Kind = ledger.KindApprovePayout
		stored, path := approveAction(t, network.Genesis, action), filepath.Join(t.TempDir(), "week.proposal")
		stored.Format, stored.PayoutName = 1, name
		requireNoError(t, stored.Write(path))
		proposal, err := ReadProposal(network.Genesis, path)
		requireNoError(t, err)
		requireName := func(office *Office, proposal *Proposal, expected string) {
			t.Helper()
			if resolved, err := office.ResolveName(t.Context(), name, proposal); err != nil || resolved != expected {
				t.Fatalf("ResolveName gave %q and the error %v, expected %q", resolved, err, expected)
			}
		}
		requireName(connectOffice(apitest.Start(t, 5), "approver-1"), nil, name)
		requireName(nil, proposal, action.PayoutName)
		executeUnchecked(t, network, proposal)
		network.Upgrade()
		office := connectOffice(network, "approver-1")
		_, err = office.SubmitProposal(t.Context(), proposal)
		requireNoError(t, err)
		requireName(office, nil, action.PayoutName)
		requireNoError(t, submitAction(t, office, NewPayoutAction("Week 2, north", []uint32{0}, buildList(4, 1)))) // the later ID of name
		requireName(office, nil, name)
	})
}

func TestRepeatsHintHasAnIDForANameThatAShellWouldChange(t *testing.T) {
	for name, isQuoted := range map[string]bool{
		"2027-w02": true, "الأسبوع 2، الشمال": true, "کمک\u200cهای هفته 2": false, "week $1": false, `the "north"`: false, "-w2": false, "w2!": false,
	} {
		id := identifier.DerivePayoutID(name)
		expected := fmt.Sprintf(" --repeats id:%x", id)
		if isQuoted {
			expected = ` --repeats "` + name + `"`
		}
		for _, hint := range []string{formatRepeatFlags(Action{Repeats: name}, nil), formatRepeatFlags(Action{}, []system.Repeat{{ID: id, Name: name, NeedsName: true}})} {
			if hint != expected {
				t.Errorf("the hint for %q is %q, expected %q", name, hint, expected)
			}
		}
	}
}
