package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/history"
)

// This file offers the changes of approved proposals to the proposers.
//
// Invariant: a change that removes members is offered only for offerSlots after a successful check of the history, and
// only while blocks are being saved. It would otherwise take effect after any number of later losses.

const (
	offerSlots = 2
	// recheckSlots follows a failed check of a removal.
	recheckSlots = 6
)

var errHistoryUnchecked = errors.New("validators check that the remaining members keep the old blocks; if that lasts, see the author's validator")

// pendingRemoval is an approved proposal that needs a check of the history.
type pendingRemoval struct {
	// Members have read their copies back since scrubbedSince.
	scrubbedSince, nextCheckAt time.Time
}

// removalProblems holds why each pendingRemoval is not offered, by proposal number.
type removalProblems struct{ byNumber sync.Map }

func (p *removalProblems) getProblem(number uint32) error {
	stored, _ := p.byNumber.Load(number)
	problem, _ := stored.(error)
	return problem
}

type approvedChange struct {
	open   chain.OpenProposal
	change *chain.CertifiedChange
	next   *chain.Roster
}

// listApprovedChanges returns the changes that the next block may hold, with or without the need for a check of the history.
func listApprovedChanges(directory *chain.Directory, needsCheck bool) (approved []approvedChange) {
	for _, open := range directory.Governance.Proposals {
		change, next, err := directory.CheckProposal(open)
		if err == nil && needsCheck == (!open.Proposal.SkipsHistoryCheck && history.RemovesMembers(directory.Roster, next)) {
			approved = append(approved, approvedChange{open, &chain.CertifiedChange{Change: change}, next})
		}
	}
	return approved
}

// offerApprovedChange runs on the replica's goroutine after each block. It offers a change that needs no check.
func (n *Node) offerApprovedChange() {
	for _, approved := range listApprovedChanges(n.chainState.Load().Directory, false) {
		if n.checkUpgradeVoters(approved.open) == nil {
			n.replica.SubmitActions(n.getSteadyTime(), chain.Actions{Change: approved.change})
			return
		}
	}
}

// offerRemovals checks and offers each approved removal, from this validator's turn until the proposal closes.
func (n *Node) offerRemovals(ctx context.Context) error {
	pending, interval := make(map[uint32]*pendingRemoval), n.genesis.Parameters.BlockInterval
	var directory *chain.Directory
	var removals []approvedChange
	for n.waitForPoll(ctx) == nil {
		if latest := n.chainState.Load().Directory; latest != directory {
			directory, removals = latest, listApprovedChanges(latest, true)
		}
		for number := range maps.Keys(pending) {
			if !slices.ContainsFunc(removals, func(removal approvedChange) bool { return removal.open.Number == number }) {
				delete(pending, number)
				n.removals.byNumber.Delete(number)
			}
		}
		for _, removal := range removals {
			number := removal.open.Number
			if pending[number] == nil {
				rank := time.Duration(n.getCheckerRank(directory, removal.open))
				pending[number] = &pendingRemoval{time.Now(), time.Now().Add(rank * rank * offerSlots * interval)}
				n.removals.byNumber.Store(number, errHistoryUnchecked)
			}
			state := pending[number]
			if n.isHalted() {
				state.scrubbedSince = time.Now()
			} else if directory == n.chainState.Load().Directory && !time.Now().Before(state.nextCheckAt) {
				if err := n.offerRemoval(ctx, directory, removal, state.scrubbedSince); err != nil && ctx.Err() == nil {
					n.logger.Warn("an approved proposal waits", "proposal", number, "reason", err)
					n.removals.byNumber.Store(number, err)
					state.nextCheckAt = time.Now().Add(recheckSlots * interval)
				}
			}
		}
	}
	return ctx.Err()
}

// getCheckerRank returns the number of live members whose turn to check the removal comes first. A check involves every
// member, so the author starts, and the others join at growing intervals.
func (n *Node) getCheckerRank(directory *chain.Directory, open chain.OpenProposal) (rank int) {
	members := directory.Roster.Members
	first := int(open.Number % uint32(len(members)))
	if author := chain.FindMember(members, open.Author); open.Author != "" && author >= 0 {
		first = author
	}
	for offset := range members {
		id := (first + offset) % len(members)
		if members[id].VoteKey == n.signer.PublicKey() {
			break
		} else if directory.Live.Has(chain.ValidatorID(id)) {
			rank++
		}
	}
	return rank
}

func (n *Node) isHalted() bool {
	return time.Since(*n.committedAt.Load()) > offerSlots*n.genesis.Parameters.BlockInterval
}

// offerRemoval checks the history, and then offers the change for offerSlots.
func (n *Node) offerRemoval(ctx context.Context, directory *chain.Directory, removal approvedChange, scrubbedSince time.Time) error {
	// The check counts unreachable members as lost, and any validator may make it. One broken link must not pass it.
	for id := range directory.Live.Subtract(n.watcher.GetReachable()).All() {
		key := directory.Roster.Members[id].VoteKey
		if _, stays := removal.next.FindVoteKey(key); !stays && key != n.signer.PublicKey() {
			return fmt.Errorf("this validator cannot ask %s, which is live, what it holds of the old blocks", directory.Roster.Members[id].Name)
		}
	}
	if err := n.history.CheckRoster(ctx, removal.next, scrubbedSince); err != nil || n.isHalted() {
		return err
	}
	if err := n.submitActions(ctx, chain.Actions{Change: removal.change}); err != nil {
		return err
	}
	for range offerSlots * pollsPerSlot {
		if n.waitForPoll(ctx) != nil || n.chainState.Load().Directory.Roster != directory.Roster {
			break
		}
	}
	return n.callReplica(ctx, func(time.Time) { n.replica.WithdrawChange(removal.change) })
}
