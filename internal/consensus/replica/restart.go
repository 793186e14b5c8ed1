package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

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
	return r.createPlanner(now).createPlan(change, attempt)
}

// CheckRestart returns the rosters that sign the votes of plan, or an error if plan could revert a block that this
// validator has precommitted.
func (r *Replica) CheckRestart(now time.Time, plan *restart.Plan) ([]*chain.Roster, error) {
	return r.createPlanner(now).checkSafety(plan)
}

// ApproveRestart signs plan if CheckRestart accepts it. The validator then casts no vote up to the restart height.
// others are as in restart.Approver.Approve.
func (r *Replica) ApproveRestart(now time.Time, plan *restart.Plan, others []restart.Approval) (restart.Approval, error) {
	return r.createPlanner(now).approvePlan(plan, others)
}

// CommitRestart saves the blocks of plan if approvals certify them. Peers fetch them like any other. Repeating it is safe.
func (r *Replica) CommitRestart(now time.Time, plan *restart.Plan, approvals []restart.Approval) error {
	planner := r.createPlanner(now)
	if err := restart.VerifyApprovals(r.config.Scheme, plan, approvals); err != nil {
		return err
	}
	remaining, votes := *plan, plan.ListVotes()
	if r.store.isSaved(plan.Change.RestartHeight, plan.RestartBlock) {
		return nil
	}
	if r.store.isSaved(plan.BaseHeight+1, plan.PendingBlock) {
		remaining.BaseHeight, remaining.BaseBlock, remaining.PendingBlock = plan.BaseHeight+1, plan.PendingBlock, chain.Hash{}
	}
	rosters, err := planner.checkPlan(&remaining)
	if err != nil {
		return err
	}
	certificates := make([]chain.Certificate, len(rosters))
	for index, roster := range rosters {
		if certificates[index], err = restart.Certify(r.config.Scheme, roster, approvals, len(votes)-len(rosters)+index); err != nil {
			return err
		}
	}
	if pending := r.current.candidates.get(remaining.PendingBlock); pending != nil {
		if r.commitBlock(pending, certificates[0], true); r.err != nil {
			return r.err
		}
	}
	b, err := r.createPlanner(now).buildRestartBlock(&restart.Plan{Slot: plan.Slot, Change: plan.Change})
	if err != nil {
		return err
	}
	r.commitBlock(&block{Block: b}, certificates[len(certificates)-1], true)
	return r.scheduler.runTasks(false)
}

func (r *Replica) createPlanner(now time.Time) restartPlanner {
	r.setTime(now)
	h := r.current
	return restartPlanner{h.scope, r.guard, h.schedule, h.certificates, h.candidates}
}

// restartPlanner derives and checks the restarts that continue the last block.
type restartPlanner struct {
	scope
	guard        *guard
	schedule     *schedule
	certificates *certificateSet
	candidates   *candidateSet
}

func (p restartPlanner) createPlan(change chain.RosterChange, attempt uint32) (*restart.Plan, error) {
	if !p.guard.isCaughtUp() {
		return nil, errNotCaughtUp
	}
	base := p.proof.Header
	plan := &restart.Plan{
		ChainID: p.chainID, Attempt: max(attempt, p.guard.approver.GetNextAttempt(base.Height)),
		BaseHeight: base.Height, BaseBlock: base.Hash(), Slot: p.schedule.getProposalSlot(), Change: change,
	}
	lockedRound, lockedBlock := p.getLock()
	plan.PendingBlock = lockedBlock
	if valid := p.certificates.valid; valid != nil && tendermint.Round(valid.Vote.Round) > lockedRound && p.candidates.get(valid.Vote.Block) != nil {
		plan.PendingBlock = valid.Vote.Block
	}
	roster, height := p.roster, base.Height+1
	if pending := p.candidates.get(plan.PendingBlock); pending != nil {
		roster, height = pending.Directory.Roster, height+1
	}
	plan.Change.Epoch, plan.Change.RestartHeight, plan.Change.Format = roster.Epoch, height, chain.CurrentFormat
	if roster.Format == chain.Format1 && change.Parameters == nil {
		plan.Change.Parameters = roster.Parameters
	}
	b, err := p.buildRestartBlock(plan)
	if err != nil {
		return nil, err
	}
	plan.RestartBlock = b.Header.Hash()
	return plan, nil
}

// getLock returns the validator's latest precommit for a block of the current height, or NoRound.
func (p restartPlanner) getLock() (tendermint.Round, chain.Hash) {
	if record := p.guard.signer.GetRecord(); record.Height == p.height && record.State.LockedRound != tendermint.NoRound {
		return record.State.LockedRound, record.State.LockedValue
	}
	return tendermint.NoRound, chain.Hash{}
}

