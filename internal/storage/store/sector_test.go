package store

import (
	"bytes"
	"errors"
	iofs "io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// badSectorFS fails each read that covers badOffset of a file.
type badSectorFS struct {
	vfs.FS
	badOffset int64
}

type badSectorFile struct {
	vfs.File
	badOffset int64
}

func (fs badSectorFS) OpenReadOnly(name string) (vfs.File, error) {
	file, err := fs.FS.OpenReadOnly(name)
	return badSectorFile{file, fs.badOffset}, err
}

func (fs badSectorFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name)
	return badSectorFile{file, fs.badOffset}, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(buffer)) {
		return 0, &iofs.PathError{Op: "read", Err: syscall.EIO}
	}
	return f.File.ReadAt(buffer, offset)
}

const firstBodyOffset = recordsOffset + 100

func writeFirstRecord(t *testing.T, fs vfs.FS) Record {
	record := Record{Height: 1, Body: bytes.Repeat([]byte{1}, 1000)}
	log, err := OpenBlockLog(fs)
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Append(record), log.Close()))
	return record
}

func TestRecordOnAnUnreadableSectorIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(*vfs.Memory) vfs.FS{
		"control": func(memory *vfs.Memory) vfs.FS {
			memory.FlipBit(formatSegmentName(1), 8*firstBodyOffset)
			return memory
		},
		"read error": func(memory *vfs.Memory) vfs.FS { return badSectorFS{memory, firstBodyOffset} },
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory()
			record := writeFirstRecord(t, memory)
			fs := damage(memory)
			log, err := OpenBlockLog(fs)
			requireNoError(t, err)
			// The replica fetches a block again only after ErrCorrupt.
			_, err = log.Read(1)
			requireErrorIs(t, err, ErrCorrupt)
			requireNoError(t, errors.Join(log.Append(record), log.Close()))

			log, err = OpenBlockLog(fs)
			requireNoError(t, err)
			repaired, err := log.Read(1)
			requireNoError(t, err)
			missing, err := log.FindMissing(1, 2, 2)
			requireNoError(t, err)
			if !bytes.Equal(repaired.Body, record.Body) || !slices.Equal(missing, []uint64{2}) {
				t.Errorf("block 1 has %d bytes, and heights %v are missing", len(repaired.Body), missing)
			}
		})
	}
}

func TestReadErrorIsNotTruncatedAsATornTail(t *testing.T) {
	memory := vfs.NewMemory()
	writeFirstRecord(t, memory)
	memory.Crash(nil) // The record is durable, and its index entry is not.
	requireRecords(t, openLogWithHeights(t, badSectorFS{memory, firstBodyOffset}, 2), 2)
	log, err := OpenBlockLog(memory)
	requireNoError(t, err)
	_, err = log.Read(1)
	requireNoError(t, err)
}

func TestUnreadableIndexIsRebuiltFromTheRecords(t *testing.T) {
	heights := listHeights(1, HeightsPerSegment-1)
	original := vfs.NewMemory()
	requireNoError(t, openLogWithHeights(t, original, heights...).Close())
	for name, badOffset := range map[string]int64{
		"control": -1, "header": 0, "middle entry": getIndexEntryOffset(600), "last entry": recordsOffset - 1,
	} {
		t.Run(name, func(t *testing.T) {
			log := openLogWithHeights(t, badSectorFS{original.Clone(), badOffset}, 1)
			missing, err := log.FindMissing(1, HeightsPerSegment-1, 1)
			if err != nil || len(missing) > 0 {
				t.Fatalf("FindMissing = %v, %v, expected no height", missing, err)
			}
			requireRecords(t, log, heights...)
		})
	}
}

func TestUnreadableIndexDoesNotDropTheRecordsAfterADamagedOne(t *testing.T) {
	// The entry of height 600 is in a readable page.
	for name, heights := range map[string][]uint64{"tail": {1, 2, 3}, "before an indexed record": {1, 2, 600}} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory()
			requireNoError(t, openLogWithHeights(t, memory, heights...).Close())
			memory.FlipBit(formatSegmentName(1), 8*recordsOffset)
			requireRecords(t, openLogWithHeights(t, badSectorFS{memory, 0}, 700), 700)
			requireRecords(t, openLogWithHeights(t, memory), heights[1:]...)
		})
	}
}

