package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/node/release"
)

// A staged upgrade has three steps, each of which follows from the chain and the node directory alone, and so is
// repeated after a crash:
//
//  1. A block schedules it. No program votes in an ordinary round of the next height.
//  2. A program of the old format activates its staged binary, and Run returns ErrUpgraded.
//  3. A program of the new format takes that block for its operator's approval of the restart that starts the format.

const (
	// handoverDelay lets the last block reach the other validators and its replies the phones. It also lets a member
	// that was absent fetch a later transition.
	handoverDelay          = 3 * time.Second
	uncheckedUpgradeWindow = 10 * time.Minute
	upgradePollInterval    = 200 * time.Millisecond
	stagePattern           = "PUT /upgrade/{number}"
)

// ErrUpgraded ends Run once release.Store.FindSuccessor returns the program that continues the chain.
var ErrUpgraded = errors.New("the network has scheduled an upgrade, and its staged binary is active")

type upgrader struct {
	store release.Store
	// mutex serialises the changes of store.
	mutex sync.Mutex
	// changed fires with a new roster.
	changed signal
}

// followUpgrades reads the latest certified roster and not the last block, since a member that missed that block has no
// link over which to get it.
func (n *Node) followUpgrades(ctx context.Context) error {
	var stagedSince time.Time
	for {
		var poll <-chan time.Time
		upgrade := n.links.Load().Latest.Upgrade
		if upgrade != nil {
			poll = time.After(upgradePollInterval)
		}
		switch {
		case upgrade != nil && upgrade.Format == chain.CurrentFormat:
			_ = n.callReplica(ctx, n.approveScheduledRestart) // It fails only after ctx ends.
		case upgrade == nil || upgrade.Format < chain.CurrentFormat || !n.upgrader.store.IsStaged(upgrade):
			stagedSince = time.Time{}
		case stagedSince.IsZero():
			stagedSince = time.Now()
			n.logger.Info("the network has scheduled an upgrade; switching to the staged binary", "version", upgrade.Version)
		case time.Since(stagedSince) >= handoverDelay:
			n.upgrader.mutex.Lock()
			err := n.upgrader.store.Activate(upgrade)
			if n.upgrader.mutex.Unlock(); err == nil {
				return ErrUpgraded
			}
			stagedSince = time.Time{}
			n.logger.Error("cannot activate the staged binary", "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.upgrader.changed:
		case <-poll:
		}
	}
}

// approveScheduledRestart is repeated, since the replica refuses until it has caught up, and while its disk is an unconfirmed copy.
func (n *Node) approveScheduledRestart(now time.Time) {
	state := n.chainState.Load()
	header, upgrade := state.Proof.Header, state.Directory.Roster.Upgrade
	blockAge := n.clock.ToNetwork(time.Now()).Sub(n.genesis.GetSlotStart(header.Slot))
	if upgrade != nil && upgrade.Format == chain.CurrentFormat && isDiskFitForUpgrade(n.replica.GetStatus().Disk, blockAge) {
		_ = n.replica.ApproveRestart(now, header.Height+1)
	}
}

// isDiskFitForUpgrade leaves a lost disk to its operator, since its votes are safe only if nobody lies. Every disk is
// unchecked right after the switch. One that is unchecked much later may be a snapshot from before the upgrade, so it
// waits for a confirmation, as after a blackout.
func isDiskFitForUpgrade(disk string, blockAge time.Duration) bool {
	return disk != protocol.DiskStale.String() && (disk != protocol.DiskUnchecked.String() || blockAge < uncheckedUpgradeWindow)
}

// checkUpgradeStaged returns an error unless upgrade is nil, or this validator could switch to it.
func (n *Node) checkUpgradeStaged(upgrade *chain.Upgrade) error {
	if upgrade != nil && !n.upgrader.store.IsStaged(upgrade) {
		return fmt.Errorf("no binary of version %s is staged; `mixledger upgrade stage` stages one and approves the upgrade", upgrade.Version)
	}
	return nil
}

// verifyUpgradeApproval returns an error unless this validator has approved upgrade and holds an intact binary of it.
func (n *Node) verifyUpgradeApproval(upgrade *chain.Upgrade, isApprover bool) error {
	if !isApprover {
		return errors.New("this validator has not staged the release, so only the approvers check it")
	}
	n.upgrader.mutex.Lock()
	defer n.upgrader.mutex.Unlock()
	_, err := n.upgrader.store.VerifyStaged(upgrade)
	return err
}

// withdrawUnstagedApprovals withdraws this validator's approval of each upgrade whose binary it has lost, as by a restore.
// The approvals then count only members that can switch, and the others see who must stage it again.
func (n *Node) withdrawUnstagedApprovals(ctx context.Context) error {
	for waitForDuration(ctx, n.genesis.Parameters.BlockInterval) == nil {
		state, status := n.chainState.Load(), n.replicaStatus.Load()
		for _, open := range state.Directory.Governance.Proposals {
			if status.Member && status.CaughtUp && open.Approvers.Has(state.Self) {
				if problem := n.checkUpgradeStaged(open.Proposal.Upgrade); problem != nil {
					n.logger.Warn("withdrawing the approval of an upgrade", "proposal", open.Number, "reason", problem)
					_ = n.Withdraw(ctx, open.Number) // The next slot repeats it.
				}
			}
		}
	}
	return ctx.Err()
}

// handleStage stages a binary of the scheduled upgrade, or else of an open proposal. The validator itself stores and
// runs it, so that the test run has its user and its sandbox.
func (n *Node) handleStage(response http.ResponseWriter, request *http.Request) {
	upgrade, err := n.findUpgrade(request.PathValue("number"))
	if err == nil {
		n.upgrader.mutex.Lock()
		defer n.upgrader.mutex.Unlock()
		err = n.upgrader.store.Stage(request.Context(), upgrade, request.Body)
	}
	writeResult(response, "ok", err)
}

func (n *Node) findUpgrade(proposalNumber string) (*chain.Upgrade, error) {
	if upgrade := n.links.Load().Latest.Upgrade; upgrade != nil {
		return upgrade, nil
	}
	for _, open := range n.chainState.Load().Directory.Governance.Proposals {
		if fmt.Sprint(open.Number) == proposalNumber && open.Proposal.Upgrade != nil {
			return open.Proposal.Upgrade, nil
		}
	}
	return nil, fmt.Errorf("proposal %q is not an open upgrade", proposalNumber)
}

// describeUpgrade returns the problem of a validator whose program is older than a scheduled upgrade.
func (s *Status) describeUpgrade() string {
	if s.IsUpgradeStaged {
		return fmt.Sprintf("upgrading: it switches to the staged version %s within seconds", s.Upgrade.Version)
	}
	return fmt.Sprintf("upgrade required: the network has switched to version %s; run `mixledger upgrade stage` with that binary, "+
		"or install it and restart", s.Upgrade.Version)
}
