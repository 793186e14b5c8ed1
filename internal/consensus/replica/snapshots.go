package replica

import (
	"errors"
	"io"
	"time"

	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// During a halt the newest snapshot is read once in snapshotScrubInterval for each snapshotScrubBytes of its size.
const snapshotScrubInterval, snapshotScrubBytes = time.Minute, 64 << 20

// scrubSnapshot replaces the newest snapshot if it is corrupt or unreadable. Serving its chunks detects no corruption.
// It waits for a halt, since a running chain replaces the snapshot anyway.
func (s *chainStore) scrubSnapshot() {
	offer := s.snapshots.GetOffer()
	height := offer.Height
	if height == 0 || s.state.IsWritingSnapshot() || !s.clock.isDue(s.snapshotScrubAt) || !s.clock.startComputation() {
		return
	}
	s.snapshotScrubAt = s.clock.now.Add(snapshotScrubInterval * time.Duration(1+offer.Size/snapshotScrubBytes))
	if err := store.VerifySnapshot(s.config.FS, height); err != nil {
		s.logger.Warn("snapshot is unusable; writing a new one", "height", height, "error", err)
		s.writeSnapshot()
	}
}

func (s *chainStore) isSnapshotDue() bool {
	return s.proof.Header.Height%s.parameters.SnapshotBlocks == 0 && !s.state.IsWritingSnapshot() && s.state.IsSnapshotDue()
}

// startSnapshot begins to store the state after the last block. A small one is complete at once.
func (s *chainStore) startSnapshot() {
	s.state.StartSnapshot(func(writeLedger func(io.Writer) error) {
		if err := s.snapshots.Write(s.clock.now, s.proof, s.prependDirectory(writeLedger)); !errors.Is(err, ledgerstate.ErrSnapshotAborted) {
			s.recordError(err)
			s.emit(snapshotWritten)
		}
	})
}

// continueSnapshot runs a step of a large snapshot, unless the block of the current slot may be under way.
func (s *chainStore) continueSnapshot() {
	if !s.state.IsWritingSnapshot() {
		return
	}
	genesis := s.config.Genesis
	if slot := genesis.GetSlot(s.clock.getNetworkTime()); slot > s.proof.Header.Slot {
		// A halted chain leaves the end of each slot.
		if idleAt := genesis.GetSlotStart(slot + 1).Add(-genesis.Parameters.BlockInterval / 8); !s.clock.hasReached(idleAt.Add(-s.clock.offset)) {
			return
		}
	}
	if s.clock.startComputation() {
		s.state.ContinueSnapshot()
	}
}

// writeSnapshot stores the state after the last block at once.
func (s *chainStore) writeSnapshot() {
	for s.startSnapshot(); s.state.IsWritingSnapshot(); {
		s.state.ContinueSnapshot()
	}
}

// preserveState stores that state in a file that only the operator removes.
func (s *chainStore) preserveState() {
	s.countSlowPath("state preserved")
	s.logger.Warn("no peer has shown its block at the last stored height, so a snapshot may be of another chain; preserving the state",
		"height", s.proof.Header.Height, "hash", s.proof.Header.Hash(), "file_prefix", store.PreservedPrefix)
	s.recordError(s.snapshots.Preserve(s.proof, s.prependDirectory(s.state.WriteSnapshot)))
}

// prependDirectory returns a function that writes the last block's extension, the directory and the ledger.
func (s *chainStore) prependDirectory(writeLedger func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error {
		if _, err := output.Write(s.directory.Append(s.extension.Append(nil))); err != nil {
			return err
		}
		return writeLedger(output)
	}
}

// writeSkippedSnapshot stores a replayed state if it is that of the last snapshot that was due. A crash has then
// interrupted the write, or the file is unusable.
func (s *chainStore) writeSkippedSnapshot() {
	height, period := s.proof.Header.Height, s.parameters.SnapshotBlocks
	if s.isSnapshotDue() && height > s.snapshots.GetOffer().Height && s.blocks.GetLastHeight()-height < period {
		s.startSnapshot()
	}
}