// buildRestartBlock executes the restart block of a plan that continues the last block.
func (p restartPlanner) buildRestartBlock(plan *restart.Plan) (*assembly.Block, error) {
	state, parent := p.state, assembly.Parent{Genesis: p.config.Genesis, Header: p.proof.Header, Directory: p.directory}
	if plan.PendingBlock != (chain.Hash{}) {
		pending := p.candidates.get(plan.PendingBlock)
		if pending == nil {
			return nil, fmt.Errorf("validator does not hold block %s, which may have been certified; start a validator that has it", plan.PendingBlock)
		}
		var err error
		if state, err = p.copyStateAfter(pending); err != nil {
			return nil, err
		}
		parent.Header, parent.Directory = pending.Header, pending.Directory
	}
	execution := state.Execute(parent.Header.Height+1, nil, parent.Directory.Roster.Parameters.MaxBlockBytes)
	b, err := parent.Assemble(p.config.Scheme, execution, chain.Actions{Change: &chain.CertifiedChange{Change: plan.Change}}, 0, chain.RestartRound)
	if err != nil {
		return nil, err
	}
	b.Header.Slot = plan.Slot
	return b, nil
}

// copyStateAfter returns a separate ledger in which b is committed.
func (p restartPlanner) copyStateAfter(b *block) (*ledgerstate.State, error) {
	state, err := ledgerstate.DecodeSnapshot(p.config.Genesis, p.state.EncodeSnapshot())
	if err != nil {
		return nil, err
	}
	state.SetParent(p.proof.Header, p.roster)
	execution, err := state.ReplayStored(b.Header.Height, b.Execution.Body)
	if err != nil {
		return nil, err
	}
	state.Commit(execution)
	state.SetParent(b.Header, b.Directory.Roster)
	return state, nil
}

// checkPlan returns the rosters that sign the votes of plan, or an error unless its blocks follow from the last block.
func (p restartPlanner) checkPlan(plan *restart.Plan) ([]*chain.Roster, error) {
	if base := p.proof.Header; plan.ChainID != p.chainID {
		return nil, fmt.Errorf("restart is for chain %s, but this validator's is %s", plan.ChainID, p.chainID)
	} else if plan.BaseHeight != base.Height || plan.BaseBlock != base.Hash() {
		return nil, fmt.Errorf("restart continues block %d (%.16s), but this validator's last block is %d (%.16s)", plan.BaseHeight, plan.BaseBlock, base.Height, base.Hash())
	}
	b, err := p.buildRestartBlock(plan)
	if err != nil {
		return nil, err
	}
	if b.Header.Hash() != plan.RestartBlock {
		return nil, errors.New("restart_block does not follow from the other fields; the file was modified, or another release wrote it")
	}
	rosters := []*chain.Roster{p.roster}
	if pending := p.candidates.get(plan.PendingBlock); pending != nil {
		rosters = append(rosters, pending.Directory.Roster)
	}
	return rosters, nil
}

func (p restartPlanner) checkSafety(plan *restart.Plan) ([]*chain.Roster, error) {
	rosters, err := p.checkPlan(plan)
	signedHeight := p.guard.signer.GetRecord().Height
	switch {
	case err != nil:
		return nil, err
	case !p.guard.isCaughtUp():
		return nil, errNotCaughtUp
	case p.certificates.decision != nil || signedHeight > p.height:
		return nil, fmt.Errorf("block %d is certified, and this validator is still fetching it", p.height)
	case plan.Slot > p.config.Genesis.GetSlot(p.clock.getNetworkTime())+1:
		return nil, fmt.Errorf("slot %d of the restart is in the future", plan.Slot)
	}
	lockedRound, lockedBlock := p.getLock()
	// As in Tendermint, a later prevote quorum for another block shows that the locked one was not certified.
	isUnlocking := func(round tendermint.Round, hash chain.Hash) bool {
		return round > lockedRound && hash == plan.PendingBlock && hash != chain.Hash{}
	}
	if lockedRound != tendermint.NoRound && lockedBlock != plan.PendingBlock && p.certificates.findHighestPrevotes(isUnlocking) == nil {
		return nil, fmt.Errorf("restart omits block %s, which this validator precommitted at height %d and which may have been certified; "+
			"propose the restart on this validator", lockedBlock, p.height)
	}
	return rosters, nil
}

func (p restartPlanner) approvePlan(plan *restart.Plan, others []restart.Approval) (restart.Approval, error) {
	rosters, err := p.checkSafety(plan)
	if err == nil {
		err = restart.VerifyApprovals(p.config.Scheme, plan, others)
	}
	if err != nil {
		return restart.Approval{}, err
	}
	// This rewrites the signing state in the current format. A release that does not know of restarts then refuses
	// to start, where it would otherwise vote against the approval.
	if p.recordError(p.guard.signer.SkipTo(0)) {
		return restart.Approval{}, p.err
	}
	p.emit(approvalsChanged)
	return p.guard.approver.Approve(p.config.Signer, plan, rosters, !p.guard.signer.IsStale(), p.confirmIntactDisks(others))
}

// confirmIntactDisks returns approvals with IsDiskIntact cleared for each member that has not confirmed it to this
// process. The files of a restart that was completed before this disk was lost would otherwise release it.
func (p restartPlanner) confirmIntactDisks(approvals []restart.Approval) []restart.Approval {
	confirmed := slices.Clone(approvals)
	for index, approval := range confirmed {
		if _, isMember := p.roster.FindVoteKey(approval.VoteKey); isMember && !p.guard.signer.IsPeerIntact(approval.VoteKey) {
			confirmed[index].IsDiskIntact = false
		}
	}
	return confirmed
}
