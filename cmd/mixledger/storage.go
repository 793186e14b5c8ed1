package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

type storageCommands struct {
	Verify storageVerifyCommand `cmd:"" help:"Check the checksums of a block log."`
}

type storageVerifyCommand struct {
	Directory string `arg:"" type:"existingdir" help:"A validator's data directory (NODE/data)."`
}

func (c *storageVerifyCommand) Run(ctx context.Context) error {
	fs, err := vfs.OpenOS(c.Directory)
	if err != nil {
		return err
	}
	return store.VerifySegments(ctx, fs, func(report store.SegmentReport) { fmt.Println(report) })
}
