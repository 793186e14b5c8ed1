package replica

import (
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// downloadDelay lets messages that are in flight arrive before a block of the current height is downloaded.
	downloadDelay = 200 * time.Millisecond
	// stalledStreamDelay replaces it while stripes may still give the block.
	stalledStreamDelay = 1200 * time.Millisecond
	// Shards that keep arriving may take slowStreamFactor times the upload time more. The links or the cores are then
	// overloaded, and a download would add the whole block to their load.
	slowStreamFactor = 10
)

// SetBackfillFilter restricts the fetching of old blocks to the block log segments that needsSegment accepts.
func (r *Replica) SetBackfillFilter(needsSegment func(start uint64) bool) {
	r.sync.SetBackfillFilter(needsSegment)
}

// SetProofArchive supplies the encoded proofs of the blocks that have left the block log. readProof returns nil for others.
func (r *Replica) SetProofArchive(readProof func(height uint64) []byte) {
	r.server.ReadArchivedProof = readProof
}

// RequestBackfill has the block of height fetched if it is corrupt, and the missing blocks from height on. It is safe
// for concurrent use.
func (r *Replica) RequestBackfill(height uint64) {
	_, _ = r.store.readRecord(height) // It reports corruption.
	for {
		pending := r.store.backfillHeight.Load()
		if pending > 0 && pending <= height || r.store.backfillHeight.CompareAndSwap(pending, height) {
			return
		}
	}
}

func (r *Replica) downloadBlocks() {
	if height := r.store.backfillHeight.Swap(0); height > 0 {
		r.sync.RepeatBackfill(height)
	}
	if height := r.store.corruptHeight.Swap(0); height > 0 && r.sync.ReportCorruptBlock(height) {
		r.logger.Warn("stored block is corrupt; fetching it from peers", "height", height)
		if height > r.store.snapshots.GetOffer().Height {
			r.store.writeSnapshot() // Neither a restart nor a peer could replay this disk up to the state in memory.
		}
	}
	if hasConsumed, err := r.sync.Poll(r.guard.isCaughtUp()); !r.recordError(err) && hasConsumed {
		r.clock.startComputation() // It has already run, and must be the only one of this call.
		r.emit(downloadConsumed)
	}
}

// syncEnvironment implements blocksync.Environment.
type syncEnvironment struct{ *environment }

func (e syncEnvironment) GetTime() time.Time                { return e.clock.now }
func (e syncEnvironment) HasReached(instant time.Time) bool { return e.clock.hasReached(instant) }
func (e syncEnvironment) IsDue(deadline time.Time) bool     { return e.clock.isDue(deadline) }
func (e syncEnvironment) WakeAt(deadline time.Time)         { e.clock.wakeAt(deadline) }
func (e syncEnvironment) CountEvent(name string)            { e.countSlowPath(name) }
func (e syncEnvironment) CountDrop(reason string)           { e.countDrop(reason) }

func (e syncEnvironment) RemoveSuspects(set chain.Bitmap) chain.Bitmap {
	return e.peers.removeSuspects(set)
}

func (e syncEnvironment) Send(to chain.ValidatorID, message protocol.Message) {
	priority := PriorityVote
	if chunk, isChunk := message.(*protocol.Chunk); isChunk {
		if priority = PrioritySync; chunk.Size == 0 || chunk.Object.Kind == protocol.ObjectCandidate {
			priority = PriorityRest
		}
	}
	e.outbox.send(to, priority, message)
}

// syncHost implements blocksync.Host. It is the Replica's own adapter, since an installed block replaces the height.
type syncHost struct{ r *Replica }

func (s syncHost) GetLastProof() chain.BlockProof { return s.r.store.proof }

func (s syncHost) IsDecided() bool { return s.r.current.certificates.decision != nil }

func (s syncHost) FindNeededCertificate() (*protocol.Certificate, time.Time) {
	return s.r.current.findNeededCertificate(), s.r.current.certificates.certifiedAt
}

