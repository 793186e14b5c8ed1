package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/base/jsonlimit"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node/rostertext"
)

// ProposalStatus describes a proposal to an operator. A closed one has only Number, State and ClosedHeight.
type ProposalStatus struct {
	Number       uint32 `json:"number"`
	State        string `json:"state"` // of a chain.ProposalState
	ClosedHeight uint64 `json:"closed_height,omitempty"`
	// Author is empty if the network proposes to remove absent members.
	Author   string          `json:"author,omitempty"`
	Proposal *chain.Proposal `json:"proposal,omitempty"`
	// Summary is one line. Effect has a line for each consequence in the current roster.
	Summary string `json:"summary,omitempty"`
	Effect  string `json:"effect,omitempty"`

	ApprovedStake    uint64        `json:"approved_stake,omitempty"`
	RequiredStake    uint64        `json:"required_stake,omitempty"`
	TotalStake       uint64        `json:"total_stake,omitempty"`
	IsApprovedBySelf bool          `json:"approved_by_self,omitempty"`
	Missing          []string      `json:"missing,omitempty"` // the members that have not approved
	ExpiresIn        time.Duration `json:"expires_in_ns,omitempty"`
	// Problem says why approvals do not suffice, as far as this validator knows.
	Problem string `json:"problem,omitempty"`
}

var errAwaitingOthers = errors.New("it passes this validator's checks, and applies once it passes those of over two-thirds of the stake; " +
	"if that lasts, run this command on other validators")

// IsOpen reports whether members can approve the proposal.
func (s *ProposalStatus) IsOpen() bool { return s.State == chain.ProposalOpen.String() }

// ListProposals returns the open proposals, and then the recently closed ones.
func (n *Node) ListProposals() (statuses []ProposalStatus) {
	directory := n.chainState.Load().Directory
	for _, open := range directory.Governance.Proposals {
		statuses = append(statuses, n.describeProposal(directory, open))
	}
	for _, closed := range directory.Governance.Closed {
		statuses = append(statuses, ProposalStatus{Number: closed.Number, State: closed.State.String(), ClosedHeight: closed.Height})
	}
	return statuses
}

func (n *Node) describeProposal(directory *chain.Directory, open chain.OpenProposal) ProposalStatus {
	roster, governance := directory.Roster, &directory.Governance
	getDuration := func(blockCount uint64) time.Duration {
		return time.Duration(blockCount) * roster.Parameters.BlockInterval
	}
	self, isMember := roster.FindVoteKey(n.signer.PublicKey())
	status := ProposalStatus{
		Number: open.Number, State: chain.ProposalOpen.String(), Author: open.Author, Proposal: open.Proposal,
		Summary: rostertext.SummarizeProposal(open.Proposal), ExpiresIn: getDuration(open.ExpiryHeight - governance.Height),
		ApprovedStake: roster.SumStake(open.Approvers), RequiredStake: 2*roster.TotalStake()/3 + 1, TotalStake: roster.TotalStake(),
		IsApprovedBySelf: isMember && open.Approvers.Has(self),
	}
	if open.Proposal.Upgrade != nil {
		status.RequiredStake = roster.ComputeUpgradeStake()
	}
	for id := range roster.Occupied().Subtract(open.Approvers).All() {
		status.Missing = append(status.Missing, roster.Members[id].Name)
	}
	var err error
	status.Effect, err = rostertext.DescribeProposal(roster, open.Proposal)
	for id := range roster.Occupied().Subtract(directory.Live).All() {
		if name, since := roster.Members[id].Name, governance.GetRecord(id).SilentSince; since > 0 && slices.Contains(open.Proposal.Remove, name) {
			status.Effect += fmt.Sprintf("%s has been silent for %s\n", name, rostertext.FormatPeriod(getDuration(governance.Height-since)))
		}
	}
	if roles := open.Proposal.Roles; roles != nil {
		system := n.ledgerState.Load().GetSystem()
		for _, entry := range ledger.NewRoleTable(roles) {
			if system.HasLostRole(entry.Key, entry.Roles) {
				status.Effect += fmt.Sprintf("WARNING: key %s gets back a role that it has lost\n", entry.Key)
			}
		}
	}
	if open.Author == "" {
		status.Effect += "Ask their operators first: whoever cuts members off from the network gains their share by this removal.\n"
	}
	if err == nil && status.ApprovedStake >= status.RequiredStake {
		var next *chain.Roster
		if _, next, err = directory.CheckProposal(open); err == nil {
			err = cmp.Or(n.explainWait(directory, open, next), errAwaitingOthers)
		}
	}
	if err != nil {
		status.Problem = err.Error()
	}
	return status
}

