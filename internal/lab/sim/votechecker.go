package sim

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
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
}

// checkMessage checks the votes that an honest node sends, alone or inside a certificate.
func (c *checker) checkMessage(sender *node, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Vote:
		c.checkOwnVote(sender, message.Vote)
		c.simulation.triggerFault(&sender.afterVote)
	case *protocol.Certificate:
		c.checkCertificate(message)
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
	if vote.Height <= c.histories[sender.validator].forbiddenHeight && !c.simulation.options.ForksOnly {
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

func (c *checker) recordVote(v *validator, vote chain.Vote) {
	history, key := c.histories[v], voteKey{vote.Height, vote.Round, vote.Type}
	earlier, isKnown := history.votes[key]
	if !isKnown {
		history.votes[key], history.highestHeight = vote.Block, max(history.highestHeight, vote.Height)
	}
	switch {
	case c.isFaultyAt(v, vote.Height) || c.simulation.options.ForksOnly:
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
	for round := prevote.Round; round > 0; {
		round--
		stake := c.simulation.scenario.sumStake(roster, func(v *validator) bool {
			return c.isFaultyAt(v, prevote.Height) || c.histories[v].votes[voteKey{prevote.Height, round, chain.Prevote}] == prevote.Block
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
