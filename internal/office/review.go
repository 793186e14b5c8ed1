package office

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
)

const (
	// MaxClockDifference is the largest difference from the certified time that does not count as a wrong clock.
	MaxClockDifference = time.Hour
	// repeatWindow is how long an equal redemption counts as a mistake. It is shorter than a weekly cycle.
	repeatWindow = 6 * 24 * time.Hour
)

// NewSupplyAction returns an issue or a redemption, which is rejected if an equal one has executed above its
// KnownHeight. Unless isRepeat is set, a redemption is also rejected after an equal one of the days before now.
func NewSupplyAction(
	genesis *chain.Genesis, kind ledger.Kind, output ledger.Output, now time.Time, isRepeat bool,
) Action {
	action := Action{Kind: kind, Outputs: []ledger.Output{output}}
	if kind == ledger.KindRedeem && !isRepeat {
		action.RepeatSlot = genesis.GetSlot(now.Add(-repeatWindow)) + 1
	}
	return action
}

func (a Action) changesSupply() bool {
	return a.Kind == ledger.KindIssue || a.Kind == ledger.KindRedeem
}

// ReviewAction compares action with the ledger before an approver signs it. It returns what the approver should know,
// and an error if the ledger would reject the action as a repetition.
func (o *Office) ReviewAction(ctx context.Context, action Action) (notes []string, err error) {
	if err := errors.Join(o.checkKnownHeight(ctx, action), o.checkFormat1Name(ctx, action)); err != nil || len(action.Outputs) == 0 && action.PayoutName == "" {
		return nil, err
	}
	record, payoutError := o.reviewPayout(ctx, action.PayoutName)
	if payoutError != nil && !errors.Is(payoutError, api.ErrNotCurrent) {
		return nil, payoutError
	}
	switch err = o.checkPayoutAction(ctx, action, record); {
	case err != nil:
		return nil, err
	case action.IsSettlement(): // The ledger rejects a repeated row alone, so none holds up the others.
	case action.changesSupply():
		notes, err = o.reviewSupplyChange(ctx, action)
	case action.IsPayoutApproval():
		notes, err = o.reviewRepeats(ctx, action)
		notes = append(o.reviewCorrection(action, record), notes...)
		if api.IgnoreIncomplete(err) == nil {
			notes = append(notes, o.describePrevious(ctx, action)...)
		}
	case action.Kind == ledger.KindClosePayout && record.IsApproved() && !record.Closed:
		notes = []string{o.DescribePayout(record) + " Closing returns that to " + describeSource(record) + "."}
	case action.Kind == ledger.KindClosePayout:
		notes = []string{fmt.Sprintf("the ledger has no open payout %q in %v", action.PayoutName, record.Block)}
	}
	if errors.Is(err, api.ErrIncomplete) {
		notes, err = append(notes, "the check for repetitions is incomplete: "+err.Error()), nil
	}
	if payoutError != nil {
		notes = append(notes, "more rows may be paid, since "+payoutError.Error())
	}
	return append(notes, listUnknownAccounts(action, record)...), err
}

// checkKnownHeight refuses a KnownHeight that the chain has not reached. It would acknowledge instructions that nobody
// has seen.
func (o *Office) checkKnownHeight(ctx context.Context, action Action) error {
	return o.confirmRefusal(ctx, func() error {
		if height := o.Client.GetVerifiedHeight(); action.KnownHeight > height {
			return fmt.Errorf("the proposal is based on block %d, but the latest block is %d; make a new proposal with --api, or with the right --known-block",
				action.KnownHeight, height)
		}
		return nil
	})
}

// reviewPayout is getCurrentPayout, but does not wait if the payout has no approval: should a later block hold one,
// the ledger rejects an approval that was signed without it.
func (o *Office) reviewPayout(ctx context.Context, name string) (api.Payout, error) {
	record, err := o.Client.GetPayout(ctx, identifier.DerivePayoutID(name))
	// A block is saved before its slot ends, so the latest one is under two intervals old.
	isRecent := time.Since(record.Block.Time) < 2*o.Client.Genesis.Parameters.BlockInterval
	if err != nil || !record.IsApproved() || o.AcceptsRecentBlock && isRecent {
		return record, err
	}
	return o.getCurrentPayout(ctx, name)
}

// checkPayoutAction refuses a correction that would not execute as it reads, and a correction or closure whose
// refund a revoked payer could spend.
func (o *Office) checkPayoutAction(ctx context.Context, action Action, record api.Payout) error {
	switch {
	case !record.IsApproved() || record.Closed:
	case action.Replaces != nil && (!action.Replaces.matchesPayout(record) ||
		action.Kind == ledger.KindFundPayout && record.HasUnknownRevision(action.KnownHeight, action.Replaces.Salt)):
		return fmt.Errorf("the payout %q has another approval in %v than the one that this replaces; make a new proposal", action.PayoutName, record.Block)
	case action.Replaces != nil && action.Replaces.Source == nil && record.IsFunded() && action.Account != record.Source:
		return fmt.Errorf("the proposal does not show that account %s funds the payout %q in %v; make a new proposal",
			ledger.FormatAccount(record.Source), action.PayoutName, record.Block)
	case action.Replaces != nil:
		err := o.checkPaidRows(action, record)
		if _, required := sumPayableRows(record, action.Outputs); err == nil && required < record.Balance && action.Account == record.Source {
			err = o.checkRefund(ctx, record)
		}
		return err
	case action.Kind == ledger.KindClosePayout && record.Balance > 0:
		return o.checkRefund(ctx, record)
	}
	return nil
}

