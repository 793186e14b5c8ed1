package inprocess

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// createMemoryDirectory returns a temporary directory on tmpfs. It falls back to the disk if tmpfs has too little free
// space, or lacks the birth times by which a validator tells its directory from a copy.
func createMemoryDirectory(t *testing.T) string {
	const parent, minFreeBytes = "/dev/shm", 4 << 30
	var status unix.Statfs_t
	if unix.Statfs(parent, &status) != nil || status.Bavail*uint64(status.Bsize) < minFreeBytes {
		return t.TempDir()
	}
	var times unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, parent, 0, unix.STATX_BTIME, &times) != nil || times.Mask&unix.STATX_BTIME == 0 {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp(parent, "mixledger-test")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}
