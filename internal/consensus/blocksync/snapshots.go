package blocksync

import (
	"crypto/sha256"
	"io"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A new snapshot leaves the one before it, and up to maxRequestedSnapshots older ones that are being downloaded.
const maxRequestedSnapshots = 2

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
	requestedAt   time.Time
}

// NewSnapshots returns the snapshots in fs. Only those that Write or Load has handled are served.
func NewSnapshots(fs vfs.FS) *Snapshots { return &Snapshots{fs: fs} }

// Write durably stores what writeContent produces as the snapshot of the block of proof.
func (s *Snapshots) Write(now time.Time, proof chain.BlockProof, writeContent func(io.Writer) error) error {
	var kept []servedSnapshot
	var keptHeights []uint64
	for _, snapshot := range slices.Backward(s.served) {
		isRequested := now.Sub(snapshot.requestedAt) < maxChunkInterval
		if snapshot.offer.Height != proof.Header.Height && (len(kept) == 0 || isRequested && len(kept) <= maxRequestedSnapshots) {
			kept, keptHeights = slices.Insert(kept, 0, snapshot), append(keptHeights, snapshot.offer.Height)
		}
	}
	contentHash := sha256.New()
	writeAndHash := func(output io.Writer) error { return writeContent(io.MultiWriter(output, contentHash)) }
	size, err := store.WriteSnapshot(s.fs, proof.Header.Height, prependProof(proof, writeAndHash), keptHeights...)
	if err == nil {
		s.served = kept
		s.addServed(proof, size, chain.Hash(contentHash.Sum(nil)))
	}
	return err
}

// Preserve is Write for a file that is neither served nor removed.
func (s *Snapshots) Preserve(proof chain.BlockProof, writeContent func(io.Writer) error) error {
	return store.PreserveSnapshot(s.fs, proof.Header.Height, prependProof(proof, writeContent))
}

func prependProof(proof chain.BlockProof, writeContent func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error {
		if _, err := output.Write(proof.Append(nil)); err != nil {
			return err
		}
		return writeContent(output)
	}
}

// Load passes the snapshot of height to adopt, which must read all of it, and serves it if adopt succeeds.
func (s *Snapshots) Load(height uint64, adopt func(proof chain.BlockProof, content *wire.Reader) error) error {
	return store.ReadSnapshot(s.fs, height, func(file *io.SectionReader) error {
		reader := wire.NewStreamReader(file, int(file.Size()))
		proof := chain.ReadBlockProof(reader)
		if err := reader.Err(); err != nil {
			return err
		}
		contentHash, contentSize := sha256.New(), int64(reader.Len())
		content := io.TeeReader(io.NewSectionReader(file, file.Size()-contentSize, contentSize), contentHash)
		if err := adopt(proof, wire.NewStreamReader(content, int(contentSize))); err != nil {
			return err
		}
		s.addServed(proof, file.Size(), chain.Hash(contentHash.Sum(nil)))
		return nil
	})
}

// hashContent returns protocol.SnapshotOffer.ContentHash.
func hashContent(content io.Reader) (chain.Hash, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return chain.Hash(hash.Sum(nil)), err
}

func (s *Snapshots) addServed(proof chain.BlockProof, fileSize int64, contentHash chain.Hash) {
	proofSize := len(proof.Append(nil))
	offer := protocol.SnapshotOffer{Height: proof.Header.Height, Size: int(fileSize) - proofSize, RosterEpoch: proof.Header.RosterEpoch, ContentHash: contentHash}
	s.served = append(s.served, servedSnapshot{offer: offer, proof: proof, contentOffset: proofSize})
}

// GetOffer describes the newest snapshot.
func (s *Snapshots) GetOffer() protocol.SnapshotOffer {
	if len(s.served) == 0 {
		return protocol.SnapshotOffer{}
	}
	return s.served[len(s.served)-1].offer
}

// fillChunk leaves chunk empty if the snapshot cannot be read.
func (s *Snapshots) fillChunk(now time.Time, chunk *protocol.Chunk, offset int) {
	for index, snapshot := range s.served {
		if snapshot.offer.Height != chunk.Object.Number || offset >= snapshot.offer.Size {
			continue
		}
		s.served[index].requestedAt = now
		data, _, err := store.ReadSnapshotRange(s.fs, snapshot.offer.Height, int64(snapshot.contentOffset+offset), protocol.ChunkSize)
		if err == nil {
			chunk.Size, chunk.Proof, chunk.Data = snapshot.offer.Size, snapshot.proof, data
		}
	}
}
