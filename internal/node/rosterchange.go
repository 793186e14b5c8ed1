package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/storage/history"
)

// Every member checks each approved proposal and each move in every slot, until a block holds it. This file makes the
// checks that need a disk or the network, and gives the replica the changes that pass.
//
// Invariant: a result counts only until the next check should have ended. The change would
// otherwise take effect after any number of later losses.

const (
	// checkLifetimeSlots is extended by twice the duration of the check, so that a result lasts until the next replaces it.
	checkLifetimeSlots = 4
	// A failed check of the history involves every member. It is repeated after historyRecheckFactor times its duration,
	// which counts as one slot at least and maxHistoryCheckSlots at most.
	historyRecheckFactor, maxHistoryCheckSlots = 3, 20
	// haltSlots without a block end a check of the history.
	haltSlots = 2
)

var (
	errChangeUnchecked = errors.New("this validator is still checking the change; a removal makes it read its old blocks")
	errRemovalInHalt   = errors.New("the old blocks are checked again once blocks are saved")
)

// changeKey names an approved proposal, or with proposal 0 the move of a member.
type changeKey struct {
	proposal uint32
	mover    chain.ValidatorID
}

// changeResult is the outcome of one check. checked counts only if err is nil.
type changeResult struct {
	checked replica.CheckedChange
	err     error
	// addresses holds where each newcomer has answered, by its link key.
	addresses map[chain.Key][]netip.AddrPort
}

// changeTable holds the latest result for each change that is being checked.
type changeTable struct {
	mutex   sync.Mutex
	results map[changeKey]changeResult
}

func (t *changeTable) getResult(key changeKey) changeResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result, found := t.results[key]; found {
		return result
	}
	return changeResult{err: errChangeUnchecked}
}

// setResult deletes the result of key if result is nil.
func (t *changeTable) setResult(key changeKey, result *changeResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.results, key); result != nil {
		t.results[key] = *result
	}
}

// listPassedChanges returns the moves, and then the proposals in the order of their numbers.
func (t *changeTable) listPassedChanges() (passed []replica.CheckedChange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	compareKeys := func(a, b changeKey) int {
		return cmp.Or(cmp.Compare(a.proposal, b.proposal), cmp.Compare(a.mover, b.mover))
	}
	for _, key := range slices.SortedFunc(maps.Keys(t.results), compareKeys) {
		if result := t.results[key]; result.err == nil {
			passed = append(passed, result.checked)
		}
	}
	return passed
}

// getMoveAddresses returns where the member id with linkKey answers while it moves. The chain may need its vote for the
// block that holds the move.
func (t *changeTable) getMoveAddresses(id chain.ValidatorID, linkKey chain.Key) []netip.AddrPort {
	return t.getResult(changeKey{mover: id}).addresses[linkKey]
}

