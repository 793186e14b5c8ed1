// Package replica runs one validator's share of consensus: hand-offs, block
// dissemination, voting, storage and catch-up.
//
//	Submit -> hand-off -> proposer -> stripes -> relays -> execute -> prevote -> precommit -> commit
//
// A Replica is deterministic. It has no goroutine or clock, and it takes its
// randomness from Config.Seed. Each entry point records its input and then runs
// the poll functions, which compare the state with what should happen next.
// docs/protocol/consensus.md specifies the protocol and its assumptions.
package replica

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// Replica is one validator. Only Blocks, ReadBlock and ReadTransition are safe
// for concurrent use. Every now parameter is the local monotonic time. After a
// method returns an error the Replica sends nothing more and must be closed.
type Replica struct {
	config     Config
	chainID    chain.Hash
	parameters *chain.Parameters
	logger     *slog.Logger
	random     *rand.Rand
	err        error

	clock

	// The committed state.
	proof     chain.BlockProof
	extension chain.HeaderExtension
	directory *chain.Directory
	state     *ledgerstate.State
	self      chain.ValidatorID // noValidator if the signing key is not in the roster

	blocks    *store.BlockLog
	evidence  *store.KeyedLog
	rosters   *blocksync.RosterHistory
	snapshots *blocksync.Snapshots
	signer    *signer.Signer
	approver  *restart.Approver
	sync      *blocksync.Client
	server    *blocksync.Server

	// latestRecord covers the time between OnCommit and the append to blocks.
	latestRecord atomic.Pointer[store.Record]
	// corruptHeight passes a damaged record from ReadBlock's caller to backfill.
	corruptHeight atomic.Uint64

	current  *heightState
	peers    chain.ValidatorTable[peer]
	guard    guardSchedule
	mempool  *mempool.Mempool
	actions  mempool.PendingActions
	suspects *chain.Bitmap // nil before SetSuspects
	// fullRedundancyUntil is the last height at which this validator, as proposer, sends the most spare shards.
	fullRedundancyUntil uint64
	// proofsUntil is the last height at which this validator asks for shards with Merkle paths.
	proofsUntil   uint64
	handoffOffset time.Duration
	// inbox holds messages to self and buffered messages whose height has started.
	inbox []envelope

	drops, events map[string]uint64
	stages        StageTimes
}

type envelope struct {
	from    chain.ValidatorID
	message protocol.Message
}

// noValidator is the ID of a replica that is not a member.
const noValidator chain.ValidatorID = chain.MaxValidators

// HandleMessage processes a message from an authenticated peer and retains it.
// An invalid message is a counted drop; an error is fatal.
func (r *Replica) HandleMessage(now time.Time, from chain.ValidatorID, message []byte) error {
	if r.err != nil {
		return r.err
	}
	r.setTime(now)
	r.receiveMessage(from, message)
	return r.runPolls()
}

// Advance performs what is due at now. Timeouts expire only here, so a caller
// that has fallen behind should first pass in the messages that it has queued.
func (r *Replica) Advance(now time.Time) error {
	r.setTime(now)
	r.advancing = true
	err := r.runPolls()
	r.advancing = false
	return err
}

// NextDeadline returns when Advance is next needed, which may be in the past.
// Every other method may change it.
func (r *Replica) NextDeadline() time.Time { return r.deadline }

// SetClockOffset sets network time minus local time.
func (r *Replica) SetClockOffset(offset time.Duration) {
	r.setOffset(offset)
}

// SetHandoffOffset sets the time after the slot boundary by which this exit's mix has drained. The exit hands off
// then, but not before chain.Parameters.HandoffOffset. It may be called at any time, and lasts until the next call.
func (r *Replica) SetHandoffOffset(now time.Time, offset time.Duration) {
	r.setTime(now)
	r.handoffOffset = offset
	r.wakeAt(r.now)
}

// SetSuspects sets the validators that this one cannot reach.
func (r *Replica) SetSuspects(now time.Time, suspects chain.Bitmap) {
	r.setTime(now)
	r.suspects = &suspects
	r.wakeAt(r.now)
}

// GetStatus returns the replica's progress and counters.
func (r *Replica) GetStatus() Status {
	voters := r.listVoters()
	return Status{
		Height: r.proof.Header.Height, Round: int32(r.current.round.number),
		CaughtUp: r.isCaughtUp(), Abstaining: !r.maySign(), Disk: r.signer.GetDiskState().String(),
		Voters: voters, VotingStake: r.getRoster().SumStake(voters),
		Member: r.self != noValidator, ID: r.self, NextProposer: r.current.round.proposer,
		SignedStake: r.getRoster().SumStake(r.proof.Certificate.Signers), TotalStake: r.getRoster().TotalStake(),
		Backfilling: r.sync.IsBackfilling(), PoolSize: r.mempool.Len(), EvidenceCount: len(r.evidence.ListKeys()),
		Drops: maps.Clone(r.drops), Events: maps.Clone(r.events), Stages: r.stages,
	}
}

// Blocks returns the block log.
func (r *Replica) Blocks() *store.BlockLog { return r.blocks }

func (r *Replica) getRoster() *chain.Roster { return r.directory.Roster }

