package office

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

var runSeedCount = flag.Uint64("run-seeds", longtest.Choose[uint64](2, 5), "number of random schedules of concurrent payout runs")

const (
	randomRowCount, randomRunCount = 8, 3
	firstRandomRecipient           = 2
)

// recordedRun is the result of a run. startIndex and endIndex select the recorded states of its blocks.
type recordedRun struct {
	list                 *payout.List
	outcomes             []payout.Outcome
	startIndex, endIndex int
}

// changePayoutRandomly corrects and pays one row, or submits a reversal, a freeze, an unfreeze or a closure.
func changePayoutRandomly(t *testing.T, random *rand.Rand, approver *Office, name string) {
	offset := random.Uint32N(randomRowCount)
	action, err := Action{Kind: ledger.KindClosePayout, PayoutName: name}, error(nil)
	switch choice := random.IntN(12); {
	case choice < 4:
		list := buildList(firstRandomRecipient, randomRowCount)
		list.Rows[offset].Amount--
		action = NewPayoutAction(name, []uint32{0, 1}[:1+min(random.IntN(4), 1)], list)
		if approver.PrepareCorrection(t.Context(), &action, true) == nil {
			_, err = approver.RunPayout(t.Context(), PayoutRun{
				Name: name, List: &payout.List{Rows: list.Rows[offset : offset+1]}, PayerKey: apitest.DeriveKey(0),
				Proposal: approveAction(t, approver.Client.Genesis, action), RowsPerBlock: 1,
			})
			requireNoError(t, err)
		}
		return
	case choice < 8:
		action, err = approver.PrepareReversal(t.Context(), name, firstRandomRecipient+offset, nil)
	case choice < 11:
		_, err = approver.SetFrozen(t.Context(), firstRandomRecipient+offset, choice < 10)
		requireNoError(t, err)
		return
	}
	if err == nil {
		_, err = approver.SubmitProposal(t.Context(), approveOnline(t, approver, action))
		requireNoError(t, err)
	}
}

// isStatusTrue reports whether status describes a file's row of amount, whose recipient has the state row.
func isStatusTrue(status payout.Status, amount uint64, row system.PayoutRow) bool {
	switch status {
	case payout.StatusPaid, payout.StatusAlreadyPaid:
		return row == system.PayoutRow{Amount: amount, Paid: true}
	case payout.StatusReversed:
		return row.Reversed && row.Amount == amount
	case payout.StatusMismatch:
		return row.Amount != amount
	default:
		return !row.Paid
	}
}

func checkRecordedRun(t *testing.T, run recordedRun, states []*system.Payout) {
	for index, outcome := range run.outcomes {
		row, isTrue := run.list.Rows[index], false
		for _, state := range states[run.startIndex : run.endIndex+1] {
			if outcome.Reason == ledger.OutcomePayoutClosed.String() && !state.Closed {
				continue
			}
			isTrue = isTrue || isStatusTrue(outcome.Status, row.Amount, state.GetRow(row.Recipient))
		}
		if !isTrue || outcome.Status == payout.StatusUnconfirmed {
			t.Errorf("account %d has the outcome %+v, which no block during the run supports", row.Recipient, outcome)
		}
	}
}

// Three runs with two payers overlap while the approvers change the payout. Each status must be true in a block
// during its run, and each recipient must hold exactly what the payout's row says.
func TestRandomConcurrentRunsReportTrueStatuses(t *testing.T) {
	for seed := range *runSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkRandomRuns(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func checkRandomRuns(t *testing.T, random *rand.Rand) {
	const name, blockCount = "week", 60
	network := apitest.Start(t, firstRandomRecipient+randomRowCount)
	approver, interval := connectOffice(network, "approver-1"), network.Genesis.Parameters.BlockInterval
	approved := NewPayoutAction(name, []uint32{0, 1}, buildList(firstRandomRecipient, randomRowCount))
	requireNoError(t, submitAction(t, approver, approved))
	firstHeight := network.State.GetSummary().Height
	getIndex := func() int { return int(network.State.GetSummary().Height - firstHeight) }

	var group sync.WaitGroup
	var states []*system.Payout
	group.Go(func() {
		for ; len(states) < blockCount; time.Sleep(interval / 4) {
			if view := network.State.GetSystem(); int(view.Summary.Height-firstHeight) == len(states) {
				states = append(states, view.Payouts[identifier.DerivePayoutID(name)])
			}
		}
	})
	runs := make([]recordedRun, randomRunCount)
	for index := range runs {
		run, office := &runs[index], connectOffice(network, "payer")
		run.list = buildList(firstRandomRecipient, randomRowCount)
		rows := run.list.Rows
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		request := PayoutRun{Name: name, List: run.list, PayerKey: apitest.DeriveKey(index % 2)}
		request.RowsPerBlock = 1 + random.IntN(2)
		delay := time.Duration(random.Int64N(int64(2 * interval)))
		group.Go(func() {
			time.Sleep(delay)
			var err error
			run.startIndex = getIndex()
			run.outcomes, err = office.RunPayout(t.Context(), request)
			run.endIndex = getIndex()
			if errors.Is(err, ErrUnconfirmed) || err != nil && run.outcomes != nil {
				t.Errorf("run %d ended with %v", index, err)
			}
		})
	}
	for range 8 {
		changePayoutRandomly(t, random, approver, name)
	}
	group.Wait()

	for _, run := range runs {
		checkRecordedRun(t, run, states)
	}
	record := states[len(states)-1]
	for recipient, row := range record.ListRows() {
		if !row.Paid || row.Reversed {
			row.Amount = 0
		}
		requireBalance(t, network, recipient, int64(row.Amount))
	}
	requireBalance(t, network, 0, -int64(record.PaidTotal+record.Balance))
}