// checkChanges runs repeatCheck for each approved proposal and each move.
func (n *Node) checkChanges(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	var directory *chain.Directory
	var approved []changeKey
	running := make(map[changeKey]chan struct{}) // closed when the worker has ended
	for n.waitForPoll(ctx) == nil {
		if latest := n.chainState.Load().Directory; latest != directory {
			directory, approved = latest, nil
			for _, open := range latest.Governance.Proposals {
				if _, _, err := latest.CheckProposal(open); err == nil {
					approved = append(approved, changeKey{proposal: open.Number})
				}
			}
		}
		maps.DeleteFunc(running, func(_ changeKey, done chan struct{}) bool { return isClosed(done) })
		for _, key := range slices.Concat(approved, n.moves.listKeys(directory.Roster, n.getSteadyTime())) {
			if running[key] == nil {
				done := make(chan struct{})
				running[key] = done
				workers.Go(func() { defer close(done); n.repeatCheck(ctx, key) })
			}
		}
	}
	return ctx.Err()
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// findChange returns the change of key, without its Presence, unless the next block may not hold it.
func (n *Node) findChange(directory *chain.Directory, key changeKey) (checked replica.CheckedChange, proposal *chain.Proposal, found bool) {
	if key.proposal == 0 {
		move, found := n.moves.getMove(directory.Roster, key.mover, n.getSteadyTime())
		return move.CheckedChange, new(chain.Proposal), found
	}
	open, err := directory.Governance.GetProposal(key.proposal)
	if err == nil {
		checked.Change.Change, checked.Next, err = directory.CheckProposal(open)
	}
	checked.Approvers = open.Approvers
	return checked, open.Proposal, err == nil
}

// repeatCheck publishes a result for key in each slot, until its change is applied or void.
func (n *Node) repeatCheck(ctx context.Context, key changeKey) {
	defer n.publishResult(ctx, key, nil)
	interval, scrubbedSince := n.genesis.Parameters.BlockInterval, time.Now()
	for ctx.Err() == nil {
		startedAt, state, pause := time.Now(), n.chainState.Load(), interval
		checked, proposal, found := n.findChange(state.Directory, key)
		// A validator that catches up passes through old proposals, and must not make the others read their blocks for those.
		if status := n.replicaStatus.Load(); !found || !status.Member || key.proposal > 0 && !status.CaughtUp {
			return
		}
		result := changeResult{checked: checked}
		checkContinuity := func() error {
			return state.Directory.CheckContinuity(checked.Next, n.getAvailability(), result.checked.Presence)
		}
		if checkContinuity() != nil {
			result.checked.Presence, result.addresses = n.probeNewcomers(ctx, state.Directory.Roster, checked.Next)
		}
		if proposal.Upgrade != nil {
			result.err = n.verifyUpgradeApproval(proposal.Upgrade, checked.Approvers.Has(state.Self))
		} else if !proposal.SkipsHistoryCheck && history.RemovesMembers(state.Directory.Roster, checked.Next) {
			if n.isHalted() {
				result.err, scrubbedSince = errRemovalInHalt, time.Now()
			} else if result.err = checkContinuity(); result.err == nil {
				if result.err = n.history.CheckRoster(ctx, checked.Next, state.Directory.ListAbsentMembers(), scrubbedSince); result.err != nil {
					pause = historyRecheckFactor * min(max(time.Since(startedAt), interval), maxHistoryCheckSlots*interval)
				}
			}
		}
		if result.checked.Presence != (chain.Presence{}) && time.Since(startedAt) > checkLifetimeSlots*interval {
			result.checked.Presence, result.addresses = n.probeNewcomers(ctx, state.Directory.Roster, checked.Next)
		}
		if checked.Expiry.IsZero() {
			result.checked.Expiry = n.getSteadyTime().Add(checkLifetimeSlots*interval + 2*time.Since(startedAt))
		}
		n.publishResult(ctx, key, &result)
		_ = waitForDuration(ctx, time.Until(startedAt.Add(pause))) // The loop's condition handles the error.
	}
}

func (n *Node) publishResult(ctx context.Context, key changeKey, result *changeResult) {
	previous := n.changes.getResult(key)
	n.changes.setResult(key, result)
	if result != nil && result.err != nil && ctx.Err() == nil && (previous.err == nil || previous.err.Error() != result.err.Error()) {
		n.logger.Warn("an approved proposal waits", "proposal", key.proposal, "reason", result.err)
	}
	if key.proposal == 0 && !maps.EqualFunc(previous.addresses, n.changes.getResult(key).addresses, slices.Equal) {
		signal(n.rosterChanged).notify()
	}
	_ = n.callReplica(ctx, func(now time.Time) { n.replica.SetCheckedChanges(now, n.changes.listPassedChanges()) }) // It fails only after ctx ends.
}

// explainWait returns why the approved proposal open, which leads to next, does not apply in this validator's view, or nil.
func (n *Node) explainWait(directory *chain.Directory, open chain.OpenProposal, next *chain.Roster) error {
	result, roster, available := n.changes.getResult(changeKey{proposal: open.Number}), directory.Roster, n.getAvailability()
	if stake := roster.SumStake(open.Approvers.Intersect(available.Voters)); open.Proposal.Upgrade != nil && !roster.IsQuorum(stake) {
		return fmt.Errorf("the approvers that vote hold stake %d of %d, which is no quorum", stake, roster.TotalStake())
	}
	if result.err != nil {
		return result.err
	}
	return directory.CheckContinuity(next, available, result.checked.Presence)
}

func (n *Node) getAvailability() chain.Availability {
	return chain.Availability{Voters: n.replicaStatus.Load().Voters, Standby: n.watcher.GetVerdict().Standby}
}

func (n *Node) isHalted() bool {
	return time.Since(*n.committedAt.Load()) > haltSlots*n.genesis.Parameters.BlockInterval
}
