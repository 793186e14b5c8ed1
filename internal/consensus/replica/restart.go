package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// This file applies package restart to the replica's chain. An error of its exported methods is a refusal and leaves
// the replica running, unless the disk has failed.

var errNotCaughtUp = errors.New("validator has not caught up with more than two-thirds of the stake, which must be running")

// PlanRestart returns the restart that makes change after the last block, and after the block that may have been
// certified since. attempt 0 selects the lowest one that this validator can approve.
func (r *Replica) PlanRestart(now time.Time, change chain.RosterChange, attempt uint32) (*restart.Plan, error) {
	if r.setTime(now); !r.isCaughtUp() {
		return nil, errNotCaughtUp
	}
	base := r.proof.Header
	plan := &restart.Plan{
		ChainID: r.chainID, Attempt: max(attempt, r.approver.GetNextAttempt(base.Height)),
		BaseHeight: base.Height, BaseBlock: base.Hash(), Slot: r.getProposalSlot(), Change: change,
	}
	lockedRound, lockedBlock := r.getLock()
	plan.PendingBlock = lockedBlock
	if valid := r.current.validCertificate; valid != nil && tendermint.Round(valid.Vote.Round) > lockedRound && r.current.blocks[valid.Vote.Block] != nil {
		plan.PendingBlock = valid.Vote.Block
	}
	roster, height := r.getRoster(), base.Height+1
	if pending := r.current.blocks[plan.PendingBlock]; pending != nil {
		roster, height = pending.Directory.Roster, height+1
	}
	if plan.Change.Epoch, plan.Change.RestartHeight = roster.Epoch, height; roster.Format < chain.CurrentFormat && change.Parameters == nil {
		plan.Change.Parameters = roster.Parameters
	}
	b, err := r.buildRestartBlock(plan)
	if err != nil {
		return nil, err
	}
	plan.RestartBlock = b.Header.Hash()
	return plan, nil
}

// getLock returns the validator's latest precommit for a block of the current height, or NoRound.
func (r *Replica) getLock() (tendermint.Round, chain.Hash) {
	if record := r.signer.GetRecord(); record.Height == r.current.height && record.State.LockedRound != tendermint.NoRound {
		return record.State.LockedRound, record.State.LockedValue
	}
	return tendermint.NoRound, chain.Hash{}
}

// buildRestartBlock executes the restart block of a plan that continues the last block.
func (r *Replica) buildRestartBlock(plan *restart.Plan) (*assembly.Block, error) {
	state, parent := r.state, assembly.Parent{Genesis: r.config.Genesis, Header: r.proof.Header, Directory: r.directory}
	if plan.PendingBlock != (chain.Hash{}) {
		pending := r.current.blocks[plan.PendingBlock]
		if pending == nil {
			return nil, fmt.Errorf("validator does not hold block %s, which may have been certified; start a validator that has it", plan.PendingBlock)
		}
		var err error
		if state, err = r.copyStateAfter(pending); err != nil {
			return nil, err
		}
		parent.Header, parent.Directory = pending.Header, pending.Directory
	}
	execution := state.Execute(parent.Header.Height+1, nil, parent.Directory.Roster.Parameters.MaxBlockBytes)
	b, err := parent.Assemble(r.config.Scheme, execution, chain.Actions{Change: &chain.CertifiedChange{Change: plan.Change}}, 0, chain.RestartRound)
	if err != nil {
		return nil, err
	}
	b.Header.Slot = plan.Slot
	return b, nil
}

// copyStateAfter returns a separate ledger in which b is committed.
func (r *Replica) copyStateAfter(b *block) (*ledgerstate.State, error) {
	state, err := ledgerstate.DecodeSnapshot(r.config.Genesis, r.state.EncodeSnapshot())
	if err != nil {
		return nil, err
	}
	state.SetParent(r.proof.Header, r.getRoster())
	execution, err := state.ReplayStored(b.Header.Height, b.Execution.Body)
	if err != nil {
		return nil, err
	}
	state.Commit(execution)
	state.SetParent(b.Header, b.Directory.Roster)
	return state, nil
}

// checkPlan returns the rosters that sign the votes of plan, or an error unless its blocks follow from the last block.
func (r *Replica) checkPlan(plan *restart.Plan) ([]*chain.Roster, error) {
	if base := r.proof.Header; plan.ChainID != r.chainID {
		return nil, fmt.Errorf("restart is for chain %s, but this validator's is %s", plan.ChainID, r.chainID)
	} else if plan.BaseHeight != base.Height || plan.BaseBlock != base.Hash() {
		return nil, fmt.Errorf("restart continues block %d (%.16s), but this validator's last block is %d (%.16s)", plan.BaseHeight, plan.BaseBlock, base.Height, base.Hash())
	}
	b, err := r.buildRestartBlock(plan)
	if err != nil {
		return nil, err
	}
	if b.Header.Hash() != plan.RestartBlock {
		return nil, errors.New("restart_block does not follow from the other fields; the file was modified, or another release wrote it")
	}
	rosters := []*chain.Roster{r.getRoster()}
	if pending := r.current.blocks[plan.PendingBlock]; pending != nil {
		rosters = append(rosters, pending.Directory.Roster)
	}
	return rosters, nil
}

