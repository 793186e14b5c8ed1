package office

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// Accounts 0 and 1 are payers, and the next rowCount accounts are recipients. The rows add up to one opening balance.
const (
	rowCount  = 100
	rowAmount = apitest.OpeningBalance / rowCount
)

func buildList(first, count uint32) *payout.List {
	list := new(payout.List)
	for index := range count {
		list.Rows = append(list.Rows, payout.Row{Number: int(index) + 2, Output: ledger.Output{Recipient: first + index, Amount: rowAmount}})
	}
	return list
}

func startPayout(t *testing.T, list *payout.List) (*apitest.Network, PayoutRun) {
	network := apitest.Start(t, 2+rowCount)
	proposal := approveAction(t, network.Genesis, NewPayoutAction("week 2", []uint32{0, 1}, list))
	_, err := connectOffice(network, "approver-1").SubmitProposal(t.Context(), proposal)
	requireNoError(t, err)
	return network, PayoutRun{Name: "Week-2", List: list, PayerKey: apitest.DeriveKey(0), Proposal: proposal, RowsPerBlock: 30}
}

func requireStatuses(t *testing.T, outcomes []payout.Outcome, expected map[payout.Status]int) {
	t.Helper()
	counts := make(map[payout.Status]int)
	for _, outcome := range outcomes {
		counts[outcome.Status]++
	}
	if !maps.Equal(counts, expected) {
		t.Fatalf("statuses = %v, expected %v", counts, expected)
	}
}

func requirePaidOnce(t *testing.T, network *apitest.Network) {
	t.Helper()
	for index := range uint32(rowCount) {
		requireBalance(t, network, 2+index, rowAmount)
	}
}

func TestInterruptedRunResumesInAnotherOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, rowCount))
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second) // One block has executed; 30 more rows are pending.
		defer cancel()
		outcomes, err := connectOffice(network, "approver-1").RunPayout(ctx, run)
		if !errors.Is(err, ErrUnconfirmed) {
			t.Fatalf("interrupted run returned %v", err)
		}
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 30, payout.StatusUnconfirmed: 70})

		slices.Reverse(run.List.Rows)
		outcomes, err = connectOffice(network, "approver-1").RunPayout(t.Context(), run)
		if err != nil || slices.ContainsFunc(outcomes, func(outcome payout.Outcome) bool { return !outcome.IsPaid() }) {
			t.Fatalf("second run returned %v, %v", outcomes, err)
		}
		requirePaidOnce(t, network)
		outcomes, err = connectOffice(network, "approver-1").RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusAlreadyPaid: rowCount})
		requireBalance(t, network, 0, -apitest.OpeningBalance)
	})
}

func TestConcurrentRunsWithOverlappingListsPayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, rowCount))
		var group sync.WaitGroup
		outcomes := make([][]payout.Outcome, 3)
		// Runs 0 and 2 share a payer and so compete for sequence numbers.
		for index, list := range []*payout.List{buildList(2, 60), buildList(32, 50), buildList(42, 60)} {
			office, run := connectOffice(network, "approver-1"), run
			run.List, run.PayerKey = list, apitest.DeriveKey(index%2)
			group.Go(func() {
				var err error
				if outcomes[index], err = office.RunPayout(t.Context(), run); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		requireStatuses(t, slices.Concat(outcomes...), map[payout.Status]int{payout.StatusPaid: rowCount, payout.StatusAlreadyPaid: 70})
		requirePaidOnce(t, network)
	})
}

func TestUnknownAndFrozenRecipientsAreRejectedWithTheReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(rowCount, 3)) // The third account does not exist.
		office := connectOffice(network, "approver-1")
		_, err := office.SetFrozen(t.Context(), rowCount+1, true)
		requireNoError(t, err)
		outcomes, runError := office.RunPayout(t.Context(), run)
		report, _, reportError := office.ReportPayout(t.Context(), run.Name, run.List)
		requireNoError(t, errors.Join(runError, reportError))
		for index, reason := range []string{"", ledger.OutcomeRecipientFrozen.String(), "unknown account; once it exists, a correction must add this row"} {
			if outcomes[index].Reason != reason || !strings.HasSuffix(report[index].Reason, reason) || outcomes[index].IsPaid() != (index == 0) || report[index].IsPaid() != (index == 0) {
				t.Errorf("row %d: run gave %+v and the report %+v; expected the reason %q", index, outcomes[index], report[index], reason)
			}
		}
	})
}

func TestRunIsRefusedBeforeAnyPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := buildList(2, rowCount)
		list.Rows[0].Amount--
		network, approved := startPayout(t, list)
		for expected, modify := range map[string]func(*PayoutRun){
			"row 2: the approved amount is 99.99":      func(run *PayoutRun) { run.List = buildList(2, 5) },
			"row 2: the account is not in the approve": func(run *PayoutRun) { run.List = buildList(1, 1) },
			"not among the approved payers":            func(run *PayoutRun) { run.PayerKey = apitest.DeriveKey(2) },
			"has no account":                           func(run *PayoutRun) { run.PayerKey = apitest.DeriveKey("other") },
			"not an approval of the payout":            func(run *PayoutRun) { run.Name = "week 3" },
			"the ledger has no payout":                 func(run *PayoutRun) { run.Name, run.Proposal = "week 3", nil },
		} {
			run := approved
			modify(&run)
			_, err := connectOffice(network, "approver-1").RunPayout(t.Context(), run)
			requireError(t, err, expected)
		}
		network.AdvanceBlocks(1)
		requireBalance(t, network, 2, 0)
	})
}

// The account's history proves only a hash of a long outcome summary, from which no row's outcome can be read.
func TestAlternatingOutcomesAreAllProven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pairCount = 500
		network, list := apitest.Start(t, 1+pairCount), new(payout.List)
		for index := range uint32(pairCount) {
			list.Rows = append(list.Rows, payout.Row{Output: ledger.Output{Recipient: 1 + index, Amount: 1}}, payout.Row{Output: ledger.Output{Recipient: 9000 + index, Amount: 1}})
		}
		outcomes, err := connectOffice(network, "payer").RunPayout(t.Context(), PayoutRun{
			Name: "week", List: list, PayerKey: apitest.DeriveKey(0), RowsPerBlock: len(list.Rows),
			Proposal: approveAction(t, network.Genesis, NewPayoutAction("week", []uint32{0}, list)),
		})
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: pairCount, payout.StatusRejected: pairCount})
	})
}

// runConcurrently runs run under each name at once, and returns all outcomes and the number of blocks that it took.
func runConcurrently(t *testing.T, network *apitest.Network, run PayoutRun, names ...string) ([]payout.Outcome, uint64) {
	var group sync.WaitGroup
	outcomes, errs, startHeight := make([][]payout.Outcome, len(names)), make([]error, len(names)), network.State.GetSummary().Height
	for index, name := range names {
		office, run := connectOffice(network, "payer"), run
		run.Name = name
		group.Go(func() { outcomes[index], errs[index] = office.RunPayout(t.Context(), run) })
	}
	group.Wait()
	requireNoError(t, errors.Join(errs...))
	return slices.Concat(outcomes...), network.State.GetSummary().Height - startHeight
}

func TestRunsWithOnePayerTakeTurnsAndRepeatNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transactionCount = 12
		list := buildList(1, transactionCount*maxProvenRows)
		for index := range list.Rows {
			list.Rows[index].Amount = 1
		}
		network, count := apitest.Start(t, 1+len(list.Rows)), len(list.Rows)
		var previous string
		for _, name := range []string{"a", "b", "c"} {
			action := NewPayoutAction(name, []uint32{0}, list)
			action.Repeats, previous = previous, name
			requireNoError(t, submitAction(t, connectOffice(network, "payer"), action))
		}
		run := PayoutRun{List: list, PayerKey: apitest.DeriveKey(0), RowsPerBlock: count}
		outcomes, _ := runConcurrently(t, network, run, "a", "a")
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: count, payout.StatusAlreadyPaid: count})
		if payer, _ := network.State.GetAccount(0); payer.Sent.Count != transactionCount {
			t.Errorf("two runs of one payout executed %d transactions, expected %d", payer.Sent.Count, transactionCount)
		}
		outcomes, blockCount := runConcurrently(t, network, run, "b", "c")
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 2 * count})
		if blockCount != 2 {
			t.Errorf("runs of two payouts took %d blocks, expected 2", blockCount)
		}
	})
}

func TestRunEndsWhenItsKeyIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, rowCount))
		var group sync.WaitGroup
		approver, office := connectOffice(network, "approver-1"), connectOffice(network, "payer")
		group.Go(func() {
			if err := submitAction(t, approver, NewRolesAction(ledger.RolePayer, []chain.Key{apitest.DerivePublicKey("payer")}, nil)); err != nil {
				t.Error(err)
			}
		})
		startHeight := network.State.GetSummary().Height
		_, err := office.RunPayout(t.Context(), run)
		if blockCount := network.State.GetSummary().Height - startHeight; !errors.Is(err, ErrUnconfirmed) || !errors.Is(err, api.ErrNoRole) || blockCount > 2 {
			t.Errorf("the run ended after %d blocks with %v", blockCount, err)
		}
		group.Wait()
		_, err = approver.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requirePaidOnce(t, network)
	})
}

