package office

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Reviewer is an approver who is about to sign.
type Reviewer struct {
	Genesis *chain.Genesis
	Key     chain.Key
	// Session and Roles are nil while offline.
	Session *Office
	Roles   *ledger.RoleProof
	// Now is the time of the latest certified block, and only while offline that of this machine.
	Now time.Time
}

// ReviewProposal returns the reason why proposal cannot be signed or would be rejected, or else the notes that it lacks.
// They end with ownNotes. The first approver of a payout signs the notes, so they are then added to proposal.
func (r Reviewer) ReviewProposal(ctx context.Context, proposal *Proposal, ownNotes ...string) ([]string, error) {
	notes, err := r.collectNotes(ctx, proposal)
	if err != nil {
		return nil, err
	}
	notes = append(slices.DeleteFunc(notes, func(note string) bool { return slices.Contains(ownNotes, note) }), ownNotes...)
	if proposal.IsPayoutApproval() && len(proposal.Approvals) == 0 {
		proposal.Notes = append(proposal.Notes, notes...)
	}
	return slices.DeleteFunc(notes, func(note string) bool { return slices.Contains(proposal.Notes, note) }), nil
}

func (r Reviewer) collectNotes(ctx context.Context, proposal *Proposal) ([]string, error) {
	if r.Session != nil {
		if err := r.Session.CheckChain(ctx, proposal); err != nil {
			return nil, err
		}
		proposal.RoleProof = r.Roles.Encode()
	}
	if r.Session != nil && len(proposal.Payees) > 0 && len(proposal.Approvals) > 0 {
		// The bank's file needs both signatures, so a lost one can be repeated, also after the expiry.
		if executed, _ := r.Session.ReadSettlement(ctx, proposal); len(executed) > 0 {
			return []string{"this settlement has executed already, and nothing is redeemed twice; your signature restores its file for the bank"},
				proposal.CheckApprover(r.Genesis, r.Key)
		}
	}
	err := cmp.Or(proposal.CheckApprover(r.Genesis, r.Key), proposal.CheckExpiry(r.Genesis, r.Now), proposal.CheckRepeatsKnown())
	switch {
	case err != nil:
		return nil, err
	case r.Session == nil && proposal.IsPayoutApproval() && len(proposal.Approvals) == 0:
		return []string{"the first approver was offline, and did not see what is already paid"}, nil
	case r.Session == nil:
		return nil, nil
	}
	if err := proposal.CheckRoleChanges(r.Roles.Roles); err != nil {
		return nil, err
	}
	return r.Session.ReviewAction(ctx, proposal.Action)
}
