package vfs

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strings"
	"sync/atomic"
)

const scratchPrefix = "scratch-"

type scratchFile struct {
	File
	fs   FS
	name string
	// pool is nil unless the file is from ScratchPool.OpenFile.
	pool *ScratchPool
	// hasFailed is set by a failed write. A bad sector would fail the next process's write too.
	hasFailed atomic.Bool
}

// CreateScratchFile returns a new file for data that need not outlast the process. Close removes it. Calls for one
// fs must not overlap.
func CreateScratchFile(fs FS) (File, error) { return createScratchFile(fs, nil) }

func createScratchFile(fs FS, pool *ScratchPool) (File, error) {
	names, err := fs.ListFiles()
	if err != nil {
		return nil, err
	}
	var name string
	for number := 0; name == "" || slices.Contains(names, name); number++ {
		name = fmt.Sprint(scratchPrefix, number, TemporarySuffix)
	}
	return openScratchFile(fs, name, pool)
}

func openScratchFile(fs FS, name string, pool *ScratchPool) (File, error) {
	file, err := fs.OpenReadWrite(name)
	if err != nil {
		return nil, err
	}
	return &scratchFile{File: file, fs: fs, name: name, pool: pool}, nil
}

func (f *scratchFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	if err != nil {
		f.hasFailed.Store(true)
	}
	return count, err
}

func (f *scratchFile) Close() error {
	if f.pool != nil && f.pool.keepsFiles && !f.hasFailed.Load() {
		return f.File.Close()
	}
	closeError, removeError := f.File.Close(), f.fs.Remove(f.name)
	if errors.Is(removeError, iofs.ErrNotExist) {
		return closeError
	}
	return errors.Join(closeError, removeError)
}

// ScratchPool passes a scratch file from one process to the next. Deleting a file that was written at random offsets
// can take many seconds, for which neither a stop nor a start should wait. It is not safe for concurrent use.
type ScratchPool struct {
	fs FS
	// spareName is the file of an earlier process, or "".
	spareName  string
	keepsFiles bool
}

// OpenScratchPool keeps the largest scratch file that an earlier process has left, and removes the others.
func OpenScratchPool(fs FS) (*ScratchPool, error) {
	names, err := fs.ListFiles()
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, scratchPrefix) || !strings.HasSuffix(name, TemporarySuffix)
	})
	pool, spareSize := &ScratchPool{fs: fs}, int64(0)
	for _, name := range names {
		if size := measureScratchFile(fs, name); size > spareSize {
			pool.spareName, spareSize = name, size
		}
	}
	for _, name := range names {
		if name != pool.spareName {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return pool, err
}

// measureScratchFile returns 0 for a file that cannot be reused.
func measureScratchFile(fs FS, name string) int64 {
	file, err := fs.OpenReadWrite(name)
	if err != nil {
		return 0
	}
	size, err := file.GetSize()
	if errors.Join(err, file.Close()) != nil {
		return 0
	}
	return size
}

// OpenFile is CreateScratchFile, except that the file has arbitrary contents.
func (p *ScratchPool) OpenFile() (File, error) {
	name := p.spareName
	if name == "" {
		return createScratchFile(p.fs, p)
	}
	p.spareName = ""
	return openScratchFile(p.fs, name, p)
}

// KeepFiles leaves the files that are closed from now on to the next process, except those with a failed write.
func (p *ScratchPool) KeepFiles() { p.keepsFiles = true }
