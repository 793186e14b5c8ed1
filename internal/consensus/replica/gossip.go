package replica

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// A Status carries the sender's votes and certificates, so broadcasting it is both the all-to-all path that
// replaces faulty collectors and the gossip that the algorithm assumes.
const (
	// collectorTimeout runs from a vote to the first broadcast.
	collectorTimeout = time.Second
	// commitTimeout runs from the hand-off, or the proposer's latest activity, to the first broadcast of a validator that has not voted.
	commitTimeout = 4 * time.Second
	// statusInterval separates further broadcasts. It does not grow, so a halt of any length ends equally fast.
	statusInterval = 2500 * time.Millisecond
	// A validator answers replyBurst broadcasts in a statusInterval, and a random sample of further ones. Each sender
	// then still gets about replyBurst replies if all are ahead of it, and no sender can use up another's.
	replyBurst = 32
)

// gossip sends the Status messages of one height. Each round parameter is the current round.
type gossip struct {
	scope
	guard        *guard
	certificates *certificateSet
	getOffer     func() protocol.SnapshotOffer
	timer        timer
	replyLimiter ratelimit.Limiter
}

func (g *gossip) scheduleBroadcast(delay time.Duration) { g.clock.setTimer(&g.timer, delay) }

func (g *gossip) enterRound(number tendermint.Round) {
	if g.timer = (timer{}); number >= firstSynchronizedRound {
		g.scheduleBroadcast(0)
	}
}

// broadcastStatus broadcasts if that is due.
func (g *gossip) broadcastStatus(round *roundState) {
	if g.timer.isSet && !g.clock.hasExpired(&g.timer) ||
		!g.timer.isSet && !g.clock.isDue(round.getProgressTime().Add(commitTimeout+g.clock.getSlowdown())) {
		return
	}
	g.countSlowPath("status broadcast")
	g.outbox.broadcast(g.roster.Occupied(), PriorityVote, false, g.buildStatus(round))
	g.scheduleBroadcast(g.peers.scaleInterval(statusInterval) + g.clock.getSlowdown()/2)
}

func (g *gossip) buildStatus(round *roundState) *protocol.Status {
	votes, valid := round.voter.ownVotes, g.certificates.valid
	status := &protocol.Status{
		Position: round.position, Step: max(tendermint.Step(len(votes)), round.voter.claimedStep),
		Voting: g.guard.maySignIn(round.number), Diverted: g.guard.isDiverted(), Approved: g.guard.hasOperatorApproval(),
		Votes: votes, Snapshot: g.getOffer(), Resumed: g.guard.resumed,
	}
	if held := round.voter.findHeldPrevotes(); held != nil && held != valid {
		status.Certificates = append(status.Certificates, held) // The block of valid may be lost.
	}
	if valid != nil {
		status.Certificates = append(status.Certificates, valid)
	}
	if latest := cmp.Or(g.certificates.decision, g.certificates.latest); latest != nil && latest != valid {
		status.Certificates = append(status.Certificates, latest)
	}
	status.UnixMilliseconds = g.clock.getNetworkTime().UnixMilli()
	return status
}

// answerStatus replies to a member that is behind.
func (g *gossip) answerStatus(from chain.ValidatorID, status *protocol.Status, round *roundState) {
	if status.Reply || !g.isAheadOf(status, round) || !g.peers.admitStatus(from) {
		return
	}
	if proposal := round.getOwnProposal(); proposal != nil && status.Height == g.height {
		g.sendReply(from, status.Height, round)
		g.outbox.send(from, PriorityVote, &protocol.Heartbeat{Position: round.position, Plan: round.plan})
		g.outbox.send(from, PriorityVote, proposal)
	} else if g.admitReply() {
		g.sendReply(from, status.Height, round)
	}
}

func (g *gossip) admitReply() bool {
	return g.replyLimiter.Allow(g.clock.now, statusInterval/replyBurst, replyBurst) ||
		len(g.roster.Members) <= replyBurst || g.random.IntN(len(g.roster.Members)) < replyBurst
}

// isAheadOf reports whether a reply would let the sender of status make progress.
func (g *gossip) isAheadOf(status *protocol.Status, round *roundState) bool {
	switch {
	case status.Height != g.height:
		return status.Height < g.height
	case status.Round != round.number:
		return status.Round < round.number
	}
	return g.certificates.decision != nil || status.Step == tendermint.StepPropose && round.getOwnProposal() != nil ||
		status.Step == tendermint.StepPrevote && g.certificates.get(status.Round, chain.Prevote) != nil
}

// sendReply adds the last block's certificate if the recipient is still at that height.
func (g *gossip) sendReply(to chain.ValidatorID, recipientHeight uint64, round *roundState) {
	reply := g.buildStatus(round)
	if reply.Reply = true; recipientHeight > 0 && recipientHeight == g.proof.Header.Height {
		reply.Certificates = append(reply.Certificates, g.getCertificate())
	}
	g.outbox.send(to, PriorityVote, reply)
}
