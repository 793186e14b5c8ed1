//go:build unix

package release

import (
	"fmt"
	"os"
	"syscall"
)

// Exec replaces this process by the executable at path, with the same arguments, environment and process ID. It returns
// only an error. It refuses another user's file, or a compromised validator could run code as an operator who uses sudo.
func Exec(path string) error {
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	if int(status.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d; start the validator as that user", path, status.Uid)
	}
	return fmt.Errorf("start %s: %w", path, syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ()))
}
