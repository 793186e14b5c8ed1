package node

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// callStatx and readGeneration are replaced in tests, to imitate other file systems.
var (
	callStatx      = unix.Statx
	readGeneration = readInodeGeneration
)

// readFileIdentity omits the device number, which can change at a reboot.
func readFileIdentity(path string) (fileIdentity, error) {
	var status unix.Statx_t
	err := callStatx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	identity := fileIdentity{Inode: status.Ino, BirthTime: status.Btime.Sec*1e9 + int64(status.Btime.Nsec)}
	if err == nil && identity.BirthTime == 0 {
		identity.Generation = readGeneration(path)
	}
	return identity, err
}

// readInodeGeneration returns 0 if the file system reports none.
func readInodeGeneration(path string) uint32 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	// FS_IOC_GETVERSION, which package unix lacks, differs from FS_IOC_GETFLAGS only in its type byte.
	generation, _ := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS&^0xff00|'v'<<8)
	return generation
}

func readFileTimes(path string) (modifiedAt, changedAt time.Time, err error) {
	var status unix.Statx_t
	err = callStatx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS, &status)
	return time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)), time.Unix(status.Ctime.Sec, int64(status.Ctime.Nsec)), err
}
