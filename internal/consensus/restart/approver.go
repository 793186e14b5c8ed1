package restart

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	fileName   = "restart.bin"
	fileFormat = 1
)

// Approver keeps what one validator has precommitted for restarts. It is not safe for concurrent use.
type Approver struct {
	fs      vfs.FS
	attempt uint32
	votes   []chain.Vote
}

func appendChecksum(content []byte) []byte {
	checksum := chain.ComputeHash("restart approvals", content)
	return append(content, checksum[:]...)
}

// OpenApprover loads the approvals in a data directory.
func OpenApprover(data vfs.FS) (*Approver, error) {
	a := &Approver{fs: data}
	content, err := vfs.ReadFile(data, fileName)
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	}
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(content)
	reader.Uint8()
	a.attempt, a.votes = reader.Uint32(), wire.ReadList(reader, len(content), chain.ReadVote)
	if !slices.Equal(content, a.encode()) {
		return nil, fmt.Errorf("%s is corrupt or its format is not %d; delete it only if the restart is complete", fileName, fileFormat)
	}
	return a, nil
}

func (a *Approver) encode() []byte {
	return appendChecksum(wire.AppendList(binary.BigEndian.AppendUint32([]byte{fileFormat}, a.attempt), a.votes))
}

// GetFencedHeight returns the height up to which the validator must not vote, or 0.
func (a *Approver) GetFencedHeight() (height uint64) {
	for _, vote := range a.votes {
		height = max(height, vote.Height)
	}
	return height
}

// HasApproved reports whether the validator has precommitted block for a restart.
func (a *Approver) HasApproved(block chain.Hash) bool {
	return slices.ContainsFunc(a.votes, func(vote chain.Vote) bool { return vote.Block == block })
}

// GetNextAttempt returns the attempt of a new plan that continues baseHeight.
func (a *Approver) GetNextAttempt(baseHeight uint64) uint32 {
	if a.GetFencedHeight() <= baseHeight {
		return 1
	}
	return a.attempt + 1
}

// Approve durably records plan and then signs it. The caller has checked plan against its chain and its lock, and
// passes the rosters that sign the plan's votes. others are verified approvals of plan by other validators. They are
// needed only to withdraw from an earlier plan: a third of the stake must show that it never precommitted that
// plan's blocks, which then cannot be certified.
func (a *Approver) Approve(key chain.Signer, plan *Plan, rosters []*chain.Roster, isDiskIntact bool, others []Approval) (Approval, error) {
	planned := plan.ListVotes()
	votes := slices.DeleteFunc(slices.Clone(a.votes), func(vote chain.Vote) bool { return vote.Height <= plan.BaseHeight })
	isRepeated := plan.Attempt == a.attempt && len(votes) > 0 && votes[len(votes)-1] == planned[len(planned)-1]
	if next := a.GetNextAttempt(plan.BaseHeight); plan.Attempt < next && !isRepeated {
		return Approval{}, fmt.Errorf("this validator has approved another restart as attempt %d; propose one with --attempt %d", next-1, next)
	}
	votes = slices.DeleteFunc(votes, func(vote chain.Vote) bool { return slices.Contains(planned, vote) })
	for _, vote := range votes {
		roster := rosters[min(int(vote.Height-plan.BaseHeight), len(rosters))-1]
		stake := roster.SumStake(selectSigners(roster, others, func(other Approval) bool { return !slices.Contains(other.Precommitted, vote.Block) }))
		if !isRepeated && !roster.IncludesHonest(stake) {
			return Approval{}, fmt.Errorf("this validator has approved another restart, with block %s, which may be certified; "+
				"pass approvals of the new one by a third of the stake that did not approve it (given: %d of %d)", vote.Block, stake, roster.TotalStake())
		}
	}
	next := Approver{a.fs, plan.Attempt, append(votes, planned...)}
	if err := vfs.WriteFileAtomic(a.fs, fileName, next.encode()); err != nil {
		return Approval{}, fmt.Errorf("save restart approval: %w", err)
	}
	*a = next
	approval := Approval{VoteKey: key.PublicKey(), IsDiskIntact: isDiskIntact}
	for _, vote := range a.votes {
		approval.Precommitted = append(approval.Precommitted, vote.Block)
	}
	for _, vote := range planned {
		approval.Precommits = append(approval.Precommits, key.Sign(vote.SignBytes(plan.ChainID)))
	}
	approval.Signature = key.Sign(approval.buildSignBytes(plan))
	return approval, nil
}

// Clear forgets all approvals. The chain must have reached GetFencedHeight.
func (a *Approver) Clear() error {
	*a = Approver{fs: a.fs}
	return errors.Join(a.fs.Remove(fileName), a.fs.SyncDirectory())
}
