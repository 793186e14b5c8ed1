package store

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	snapshotPrefix = "snapshot-"
	snapshotSuffix = ".bin"
	// retainedSnapshotCount leaves a fallback for a corrupt newest snapshot.
	retainedSnapshotCount = 2
)

// WriteSnapshot atomically stores the concatenation of parts as the snapshot of
// height, then removes all but the two highest snapshots. Calls must not
// overlap each other, but may overlap any other function of this package.
func WriteSnapshot(fs vfs.FS, height uint64, parts ...[]byte) error {
	abandoned, err := listHeightNames(fs, snapshotPrefix, snapshotSuffix+vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	if err := removeSnapshotFiles(fs, abandoned, snapshotSuffix+vfs.TemporarySuffix); err != nil {
		return err
	}
	framed := append([][]byte{encodeFrameHeader(kindSnapshot, height, parts...)}, parts...)
	if err := vfs.WriteFileAtomic(fs, formatHeightName(snapshotPrefix, height, snapshotSuffix), framed...); err != nil {
		return fmt.Errorf("write snapshot %d: %w", height, err)
	}
	heights, err := ListSnapshots(fs)
	if err != nil {
		return err
	}
	return removeSnapshotFiles(fs, heights[:max(0, len(heights)-retainedSnapshotCount)], snapshotSuffix)
}

func removeSnapshotFiles(fs vfs.FS, heights []uint64, suffix string) error {
	for _, height := range heights {
		if err := fs.Remove(formatHeightName(snapshotPrefix, height, suffix)); err != nil {
			return fmt.Errorf("remove snapshot %d: %w", height, err)
		}
	}
	return nil
}

// ListSnapshots returns the heights of the stored snapshots in ascending order.
func ListSnapshots(fs vfs.FS) ([]uint64, error) {
	return listHeightNames(fs, snapshotPrefix, snapshotSuffix)
}

// ReadSnapshot returns the snapshot of height. The error matches ErrNotFound or
// ErrCorrupt if the caller should fall back to another snapshot.
func ReadSnapshot(fs vfs.FS, height uint64) ([]byte, error) {
	file, size, err := openSnapshot(fs, height)
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(file)
	snapshot, err := readFrame(file, kindSnapshot, 0, size)
	if err != nil {
		return nil, fmt.Errorf("read snapshot %d: %w", height, err)
	}
	if snapshot.key != height {
		return nil, fmt.Errorf("snapshot %d holds height %d: %w", height, snapshot.key, ErrCorrupt)
	}
	return snapshot.payload, nil
}

// ReadSnapshotRange returns at most length bytes from offset of the snapshot of
// height, and the snapshot's total size. It is for serving a snapshot in chunks
// and does not verify the checksum, so the recipient must verify the whole.
func ReadSnapshotRange(fs vfs.FS, height uint64, offset, length int64) (data []byte, totalSize int64, err error) {
	file, fileSize, err := openSnapshot(fs, height)
	if err != nil {
		return nil, 0, err
	}
	defer closeReadOnly(file)
	totalSize = max(0, fileSize-frameHeaderSize)
	if offset < 0 || offset > totalSize || length < 0 {
		return nil, totalSize, fmt.Errorf("offset %d, length %d in snapshot %d of %d bytes: %w", offset, length, height, totalSize, ErrNotFound)
	}
	data = make([]byte, min(length, totalSize-offset))
	if err := readFull(file, data, frameHeaderSize+offset); err != nil {
		return nil, 0, fmt.Errorf("read snapshot %d: %w", height, err)
	}
	return data, totalSize, nil
}

func openSnapshot(fs vfs.FS, height uint64) (file vfs.File, size int64, err error) {
	file, err = fs.OpenReadOnly(formatHeightName(snapshotPrefix, height, snapshotSuffix))
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, 0, fmt.Errorf("open snapshot %d: %w", height, ErrNotFound)
	}
	if err != nil {
		return nil, 0, err
	}
	if size, err = file.GetSize(); err != nil {
		closeReadOnly(file)
		return nil, 0, err
	}
	return file, size, nil
}
