package inprocess

import (
	"errors"
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

// OpenProposal has validator index open proposal, and returns its number once a block holds it.
func (n *Network) OpenProposal(index int, proposal chain.Proposal) uint32 {
	n.t.Helper()
	number, err := n.GetAdmin(index).Propose(n.t.Context(), proposal)
	n.RequireNoError(err)
	return number
}

// ApproveProposal has the validators approve at the same time, and returns once blocks hold all approvals.
func (n *Network) ApproveProposal(number uint32, indexes ...int) {
	n.t.Helper()
	var approvals sync.WaitGroup
	errs := make([]error, len(indexes))
	for position, index := range indexes {
		admin := n.GetAdmin(index)
		n.WaitUntil(fmt.Sprintf("proposal %d on validator %d", number, index), func() bool {
			_, err := admin.GetProposal(n.t.Context(), number)
			return err == nil
		})
		approvals.Go(func() { errs[position] = admin.Approve(n.t.Context(), number) })
	}
	approvals.Wait()
	n.RequireNoError(errors.Join(errs...))
}

// GetProposal returns proposal number as validator index knows it.
func (n *Network) GetProposal(index int, number uint32) node.ProposalStatus {
	n.t.Helper()
	proposal, err := n.GetAdmin(index).GetProposal(n.t.Context(), number)
	n.RequireNoError(err)
	return proposal
}

// WaitForProposalState returns once proposal number has state on validator index.
func (n *Network) WaitForProposalState(index int, number uint32, state chain.ProposalState) {
	n.t.Helper()
	n.WaitUntil(fmt.Sprintf("proposal %d to be %s", number, state), func() bool { return n.GetProposal(index, number).State == state.String() })
}

// ChangeRoster has approvers[0] open proposal and all approvers approve it, and returns once the first has applied it.
func (n *Network) ChangeRoster(proposal chain.Proposal, approvers ...int) {
	n.t.Helper()
	number := n.OpenProposal(approvers[0], proposal)
	n.ApproveProposal(number, approvers...)
	n.WaitForProposalState(approvers[0], number, chain.ProposalApplied)
}
