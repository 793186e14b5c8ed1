// These tests use one goroutine, and take minutes under the race detector.
//go:build !race

package client

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// countingFS counts the bytes of the files that are renamed into place.
type countingFS struct {
	*vfs.Memory
	writtenBytes int
}

func (c *countingFS) Rename(oldName, newName string) error {
	data, _ := vfs.ReadFile(c.Memory, oldName)
	c.writtenBytes += len(data)
	return c.Memory.Rename(oldName, newName)
}

func TestQueuingWritesAboutOnePaddingUnitPerPayment(t *testing.T) {
	t.Parallel()
	network, files := newOfflineNetwork(t), &countingFS{Memory: vfs.NewMemory()}
	store, err := createStore(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	wallet := openOfflineClient(t, network, store)
	for number := range DefaultMaxQueuedRows {
		_, err := wallet.Pay(Order{Key: fmt.Sprint(number), Outputs: []Output{newOutput(1, 1)}})
		requireNoError(t, err)
	}
	if mean := files.writtenBytes / DefaultMaxQueuedRows; mean > 2*dataPadding {
		t.Errorf("a payment wrote %d bytes on average, expected at most %d", mean, 2*dataPadding)
	}
	store, err = openStore(files, "p")
	requireNoError(t, err)
	if count := len(openOfflineClient(t, network, store).ListPayments()); count != DefaultMaxQueuedRows {
		t.Errorf("%d payments after reopening, expected %d", count, DefaultMaxQueuedRows)
	}
}

func TestPowerLossWithSegmentsLeavesTheOldOrTheNewRecords(t *testing.T) {
	t.Parallel()
	random, files, expected := rand.New(rand.NewPCG(1, 2)), vfs.NewMemory(), map[string][]byte{}
	store, err := createStore(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	maxSegmentCount := 0
	for step := range 600 {
		changes := map[string][]byte{fmt.Sprint(random.IntN(100)): bytes.Repeat([]byte{byte(step)}, 20_000), fmt.Sprint(random.IntN(400)): nil}
		before, isCrashing := maps.Clone(expected), random.IntN(20) == 0
		if applyChanges(expected, changes); isCrashing {
			files.HaltAfter(random.IntN(10))
		}
		commitErr := store.Commit(changes)
		if maxSegmentCount = max(maxSegmentCount, len(store.segments)); !isCrashing {
			requireNoError(t, commitErr)
			continue
		}
		files.Crash(random)
		store, err = openStore(files, "p")
		requireNoError(t, err)
		if commitErr != nil && maps.EqualFunc(store.records, before, bytes.Equal) {
			expected = before
		} else if !maps.EqualFunc(store.records, expected, bytes.Equal) {
			t.Fatalf("step %d: records are neither the old nor the new ones; commit error %v", step, commitErr)
		}
	}
	if maxSegmentCount < 3 {
		t.Errorf("the store had at most %d segments, expected at least 3", maxSegmentCount)
	}
}

func TestDamagedSegmentIsCorruptionAndWipeRemovesEverySegment(t *testing.T) {
	files := vfs.NewMemory()
	store, err := createStore(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	requireNoError(t, store.Commit(map[string][]byte{"large": make([]byte, mergeRatio*dataPadding)}))
	requireNoError(t, store.Commit(map[string][]byte{"small": {1}}))
	for bitIndex := uint64(0); bitIndex < 800; bitIndex += 7 {
		damaged := files.Clone()
		damaged.FlipBit(formatSegmentName(1), bitIndex)
		if _, err := openStore(damaged, "p"); !errors.Is(err, ErrStoreCorrupt) {
			t.Fatalf("bit %d: error is %v, expected ErrStoreCorrupt", bitIndex, err)
		}
	}
	requireNoError(t, wipeFiles(files))
	if names, _ := files.ListFiles(); len(names) != 0 {
		t.Errorf("files %q remain", names)
	}
}

func TestLostSegmentIsCorruption(t *testing.T) {
	files := vfs.NewMemory()
	store, err := createStore(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	for index, size := range []int{32 * dataPadding, 2 * dataPadding, 1, dataPadding, 1} {
		requireNoError(t, store.Commit(map[string][]byte{fmt.Sprint(index): make([]byte, size)}))
		for lostIndex := range store.segments {
			damaged := files.Clone()
			requireNoError(t, damaged.Remove(formatSegmentName(lostIndex)))
			if _, err := openStore(damaged, "p"); !errors.Is(err, ErrStoreCorrupt) {
				t.Errorf("commit %d, segment %d: error is %v, expected ErrStoreCorrupt", index, lostIndex, err)
			}
		}
	}
}
