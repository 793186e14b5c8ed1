package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// In runs with an odd seed the planned roster changes go through proposals. Members then also withdraw approvals, replay
// old motions, and change their addresses. The other runs sign each change outright, so that more changes meet the faults.

const (
	motionInterval         = 2 * time.Second
	eventUnplannedProposal = "proposals: motions that skip an unplanned one"
)

func (sim *simulation) usesProposals() bool {
	return sim.scenario.incident == incidentDeparture || sim.result.Seed%2 == 1 && sim.options.script == nil && len(sim.scenario.changes) > 0
}

// submitMotions lets each member act on its own view of the next planned change. It approves no other proposal, such
// as an executed change that a lagging member has opened again.
func (sim *simulation) submitMotions() {
	for _, n := range sim.nodes {
		if n.replica == nil || n.commit.Directory == nil || sim.now < sim.scenario.motionTime {
			continue
		}
		directory, changeCount := n.commit.Directory, sim.checker.blocks[min(n.getHeight(), sim.checker.getHeight())].changeCount
		id, isMember := directory.Roster.FindVoteKey(n.validator.member.VoteKey)
		if !isMember || changeCount == len(sim.scenario.changes) {
			continue
		}
		motion, isFaultPhase := chain.Motion{Validator: id, Height: n.getHeight(), Kind: chain.MotionOpen}, sim.healedAt == 0
		planned, proposals := sim.scenario.changes[changeCount], directory.Governance.Proposals
		index := slices.IndexFunc(proposals, func(open chain.OpenProposal) bool { return proposesChange(open, planned) })
		if len(proposals) > 0 && index != 0 {
			sim.countEvent(eventUnplannedProposal)
		}
		if index < 0 {
			motion.Proposal = &chain.Proposal{Remove: planned.Remove, Add: planned.Upsert}
		} else {
			motion.Kind, motion.Number, motion.Hash = chain.MotionApprove, proposals[index].Number, proposals[index].Hash
			if isFaultPhase && sim.random.IntN(6) == 0 {
				motion.Kind = chain.MotionWithdraw
			}
		}
		motion.Signature = n.validator.signer.Sign(motion.SignBytes(sim.genesis.ID()))
		sim.signedMotions = append(sim.signedMotions, motion)
		actions := chain.Actions{Motions: []chain.Motion{motion}}
		if isFaultPhase {
			actions.Motions = append(actions.Motions, pickElement(sim.random, sim.signedMotions...))
			if sim.random.IntN(40) == 0 {
				actions.Change = sim.signMove(n, directory.Roster, id)
				sim.pendingMoves = append(sim.pendingMoves, pendingMove{*actions.Change, sim.now + moveLifetime})
			}
		}
		n.submitActions(actions)
	}
}

// proposesChange reports whether open removes and adds the same members as change.
func proposesChange(open chain.OpenProposal, change chain.RosterChange) bool {
	return slices.Equal(open.Proposal.Remove, change.Remove) && slices.Equal(open.Proposal.Add, change.Upsert)
}

// signMove returns a change of the address of n's member id, or in half of the cases of another member's.
func (sim *simulation) signMove(n *node, roster *chain.Roster, id chain.ValidatorID) *chain.CertifiedChange {
	moved := pickElement(sim.random, id, pickElement(sim.random, slices.Collect(roster.Occupied().All())...))
	move := &chain.CertifiedChange{Change: roster.BuildMove(moved, fmt.Sprintf("moved-%d.test:1", sim.random.Uint32()))}
	move.Signers.Set(id)
	move.Signature = n.validator.signer.Sign(move.Change.SignBytes(sim.genesis.ID()))
	return move
}

// approval is a vote key's approval of the proposal with a hash.
type approval struct {
	number uint32
	hash   chain.Hash
	key    chain.VoteKey
}

// checkActions follows the motions of the next block, and checks the authorization of its change to the roster next.
// It reports whether that change is one of the scenario's.
func (c *checker) checkActions(encoded []byte, next *chain.Roster) (isPlannedChange bool) {
	sim, roster := c.simulation, c.getRoster()
	actions, _ := wire.Decode(encoded, chain.ReadActions) // appendBlock has reported an unreadable record.
	for _, motion := range actions.Motions {
		key := roster.Members[motion.Validator].VoteKey
		if motion.Height < c.minMotionHeights[key] {
			sim.reportViolation(ViolationProposal, "block %d holds a motion that validator %d signed before its previous one was saved", c.getHeight()+1, motion.Validator)
		}
		c.minMotionHeights[key] = c.getHeight() + 1
		if c.approvals[approval{motion.Number, motion.Hash, key}] = motion.Kind == chain.MotionApprove; motion.Kind == chain.MotionWithdraw {
			sim.countEvent("proposals: withdrawals")
		}
	}
	if slices.Equal(next.Members, roster.Members) || actions.Change == nil {
		return false
	}
	switch signers := actions.Change.Signers; signers.Count() {
	case 0:
		sim.countEvent("proposals: applied")
		if !c.hasApprovedProposal(actions.Change.Change) {
			sim.reportViolation(ViolationProposal, "block %d changes the roster without the approvals of a quorum", c.getHeight()+1)
		}
	case 1:
		sim.countEvent("proposals: moves")
		if !isAuthorizedMove(roster, next, signers) {
			sim.reportViolation(ViolationProposal, "one signer of block %d changed more than its address, or with a quorum more than one address", c.getHeight()+1)
		}
		return false
	default:
		if !hasQuorumStake(roster, signers) {
			sim.reportViolation(ViolationProposal, "block %d changes the roster without the signatures of a quorum", c.getHeight()+1)
		}
	}
	return true
}

// isAuthorizedMove reports whether next differs from roster in one member's address alone, and signers holds that
// member or a quorum. A single member with more than two-thirds of the stake is a quorum.
func isAuthorizedMove(roster, next *chain.Roster, signers chain.Bitmap) bool {
	for id := range min(len(roster.Members), len(next.Members)) {
		expected := slices.Clone(roster.Members)
		expected[id].Address = next.Members[id].Address
		if slices.Equal(expected, next.Members) {
			return signers.Has(chain.ValidatorID(id)) || hasQuorumStake(roster, signers)
		}
	}
	return false
}

// hasQuorumStake reports whether signers hold more than two-thirds of the stake. It is independent of Roster.IsQuorum.
func hasQuorumStake(roster *chain.Roster, signers chain.Bitmap) bool {
	var signedStake, totalStake uint64
	for id, member := range roster.Members {
		if totalStake += member.Stake; signers.Has(chain.ValidatorID(id)) {
			signedStake += member.Stake
		}
	}
	return 3*signedStake > 2*totalStake
}

func (c *checker) hasApprovedProposal(change chain.RosterChange) bool {
	return slices.ContainsFunc(c.getLatestBlock().directory.Governance.Proposals, func(open chain.OpenProposal) bool {
		var approvedStake, totalStake uint64
		for _, member := range c.getRoster().Members {
			if totalStake += member.Stake; c.approvals[approval{open.Number, open.Hash, member.VoteKey}] {
				approvedStake += member.Stake
			}
		}
		return 3*approvedStake > 2*totalStake && proposesChange(open, change)
	})
}
