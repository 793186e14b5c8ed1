package store

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// KeyedLog is a small append-only file of values by key, such as roster
// transitions by epoch or evidence by validator. All values are cached in
// memory, so the caller bounds their number. It is safe for concurrent use, and
// reads never wait for an fsync.
type KeyedLog struct {
	fs           vfs.FS
	name         string
	corruptCount int

	valuesMutex sync.RWMutex
	values      map[uint64][][]byte

	writeMutex sync.Mutex
	file       vfs.File
	end        int64
	writeErr   error
}

// OpenKeyedLog opens or creates the file name in fs. It drops a torn tail and
// corrupt entries, and keeps every intact entry.
func OpenKeyedLog(fs vfs.FS, name string) (*KeyedLog, error) {
	log := &KeyedLog{fs: fs, name: name, values: make(map[uint64][][]byte)}
	if err := log.recoverEntries(); err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	return log, nil
}

// ReadKeyedValues returns the values of the keys from 0 up to the first missing one. It does not change the file.
func ReadKeyedValues(fs vfs.FS, name string) (values [][]byte, err error) {
	log := &KeyedLog{fs: fs, name: name, values: make(map[uint64][][]byte)}
	if err := log.loadEntries(); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	for value, found := log.Get(0); found; value, found = log.Get(uint64(len(values))) {
		values = append(values, value)
	}
	return values, nil
}

func (l *KeyedLog) loadEntries() error {
	data, err := readReadablePages(l.fs, l.name)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	return l.decodeEntries(data)
}

func (l *KeyedLog) recoverEntries() error {
	if err := l.loadEntries(); err != nil {
		return err
	}
	// The atomic rewrite drops damage and makes entries that a killed process left unsynced durable.
	return l.rewriteFile()
}

// rewriteFile atomically replaces the file by the cached values, and opens it.
func (l *KeyedLog) rewriteFile() error {
	var compacted []byte
	for _, key := range l.ListKeys() {
		compacted = append(compacted, encodeFrame(kindKeyed, key, slices.Concat(l.values[key]...))...)
	}
	if err := vfs.WriteFileAtomic(l.fs, l.name, compacted); err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(l.name)
	if err == nil {
		l.file, l.end = file, int64(len(compacted))
	}
	return err
}

// Scrub rewrites the file from memory if it is damaged or unreadable, and reports whether it was.
func (l *KeyedLog) Scrub() (wasDamaged bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := verifyKeyedEntries(l.fs, l.name); l.writeErr != nil || err == nil || l.end == 0 && errors.Is(err, errEmptyFile) {
		return false, l.writeErr
	}
	damaged := l.file
	if err := l.rewriteFile(); err != nil {
		l.writeErr = fmt.Errorf("rewrite %s: %w", l.name, err)
		return true, l.writeErr
	}
	return true, damaged.Close()
}

// readReadablePages returns the contents of the file name, with zeros for each page on an unreadable sector.
func readReadablePages(fs vfs.FS, name string) ([]byte, error) {
	file, err := fs.OpenReadOnly(name)
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(file)
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = readPages(file, data)
	return data, err
}

// decodeEntries searches for the next frame after damage. What it then finds may lie inside a value, whose
// bytes an outsider may have chosen, so such a frame neither replaces an entry nor makes the file unreadable.
func (l *KeyedLog) decodeEntries(data []byte) error {
	source, size := bytes.NewReader(data), int64(len(data))
	var previousEnd int64
	isAfterDamage := false
	for offset := int64(0); offset < size; {
		entry, err := readFrame(source, kindKeyed, offset, size)
		if errors.Is(err, ErrCorrupt) || isAfterDamage && err != nil {
			isAfterDamage = true
			distance := bytes.Index(data[offset+1:], kindKeyed[:])
			if distance < 0 {
				return nil
			}
			offset += 1 + int64(distance)
			continue
		}
		if err != nil {
			return err
		}
		if offset != previousEnd {
			l.corruptCount++
		}
		if _, exists := l.values[entry.key]; !exists || !isAfterDamage {
			l.values[entry.key] = [][]byte{entry.payload}
		}
		offset += entry.getSize()
		previousEnd = offset
	}
	return nil
}

// GetCorruptCount returns the number of damaged regions before intact entries
// that OpenKeyedLog dropped. Damage to the last entry counts as a torn tail.
func (l *KeyedLog) GetCorruptCount() int { return l.corruptCount }

// Put durably stores the concatenation of parts under key, replacing any earlier value. It retains parts, which must
// not change afterwards.
func (l *KeyedLog) Put(key uint64, parts ...[]byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeErr != nil {
		return l.writeErr
	}
	end, err := writeParts(l.file, l.end, append([][]byte{encodeFrameHeader(kindKeyed, key, parts...)}, parts...)...)
	if err == nil {
		err = l.file.Sync()
	}
	if err != nil {
		l.writeErr = fmt.Errorf("append key %d to %s: %w", key, l.name, err)
		return l.writeErr
	}
	l.end = end
	l.valuesMutex.Lock()
	defer l.valuesMutex.Unlock()
	l.values[key] = parts
	return nil
}

// Get returns the value of key.
func (l *KeyedLog) Get(key uint64) (value []byte, found bool) {
	l.valuesMutex.RLock()
	defer l.valuesMutex.RUnlock()
	parts, found := l.values[key]
	return slices.Concat(parts...), found
}

// ListKeys returns all keys in ascending order.
func (l *KeyedLog) ListKeys() []uint64 {
	l.valuesMutex.RLock()
	defer l.valuesMutex.RUnlock()
	return slices.Sorted(maps.Keys(l.values))
}

// Close releases the file.
func (l *KeyedLog) Close() error { return l.file.Close() }
