package store

import (
	"errors"
	"syscall"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// pageClearingFile keeps a segment writable beside an unreadable sector. The kernel reads a page before it changes part
// of it, and the last page before it extends the file. If a change fails with EIO and such a page is unreadable, that
// page is overwritten with zeros and the change is repeated. Its records are then corrupt, and are fetched again.
type pageClearingFile struct{ vfs.File }

func (f pageClearingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.applyChange(offset, offset+int64(len(data)), func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

func (f pageClearingFile) Truncate(size int64) error {
	return f.applyChange(size, size, func() error { return f.File.Truncate(size) })
}

// applyChange calls change, which modifies the bytes from start to end. It repeats the call only after it has cleared a page.
func (f pageClearingFile) applyChange(start, end int64, change func() error) error {
	changeError := change()
	if !errors.Is(changeError, syscall.EIO) {
		return changeError
	}
	size, err := f.GetSize()
	if err != nil {
		return errors.Join(changeError, err)
	}
	hasCleared := false
	for _, offset := range [...]int64{min(start, size), min(end, size)} {
		pageStart := offset - offset%pageSize
		if offset == pageStart || !errors.Is(readFull(f, make([]byte, min(pageSize, size-pageStart)), pageStart), syscall.EIO) {
			continue
		}
		if _, err := f.File.WriteAt(make([]byte, pageSize), pageStart); err != nil {
			return errors.Join(changeError, err)
		}
		hasCleared = true
	}
	if !hasCleared {
		return changeError
	}
	return change()
}
