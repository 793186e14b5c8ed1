package store

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// badPageFS has one page that is unreadable until all of it is overwritten. As in Linux, changing part of it reads it, and so
// does extending a file that ends in it.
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
	if size, _ := f.GetSize(); f.fs.overlapsPage(offset, end) || end > size && f.fs.overlapsPage(size, size) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func (f badPageFile) Truncate(size int64) error {
	if previousSize, _ := f.GetSize(); f.fs.overlapsPage(size, size) || f.fs.overlapsPage(previousSize, previousSize) {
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

// damageLastPage returns memory with the last page of its first segment unreadable.
func damageLastPage(t *testing.T, memory *vfs.Memory) *badPageFS {
	data, err := vfs.ReadFile(memory, formatSegmentName(0))
	requireNoError(t, err)
	return &badPageFS{FS: memory, name: formatSegmentName(0), pageOffset: int64(len(data)-1) / pageSize * pageSize}
}

// With 5 records the last page also holds the end of the index.
func TestBlockLogContinuesAfterAnUnreadableLastPage(t *testing.T) {
	for _, lastHeight := range []uint64{5, 100} {
		memory := vfs.NewMemory()
		requireNoError(t, openLogWithHeights(t, memory, listHeights(1, lastHeight)...).Close())
		fs := damageLastPage(t, memory)
		log := openLogWithHeights(t, fs, lastHeight+1)
		var corruptHeights []uint64
		for height := uint64(1); height <= lastHeight; height++ {
			entry := loadEntry(t, log, height)
			if _, err := log.Read(height); entry.offset+entry.size > fs.pageOffset {
				requireErrorIs(t, err, ErrCorrupt)
				corruptHeights = append(corruptHeights, height)
			}
		}
		requireNoError(t, log.Close())
		requireRecords(t, openLogWithHeights(t, fs, corruptHeights...), listHeights(1, lastHeight+1)...)
	}
}

func loadEntry(t *testing.T, log *BlockLog, height uint64) indexEntry {
	index, err := log.loadIndex(0)
	requireNoError(t, err)
	return index.entries[height]
}

func TestOpenBlockLogAppendsToAnUnreadableLastPage(t *testing.T) {
	memory := vfs.NewMemory()
	requireNoError(t, openLogWithHeights(t, memory, listHeights(1, 100)...).Close())
	fs := damageLastPage(t, memory)
	fs.isReplaced = true
	log := openLogWithHeights(t, fs)
	fs.isReplaced = false
	requireNoError(t, log.Append(makeRecord(101)))
	memory.Crash(nil)
	requireRecords(t, openLogWithHeights(t, fs), 1, 101)
}

func TestUnreadablePageAtTheEndOfTheIndexIsCleared(t *testing.T) {
	fs := &badPageFS{FS: vfs.NewMemory(), name: formatSegmentName(0), pageOffset: recordsOffset / pageSize * pageSize, isReplaced: true}
	requireNoError(t, openLogWithHeights(t, fs, listHeights(1, 100)...).Close())
	fs.isReplaced = false
	requireRecords(t, openLogWithHeights(t, fs, HeightsPerSegment-1), 100, HeightsPerSegment-1)
}

func TestCrashAfterAnUnreadableLastPageLosesNoAppendedRecord(t *testing.T) {
	for seed := range uint64(40) {
		random, lastHeight := rand.New(rand.NewPCG(seed, 0)), []uint64{5, 100}[seed%2]
		original := vfs.NewMemory()
		requireNoError(t, openLogWithHeights(t, original, listHeights(1, lastHeight)...).Close())
		if seed%4 < 2 {
			original.Crash(nil) // The last record has no index entry.
		}
		for operationCount, err := 0, vfs.ErrCrashed; err != nil; operationCount++ {
			requireErrorIs(t, err, vfs.ErrCrashed)
			memory := original.Clone()
			fs := damageLastPage(t, memory)
			memory.HaltAfter(operationCount)
			var log *BlockLog
			var appended []uint64
			for log, err = OpenBlockLog(fs); err == nil && len(appended) < 3; {
				height := lastHeight + 1 + uint64(len(appended))
				if err = log.Append(makeRecord(height)); err == nil {
					appended = append(appended, height)
				}
			}
			memory.Crash(random)
			requireRecords(t, openLogWithHeights(t, fs, 200), append(appended, 200)...)
		}
	}
}
