package node

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileIdentity omits the device number, which can change at a reboot.
func readFileIdentity(path string) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Sprintf("%d:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), err
}
