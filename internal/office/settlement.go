package office

import (
	"context"
	"errors"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// SubmitSettlement is SubmitProposal for a redemption, and returns the rejection of each row, or "" if it is redeemed.
// The revocation of an approver rejects only the rows that have not executed, since the bank must pay the others.
func (o *Office) SubmitSettlement(ctx context.Context, proposal *Proposal) (rejections []string, _ error) {
	describeOutcome := func(outcome ledger.Outcome) string {
		if outcome == ledger.OutcomeConfirmed {
			return ""
		}
		return outcome.String()
	}
	result, err := o.SubmitProposal(ctx, proposal)
	if !errors.As(err, new(signerError)) {
		for _, outcome := range result.Outcomes {
			rejections = append(rejections, describeOutcome(outcome))
		}
		return rejections, err
	}
	transactions, _ := proposal.assembleTransactions() // SubmitProposal has assembled them.
	ids := make([]chain.Hash, len(transactions))
	for index, transaction := range transactions {
		ids[index] = transaction.ComputeID()
	}
	records, err := o.Client.GetRecords(ctx, ids)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		rejection := "an approver's key was revoked before this row executed"
		if record, isExecuted := records[id]; isExecuted {
			outcomes, err := record.Outcomes.Expand(1)
			if err != nil {
				return nil, err
			}
			rejection = describeOutcome(outcomes[0])
		}
		rejections = append(rejections, rejection)
	}
	return rejections, nil
}
