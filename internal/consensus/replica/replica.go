// Package replica runs one validator's share of consensus: hand-offs, block
// dissemination, voting, storage and catch-up.
//
//	Submit -> hand-off -> builders -> shards -> relays -> proposal -> execute -> prevote -> precommit -> commit
//
// A Replica only routes messages and connects parts, each of which owns its state and deadlines:
//
//	process  chainStore, guard, actionPool, streamHistory, peerTable, outbox, clock
//	height   heightState: schedule, certificateSet, candidateSet, gossip
//	round    roundState: voter, handoffSender, builder, shardRelay, streamExecutor, proposer and its planner
//
// A part never calls its owner. It returns a result, or emits an event that makes the tasks of Replica.listTasks run.
// A Replica is deterministic. It has no goroutine or clock, and it takes its randomness from Config.Seed.
// docs/protocol/consensus.md specifies the protocol and its assumptions.
package replica

import (
	"maps"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// Replica is one validator. Only Blocks, ReadBlock, ReadRecord and ReadTransition are
// safe for concurrent use. Every now parameter is the local monotonic time. After a
// method returns an error the Replica sends nothing more and must be closed.
type Replica struct {
	*environment
	components
	sync      *blocksync.Client
	current   *heightState
	scheduler scheduler
	stages    StageTimes
	// finishedRepairs is that of the round in which this validator last committed a block, or nil.
	finishedRepairs *repairServer
	// storedBlock is the block of the current height if the log already holds it, as it can after a corrupt one.
	storedBlock *blocksync.Block
	// nextSuccessorPoll is when to ask the members of a later roster for their Status.
	nextSuccessorPoll time.Time
	nextFileScrub     time.Time
}

// components are the parts that outlive a height.
type components struct {
	store   *chainStore
	guard   *guard
	server  *blocksync.Server
	mempool *mempool.Mempool
	actions *actionPool
	streams *streamHistory
}

// listTasks returns everything that a replica does on its own, in the order in which pending tasks run.
func (r *Replica) listTasks() []task {
	const roundChanges = roundEntered | scheduleChanged | permissionChanged
	return []task{
		{r.dispatchLocalMessages, messageQueued},
		{r.followLaterRoster, roundEntered | downloadConsumed | linksChanged},
		{r.commitDecidedBlock, certificateAdded | blockAdded},
		{r.commitStoredBlock, roundEntered},
		{r.updateGuard, roundEntered | peerStateReceived | certificateAdded | approvalsChanged},
		{func() { r.current.joinRestart() }, roundChanges | messageReceived | suspectsChanged | approvalsChanged},
		{func() { r.current.startRound() }, roundChanges | progressClaimed},
		{func() { r.current.sendHandoff() }, roundChanges | suspectsChanged | planChanged},
		{func() { r.current.buildRanges() }, roundChanges | planChanged | contributionReceived},
		{func() { r.current.advanceProposer() }, roundChanges | suspectsChanged | contributionReceived | proposalProgressed | stepChanged | certificateAdded | blockAdded},
		{func() { r.current.evaluateProposals() }, roundChanges | proposalProgressed | certificateAdded | blockAdded},
		{func() { r.current.expireTimeouts() }, roundChanges | suspectsChanged | proposalProgressed | progressClaimed | stepChanged | certificateAdded},
		{func() { r.current.advanceRestart() }, roundChanges | peerStateReceived | progressClaimed | stepChanged},
		{func() { r.current.sendVotes() }, roundChanges | stepChanged | blockAdded},
		{func() { r.current.gossip.broadcastStatus(r.current.round) }, roundChanges | votesSent | planChanged},
		{r.downloadBlocks, roundChanges | suspectsChanged | messageReceived | certificateAdded | proposalProgressed | blockAdded | downloadConsumed},
		{r.server.Poll, requestQueued},
		{r.store.continueSnapshot, roundEntered | scheduleChanged},
		{r.store.scrubSnapshot, roundEntered | snapshotWritten},
		{r.scrubSmallFiles, roundEntered},
		{r.guard.saveWitnesses, messageReceived | certificateAdded | roundEntered},
	}
}

// HandleMessage processes a message from an authenticated peer and retains it.
// An invalid message is a counted drop; an error is fatal.
func (r *Replica) HandleMessage(now time.Time, from chain.ValidatorID, message []byte) error {
	if r.err != nil {
		return r.err
	}
	r.setTime(now)
	r.receiveMessage(from, message)
	r.emit(messageReceived)
	return r.scheduler.runTasks(false)
}

// Advance performs what is due at now. Timeouts expire only here, so a caller
// that has fallen behind should first pass in the messages that it has queued.
func (r *Replica) Advance(now time.Time) error {
	r.setTime(now)
	return r.scheduler.runTasks(true)
}

// NextDeadline returns when Advance is next needed, which may be in the past.
// Every other method may change it.
func (r *Replica) NextDeadline() time.Time { return r.clock.deadline }

// SetClockOffset sets network time minus local time.
func (r *Replica) SetClockOffset(offset time.Duration) {
	r.clock.setOffset(offset)
	r.emit(scheduleChanged)
}

// SetHandoffOffset sets the time after the slot boundary by which this exit's mix has drained. The exit hands off
// then, but not before chain.Parameters.HandoffOffset or long after most exits. It applies from the next start of a round.
func (r *Replica) SetHandoffOffset(now time.Time, offset time.Duration) {
	r.setTime(now)
	r.clock.setHandoffOffset(offset)
	r.emit(scheduleChanged)
}

// SetSuspects sets the validators that this one cannot reach.
func (r *Replica) SetSuspects(now time.Time, suspects chain.Bitmap) {
	r.setTime(now)
	r.peers.setSuspects(suspects)
}

// Submit queues transactions for the next hand-off and copies them. An element may hold several transactions.
func (r *Replica) Submit(now time.Time, transactions [][]byte) {
	r.setTime(now)
	r.mempool.Submit(r.current.getMempoolContext(), transactions)
}

// SubmitActions offers mix key announcements, evidence, motions and a roster change that a quorum has signed to each proposer
// until a block holds them or they are obsolete. Later motions or changes replace earlier ones. Reports come from SetSuspects and are ignored.
func (r *Replica) SubmitActions(now time.Time, actions chain.Actions) {
	r.setTime(now)
	r.actions.addActions(r.store.directory, actions)
}

// GetStatus returns the replica's progress and counters.
func (r *Replica) GetStatus() Status {
	tip, round, voters := r.store.tip, r.current.round, r.guard.listVoters()
	equivocators := r.actions.listEquivocators(tip.directory)
	return Status{
		Height: tip.proof.Header.Height, Round: int32(round.number),
		CaughtUp: r.guard.isCaughtUp(), Abstaining: !r.guard.maySign(), Disk: r.guard.signer.GetDiskState().String(),
		DiskIsCopy: r.guard.signer.IsUnconfirmedCopy(), Forked: r.guard.isForked(),
		LacksIntactThird: r.guard.signer.LacksIntactThird(), SigningHeight: r.guard.signer.GetRecord().Height,
		Resumption: r.guard.signer.GetResumption(r.clock.now),
		Voters:     voters, VotingStake: tip.roster.SumStake(voters), VotingClaimants: r.peers.listVoters(),
		RestartApprovers: r.current.listEntered(chain.RestartRound + 1),
		Member:           tip.self != noValidator, ID: tip.self, NextProposer: round.proposerID,
		SignedStake: tip.roster.SumStake(tip.proof.Certificate.Signers), TotalStake: tip.roster.TotalStake(),
		Backfilling: r.sync.IsBackfilling(), PoolSize: r.mempool.Len(), EvidenceCount: equivocators.Count(), Equivocators: equivocators,
		Drops: maps.Clone(r.drops), Events: maps.Clone(r.slowPaths), Stages: r.stages,
	}
}

// Blocks returns the block log.
func (r *Replica) Blocks() *store.BlockLog { return r.store.blocks }

// ReadBlock implements ledgerstate.BlockSource. Unlike Blocks it includes the block of the latest OnCommit call, and it
// has a corrupt record fetched again.
func (r *Replica) ReadBlock(height uint64) (body, results []byte, err error) {
	record, err := r.ReadRecord(height)
	return record.Body, record.Results, err
}

// ReadRecord is like ReadBlock, and returns the whole record, which the caller must not modify.
func (r *Replica) ReadRecord(height uint64) (store.Record, error) { return r.store.readRecord(height) }

// ReadTransition returns the encoded chain.Transition that leaves roster epoch, or an error that matches
// store.ErrNotFound. The caller must not modify the result.
func (r *Replica) ReadTransition(epoch uint32) ([]byte, error) {
	return r.store.rosters.ReadTransition(uint64(epoch))
}

func (r *Replica) setTime(now time.Time) {
	slowdown := r.clock.getSlowdown()
	if r.clock.setTime(now); r.clock.getSlowdown() < slowdown {
		r.emit(scheduleChanged)
	}
}

func (r *Replica) receiveMessage(from chain.ValidatorID, data []byte) {
	if from >= chain.MaxValidators || from == r.store.self {
		r.countDrop("unknown sender")
		return
	}
	if r.peers.isIgnored(from) {
		r.countDrop("ignored sender")
		r.guard.extractWitness(from, data)
		return
	}
	message, err := protocol.Decode(data)
	if err != nil {
		r.countDrop("malformed message")
		return
	}
	r.peers.recordContact(from)
	if vote, isVote := message.(*protocol.Vote); isVote {
		r.guard.witnessVote(from, vote)
	}
	if positioned, isPositioned := message.(protocol.RoundMessage); isPositioned && message.GetKind() != protocol.KindStatus {
		height := positioned.GetPosition().Height
		if r.sync.RaisePeerHeight(from, max(height, 1)-1); height > r.current.height {
			r.emit(peerStateReceived)
		}
		// The ID of a successor may be another member's at the next height.
		if height == r.current.height+1 && !r.guard.links.Successors.Has(from) {
			if !r.current.buffered.addMessage(r.current.scope, from, message, len(data)) {
				r.countDrop("next-height buffer full")
			}
			return
		}
	}
	r.dispatchMessage(from, message)
}

func (r *Replica) dispatchLocalMessages() {
	for next, found := r.outbox.takeLocal(); found; next, found = r.outbox.takeLocal() {
		if next.from == r.store.self || !r.peers.isIgnored(next.from) {
			r.dispatchMessage(next.from, next.message)
		}
	}
}

func (r *Replica) dispatchMessage(from chain.ValidatorID, message protocol.Message) {
	h, isMember := r.current, r.current.roster.Has(from)
	switch message := message.(type) {
	case *protocol.Status:
		r.sync.SetPeerHeight(from, max(message.Height, 1)-1)
		r.sync.SetPeerOffer(from, message.Snapshot)
		r.peers.setVoting(from, message.Voting && !signer.IsRestartRound(message.Round))
		if r.emit(peerStateReceived); isMember {
			r.guard.recordResumedClaim(from, message.Resumed)
			h.handleStatus(from, message)
		}
	case *protocol.Probe:
		if isMember {
			r.peers.setProcessNonce(from, message.Nonce)
		}
		if r.guard.answerProbe(from, message) {
			h.gossip.sendReply(from, 0, h.round)
		}
	case *protocol.ProbeReply:
		if isMember {
			r.sync.RaisePeerHeight(from, message.Height)
			r.guard.handleProbeReply(from, message)
		}
	case *protocol.ChunkRequest:
		if isMember {
			r.server.HandleRequest(from, message)
			r.emit(requestQueued)
		} else {
			r.countDrop("unknown sender")
		}
	case *protocol.ForkEvidence:
		r.guard.handleForkEvidence(from, message)
	case *protocol.Chunk:
		r.sync.HandleChunk(from, message)
	case protocol.RoundMessage:
		// Messages of a finished height are routine: a quorum does not wait for the rest.
		if height := message.GetPosition().Height; height > h.height {
			r.countDrop("future height")
		} else if height == h.height && isMember {
			h.handleMessage(from, message)
		} else if request, isRequest := message.(*protocol.ShardRequest); isRequest && isMember {
			r.finishedRepairs.handleRequest(from, request)
		}
	}
}

func (r *Replica) updateGuard() {
	r.guard.update()
	r.current.renewApproval()
	r.guard.sendProbe()
	r.guard.repeatForkEvidence()
	r.guard.announceVoting(r.current.round.position, r.store.snapshots.GetOffer())
}

// scrubSmallFiles repairs from memory the files that are otherwise read only at a start, and rarely written.
func (r *Replica) scrubSmallFiles() {
	if !r.clock.hasReached(r.nextFileScrub) {
		return
	}
	r.nextFileScrub = r.clock.now.Add(snapshotScrubInterval)
	r.clock.wakeAt(r.nextFileScrub)
	for _, scrub := range [...]func() (bool, error){r.store.rosters.Scrub, r.actions.evidence.Scrub, r.guard.witnesses.Scrub} {
		if wasDamaged, err := scrub(); r.recordError(err) {
			return
		} else if wasDamaged {
			r.countSlowPath("file repaired")
			r.logger.Warn("rewrote a damaged file of transitions, evidence or witnesses")
		}
	}
}

// commitDecidedBlock is line 49 of the algorithm.
func (r *Replica) commitDecidedBlock() {
	if b, certificate := r.current.getDecidedBlock(); b != nil {
		r.stages = r.current.schedule.finishStages(b, certificate)
		round := r.current.round
		r.finishedRepairs = round.getRepairServer()
		r.streams.recordBlock(len(b.Execution.Body), r.current.parameters.HandoffOffset+round.handoffDelay,
			round.getHandoffTime().Sub(round.schedule.getSlotStart()), r.stages.PrevoteQuorum)
		r.commitBlock(b, certificate, false)
		r.store.scrubBlock()
	}
}

// commitStoredBlock uses the local copy of a block, since no peer may have one.
func (r *Replica) commitStoredBlock() {
	if r.storedBlock != nil && r.clock.startComputation() {
		syncHost{r}.InstallBlock(r.storedBlock)
	}
}

func (r *Replica) commitBlock(b *block, certificate chain.Certificate, isDownloaded bool) {
	if r.store.commitBlock(b, certificate, r.storedBlock != nil); r.err == nil {
		r.followTip(isDownloaded)
	}
}

// followTip moves on from a new last block, which is durable.
func (r *Replica) followTip(isJoinedLate bool) {
	r.distributeTip()
	r.mempool.Prune(r.store.state)
	r.enterHeight(isJoinedLate)
	r.current.candidates.removeOlderLogs()
}

// distributeTip passes the last block to the parts that keep it.
func (r *Replica) distributeTip() {
	tip := r.store.tip
	for id := range r.peers.setRoster(tip.roster, tip.self, r.current != nil).All() {
		r.sync.ForgetPeer(id)
	}
	r.server.SetRoster(tip.roster)
	r.sync.SetTip(tip.proof.Header.Height, tip.roster, tip.self)
	r.updateLinks()
	r.guard.setTip(tip)
}

func (r *Replica) enterHeight(isJoinedLate bool) {
	if previous := r.current; previous != nil {
		r.recordError(previous.candidates.closeLog())
		r.outbox.queueLocal(previous.buffered.envelopes...)
	}
	r.current = startHeight(r.store.scope, r.components, isJoinedLate)
	r.store.snapshotScrubAt = r.clock.now.Add(snapshotScrubInterval)
	var err error
	r.storedBlock, err = r.store.readNextBlock()
	r.recordError(err)
}
