package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// A restart continues the algorithm in the rounds above chain.RestartRound, so the usual locks keep a block that may
// have been certified. Those rounds have no proposer. Each validator proposes to itself the block of the highest
// prevote quorum, or else the restart block, which follows from the last block alone.

// restartProposalDelay runs from a quorum's entry into a restart round, and lets certificates and blocks spread.
const restartProposalDelay = 2 * time.Second

// restartJoinDelay lets the operators' approvals complete a restart, or further members complete an ordinary quorum.
const restartJoinDelay = 5 * time.Second

// A faulty validator can split those proposals, by revealing a quorum to some validators just before them. So from
// firstLeaderRound on the members take turns as leader, and the others wait twice as long and propose the block of its prevote.
const firstLeaderRound = chain.RestartRound + 3

// ErrUnconfirmedCopy refuses the approval of a restart.
var ErrUnconfirmedCopy = errors.New("the node directory is a copy that no peers have confirmed, and a restart from a backup can revert payments")

// ApproveRestart makes the validator leave the ordinary rounds, and vote for a restart at height or shortly after it.
// Repeating it is safe. An error is a refusal and leaves the replica running, unless the disk has failed.
func (r *Replica) ApproveRestart(now time.Time, height uint64) error {
	return r.approveRestart(now, height, nil)
}

// AttestAndApproveRestart is ApproveRestart with the operator's statement that the disk holds every vote of its key.
// An unchecked disk then counts as intact.
func (r *Replica) AttestAndApproveRestart(now time.Time, height uint64) error {
	return r.approveRestart(now, height, r.guard.signer.AttestDisk)
}

// ApproveRestartAfterFork is ApproveRestart with the operators' decision to continue the stored chain and abandon every
// other. A stale disk then counts as intact, which reverts any later block that only lost disks knew. If height is the next
// one and no third of the stake is ahead, the transitions above the last block and their certificates are deleted,
// even if a refusal follows.
func (r *Replica) ApproveRestartAfterFork(now time.Time, height uint64) error {
	r.setTime(now)
	if h := r.current; r.err == nil && h.self != noValidator && height == h.height && r.guard.links.HasLaterRoster() && !r.sync.IsBehind() {
		r.logger.Warn("the operator has abandoned the roster changes above the last block", "roster_epoch", h.roster.Epoch)
		r.recordError(r.sync.AbandonLaterTransitions())
		if r.updateLinks(); r.sync.IsAbandonedBlock(getCertifiedHash(h.certificates.decision)) {
			r.enterHeight(true) // As after a start, the height continues from the signing state.
		}
		if err := r.scheduler.runTasks(false); err != nil {
			return err
		}
	}
	return r.approveRestart(now, height, func() { r.guard.abandonOtherChains(height) })
}

func (r *Replica) approveRestart(now time.Time, height uint64, attest func()) error {
	r.setTime(now)
	h := r.current
	switch {
	case h.self == noValidator:
		return errors.New("validator is not a member of the roster")
	case r.guard.needsLaterRelease():
		return fmt.Errorf("the network has switched to version %s, so only that release can restart it", h.roster.Upgrade.Version)
	case !r.guard.isCaughtUp():
		return errors.New("validator has not caught up with more than two-thirds of the stake, which must be running")
	case height > 0 && height <= h.roster.RestartHeight:
		return fmt.Errorf("restart is complete: block %d is a restart block", h.roster.RestartHeight)
	case height == 0 || height > h.height || h.height-height >= signer.ApprovalSpan:
		return fmt.Errorf("restart is for height %d, but this validator's next height is %d", height, h.height)
	case attest != nil:
		attest()
	case r.guard.signer.IsUnconfirmedCopy():
		return ErrUnconfirmedCopy
	}
	r.guard.signer.ApproveRestart(height)
	r.emit(approvalsChanged)
	return r.scheduler.runTasks(false)
}

// advanceRestart enters the restart rounds once they are permitted, and takes the place of their proposer.
func (h *heightState) advanceRestart() {
	if !h.guard.mayRestart() {
		h.forgetApproval(h.self)
		return
	}
	if h.certificates.decision != nil {
		return
	}
	if h.round.number <= chain.RestartRound {
		h.applyThresholds([]tendermint.Threshold{{Kind: tendermint.SkipRound, Round: chain.RestartRound + 1}})
	}
	state, voter, saved := h.machine.GetState(), h.round.voter, h.guard.signer.GetRecord()
	if !h.guard.signer.IsStale() && (saved.Height < h.height || !signer.IsRestartRound(saved.State.Round)) {
		voter.saveState(state, tendermint.NoRound) // This makes the approval durable.
	}
	if h.claimedRounds[h.self] < state.Round || voter.claimedStep < state.Step {
		voter.claimedStep = state.Step
		h.gossip.scheduleBroadcast(0)
		h.emit(votesSent)
		h.recordProgress(h.self, state.Round, state.Step)
		return // The claim may have moved the machine, and runs this task again.
	}
	if timer := &voter.timers[tendermint.StepPropose]; state.Step == tendermint.StepPropose && h.hasQuorumEntered() {
		if delay := h.schedule.extendTimeout(restartProposalDelay); !timer.isSet {
			if h.hasOtherLeader() {
				delay *= 2
			}
			h.clock.setTimer(timer, delay)
		}
		if h.clock.hasExpired(timer) {
			h.proposeForRestart()
		}
	}
	h.sendVotes()
}

