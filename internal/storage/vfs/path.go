package vfs

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// ReplaceFile durably replaces the file at path with what write produces, with mode 0600. After a crash or an error
// the file has either its old or its new contents. A symbolic link stays, and its target is replaced.
func ReplaceFile(path string, write func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// The directory is the user's, so the temporary name must not be that of another file.
	directory, name := &OS{directory: filepath.Dir(path)}, filepath.Base(path)
	err := replaceFile(directory, name, "."+name+"."+rand.Text()[:8]+TemporarySuffix, func(file *io.OffsetWriter) error {
		buffered := bufio.NewWriter(file)
		return errors.Join(write(buffered), buffered.Flush())
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// ReplaceFileData is ReplaceFile for contents that are in memory.
func ReplaceFileData(path string, data []byte) error {
	return ReplaceFile(path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// ReplaceSameFormat is ReplaceFileData for data whose first magicSize bytes identify its format. It refuses to replace
// a file of another format, so that a mistyped path cannot destroy a key or a list.
func ReplaceSameFormat(path string, data []byte, magicSize int) error {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() { // A pipe or a terminal has nothing to lose, and cannot be renamed over.
		return os.WriteFile(path, data, 0o600)
	}
	existing, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(existing) > 0 && !bytes.HasPrefix(existing, data[:magicSize]) {
		return fmt.Errorf("%s exists and has another format; choose another file", path)
	}
	return ReplaceFileData(path, data)
}

// CreateFile durably creates the file at path. It never replaces an existing file, and leaves none after an error.
func CreateFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return syncPath(filepath.Dir(path))
}
