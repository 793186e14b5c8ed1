package operator

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/rostertext"
)

const (
	// blockTimeout exceeds the time for which the validator lets a request wait for a block.
	blockTimeout   = 4 * time.Minute
	outcomeTimeout = 45 * time.Second
	pollInterval   = 250 * time.Millisecond
	// maxListedMembers bounds the names of members that have not approved.
	maxListedMembers = 100
)

// ListProposals returns the open proposals, and then the recently closed ones.
func (a Admin) ListProposals(ctx context.Context) (proposals []node.ProposalStatus, err error) {
	if _, err = a.GetStatus(ctx); err == nil {
		err = a.call(ctx, http.MethodGet, "/proposals", nil, &proposals)
	}
	return proposals, err
}

// GetProposal returns an open or recently closed proposal.
func (a Admin) GetProposal(ctx context.Context, number uint32) (node.ProposalStatus, error) {
	proposals, err := a.ListProposals(ctx)
	for _, proposal := range proposals {
		if proposal.Number == number {
			return proposal, nil
		}
	}
	return node.ProposalStatus{}, cmp.Or(err, fmt.Errorf("no proposal %d is open or has recently closed", number))
}

// WaitForOutcome is GetProposal, but gives a proposal that has enough approvals outcomeTimeout to be applied.
func (a Admin) WaitForOutcome(ctx context.Context, number uint32) (node.ProposalStatus, error) {
	for deadline := time.Now().Add(outcomeTimeout); ; {
		proposal, err := a.GetProposal(ctx, number)
		if err != nil || !proposal.IsOpen() || proposal.ApprovedStake < proposal.RequiredStake || time.Now().After(deadline) {
			return proposal, err
		}
		select {
		case <-ctx.Done():
		case <-time.After(pollInterval):
		}
	}
}

// Propose opens proposal without approving it, and returns its number once a block holds it.
func (a Admin) Propose(ctx context.Context, proposal chain.Proposal) (number uint32, err error) {
	err = a.post(ctx, "/proposals", proposal, &number)
	return number, err
}

// Approve returns once a block holds the validator's approval of proposal number.
func (a Admin) Approve(ctx context.Context, number uint32) error {
	return a.post(ctx, fmt.Sprintf("/proposals/%d/approve", number), nil, new(string))
}

// Withdraw returns once proposal number is open without the validator's approval.
func (a Admin) Withdraw(ctx context.Context, number uint32) error {
	return a.post(ctx, fmt.Sprintf("/proposals/%d/withdraw", number), nil, new(string))
}

// Cancel returns once a block has closed proposal number, which the validator opened.
func (a Admin) Cancel(ctx context.Context, number uint32) error {
	return a.post(ctx, fmt.Sprintf("/proposals/%d/cancel", number), nil, new(string))
}

// MoveAddress returns once the roster has address for the validator.
func (a Admin) MoveAddress(ctx context.Context, address string) error {
	return a.post(ctx, "/address", address, new(string))
}

// post makes a request that the validator signs, so it first checks which validator answers.
func (a Admin) post(ctx context.Context, path string, argument, result any) error {
	if _, err := a.GetStatus(ctx); err != nil {
		return err
	}
	return a.callWithTimeout(ctx, blockTimeout, http.MethodPost, path, argument, result)
}

// DescribeProposal returns the effect and the progress of proposal.
func DescribeProposal(proposal node.ProposalStatus) string {
	if !proposal.IsOpen() {
		return DescribeProgress(proposal)
	}
	missing := strings.Join(proposal.Missing[:min(len(proposal.Missing), maxListedMembers)], ", ")
	if furtherCount := len(proposal.Missing) - maxListedMembers; furtherCount > 0 {
		missing += fmt.Sprintf(" and %d more", furtherCount)
	}
	return fmt.Sprintf("proposal %d by %s: %s\n%s%snot approved: %s\n", proposal.Number, cmp.Or(proposal.Author, "the network"),
		proposal.Summary, proposal.Effect, DescribeProgress(proposal), cmp.Or(missing, "none"))
}

// DescribeProgress returns the outcome of proposal, or how far it is from one.
func DescribeProgress(proposal node.ProposalStatus) string {
	if !proposal.IsOpen() {
		return fmt.Sprintf("proposal %d is %s since block %d\n", proposal.Number, proposal.State, proposal.ClosedHeight)
	}
	own := "without"
	if proposal.IsApprovedBySelf {
		own = "with"
	}
	text := fmt.Sprintf("approved by stake %d of %d, %s this validator; it needs %d within %s\n",
		proposal.ApprovedStake, proposal.TotalStake, own, proposal.RequiredStake, rostertext.FormatPeriod(proposal.ExpiresIn))
	if proposal.Problem != "" {
		text += "it waits: " + proposal.Problem + "\n"
	}
	return text
}
