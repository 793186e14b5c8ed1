// Package vfs is the file system interface of the storage layer, with an
// operating system implementation and an in-memory one that injects faults.
//
// An FS is one flat directory. File contents are durable after File.Sync.
// Creations, renames and removals are durable after FS.SyncDirectory.
package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// FS is a flat directory of files. Implementations are safe for concurrent use.
// Errors for a missing file match io/fs.ErrNotExist.
type FS interface {
	// OpenReadOnly opens an existing file for reading.
	OpenReadOnly(name string) (File, error)
	// OpenReadWrite opens a file for reading and writing and creates it if it is missing.
	OpenReadWrite(name string) (File, error)
	// Rename atomically replaces newName with oldName.
	Rename(oldName, newName string) error
	// Remove deletes a file. Open handles remain readable.
	Remove(name string) error
	// ListFiles returns the names of all files in ascending order.
	ListFiles() ([]string, error)
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
}

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// GetSize returns the length of the file in bytes.
	GetSize() (int64, error)
	// Truncate sets the length of the file to size bytes.
	Truncate(size int64) error
	// Sync makes earlier writes and truncations durable. After an error their
	// durability is unknown, even if a later Sync succeeds.
	Sync() error
	// Prefetch may start to load a range into the cache, and does not wait for it.
	Prefetch(offset, size int64)
}

// TemporarySuffix ends the name of a file that WriteFileAtomic has not yet renamed.
const TemporarySuffix = ".tmp"

// ReadFile returns the contents of the file name.
func ReadFile(fs FS, name string) (data []byte, err error) {
	file, err := fs.OpenReadOnly(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data = make([]byte, size)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}

// WriteFileAtomic durably replaces the file name with the concatenation of
// chunks. After a crash the file has either its old or its new contents.
func WriteFileAtomic(fs FS, name string, chunks ...[]byte) error {
	readers := make([]io.Reader, len(chunks))
	for index, chunk := range chunks {
		readers[index] = bytes.NewReader(chunk)
	}
	return StreamFileAtomic(fs, name, func(file *io.OffsetWriter) error {
		_, err := io.Copy(file, io.MultiReader(readers...))
		return err
	})
}

// StreamFileAtomic is WriteFileAtomic for the contents that write produces.
func StreamFileAtomic(fs FS, name string, write func(*io.OffsetWriter) error) error {
	return replaceFile(fs, name, name+TemporarySuffix, write)
}

func replaceFile(fs FS, name, temporaryName string, write func(*io.OffsetWriter) error) error {
	file, err := fs.OpenReadWrite(temporaryName)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(file, write), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", temporaryName, err), fs.Remove(temporaryName))
	}
	if err := fs.Rename(temporaryName, name); err != nil {
		return errors.Join(err, fs.Remove(temporaryName))
	}
	return fs.SyncDirectory()
}

func writeAndSync(file File, write func(*io.OffsetWriter) error) error {
	if err := file.Truncate(0); err != nil {
		return err
	}
	if err := write(io.NewOffsetWriter(&syncingWriter{file: file}, 0)); err != nil {
		return err
	}
	return file.Sync()
}

// maxUnsyncedBytes keeps the last sync of a large file short, and also those of other files meanwhile.
const maxUnsyncedBytes = 8 << 20

type syncingWriter struct {
	file          File
	unsyncedBytes int
}

func (w *syncingWriter) WriteAt(data []byte, offset int64) (int, error) {
	count, err := w.file.WriteAt(data, offset)
	if w.unsyncedBytes += count; err == nil && w.unsyncedBytes >= maxUnsyncedBytes {
		w.unsyncedBytes, err = 0, w.file.Sync()
	}
	return count, err
}
