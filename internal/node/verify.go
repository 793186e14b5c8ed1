package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/history"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// VerifyData checks the checksums of a data directory and of the origin file beside it, and passes one line for each file to
// report. A validator may be using them.
func VerifyData(ctx context.Context, dataDirectory string, report func(line string)) error {
	data, err := vfs.OpenOS(dataDirectory)
	if err != nil {
		return err
	}
	err = store.VerifySegments(ctx, data, func(segment store.SegmentReport) { report(segment.String()) })
	if errors.Is(err, store.ErrNotFound) && !signer.HasSignedAboveFirstBlock(data) {
		report("no blocks yet") // The network has not started, or the validator waits to join.
		err = nil
	}
	err = errors.Join(err, store.VerifyFiles(data, report), store.VerifyStateExists(data, signer.FileName))
	for _, name := range [...]string{usedSlotFileName, filepath.Base(originMarkerFile), filepath.Join("..", originFile)} {
		content, fileErr := os.ReadFile(filepath.Join(dataDirectory, name))
		if fileErr == nil {
			fileErr = store.VerifySmallFile(content)
		}
		if fileErr == nil {
			report(name + ": intact")
		} else if !errors.Is(fileErr, fs.ErrNotExist) {
			report(fmt.Sprintf("%s: damaged: %v", name, fileErr))
			err = errors.Join(err, fmt.Errorf("%s: %w", name, fileErr))
		}
	}
	if share, openErr := vfs.OpenOS(filepath.Join(dataDirectory, HistoryDirectory)); openErr == nil {
		err = errors.Join(err, history.VerifyShare(ctx, share, report))
	}
	return err
}
