package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// chainStore holds the committed chain: its tip in memory, and its blocks, roster transitions and snapshots on the disk.
type chainStore struct {
	scope
	blocks    *store.BlockLog
	rosters   *blocksync.RosterHistory
	snapshots *blocksync.Snapshots

	// latestRecord covers the time between OnCommit and the append to blocks.
	latestRecord atomic.Pointer[store.Record]
	// corruptHeight passes a damaged record from readRecord's caller to backfill.
	corruptHeight atomic.Uint64
	// backfillHeight passes the lowest argument of RequestBackfill.
	backfillHeight atomic.Uint64
	// snapshotScrubAt is snapshotScrubInterval after the last block or the last scrub.
	snapshotScrubAt time.Time
	// isRebuild marks the store of orderStorage.RebuildState.
	isRebuild bool
}

// loadState loads the newest usable snapshot, or else genesis.
func (s *chainStore) loadState() error {
	genesis := s.config.Genesis
	heights, err := store.ListSnapshots(s.config.FS)
	if err != nil {
		return err
	}
	for _, height := range slices.Backward(heights) {
		err := s.snapshots.Load(height, func(proof chain.BlockProof, content *wire.Reader) error {
			return s.adoptSnapshot(proof, content, math.MaxInt64)
		})
		if err == nil || errors.Is(err, store.ErrUnsupportedVersion) {
			return err
		}
		s.logger.Warn("snapshot is unusable", "height", height, "error", err)
	}
	allocation, err := s.config.LoadAllocation()
	if err != nil {
		return fmt.Errorf("load opening allocation: %w", err)
	}
	state, err := ledgerstate.NewState(genesis, allocation)
	if err == nil {
		state.SetStorage(orderStorage{s})
		s.setTip(&tip{proof: chain.BlockProof{Header: genesis.Header()}, directory: genesis.Directory(), state: state})
	}
	return err
}

// readNextBlock returns the stored block after the tip, or nil if there is no intact one.
func (s *chainStore) readNextBlock() (*blocksync.Block, error) {
	record, err := s.blocks.Read(s.height)
	switch {
	case errors.Is(err, store.ErrCorrupt):
		s.logger.Warn("stored block is corrupt; fetching it from peers", "error", err)
		return nil, nil
	case errors.Is(err, store.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return blocksync.ParseRecord(record)
}

// replayNextBlock applies the stored block after the tip, and reports whether there is an intact one.
func (s *chainStore) replayNextBlock() (found bool, err error) {
	parsed, err := s.readNextBlock()
	if parsed == nil {
		return false, err
	}
	b, err := s.replayRecord(parsed, s.state.ReplayStored)
	if err != nil {
		return false, err
	}
	defer s.state.FlushOrders()
	return true, s.applyBlock(b, parsed.Proof.Certificate)
}

// commitBlock publishes a certified block before it writes it: the quorum that precommitted holds it durably. The
// write is complete before the next height starts, so no signing state is ever ahead of a lost block.
// isInLog means that the block log already holds the block.
func (s *chainStore) commitBlock(b *block, certificate chain.Certificate, isInLog bool) {
	record := b.BuildRecord(certificate)
	s.latestRecord.Store(&record)
	if s.recordError(s.applyBlock(b, certificate)) {
		return
	}
	s.publishCommit()
	if !isInLog {
		if err := s.blocks.Append(record); err != nil {
			s.recordError(fmt.Errorf("append block %d: %w", record.Height, err))
			return
		}
	}
	if s.state.FlushOrders(); s.isSnapshotDue() {
		s.startSnapshot()
	}
}

func (s *chainStore) applyBlock(b *block, certificate chain.Certificate) error {
	proof := chain.BlockProof{Header: b.Header, Certificate: certificate}
	if change := b.Actions.Change; change != nil {
		if err := s.rosters.AddTransition(chain.Transition{Proof: proof, Change: change.Change}); err != nil {
			return err
		}
	}
	s.state.Commit(b.Execution)
	s.setTip(&tip{proof: proof, extension: b.Extension, directory: b.Directory, state: s.state, signingRoster: s.roster})
	return nil
}

// setTip derives the remaining fields of t and adopts it.
func (s *chainStore) setTip(t *tip) {
	t.roster, t.parameters, t.height, t.self = t.directory.Roster, t.directory.Roster.Parameters, t.proof.Header.Height+1, noValidator
	if id, isMember := t.roster.FindVoteKey(s.config.Signer.PublicKey()); isMember {
		t.self = id
	}
	t.state.SetParent(t.proof.Header, t.roster)
	s.tip = t
}

func (s *chainStore) getCommit() Commit {
	return Commit{Proof: s.proof, Directory: s.directory, State: s.state}
}

func (s *chainStore) publishCommit() {
	if s.config.OnCommit != nil {
		s.config.OnCommit(s.getCommit())
	}
}

// readRecord is safe for concurrent use.
func (s *chainStore) readRecord(height uint64) (store.Record, error) {
	if latest := s.latestRecord.Load(); latest != nil && latest.Height == height {
		return *latest, nil
	}
	record, err := s.blocks.Read(height)
	if errors.Is(err, store.ErrCorrupt) {
		s.corruptHeight.Store(height)
	}
	return record, err
}

// scrubBlock reads a random block, so that damage is found without waiting for a reader to need the block.
func (s *chainStore) scrubBlock() {
	const scrubPeriod = 4
	if height := s.proof.Header.Height; s.err == nil && height > 0 && s.random.IntN(scrubPeriod) == 0 {
		_, _ = s.readRecord(1 + s.random.Uint64N(height))
	}
}

// closeState releases the ledger's file.
func (s *chainStore) closeState() error {
	if s.tip == nil {
		return nil
	}
	return s.state.Close()
}

// adoptSnapshot replaces the committed state if content matches the header of proof, which the caller trusts.
func (s *chainStore) adoptSnapshot(proof chain.BlockProof, content *wire.Reader, maxMemoryBytes int64) error {
	extension, directory, err := s.config.Genesis.ReadCertifiedDirectory(content, proof.Header)
	if err != nil {
		return err
	}
	state, err := ledgerstate.ReadBoundedSnapshot(s.config.Genesis, content, orderStorage{s}, maxMemoryBytes)
	if err != nil {
		return err
	}
	if err := state.GetSummary().Verify(proof.Header, extension, directory.Roster); err != nil {
		return errors.Join(err, state.Close())
	}
	_ = s.closeState() // The next start removes a file that remains.
	// If the transitions are damaged, the signer waits for the next block to learn a signing roster.
	signingRoster, _ := s.rosters.FindSigningRoster(proof.Header)
	s.setTip(&tip{proof: proof, extension: extension, directory: directory, state: state, signingRoster: signingRoster})
	return nil
}