// Propose opens proposal without approving it, and returns its number once a block holds it.
func (n *Node) Propose(ctx context.Context, proposal chain.Proposal) (uint32, error) {
	if err := n.checkRetiredKeys(n.chainState.Load().Directory.Roster, &proposal); err != nil {
		return 0, err
	}
	return n.submitMotion(ctx, chain.Motion{Kind: chain.MotionOpen, Proposal: &proposal})
}

// Approve returns once a block holds this validator's approval of proposal number, or the proposal has been applied.
func (n *Node) Approve(ctx context.Context, number uint32) error {
	directory := n.chainState.Load().Directory
	// The author may have saved the proposal's block a moment earlier.
	for poll := 0; poll < pollsPerSlot && number > directory.Governance.ProposalCount && n.waitForPoll(ctx) == nil; poll++ {
		directory = n.chainState.Load().Directory
	}
	open, err := n.findOpenProposal(directory, number)
	if err == nil {
		err = n.checkApproval(directory.Roster, open.Proposal)
	}
	if err == nil {
		_, err = n.submitMotion(ctx, chain.Motion{Kind: chain.MotionApprove, Number: number, Hash: open.Hash})
	}
	if closed, _ := n.chainState.Load().Directory.Governance.GetOutcome(number); closed.State == chain.ProposalApplied {
		return nil
	}
	return err
}

// findOpenProposal is chain.Governance.GetProposal, but does not deny a proposal that this validator may have missed.
func (n *Node) findOpenProposal(directory *chain.Directory, number uint32) (chain.OpenProposal, error) {
	open, err := directory.Governance.GetProposal(number)
	if status := n.replicaStatus.Load(); number > directory.Governance.ProposalCount && (n.isHalted() || !status.CaughtUp || !status.Member) {
		err = fmt.Errorf("this validator knows no proposal %d, but it has no block after %d, and the network may be further; see `mixledger status`",
			number, directory.Governance.Height)
	}
	return open, err
}

// checkApproval holds the checks that blocks cannot make. Every quorum includes validators that made them.
func (n *Node) checkApproval(roster *chain.Roster, proposal *chain.Proposal) error {
	if err := chain.VerifyPossessions(&n.scheme, proposal.Add); err != nil {
		return err
	}
	return cmp.Or(n.checkRetiredKeys(roster, proposal), n.checkUpgradeStaged(proposal.Upgrade))
}

// Withdraw returns once proposal number is open without this validator's approval.
func (n *Node) Withdraw(ctx context.Context, number uint32) error {
	return n.submitReference(ctx, chain.MotionWithdraw, number)
}

// Cancel returns once a block has closed proposal number, which this validator opened.
func (n *Node) Cancel(ctx context.Context, number uint32) error {
	return n.submitReference(ctx, chain.MotionCancel, number)
}

func (n *Node) submitReference(ctx context.Context, kind chain.MotionKind, number uint32) error {
	open, err := n.findOpenProposal(n.chainState.Load().Directory, number)
	if err == nil {
		_, err = n.submitMotion(ctx, chain.Motion{Kind: kind, Number: number, Hash: open.Hash})
	}
	return err
}

func (n *Node) addProposalRoutes(routes *http.ServeMux) {
	routes.HandleFunc("GET /proposals", func(response http.ResponseWriter, _ *http.Request) { writeJSON(response, n.ListProposals()) })
	routes.HandleFunc("POST /proposals", func(response http.ResponseWriter, request *http.Request) {
		var number uint32
		proposal, err := readBody[chain.Proposal](request)
		if err == nil {
			number, err = n.Propose(request.Context(), proposal)
		}
		writeResult(response, number, err)
	})
	for name, submit := range map[string]func(context.Context, uint32) error{"approve": n.Approve, "withdraw": n.Withdraw, "cancel": n.Cancel} {
		routes.HandleFunc("POST /proposals/{number}/"+name, func(response http.ResponseWriter, request *http.Request) {
			number, err := strconv.ParseUint(request.PathValue("number"), 10, 32)
			if err == nil {
				err = submit(request.Context(), uint32(number))
			}
			writeResult(response, "ok", err)
		})
	}
	routes.HandleFunc("POST /address", func(response http.ResponseWriter, request *http.Request) {
		address, err := readBody[string](request)
		if err == nil {
			err = n.moveAddress(request.Context(), address)
		}
		writeResult(response, "ok", err)
	})
}

func readBody[T any](request *http.Request) (value T, err error) {
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = jsonlimit.Unmarshal(body, maxAdminElementCount, &value)
	}
	return value, err
}
