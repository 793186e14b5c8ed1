package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// StateFile durably holds one value, such as the signing state, and replaces it
// with one fsync. It is not safe for concurrent use.
//
// Invariant: neither a crash nor damage to one page returns an older value than
// the last one saved. Saves alternate between two files, so a torn save leaves
// the previous value intact, and each file holds two copies in separate pages,
// so damage to one copy is not mistaken for a torn save.
type StateFile struct {
	fs       vfs.FS
	name     string
	files    [2]vfs.File
	sequence uint64
	value    []byte
	loadErr  error
	writeErr error
}

const pageSize = 4096

// OpenStateFile opens or creates the files name.0 and name.1 in fs. A missing
// or corrupt value is reported by Load, not here.
func OpenStateFile(fs vfs.FS, name string) (*StateFile, error) {
	state := &StateFile{fs: fs, name: name, loadErr: ErrNotFound}
	if err := state.recoverValue(fs); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", name, err), state.Close())
	}
	return state, nil
}

func (s *StateFile) recoverValue(fs vfs.FS) error {
	var sizes [2]int64
	unreadableIndex := -1
	for index := range s.files {
		file, err := fs.OpenReadWrite(fmt.Sprintf("%s.%d", s.name, index))
		if err != nil {
			return err
		}
		s.files[index] = file
		if sizes[index], err = file.GetSize(); err != nil {
			return err
		}
		if err := s.readCopies(file, sizes[index]); errors.Is(err, syscall.EIO) {
			unreadableIndex = index
		} else if err != nil {
			return err
		}
	}
	if err := fs.SyncDirectory(); err != nil {
		return err
	}
	switch {
	case unreadableIndex >= 0:
		return s.discardValues(unreadableIndex)
	case s.sequence == 0 && sizes[0]+sizes[1] > 0:
		s.loadErr = ErrCorrupt
	case s.sequence > 1 && min(sizes[0], sizes[1]) == 0:
		// Both files have been written, so one was deleted and may have held a
		// later value. The next Save goes to that file.
		s.value, s.loadErr = nil, ErrCorrupt
	case s.sequence > 0:
		// The value may be readable but not durable after a killed process or a
		// failed fsync. Rewriting it also restores a damaged copy.
		s.loadErr = nil
		return s.writeCopies(s.sequence, s.value)
	}
	return nil
}

// discardValues leaves both files corrupt. The unreadable one may hold the last value, and if it became readable again
// it would outrank later saves. It is emptied last, so that a crash does not expose the other file's older value.
func (s *StateFile) discardValues(unreadableIndex int) error {
	s.sequence, s.value, s.loadErr = 0, nil, ErrCorrupt
	for _, file := range [...]vfs.File{s.files[1-unreadableIndex], s.files[unreadableIndex]} {
		if err := errors.Join(file.Truncate(0), file.Truncate(pageSize), file.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// readCopies keeps the intact copy with the highest sequence number. It returns EIO only if file has no intact copy.
func (s *StateFile) readCopies(file io.ReaderAt, size int64) (sectorError error) {
	hasIntactCopy := false
	for _, offset := range []int64{0, size / 2} {
		stored, err := readFrame(file, kindState, offset, size)
		if errors.Is(err, syscall.EIO) {
			sectorError = err
		} else if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		hasIntactCopy = hasIntactCopy || err == nil
		if stored.key > s.sequence {
			s.sequence, s.value = stored.key, stored.payload
		}
	}
	if hasIntactCopy {
		return nil
	}
	return sectorError
}

// ReadState returns the newest intact value of the StateFile name without modifying fs, or nil.
func ReadState(fs vfs.FS, name string) []byte {
	var state StateFile
	for _, suffix := range [...]string{".0", ".1"} {
		if data, err := vfs.ReadFile(fs, name+suffix); err == nil {
			_ = state.readCopies(bytes.NewReader(data), int64(len(data))) // A damaged copy is skipped.
		}
	}
	return state.value
}

// Load returns the last saved value, which the caller must not modify. The
// error matches ErrNotFound if there never was one and ErrCorrupt if it is lost.
func (s *StateFile) Load() ([]byte, error) {
	if s.loadErr != nil {
		return nil, fmt.Errorf("load %s: %w", s.name, s.loadErr)
	}
	return s.value, nil
}

// Save durably replaces the value.
func (s *StateFile) Save(value []byte) error {
	if s.writeErr != nil {
		return s.writeErr
	}
	if err := s.writeCopies(s.sequence+1, value); err != nil {
		s.writeErr = fmt.Errorf("save %s: %w", s.name, err)
		return s.writeErr
	}
	s.sequence++
	s.value, s.loadErr = append([]byte(nil), value...), nil
	return nil
}

// Scrub saves value to both files if either is damaged or unreadable, and reports whether one was.
func (s *StateFile) Scrub(value []byte) (wasDamaged bool, err error) {
	for index := range s.files {
		if err := verifyStateCopies(s.fs, fmt.Sprintf("%s.%d", s.name, index)); err != nil && !errors.Is(err, errEmptyFile) {
			return true, errors.Join(s.Save(value), s.Save(value))
		}
	}
	return false, nil
}

func (s *StateFile) writeCopies(sequence uint64, value []byte) error {
	file := s.files[sequence%2]
	encoded := encodeFrame(kindState, sequence, value)
	copySize := (int64(len(encoded)) + pageSize - 1) / pageSize * pageSize
	// A write of less than a page first reads that page, and so cannot replace an unreadable sector.
	encoded = append(encoded, make([]byte, copySize-int64(len(encoded)))...)
	if err := file.Truncate(2 * copySize); err != nil {
		return err
	}
	for _, offset := range []int64{0, copySize} {
		if _, err := file.WriteAt(encoded, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// Close releases the files.
func (s *StateFile) Close() error {
	var err error
	for _, file := range s.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
