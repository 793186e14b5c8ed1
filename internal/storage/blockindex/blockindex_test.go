package blockindex

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const testKeyCount = 3000

// getTestValue returns nil for odd keys, and for some keys more than a bucket.
func getTestValue(key uint32) []byte {
	switch {
	case key%2 == 1 || key == 0 || key >= testKeyCount:
		return nil
	case key%500 == 0:
		return bytes.Repeat([]byte{byte(key)}, 3*maxBucketSize)
	}
	return bytes.Repeat([]byte{byte(key)}, 1+int(key%50))
}

func buildTestTable() *Builder {
	var builder Builder
	for key := range uint32(testKeyCount) {
		if value := getTestValue(key); value != nil {
			builder.AddValue(key, value)
		}
	}
	return &builder
}

// newTestStore returns a store on a disk that has room for tableCount test tables beyond minFreeBytes.
func newTestStore(tableCount *int) (*Store, *vfs.Memory) {
	fs, tableSize := vfs.NewMemory(), len(buildTestTable().data)
	return NewStore(fs, func() uint64 { return uint64(minFreeBytes + int64(*tableCount*tableSize) - fs.GetUsedBytes()) }), fs
}

func addTestTable(t *testing.T, store *Store, height uint64) {
	t.Helper()
	if err := store.AddTable(TableID{Height: height}, buildTestTable()); err != nil {
		t.Fatal(err)
	}
}

func TestEachValueIsFoundInOneSmallBucket(t *testing.T) {
	store, _ := newTestStore(new(1))
	addTestTable(t, store, 1)
	for key := range uint32(testKeyCount + 2) {
		if value, err := store.FindValue(TableID{Height: 1}, key); err != nil || !bytes.Equal(value, getTestValue(key)) {
			t.Fatalf("key %d has %d bytes and the error %v, expected %d bytes", key, len(value), err, len(getTestValue(key)))
		}
	}
	var start uint32
	for _, current := range store.order[0].buckets {
		if size := int(current.end - start); size > max(maxBucketSize, len(getTestValue(current.firstKey))+4) {
			t.Errorf("the bucket of key %d has %d bytes", current.firstKey, size)
		}
		start = current.end
	}
	if _, err := store.FindValue(TableID{Height: 1, Kind: 1}, 2); !errors.Is(err, ErrNotIndexed) {
		t.Errorf("a table of another kind gives %v, expected ErrNotIndexed", err)
	}
}

func TestDamagedTableFailsUntilItIsAddedAgain(t *testing.T) {
	for name, damage := range map[string]func(*vfs.Memory, string) bool{
		"flipped bit": func(fs *vfs.Memory, name string) bool { return fs.FlipBit(name, 20) },
		"deleted":     func(fs *vfs.Memory, name string) bool { return fs.Remove(name) == nil },
		"truncated":   func(fs *vfs.Memory, name string) bool { return vfs.WriteFileAtomic(fs, name, []byte{2}) == nil },
	} {
		store, fs := newTestStore(new(2))
		addTestTable(t, store, 1)
		if !damage(fs, store.order[0].fileName) {
			t.Fatalf("%s: the file is not damaged", name)
		}
		if value, err := store.FindValue(TableID{Height: 1}, 2); err == nil {
			t.Errorf("%s: the value is %x, expected an error", name, value)
		}
		addTestTable(t, store, 1)
		addTestTable(t, store, 2) // It may evict the damaged file.
		if value, err := store.FindValue(TableID{Height: 1}, 2); err != nil || !bytes.Equal(value, getTestValue(2)) {
			t.Errorf("%s: the new table gives %x and %v", name, value, err)
		}
	}
}

func TestTablesYieldToAFullDiskAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tableCount := 3
		store, fs := newTestStore(&tableCount)
		requireTables := func(first, end uint64) {
			t.Helper()
			for height := range uint64(10) {
				if isStored := store.HasTable(TableID{Height: height}); isStored != (height >= first && height < end) {
					t.Fatalf("table %d is stored: %t, expected only the tables from %d to before %d", height, isStored, first, end)
				}
			}
			if names, _ := fs.ListFiles(); len(names) != int(end-first) {
				t.Fatalf("the files are %v, expected %d", names, end-first)
			}
		}
		for height := range uint64(5) {
			addTestTable(t, store, height)
		}
		requireTables(2, 5)
		tableCount = 1
		store.EvictTables(0)
		requireTables(4, 5)
		time.Sleep(tableLifetime + time.Second)
		store.EvictTables(0)
		requireTables(0, 0)
		if tableCount = 0; !errors.Is(store.AddTable(TableID{}, buildTestTable()), ErrNoSpace) {
			t.Error("a table was added to a full disk")
		}
		tableCount = 1
		addTestTable(t, store, 7)
		store = NewStore(fs, nil)
		if err := store.RemoveStaleFiles(); err != nil {
			t.Fatal(err)
		}
		requireTables(0, 0)
	})
}

func TestTableCountIsBounded(t *testing.T) {
	store := NewStore(vfs.NewMemory(), func() uint64 { return 1 << 40 })
	for height := range uint64(maxTableCount + 10) {
		if err := store.AddTable(TableID{Height: height}, new(Builder)); err != nil {
			t.Fatal(err)
		}
	}
	if len(store.tables) != maxTableCount || store.HasTable(TableID{Height: 9}) {
		t.Errorf("the store has %d tables, expected the latest %d", len(store.tables), maxTableCount)
	}
}
