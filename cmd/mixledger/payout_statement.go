package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// statementFlags belong to the commands that sign a payout's rows.
type statementFlags struct {
	Rows  string `placeholder:"COUNT" help:"A payout's row count, from the authorised budget. Asked for if omitted."`
	Total string `placeholder:"'AMOUNT CODE'" help:"A payout's total with its currency, from the authorised budget, such as '225.50 USD'. Asked for if omitted."`
}

// readStatement asks for what the flags lack, unless isUnattended is set.
func (f *statementFlags) readStatement(ctx context.Context, currency amount.Currency, isUnattended bool) (_ payout.Statement, err error) {
	if f.Rows == "" && !isUnattended {
		f.Rows, err = console.ReadAnswer(ctx, "Number of rows in the authorised budget")
	}
	if f.Total == "" && !isUnattended && err == nil {
		f.Total, err = console.ReadAnswer(ctx, "Total of the authorised budget, with its currency code")
	}
	if f.Rows == "" || f.Total == "" {
		return payout.Statement{}, errors.Join(errors.New("each approver of a payout states its row count and total, from the authorised budget; "+
			"pass --rows COUNT --total 'AMOUNT CODE'"), err)
	}
	return payout.ParseStatement(currency, f.Rows, f.Total)
}

type previousFlag struct {
	Previous string `placeholder:"FILE" help:"The proposal of the previous payout, to compare the rows with. With --api, an approval is compared with the ledger."`
}

// comparePrevious returns nil without --previous.
func (f *previousFlag) comparePrevious(genesis *chain.Genesis, action office.Action) (*office.Comparison, error) {
	if f.Previous == "" {
		return nil, nil //nolint:nilnil // The flag is optional.
	}
	previous, err := readPayoutProposal(genesis, f.Previous)
	if err != nil {
		return nil, err
	}
	return office.CompareRows(previous.PayoutName, previous.Outputs, action.Outputs), nil
}

func readPayoutProposal(genesis *chain.Genesis, path string) (*office.Proposal, error) {
	proposal, err := office.ReadProposal(genesis, path)
	if err == nil && !proposal.IsPayoutApproval() {
		return nil, fmt.Errorf("%s proposes %q, not a payout", path, proposal.Kind)
	}
	return proposal, err
}
