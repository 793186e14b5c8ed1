//go:build unix

package release

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Exec replaces this process by the executable at path, with the same arguments, environment and process ID. It returns
// only an error. It refuses what another user can have chosen, or a compromised validator could run code as an operator
// who uses sudo.
func Exec(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	// No rename of a parent directory can change what this name resolves to. Only Linux has it.
	pinnedDirectory := fmt.Sprint("/proc/self/fd/", directory.Fd())
	if _, err := os.Stat(pinnedDirectory); err != nil {
		pinnedDirectory = directory.Name()
	}
	pinnedPath := filepath.Join(pinnedDirectory, filepath.Base(path))
	if info, err := directory.Stat(); err != nil {
		return err
	} else if err := checkExclusiveOwner(directory.Name(), info); err != nil {
		return err
	}
	if info, err := os.Lstat(pinnedPath); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	} else if err := checkExclusiveOwner(path, info); err != nil {
		return err
	}
	return fmt.Errorf("start %s: %w", path, syscall.Exec(pinnedPath, append([]string{path}, os.Args[1:]...), os.Environ()))
}

// checkExclusiveOwner returns an error if another user than the effective one can modify the file at path.
func checkExclusiveOwner(path string, info fs.FileInfo) error {
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d; start the validator as that user", path, owner)
	} else if info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("other users can modify %s; set its mode to 700", path)
	}
	return nil
}

// checkModifiers returns the error that Exec would for the owner and the mode of path.
func checkModifiers(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return checkExclusiveOwner(path, info)
}