// CheckRestart returns the rosters that sign the votes of plan, or an error if plan could revert a block that this
// validator has precommitted.
func (r *Replica) CheckRestart(now time.Time, plan *restart.Plan) ([]*chain.Roster, error) {
	r.setTime(now)
	rosters, err := r.checkPlan(plan)
	signedHeight := r.signer.GetRecord().Height
	switch {
	case err != nil:
		return nil, err
	case !r.isCaughtUp():
		return nil, errNotCaughtUp
	case r.current.decision != nil || signedHeight > r.current.height:
		return nil, fmt.Errorf("block %d is certified, and this validator is still fetching it", r.current.height)
	case plan.Slot > r.config.Genesis.GetSlot(r.getNetworkTime())+1:
		return nil, fmt.Errorf("slot %d of the restart is in the future", plan.Slot)
	}
	lockedRound, lockedBlock := r.getLock()
	isAllowed := lockedRound == tendermint.NoRound || lockedBlock == plan.PendingBlock
	for key, certificate := range r.current.certificates {
		// As in Tendermint, a later prevote quorum for another block shows that the locked one was not certified.
		isAllowed = isAllowed || key.voteType == chain.Prevote && key.round > lockedRound &&
			plan.PendingBlock != chain.Hash{} && certificate.Vote.Block == plan.PendingBlock
	}
	if !isAllowed {
		return nil, fmt.Errorf("restart omits block %s, which this validator precommitted at height %d and which may have been certified; "+
			"propose the restart on this validator", lockedBlock, r.current.height)
	}
	return rosters, nil
}

// ApproveRestart signs plan if CheckRestart accepts it. The validator then casts no vote up to the restart height.
// others are as in restart.Approver.Approve.
func (r *Replica) ApproveRestart(now time.Time, plan *restart.Plan, others []restart.Approval) (restart.Approval, error) {
	rosters, err := r.CheckRestart(now, plan)
	if err == nil {
		err = restart.VerifyApprovals(r.config.Scheme, plan, others)
	}
	if err != nil {
		return restart.Approval{}, err
	}
	// This rewrites the signing state in the current format. A release that does not know of restarts then refuses
	// to start, where it would otherwise vote against the approval.
	if r.recordError(r.signer.SkipTo(0)) {
		return restart.Approval{}, r.err
	}
	return r.approver.Approve(r.config.Signer, plan, rosters, !r.signer.IsStale(), r.confirmIntactDisks(others))
}

// confirmIntactDisks returns approvals with IsDiskIntact cleared for each member that has not confirmed it to this
// process. The files of a restart that was completed before this disk was lost would otherwise release it.
func (r *Replica) confirmIntactDisks(approvals []restart.Approval) []restart.Approval {
	confirmed := slices.Clone(approvals)
	for index, approval := range confirmed {
		if _, isMember := r.getRoster().FindVoteKey(approval.VoteKey); isMember && !r.signer.IsPeerIntact(approval.VoteKey) {
			confirmed[index].IsDiskIntact = false
		}
	}
	return confirmed
}

// CommitRestart saves the blocks of plan if approvals certify them. Peers fetch them like any other. Repeating it is safe.
func (r *Replica) CommitRestart(now time.Time, plan *restart.Plan, approvals []restart.Approval) error {
	r.setTime(now)
	if err := restart.VerifyApprovals(r.config.Scheme, plan, approvals); err != nil {
		return err
	}
	remaining, votes := *plan, plan.ListVotes()
	if r.isSaved(plan.Change.RestartHeight, plan.RestartBlock) {
		return nil
	}
	if r.isSaved(plan.BaseHeight+1, plan.PendingBlock) {
		remaining.BaseHeight, remaining.BaseBlock, remaining.PendingBlock = plan.BaseHeight+1, plan.PendingBlock, chain.Hash{}
	}
	rosters, err := r.checkPlan(&remaining)
	if err != nil {
		return err
	}
	certificates := make([]chain.Certificate, len(rosters))
	for index, roster := range rosters {
		if certificates[index], err = restart.Certify(r.config.Scheme, roster, approvals, len(votes)-len(rosters)+index); err != nil {
			return err
		}
	}
	if pending := r.current.blocks[remaining.PendingBlock]; pending != nil {
		if r.commitBlock(pending, certificates[0], true); r.err != nil {
			return r.err
		}
	}
	b, err := r.buildRestartBlock(&restart.Plan{Slot: plan.Slot, Change: plan.Change})
	if err != nil {
		return err
	}
	r.commitBlock(&block{Block: b}, certificates[len(certificates)-1], true)
	return r.runPolls()
}

func (r *Replica) isSaved(height uint64, hash chain.Hash) bool {
	record, err := r.ReadRecord(height)
	return err == nil && chain.ReadHeader(wire.NewReader(record.Proof)).Hash() == hash
}

// isFenced reports whether only a restart can decide the current height, as far as this validator is concerned.
func (r *Replica) isFenced() bool {
	return r.getRoster().Format < chain.CurrentFormat || r.current.height <= r.approver.GetFencedHeight()
}

// pollRestart ends the approvals that the chain has passed. If the last block is an approved restart, no height
// above it had begun before the approval, so a validator that lost its disk has signed nothing there.
func (r *Replica) pollRestart() {
	header := r.proof.Header
	if !r.approver.IsObsolete(header.Height, r.getRoster().RestartHeight) || !r.isCaughtUp() {
		return
	}
	if header.Height == r.getRoster().RestartHeight && r.approver.HasApproved(header.Hash()) && r.recordError(r.signer.Release(header.Height+1)) {
		return
	}
	r.recordError(r.approver.Clear())
	r.changed = true
}
