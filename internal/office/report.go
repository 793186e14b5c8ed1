package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// ResolveName is payout.ResolveName among the payouts of proposals, which may be nil, and of the ledger. o is nil while offline.
func (o *Office) ResolveName(ctx context.Context, name string, proposals ...*Proposal) (_ string, queryError error) {
	name = payout.ResolveName(name, func(id ledger.PayoutID) bool {
		isProposed := slices.ContainsFunc(proposals, func(proposal *Proposal) bool {
			return proposal != nil && identifier.DerivePayoutID(proposal.PayoutName) == id
		})
		if isProposed || o == nil {
			return isProposed
		}
		record, err := o.Client.GetPayout(ctx, id)
		queryError = cmp.Or(queryError, err)
		return record.IsApproved()
	})
	return name, queryError
}

func (o *Office) getOpenPayout(ctx context.Context, name string) (api.Payout, error) {
	record, err := o.Client.GetPayout(ctx, identifier.DerivePayoutID(name))
	if err != nil {
		return record, err
	}
	return record, checkOpen(record, name)
}

// getCurrentPayout reads the named payout from a current block. With api.ErrNotCurrent, it returns the latest known.
func (o *Office) getCurrentPayout(ctx context.Context, name string) (api.Payout, error) {
	waitError := o.Client.WaitForCurrentBlock(ctx)
	record, err := o.Client.GetPayout(ctx, identifier.DerivePayoutID(name))
	return record, cmp.Or(err, waitError)
}

func checkOpen(record api.Payout, name string) (err error) {
	switch {
	case record.Payout != nil && record.Closed:
		err = fmt.Errorf("the payout %q is closed; mixledger export payout lists its rows", name)
	case !record.IsApproved():
		err = fmt.Errorf("the ledger has no payout %q in %v; check the name, or submit its approved proposal",
			name, record.Block)
	}
	return err
}

// formatLastPayment returns a clause with the time of the latest payment, or nothing if that preceded format 3.
func (o *Office) formatLastPayment(record api.Payout) string {
	if record.PaymentSlot == 0 {
		return ""
	}
	return ", last on " + formatSlot(o.Client.Genesis, record.PaymentSlot)
}

// DescribePayout returns the totals of a payout as a sentence.
func (o *Office) DescribePayout(record api.Payout) string {
	currency := amount.GetCurrency(o.Client.Genesis)
	return fmt.Sprintf("Verified in %v: the payout has paid %d of %d rows, %s%s, and holds %s.", record.Block,
		record.PaidCount, record.ApprovedCount, currency.FormatWithCode(record.PaidTotal), o.formatLastPayment(record),
		currency.FormatWithCode(record.Balance))
}

// CheckComplete returns DescribePayout of the named payout, and an error if one of its approved rows is unpaid.
func (o *Office) CheckComplete(ctx context.Context, name string) (string, error) {
	record, err := o.getCurrentPayout(ctx, name)
	if err != nil || !record.IsApproved() {
		return "", errors.Join(ErrUnconfirmed, err)
	}
	if rowCount, total := record.SumUnpaid(); rowCount > 0 {
		err = fmt.Errorf("the payout is not complete: %d approved rows, %s, are unpaid: rejected, or not in this file",
			rowCount, amount.GetCurrency(o.Client.Genesis).FormatWithCode(total))
	}
	return o.DescribePayout(record), err
}

// ListOutcomes returns the state that record gives each row of list.
func (o *Office) ListOutcomes(record api.Payout, list *payout.List) []payout.Outcome {
	return listRowOutcomes(record, list, amount.GetCurrency(o.Client.Genesis))
}

// listRowOutcomes returns the state of each row of list. A payable row has a Reason if it cannot be paid now.
func listRowOutcomes(record api.Payout, list *payout.List, currency amount.Currency) []payout.Outcome {
	outcomes := make([]payout.Outcome, len(list.Rows))
	for index, row := range list.Rows {
		outcome := payout.Outcome{Status: payout.StatusPayable}
		switch state := record.GetRow(row.Recipient); {
		case row.Recipient >= record.AccountCount && !record.Closed:
			outcome.Reason = ledger.OutcomeUnknownAccount.String() + "; once it exists, a correction must add this row"
		case state.Amount != row.Amount:
			outcome = payout.Outcome{Status: payout.StatusMismatch, Reason: payout.DescribeMismatch(currency, state.Amount)}
			if state.Reversed {
				outcome.Reason += ", which is reversed"
			} else if state.Paid {
				outcome.Reason += ", which is paid"
			}
		case state.Reversed:
			outcome = payout.Outcome{Status: payout.StatusReversed, Reason: payout.ReasonReversed}
		case state.Paid:
			outcome.Status = payout.StatusPaid
		case record.Closed:
			outcome = payout.Outcome{Status: payout.StatusUnpaid, Reason: ledger.OutcomePayoutClosed.String()}
		case record.Frozen.FindRole(row.Recipient) != 0:
			outcome.Reason = ledger.OutcomeRecipientFrozen.String()
		}
		outcomes[index] = outcome
	}
	return outcomes
}

// markUnknown makes every outcome that denies a payment unconfirmed, for lack of a current block.
func markUnknown(outcomes []payout.Outcome) {
	for index, outcome := range outcomes {
		if outcome.IsPaid() || outcome.Status == payout.StatusUnconfirmed {
			continue
		}
		outcomes[index] = payout.Outcome{Status: payout.StatusUnconfirmed, Reason: "no current block; it may have been paid since"}
		if outcome.Reason != "" {
			outcomes[index].Reason += " this was true: " + outcome.Reason
		}
	}
}

// ReportPayout returns each row's proven state, and the ledger's record, which may have more rows. With
// api.ErrNotCurrent it may return both, and the rows that the record has not paid are unconfirmed.
func (o *Office) ReportPayout(ctx context.Context, name string, list *payout.List) ([]payout.Outcome, api.Payout, error) {
	record, err := o.getCurrentPayout(ctx, name)
	if err != nil && !errors.Is(err, api.ErrNotCurrent) {
		return nil, record, err
	}
	if refusal := checkOpen(record, name); refusal != nil && (!record.IsApproved() || len(record.ListApproved()) == 0) {
		return nil, record, errors.Join(err, refusal)
	}
	outcomes := listRowOutcomes(record, list, amount.GetCurrency(o.Client.Genesis))
	if err != nil {
		markUnknown(outcomes)
	}
	// A slow clock lets a validator pass off an old block as current, which only the block's time shows to the reader.
	notPaid := fmt.Sprintf("not paid as of %v", record.Block)
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.Status == payout.StatusPayable && outcome.Reason == "" {
			outcome.Reason = notPaid
		} else if outcome.Status == payout.StatusPayable {
			outcome.Reason = notPaid + ": " + outcome.Reason
		}
	}
	return outcomes, record, err
}
