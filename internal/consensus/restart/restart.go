// Package restart holds the rules by which operators with more than two-thirds of the stake resume a halted chain.
//
// A restart is one block without transactions that operators precommit in chain.RestartRound, so every verifier
// follows it like any other roster change. If a block after the last saved one may already have been certified, the
// operators precommit that block too, and the restart block follows it.
//
// No certified block is reverted because of three rules:
//
//   - A validator approves only a plan that continues its last block and respects its lock.
//   - After that it signs no vote up to the restart height.
//   - One that lost its disk approves only after intact ones with a third of the stake, who intersect every earlier quorum.
//
// docs/protocol/chain.md states the assumptions.
package restart

import (
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// Plan describes a restart. Every validator derives the blocks from it and its own state.
type Plan struct {
	ChainID chain.Hash `json:"chain_id"`
	// Attempt orders the plans of one halt. A validator never approves a plan with a lower one than before.
	Attempt uint32 `json:"attempt"`
	// BaseHeight and BaseBlock identify the last saved block.
	BaseHeight uint64     `json:"base_height"`
	BaseBlock  chain.Hash `json:"base_block"`
	// PendingBlock is the block after it that may have been certified, or zero.
	PendingBlock chain.Hash `json:"pending_block,omitzero"`
	// Slot and Change are the contents of RestartBlock.
	Slot         uint64             `json:"slot"`
	Change       chain.RosterChange `json:"change"`
	RestartBlock chain.Hash         `json:"restart_block"`
}

// ListVotes returns the precommits that approve the plan, by ascending height.
func (p *Plan) ListVotes() (votes []chain.Vote) {
	for _, block := range []chain.Hash{p.PendingBlock, p.RestartBlock} {
		if block != (chain.Hash{}) {
			votes = append(votes, chain.Vote{Type: chain.Precommit, Height: p.BaseHeight + 1 + uint64(len(votes)), Round: chain.RestartRound, Block: block})
		}
	}
	return votes
}

// Append appends the binary form of what identifies the plan. RestartBlock determines the other fields.
func (p *Plan) Append(buffer []byte) []byte {
	return wire.AppendList(binary.BigEndian.AppendUint32(buffer, p.Attempt), p.ListVotes())
}

// BuildRequestSignBytes returns the message with which an operator tells its own validator to approve the plan.
func (p *Plan) BuildRequestSignBytes() []byte {
	return chain.BuildSignBytes(p.ChainID, "restart request", p.Append(nil))
}

// Approval is one validator's consent to a plan.
type Approval struct {
	VoteKey chain.VoteKey `json:"vote_key"`
	// IsDiskIntact states that the validator knows every vote that it has signed.
	IsDiskIntact bool `json:"disk_intact"`
	// Precommitted lists the blocks of all plans that the validator has fully approved during this halt.
	Precommitted []chain.Hash `json:"precommitted"`
	// Signature covers the fields above and the plan.
	Signature chain.Signature `json:"signature"`
	// Precommits holds the signatures of Plan.ListVotes. A partial approval has none, and says in Missing which other
	// approvals the validator needs first. It only promises to approve no plan with a lower attempt.
	Precommits []chain.Signature `json:"precommits,omitempty"`
	Missing    string            `json:"missing,omitempty"`
}

func (a *Approval) isPartial() bool { return len(a.Precommits) == 0 }

func (a *Approval) buildSignBytes(plan *Plan) []byte {
	content := wire.AppendBool(plan.Append(nil), a.IsDiskIntact)
	for _, block := range a.Precommitted {
		content = append(content, block[:]...)
	}
	return chain.BuildSignBytes(plan.ChainID, "restart approval", content)
}

// VerifyApprovals returns an error unless every approval is for plan.
func VerifyApprovals(scheme chain.Scheme, plan *Plan, approvals []Approval) error {
	votes := plan.ListVotes()
	for index, approval := range approvals {
		keys := []chain.VoteKey{approval.VoteKey}
		isValid := (approval.isPartial() || len(approval.Precommits) == len(votes)) && scheme.Verify(keys, approval.buildSignBytes(plan), approval.Signature)
		for voteIndex, precommit := range approval.Precommits {
			isValid = isValid && scheme.Verify(keys, votes[voteIndex].SignBytes(plan.ChainID), precommit)
		}
		if !isValid {
			return fmt.Errorf("approval %d, of vote key %x, is not a signature of this restart", index+1, approval.VoteKey[:8])
		}
	}
	return nil
}

// selectSigners returns the members of roster with an approval that satisfies predicate.
func selectSigners(roster *chain.Roster, approvals []Approval, predicate func(Approval) bool) (signers chain.Bitmap) {
	for _, approval := range approvals {
		if id, isMember := roster.FindVoteKey(approval.VoteKey); isMember && predicate(approval) {
			signers.Set(id)
		}
	}
	return signers
}

func checkIntactStake(roster *chain.Roster, approvals []Approval) error {
	stake := roster.SumStake(selectSigners(roster, approvals, func(a Approval) bool { return a.IsDiskIntact && !a.isPartial() }))
	if !roster.IncludesHonest(stake) {
		return fmt.Errorf("approvals with intact disks hold stake %d of %d, which is less than a third: "+
			"the others may have certified a block that this restart would revert", stake, roster.TotalStake())
	}
	return nil
}

// Certify aggregates verified approvals into the certificate of the plan's vote at voteIndex, which roster signs.
func Certify(scheme chain.Scheme, roster *chain.Roster, approvals []Approval, voteIndex int) (chain.Certificate, error) {
	certificate := chain.Certificate{Round: chain.RestartRound}
	var signatures []chain.Signature
	for _, approval := range approvals {
		if id, isMember := roster.FindVoteKey(approval.VoteKey); isMember && !approval.isPartial() && !certificate.Signers.Has(id) {
			certificate.Signers.Set(id)
			signatures = append(signatures, approval.Precommits[voteIndex])
		}
	}
	if stake := roster.SumStake(certificate.Signers); !roster.IsQuorum(stake) {
		return certificate, fmt.Errorf("approvals hold stake %d of %d, which is not more than two-thirds", stake, roster.TotalStake())
	}
	if err := checkIntactStake(roster, approvals); err != nil {
		return certificate, err
	}
	var err error
	certificate.Signature, err = scheme.Aggregate(signatures)
	return certificate, err
}
