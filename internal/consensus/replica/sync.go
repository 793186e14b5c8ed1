package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// downloadDelay lets messages that are in flight arrive before a block of the current height is downloaded.
	downloadDelay = 200 * time.Millisecond
	// stalledStreamDelay replaces it while stripes may still give the block.
	stalledStreamDelay = 1200 * time.Millisecond
)

// ReadTransition returns the encoded chain.Transition that leaves roster epoch, or an error that matches
// store.ErrNotFound. It is safe for concurrent use. The caller must not modify the result.
func (r *Replica) ReadTransition(epoch uint32) ([]byte, error) {
	return r.rosters.ReadTransition(uint64(epoch))
}

func (r *Replica) pollSync() {
	if height := r.corruptHeight.Swap(0); height > 0 && r.sync.ReportCorruptBlock(height) {
		r.logger.Warn("stored block is corrupt; fetching it from peers", "height", height)
		if height > r.snapshots.GetOffer().Height {
			r.writeSnapshot() // Neither a restart nor a peer could replay this disk up to the state in memory.
		}
	}
	hasConsumed, err := r.sync.Poll(r.isCaughtUp())
	if !r.recordError(err) && hasConsumed {
		r.advancing, r.changed = false, true
	}
}

// findNeededCertificate returns the most urgent certificate of the current height whose block is not held.
func (r *Replica) findNeededCertificate() *protocol.Certificate {
	h := r.current
	candidates := [...]*protocol.Certificate{h.decision, nil, h.validCertificate}
	if proposal := h.round.proposal; proposal != nil && proposal.Certificate != nil {
		candidates[1] = h.certificates[certificateKey{tendermint.Round(proposal.Certificate.Vote.Round), chain.Prevote}]
	}
	for _, certificate := range candidates {
		if certificate != nil && certificate.Vote.Block != (chain.Hash{}) && h.blocks[certificate.Vote.Block] == nil {
			return certificate
		}
	}
	return nil
}

// syncHost implements blocksync.Environment and blocksync.Host.
type syncHost struct{ r *Replica }

func (s syncHost) GetTime() time.Time                           { return s.r.now }
func (s syncHost) HasReached(instant time.Time) bool            { return s.r.hasReached(instant) }
func (s syncHost) IsDue(deadline time.Time) bool                { return s.r.isDue(deadline) }
func (s syncHost) WakeAt(deadline time.Time)                    { s.r.wakeAt(deadline) }
func (s syncHost) RemoveSuspects(set chain.Bitmap) chain.Bitmap { return s.r.removeSuspects(set) }
func (s syncHost) CountEvent(name string)                       { s.r.countEvent(name) }
func (s syncHost) CountDrop(reason string)                      { s.r.countDrop(reason) }
func (s syncHost) IsDecided() bool                              { return s.r.current.decision != nil }

func (s syncHost) Send(to chain.ValidatorID, message protocol.Message) {
	priority := PriorityVote
	if chunk, isChunk := message.(*protocol.Chunk); isChunk {
		if priority = PrioritySync; chunk.Size == 0 || chunk.Object.Kind == protocol.ObjectCandidate {
			priority = PriorityBulk
		}
	}
	s.r.sendMessage(to, priority, message)
}

func (s syncHost) FindNeededCertificate() (*protocol.Certificate, time.Time) {
	return s.r.findNeededCertificate(), s.r.current.certifiedAt
}

func (s syncHost) IsDownloadDue(neededAt time.Time) bool {
	r, round := s.r, s.r.current.round
	if round.stream.receiver.HasStarted() && !round.isEvaluated {
		delay := stalledStreamDelay + r.getSlowdown()/2
		return r.isDue(gridtimer.Latest(neededAt, round.lastActivity).Add(delay)) || r.isDue(neededAt.Add(3*delay))
	}
	return r.isDue(neededAt.Add(downloadDelay))
}

func (s syncHost) ListCertifiers(id protocol.ObjectID) (holders chain.Bitmap) {
	h := s.r.current
	for _, certificate := range h.certificates {
		if id.Kind == protocol.ObjectCandidate && certificate.Vote.Block == id.Hash || id.Kind == protocol.ObjectBlock && certificate == h.decision {
			holders = holders.Union(certificate.Signers)
		}
	}
	return holders
}

// executeBlock returns nil after a fatal error.
func (s syncHost) executeBlock(downloaded *blocksync.Block) *block {
	if b := s.r.current.blocks[downloaded.Proof.Header.Hash()]; b != nil {
		return b
	}
	b, err := s.r.replayRecord(downloaded, s.r.state.Replay)
	s.r.recordError(err)
	return b
}

func (s syncHost) InstallCandidate(downloaded *blocksync.Block) {
	if b := s.executeBlock(downloaded); b != nil {
		s.r.addBlock(b)
	}
}

func (s syncHost) InstallBlock(downloaded *blocksync.Block) {
	if b := s.executeBlock(downloaded); b != nil {
		s.r.commitBlock(b, downloaded.Proof.Certificate, true)
	}
}

func (s syncHost) InstallSnapshot(proof chain.BlockProof, content []byte) error {
	r := s.r
	if err := r.adoptSnapshot(proof, content); err != nil {
		return err
	}
	r.recordError(r.snapshots.Write(proof, content))
	r.countEvent("snapshot installed")
	r.logger.Info("installed a snapshot", "height", proof.Header.Height)
	r.publishCommit()
	r.mempool.Prune(r.state)
	r.enterHeight(true)
	r.removeCandidateLogs()
	return nil
}

// findRecord returns the block or candidate id if this validator holds it intact.
func (s syncHost) findRecord(id protocol.ObjectID) (store.Record, bool) {
	if b := s.r.current.blocks[id.Hash]; b != nil {
		return b.BuildRecord(chain.Certificate{}), true
	}
	if id.Number >= s.r.current.height {
		return store.Record{}, false
	}
	record, err := s.r.ReadRecord(id.Number)
	return record, err == nil
}
