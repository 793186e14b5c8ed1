package store

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// PreservedPrefix precedes the name of a snapshot in that of a file of PreserveSnapshot.
const PreservedPrefix = "preserved-"

const (
	snapshotPrefix = "snapshot-"
	snapshotSuffix = ".bin"
	// retainedSnapshotCount leaves a fallback for a corrupt newest snapshot.
	retainedSnapshotCount = 2
)

// WriteSnapshot atomically stores what write produces as the snapshot of height, and returns its size. It then removes
// the other snapshots, except the two highest and those of keptHeights. Calls must not overlap each other, but may
// overlap any other function of this package.
func WriteSnapshot(fs vfs.FS, height uint64, write func(io.Writer) error, keptHeights ...uint64) (size int64, err error) {
	abandoned, err := listHeightNames(fs, snapshotPrefix, snapshotSuffix+vfs.TemporarySuffix)
	if err != nil {
		return 0, err
	}
	if err := removeSnapshotFiles(fs, abandoned, snapshotSuffix+vfs.TemporarySuffix); err != nil {
		return 0, err
	}
	if size, err = writeSnapshotFile(fs, snapshotPrefix, height, write); err != nil {
		return 0, err
	}
	heights, err := ListSnapshots(fs)
	if err != nil {
		return 0, err
	}
	obsolete := slices.DeleteFunc(heights[:max(0, len(heights)-retainedSnapshotCount)], func(other uint64) bool {
		return other == height || slices.Contains(keptHeights, other)
	})
	return size, removeSnapshotFiles(fs, obsolete, snapshotSuffix)
}

// PreserveSnapshot is WriteSnapshot under a name that starts with PreservedPrefix, which nothing reads or removes.
func PreserveSnapshot(fs vfs.FS, height uint64, write func(io.Writer) error) error {
	_, err := writeSnapshotFile(fs, PreservedPrefix+snapshotPrefix, height, write)
	return err
}

func writeSnapshotFile(fs vfs.FS, prefix string, height uint64, write func(io.Writer) error) (size int64, err error) {
	var digest payloadDigest
	err = vfs.StreamFileAtomic(fs, formatHeightName(prefix, height, snapshotSuffix), func(file *io.OffsetWriter) error {
		if err := write(io.MultiWriter(io.NewOffsetWriter(file, frameHeaderSize), &digest)); err != nil {
			return err
		}
		_, err := file.WriteAt(digest.encodeHeader(kindSnapshot, height), 0)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("write snapshot %d: %w", height, err)
	}
	return int64(digest.length), nil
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

// ReadSnapshot verifies the checksum of the snapshot of height, and then passes it to read. The error matches
// ErrNotFound or ErrCorrupt if the caller should fall back to another snapshot.
func ReadSnapshot(fs vfs.FS, height uint64, read func(*io.SectionReader) error) error {
	file, size, err := openSnapshot(fs, height)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	var actual payloadDigest
	key, expected, err := readFrameHeader(file, kindSnapshot, 0, size)
	if err == nil {
		_, err = io.Copy(&actual, io.NewSectionReader(file, frameHeaderSize, int64(expected.length)))
	}
	switch {
	case err != nil:
		return fmt.Errorf("read snapshot %d: %w", height, err)
	case actual != expected:
		return fmt.Errorf("payload of snapshot %d: %w", height, ErrCorrupt)
	case key != height:
		return fmt.Errorf("snapshot %d holds height %d: %w", height, key, ErrCorrupt)
	}
	return read(io.NewSectionReader(file, frameHeaderSize, int64(expected.length)))
}

// VerifySnapshot returns the error with which ReadSnapshot would refuse the snapshot of height.
func VerifySnapshot(fs vfs.FS, height uint64) error {
	return ReadSnapshot(fs, height, func(*io.SectionReader) error { return nil })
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
