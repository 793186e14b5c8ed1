package vfs

import (
	"io"
	iofs "io/fs"
	"math/rand/v2"
	"slices"
)

// inode holds the readable and the durable contents of an in-memory file.
type inode struct {
	data        []byte
	durableData []byte
	unsynced    []fileChange
}

// fileChange writes data at offset, or sets the length to offset if isTruncation.
type fileChange struct {
	offset       int64
	data         []byte
	isTruncation bool
}

func (c fileChange) applyTo(contents []byte) []byte {
	end := int(c.offset) + len(c.data)
	if end > len(contents) {
		contents = append(contents, make([]byte, end-len(contents))...)
	}
	if c.isTruncation {
		return contents[:end]
	}
	copy(contents[c.offset:], c.data)
	return contents
}

// discardUnsynced reverts to the durable contents plus a random part of the unsynced changes.
func (n *inode) discardUnsynced(random *rand.Rand) {
	for _, change := range n.unsynced {
		if random == nil || random.IntN(3) == 0 {
			continue
		}
		if len(change.data) > 0 && random.IntN(2) == 0 {
			// Only a sub-range of a torn write reaches the disk.
			end := random.IntN(len(change.data)) + 1
			start := random.IntN(end) * random.IntN(2)
			change = fileChange{offset: change.offset + int64(start), data: change.data[start:end]}
		}
		n.durableData = change.applyTo(n.durableData)
	}
	n.data, n.unsynced = slices.Clone(n.durableData), nil
}

type memoryFile struct {
	fs         *Memory
	node       *inode
	generation int
	isWritable bool
	isClosed   bool
}

func (f *memoryFile) checkOpen() error {
	switch {
	case f.isClosed:
		return iofs.ErrClosed
	case f.generation != f.fs.generation:
		return ErrCrashed
	default:
		return nil
	}
}

func (f *memoryFile) beginModification() error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	if !f.isWritable {
		return iofs.ErrPermission
	}
	return f.fs.beginModification()
}

func (f *memoryFile) applyChange(change fileChange) {
	f.node.data = change.applyTo(f.node.data)
	f.node.unsynced = append(f.node.unsynced, change)
}

// computeSizeLimit returns the greatest size up to requestedSize that the capacity permits.
func (f *memoryFile) computeSizeLimit(requestedSize int64) int64 {
	if f.fs.capacity == 0 {
		return requestedSize
	}
	return min(requestedSize, int64(len(f.node.data))+max(0, f.fs.capacity-f.fs.sumFileSizes()))
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.checkOpen(); err != nil {
		return 0, err
	}
	count := copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.beginModification(); err != nil {
		return 0, err
	}
	count := int(max(0, f.computeSizeLimit(offset+int64(len(data)))-offset))
	if count > 0 {
		f.applyChange(fileChange{offset: offset, data: slices.Clone(data[:count])})
	}
	if count < len(data) {
		return count, ErrDiskFull
	}
	return count, nil
}

func (f *memoryFile) GetSize() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(len(f.node.data)), f.checkOpen()
}

func (f *memoryFile) Truncate(size int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.beginModification(); err != nil {
		return err
	}
	if f.computeSizeLimit(size) < size {
		return ErrDiskFull
	}
	f.applyChange(fileChange{offset: size, isTruncation: true})
	return nil
}

func (f *memoryFile) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.beginModification(); err != nil {
		return err
	}
	changes := f.node.unsynced
	f.node.unsynced = nil
	if f.fs.isSyncFailing {
		f.fs.isSyncFailing = false
		return ErrSyncFailed
	}
	for _, change := range changes {
		f.node.durableData = change.applyTo(f.node.durableData)
	}
	return nil
}

func (f *memoryFile) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed {
		return iofs.ErrClosed
	}
	f.isClosed = true
	return nil
}

func (*memoryFile) Prefetch(_, _ int64) {}
