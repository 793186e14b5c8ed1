package web

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/util/vfsutil"
	"github.com/ncruces/go-sqlite3/vfs"
)

// faultyDisk fails writes and syncs of the write-ahead log in one directory. After setFailing it fails the first
// operation, then the second after that failure, then the third, and so on. Work that is repeated after each failure
// therefore fails once at each of its operations, and then succeeds.
type faultyDisk struct {
	mutex                                sync.Mutex
	isFailing                            bool
	allowedCount, usedCount, failedCount int
}

// faultyDisks holds the *faultyDisk of each directory.
var faultyDisks sync.Map

var registerFaultyVFS = sync.OnceFunc(func() { vfs.Register("adiantum", faultyVFS{vfs.Find("adiantum")}) })

func attachFaultyDisk(t *testing.T, directory string) *faultyDisk {
	registerFaultyVFS()
	directory, err := filepath.EvalSymlinks(directory)
	requireNoError(t, err)
	disk := new(faultyDisk)
	faultyDisks.Store(directory, disk)
	return disk
}

func (d *faultyDisk) setFailing(isFailing bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFailing, d.allowedCount, d.usedCount = isFailing, 0, 0
}

func (d *faultyDisk) getFailureCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failedCount
}

func (d *faultyDisk) admitOperation() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.usedCount++; !d.isFailing || d.usedCount <= d.allowedCount {
		return true
	}
	d.allowedCount, d.usedCount, d.failedCount = d.allowedCount+1, 0, d.failedCount+1
	return false
}

type faultyVFS struct{ vfs.VFS }

func (v faultyVFS) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	file, openedFlags, err := vfsutil.WrapOpenFilename(v.VFS, name, flags)
	if disk, isAttached := faultyDisks.Load(filepath.Dir(name.String())); err == nil && isAttached && flags&vfs.OPEN_WAL != 0 {
		file = faultyFile{file, disk.(*faultyDisk)}
	}
	return file, openedFlags, err
}

type faultyFile struct {
	vfs.File
	disk *faultyDisk
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.disk.admitOperation() {
		return 0, sqlite3.FULL
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Sync(flags vfs.SyncFlag) error {
	if !f.disk.admitOperation() {
		return sqlite3.IOERR_FSYNC
	}
	return f.File.Sync(flags)
}
