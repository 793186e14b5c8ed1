package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

type storageCommands struct {
	Verify  storageVerifyCommand  `cmd:"" help:"Check the checksums of a block log or an archive."`
	Archive storageArchiveCommand `cmd:"" help:"Move old block log segments to another directory."`
}

type storageVerifyCommand struct {
	Directory string `arg:"" type:"existingdir" help:"A validator's data directory (NODE/data) or an archive."`
}

func (c *storageVerifyCommand) Run(ctx context.Context) error {
	fs, err := vfs.OpenOS(c.Directory)
	if err != nil {
		return err
	}
	return store.VerifySegments(ctx, fs, func(report store.SegmentReport) { fmt.Println(report) })
}

type storageArchiveCommand struct {
	Directory   string `arg:"" type:"existingdir" help:"The validator's data directory (NODE/data). The validator may be running."`
	Destination string `arg:"" help:"The archive directory; created if missing."`
	Below       uint64 `required:"" placeholder:"HEIGHT" help:"Archive the segments that hold only blocks below this height."`
}

func (c *storageArchiveCommand) Run(ctx context.Context) error {
	source, err := vfs.OpenOS(c.Directory)
	if err != nil {
		return err
	}
	destination, err := vfs.NewOS(c.Destination)
	if err != nil {
		return err
	}
	count, err := store.ArchiveSegments(ctx, source, destination, c.Below)
	fmt.Printf("archived %d segments of %d heights\n", count, store.HeightsPerSegment)
	return err
}
