package node

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// These are replaced in tests, to imitate other file systems.
var (
	callStatx      = unix.Statx
	callStatfs     = unix.Statfs
	readGeneration = readInodeGeneration
)

const zfsMagic = 0x2fc12fc1

// stableFileSystems keep a file's inode number for its life. Others, such as FAT and most FUSE drivers, may assign a
// new one at each mount.
var stableFileSystems = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
	unix.OVERLAYFS_SUPER_MAGIC, unix.TMPFS_MAGIC,
}

// readFileIdentity returns the zero identity with any error. It omits the device number, which can change at a reboot.
func readFileIdentity(path string) (fileIdentity, error) {
	var fileSystem unix.Statfs_t
	if err := callStatfs(path, &fileSystem); err != nil {
		return fileIdentity{}, fmt.Errorf("statfs: %w", err)
	} else if !slices.Contains(stableFileSystems, uint32(fileSystem.Type)) {
		return fileIdentity{}, fmt.Errorf("file system type %#x may renumber its inodes at a mount", uint32(fileSystem.Type))
	}
	var status unix.Statx_t
	if err := callStatx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return fileIdentity{}, fmt.Errorf("statx: %w", err)
	}
	if birthTime := status.Btime.Sec*1e9 + int64(status.Btime.Nsec); birthTime != 0 {
		return fileIdentity{Inode: status.Ino, BirthTime: birthTime}, nil
	}
	generation, err := readGeneration(path)
	if err != nil {
		return fileIdentity{}, fmt.Errorf("file system reports neither birth times nor inode generations: %w", err)
	}
	return fileIdentity{Inode: status.Ino, Generation: generation}, nil
}

func readInodeGeneration(path string) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// FS_IOC_GETVERSION, which package unix lacks, differs from FS_IOC_GETFLAGS only in its type byte. Its argument is a
	// C long, which has the size of an int.
	generation, err := unix.IoctlGetInt(int(file.Fd()), unix.FS_IOC_GETFLAGS&^0xff00|'v'<<8)
	if err == nil && generation == 0 {
		err = errors.New("inode generation is 0")
	}
	return uint32(generation), err
}
