package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/consensus/blocksync"
)

// blockSource returns the block of height, which matches its certified header.
type blockSource func(ctx context.Context, height uint64) (*blocksync.Block, error)

// readLoggedBlock is the blockSource of the block log. It has a damaged record fetched again.
func (s *Service) readLoggedBlock(_ context.Context, height uint64) (*blocksync.Block, error) {
	record, err := s.config.Blocks.Read(height)
	if err != nil {
		s.config.RequestBackfill(height)
		return nil, err
	}
	return blocksync.ParseRecord(record)
}

// convertSegment computes and saves the manifest, the proofs and columns of the segment start. Unless expected is
// nil, the manifest must equal it. It changes nothing in the block log, so it may be interrupted at any point.
func (s *Service) convertSegment(
	ctx context.Context, start uint64, columns columnSet, read blockSource, expected *manifest,
) error {
	return s.saveColumns(start, columns, func(writeRow columnWriter) error {
		m, proofs, err := s.encodeSegment(ctx, start, columns, read, writeRow)
		if err != nil {
			return err
		}
		if expected != nil && !bytes.Equal(m.encode(), expected.encode()) {
			return fmt.Errorf("segment %d does not encode to the peers' manifest", start)
		}
		return errors.Join(s.share.saveManifest(m), s.share.saveProofs(start, proofs))
	})
}

// encodeSegment passes the pieces of columns to writeRow. It holds one row and two blocks in memory.
//
// It fails unless the blocks form a hash chain that ends with a valid certificate, since an operator may have linked
// another chain's archive into the block log, and an intact manifest is never replaced.
func (s *Service) encodeSegment(
	ctx context.Context, start uint64, columns columnSet, read blockSource, writeRow columnWriter,
) (m *manifest, proofs [][]byte, err error) {
	pause := s.newIdlePause(ctx)
	m = &manifest{start: start, pieceSize: s.config.pieceSize, offsets: []int64{0}}
	var pending []byte
	var previous *blocksync.Block
	for height := getFirstHeight(start); height <= getLastHeight(start); height++ {
		if err := pause(); err != nil {
			return nil, nil, err
		}
		block, err := read(ctx, height)
		if err != nil {
			return nil, nil, err
		}
		if previous == nil {
			m.signingEpoch = block.GetSigningEpoch()
		} else if block.Extension.Parent != previous.Proof.Header.Hash() {
			return nil, nil, fmt.Errorf("blocks %d and %d belong to different chains", height-1, height)
		}
		previous = block
		content := blocksync.EncodeContent(&block.Record)
		pending = append(pending, content...)
		proofs = append(proofs, bytes.Clone(block.Record.Proof))
		m.offsets = append(m.offsets, m.getSize()+int64(len(content)))
		for len(pending) >= int(m.getRowSize()) || height == getLastHeight(start) && len(pending) > 0 {
			row, size := len(m.rowRoots), min(len(pending), int(m.getRowSize()))
			root, provenPieces, err := encodeRow(rowID{start, row}, pending[:size], columns, pause)
			if err == nil {
				err = writeRow(row, provenPieces)
			}
			if err != nil {
				return nil, nil, err
			}
			m.rowRoots = append(m.rowRoots, root)
			pending = append(pending[:0], pending[size:]...)
		}
	}
	if err := s.config.VerifyProof(previous.Proof, previous.GetSigningEpoch()); err != nil {
		return nil, nil, fmt.Errorf("block %d is not certified in this chain: %w", getLastHeight(start), err)
	}
	for chunk := range slices.Chunk(proofs, proofsPerMessage) {
		m.headerHashes = append(m.headerHashes, hashHeaders(chunk))
	}
	return m, proofs, nil
}

// newRowReader returns a reader for background work, with a cache of its own.
func (s *Service) newRowReader(ctx context.Context, m *manifest, proofs [][]byte) *segmentReader {
	return &segmentReader{s, m, proofs, new(pieceCache), readRows, s.newIdlePause(ctx)}
}

// restoreSegment appends to the block log the blocks of the coded segment start that are missing or damaged there.
func (s *Service) restoreSegment(ctx context.Context, start uint64) error {
	m, manifestError := s.share.loadManifest(start)
	proofs, proofsError := s.share.loadProofs(start)
	if err := errors.Join(manifestError, proofsError); err != nil {
		return err
	}
	reader := s.newRowReader(ctx, m, proofs)
	for height := getFirstHeight(start); height <= getLastHeight(start); height++ {
		if err := reader.pause(); err != nil {
			return err
		}
		if _, err := s.config.Blocks.Read(height); err == nil {
			continue
		}
		if err := s.checkDiskSpace(start); err != nil {
			return err
		}
		block, err := reader.readBlock(ctx, height)
		if err == nil {
			err = errors.Join(reader.pause(), s.config.Blocks.Append(block.Record))
		}
		if err != nil {
			return fmt.Errorf("restore block %d: %w", height, err)
		}
	}
	return nil
}