func (r *Replica) receiveMessage(from chain.ValidatorID, data []byte) {
	if from >= chain.MaxValidators || from == r.self {
		r.countDrop("unknown sender")
		return
	}
	sender := r.peers.Get(from)
	if r.now.Before(sender.ignoredUntil) {
		r.countDrop("ignored sender")
		r.extractWitnesses(sender, data)
		return
	}
	message, err := protocol.Decode(data)
	if err != nil {
		r.countDrop("malformed message")
		return
	}
	sender.lastHeard = r.now
	if vote, isVote := message.(*protocol.Vote); isVote {
		r.witnessVote(from, vote)
	}
	if _, isStatus := message.(*protocol.Status); !isStatus {
		if positioned, isPositioned := message.(protocol.RoundMessage); isPositioned {
			height := positioned.GetPosition().Height
			r.sync.RaisePeerHeight(from, max(height, 1)-1)
			if height == r.current.height+1 {
				r.bufferMessage(from, message, len(data))
				return
			}
		}
	}
	r.dispatchMessage(from, message)
}

// getPeerBufferSize returns more than one peer's share of the shards of a full block.
func (r *Replica) getPeerBufferSize() int {
	return 1<<20 + 2*r.parameters.MaxBlockBytes/len(r.getRoster().Members)
}

// bufferMessage keeps a message of the next height, which its sender reached first.
func (r *Replica) bufferMessage(from chain.ValidatorID, message protocol.Message, size int) {
	const perMessageOverhead = 512
	h := r.current
	if h.bufferedBytes[from] += size + perMessageOverhead; h.bufferedBytes[from] > r.getPeerBufferSize() {
		r.countDrop("next-height buffer full")
		return
	}
	h.buffered = append(h.buffered, envelope{from, message})
}

func (r *Replica) dispatchMessage(from chain.ValidatorID, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Status:
		r.handleStatus(from, message)
	case *protocol.Probe:
		r.handleProbe(from, message)
	case *protocol.ProbeReply:
		r.handleProbeReply(from, message)
	case *protocol.ChunkRequest:
		if r.getRoster().Has(from) {
			r.server.HandleRequest(from, message)
		} else {
			r.countDrop("unknown sender")
		}
	case *protocol.Chunk:
		r.sync.HandleChunk(from, message)
	case protocol.RoundMessage:
		// Messages of a finished height are routine: a quorum does not wait for the rest.
		if height := message.GetPosition().Height; height > r.current.height {
			r.countDrop("future height")
		} else if height == r.current.height && r.getRoster().Has(from) {
			r.dispatchRoundMessage(from, message)
		}
	}
}

func (r *Replica) dispatchRoundMessage(from chain.ValidatorID, message protocol.RoundMessage) {
	switch message := message.(type) {
	case *protocol.Vote:
		r.handleVote(from, message)
		return
	case *protocol.Certificate:
		r.handleCertificate(from, message)
		return
	}
	round := r.getRound(message.GetPosition().Round)
	if round == nil {
		r.countDrop("distant round")
		return
	}
	switch message := message.(type) {
	case *protocol.Heartbeat:
		if from == round.proposer {
			round.lastActivity, round.isDeclined = r.now, round.isDeclined || message.Decline
			round.proposerBitsPerSecond = message.UplinkBitsPerSecond
		}
	case *protocol.Proposal:
		r.handleProposal(from, round, message)
	case *protocol.Shard:
		r.handleShard(from, round, message)
	case *protocol.ShardRequest:
		r.handleShardRequest(from, round, message)
	default:
		r.dispatchProposerMessage(from, round, message)
	}
}

// runPolls repeats the poll functions until none of them has more to do.
func (r *Replica) runPolls() error {
	polls := [...]func(){
		r.pollCommit, r.pollRestart, r.pollGuard, r.pollRound, r.pollHandoff, r.pollProposer, r.pollStreams,
		r.pollTimeouts, r.pollVotes, r.pollStatus, r.pollSync, r.server.Poll,
	}
	for r.changed = true; r.changed && r.err == nil; {
		r.changed = false
		r.resetDeadline()
		for r.err == nil && len(r.inbox) > 0 {
			next := r.inbox[0]
			r.inbox[0], r.inbox = envelope{}, r.inbox[1:]
			if next.from == r.self || !r.now.Before(r.peers.Get(next.from).ignoredUntil) {
				r.dispatchMessage(next.from, next.message)
			}
		}
		for _, poll := range polls {
			if r.err == nil {
				poll()
			}
		}
	}
	return r.err
}

// recordError makes a non-nil err fatal and reports whether the replica has failed.
func (r *Replica) recordError(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return r.err != nil
}

func (r *Replica) countDrop(reason string) { r.drops[reason]++ }
func (r *Replica) countEvent(name string)  { r.events[name]++ }

func (r *Replica) sendMessage(to chain.ValidatorID, priority Priority, message protocol.Message) {
	if to == r.self {
		r.inbox, r.changed = append(r.inbox, envelope{to, message}), true
	} else if r.err == nil {
		r.config.Network.Send(to, priority, true, protocol.Encode(message))
	}
}

// broadcastMessage sends message to recipients other than self. The order starts
// at a random ID, so that no validator is always the last to receive.
func (r *Replica) broadcastMessage(recipients chain.Bitmap, priority Priority, reliable bool, message protocol.Message) {
	if r.err != nil {
		return
	}
	data, count := protocol.Encode(message), len(r.getRoster().Members)
	first := r.random.IntN(count)
	for step := range count {
		if id := chain.ValidatorID((first + step) % count); id != r.self && recipients.Has(id) {
			r.config.Network.Send(id, priority, reliable, data)
		}
	}
}
