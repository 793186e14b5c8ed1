package store

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// rereadDelay lets a write end that a failed read may have overlapped.
const rereadDelay = 100 * time.Millisecond

// errEmptyFile is no damage, since files are created empty.
var errEmptyFile = errors.New("file is empty")

// VerifyFiles checks the snapshots, state files and keyed logs in fs, and passes one line for each to report. The error
// matches ErrCorrupt if any is damaged. A validator may be using fs.
func VerifyFiles(fs vfs.FS, report func(line string)) error {
	names, err := fs.ListFiles()
	heights, snapshotError := ListSnapshots(fs)
	if err := errors.Join(err, snapshotError); err != nil {
		return err
	}
	damagedCount := 0
	verifyFile := func(name string, verify func() error) {
		err := verify()
		for attempt := 0; err != nil && attempt < 2; attempt++ {
			time.Sleep(rereadDelay)
			err = verify()
		}
		switch {
		case err == nil:
			report(name + ": intact")
		case errors.Is(err, errEmptyFile):
			report(name + ": empty")
		case !errors.Is(err, iofs.ErrNotExist) && !errors.Is(err, ErrNotFound): // The validator has deleted it.
			report(fmt.Sprintf("%s: damaged: %v", name, err))
			damagedCount++
		}
	}
	for _, height := range heights {
		verifyFile(formatHeightName(snapshotPrefix, height, snapshotSuffix), func() error { return VerifySnapshot(fs, height) })
	}
	for _, name := range names {
		switch {
		case strings.HasSuffix(name, ".0") || strings.HasSuffix(name, ".1"):
			verifyFile(name, func() error { return verifyStateCopies(fs, name) })
		case strings.HasSuffix(name, ".log") && !strings.HasPrefix(name, segmentPrefix):
			verifyFile(name, func() error { return verifyKeyedEntries(fs, name) })
		}
	}
	if damagedCount > 0 {
		return fmt.Errorf("%d files: %w", damagedCount, ErrCorrupt)
	}
	return nil
}

// VerifyStateExists returns an error that matches ErrCorrupt if both files of the StateFile name are missing or empty.
func VerifyStateExists(fs vfs.FS, name string) error {
	for _, suffix := range [...]string{".0", ".1"} {
		if data, _ := vfs.ReadFile(fs, name+suffix); len(data) > 0 {
			return nil
		}
	}
	return fmt.Errorf("%s.0 and %s.1 are missing, empty or unreadable: %w", name, name, ErrCorrupt)
}

// verifyStateCopies also requires the other file of the StateFile, once both have been written.
func verifyStateCopies(fs vfs.FS, name string) error {
	data, err := vfs.ReadFile(fs, name)
	size := int64(len(data))
	if err == nil && size == 0 {
		return errEmptyFile
	}
	var stored frame
	for _, offset := range [...]int64{0, size / 2} {
		if err == nil {
			stored, err = readFrame(bytes.NewReader(data), kindState, offset, size)
		}
	}
	if err != nil || stored.key <= 1 {
		return err
	}
	otherName := fmt.Sprint(name[:len(name)-1], (stored.key+1)%2)
	if other, _ := vfs.ReadFile(fs, otherName); len(other) == 0 {
		return fmt.Errorf("%s is missing or empty, and may have held a later value: %w", otherName, ErrCorrupt)
	}
	return nil
}

// verifyKeyedEntries also reports a torn tail, which it cannot tell from damage to the last entry.
func verifyKeyedEntries(fs vfs.FS, name string) error {
	data, err := vfs.ReadFile(fs, name)
	if err == nil && len(data) == 0 {
		return errEmptyFile
	}
	var entry frame
	for offset, size := int64(0), int64(len(data)); err == nil && offset < size; offset += entry.getSize() {
		entry, err = readFrame(bytes.NewReader(data), kindKeyed, offset, size)
	}
	return err
}
