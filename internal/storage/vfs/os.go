package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// OS is an FS backed by a directory of the operating system.
type OS struct{ directory string }

// NewOS returns the FS for directory, which it creates with mode 0700 if it is missing.
func NewOS(directory string) (*OS, error) {
	parent := filepath.Dir(filepath.Clean(directory))
	if _, err := os.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != filepath.Dir(parent) {
		if _, err := NewOS(parent); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	// The directory's own entry must be durable before any file in it counts as durable.
	if err := syncPath(parent); err != nil {
		return nil, err
	}
	return &OS{directory: directory}, nil
}

// OpenOS returns the FS for an existing directory and changes nothing on disk.
func OpenOS(directory string) (*OS, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	return &OS{directory: directory}, nil
}

// OpenReadOnly implements FS.
func (o *OS) OpenReadOnly(name string) (File, error) { return o.openFile(name, os.O_RDONLY) }

// OpenReadWrite implements FS.
func (o *OS) OpenReadWrite(name string) (File, error) { return o.openFile(name, os.O_RDWR|os.O_CREATE) }

func (o *OS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Join(o.directory, name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Rename implements FS.
func (o *OS) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(o.directory, oldName), filepath.Join(o.directory, newName))
}

// Remove implements FS.
func (o *OS) Remove(name string) error { return os.Remove(filepath.Join(o.directory, name)) }

// ListFiles implements FS.
func (o *OS) ListFiles() ([]string, error) {
	entries, err := os.ReadDir(o.directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// SyncDirectory implements FS.
func (o *OS) SyncDirectory() error { return syncPath(o.directory) }

func syncPath(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory; NTFS journals its entries.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type osFile struct{ *os.File }

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
