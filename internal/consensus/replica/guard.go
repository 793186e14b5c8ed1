package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// Probes are repeated after probeInterval, or after probeSpacing for each recipient if that is longer.
	probeInterval, probeSpacing = time.Second, 10 * time.Millisecond
	// votingRefreshInterval repairs a lost announcement that this validator can vote.
	votingRefreshInterval = 30 * time.Second
)

// guard decides whether the validator may sign, and exchanges the probes and announcements that this takes.
type guard struct {
	scope
	signer    *signer.Signer
	witnesses *signer.WitnessFile
	isBehind  func() bool
	links     *blocksync.Links
	rosters   *blocksync.RosterHistory
	// isAbandonedBlock is blocksync.Client.IsAbandonedBlock.
	isAbandonedBlock func(chain.Hash) bool
	// approvalsV2 holds what the validator has signed for restarts with an earlier release.
	approvalsV2 []approvalV2
	// isInRestartRound means that the machine is in a restart round, or that a third of the stake claims to be.
	isInRestartRound bool
	// forkEvidence is verified, and savedForkEvidence is not yet. Either may be nil, or of another roster.
	forkEvidence, savedForkEvidence *protocol.ForkEvidence
	nextForkBroadcast               time.Time
	// abandonHeight is the height of the latest approval of a restart after a fork, or 0. That approval may expire, so
	// earlierAbandonHeight keeps the height of the previous such restart, or 0.
	abandonHeight, earlierAbandonHeight uint64
	// resumed names the saved block of the later of those restarts, and resumedEpoch the roster after it. Both are zero
	// without such a block.
	resumed      protocol.ResumedChain
	resumedEpoch uint32

	// checkedChanges is from SetCheckedChanges.
	checkedChanges []CheckedChange

	permission             permission // at the latest update
	nextProbe, announcedAt time.Time
	wasVoting              bool
}

type permission struct{ maySign, mayRestart, isCaughtUp, isStale bool }

func (g *guard) setTip(t *tip) {
	g.tip = t
	g.signer.SetTip(signer.Tip{
		Height: t.proof.Header.Height, Certificate: t.getCertificate(), SigningRoster: t.signingRoster, Roster: t.roster,
		HasUnrecordedVotes: hasOpenApprovalV2(g.approvalsV2, t), HasLaterRoster: g.links.HasLaterRoster(),
	})
	g.witnesses.Restore()
	g.adoptSavedForkEvidence()
	g.updateResumedChain()
	g.adoptResumedClaims()
}

// maySign reports whether the validator may vote and propose in an ordinary round of the current height.
func (g *guard) maySign() bool { return g.isEligible() && !g.isRestartPending() }

// isDiverted reports whether only a pending restart keeps the validator from the ordinary rounds.
func (g *guard) isDiverted() bool { return g.isRestartPending() && g.isEligible() }

func (g *guard) isRestartPending() bool { return g.isInRestartRound || g.signer.IsRestartApproved() }

// isEligible reports whether the validator needs no operator to vote. Only an approved restart can decide a height of an
// old format, or one after an upgrade or a fork.
func (g *guard) isEligible() bool {
	return g.self != noValidator && g.signer.MaySign() && g.isCaughtUp() && g.roster.Format == chain.CurrentFormat &&
		g.roster.Upgrade == nil && !g.isForked()
}

// mayRestart reports whether the validator takes part in the restart rounds of the current height.
func (g *guard) mayRestart() bool {
	return g.self != noValidator && g.signer.MayRestart() && g.isCaughtUp() && !g.needsLaterRelease()
}

// needsLaterRelease reports whether the chain has scheduled an upgrade, which this program's restart block would cancel.
func (g *guard) needsLaterRelease() bool {
	return g.roster.Upgrade != nil && g.roster.Upgrade.Format > chain.CurrentFormat
}

func (g *guard) hasOperatorApproval() bool { return g.mayRestart() && !g.signer.HasJoined() }

