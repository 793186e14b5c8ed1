//go:build unix

package node

import "syscall"

// readFreeBytes returns the space that is left for directory, or 0 after an error.
func readFreeBytes(directory string) uint64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(directory, &disk) != nil {
		return 0
	}
	return disk.Bavail * uint64(disk.Bsize)
}
