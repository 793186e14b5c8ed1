//go:build unix

package client

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileIdentity omits the device number, which can change at a reboot.
func readFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprint(status.Ino, status.Ctim.Nano()), err
}
