package replica

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// pollCommit is line 49 of the algorithm.
func (r *Replica) pollCommit() {
	h := r.current
	if h.decision == nil || h.blocks[h.decision.Vote.Block] == nil {
		return
	}
	b := h.blocks[h.decision.Vote.Block]
	r.stages = h.stages
	r.stages.Height, r.stages.Round = h.height, int32(h.decision.Vote.Round)
	r.stages.TransactionCount, r.stages.Commit = b.Execution.TransactionCount, r.getStageTime()
	if executedAt := h.executionTimer.expiry; !executedAt.IsZero() {
		r.stages.Executed = executedAt.Sub(r.getSlotStart())
	}
	r.commitBlock(b, chain.Certificate{Round: h.decision.Vote.Round, Signers: h.decision.Signers, Signature: h.decision.Signature}, false)
	r.scrubBlock()
}

// commitBlock publishes a certified block before it writes it: the quorum that precommitted holds it durably. The
// write is complete before the next height starts, so no signing state is ever ahead of a lost block.
func (r *Replica) commitBlock(b *block, certificate chain.Certificate, isDownloaded bool) {
	record := b.BuildRecord(certificate)
	r.latestRecord.Store(&record)
	if r.applyBlock(b, certificate); r.err != nil {
		return
	}
	r.publishCommit()
	if err := r.blocks.Append(record); err != nil {
		r.recordError(fmt.Errorf("append block %d: %w", record.Height, err))
		return
	}
	if record.Height%r.parameters.SnapshotBlocks == 0 {
		r.writeSnapshot()
	}
	r.mempool.Prune(r.state)
	r.enterHeight(isDownloaded)
	r.removeCandidateLogs()
}

// applyBlock advances the committed state.
func (r *Replica) applyBlock(b *block, certificate chain.Certificate) {
	proof := chain.BlockProof{Header: b.Header, Certificate: certificate}
	if change := b.Actions.Change; change != nil {
		if r.recordError(r.rosters.AddTransition(chain.Transition{Proof: proof, Change: change.Change})) {
			return
		}
	}
	r.state.Commit(b.Execution)
	r.setCommitted(proof, b.Extension, b.Directory, r.getRoster())
}

// setCommitted adopts a new last block. signingRoster is nil at height 0 and if it is unknown.
func (r *Replica) setCommitted(proof chain.BlockProof, extension chain.HeaderExtension, directory *chain.Directory, signingRoster *chain.Roster) {
	if r.directory == nil || r.directory.Roster.Hash() != directory.Roster.Hash() {
		if r.current != nil { // Nothing has been received during Open.
			r.forgetReplacedPeers(directory.Roster)
		}
		r.self = noValidator
		if id, isMember := directory.Roster.FindVoteKey(r.config.Signer.PublicKey()); isMember {
			r.self = id
		}
	}
	r.proof, r.extension, r.directory, r.parameters = proof, extension, directory, directory.Roster.Parameters
	tip := signer.Tip{Height: proof.Header.Height, SigningRoster: signingRoster, Roster: directory.Roster}
	if tip.Height > 0 {
		tip.Certificate = extractCertificate(proof)
	}
	r.signer.SetTip(tip)
	r.sync.SetTip(tip.Height, directory.Roster, r.self)
	r.state.SetParent(proof.Header, directory.Roster)
}

func (r *Replica) publishCommit() {
	if r.config.OnCommit != nil {
		r.config.OnCommit(Commit{Proof: r.proof, Directory: r.directory, State: r.state})
	}
}

// ReadBlock implements ledgerstate.BlockSource. Unlike Blocks it includes the block of the latest OnCommit call, and it
// has a corrupt record fetched again. It is safe for concurrent use.
func (r *Replica) ReadBlock(height uint64) (body, results []byte, err error) {
	record, err := r.ReadRecord(height)
	return record.Body, record.Results, err
}

// ReadRecord is like ReadBlock, and returns the whole record, which the caller must not modify.
func (r *Replica) ReadRecord(height uint64) (store.Record, error) {
	if latest := r.latestRecord.Load(); latest != nil && latest.Height == height {
		return *latest, nil
	}
	record, err := r.blocks.Read(height)
	if errors.Is(err, store.ErrCorrupt) {
		r.corruptHeight.Store(height)
	}
	return record, err
}

// scrubBlock reads a random block, so that damage is found without waiting for a reader to need the block.
func (r *Replica) scrubBlock() {
	const scrubPeriod = 4
	if height := r.proof.Header.Height; r.err == nil && height > 0 && r.random.IntN(scrubPeriod) == 0 {
		_, _ = r.ReadRecord(1 + r.random.Uint64N(height))
	}
}
