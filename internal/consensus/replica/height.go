package replica

import (
	"maps"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// heightState holds everything about the height after the last block.
//
// The machine runs whether or not the validator may sign. A vote that it casts
// meanwhile is like one that the network delays or loses; pollVotes alone signs.
type heightState struct {
	height    uint64
	enteredAt time.Time
	// isJoinedLate means that a restart or a download led to this height, and that no round has started since.
	isJoinedLate bool
	// isOverdue means that others have voted long before the slot by this validator's clock.
	isOverdue bool

	machine *tendermint.Machine
	tally   *tendermint.Tally
	round   *roundState
	// rounds holds the current round and its two neighbours.
	rounds        map[tendermint.Round]*roundState
	claimedRounds map[chain.ValidatorID]tendermint.Round
	voters        chain.Bitmap // who claims to have voted at this height

	// skippedRoundCount counts the rounds whose proposer was suspected or declined, and failedStreamCount those that sent stripes.
	skippedRoundCount tendermint.Round
	failedStreamCount int

	certificates map[certificateKey]*protocol.Certificate
	// validCertificate is the highest prevote quorum for a block, and decision a precommit quorum for one.
	validCertificate, decision, latestCertificate *protocol.Certificate
	// certifiedAt is when validCertificate or decision last changed.
	certifiedAt time.Time

	blocks       map[chain.Hash]*block // all valid
	candidateLog *store.KeyedLog

	statusTimer timer

	buffered      []envelope
	bufferedBytes map[chain.ValidatorID]int
	stages        StageTimes
	// executionTimer has no duration: it starts when the call that executed the block has returned.
	executionTimer timer
}

type certificateKey struct {
	round    tendermint.Round
	voteType chain.VoteType
}

type roundState struct {
	number     tendermint.Round
	proposer   chain.ValidatorID
	collectors chain.Bitmap

	// startedAt is zero until the round's schedule applies; see pollRound.
	startedAt time.Time
	// lastActivity is when something new last came from the proposer, also through a relay.
	lastActivity time.Time
	// isDeclined means that the proposer has said that it will not propose.
	isDeclined bool
	// timers and ballots are indexed by vote type.
	timers  [chain.Precommit + 1]timer
	ballots [chain.Precommit + 1]ballot
	// ownVotes holds the votes that this validator has signed, prevote first.
	ownVotes []*protocol.Vote

	// proposerBitsPerSecond is the proposer's uplink rate, or 0 before its heartbeat.
	proposerBitsPerSecond int64
	handoff               handoffState

	proposal    *protocol.Proposal
	isEvaluated bool // the machine has been told the verdict on proposal
	stream      stream
	builder     *builder // on the proposer only
}

// enterHeight starts the height after the last block, from the signing state if it is of that height.
func (r *Replica) enterHeight(isJoinedLate bool) {
	previous, members := r.current, r.getRoster().Members
	stakes := make([]uint64, len(members))
	for id := range members {
		stakes[id] = members[id].Stake
	}
	h := &heightState{
		height: r.proof.Header.Height + 1, enteredAt: r.now, isJoinedLate: isJoinedLate,
		tally:         tendermint.NewTally(stakes),
		rounds:        make(map[tendermint.Round]*roundState),
		claimedRounds: make(map[chain.ValidatorID]tendermint.Round),
		certificates:  make(map[certificateKey]*protocol.Certificate),
		blocks:        make(map[chain.Hash]*block),
		bufferedBytes: make(map[chain.ValidatorID]int),
	}
	r.current, r.changed = h, true
	if previous != nil {
		r.closeCandidateLog(previous)
		r.inbox = append(r.inbox, previous.buffered...)
	}
	state, signed := tendermint.NewState(), r.signer.GetRecord()
	if signed.Height == h.height {
		state = signed.State
	}
	// pollProposer is lines 14-19 of the algorithm. It proposes the highest prevote quorum known from any
	// peer, where the machine knows only those that it saw in their own round.
	h.machine = tendermint.NewMachine(state)
	r.applyOutputs(h.machine.Start())
	if signed.Height == h.height {
		r.restoreCandidates()
	} else if parent := signed.ParentCertificate; parent != nil && parent.Vote.Height == h.height {
		r.addCertificate(parent)
	}
}

func (r *Replica) getPosition(round *roundState) protocol.Position {
	return protocol.Position{Height: r.current.height, Round: round.number}
}

// getRound returns the state of round number, or nil if it is not next to the current round.
func (r *Replica) getRound(number tendermint.Round) *roundState {
	h := r.current
	if h.rounds[number] == nil && number >= 0 && number >= h.round.number-1 && number <= h.round.number+1 {
		h.rounds[number] = r.createRound(number)
	}
	return h.rounds[number]
}

func (r *Replica) createRound(number tendermint.Round) *roundState {
	round := &roundState{
		number:     number,
		proposer:   SelectProposer(r.directory, r.current.height, number),
		collectors: SelectCollectors(r.directory, r.current.height, number, r.parameters.CollectorCount),
	}
	if round.proposer == r.self {
		round.builder = r.newBuilder()
	}
	round.stream.receiver = r.newReceiver(round)
	return round
}

func (r *Replica) applyThresholds(thresholds []tendermint.Threshold) {
	for _, threshold := range thresholds {
		r.applyOutputs(r.current.machine.HandleThreshold(threshold))
	}
}

// applyOutputs performs the machine's outputs. pollVotes takes votes from the machine's state, and pollCommit
// acts on the certificate, so those outputs only request another poll.
func (r *Replica) applyOutputs(outputs []tendermint.Output) {
	for _, output := range outputs {
		r.changed = true
		switch {
		case output.Kind == tendermint.OutputStartRound:
			r.enterRound(output.Round)
		case output.Kind == tendermint.OutputScheduleTimeout && output.Step != tendermint.StepPropose:
			r.setTimer(&r.current.round.timers[output.Step], r.extendTimeout(voteTimeout))
		}
	}
}

func (r *Replica) enterRound(number tendermint.Round) {
	h := r.current
	if h.rounds[number] == nil {
		h.rounds[number] = r.createRound(number)
	}
	if previous := h.round; previous != nil && (previous.stream.receiver.HasStarted() || previous.builder != nil && previous.builder.sender != nil) {
		h.failedStreamCount++
	}
	h.round, h.statusTimer = h.rounds[number], timer{}
	h.tally.SetCurrentRound(number)
	maps.DeleteFunc(h.rounds, func(other tendermint.Round, _ *roundState) bool { return other < number-1 })
	locked := chain.Hash(h.machine.GetState().LockedValue)
	maps.DeleteFunc(h.blocks, func(hash chain.Hash, b *block) bool {
		isCertified := h.validCertificate != nil && h.validCertificate.Vote.Block == hash || h.decision != nil
		return hash != locked && !isCertified && !b.isStored && b.addedInRound < number-1
	})
	if number > 0 {
		r.countEvent("round change")
	}
	if number >= firstSynchronizedRound {
		r.setTimer(&h.statusTimer, 0)
	}
}

// recordProgress notes that validator id has reached step of round.
func (r *Replica) recordProgress(id chain.ValidatorID, round tendermint.Round, step tendermint.Step) {
	h := r.current
	h.claimedRounds[id] = max(h.claimedRounds[id], round)
	if round > 0 || step > tendermint.StepPropose {
		h.voters.Set(id)
	}
	r.applyThresholds(h.tally.AddProgress(round, step, int(id)))
}
