package office

import (
	"context"
	"errors"

	"github.com/bilvana/mixledger/internal/ledger"
)

func describeRejection(outcome ledger.Outcome) string {
	if outcome == ledger.OutcomeConfirmed {
		return ""
	}
	return outcome.String()
}

// SubmitSettlement is SubmitProposal for a redemption, and returns the rejection of each row, or "" if it is redeemed.
// The revocation of an approver rejects only the rows that have not executed, since the bank must pay the others.
func (o *Office) SubmitSettlement(ctx context.Context, proposal *Proposal) (rejections []string, _ error) {
	result, err := o.SubmitProposal(ctx, proposal)
	if !errors.As(err, new(signerError)) {
		for _, outcome := range result.Outcomes {
			rejections = append(rejections, describeRejection(outcome))
		}
		return rejections, err
	}
	executed, err := o.ReadSettlement(ctx, proposal)
	if err != nil {
		return nil, err
	}
	for index := range proposal.Outputs {
		rejection, isExecuted := executed[index]
		if !isExecuted {
			rejection = "an approver's key was revoked before this row executed"
		}
		rejections = append(rejections, rejection)
	}
	return rejections, nil
}

// ReadSettlement returns, by index, the rejection of each row that has executed, or "" if it is redeemed. It submits
// nothing. It may return them with api.ErrIncomplete.
func (o *Office) ReadSettlement(ctx context.Context, proposal *Proposal) (map[int]string, error) {
	ids, records, searchError := o.FindRecords(ctx, proposal)
	rejections := make(map[int]string)
	for index, id := range ids {
		if record, isExecuted := records[id]; isExecuted {
			outcomes, err := record.Outcomes.Expand(1)
			if err != nil {
				return nil, err
			}
			rejections[index] = describeRejection(outcomes[0])
		}
	}
	return rejections, searchError
}