func (s syncHost) ListAlternativeBlocks() []chain.Hash { return s.r.current.listAlternativeBlocks() }

func (s syncHost) IsDownloadDue(neededAt time.Time) bool {
	c, round := s.r.clock, s.r.current.round
	if round.shards != nil && !round.isEvaluated {
		neededAt = gridtimer.Latest(neededAt, round.servedAt)
		delay := stalledStreamDelay + c.getSlowdown()/2
		limit := 3*delay + min(slowStreamFactor*round.uploadTime, proposeTimeout)
		return c.isDue(gridtimer.Latest(neededAt, round.lastActivity).Add(delay)) || c.isDue(neededAt.Add(limit))
	}
	return c.isDue(neededAt.Add(downloadDelay))
}

func (s syncHost) ListCertifiers(id protocol.ObjectID) chain.Bitmap {
	return s.r.current.certificates.listCertifiers(id)
}

// executeBlock returns nil after a fatal error.
func (s syncHost) executeBlock(downloaded *blocksync.Block) *block {
	h := s.r.current
	if b := h.candidates.get(downloaded.Proof.Header.Hash()); b != nil {
		return b
	}
	b, err := h.replayRecord(downloaded, h.state.Replay)
	h.recordError(err)
	return b
}

func (s syncHost) InstallCandidate(downloaded *blocksync.Block) {
	// The certificate makes a candidate of another chain into evidence.
	downloaded.Proof.Certificate = chain.Certificate{}
	if decision := s.r.current.certificates.decision; getCertifiedHash(decision) == downloaded.Proof.Header.Hash() {
		downloaded.Proof.Certificate = chain.Certificate{Round: decision.Vote.Round, Signers: decision.Signers, Signature: decision.Signature}
	}
	if b := s.executeBlock(downloaded); b != nil {
		s.r.current.addBlock(b)
	}
}

func (s syncHost) InstallBlock(downloaded *blocksync.Block) {
	if b := s.executeBlock(downloaded); b != nil {
		s.r.commitBlock(b, downloaded.Proof.Certificate, true)
	}
}

func (s syncHost) GetResumedEpoch() uint32 { return s.r.guard.resumedEpoch }

func (s syncHost) PreserveState() { s.r.store.preserveState() }

func (s syncHost) InstallSnapshot(proof chain.BlockProof, content *wire.Reader, isAuthenticated bool) error {
	r := s.r
	if r.err != nil {
		return r.err
	}
	if b := r.current.candidates.get(proof.Header.Hash()); b != nil {
		// Installing the snapshot would delete the candidate, which may be the last honest copy of the block.
		r.commitBlock(b, proof.Certificate, true)
		return nil
	}
	maxMemoryBytes := int64(math.MaxInt64)
	if !isAuthenticated && r.config.GetAvailableMemory != nil {
		maxMemoryBytes = r.config.GetAvailableMemory()
	}
	if err := r.store.adoptSnapshot(proof, content, maxMemoryBytes); err != nil {
		r.logger.Warn("a downloaded snapshot is refused", "height", proof.Header.Height, "error", err)
		r.countSlowPath("false snapshot decoded")
		return err
	}
	r.store.writeSnapshot()
	r.countSlowPath("snapshot installed")
	r.logger.Info("installed a snapshot", "height", proof.Header.Height)
	r.store.publishCommit()
	r.followTip(true)
	return nil
}

// findRecord returns the block or candidate id if this validator holds it intact.
func (s syncHost) findRecord(id protocol.ObjectID) (store.Record, bool) {
	if b := s.r.current.candidates.get(id.Hash); b != nil {
		return b.BuildRecord(chain.Certificate{}), true
	}
	if id.Number >= s.r.current.height {
		return store.Record{}, false
	}
	record, err := s.r.ReadRecord(id.Number)
	return record, err == nil
}