func TestInterruptedIndexRepairLosesNoRecord(t *testing.T) {
	// The entries are in several pages and out of order, height 2 is replaced, and the last height closes the segment.
	heights := []uint64{600, 1, 2, 300, 2, HeightsPerSegment - 1, 3, HeightsPerSegment}
	original := vfs.NewMemory()
	requireNoError(t, openLogWithHeights(t, original, heights...).Close())
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		badOffset := getIndexEntryOffset(heights[random.IntN(len(heights))])
		for operationCount, err := 0, vfs.ErrCrashed; err != nil; operationCount++ {
			requireErrorIs(t, err, vfs.ErrCrashed)
			memory := original.Clone()
			log := openLogWithHeights(t, badSectorFS{memory, badOffset})
			memory.HaltAfter(operationCount)
			err = log.RepairIndex(0)
			memory.Crash(random)
			requireRecords(t, openLogWithHeights(t, memory, 4), heights...)
		}
	}
}

func TestUnreadableStateFileIsCorruptAndNeverReturnsAnOlderValue(t *testing.T) {
	memory := vfs.NewMemory()
	requireValue := func(fs vfs.FS, expected string, expectedError error, nextValues ...string) {
		t.Helper()
		state, err := OpenStateFile(fs, "state")
		requireNoError(t, err)
		if value, err := state.Load(); string(value) != expected || !errors.Is(err, expectedError) {
			t.Fatalf("Load() = %q, %v, expected %q, %v", value, err, expected, expectedError)
		}
		for _, value := range nextValues {
			requireNoError(t, state.Save([]byte(value)))
		}
	}
	requireValue(memory, "", ErrNotFound, "1", "2", "3", "4")
	requireValue(badSectorFS{memory, 0}, "4", nil)
	requireValue(badSectorFS{badSectorFS{memory, 0}, pageSize}, "", ErrCorrupt)
	requireValue(memory, "", ErrCorrupt, "5")
	requireValue(memory, "5", nil)
}

func TestKeyedLogKeepsTheEntriesBesideAnUnreadableSector(t *testing.T) {
	memory := vfs.NewMemory()
	log, err := OpenKeyedLog(memory, "log")
	requireNoError(t, err)
	for key := range uint64(3) {
		requireNoError(t, log.Put(key, bytes.Repeat([]byte{1}, 3*pageSize)))
	}
	log, err = OpenKeyedLog(badSectorFS{memory, 4 * pageSize}, "log")
	requireNoError(t, err)
	if keys := log.ListKeys(); !slices.Equal(keys, []uint64{0, 2}) {
		t.Fatalf("keys are %v, expected 0 and 2", keys)
	}
}

func TestTruncatedAndCorruptRecordsAreMissingUntilTheyAreReplaced(t *testing.T) {
	memory := vfs.NewMemory()
	requireNoError(t, openLogWithHeights(t, memory, 1, 2, 3).Close())
	data, err := vfs.ReadFile(memory, formatSegmentName(0))
	requireNoError(t, errors.Join(err, vfs.WriteFileAtomic(memory, formatSegmentName(0), data[:len(data)-1])))
	memory.FlipBit(formatSegmentName(0), 8*recordsOffset)
	log := openLogWithHeights(t, memory)
	requireMissing := func(expected ...uint64) {
		t.Helper()
		if missing, err := log.FindMissing(1, 3, 3); err != nil || !slices.Equal(missing, expected) {
			t.Fatalf("FindMissing = %v, %v, expected %v", missing, err, expected)
		}
	}
	requireMissing(3)
	_, err = log.Read(1)
	requireErrorIs(t, err, ErrCorrupt)
	requireMissing(1, 3)
	requireNoError(t, log.Append(Record{Height: 1}, Record{Height: 3}))
	requireMissing()
}