func (g *guard) maySignIn(round tendermint.Round) bool {
	return round > chain.RestartRound && g.mayRestart() || g.maySign()
}

func (g *guard) isCaughtUp() bool {
	return g.signer.IsSynchronized() && !g.isBehind() && !g.links.HasLaterRoster()
}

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
	if g.isAbandonedBy(probe.Resumed) {
		// A vote does not name its chain, so the sender would take this chain's witnesses for lost votes.
		reply = &protocol.ProbeReply{Nonce: probe.Nonce, Disk: protocol.DiskStale}
	} else if len(reply.Keys) > 0 {
		priority = PrioritySync // Any member can ask for this reply, which is large.
	}
	g.outbox.send(from, priority, reply)
	return true
}

func (g *guard) handleProbeReply(from chain.ValidatorID, reply *protocol.ProbeReply) {
	reply.Nonce = g.maskNonce(reply.Nonce)
	if err := g.signer.HandleReply(g.roster.Members[from].VoteKey, reply); err != nil {
		g.countDrop(err.Error())
	}
	g.emit(peerStateReceived)
}

// extractWitness uses the witness in a message of an ignored sender, since it proves itself.
func (g *guard) extractWitness(from chain.ValidatorID, data []byte) {
	if len(data) == 0 || protocol.Kind(data[0]) != protocol.KindProbeReply {
		return
	}
	if reply, err := protocol.Decode(data); err == nil {
		// The message is already counted as a drop.
		_ = g.signer.HandleWitness(g.peers.getPreviousKey(from), reply.(*protocol.ProbeReply))
		g.emit(peerStateReceived)
	}
}

func (g *guard) update() {
	g.signer.SetLaunching(g.clock.getNetworkTime().Sub(g.config.Genesis.Time) < g.parameters.BlockInterval)
	g.recordError(g.signer.Update(g.clock.now, g.clock.hasReached))
	if current := (permission{g.maySign(), g.mayRestart(), g.isCaughtUp(), g.signer.IsStale()}); current != g.permission {
		g.permission = current
		g.emit(permissionChanged)
	}
}

func (g *guard) saveWitnesses() { g.recordError(g.witnesses.Update(g.clock.now, g.clock.hasReached)) }

func (g *guard) sendProbe() {
	if g.signer.GetDiskState() != protocol.DiskTrusted && g.clock.isDue(g.nextProbe) {
		// Reliable repetitions would queue up for a peer that is down and reach it all at once.
		isFirst := g.nextProbe.IsZero()
		probe, recipients := g.signer.BuildProbe()
		g.nextProbe = g.clock.now.Add(max(probeInterval, time.Duration(recipients.Count())*probeSpacing))
		g.clock.wakeAt(g.nextProbe)
		message := *probe
		message.Nonce, message.Resumed = g.maskNonce(probe.Nonce), g.resumed
		g.outbox.broadcast(recipients, PriorityVote, isFirst, &message)
	}
}

// announceVoting keeps every peer's Status.VotingStake true. It repeats an abstention often, since a peer that has
// missed it would let its operator stop a validator that the quorum needs.
func (g *guard) announceVoting(position protocol.Position, offer protocol.SnapshotOffer) {
	isVoting, interval := g.maySign(), g.peers.scaleInterval(statusInterval)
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
	g.clock.wakeAt(g.clock.now.Add(g.peers.scaleInterval(statusInterval)))
	status := &protocol.Status{
		Position: position, Voting: g.maySignIn(position.Round), Diverted: g.isDiverted(), Approved: g.hasOperatorApproval(),
		Reply: true, Snapshot: offer, Resumed: g.resumed,
	}
	g.outbox.broadcast(g.roster.Occupied(), PriorityVote, hasChanged, status)
}

// listVoters returns the members that this validator reaches and that can vote, by their latest claim.
func (g *guard) listVoters() chain.Bitmap {
	voters := g.peers.removeSuspects(g.peers.listVoters())
	if g.maySign() {
		voters.Set(g.self)
	}
	return voters.Intersect(g.roster.Occupied())
}
