package vfs

import (
	"errors"
	"path/filepath"
	"strings"
)

// RemoveTemporaryFiles durably removes what interrupted calls of ReplaceFile for path have left. No call may be running.
func RemoveTemporaryFiles(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	directory := &OS{directory: filepath.Dir(path)}
	names, err := directory.ListFiles()
	for _, name := range names {
		if strings.HasPrefix(name, "."+filepath.Base(path)+".") && strings.HasSuffix(name, TemporarySuffix) {
			err = errors.Join(err, directory.Remove(name), directory.SyncDirectory())
		}
	}
	return err
}
