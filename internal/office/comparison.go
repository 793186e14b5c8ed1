package office

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// CheckStatement compares an approver's statement with the rows of a payout's approval. Until it has succeeded, that
// approver must see neither the row count nor the total.
func (p *Proposal) CheckStatement(statement payout.Statement) error {
	return statement.Check(p.Outputs)
}

// Comparison is the difference between the rows of two approvals.
type Comparison struct {
	Name                                                   string // of the earlier payout
	AddedCount, DroppedCount, ChangedCount, UnchangedCount int
	Changes                                                []RowChange // the largest first
}

// CompareRows compares after with before, the rows of the payout with name. Both ascend by recipient.
func CompareRows(name string, before, after []ledger.Output) *Comparison {
	comparison := &Comparison{Name: name, Changes: Action{Replaces: &ReplacedApproval{Outputs: before}, Outputs: after}.ListRowChanges()}
	for _, change := range comparison.Changes {
		switch {
		case change.Before == 0:
			comparison.AddedCount++
		case change.After == 0:
			comparison.DroppedCount++
		default:
			comparison.ChangedCount++
		}
	}
	comparison.UnchangedCount = len(after) - comparison.AddedCount - comparison.ChangedCount
	computeSize := func(change RowChange) uint64 {
		return max(change.Before, change.After) - min(change.Before, change.After)
	}
	slices.SortFunc(comparison.Changes, func(a, b RowChange) int {
		return cmp.Or(cmp.Compare(computeSize(b), computeSize(a)), cmp.Compare(a.Recipient, b.Recipient))
	})
	return comparison
}

// ComparePrevious compares a payout's approval with the previous payout: the latest of those that action repeats, or
// else the ledger's latest. The result is nil for a correction, whose Replaces holds the previous rows, and if the
// ledger lists no such rows.
func (o *Office) ComparePrevious(ctx context.Context, action Action) (comparison *Comparison, err error) {
	if action.Replaces != nil {
		return nil, nil //nolint:nilnil // No comparison is a result.
	}
	ids := action.listRepeatedIDs()
	if len(ids) == 0 {
		ids, err = o.Client.FindPreviousPayout(ctx, identifier.DerivePayoutID(action.PayoutName))
	}
	var previous api.Payout
	for _, id := range ids[:min(len(ids), maxDescribedPayouts)] {
		record, err := o.Client.GetPayout(ctx, id)
		if err != nil {
			return nil, err
		}
		if record.IsApproved() && (previous.Payout == nil || record.ApprovalSlot > previous.ApprovalSlot) {
			if rows := record.ListApproved(); len(rows) > 0 {
				previous, comparison = record, CompareRows(cmp.Or(record.Name, fmt.Sprintf("%s%x", idPrefix, id)), rows, action.Outputs)
			}
		}
	}
	return comparison, err
}

// listLines returns a label and a text for the counts, and for each of the largest changes.
func (c *Comparison) listLines(currency amount.Currency) [][2]string {
	lines := [][2]string{{"Difference", fmt.Sprintf("%d rows added, %d removed, %d changed, %d unchanged", c.AddedCount, c.DroppedCount, c.ChangedCount, c.UnchangedCount)}}
	for _, change := range c.Changes[:min(len(c.Changes), maxListedRows)] {
		switch account := ledger.FormatAccount(change.Recipient); {
		case change.Before == 0:
			lines = append(lines, [2]string{"Added", account + ", " + currency.FormatWithCode(change.After)})
		case change.After == 0:
			lines = append(lines, [2]string{"Removed", account + ", " + currency.FormatWithCode(change.Before)})
		default:
			lines = append(lines, [2]string{"Changed", fmt.Sprintf("%s, from %s to %s", account, currency.Format(change.Before), currency.FormatWithCode(change.After))})
		}
	}
	if len(c.Changes) > maxListedRows {
		lines = append(lines, [2]string{"Not shown", fmt.Sprintf("%d differences that are no larger; mixledger payout diff lists all, for another payout with --previous", len(c.Changes)-maxListedRows)})
	}
	return lines
}

// ListNotes returns the comparison as notes of a proposal, so that an offline second approver sees it too. c may be nil.
func (c *Comparison) ListNotes(currency amount.Currency) (notes []string) {
	if c == nil {
		return nil
	}
	for _, line := range c.listLines(currency) {
		notes = append(notes, fmt.Sprintf("against %q: %s: %s", c.Name, line[0], line[1]))
	}
	return notes
}

// ListLargestRows returns the count outputs with the largest amounts, the largest first.
func ListLargestRows(outputs []ledger.Output, count int) (largest []ledger.Output) {
	for _, output := range outputs {
		index := len(largest)
		for index > 0 && largest[index-1].Amount < output.Amount {
			index--
		}
		if index < count {
			largest = slices.Insert(largest[:min(len(largest), count-1)], index, output)
		}
	}
	return largest
}
