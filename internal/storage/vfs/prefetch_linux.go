package vfs

import "golang.org/x/sys/unix"

func (f osFile) Prefetch(offset, size int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_WILLNEED) // A failure costs only speed.
}
