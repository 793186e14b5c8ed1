package blocksync

import (
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// servedSnapshotCount equals the number of snapshots that the store retains.
const servedSnapshotCount = 2

// Snapshots writes, loads and serves snapshot files. A file is a block proof followed by the content, which is equal on
// every validator.
type Snapshots struct {
	fs     vfs.FS
	served []servedSnapshot // oldest first
}

type servedSnapshot struct {
	offer         protocol.SnapshotOffer
	proof         chain.BlockProof
	contentOffset int
}

// NewSnapshots returns the snapshots in fs. Only those that Write or Load has handled are served.
func NewSnapshots(fs vfs.FS) *Snapshots { return &Snapshots{fs: fs} }

// Write durably stores the concatenation of content as the snapshot of the block of proof.
func (s *Snapshots) Write(proof chain.BlockProof, content ...[]byte) error {
	if err := store.WriteSnapshot(s.fs, proof.Header.Height, append([][]byte{proof.Append(nil)}, content...)...); err != nil {
		return err
	}
	size := 0
	for _, piece := range content {
		size += len(piece)
	}
	s.addServed(proof, size)
	return nil
}

// Load passes the snapshot of height to adopt, and serves it if adopt succeeds.
func (s *Snapshots) Load(height uint64, adopt func(proof chain.BlockProof, content []byte) error) error {
	data, err := store.ReadSnapshot(s.fs, height)
	if err != nil {
		return err
	}
	reader := wire.NewReader(data)
	proof, content := chain.ReadBlockProof(reader), reader.Rest()
	if err := reader.Finish(); err != nil {
		return err
	}
	if err := adopt(proof, content); err != nil {
		return err
	}
	s.addServed(proof, len(content))
	return nil
}

func (s *Snapshots) addServed(proof chain.BlockProof, contentSize int) {
	offer := protocol.SnapshotOffer{Height: proof.Header.Height, Size: contentSize, RosterEpoch: proof.Header.RosterEpoch}
	s.served = append(s.served, servedSnapshot{offer, proof, len(proof.Append(nil))})
	s.served = s.served[max(0, len(s.served)-servedSnapshotCount):]
}

// GetOffer describes the newest snapshot.
func (s *Snapshots) GetOffer() protocol.SnapshotOffer {
	if len(s.served) == 0 {
		return protocol.SnapshotOffer{}
	}
	return s.served[len(s.served)-1].offer
}

// fillChunk leaves chunk empty if the snapshot cannot be read.
func (s *Snapshots) fillChunk(chunk *protocol.Chunk, offset int) {
	for _, snapshot := range s.served {
		if snapshot.offer.Height != chunk.Object.Number || offset >= snapshot.offer.Size {
			continue
		}
		data, _, err := store.ReadSnapshotRange(s.fs, snapshot.offer.Height, int64(snapshot.contentOffset+offset), protocol.ChunkSize)
		if err == nil {
			chunk.Size, chunk.Proof, chunk.Data = snapshot.offer.Size, snapshot.proof, data
		}
	}
}
