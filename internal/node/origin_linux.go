package node

import "golang.org/x/sys/unix"

// callStatx is replaced in tests, to imitate other file systems.
var callStatx = unix.Statx

// readFileIdentity omits the device number, which can change at a reboot.
func readFileIdentity(path string) (fileIdentity, error) {
	var status unix.Statx_t
	err := callStatx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	return fileIdentity{Inode: status.Ino, BirthTime: status.Btime.Sec*1e9 + int64(status.Btime.Nsec)}, err
}
