package office

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func (o *Office) getOpenPayout(ctx context.Context, name string) (api.Payout, error) {
	record, err := o.Client.GetPayout(ctx, payout.DeriveID(name))
	switch {
	case err != nil:
	case record.Payout != nil && record.Closed:
		err = fmt.Errorf("the payout %q is closed; mixledger export payout lists its rows", name)
	case !record.IsApproved():
		err = fmt.Errorf("the ledger has no payout %q in %v; check the name, or submit its approved proposal",
			name, record.Block)
	}
	return record, err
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
	record, err := o.Client.GetPayout(ctx, payout.DeriveID(name))
	if err != nil || !record.IsApproved() {
		return "", errors.Join(ErrUnconfirmed, err)
	}
	if rowCount, total := record.SumUnpaid(); rowCount > 0 {
		err = fmt.Errorf("the payout is not complete: %d approved rows, %s, are unpaid: rejected, or not in this file",
			rowCount, amount.GetCurrency(o.Client.Genesis).FormatWithCode(total))
	}
	return o.DescribePayout(record), err
}

// listRowOutcomes returns the state of each row of list. An unpaid row has a Reason if it cannot be paid now.
func listRowOutcomes(record api.Payout, list *payout.List, currency amount.Currency) []payout.Outcome {
	outcomes := make([]payout.Outcome, len(list.Rows))
	for index, row := range list.Rows {
		outcome := payout.Outcome{Status: payout.StatusUnpaid}
		switch state := record.GetRow(row.Recipient); {
		case row.Recipient >= record.AccountCount:
			outcome.Reason = ledger.OutcomeUnknownAccount.String()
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
		case record.Frozen.FindRole(row.Recipient) != 0:
			outcome.Reason = ledger.OutcomeRecipientFrozen.String()
		}
		outcomes[index] = outcome
	}
	return outcomes
}

// ReportPayout returns each row's proven state, and the ledger's record, which may have more rows.
func (o *Office) ReportPayout(ctx context.Context, name string, list *payout.List) ([]payout.Outcome, api.Payout, error) {
	record, err := o.getOpenPayout(ctx, name)
	if err != nil {
		return nil, record, err
	}
	return listRowOutcomes(record, list, amount.GetCurrency(o.Client.Genesis)), record, nil
}
