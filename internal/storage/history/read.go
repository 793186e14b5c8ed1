package history

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// cachedPieceCount is 29 MB.
	cachedPieceCount = 10 * dataColumnCount
	// maxPendingRows saves a round trip for a block that ends in the next row.
	maxPendingRows = 2
)

// pieceID names a data piece.
type pieceID struct {
	rowID
	index int
}

// pieceCache holds the data pieces that were used last.
type pieceCache struct {
	mutex   sync.Mutex
	entries []cacheEntry // least recently used first
}

type cacheEntry struct {
	id    pieceID
	piece []byte
}

// usePiece returns the piece id, or nil. If it is absent and fetched is not nil, fetched is added.
func (c *pieceCache) usePiece(id pieceID, fetched []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := cacheEntry{id, fetched}
	if index := slices.IndexFunc(c.entries, func(other cacheEntry) bool { return other.id == id }); index >= 0 {
		entry = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	if entry.piece != nil {
		c.entries = append(c.entries, entry)
		c.entries = slices.Delete(c.entries, 0, max(0, len(c.entries)-cachedPieceCount))
	}
	return entry.piece
}

// readMode selects whom a read asks for the pieces that are neither cached nor in the share.
type readMode uint8

const (
	// readPrivately asks only the holder of each data piece, and decodes the row if that fails.
	readPrivately readMode = iota
	// readRows decodes whole rows.
	readRows
)

// segmentReader reads the blocks of one coded segment.
type segmentReader struct {
	service  *Service
	manifest *manifest
	proofs   [][]byte
	cache    *pieceCache
	mode     readMode
	pause    pauseFunc
}

// ReadRecord returns a block of a coded segment, which it fetches from peers if necessary. The error matches
// store.ErrNotFound if this validator has no manifest for height yet, and ErrUnavailable if peers failed.
//
// The heights that a caller reads can identify an account. A single block is therefore fetched in pieces of a fixed
// size, each from one member. Only a read that follows the previous height, as in an export, asks for whole rows.
func (s *Service) ReadRecord(ctx context.Context, height uint64) (store.Record, error) {
	if s.lastReadHeight.Swap(height) == height-1 {
		return s.readRecord(ctx, height, readRows)
	}
	return s.ReadRecordPrivately(ctx, height)
}

// ReadRecordPrivately is ReadRecord without the exception for consecutive heights.
func (s *Service) ReadRecordPrivately(ctx context.Context, height uint64) (store.Record, error) {
	return s.readRecord(ctx, height, readPrivately)
}

// ReadProof returns the encoded chain.BlockProof of a block of a coded segment from the local share, or nil.
func (s *Service) ReadProof(height uint64) []byte {
	start := store.GetSegmentStart(height)
	proofs, err := s.share.loadProofs(start)
	if err != nil || height == 0 {
		return nil
	}
	return proofs[height-getFirstHeight(start)]
}

func (s *Service) readRecord(ctx context.Context, height uint64, mode readMode) (store.Record, error) {
	start := store.GetSegmentStart(height)
	if height == 0 {
		return store.Record{}, fmt.Errorf("block 0: %w", store.ErrNotFound)
	}
	m, err := s.share.loadManifest(start)
	if err != nil {
		return store.Record{}, err
	}
	proofs, err := s.share.loadProofs(start)
	if err != nil {
		return store.Record{}, err
	}
	reader := segmentReader{s, m, proofs, &s.cache, mode, ctx.Err}
	block, err := reader.readBlock(ctx, height)
	if err != nil {
		return store.Record{}, err
	}
	return block.Record, nil
}

// readBlock returns a block that matches the header in its proof.
func (r *segmentReader) readBlock(ctx context.Context, height uint64) (*blocksync.Block, error) {
	m := r.manifest
	position := height - getFirstHeight(m.start)
	blockStart, blockEnd := m.offsets[position], m.offsets[position+1]
	content, rowSize := make([]byte, blockEnd-blockStart), m.getRowSize()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingRows)
	for row := blockStart / rowSize; row*rowSize < blockEnd; row++ {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			part, err := r.readRange(ctx, int(row), blockStart, blockEnd)
			copy(content[max(row*rowSize-blockStart, 0):], part)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	proof, err := wire.Decode(r.proofs[position], chain.ReadBlockProof)
	if err != nil {
		return nil, err
	}
	return blocksync.ParseContent(proof, content)
}

// readRange returns the part in row of the segment's bytes from start to before end.
func (r *segmentReader) readRange(ctx context.Context, row int, start, end int64) ([]byte, error) {
	rowSize, pieceSize := r.manifest.getRowSize(), r.manifest.getPieceSize(row)
	start, end = max(start-int64(row)*rowSize, 0), min(end-int64(row)*rowSize, rowSize)
	pieces, err := r.readPieces(ctx, row, int(start/pieceSize), int(divideRoundingUp(end, pieceSize)))
	if err != nil {
		return nil, err
	}
	return slices.Concat(pieces...)[start%pieceSize:][:end-start], nil
}

// readPieces returns the data pieces of row from first to before end.
func (r *segmentReader) readPieces(ctx context.Context, row, first, end int) ([][]byte, error) {
	id, pieces := rowID{r.manifest.start, row}, make([][]byte, end-first)
	var group errgroup.Group
	group.SetLimit(maxPendingPieces)
	for index := first; index < end; index++ {
		group.Go(func() error {
			pieces[index-first] = r.readPiece(ctx, pieceID{id, index})
			if pieces[index-first] == nil {
				return ErrUnavailable
			}
			return nil
		})
	}
	if group.Wait() == nil {
		return pieces, nil
	}
	pieces, err := r.service.fetchRow(ctx, r.manifest, row, r.pause)
	if err != nil {
		return nil, err
	}
	for index, piece := range pieces {
		r.cache.usePiece(pieceID{id, index}, piece)
	}
	return pieces[first:end], nil
}

// readPiece returns a data piece without decoding, or nil.
func (r *segmentReader) readPiece(ctx context.Context, id pieceID) []byte {
	if piece := r.cache.usePiece(id, nil); piece != nil || r.mode == readRows {
		return piece
	}
	s, column := r.service, id.getColumn(id.index)
	var provenPiece []byte
	if files := s.share.getFiles(id.start); files.columns.has(column) {
		provenPiece = s.share.readVerifiedPiece(r.manifest, id.row, column)
	}
	if provenPiece == nil {
		t := s.tip.Load()
		for _, peer := range s.shufflePeers(s.getReachablePeers(t)) {
			if columns := t.getColumns(peer); columns.has(column) && !s.isPenalized(peer) {
				provenPiece = s.fetchPiece(ctx, r.manifest, kindPiece, id.row, source{peer, column})
				break
			}
		}
	}
	if provenPiece == nil {
		return nil
	}
	return r.cache.usePiece(id, provenPiece[pathSize:])
}

// HasOldBlocks reports whether the block log may lack a segment by design.
func (s *Service) HasOldBlocks() bool { return !s.isRecent(s.tip.Load(), 0) }
