package restart

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// maxPlanBlocks counts the pending block and the restart block.
const maxPlanBlocks = 2

// Approver keeps what one validator has precommitted for restarts. It is not safe for concurrent use.
//
// An approval has no witness, so the key directory, without which the validator cannot sign, holds them all. The data
// directory holds those given since the signing state was last lost. Only those may end an abstention.
type Approver struct {
	dataFS, keyFS vfs.FS
	record
	freshVotes []chain.Vote
}

// OpenApprover loads the approvals in a data directory and a key directory, either of which may be an old copy.
// wasSigningStateLost must be true until the validator has written signing state again.
func OpenApprover(dataFS, keyFS vfs.FS, wasSigningStateLost bool) (*Approver, error) {
	dataRecord, dataErr := readRecord(dataFS)
	keyRecord, keyErr := readRecord(keyFS)
	if err := errors.Join(dataErr, keyErr); err != nil {
		return nil, err
	}
	a := &Approver{dataFS, keyFS, keyRecord, dataRecord.votes}
	if dataRecord.isNewerThan(keyRecord) {
		a.record = dataRecord
		if err := a.write(keyFS); err != nil {
			return nil, err
		}
	}
	if wasSigningStateLost && dataRecord.attempt > 0 {
		a.freshVotes = nil
		return a, removeRecord(dataFS)
	}
	return a, nil
}

// GetFencedHeight returns the height up to which the validator must not vote, or 0.
func (a *Approver) GetFencedHeight() (height uint64) {
	for _, vote := range a.votes {
		height = max(height, vote.Height)
	}
	return height
}

// HasApproved reports whether the validator has precommitted block for a restart since it last lost its signing state.
func (a *Approver) HasApproved(block chain.Hash) bool {
	return slices.ContainsFunc(a.freshVotes, func(vote chain.Vote) bool { return vote.Block == block })
}

// GetNextAttempt returns the attempt of a new plan that continues baseHeight.
func (a *Approver) GetNextAttempt(baseHeight uint64) uint32 {
	if a.attempt == 0 || a.baseHeight+maxPlanBlocks <= baseHeight {
		return 1
	}
	return a.attempt + 1
}

// Approve durably records plan and then signs it. The caller has checked plan against its chain and its lock, and
// passes the rosters that sign the plan's votes. others are verified approvals of plan by other validators. If they
// lack evidence that this validator needs, the result is a partial approval.
func (a *Approver) Approve(key chain.Signer, plan *Plan, rosters []*chain.Roster, isDiskIntact bool, others []Approval) (Approval, error) {
	if next := a.GetNextAttempt(plan.BaseHeight); plan.Attempt < next && (plan.Attempt != a.attempt || plan.RestartBlock != a.restartBlock) {
		return Approval{}, fmt.Errorf("this validator has approved another restart as attempt %d; propose one with --attempt %d", next-1, next)
	}
	next := record{plan.Attempt, plan.RestartBlock, plan.BaseHeight, nil}
	next.votes = slices.DeleteFunc(slices.Clone(a.votes), func(vote chain.Vote) bool { return vote.Height <= plan.BaseHeight })
	approval, planned := Approval{VoteKey: key.PublicKey(), IsDiskIntact: isDiskIntact}, plan.ListVotes()
	abandoned := slices.DeleteFunc(slices.Clone(next.votes), func(vote chain.Vote) bool { return slices.Contains(planned, vote) })
	freshVotes := a.freshVotes
	if approval.Missing = findMissingEvidence(plan, rosters, abandoned, isDiskIntact, others); approval.Missing == "" {
		next.votes, freshVotes = slices.Concat(abandoned, planned), slices.Concat(freshVotes, planned)
	}
	fresh := next
	fresh.votes = slices.DeleteFunc(slices.Clone(next.votes), func(vote chain.Vote) bool { return !slices.Contains(freshVotes, vote) })
	if err := errors.Join(next.write(a.keyFS), fresh.write(a.dataFS)); err != nil {
		return Approval{}, fmt.Errorf("save restart approval: %w", err)
	}
	a.record, a.freshVotes = next, fresh.votes
	for _, vote := range a.votes {
		approval.Precommitted = append(approval.Precommitted, vote.Block)
	}
	if approval.Missing == "" {
		for _, vote := range planned {
			approval.Precommits = append(approval.Precommits, key.Sign(vote.SignBytes(plan.ChainID)))
		}
	}
	approval.Signature = key.Sign(approval.buildSignBytes(plan))
	return approval, nil
}

// findMissingEvidence returns what others must still show before the validator may precommit plan, or "".
//
// A lost disk precommits only after an intact third has. No certificate can then be assembled without that third,
// and a plan that it refuses never gathers so many precommits that the operators cannot abandon it.
func findMissingEvidence(plan *Plan, rosters []*chain.Roster, abandoned []chain.Vote, isDiskIntact bool, others []Approval) string {
	for _, vote := range abandoned {
		if missing := findMissingExclusion(rosters[min(int(vote.Height-plan.BaseHeight), len(rosters))-1], vote.Block, others); missing != "" {
			return "this validator has approved " + missing
		}
	}
	if len(abandoned) > 0 {
		// This validator's partial approval may have let others leave one of plan's blocks for theirs. A precommit does
		// not name its attempt, so their earlier ones would combine with its own.
		for _, block := range listOtherBlocks(plan, others) {
			for _, roster := range rosters {
				if missing := findMissingExclusion(roster, block, others); missing != "" {
					return "a validator has approved " + missing
				}
			}
		}
	}
	for _, roster := range rosters {
		if err := checkIntactStake(roster, others); err != nil && !isDiskIntact {
			return fmt.Sprintf("this validator has lost signing state, so it first needs the approvals of others, which must be running; %v", err)
		}
	}
	return ""
}

// findMissingExclusion returns "" if others show that roster has not certified block.
func findMissingExclusion(roster *chain.Roster, block chain.Hash, others []Approval) string {
	stake := roster.SumStake(selectSigners(roster, others, func(other Approval) bool { return !slices.Contains(other.Precommitted, block) }))
	if roster.IncludesHonest(stake) {
		return ""
	}
	return fmt.Sprintf("another restart, with block %.16s, which may be certified; complete that one, or pass full or partial approvals of the new one by a third "+
		"of the stake that did not approve that block, not even before it restored its keys from a backup (given: %d of %d)", block, stake, roster.TotalStake())
}

// listOtherBlocks returns the blocks that others have precommitted and that are not in plan.
func listOtherBlocks(plan *Plan, others []Approval) (blocks []chain.Hash) {
	for _, other := range others {
		for _, block := range other.Precommitted {
			if block != plan.PendingBlock && block != plan.RestartBlock && !slices.Contains(blocks, block) {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// IsObsolete reports whether the validator has approvals of which none can matter any more, given the height of the
// last block and of the last restart. A restart above baseHeight rules out every other plan of that halt.
func (a *Approver) IsObsolete(height, restartHeight uint64) bool {
	return a.attempt > 0 && (restartHeight > a.baseHeight || height >= a.baseHeight+maxPlanBlocks)
}

// Clear forgets all approvals. IsObsolete must hold.
func (a *Approver) Clear() error {
	a.record, a.freshVotes = record{}, nil
	return errors.Join(removeRecord(a.dataFS), removeRecord(a.keyFS))
}
