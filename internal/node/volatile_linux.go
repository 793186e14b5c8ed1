package node

import (
	"errors"
	"os"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// listMounts is replaced in tests.
var listMounts = procfs.GetMounts

// findVolatileStorage names the memory that holds directory, or returns "" if none is known to.
func findVolatileStorage(directory string) (description string, err error) {
	var fileSystem unix.Statfs_t
	if err := callStatfs(directory, &fileSystem); err != nil {
		return "", err
	}
	switch uint32(fileSystem.Type) {
	case unix.TMPFS_MAGIC:
		return "tmpfs", nil
	case unix.RAMFS_MAGIC:
		return "ramfs", nil
	case unix.OVERLAYFS_SUPER_MAGIC:
		// The upper layer is often mounted outside this namespace, as by a container runtime or an initramfs.
		if isEvicted, err := evictSyncedPage(directory); err != nil {
			return "", err
		} else if !isEvicted {
			return "an overlay whose upper layer is in memory", nil
		}
	}
	// An overlay, a bind mount and a FUSE pass-through all report the capacity of the file system that takes their writes.
	mounts, _ := listMounts() // Without /proc, only the checks above apply.
	for _, mount := range mounts {
		isMemory := mount.FSType == "tmpfs" || strings.HasPrefix(mount.Source, "/dev/zram") || strings.HasPrefix(mount.Source, "/dev/ram")
		var other unix.Statfs_t
		if isMemory && callStatfs(mount.MountPoint, &other) == nil && other.Blocks > 0 && other.Blocks == fileSystem.Blocks && other.Files == fileSystem.Files {
			return mount.Source + ", which is in memory", nil
		}
	}
	return "", nil
}

// evictSyncedPage reports whether the kernel drops a synced page of a new file in directory from the page cache. It
// keeps a page that has no other copy.
func evictSyncedPage(directory string) (isEvicted bool, err error) {
	file, err := os.CreateTemp(directory, "probe")
	if err != nil {
		return false, err
	}
	defer file.Close()
	page := make([]byte, os.Getpagesize())
	_, err = file.Write(page)
	if err = errors.Join(err, os.Remove(file.Name()), file.Sync()); err != nil {
		return false, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(page), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, unix.Munmap(mapping)) }()
	// The kernel skips a page that it is using at that moment.
	const attemptCount = 10
	for range attemptCount {
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return false, err
		}
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(page)), uintptr(unsafe.Pointer(&residency)))
		if errno != 0 {
			return false, errno
		} else if residency&1 == 0 {
			return true, nil
		}
	}
	return false, nil
}