// joinRestart enters the restart rounds without an approval if the eligible validators are a quorum, and those left in
// the ordinary rounds are none. The approvers cannot return to a lower round, so the chain would otherwise stay halted.
// Such a quorum has trusted disks, and for it a restart round is a round like any other.
func (h *heightState) joinRestart() {
	if !h.isJoinNeeded() {
		h.joinTimer = timer{}
		return
	}
	if !h.joinTimer.isSet {
		h.clock.setTimer(&h.joinTimer, restartJoinDelay)
	}
	if h.clock.hasExpired(&h.joinTimer) {
		h.logger.Warn("joining the restart rounds, since approvals have left the ordinary rounds without a quorum", "height", h.height)
		h.countSlowPath("restart joined")
		h.guard.signer.JoinRestart()
		h.emit(approvalsChanged)
	}
}

func (h *heightState) isJoinNeeded() bool {
	if h.diverted.Count() == 0 || h.certificates.decision != nil || !h.guard.isEligible() || h.guard.signer.IsRestartApproved() {
		return false
	}
	voters := h.guard.listVoters()
	eligible := voters.Union(h.peers.removeSuspects(h.diverted))
	eligible.Set(h.self)
	return !h.roster.IsQuorum(h.roster.SumStake(voters)) && h.roster.IsQuorum(h.roster.SumStake(eligible))
}

// renewApproval repeats a restart whose block has left too much stake stale. A stale approver that started after
// the others had locked that block may have voted above it, so only a second one releases it.
func (h *heightState) renewApproval() {
	if (h.guard.signer.IsStale() || h.hasRestartClaims() || h.needsRestartClaimants()) && h.guard.signer.RenewApproval() {
		h.emit(approvalsChanged)
	}
}

// needsRestartClaimants reports whether some members claim to be in the restart rounds, and the reachable others are no quorum.
func (h *heightState) needsRestartClaimants() bool {
	claimants := h.listEntered(chain.RestartRound)
	return claimants.Count() > 0 && !h.roster.IsQuorum(h.roster.SumStake(h.peers.removeSuspects(h.roster.Occupied()).Subtract(claimants)))
}

// hasRestartClaims reports whether a third of the stake claims to be in the restart rounds.
func (h *heightState) hasRestartClaims() bool {
	return h.roster.IncludesHonest(h.roster.SumStake(h.listEntered(chain.RestartRound)))
}

// forgetApproval keeps Status.RestartApprovers true when the approval of a stale validator has ended with its process.
func (h *heightState) forgetApproval(id chain.ValidatorID) {
	if signer.IsRestartRound(h.claimedRounds[id]) {
		delete(h.claimedRounds, id)
		h.updateRestartClaims()
	}
}

// updateRestartClaims suspends the ordinary rounds for as long as they cannot have a quorum.
func (h *heightState) updateRestartClaims() {
	isInRestartRound := signer.IsRestartRound(h.schedule.round) || h.hasRestartClaims()
	if isInRestartRound != h.guard.isInRestartRound {
		h.guard.isInRestartRound = isInRestartRound
		h.emit(approvalsChanged | progressClaimed)
	}
}

func (h *heightState) hasOtherLeader() bool {
	return h.round.number >= firstLeaderRound && h.round.proposerID != h.self
}

func (h *heightState) proposeForRestart() {
	held, validRound := h.round.voter.findHeldPrevotes(), tendermint.NoRound
	if choice, hasChosen := h.round.voter.ballots[chain.Prevote].choices[h.round.proposerID]; hasChosen && h.hasOtherLeader() {
		held = h.certificates.findHighestPrevotes(func(round tendermint.Round, block chain.Hash) bool {
			return round < h.round.number && block == choice && h.candidates.get(block) != nil
		})
	}
	hash := getCertifiedHash(held)
	if held != nil {
		validRound = tendermint.Round(held.Vote.Round)
	} else {
		b, err := h.buildRestartBlock()
		if h.recordError(err) {
			return
		}
		hash = b.Header.Hash()
		h.addBlock(b)
	}
	h.applyOutputs(h.machine.HandleProposal(h.round.number, hash, validRound, true))
}

// buildRestartBlock returns the block without transactions that moves the chain to the current format.
func (s scope) buildRestartBlock() (*block, error) {
	change := chain.RosterChange{Epoch: s.roster.Epoch, RestartHeight: s.height, Format: chain.CurrentFormat}
	if s.roster.Format == chain.Format1 || s.parameters.Validate() != nil {
		change.Parameters = s.parameters.FitToBlockInterval()
	}
	execution := s.state.Execute(s.height, nil, s.parameters.MaxBlockBytes)
	b, err := s.buildBlock(execution, chain.Actions{Change: &chain.CertifiedChange{Change: change}}, 0, chain.RestartRound)
	if err != nil {
		return nil, fmt.Errorf("build restart block %d: %w", s.height, err)
	}
	b.Header.Slot = s.proof.Header.Slot
	return b, nil
}
