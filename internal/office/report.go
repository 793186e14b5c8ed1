package office

import (
	"context"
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
		remedy := "check the name, or submit its approved proposal"
		if similar, found := payout.FindSimilarName(name, record.AllIDs); found && record.Payout == nil {
			remedy = fmt.Sprintf("it has %q", similar)
		}
		err = fmt.Errorf("the ledger has no payout %q in %v; %s", name, record.Block, remedy)
	}
	return record, err
}

// CheckPayoutOpen returns an error unless the named payout is approved and not closed.
func (o *Office) CheckPayoutOpen(ctx context.Context, name string) error {
	_, err := o.getOpenPayout(ctx, name)
	return err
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
