package node

import (
	"context"
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
)

// statusInterval bounds how often a burst of messages republishes the replica's status.
const statusInterval = 250 * time.Millisecond

// forkEvidenceTimeout keeps the links open for the evidence that a replica sends when it meets another chain.
const forkEvidenceTimeout = 3 * time.Second

// runReplica is the only goroutine that drives the replica.
func (n *Node) runReplica(ctx context.Context) error {
	yieldToMix()
	timer := time.NewTimer(gridtimer.ClampDelay(0))
	defer timer.Stop()
	var publishedAt time.Time
	var announcedHeight uint64
	for {
		var call func(now time.Time)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case call = <-n.calls:
		case <-n.inbox.wakeUp:
		case <-timer.C:
		}
		n.steps.startStep()
		if call != nil {
			call(n.getSteadyTime())
		}
		if err := n.stepReplica(); err != nil {
			if errors.Is(err, blocksync.ErrFork) {
				n.serving.Store(false)
				select {
				case <-ctx.Done():
				case <-time.After(forkEvidenceTimeout):
				}
			}
			return err
		}
		height := n.chainState.Load().Proof.Header.Height
		if time.Since(publishedAt) >= statusInterval || height != n.replicaStatus.Load().Height {
			publishedAt = time.Now()
			n.publishStatus()
		}
		// A member that lacks its published mix key is not ready, and only an announcement ends that.
		if status := n.replicaStatus.Load(); height != announcedHeight && status.CaughtUp && status.Member {
			announcedHeight = height
			n.announceMixKey()
			if collectGarbage := n.environment.CollectGarbage; collectGarbage != nil {
				go collectGarbage()
			}
		}
		n.steps.finishStep()
		timer.Reset(gridtimer.ClampDelay(min(n.replica.NextDeadline().Sub(n.getSteadyTime()), 4*statusInterval)))
	}
}

func (n *Node) getSteadyTime() time.Time { return n.clock.ToSteady(time.Now()) }

// stepReplica delivers all input before any timeout, so that a slow process does not time out on
// messages that have already arrived.
func (n *Node) stepReplica() error {
	if verdict := n.newVerdict.Swap(nil); verdict != nil {
		n.replica.SetClockOffset(n.clock.GetOffset())
		n.replica.SetSuspects(n.getSteadyTime(), verdict.Unavailable)
		if hops := n.mixer.GetProbeVerdict().LossyHops; hops != nil {
			n.replica.SetLossyHops(n.getSteadyTime(), *hops)
		}
		n.replica.SetDistant(verdict.Distant)
		n.replica.SetStandby(verdict.Standby)
		n.replica.SetDegraded(n.getSteadyTime(), verdict.Degraded)
	}
	for _, message := range n.inbox.takeAll() {
		err := n.replica.HandleLinkMessage(n.getSteadyTime(), message.from, message.linkKey, message.data)
		if err != nil {
			return err
		}
	}
	if !n.replica.NextDeadline().After(n.getSteadyTime()) {
		n.submitRequests()
		if err := n.replica.Advance(n.getSteadyTime()); err != nil {
			return err
		}
	}
	return n.failure
}

func (n *Node) publishStatus() {
	status := n.replica.GetStatus()
	previous, state := n.replicaStatus.Swap(&status), n.chainState.Load()
	if status.Disk == protocol.DiskTrusted.String() && (previous == nil || previous.Disk != status.Disk || previous.Height != status.Height) {
		n.trustedTipChanged.notify()
	}
	// Phones reconnect and resend during a supermajority's wait, so that the first blocks hold their payments.
	hasCurrentChain := status.Disk != protocol.DiskUnchecked.String() || status.Resumption.HasSupermajority()
	isServing := status.CaughtUp && hasCurrentChain && status.Member && n.clock.IsSynchronized() && len(state.Keys) > 0 &&
		state.Directory.Roster.Format == chain.CurrentFormat
	wasServing := n.serving.Swap(isServing)
	if isServing && !wasServing || n.isRestartingExit(&status) && !n.isRestartingExit(previous) {
		n.watcher.AnnounceReadiness()
	}
}

// onCommit publishes a block to the other goroutines.
func (n *Node) onCommit(commit replica.Commit) {
	state := &mix.ChainState{Proof: commit.Proof, Directory: commit.Directory}
	height, roster := commit.Proof.Header.Height, commit.Directory.Roster
	if height == 0 {
		state.Proof.Header = n.genesis.Header()
	}
	var member bool
	if state.Self, member = roster.FindVoteKey(n.signer.PublicKey()); member && n.failure == nil {
		state.Keys, n.failure = n.mixKeys.Update(commit.Directory, state.Self, height%n.genesis.Parameters.MixKeyEpochBlocks)
	}
	n.ledgerState.Store(commit.State)
	n.committedAt.Store(new(time.Now()))
	previous := n.chainState.Swap(state)
	n.mixer.SetChainState(state)
	n.pages.committed.notify()
	n.updateHistoryTip()
	if previous == nil || previous.Directory.Roster.Epoch != roster.Epoch {
		n.watcher.SetRoster(roster)
	}
	n.watcher.SetExcluded(roster.Occupied().Subtract(state.Directory.Live))
}

// announceMixKey offers this validator's key for the pending table until a block holds it. Validators
// start at different blocks in the first half of the epoch, so that the announcements fit.
func (n *Node) announceMixKey() {
	state, epochBlocks := n.chainState.Load(), n.genesis.Parameters.MixKeyEpochBlocks
	directory := state.Directory
	firstBlock := uint64(state.Self) * epochBlocks / uint64(2*len(directory.Roster.Members))
	key, found := n.mixKeys.GetPublicKey(directory.Pending.Epoch)
	if !found || directory.Announced.Has(state.Self) || state.Proof.Header.Height%epochBlocks < firstBlock {
		return
	}
	announcement := chain.MixKeyAnnouncement{Validator: state.Self, Epoch: directory.Pending.Epoch, Key: key}
	announcement.Signature = n.signer.Sign(announcement.SignBytes(n.genesis.ID(), directory.Roster))
	n.replica.SubmitActions(n.getSteadyTime(), chain.Actions{MixKeys: []chain.MixKeyAnnouncement{announcement}})
}

// callReplica queues call for the replica's goroutine.
func (n *Node) callReplica(ctx context.Context, call func(now time.Time)) error {
	select {
	case n.calls <- call:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
