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
	latestVote    voteKey
	// forbiddenHeight is the highest height at which the validator must not sign again.
	forbiddenHeight uint64
	// excusedHeight is the highest height at which a restored backup makes the validator count as faulty.
	excusedHeight uint64
}

func (c *checker) forbidSignedHeights(v *validator) {
	history := c.histories[v]
	history.forbiddenHeight = history.highestHeight
}

// recordRollback notes that v restarts from a backup whose last block is backupHeight. The protocol
// detects this only through peers that saw and still remember the later votes.
func (c *checker) recordRollback(v *validator, backupHeight uint64) {
	hasWitnesses := c.world.scenario.hasReliableWitnesses
	if hasWitnesses && backupHeight+1 < c.histories[v].highestHeight {
		c.forbidSignedHeights(v)
	}
	// Overlapping rollbacks can each erase the only witness of the other's votes.
	var recovering []*validator
	for _, n := range c.world.nodes {
		if n.validator == v || hasWitnesses && n.isRecovering() {
			recovering = append(recovering, n.validator)
		}
	}
	for _, affected := range recovering {
		if history := c.histories[affected]; !hasWitnesses || len(recovering) > 1 && !c.isLatestVoteWitnessed(affected) {
			history.excusedHeight, history.forbiddenHeight = history.highestHeight, 0
		}
	}
}

// isLatestVoteWitnessed reports whether a running peer has received the latest vote of v since its own start.
func (c *checker) isLatestVoteWitnessed(v *validator) bool {
	return slices.ContainsFunc(c.world.nodes, func(n *node) bool {
		return n.validator != v && n.replica != nil && n.witnessedVotes[v] == c.histories[v].latestVote
	})
}

// checkMessage checks the votes that an honest node sends, alone or inside a certificate.
func (c *checker) checkMessage(sender *node, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Vote:
		c.checkOwnVote(sender, message.Vote)
		c.world.triggerFault(&sender.afterVote)
	case *protocol.Certificate:
		c.checkCertificate(message)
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
	if vote.Height <= c.histories[sender.validator].forbiddenHeight && !c.world.options.ForksOnly {
		c.world.reportViolation(ViolationStaleVote, "%s sent %s after losing its votes of that height", sender.name, describeVote(vote))
	}
	c.recordVote(sender.validator, vote)
}

func (c *checker) checkCertificate(certificate *protocol.Certificate) {
	roster := c.getSigningRoster(certificate.Vote.Height)
	for id := range certificate.Signers.All() {
		if signer := c.world.scenario.getValidator(roster.Members[id].VoteKey); signer.behaviors == 0 {
			c.recordVote(signer, certificate.Vote)
		}
	}
}

func (c *checker) recordVote(v *validator, vote chain.Vote) {
	history, key := c.histories[v], voteKey{vote.Height, vote.Round, vote.Type}
	earlier, isKnown := history.votes[key]
	if !isKnown {
		history.votes[key], history.highestHeight = vote.Block, max(history.highestHeight, vote.Height)
		history.latestVote = key
	}
	switch {
	case vote.Height <= history.excusedHeight || c.world.options.ForksOnly:
	case isKnown && earlier != vote.Block:
		c.world.reportViolation(ViolationDoubleSign, "%s sent %s after a vote for %.6s", v.member.Name, describeVote(vote), earlier)
	case !isKnown && vote.Type == chain.Prevote && vote.Block != chain.Hash{} && !c.isPermittedByLock(history, vote):
		c.world.reportViolation(ViolationLock, "%s sent %s while locked on another block", v.member.Name, describeVote(vote))
	}
}

// isPermittedByLock reports whether, going back from prevote, a possible prevote
// quorum for its block comes before any precommit of the validator for another block.
func (c *checker) isPermittedByLock(history *voteHistory, prevote chain.Vote) bool {
	roster := c.getSigningRoster(prevote.Height)
	for round := prevote.Round; round > 0; {
		round--
		stake := c.world.scenario.sumStake(roster, func(v *validator) bool {
			other := c.histories[v]
			return v.behaviors != 0 || prevote.Height <= other.excusedHeight || other.votes[voteKey{prevote.Height, round, chain.Prevote}] == prevote.Block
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