func TestRunOfAnUnfundedPayoutNeedsThePayersBalance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := buildList(2, 2)
		list.Rows[0].Amount = apitest.OpeningBalance
		network, proposal := startWithOldPayout(t, 4, ledger.KindRevisePayout, NewPayoutAction("week", []uint32{0}, list))
		run := PayoutRun{Name: "week", List: list, PayerKey: apitest.DeriveKey(0), Proposal: proposal, RowsPerBlock: 2}
		_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireError(t, err, "but the payer account 100008 holds")
		network.AdvanceBlocks(1)
		requireBalance(t, network, 0, 0)
	})
}

// The run has read its rows as unpaid. Before its second row executes, another payer pays that recipient.
func TestRunReportsTheStateOfARowThatAnotherPayerPaid(t *testing.T) {
	for name, test := range map[string]struct {
		paidAmount uint64
		nextKind   ledger.Kind
		expected   payout.Status
	}{
		"equal amount":     {rowAmount, 0, payout.StatusAlreadyPaid},
		"corrected amount": {rowAmount / 2, 0, payout.StatusMismatch},
		"closure":          {rowAmount, ledger.KindClosePayout, payout.StatusAlreadyPaid},
		"reversal":         {rowAmount, ledger.KindReversePayout, payout.StatusReversed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, run := startPayout(t, buildList(2, 2))
				approver := connectOffice(network, "approver-2")
				payConcurrently := sync.OnceFunc(func() {
					other := PayoutRun{Name: run.Name, List: buildList(2, 2), PayerKey: apitest.DeriveKey(1), RowsPerBlock: 2}
					other.List.Rows[1].Amount = test.paidAmount
					action := NewPayoutAction(run.Name, []uint32{0, 1}, other.List)
					requireNoError(t, approver.PrepareCorrection(t.Context(), &action, true))
					other.Proposal = approveAction(t, network.Genesis, action)
					_, err := approver.RunPayout(t.Context(), other)
					requireNoError(t, err)
					action = Action{Kind: test.nextKind, PayoutName: run.Name}
					if test.nextKind == ledger.KindReversePayout {
						action, err = approver.PrepareReversal(t.Context(), run.Name, 3, nil)
						requireNoError(t, err)
					}
					if test.nextKind != 0 {
						requireNoError(t, submitAction(t, approver, action))
					}
				})
				office := connectOffice(network, "payer")
				office.OnProgress = func(stage string, doneCount, _ int) {
					if stage == "Paying" && doneCount == 1 {
						payConcurrently()
					}
				}
				run.RowsPerBlock = 1
				outcomes, err := office.RunPayout(t.Context(), run)
				requireNoError(t, err)
				requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: 1, test.expected: 1})
			})
		})
	}
}

func TestRunDoesNotReportAReversedAndCorrectedRowAsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 2))
		approver := connectOffice(network, "approver-2")
		correctFirstRow := sync.OnceFunc(func() {
			reversal, err := approver.PrepareReversal(t.Context(), run.Name, 2, nil)
			requireNoError(t, errors.Join(err, submitAction(t, approver, reversal)))
			list := buildList(2, 2)
			list.Rows[0].Amount--
			correction := NewPayoutAction(run.Name, []uint32{0}, list)
			requireNoError(t, approver.PrepareCorrection(t.Context(), &correction, true))
			requireNoError(t, submitAction(t, approver, correction))
		})
		office := connectOffice(network, "payer")
		office.OnProgress = func(stage string, doneCount, _ int) {
			if stage == "Paying" && doneCount == 1 {
				correctFirstRow()
			}
		}
		run.RowsPerBlock = 1
		outcomes, err := office.RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusMismatch: 1, payout.StatusPaid: 1})
	})
}

// Of the three transactions of a run of 0.4.0, the second is lost in the upgrade.
func TestRunThatTheUpgradeInterruptedIsCompleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, list := apitest.StartInFormat(t, 2+rowCount, chain.Format4), buildList(2, rowCount)
		run := PayoutRun{Name: "week", List: list, PayerKey: apitest.DeriveKey(0), RowsPerBlock: rowCount}
		run.Proposal = approveAction(t, network.Genesis, NewPayoutAction(run.Name, []uint32{0}, list))
		executeUnchecked(t, network, run.Proposal)
		for _, sequence := range []uint64{0, 2} {
			contents := ledger.UnsignedTransaction{
				Kind: ledger.KindPayout, Encoding: ledger.EncodingSalted, Sequence: sequence, Payout: identifier.DerivePayoutID(run.Name), Outputs: list.ListOutputs()[10*sequence:][:10],
			}
			transaction, err := contents.Sign(network.Genesis.ID(), run.PayerKey)
			requireNoError(t, errors.Join(err, network.Submit(t.Context(), [][]byte{transaction})))
		}
		network.AdvanceBlocks(1)
		network.Upgrade()
		outcomes, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireNoError(t, err)
		requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusAlreadyPaid: 20, payout.StatusPaid: rowCount - 20})
		requirePaidOnce(t, network)
	})
}
