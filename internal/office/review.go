package office

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// ReviewAction compares action with the ledger before an approver signs it. It refuses a new payout whose name is
// another spelling of an existing one's, which would pay everyone again. notice, if not empty, names the accounts that
// do not exist; the ledger decides about those when the action executes.
func (o *Office) ReviewAction(ctx context.Context, action Action) (notice string, err error) {
	if len(action.Outputs) == 0 {
		return "", nil
	}
	record, err := o.Client.GetPayout(ctx, payout.DeriveID(action.PayoutName))
	if err != nil {
		return "", err
	}
	if action.IsPayoutApproval() && record.Payout == nil {
		if similar, found := payout.FindSimilarName(action.PayoutName, record.AllIDs); found {
			return "", fmt.Errorf("the ledger has a payout %q, and %q would be a second one that pays everyone again; use that name to correct it, or a clearly different one", similar, action.PayoutName)
		}
	}
	accounts := slices.Clone(action.Payers)
	for _, output := range action.Outputs {
		accounts = append(accounts, output.Recipient)
	}
	if accounts = slices.DeleteFunc(accounts, func(account uint32) bool { return account < record.AccountCount }); len(accounts) == 0 {
		return "", nil
	}
	var names []string
	for _, account := range accounts[:min(len(accounts), maxListedRows)] {
		names = append(names, ledger.FormatAccount(account))
	}
	return fmt.Sprintf("%d of the accounts do not exist in %v: %s", len(accounts), record.Block, strings.Join(names, ", ")), nil
}
