package sim

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
)

type voteKey struct {
	height   uint64
	round    uint32
	voteType chain.VoteType
}

// voteHistory holds the votes that one honest validator has sent, in all its processes.
type voteHistory struct {
	votes         map[voteKey]chain.Hash
	highestHeight uint64
	// forbiddenHeight is the highest height at which the validator must not sign again.
	forbiddenHeight uint64
	// faultyHeight is the highest height at which an undetected rollback makes the validator count as faulty.
	faultyHeight uint64
	// liedHeight is the part of faultyHeight that is not due to staleApprovalHeight.
	liedHeight uint64
	// forgottenHeight is the highest height of a vote before a disk was replaced. A stale validator may contradict
	// such a vote in a restart round.
	forgottenHeight uint64
	// staleApprovalHeight is the highest height that an approval on a stale disk can affect.
	staleApprovalHeight uint64
	// rounds holds the rounds of votes by height, in ascending order.
	rounds map[uint64][]uint32
}

// checkMessage checks the votes that an honest node sends, alone or inside a certificate.
func (c *checker) checkMessage(sender *node, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Vote:
		c.checkOwnVote(sender, message.Vote)
		sender.recordOwnVote(message.Vote)
		c.simulation.triggerFault(&sender.afterVote)
	case *protocol.Certificate:
		c.checkCertificate(message)
	case *protocol.Proposal:
		sender.recordOwnVote(chain.Vote{Height: message.Height, Round: uint32(message.Round)})
	case *protocol.Probe:
		if sender.rollback != nil {
			sender.rollback.nonce = message.Nonce
		}
	case *protocol.Status:
		for _, vote := range message.Votes {
			c.checkOwnVote(sender, vote.Vote)
		}
		for _, certificate := range message.Certificates {
			c.checkCertificate(certificate)
		}
	}
}

func (c *checker) checkOwnVote(sender *node, vote chain.Vote) {
	history := c.histories[sender.validator]
	isExcused := vote.Height <= history.staleApprovalHeight &&
		(vote.Round > chain.RestartRound || vote.Height <= history.faultyHeight)
	if vote.Height <= history.forbiddenHeight && !isExcused && !c.simulation.options.ForksOnly {
		c.simulation.reportViolation(ViolationStaleVote, "%s sent %s after losing its votes of that height", sender.name, describeVote(vote))
	}
	c.recordVote(sender.validator, vote)
}

func (c *checker) checkCertificate(certificate *protocol.Certificate) {
	roster := c.getSigningRoster(certificate.Vote.Height)
	for id := range certificate.Signers.Intersect(roster.Occupied()).All() {
		if signer := c.simulation.scenario.getValidator(roster.Members[id].VoteKey); signer.behaviors == 0 {
			c.recordVote(signer, certificate.Vote)
		}
	}
}

// isFaultyAt reports whether v may contradict itself at height. A validator that signs while its rollback is
// unclassified has just trusted the disk.
func (c *checker) isFaultyAt(v *validator, height uint64) bool {
	return v.behaviors != 0 || height <= c.histories[v].faultyHeight || slices.ContainsFunc(c.simulation.nodes, func(n *node) bool {
		return n.validator == v && n.rollback != nil && !n.rollback.isWitnessed && height <= n.rollback.forgottenHeight
	})
}

func (c *checker) mayContradict(v *validator, vote chain.Vote) bool {
	history := c.histories[v]
	isStaleApprover := vote.Height <= min(history.forgottenHeight, history.staleApprovalHeight)
	return c.isFaultyAt(v, vote.Height) || vote.Round > chain.RestartRound && isStaleApprover
}

// recordPrecommit reports a fork as soon as the Byzantine validators could complete certificates of two blocks,
// whether or not anybody assembles them.
func (c *checker) recordPrecommit(v *validator, vote chain.Vote, roster *chain.Roster) {
	if !slices.Contains(c.precommitters[vote], v) {
		c.precommitters[vote] = append(c.precommitters[vote], v)
	}
	stake := c.simulation.scenario.sumStake(roster, func(v *validator) bool {
		return v.behaviors&^truthfulBehaviors != 0 || slices.Contains(c.precommitters[vote], v)
	})
	if 3*stake > 2*roster.TotalStake() {
		c.recordCertifiedBlock(vote.Height, vote.Block)
	}
}

func (c *checker) recordCertifiedBlock(height uint64, block chain.Hash) {
	if earlier, isKnown := c.certifiedBlocks[height]; isKnown && earlier != block {
		c.simulation.reportViolation(ViolationFork, "blocks %.6s and %.6s both have a quorum of precommits at height %d",
			earlier, block, height)
	}
	c.certifiedBlocks[height] = block
}

func (c *checker) recordVote(v *validator, vote chain.Vote) {
	history, key := c.histories[v], voteKey{vote.Height, vote.Round, vote.Type}
	earlier, isKnown := history.votes[key]
	if !isKnown {
		history.votes[key], history.highestHeight = vote.Block, max(history.highestHeight, vote.Height)
		if index, isListed := slices.BinarySearch(history.rounds[vote.Height], vote.Round); !isListed {
			history.rounds[vote.Height] = slices.Insert(history.rounds[vote.Height], index, vote.Round)
		}
	}
	if signer.IsLock(vote) && earlier != vote.Block {
		c.recordPrecommit(v, vote, c.getSigningRoster(vote.Height))
	}
	switch {
	case c.mayContradict(v, vote) || c.simulation.options.ForksOnly:
	case isKnown && earlier != vote.Block:
		c.simulation.reportViolation(ViolationDoubleSign, "%s sent %s after a vote for %.6s", v.member.Name, describeVote(vote), earlier)
	case !isKnown && vote.Type == chain.Prevote && vote.Block != chain.Hash{} && !c.isPermittedByLock(history, vote):
		c.simulation.reportViolation(ViolationLock, "%s sent %s while locked on another block", v.member.Name, describeVote(vote))
	}
}

// isPermittedByLock reports whether, going back from prevote, a possible prevote
// quorum for its block comes before any precommit of the validator for another block.
func (c *checker) isPermittedByLock(history *voteHistory, prevote chain.Vote) bool {
	roster := c.getSigningRoster(prevote.Height)
	var rounds []uint32
	for _, other := range c.histories {
		rounds = append(rounds, other.rounds[prevote.Height]...)
	}
	slices.Sort(rounds)
	for _, round := range slices.Backward(slices.Compact(rounds)) {
		if round >= prevote.Round {
			continue
		}
		stake := c.simulation.scenario.sumStake(roster, func(v *validator) bool {
			return c.mayContradict(v, chain.Vote{Height: prevote.Height, Round: round}) ||
				c.histories[v].votes[voteKey{prevote.Height, round, chain.Prevote}] == prevote.Block
		})
		if 3*stake > 2*roster.TotalStake() {
			return true
		}
		if locked := history.votes[voteKey{prevote.Height, round, chain.Precommit}]; locked != (chain.Hash{}) {
			return locked == prevote.Block
		}
	}
	return true
}