func (o *Office) checkRefund(ctx context.Context, record api.Payout) error {
	source, err := o.Client.GetAccount(ctx, record.Source)
	if err == nil && source.IsRevokedPayer && source.FrozenBy == 0 {
		err = fmt.Errorf("this returns the payout's money to account %s, which a revoked payer holds; first freeze it, or correct the payout with --from",
			ledger.FormatAccount(record.Source))
	}
	return err
}

func (o *Office) reviewSupplyChange(ctx context.Context, action Action) ([]string, error) {
	record, searchError := o.Client.FindEqualRecord(ctx, action.Kind, action.Outputs[0])
	if api.IgnoreIncomplete(searchError) != nil || record == nil {
		return nil, searchError
	}
	note := fmt.Sprintf("an equal %v executed in block %d (%s)",
		action.Kind, record.Height, formatSlot(o.Client.Genesis, record.Slot))
	latest, err := o.Client.GetHeader(ctx, 0)
	if err != nil {
		return nil, err
	}
	if record.IsRepeatedBy(action.KnownHeight, action.RepeatSlot, max(latest.Height, record.Height), latest.Slot) {
		return nil, fmt.Errorf("%s; %s", note, getRepeatRemedy(action.Kind))
	}
	return []string{note}, searchError
}

func describeSource(record api.Payout) string {
	if !record.IsFunded() {
		return "nobody, since its payers pay from their own balances"
	}
	return "account " + ledger.FormatAccount(record.Source)
}

func getRepeatRemedy(kind ledger.Kind) string {
	switch {
	case kind.IsPayoutApproval():
		return "to pay these accounts again, make a new proposal with --repeats and that payout's name, " + currentHeightRemedy
	case kind == ledger.KindRedeem:
		return "to redeem the amount again, make a new proposal with --repeat, " + currentHeightRemedy
	default:
		return "to issue the amount again, make a new proposal, " + currentHeightRemedy
	}
}

// sumPaidRows returns the number and the total of the outputs whose recipients have record's money.
func sumPaidRows(record api.Payout, outputs []ledger.Output) (rowCount int, total uint64) {
	if record.Payout == nil {
		return 0, 0
	}
	for _, output := range outputs {
		if row := record.GetRow(output.Recipient); row.Paid && !row.Reversed {
			rowCount, total = rowCount+1, total+row.Amount
		}
	}
	return rowCount, total
}

// sumPayableRows returns the number and the total of the rows that are unpaid once outputs replace those of record.
func sumPayableRows(record api.Payout, outputs []ledger.Output) (rowCount int, total uint64) {
	for _, output := range outputs {
		var row system.PayoutRow
		if record.Payout != nil {
			row = record.GetRow(output.Recipient)
		}
		if output.Recipient < record.AccountCount && (!row.Paid || row.Reversed && row.Amount != output.Amount) {
			rowCount, total = rowCount+1, total+output.Amount
		}
	}
	return rowCount, total
}

func (o *Office) reviewCorrection(action Action, record api.Payout) []string {
	if !record.IsApproved() {
		return nil
	}
	format := amount.GetCurrency(o.Client.Genesis).FormatWithCode
	paidCount, paidTotal := sumPaidRows(record, action.Outputs)
	payableCount, payableTotal := sumPayableRows(record, action.Outputs)
	notes := []string{fmt.Sprintf("%d of these rows, %s, are already paid%s; this approval pays only %d rows, %s",
		paidCount, format(paidTotal), o.formatLastPayment(record), payableCount, format(payableTotal))}
	if !record.IsFunded() {
		notes = append(notes, "the payout began before format 3: its payers pay from their own balances")
	}
	return notes
}

// describePrevious returns ComparePrevious as notes. Its failure is a note too, since the ledger's checks do not need it.
func (o *Office) describePrevious(ctx context.Context, action Action) []string {
	comparison, err := o.ComparePrevious(ctx, action)
	if err != nil {
		return []string{"the rows are not compared with the previous payout: " + err.Error()}
	}
	return comparison.ListNotes(amount.GetCurrency(o.Client.Genesis))
}

// listUnknownAccounts returns a note on the accounts that do not exist. The ledger decides when the action executes.
func listUnknownAccounts(action Action, record api.Payout) []string {
	accounts := slices.Clone(action.Payers)
	if action.Kind == ledger.KindFundPayout && !slices.Contains(accounts, action.Account) {
		accounts = append(accounts, action.Account)
	}
	for _, output := range action.Outputs {
		accounts = append(accounts, output.Recipient)
	}
	accounts = slices.DeleteFunc(accounts, func(account uint32) bool { return account < record.AccountCount })
	if len(accounts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d of the accounts do not exist in %v: %s", len(accounts), record.Block, formatFirstAccounts(accounts))}
}

// formatFirstAccounts lists at most maxListedRows of accounts.
func formatFirstAccounts(accounts []uint32) string {
	var names []string
	for _, account := range accounts[:min(len(accounts), maxListedRows)] {
		names = append(names, ledger.FormatAccount(account))
	}
	return strings.Join(names, ", ")
}
