package office

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// Each week one household leaves and one joins. Three weeks in four have a correction, a reversal, or a closure after a
// quarter of the rows. The remainder of that closure names the closed payout, and the next week names the remainder.
// Only the week after a correction signs a known height.
func TestWeeklyPayoutsNeedOneNameAndAKnownHeightAfterACorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const weekCount, householdCount, amount = 16, 20, 10
		network := apitest.Start(t, 1+weekCount+householdCount)
		office, expectedChanges := connectOffice(network, "approver-2"), map[uint32]int64{}
		correctionHeights := map[string]uint64{}
		executeAction := func(action Action) {
			_, err := office.ReviewAction(t.Context(), action)
			requireNoError(t, err)
			requireNoError(t, submitAction(t, office, action))
		}
		approveRows := func(name, repeats string, rows []payout.Row) {
			action := NewPayoutAction(name, []uint32{0}, &payout.List{Rows: rows})
			action.Repeats, action.KnownHeight = repeats, correctionHeights[repeats]
			requireNoError(t, office.PrepareCorrection(t.Context(), &action, false))
			executeAction(action)
		}
		payRows := func(name string, rows []payout.Row) {
			outcomes, err := office.RunPayout(t.Context(), PayoutRun{
				Name: name, List: &payout.List{Rows: rows}, PayerKey: apitest.DeriveKey(0), RowsPerBlock: len(rows),
			})
			requireNoError(t, err)
			requireStatuses(t, outcomes, map[payout.Status]int{payout.StatusPaid: len(rows)})
		}
		var latestName string
		for week := range uint32(weekCount) {
			name, rows := fmt.Sprint("week ", week), buildList(1+week, householdCount).Rows
			for index := range rows {
				rows[index].Amount = amount
				expectedChanges[rows[index].Recipient] += amount
			}
			switch week % 4 {
			case 1:
				approveRows(name, latestName, rows[:householdCount-1])
				approveRows(name, "", rows)
				correctionHeights[name] = office.Client.GetVerifiedHeight()
			case 3:
				approveRows(name, latestName, rows)
				payRows(name, rows[:householdCount/4])
				executeAction(Action{Kind: ledger.KindClosePayout, PayoutName: name})
				latestName, name, rows = name, name+" remainder", rows[householdCount/4:]
				fallthrough
			default:
				approveRows(name, latestName, rows)
			}
			payRows(name, rows)
			if week%4 == 2 {
				reversal, err := office.PrepareReversal(t.Context(), name, rows[1].Recipient, nil)
				requireNoError(t, err)
				executeAction(reversal)
				executeAction(Action{Kind: ledger.KindClosePayout, PayoutName: name})
				expectedChanges[rows[1].Recipient] -= amount
			}
			latestName = name
		}
		for account, change := range expectedChanges {
			requireBalance(t, network, account, change)
		}
	})
}
