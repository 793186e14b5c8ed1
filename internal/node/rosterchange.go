package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/history"
)

// Invariant: a change that removes members is offered to proposers only for offerSlots after a successful check of the
// history, and only while blocks are being saved. It would otherwise take effect after any number of later losses.

const (
	offerSlots = 2
	// recheckSlots follows a failed check of a pending removal.
	recheckSlots = 6
)

// pendingRemoval is a submitted change to the roster next. Members have read their copies back since scrubbedSince.
type pendingRemoval struct {
	change        chain.CertifiedChange
	next          *chain.Roster
	scrubbedSince time.Time
}

// removalQueue holds the latest submitted change, if that needs checks.
type removalQueue struct {
	pending atomic.Pointer[pendingRemoval]
	changed signal
	// unchecked is the latest change that was offered without checks. It belongs to the replica's goroutine.
	unchecked *chain.CertifiedChange
}

// submitRosterChange refuses an invalid change. Unless skipsHistoryCheck is set, it also refuses one that removes the
// last holders of old blocks. An accepted change replaces any pending one.
func (n *Node) submitRosterChange(ctx context.Context, change chain.CertifiedChange, skipsHistoryCheck bool) error {
	directory := n.chainState.Load().Directory
	next, err := directory.CheckChange(&n.scheme, n.genesis.ID(), change)
	if err == nil {
		err = n.checkRetiredKeys(directory.Roster, change.Change)
	}
	if err != nil {
		return err
	}
	if skipsHistoryCheck || !history.RemovesMembers(directory.Roster, next) {
		return n.callReplica(ctx, func(now time.Time) {
			n.removals.pending.Store(nil)
			n.removals.unchecked = &change
			n.replica.SubmitActions(now, chain.Actions{Change: &change})
		})
	}
	removal := &pendingRemoval{change, next, time.Now()}
	if err := n.history.CheckRoster(ctx, next, removal.scrubbedSince); err != nil {
		return err
	}
	return n.callReplica(ctx, func(time.Time) {
		n.replica.WithdrawChange(n.removals.unchecked)
		n.removals.pending.Store(removal)
		n.removals.changed.notify()
	})
}

// offerRemovals offers the pending removal until its roster epoch has ended.
func (n *Node) offerRemovals(ctx context.Context) error {
	var timeout <-chan time.Time
	var offered *chain.CertifiedChange
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.removals.changed:
		case <-timeout:
		}
		if change := offered; change != nil {
			_ = n.callReplica(ctx, func(time.Time) { n.replica.WithdrawChange(change) }) // It fails only after ctx ends.
		}
		timeout, offered = nil, nil
		removal, interval := n.removals.pending.Load(), n.genesis.Parameters.BlockInterval
		if removal == nil || removal.change.Change.Epoch != n.chainState.Load().Directory.Roster.Epoch {
			continue
		}
		isHalted := func() bool { return time.Since(*n.committedAt.Load()) > offerSlots*interval }
		if isHalted() {
			removal.scrubbedSince = time.Now()
		} else if err := n.history.CheckRoster(ctx, removal.next, removal.scrubbedSince); err != nil {
			n.logger.Warn("the pending roster change waits", "reason", err)
			timeout = time.After(recheckSlots * interval)
			continue
		} else if !isHalted() {
			offered = &removal.change
			_ = n.callReplica(ctx, func(now time.Time) {
				if n.removals.pending.Load() == removal {
					n.replica.SubmitActions(now, chain.Actions{Change: &removal.change})
				}
			})
		}
		timeout = time.After(offerSlots * interval)
	}
}
