package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/storage/history"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

type storageCommands struct {
	Verify storageVerifyCommand `cmd:"" help:"Check the checksums of the blocks, shares, snapshots, signing state and logs."`
}

type storageVerifyCommand struct {
	Directory string `arg:"" type:"existingdir" help:"A validator's data directory (NODE/data)."`
}

func (c *storageVerifyCommand) Run(ctx context.Context) error {
	fs, err := vfs.OpenOS(c.Directory)
	if err != nil {
		return err
	}
	err = store.VerifySegments(ctx, fs, func(report store.SegmentReport) { fmt.Fprintln(standardOutput, report) })
	if errors.Is(err, store.ErrNotFound) && !signer.HasSignedAboveFirstBlock(fs) {
		fmt.Fprintln(standardOutput, "no blocks yet") // The network has not started, or the validator waits to join.
		err = nil
	}
	printLine := func(line string) { fmt.Fprintln(standardOutput, line) }
	err = errors.Join(err, store.VerifyFiles(fs, printLine), store.VerifyStateExists(fs, signer.FileName))
	if shareFS, openError := vfs.OpenOS(filepath.Join(c.Directory, node.HistoryDirectory)); openError == nil {
		err = errors.Join(err, history.VerifyShare(ctx, shareFS, printLine))
	}
	return err
}
