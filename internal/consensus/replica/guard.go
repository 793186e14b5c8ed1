package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	probeInterval = time.Second
	// votingRefreshInterval repairs a lost announcement that this validator can vote.
	votingRefreshInterval = 30 * time.Second
)

// guardSchedule holds the times of the signer's probes and of the announcements of maySign.
type guardSchedule struct {
	nextProbe   time.Time
	announcedAt time.Time
	wasVoting   bool
}

// maySign reports whether the validator may vote and propose at the current height.
func (r *Replica) maySign() bool {
	return r.self != noValidator && r.signer.MaySign() && r.isCaughtUp() && !r.isFenced()
}

func (r *Replica) isCaughtUp() bool { return r.signer.IsSynchronized() && !r.sync.IsBehind() }

func (r *Replica) witnessVote(from chain.ValidatorID, vote *protocol.Vote) {
	if roster := r.getRoster(); roster.Has(from) {
		r.signer.RecordVote(roster.Members[from].VoteKey, vote)
	}
}

func (r *Replica) handleProbe(from chain.ValidatorID, probe *protocol.Probe) {
	sender := r.peers.Get(from)
	if !r.getRoster().Has(from) || r.now.Before(sender.nextProbeTime) {
		r.countDrop("probe refused")
		return
	}
	sender.nextProbeTime, sender.isVoting = r.now.Add(replyInterval), false
	reply, priority := r.signer.AnswerProbe(r.getRoster().Members[from].VoteKey, probe), PriorityVote
	reply.Horizon = max(reply.Horizon, r.approver.GetFencedHeight()+1) // An approval of a restart is a precommit too.
	if len(reply.Keys) > 0 {
		priority = PrioritySync // Any member can ask for this reply, which is large.
	}
	r.sendMessage(from, priority, reply)
	r.sendStatusReply(from, 0)
}

func (r *Replica) handleProbeReply(from chain.ValidatorID, reply *protocol.ProbeReply) {
	if !r.getRoster().Has(from) {
		return
	}
	r.sync.RaisePeerHeight(from, reply.Height)
	if err := r.signer.HandleReply(r.getRoster().Members[from].VoteKey, reply); err != nil {
		r.countDrop(err.Error())
	}
}

// extractWitnesses uses the witnesses in a message of an ignored sender, since they prove themselves.
func (r *Replica) extractWitnesses(sender *peer, data []byte) {
	if len(data) == 0 || protocol.Kind(data[0]) != protocol.KindProbeReply {
		return
	}
	if reply, err := protocol.Decode(data); err == nil {
		// The message is already counted as a drop.
		_ = r.signer.HandleWitnesses(sender.previousKey, reply.(*protocol.ProbeReply))
	}
}

func (r *Replica) pollGuard() {
	isRepaired, err := r.signer.Update(r.now, r.hasReached)
	if r.recordError(err) {
		return
	}
	if isRepaired {
		r.enterHeight(true)
	}
	if r.signer.GetDiskState() != protocol.DiskTrusted && r.isDue(r.guard.nextProbe) {
		// Reliable repetitions would queue up for a peer that is down and reach it all at once.
		isFirst := r.guard.nextProbe.IsZero()
		r.guard.nextProbe = r.now.Add(probeInterval)
		r.wakeAt(r.guard.nextProbe)
		probe, recipients := r.signer.BuildProbe()
		r.broadcastMessage(recipients, PriorityVote, isFirst, probe)
	}
	r.announceVoting()
}

// announceVoting keeps every peer's Status.VotingStake true. It repeats an abstention often, since a peer that has
// missed it would let its operator stop a validator that the quorum needs.
func (r *Replica) announceVoting() {
	isVoting, interval := r.maySign(), statusInterval
	hasChanged := isVoting != r.guard.wasVoting
	if hasChanged {
		interval = replyInterval
	} else if isVoting {
		interval = votingRefreshInterval
	}
	if r.self == noValidator || !r.hasReached(r.guard.announcedAt.Add(interval)) {
		return
	}
	r.guard.announcedAt, r.guard.wasVoting = r.now, isVoting
	r.wakeAt(r.now.Add(statusInterval))
	status := &protocol.Status{Position: r.getPosition(r.current.round), Voting: isVoting, Reply: true, Snapshot: r.snapshots.GetOffer()}
	r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, hasChanged, status)
}

// listVoters returns the members that this validator reaches and that can vote, by their latest claim.
func (r *Replica) listVoters() chain.Bitmap {
	voters := r.removeSuspects(r.peers.SelectIDs(func(p *peer) bool { return p.isVoting }))
	if r.maySign() {
		voters.Set(r.self)
	}
	return voters.Intersect(r.getRoster().Occupied())
}

// saveSigningState makes the machine's state durable. maySign must hold.
func (r *Replica) saveSigningState() {
	h := r.current
	record := signer.Record{State: h.machine.GetState(), ProposedRound: tendermint.NoRound}
	record.LockCertificate = h.certificates[certificateKey{record.State.LockedRound, chain.Prevote}]
	if h.round.builder != nil && h.round.builder.hasBegun {
		record.ProposedRound = h.round.number
	}
	if r.err == nil {
		r.recordError(r.signer.Save(record))
	}
}
