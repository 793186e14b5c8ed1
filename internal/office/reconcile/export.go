package reconcile

import (
	"context"
	"errors"
	"fmt"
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
	err = useArchive(ctx, client.Genesis, path, func(a *Archive) error {
		a.replay.OnBlock = func(current *Ledger) error {
			onProgress(current.Header.Height, max(latest.Height, current.Header.Height))
			return a.indexBlock(current)
		}
		err := a.indexNewBlocks()
		if last = a.Last; last != nil && errors.Is(err, errTruncated) {
			err = os.Truncate(path, a.replay.verifiedSize)
		}
		if err != nil {
			return err
		}
		return a.downloadBlocks(client, latest.Height)
	})
	return last, err
}

func (a *Archive) downloadBlocks(client *api.Client, lastHeight uint64) (err error) {
	file, err := os.OpenFile(a.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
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
