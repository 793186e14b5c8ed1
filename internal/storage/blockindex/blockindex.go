// Package blockindex keeps tables that are derived from blocks in files, and finds one key's value with one read.
//
// A file is a sequence of buckets, each a sequence of a varint key and a sized value, ascending by key. The buckets'
// offsets and checksums are only in memory, so nothing is synced and no file outlasts the process. A table that is
// missing, evicted or damaged is built again from its block.
package blockindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	// maxBucketSize is exceeded only by a bucket with one value.
	maxBucketSize = 4096
	// maxTotalSize and maxTableCount also bound the memory, to about 20 MB.
	maxTotalSize  = 4 << 30
	maxTableCount = 20_000
	// minFreeBytes of the disk are left to data that cannot be derived.
	minFreeBytes = 2 << 30
	// tableLifetime keeps a copy of a block's contents from staying long after the block has left the block log.
	tableLifetime = 24 * time.Hour
)

var (
	// ErrNotIndexed means that the store has no table with the ID.
	ErrNotIndexed = errors.New("table is not stored")
	// ErrNoSpace means that a table would leave less than 2 GiB of the disk free.
	ErrNoSpace = errors.New("free disk space is below the minimum for an index")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// TableID names a table. The caller defines the kinds.
type TableID struct {
	Height uint64
	Kind   uint8
}

type bucket struct{ firstKey, end, checksum uint32 }

// Builder encodes a table of less than 4 GiB. The zero value is empty.
type Builder struct {
	data    []byte
	buckets []bucket
	// bucketStart is the offset of the last bucket.
	bucketStart int
}

// AddValue must be called in ascending order of key. It does not retain value.
func (b *Builder) AddValue(key uint32, value []byte) {
	start := len(b.data)
	b.data = wire.AppendSized(binary.AppendUvarint(b.data, uint64(key)), value)
	if start == 0 || len(b.data)-b.bucketStart > maxBucketSize {
		b.buckets, b.bucketStart = append(b.buckets, bucket{firstKey: key}), start
	}
	b.buckets[len(b.buckets)-1].end = uint32(len(b.data))
}

// table is immutable.
type table struct {
	id       TableID
	fileName string
	buckets  []bucket
	size     int64
	addedAt  time.Time
}

// Store holds the latest tables. FindValue and HasTable are safe for concurrent use, and never wait for a write. One
// goroutine calls the other methods.
type Store struct {
	fs           vfs.FS
	getFreeBytes func() uint64

	order     []*table // oldest first
	totalSize int64
	fileCount uint64

	mutex  sync.Mutex
	tables map[TableID]*table
}

// NewStore returns an empty store, which owns all files of fs.
func NewStore(fs vfs.FS, getFreeBytes func() uint64) *Store {
	return &Store{fs: fs, getFreeBytes: getFreeBytes, tables: make(map[TableID]*table)}
}

// RemoveStaleFiles deletes the files of an earlier process. It must precede the first AddTable.
func (s *Store) RemoveStaleFiles() error {
	names, err := s.fs.ListFiles()
	for _, name := range names {
		err = errors.Join(err, s.fs.Remove(name))
	}
	return err
}

// AddTable stores the contents of builder, in place of any table with id.
func (s *Store) AddTable(id TableID, builder *Builder) error {
	s.fileCount++
	added := &table{
		id: id, fileName: strconv.FormatUint(s.fileCount, 10) + vfs.TemporarySuffix,
		buckets: slices.Clone(builder.buckets), size: int64(len(builder.data)), addedAt: time.Now(),
	}
	if !s.EvictTables(added.size) {
		return ErrNoSpace
	}
	var start uint32
	for index := range added.buckets {
		current := &added.buckets[index]
		current.checksum, start = crc32.Checksum(builder.data[start:current.end], castagnoliTable), current.end
	}
	file, err := s.fs.OpenReadWrite(added.fileName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(builder.data, 0)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, s.fs.Remove(added.fileName))
	}
	s.order, s.totalSize = append(s.order, added), s.totalSize+added.size
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tables[id] = added
	return nil
}

// EvictTables removes the expired tables, and the oldest until one of addedSize bytes fits. It reports whether it does.
func (s *Store) EvictTables(addedSize int64) bool {
	maxSize := min(maxTotalSize, s.totalSize+int64(min(s.getFreeBytes(), maxTotalSize+minFreeBytes))-minFreeBytes) - addedSize
	for len(s.order) > 0 && (s.totalSize > maxSize || len(s.order) >= maxTableCount || time.Since(s.order[0].addedAt) > tableLifetime) {
		oldest := s.order[0]
		s.order[0], s.order, s.totalSize = nil, s.order[1:], s.totalSize-oldest.size
		s.mutex.Lock()
		if s.tables[oldest.id] == oldest {
			delete(s.tables, oldest.id)
		}
		s.mutex.Unlock()
		_ = s.fs.Remove(oldest.fileName) // The next start removes a file that remains.
	}
	return s.totalSize <= maxSize
}

func (s *Store) getTable(id TableID) *table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tables[id]
}

// HasTable reports whether a table with id is stored.
func (s *Store) HasTable(id TableID) bool { return s.getTable(id) != nil }

// FindValue returns the value of key, or nil if the table lacks it. After any error the table should be added again.
func (s *Store) FindValue(id TableID, key uint32) ([]byte, error) {
	stored := s.getTable(id)
	if stored == nil {
		return nil, ErrNotIndexed
	}
	index := sort.Search(len(stored.buckets), func(index int) bool { return stored.buckets[index].firstKey > key }) - 1
	if index < 0 {
		return nil, nil
	}
	data, err := s.readBucket(stored, index)
	if err != nil {
		return nil, fmt.Errorf("read bucket %d of the index of block %d: %w", index, id.Height, err)
	}
	for reader := wire.NewReader(data); reader.Len() > 0 && reader.Err() == nil; {
		if storedKey, value := reader.Uvarint(), reader.Sized(len(data)); storedKey == uint64(key) {
			return value, nil
		}
	}
	return nil, nil
}

func (s *Store) readBucket(stored *table, index int) ([]byte, error) {
	var start uint32
	if index > 0 {
		start = stored.buckets[index-1].end
	}
	file, err := s.fs.OpenReadOnly(stored.fileName)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Closing a read-only file cannot lose data.
	data := make([]byte, stored.buckets[index].end-start)
	if count, err := file.ReadAt(data, int64(start)); count < len(data) {
		return nil, err
	}
	if crc32.Checksum(data, castagnoliTable) != stored.buckets[index].checksum {
		return nil, errors.New("checksum does not match")
	}
	return data, nil
}
