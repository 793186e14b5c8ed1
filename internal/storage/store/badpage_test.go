package store

import (
	"syscall"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// badPageFS has one page that is unreadable until all of it is overwritten. As in Linux, changing part of it reads it.
type badPageFS struct {
	vfs.FS
	name       string
	pageOffset int64
	isReplaced bool
}

type badPageFile struct {
	vfs.File
	fs *badPageFS
}

func (fs *badPageFS) OpenReadOnly(name string) (vfs.File, error) { return fs.OpenReadWrite(name) }

func (fs *badPageFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name)
	if err != nil || name != fs.name {
		return file, err
	}
	return badPageFile{file, fs}, nil
}

func (fs *badPageFS) overlapsPage(start, end int64) bool {
	return !fs.isReplaced && start < fs.pageOffset+pageSize && fs.pageOffset < end
}

func (f badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.overlapsPage(offset, offset+int64(len(buffer))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f badPageFile) WriteAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	f.fs.isReplaced = f.fs.isReplaced || offset <= f.fs.pageOffset && f.fs.pageOffset+pageSize <= end
	if f.fs.overlapsPage(offset, end) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func (f badPageFile) Truncate(size int64) error {
	if f.fs.overlapsPage(size, size) {
		return syscall.EIO
	}
	return f.File.Truncate(size)
}

func TestStateFileOverwritesAnUnreadablePage(t *testing.T) {
	for _, name := range []string{"state.0", "state.1"} {
		for _, pageOffset := range []int64{0, pageSize} {
			fs := &badPageFS{FS: vfs.NewMemory(), name: name, pageOffset: pageOffset, isReplaced: true}
			state, err := OpenStateFile(fs, "state")
			requireNoError(t, err)
			requireNoError(t, state.Save([]byte("first")))
			requireNoError(t, state.Save([]byte("second")))
			fs.isReplaced = false
			state, err = OpenStateFile(fs, "state")
			requireNoError(t, err)
			value, err := state.Load()
			requireNoError(t, err)
			_, err = state.Scrub(value)
			if err != nil || string(value) != "second" || !fs.isReplaced {
				t.Errorf("%s at %d: the value is %q, Scrub returned %v, and isReplaced is %v", name, pageOffset, value, err, fs.isReplaced)
			}
		}
	}
}

func TestKnownIssueUnreadableLastPageOfTheBlockLogPreventsAStart(t *testing.T) {
	fs := &badPageFS{FS: vfs.NewMemory(), name: "blocks-00000000000000000000.log", isReplaced: true}
	requireNoError(t, openLogWithHeights(t, fs, listHeights(1, 5)...).Close())
	data, err := vfs.ReadFile(fs, fs.name)
	requireNoError(t, err)
	fs.pageOffset, fs.isReplaced = int64(len(data)-1)/pageSize*pageSize, false
	log, err := OpenBlockLog(fs)
	if err == nil {
		err = log.Append(makeRecord(6))
	}
	knownissue.ExpectFailure(t, err)
}
