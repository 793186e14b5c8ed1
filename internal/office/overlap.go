package office

import (
	"cmp"
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// reviewOverlap describes the latest payout that also pays one of the rows which action adds to current, unless the
// approvers know of it. The ledger accepts such a file if it shares at most half of its rows. Within repeatWindow it
// cannot be next week's, so it is refused without --repeats.
func (o *Office) reviewOverlap(ctx context.Context, action Action, current api.Payout) ([]string, error) {
	added, present := system.NewCandidate("", action.Outputs), new(system.Payout)
	if current.IsApproved() {
		added, present = current.SplitCorrection(action.Outputs)
	}
	ids, searchError := o.Client.FindOverlappingPayouts(ctx, added)
	if api.IgnoreIncomplete(searchError) != nil {
		return nil, searchError
	}
	latest, err := o.findLatestOverlap(ctx, ids, added, payout.DeriveID(action.Repeats))
	if err != nil || latest.Payout == nil || latest.CountOverlap(present) > 0 {
		return nil, cmp.Or(err, searchError)
	}
	var known api.Payout
	if action.Repeats != "" {
		if known, err = o.Client.GetPayout(ctx, payout.DeriveID(action.Repeats)); err != nil {
			return nil, err
		}
	}
	note := fmt.Sprintf("the payout %q, approved on %s, has paid or can pay the same amount to %d of these %d accounts",
		latest.Name, formatSlot(o.Client.Genesis, latest.ApprovalSlot), latest.CountOverlap(added), added.ApprovedCount)
	// --repeats has one value, and the ledger's own rule may need it.
	added.Name = action.PayoutName
	isAcknowledged := known.IsApproved() && (known.ApprovalNumber > latest.ApprovalNumber || known.IsRepeatedBy(added))
	if age := latest.Block.Time.Sub(o.Client.Genesis.GetSlotStart(latest.ApprovalSlot)); age < repeatWindow && !isAcknowledged {
		if searchError != nil {
			note += "; " + searchError.Error() // ErrIncomplete would make the refusal a note.
		}
		return nil, fmt.Errorf("%s\nOmit those rows, which mixledger payout report lists; %s", note, getRepeatRemedy(action.Kind))
	}
	return []string{note}, searchError
}

// findLatestOverlap returns the latest of ids, other than knownID, that is proven to share a row with candidate.
func (o *Office) findLatestOverlap(
	ctx context.Context, ids []ledger.PayoutID, candidate *system.Payout, knownID ledger.PayoutID,
) (latest api.Payout, _ error) {
	for _, id := range ids {
		if id == knownID {
			continue
		}
		record, err := o.Client.GetPayout(ctx, id)
		if err != nil {
			return latest, err
		}
		if record.IsApproved() && record.IsFunded() && record.CountOverlap(candidate) > 0 && (latest.Payout == nil || record.ApprovalNumber > latest.ApprovalNumber) {
			latest = record
		}
	}
	return latest, nil
}
