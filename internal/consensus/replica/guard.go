package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	probeInterval = time.Second
	// votingRefreshInterval repairs a lost announcement that this validator can vote.
	votingRefreshInterval = 30 * time.Second
)

// guard decides whether the validator may sign, and exchanges the probes and announcements that this takes.
type guard struct {
	scope
	signer   *signer.Signer
	approver *restart.Approver
	isBehind func() bool

	permission             permission // at the latest update
	nextProbe, announcedAt time.Time
	wasVoting              bool
}

type permission struct{ maySign, isCaughtUp, isStale bool }

func (g *guard) setTip(t *tip) {
	g.tip = t
	g.signer.SetTip(signer.Tip{Height: t.proof.Header.Height, Certificate: t.getCertificate(), SigningRoster: t.signingRoster, Roster: t.roster})
}

// maySign reports whether the validator may vote and propose at the current height. Only a restart can decide a
// height of an old format, or one for which the validator has approved a restart.
func (g *guard) maySign() bool {
	isFenced := g.roster.Format < chain.CurrentFormat || g.height <= g.approver.GetFencedHeight()
	return g.self != noValidator && g.signer.MaySign() && g.isCaughtUp() && !isFenced
}

func (g *guard) isCaughtUp() bool { return g.signer.IsSynchronized() && !g.isBehind() }

func (g *guard) witnessVote(from chain.ValidatorID, vote *protocol.Vote) {
	if g.roster.Has(from) {
		g.signer.RecordVote(g.roster.Members[from].VoteKey, vote)
	}
}

// answerProbe reports whether it has replied.
func (g *guard) answerProbe(from chain.ValidatorID, probe *protocol.Probe) bool {
	if !g.roster.Has(from) || !g.peers.admitProbe(from) {
		g.countDrop("probe refused")
		return false
	}
	g.peers.setVoting(from, false)
	reply, priority := g.signer.AnswerProbe(g.roster.Members[from].VoteKey, probe), PriorityVote
	reply.Horizon = max(reply.Horizon, g.approver.GetFencedHeight()+1) // An approval of a restart is a precommit too.
	if len(reply.Keys) > 0 {
		priority = PrioritySync // Any member can ask for this reply, which is large.
	}
	g.outbox.send(from, priority, reply)
	return true
}

func (g *guard) handleProbeReply(from chain.ValidatorID, reply *protocol.ProbeReply) {
	if err := g.signer.HandleReply(g.roster.Members[from].VoteKey, reply); err != nil {
		g.countDrop(err.Error())
	}
	g.emit(peerStateReceived)
}

// extractWitnesses uses the witnesses in a message of an ignored sender, since they prove themselves.
func (g *guard) extractWitnesses(from chain.ValidatorID, data []byte) {
	if len(data) == 0 || protocol.Kind(data[0]) != protocol.KindProbeReply {
		return
	}
	if reply, err := protocol.Decode(data); err == nil {
		// The message is already counted as a drop.
		_ = g.signer.HandleWitnesses(g.peers.getPreviousKey(from), reply.(*protocol.ProbeReply))
		g.emit(peerStateReceived)
	}
}

// update reports whether the signing state has been repaired, so that the height must start again from it.
func (g *guard) update() bool {
	isRepaired, err := g.signer.Update(g.clock.now, g.clock.hasReached)
	if current := (permission{g.maySign(), g.isCaughtUp(), g.signer.IsStale()}); current != g.permission {
		g.permission = current
		g.emit(permissionChanged)
	}
	return !g.recordError(err) && isRepaired
}

func (g *guard) sendProbe() {
	if g.signer.GetDiskState() != protocol.DiskTrusted && g.clock.isDue(g.nextProbe) {
		// Reliable repetitions would queue up for a peer that is down and reach it all at once.
		isFirst := g.nextProbe.IsZero()
		g.nextProbe = g.clock.now.Add(probeInterval)
		g.clock.wakeAt(g.nextProbe)
		probe, recipients := g.signer.BuildProbe()
		g.outbox.broadcast(recipients, PriorityVote, isFirst, probe)
	}
}

// announceVoting keeps every peer's Status.VotingStake true. It repeats an abstention often, since a peer that has
// missed it would let its operator stop a validator that the quorum needs.
func (g *guard) announceVoting(position protocol.Position, offer protocol.SnapshotOffer) {
	isVoting, interval := g.maySign(), statusInterval
	hasChanged := isVoting != g.wasVoting
	if hasChanged {
		interval = replyInterval
	} else if isVoting {
		interval = votingRefreshInterval
	}
	if g.self == noValidator || !g.clock.hasReached(g.announcedAt.Add(interval)) {
		return
	}
	g.announcedAt, g.wasVoting = g.clock.now, isVoting
	g.clock.wakeAt(g.clock.now.Add(statusInterval))
	g.outbox.broadcast(g.roster.Occupied(), PriorityVote, hasChanged, &protocol.Status{Position: position, Voting: isVoting, Reply: true, Snapshot: offer})
}

// listVoters returns the members that this validator reaches and that can vote, by their latest claim.
func (g *guard) listVoters() chain.Bitmap {
	voters := g.peers.listVoters()
	if g.maySign() {
		voters.Set(g.self)
	}
	return voters.Intersect(g.roster.Occupied())
}

// saveState makes the machine's state durable, and reports whether that succeeded. maySign must hold.
func (g *guard) saveState(state tendermint.State, certificates *certificateSet, proposedRound tendermint.Round) bool {
	record := signer.Record{State: state, ProposedRound: proposedRound, LockCertificate: certificates.get(state.LockedRound, chain.Prevote)}
	return g.err == nil && !g.recordError(g.signer.Save(record))
}

// clearObsoleteApprovals ends the approvals that the chain has passed. If the last block is an approved restart, no
// height above it had begun before the approval, so a validator that lost its disk has signed nothing there.
func (g *guard) clearObsoleteApprovals() {
	header := &g.proof.Header
	if !g.approver.IsObsolete(header.Height, g.roster.RestartHeight) || !g.isCaughtUp() {
		return
	}
	if header.Height == g.roster.RestartHeight && g.approver.HasApproved(header.Hash()) && g.recordError(g.signer.Release(g.height)) {
		return
	}
	g.recordError(g.approver.Clear())
	g.emit(approvalsChanged)
}
