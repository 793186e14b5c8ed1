package approver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const (
	validity = 7 * 24 * time.Hour
	// maxValidity bounds the expiry that the first approver signed.
	maxValidity = validity + office.MaxClockDifference
)

// signableKinds excludes what the console has no reason to ask for, such as a change of the role keys.
var signableKinds = []ledger.Kind{
	ledger.KindFundPayout, ledger.KindClosePayout, ledger.KindReversePayout, ledger.KindReplaceKey, ledger.KindIssue, ledger.KindRedeem,
}

// decodeTask returns the proposal of task, which has no approval and an incomplete action if this approver is the first.
func (s *Server) decodeTask(task Task) (proposal *office.Proposal, err error) {
	proposal = &office.Proposal{Action: task.Action}
	if task.Proposal != nil {
		if proposal, err = office.UnpackProposal(s.Genesis, task.Proposal); err != nil {
			return nil, err
		}
	}
	if !slices.Contains(signableKinds, proposal.Kind) {
		return nil, fmt.Errorf("the console asks for the action %q, which this page does not sign", proposal.Kind)
	} else if proposal.Kind == ledger.KindRedeem {
		return proposal, proposal.CheckPayees()
	}
	return proposal, nil
}

// reviewProposal compares proposal with the ledger, which this computer reads itself. It returns the proposal to sign, and
// the notes that this does not hold.
func (s *Server) reviewProposal(ctx context.Context, proposal *office.Proposal, isCorrection bool) (*office.Proposal, []string, error) {
	client, err := api.Connect(ctx, s.Genesis, s.Key, s.APIAddresses, s.Dial)
	if err != nil {
		return nil, nil, err
	}
	defer client.Close()
	session := &office.Office{Client: client, Key: s.Key, AcceptsRecentBlock: isCorrection || proposal.Replaces != nil}
	reviewed, notes, err := s.compareWithLedger(ctx, session, proposal, isCorrection)
	if err != nil && session.AcceptsRecentBlock { // Only a current block justifies a refusal.
		session.AcceptsRecentBlock = false
		return s.compareWithLedger(ctx, session, proposal, isCorrection)
	}
	return reviewed, notes, err
}

func (s *Server) compareWithLedger(ctx context.Context, session *office.Office, proposal *office.Proposal, isCorrection bool) (*office.Proposal, []string, error) {
	roles, rolesError := session.Client.GetRoles(ctx)
	now, timeError := session.GetTime(ctx)
	if err := cmp.Or(rolesError, timeError); err != nil {
		return nil, nil, err
	}
	if len(proposal.Approvals) == 0 {
		action, err := completeAction(ctx, session, proposal.Action, isCorrection, now)
		if err != nil {
			return nil, nil, err
		}
		action.KnownHeight = cmp.Or(action.KnownHeight, session.Client.GetVerifiedHeight())
		proposal = office.NewProposal(s.Genesis, action, now.Add(validity))
	} else if proposal.ExpirySlot == 0 || proposal.ExpirySlot > s.Genesis.GetSlot(now.Add(maxValidity)) {
		return nil, nil, fmt.Errorf("the first approver signed an expiry that is more than %v away", maxValidity)
	}
	notes, err := office.Reviewer{Genesis: s.Genesis, Key: office.GetPublicKey(s.Key), Session: session, Roles: roles, Now: now}.ReviewProposal(ctx, proposal)
	return proposal, notes, err
}

// completeAction returns the action for the Task.Action requested, of which it uses only what the console may choose.
func completeAction(ctx context.Context, session *office.Office, requested office.Action, isCorrection bool, now time.Time) (office.Action, error) {
	action := office.Action{Kind: requested.Kind, PayoutName: requested.PayoutName}
	switch {
	case action.Kind == ledger.KindFundPayout:
		action.Account, action.Payers, action.Outputs = requested.Account, requested.Payers, requested.Outputs
		for _, note := range requested.Notes { // They must not pass for this computer's.
			action.Notes = append(action.Notes, "according to the console, "+note)
		}
		action.Repeats, action.OtherRepeats = requested.Repeats, requested.OtherRepeats
		if err := cmp.Or(payout.CheckName(action.PayoutName), payout.CheckNewName(action.PayoutName)); err != nil {
			return action, err
		}
		err := session.PrepareCorrection(ctx, &action, isCorrection)
		return action, err
	case action.Kind == ledger.KindClosePayout:
		return action, nil
	case action.Kind == ledger.KindReversePayout:
		return session.PrepareReversal(ctx, action.PayoutName, requested.Account, nil)
	case action.Kind == ledger.KindReplaceKey && len(requested.Keys) == 1:
		return session.PrepareKeyReplacement(ctx, requested.Account, requested.Keys[0])
	case action.Kind == ledger.KindIssue && len(requested.Outputs) == 1 || action.Kind == ledger.KindRedeem && len(requested.Outputs) > 0:
		action = office.NewSupplyAction(session.Client.Genesis, action.Kind, requested.Outputs[0], now, false)
		action.Outputs, action.Payees, action.ReferenceKey = requested.Outputs, requested.Payees, requested.ReferenceKey
		return action, nil
	}
	return action, fmt.Errorf("the console's request for the action %q is malformed", action.Kind)
}
