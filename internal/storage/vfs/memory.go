package vfs

import (
	"errors"
	iofs "io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
)

// Errors that a Memory returns for injected faults.
var (
	ErrCrashed    = errors.New("file system has crashed")
	ErrDiskFull   = errors.New("no space left on device")
	ErrSyncFailed = errors.New("fsync failed")
)

// Memory is an in-memory FS that tracks which changes are durable and injects
// faults. Its behaviour is a deterministic function of the calls and of the
// random source given to Crash.
type Memory struct {
	readOnlyNames sync.Map

	mutex sync.Mutex
	files map[string]*inode
	// durableFiles is the directory as of the last SyncDirectory, and
	// pendingLinks lists the later directory changes in order.
	durableFiles map[string]*inode
	pendingLinks []linkChange
	// generation invalidates the handles that were open at a crash.
	generation int

	capacity            int64
	operationsUntilHalt int
	isHaltScheduled     bool
	isSyncFailing       bool
}

// linkChange atomically removes removedName and points addedName at node. Either name may be empty.
type linkChange struct {
	removedName, addedName string
	node                   *inode
}

func (c linkChange) applyTo(files map[string]*inode) {
	delete(files, c.removedName)
	if c.addedName != "" {
		files[c.addedName] = c.node
	}
}

// NewMemory returns an empty file system without faults.
func NewMemory() *Memory {
	return &Memory{files: make(map[string]*inode), durableFiles: make(map[string]*inode)}
}

// Crash simulates a power loss and a reboot: open handles become invalid and
// injected faults other than the capacity end. With a nil random, all unsynced
// changes are lost. Otherwise each unsynced write is independently kept, lost
// or torn, and a random prefix of the unsynced directory changes is kept.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if random != nil {
		for _, change := range m.pendingLinks[:random.IntN(len(m.pendingLinks)+1)] {
			change.applyTo(m.durableFiles)
		}
	}
	m.files, m.pendingLinks = maps.Clone(m.durableFiles), nil
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		m.files[name].discardUnsynced(random)
	}
	m.endProcess()
}

// KillProcess simulates the end of the process without a power loss: open
// handles become invalid and injected faults other than the capacity end, but
// unsynced changes remain readable and remain unsynced.
func (m *Memory) KillProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endProcess()
}

func (m *Memory) endProcess() {
	m.generation++
	m.isHaltScheduled, m.isSyncFailing = false, false
}

// HaltAfter lets operationCount more modifying operations succeed. Later ones
// return ErrCrashed until Crash or KillProcess is called.
func (m *Memory) HaltAfter(operationCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isHaltScheduled, m.operationsUntilHalt = true, operationCount
}

// FailNextSync makes the next File.Sync return ErrSyncFailed. As on Linux, the
// affected writes stay readable, and no later Sync makes them durable.
func (m *Memory) FailNextSync() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isSyncFailing = true
}

// ClearFaults cancels HaltAfter, FailNextSync and SetCapacity.
func (m *Memory) ClearFaults() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isHaltScheduled, m.isSyncFailing, m.capacity = false, false, 0
}

// SetCapacity limits the total size of all files to byteCount; 0 removes the
// limit. A write that exceeds it is partial and returns ErrDiskFull.
func (m *Memory) SetCapacity(byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = byteCount
}

// GetUsedBytes returns the total size of all files.
func (m *Memory) GetUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileSizes()
}

func (m *Memory) sumFileSizes() int64 {
	var total int64
	for _, node := range m.files {
		total += int64(len(node.data))
	}
	return total
}

// FlipBit inverts bit number bitIndex, modulo the file's length in bits, of the
// file name. It reports whether the file exists and is not empty.
func (m *Memory) FlipBit(name string, bitIndex uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[name]
	if node == nil || len(node.data) == 0 {
		return false
	}
	offset, mask := bitIndex/8%uint64(len(node.data)), byte(1)<<(bitIndex%8)
	node.data[offset] ^= mask
	if offset < uint64(len(node.durableData)) {
		node.durableData[offset] ^= mask
	}
	return true
}

// Clone returns an independent file system in which the current contents are
// durable, like a restored backup.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory()
	for name, node := range m.files {
		clone.files[name] = &inode{data: slices.Clone(node.data), durableData: slices.Clone(node.data)}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// beginModification counts one modifying operation against HaltAfter.
func (m *Memory) beginModification() error {
	if m.isHaltScheduled {
		if m.operationsUntilHalt == 0 {
			return ErrCrashed
		}
		m.operationsUntilHalt--
	}
	return nil
}

func (m *Memory) changeLink(change linkChange) error {
	if err := m.beginModification(); err != nil {
		return err
	}
	change.applyTo(m.files)
	m.pendingLinks = append(m.pendingLinks, change)
	return nil
}

func newNotExistError(operation, name string) error {
	return &iofs.PathError{Op: operation, Path: name, Err: iofs.ErrNotExist}
}

// OpenReadOnly implements FS.
func (m *Memory) OpenReadOnly(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[name]
	if node == nil {
		return nil, newNotExistError("open", name)
	}
	return &memoryFile{fs: m, node: node, generation: m.generation}, nil
}

// OpenReadWrite implements FS.
func (m *Memory) OpenReadWrite(name string) (File, error) {
	if _, isReadOnly := m.readOnlyNames.Load(name); isReadOnly {
		return nil, &iofs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] == nil {
		if err := m.changeLink(linkChange{addedName: name, node: new(inode)}); err != nil {
			return nil, err
		}
	}
	return &memoryFile{fs: m, node: m.files[name], generation: m.generation, isWritable: true}, nil
}

// Rename implements FS.
func (m *Memory) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[oldName] == nil {
		return newNotExistError("rename", oldName)
	}
	return m.changeLink(linkChange{removedName: oldName, addedName: newName, node: m.files[oldName]})
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] == nil {
		return newNotExistError("remove", name)
	}
	return m.changeLink(linkChange{removedName: name})
}

// ListFiles implements FS.
func (m *Memory) ListFiles() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.beginModification(); err != nil {
		return err
	}
	for _, change := range m.pendingLinks {
		change.applyTo(m.durableFiles)
	}
	m.pendingLinks = nil
	return nil
}

// SetReadOnly makes OpenReadWrite of the file name fail, as for a link to a read-only mount.
func (m *Memory) SetReadOnly(name string) { m.readOnlyNames.Store(name, true) }
