package reconcile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// ExportChain creates the chain file at path, or extends it, up to the validator's latest block. It writes only
// blocks that it has verified, and resumes an interrupted export.
func ExportChain(ctx context.Context, client *api.Client, path string, onProgress func(height, lastHeight uint64)) (last *Ledger, err error) {
	latest, err := client.GetHeader(ctx, 0)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if err := createChainFile(ctx, client, path); err != nil {
			return nil, err
		}
	}
	extendFile := func(a *Archive) error {
		a.replay.OnBlock = func(current *Ledger) error {
			onProgress(current.Header.Height, max(latest.Height, current.Header.Height))
			return a.indexBlock(current)
		}
		err := a.indexNewBlocks()
		if last = a.Last; last != nil && errors.Is(err, errTruncated) {
			err = os.Truncate(path, a.replay.verifiedSize)
		} else if last != nil && err != nil && ctx.Err() == nil && !errors.Is(err, errCacheMismatch) && a.isNextFrameUnwritten() {
			return a.dropUnwrittenTail(client)
		}
		if err != nil {
			return err
		}
		if err := a.compareChain(client, latest.Height); err != nil {
			return err
		}
		return a.downloadBlocks(client, latest.Height)
	}
	replay := Replay{Genesis: client.Genesis, CheckCertificates: true}
	// A block that failed may have changed the state, so the archive is opened again.
	if err = useArchive(ctx, replay, path, extendFile); errors.Is(err, errTailDropped) {
		err = useArchive(ctx, replay, path, extendFile)
	}
	return last, err
}

var errTailDropped = errors.New("the file's unwritten end was removed; repeat the command")

// isNextFrameUnwritten reports whether the frame after the verified ones overlaps a sector of zeros. A power loss leaves
// those where a file's size reached the disk before its data. Other damage is evidence, and is never removed.
func (a *Archive) isNextFrameUnwritten() bool {
	const sectorSize = 512
	start := a.replay.verifiedSize
	payload, _ := readFrame(io.NewSectionReader(a.file, start, maxFrameSize+frameHeaderSize)) // A corrupt header has none.
	var sector, zeros [sectorSize]byte
	for offset := start; offset < start+frameHeaderSize+int64(len(payload)); offset += sectorSize - offset%sectorSize {
		size, _ := a.file.ReadAt(sector[offset%sectorSize:], offset) // The last sector is short.
		if size > 0 && bytes.HasPrefix(sector[offset%sectorSize:], zeros[:size]) {
			return true
		}
	}
	return false
}

// dropUnwrittenTail truncates the file to its verified frames, if a validator can supply the next one.
func (a *Archive) dropUnwrittenTail(client *api.Client) error {
	height := a.Last.Header.Height + 1
	if _, err := client.GetBlocks(a.ctx, height, func(api.Block) error { return nil }); err != nil {
		return fmt.Errorf("block %d of %s is damaged, and cannot be downloaded: %w", height, a.path, err)
	}
	if err := os.Truncate(a.path, a.replay.verifiedSize); err != nil {
		return err
	}
	return errTailDropped
}

func (a *Archive) downloadBlocks(client *api.Client, lastHeight uint64) (err error) {
	file, err := os.OpenFile(a.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	if size, err := file.Seek(0, io.SeekEnd); err != nil || size != a.replay.verifiedSize {
		return errors.Join(fmt.Errorf("another command has changed %s; repeat this one", a.path), err)
	}
	applyBlock := func(block api.Block) error { return a.Last.applyBlock(block, false) }
	for a.Last.Header.Height < lastHeight {
		blocks, err := client.GetBlocks(a.ctx, a.Last.Header.Height+1, applyBlock)
		if err != nil {
			return fmt.Errorf("block %d: %w", a.Last.Header.Height+1, err)
		}
		for index, block := range blocks {
			if index > 0 && applyBlock(block) != nil {
				break // It is the first block of the next request, which tries every validator.
			}
			payload := encodeBlock(block)
			if _, err := file.Write(encodeFrame(payload)); err != nil {
				return err
			}
			if err := a.replay.acceptFrame(a.Last, len(payload)); err != nil {
				return err
			}
		}
	}
	return nil
}

func createChainFile(ctx context.Context, client *api.Client, path string) error {
	allocation, err := client.GetAllocation(ctx, func(allocation []byte) error {
		_, err := newLedger(client.Genesis, allocation)
		return err
	})
	if err != nil {
		return fmt.Errorf("opening allocation: %w", err)
	}
	return vfs.ReplaceFileData(path, append(encodeFileHeader(client.Genesis), encodeFrame(allocation)...))
}
