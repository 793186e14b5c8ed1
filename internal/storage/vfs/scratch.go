package vfs

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strings"
)

const scratchPrefix = "scratch-"

type scratchFile struct {
	File
	fs   FS
	name string
}

// CreateScratchFile returns a new file for data that need not outlast the process. Close removes it. Calls for one
// fs must not overlap.
func CreateScratchFile(fs FS) (File, error) {
	names, err := fs.ListFiles()
	if err != nil {
		return nil, err
	}
	var name string
	for number := 0; name == "" || slices.Contains(names, name); number++ {
		name = fmt.Sprint(scratchPrefix, number, TemporarySuffix)
	}
	file, err := fs.OpenReadWrite(name)
	if err != nil {
		return nil, err
	}
	return &scratchFile{file, fs, name}, nil
}

func (f *scratchFile) Close() error {
	closeError, removeError := f.File.Close(), f.fs.Remove(f.name)
	if errors.Is(removeError, iofs.ErrNotExist) {
		return closeError
	}
	return errors.Join(closeError, removeError)
}

// RemoveScratchFiles removes the scratch files that an earlier process has left.
func RemoveScratchFiles(fs FS) error {
	names, err := fs.ListFiles()
	for _, name := range names {
		if strings.HasPrefix(name, scratchPrefix) && strings.HasSuffix(name, TemporarySuffix) {
			err = errors.Join(err, fs.Remove(name))
		}
	}
	return err
}
