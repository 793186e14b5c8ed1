package replica

import (
	"maps"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// heightState connects the machine of the height after the last block to that height's messages and parts.
//
// The machine runs whether or not the validator may sign. A vote that it casts
// meanwhile is like one that the network delays or loses; sendVotes alone signs.
type heightState struct {
	scope
	components
	schedule     *schedule
	certificates *certificateSet
	candidates   *candidateSet
	gossip       *gossip

	machine *tendermint.Machine
	tally   *tendermint.Tally
	round   *roundState
	// rounds holds the current round and its two neighbours.
	rounds        map[tendermint.Round]*roundState
	claimedRounds map[chain.ValidatorID]tendermint.Round
	voters        chain.Bitmap // who claims to have voted at this height
	// diverted holds the peers whose latest Status of this height has Diverted. joinTimer runs while only the restart
	// rounds can have a quorum.
	diverted  chain.Bitmap
	joinTimer timer
	// isJoinedLate means that a restart or a download led to this height, and that no round has started since.
	isJoinedLate bool

	// buffered holds messages of the next height, which their senders reached first.
	buffered messageBuffer
}

// startHeight starts the height after the tip of s, from the signing state if it is of that height.
func startHeight(s scope, c components, isJoinedLate bool) *heightState {
	stakes := make([]uint64, len(s.roster.Members))
	for id := range stakes {
		stakes[id] = s.roster.Members[id].Stake
	}
	h := &heightState{
		scope: s, components: c, isJoinedLate: isJoinedLate, tally: tendermint.NewTally(stakes),
		schedule:      &schedule{scope: s, enteredAt: s.clock.now},
		certificates:  &certificateSet{byKey: make(map[certificateKey]*protocol.Certificate)},
		candidates:    &candidateSet{scope: s, blocks: make(map[chain.Hash]*block)},
		rounds:        make(map[tendermint.Round]*roundState),
		claimedRounds: make(map[chain.ValidatorID]tendermint.Round),
	}
	h.gossip = &gossip{scope: s, guard: c.guard, certificates: h.certificates, getOffer: c.store.snapshots.GetOffer}
	c.streams.enterHeight(s.tip)
	state, signed := tendermint.NewState(), c.guard.signer.GetRecord()
	certificate := signed.ParentCertificate
	if signed.Height == s.height {
		state, certificate = signed.State, signed.LockCertificate
	}
	h.machine = tendermint.NewMachine(state)
	h.applyOutputs(h.machine.Start())
	if certificate != nil && certificate.Vote.Height == s.height {
		h.addCertificate(certificate)
	}
	h.candidates.restoreBlocks(h.addBlock)
	return h
}

// handleMessage routes a member's message of this height.
func (h *heightState) handleMessage(from chain.ValidatorID, message protocol.RoundMessage) {
	switch message := message.(type) {
	case *protocol.Vote:
		h.handleVote(from, message)
	case *protocol.Certificate:
		h.handleCertificate(from, message)
	default:
		if round := h.getRound(message.GetPosition().Round); round == nil || signer.IsRestartRound(round.number) {
			h.countDrop("distant round")
		} else if certificate := round.handleMessage(from, message); certificate != nil {
			h.handleCertificate(from, certificate)
		}
	}
}

func (h *heightState) handleStatus(from chain.ValidatorID, status *protocol.Status) {
	h.guard.signer.RecordPeerHeight(h.roster.Members[from].VoteKey, max(status.Height, 1)-1)
	if status.Approved && h.guard.signer.RecordApproval(h.roster.Members[from].VoteKey, status.Height) {
		h.emit(peerStateReceived)
	}
	for _, certificate := range status.Certificates {
		if certificate.Vote.Height == h.height && !h.peers.isIgnored(from) {
			h.handleCertificate(from, certificate)
		}
	}
	for _, vote := range status.Votes {
		if h.guard.witnessVote(from, vote); vote.Vote.Height == h.height {
			h.handleVote(from, vote)
		}
	}
	if h.diverted.Clear(from); status.Height == h.height && status.Diverted {
		h.diverted.Set(from)
	}
	if status.Height == h.height && (!status.Voting || !signer.IsRestartRound(status.Round)) {
		h.forgetApproval(from)
	}
	if status.Height == h.height && status.Voting {
		h.schedule.recordPeerTime(from, status.UnixMilliseconds)
		h.recordProgress(from, status.Round, status.Step)
	}
	h.gossip.answerStatus(from, status, h.round)
}

func (h *heightState) handleVote(from chain.ValidatorID, vote *protocol.Vote) {
	number, voteType := tendermint.Round(vote.Vote.Round), vote.Vote.Type
	h.recordProgress(from, number, tendermint.Step(voteType))
	round := h.getRound(number)
	if round == nil {
		return
	}
	votes := &round.voter.ballots[voteType]
	if earlier := votes.addVote(h.roster, from, vote); earlier != nil {
		if earlier.Vote != vote.Vote {
			h.actions.handleConflict(h.directory, from, earlier, vote)
		}
	} else if h.certificates.get(number, voteType) == nil {
		if certificate := votes.buildCertificate(h.scope, vote.Vote); certificate != nil {
			h.addCertificate(certificate)
		}
	}
}

func (h *heightState) handleCertificate(from chain.ValidatorID, certificate *protocol.Certificate) {
	content := certificate.Vote
	if h.certificates.get(tendermint.Round(content.Round), content.Type) != nil || h.guard.isAbandonedBlock(content.Block) {
		return
	}
	if h.roster.VerifyQuorum(h.config.Scheme, certificate.Signers, content.SignBytes(h.chainID), certificate.Signature) != nil {
		h.peers.ignore(from, "invalid certificate")
		return
	}
	h.addCertificate(certificate)
}

// addCertificate records a verified quorum.
func (h *heightState) addCertificate(certificate *protocol.Certificate) {
	content, number := certificate.Vote, tendermint.Round(certificate.Vote.Round)
	// A collector also forwards another collector's certificate, which a faulty one might have sent to it alone.
	if round := h.getRound(number); round != nil && h.guard.signer.IsSynchronized() && round.voter.collectors.Has(h.self) {
		h.outbox.broadcast(h.roster.Occupied(), PriorityVote, true, certificate)
	}
	if h.certificates.add(certificate, h.clock.now); h.certificates.valid == certificate {
		h.schedule.stages.PrevoteQuorum = h.schedule.getStageTime()
		if h.config.OnPrevoteQuorum != nil {
			h.config.OnPrevoteQuorum(h.schedule.getSlot())
		}
	}
	h.guard.signer.RecordCertificate(h.roster, certificate)
	h.emit(certificateAdded)
	h.applyThresholds(h.tally.AddAggregate(tendermint.VoteType(content.Type), number, content.Block, func(yield func(int) bool) {
		certificate.Signers.All()(func(id chain.ValidatorID) bool { return yield(int(id)) })
	}))
}

// addBlock makes a valid block available to the machine, the commit and peers.
func (h *heightState) addBlock(b *block) {
	if hash, isNew := h.candidates.add(b, h.round.number); isNew {
		h.applyOutputs(h.machine.HandleValidValue(hash))
	}
}

// recordProgress notes that validator id has reached step of round.
func (h *heightState) recordProgress(id chain.ValidatorID, round tendermint.Round, step tendermint.Step) {
	h.claimedRounds[id] = max(h.claimedRounds[id], round)
	if round > 0 || step > tendermint.StepPropose {
		h.voters.Set(id)
	}
	h.emit(progressClaimed)
	if signer.IsRestartRound(round) {
		// The machine cannot return from a restart round, and the approvals behind the claims may end.
		if h.updateRestartClaims(); !h.guard.mayRestart() {
			return
		}
	}
	h.applyThresholds(h.tally.AddProgress(round, step, int(id)))
}

func (h *heightState) applyThresholds(thresholds []tendermint.Threshold) {
	for _, threshold := range thresholds {
		h.applyOutputs(h.machine.HandleThreshold(threshold))
	}
}

// applyOutputs performs the machine's outputs. Votes are taken from its state, and the commit from the certificate.
func (h *heightState) applyOutputs(outputs []tendermint.Output) {
	for _, output := range outputs {
		switch h.emit(stepChanged); {
		case output.Kind == tendermint.OutputStartRound:
			h.enterRound(output.Round)
		case output.Kind == tendermint.OutputScheduleTimeout && output.Step != tendermint.StepPropose:
			h.round.voter.startTimeout(chain.VoteType(output.Step))
		}
	}
}

// getRound returns the state of round number, or nil if it is not next to the current round.
func (h *heightState) getRound(number tendermint.Round) *roundState {
	if current := h.schedule.round; h.rounds[number] == nil && number >= max(0, current-1) && number <= current+1 {
		h.rounds[number] = newRound(h.schedule, h.components, h.certificates, h.candidates, number)
	}
	return h.rounds[number]
}

func (h *heightState) enterRound(number tendermint.Round) {
	if h.round != nil && h.round.hasStream() {
		h.streams.recordFailure()
	}
	h.schedule.enterRound(number)
	h.updateRestartClaims()
	h.gossip.enterRound(number)
	h.tally.SetCurrentRound(number)
	h.round = h.getRound(number)
	h.round.releasePending()
	maps.DeleteFunc(h.rounds, func(other tendermint.Round, _ *roundState) bool { return other < number-1 })
	if h.certificates.decision == nil {
		locked, valid := h.machine.GetState().LockedValue, getCertifiedHash(h.certificates.valid)
		held := getCertifiedHash(h.round.voter.findHeldPrevotes())
		for _, hash := range h.candidates.discardBlocks(number-1, locked, valid, held) {
			h.machine.ForgetValue(hash) // A lock without its block could outlast every copy of that block.
		}
	}
	if h.emit(roundEntered); number > 0 {
		h.countSlowPath("round change")
	}
}

// startRound starts the schedule of the current round.
func (h *heightState) startRound() {
	if h.guard.maySign() && h.claimedRounds[h.self] < h.round.number {
		h.recordProgress(h.self, h.round.number, tendermint.StepPropose)
	}
	if h.schedule.hasStarted() || h.self == noValidator || !h.guard.isCaughtUp() || h.guard.isInRestartRound {
		return
	}
	if h.guard.maySign() {
		h.candidates.openLog()
	}
	if h.round.number >= firstSynchronizedRound && !h.hasQuorumEntered() || !h.schedule.startRound(h.voters) {
		return
	}
	// A validator that has missed messages of this height asks for them at once.
	if h.isJoinedLate && h.clock.now.After(h.schedule.getSlotStart()) {
		h.gossip.scheduleBroadcast(0)
	}
	h.isJoinedLate = false
}

func (h *heightState) hasQuorumEntered() bool {
	return h.roster.IsQuorum(h.roster.SumStake(h.listEntered(h.round.number)))
}

// listEntered returns the members that claim to have reached round number.
func (h *heightState) listEntered(number tendermint.Round) (entered chain.Bitmap) {
	for id, round := range h.claimedRounds {
		if round >= number {
			entered.Set(id)
		}
	}
	return entered
}

// isBlockAwaited reports whether the current round has started and its proposer may still build a block.
func (h *heightState) isBlockAwaited() bool {
	return h.schedule.hasStarted() && !h.round.isDeclined && h.certificates.decision == nil
}

func (h *heightState) sendHandoff() {
	if h.isBlockAwaited() && h.round.proposal == nil {
		h.round.handoff.advance()
	}
}

func (h *heightState) advanceProposer() {
	if p := h.round.proposer; p != nil && h.isBlockAwaited() {
		p.advance(h.machine.GetState())
	}
}

func (h *heightState) buildRanges() {
	if !h.isBlockAwaited() || h.round.plan == nil {
		return
	}
	if h.round.builder.dealToSubstitutes(); h.round.proposal == nil {
		h.round.builder.advance()
	}
}

// evaluateProposals processes the current round's stream, and that of a neighbouring round whose block is certified.
func (h *heightState) evaluateProposals() {
	if h.schedule.isAwaitingGenesis() {
		return
	}
	h.evaluateProposal(h.round)
	if needed := h.findNeededCertificate(); needed != nil {
		if b := h.candidates.loadPrevoted(needed.Vote.Block); b != nil {
			h.addBlock(b)
		} else if round := h.rounds[tendermint.Round(needed.Vote.Round)]; round != nil && round != h.round {
			h.evaluateProposal(round)
		}
	}
}

func (h *heightState) evaluateProposal(round *roundState) {
	if round.isEvaluated {
		return
	}
	if proposal := round.proposal; proposal != nil && proposal.Certificate != nil {
		if vote := proposal.Certificate.Vote; h.candidates.get(vote.Block) != nil {
			round.markEvaluated()
			h.applyOutputs(h.machine.HandleProposal(round.number, vote.Block, tendermint.Round(vote.Round), true))
		}
		return
	}
	if round.plan == nil {
		return
	}
	streamed, isFinished := round.stream.advance()
	if !isFinished {
		round.relay.requestRepair()
		return
	}
	round.markEvaluated()
	if streamed == nil {
		// The proposal may be at fault and not the block, so the machine is not told that a block is invalid.
		h.countDrop("invalid block")
		h.applyOutputs(h.machine.HandleTimeout(tendermint.StepPropose, round.number))
		return
	}
	h.addBlock(streamed)
	isValid := h.schedule.isSlotTimely(streamed.Header.Slot) && streamed.Header.Slot < streamed.Execution.ExpirySlot
	if !isValid {
		h.countDrop("untimely slot")
	} else if isValid = h.guard.acceptsChange(streamed.Actions.Change); !isValid {
		h.countDrop("unready change")
	}
	h.applyOutputs(h.machine.HandleProposal(round.number, streamed.Header.Hash(), tendermint.NoRound, isValid))
}

// expireTimeouts passes expired timeouts to the machine, early if the outcome of the step is already certain.
func (h *heightState) expireTimeouts() {
	round := h.round
	if h.certificates.decision != nil {
		return
	}
	if h.machine.GetState().Step == tendermint.StepPropose && h.schedule.hasStarted() && h.guard.maySign() &&
		h.schedule.hasProposeTimedOut(round.roundInfo, round.stream.bodyBytes, round.voter.isNilCertain(chain.Prevote)) {
		h.countSlowPath("propose timeout")
		h.applyOutputs(h.machine.HandleTimeout(tendermint.StepPropose, round.number))
	}
	for _, voteType := range [...]chain.VoteType{chain.Prevote, chain.Precommit} {
		if round.voter.takeTimeout(voteType) {
			h.applyOutputs(h.machine.HandleTimeout(tendermint.Step(voteType), round.number))
		}
	}
}

func (h *heightState) sendVotes() {
	if h.round.voter.sendVotes(h.machine.GetState()) {
		h.gossip.scheduleBroadcast(h.peers.scaleInterval(collectorTimeout) + 2*h.round.uploadTime + h.clock.getSlowdown()/2)
		h.emit(votesSent)
	}
}

// getDecidedBlock returns nil unless the height has a precommit quorum for a block that is held.
func (h *heightState) getDecidedBlock() (b *block, certificate chain.Certificate) {
	if decision := h.certificates.decision; decision != nil {
		return h.candidates.get(decision.Vote.Block), chain.Certificate{Round: decision.Vote.Round, Signers: decision.Signers, Signature: decision.Signature}
	}
	return nil, certificate
}

// findNeededCertificate returns the most urgent certificate whose block is not held.
func (h *heightState) findNeededCertificate() *protocol.Certificate {
	byPriority := [...]*protocol.Certificate{h.certificates.decision, nil, h.certificates.valid}
	if proposal := h.round.proposal; proposal != nil && proposal.Certificate != nil {
		byPriority[1] = h.certificates.get(tendermint.Round(proposal.Certificate.Vote.Round), chain.Prevote)
	}
	for _, certificate := range byPriority {
		if hash := getCertifiedHash(certificate); hash != (chain.Hash{}) && h.candidates.get(hash) == nil {
			return certificate
		}
	}
	return nil
}

// listAlternativeBlocks returns the block of each prevote quorum above every one whose block is held, highest first.
// A validator may be locked on any of them, and any of them may be lost.
func (h *heightState) listAlternativeBlocks() (missing []chain.Hash) {
	if h.certificates.decision != nil {
		return nil
	}
	for bound := tendermint.Round(protocol.MaxRound + 1); ; {
		certificate := h.certificates.findHighestPrevotes(func(round tendermint.Round, block chain.Hash) bool {
			return round < bound && block != chain.Hash{}
		})
		if certificate == nil || h.candidates.get(certificate.Vote.Block) != nil {
			return missing
		}
		missing, bound = append(missing, certificate.Vote.Block), tendermint.Round(certificate.Vote.Round)
	}
}
