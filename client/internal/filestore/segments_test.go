// These tests use one goroutine, and take minutes under the race detector.
//go:build !race

package filestore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestPowerLossWithSegmentsLeavesTheOldOrTheNewRecords(t *testing.T) {
	t.Parallel()
	random, files, expected := rand.New(rand.NewPCG(1, 2)), vfs.NewMemory(), map[string][]byte{}
	store, err := CreateInFS(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	maxSegmentCount := 0
	for step := range 600 {
		changes := map[string][]byte{fmt.Sprint(random.IntN(100)): bytes.Repeat([]byte{byte(step)}, 20_000), fmt.Sprint(random.IntN(400)): nil}
		before, isCrashing := maps.Clone(expected), random.IntN(20) == 0
		if ApplyChanges(expected, changes); isCrashing {
			files.HaltAfter(random.IntN(10))
		}
		commitErr := store.Commit(changes)
		if maxSegmentCount = max(maxSegmentCount, len(store.segments)); !isCrashing {
			requireNoError(t, commitErr)
			continue
		}
		files.Crash(random)
		store, err = OpenInFS(files, "p")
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
	store, err := CreateInFS(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	requireNoError(t, store.Commit(map[string][]byte{"large": make([]byte, mergeRatio*DataPadding)}))
	requireNoError(t, store.Commit(map[string][]byte{"small": {1}}))
	for bitIndex := uint64(0); bitIndex < 800; bitIndex += 7 {
		damaged := files.Clone()
		damaged.FlipBit(formatSegmentName(1), bitIndex)
		if _, err := OpenInFS(damaged, "p"); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d: error is %v, expected ErrCorrupt", bitIndex, err)
		}
	}
	requireNoError(t, wipeFiles(files))
	if names, _ := files.ListFiles(); len(names) != 0 {
		t.Errorf("files %q remain", names)
	}
}

func TestLostSegmentIsCorruption(t *testing.T) {
	files := vfs.NewMemory()
	store, err := CreateInFS(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	for index, size := range []int{32 * DataPadding, 2 * DataPadding, 1, DataPadding, 1} {
		requireNoError(t, store.Commit(map[string][]byte{fmt.Sprint(index): make([]byte, size)}))
		for lostIndex := range store.segments {
			damaged := files.Clone()
			requireNoError(t, damaged.Remove(formatSegmentName(lostIndex)))
			if _, err := OpenInFS(damaged, "p"); !errors.Is(err, ErrCorrupt) {
				t.Errorf("commit %d, segment %d: error is %v, expected ErrCorrupt", index, lostIndex, err)
			}
		}
	}
}
