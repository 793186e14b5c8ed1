package replica

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// servedSnapshotCount equals the number of snapshots that the store retains.
const servedSnapshotCount = 2

// snapshotIndex locates the content in a snapshot file. The file is a block proof followed by the content: the
// block's detail, the directory and the ledger. The content is equal on every validator.
type snapshotIndex struct {
	offer         protocol.SnapshotOffer
	proof         chain.BlockProof
	contentOffset int
}

func (r *Replica) writeSnapshot(detail chain.Detail) {
	r.storeSnapshot(r.directory.Append(detail.Append(nil)), r.state.EncodeSnapshot())
}

// storeSnapshot stores the concatenation of content as the snapshot of the last block.
func (r *Replica) storeSnapshot(content ...[]byte) {
	if r.recordError(store.WriteSnapshot(r.config.FS, r.proof.Header.Height, append([][]byte{r.proof.Append(nil)}, content...)...)) {
		return
	}
	size := 0
	for _, piece := range content {
		size += len(piece)
	}
	r.indexSnapshot(size)
}

func (r *Replica) indexSnapshot(contentSize int) {
	offer := protocol.SnapshotOffer{Height: r.proof.Header.Height, Size: contentSize, RosterEpoch: r.proof.Header.RosterEpoch}
	r.snapshots = append(r.snapshots, snapshotIndex{offer, r.proof, len(r.proof.Append(nil))})
	r.snapshots = r.snapshots[max(0, len(r.snapshots)-servedSnapshotCount):]
}

func (r *Replica) loadSnapshot(height uint64) error {
	data, err := store.ReadSnapshot(r.config.FS, height)
	if err != nil {
		return err
	}
	reader := wire.NewReader(data)
	proof, content := chain.ReadBlockProof(reader), reader.Rest()
	if err := reader.Finish(); err != nil {
		return err
	}
	if err := r.adoptSnapshot(proof, content); err != nil {
		return err
	}
	r.witnessCertificate(extractCertificate(proof))
	r.indexSnapshot(len(content))
	return nil
}

// adoptSnapshot replaces the committed state if content matches the header of proof, which the caller trusts.
func (r *Replica) adoptSnapshot(proof chain.BlockProof, content []byte) error {
	reader := wire.NewReader(content)
	detail, directory, encodedLedger := chain.ReadDetail(reader), r.config.Genesis.ReadDirectory(reader), reader.Rest()
	if err := reader.Finish(); err != nil {
		return err
	}
	if detail.Hash() != proof.Header.DetailHash || directory.Hash() != detail.DirectoryHash {
		return errors.New("snapshot's directory does not match its header")
	}
	state, err := ledgerstate.DecodeSnapshot(r.config.Genesis, encodedLedger)
	if err != nil {
		return err
	}
	summary := state.GetSummary()
	if summary.Height != proof.Header.Height || summary.AccountRoot != proof.Header.AccountRoot || summary.SystemRoot != detail.SystemRoot {
		return fmt.Errorf("snapshot's ledger does not match the header of height %d", proof.Header.Height)
	}
	r.state = state
	r.setCommitted(proof, directory)
	return nil
}

// installSnapshot continues from a downloaded snapshot whose proof is verified. Backfill fetches the blocks that it skips.
func (r *Replica) installSnapshot(proof chain.BlockProof, content []byte) error {
	firstSkipped := r.current.height
	if err := r.adoptSnapshot(proof, content); err != nil {
		return err
	}
	r.storeSnapshot(content)
	r.countEvent("snapshot installed")
	r.logger.Info("installed a snapshot", "height", proof.Header.Height)
	r.publishCommit()
	r.sync.scheduleBackfill(firstSkipped)
	r.pruneMempool()
	r.enterHeight(true)
	r.removeCandidateLogs()
	return nil
}
