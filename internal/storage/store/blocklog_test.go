package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func requireErrorIs(tb testing.TB, err, expected error) {
	tb.Helper()
	if !errors.Is(err, expected) {
		tb.Fatalf("error is %v, expected %v", err, expected)
	}
}

func makeRecord(height uint64) Record {
	return Record{
		Height: height, Proof: fmt.Appendf(nil, "proof %d", height), Extension: []byte("detail"), Actions: []byte{},
		Body: bytes.Repeat([]byte{byte(height)}, int(height%50)), Results: []byte("results"),
	}
}

func openLogWithHeights(tb testing.TB, fs vfs.FS, heights ...uint64) *BlockLog {
	tb.Helper()
	log, err := OpenBlockLog(fs)
	requireNoError(tb, err)
	for _, height := range heights {
		requireNoError(tb, log.Append(makeRecord(height)))
	}
	return log
}

func requireRecords(tb testing.TB, log *BlockLog, heights ...uint64) {
	tb.Helper()
	for _, height := range heights {
		if record, err := log.Read(height); err != nil || !reflect.DeepEqual(record, makeRecord(height)) {
			tb.Fatalf("Read(%d) = %+v, %v", height, record, err)
		}
	}
}

func listHeights(first, last uint64) (heights []uint64) {
	for height := first; height <= last; height++ {
		heights = append(heights, height)
	}
	return heights
}

func TestGapsAndBackfillAcrossSegments(t *testing.T) {
	fs, err := vfs.NewOS(t.TempDir())
	requireNoError(t, err)
	heights := []uint64{5000, 1, 1023, 1024, 3000, 2, 4999}
	requireNoError(t, openLogWithHeights(t, fs, heights...).Close())
	log, err := OpenBlockLogReadOnly(fs)
	requireNoError(t, err)
	requireRecords(t, log, heights...)
	if last := log.GetLastHeight(); last != 5000 {
		t.Fatalf("GetLastHeight = %d, expected 5000", last)
	}
	if missing, err := log.FindMissing(1022, 5000, 3); err != nil || !slices.Equal(missing, []uint64{1022, 1025, 1026}) {
		t.Fatalf("FindMissing = %v, %v", missing, err)
	}
	for _, height := range []uint64{3, 3500, 1 << 63} {
		_, err := log.Read(height)
		requireErrorIs(t, err, ErrNotFound)
	}
	requireErrorIs(t, log.Append(makeRecord(3)), errReadOnly)
}

// crashRandomly ends the process, with a power loss in three of four cases.
func crashRandomly(fs *vfs.Memory, random *rand.Rand) {
	if random.IntN(4) == 0 {
		fs.KillProcess()
	} else {
		fs.Crash(random)
	}
}

func TestAcknowledgedRecordsSurviveRepeatedCrashes(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewMemory()
		var acknowledged []uint64
		next := uint64(HeightsPerSegment - 6)
		for range 8 {
			// Small counts interrupt the recovery itself.
			fs.HaltAfter(random.IntN(25))
			log, err := OpenBlockLog(fs)
			if random.IntN(4) == 0 {
				fs.FailNextSync()
			}
			if err == nil {
				next = max(next, log.GetLastHeight()+1)
			}
			for err == nil {
				if err = log.Append(makeRecord(next), makeRecord(next+1)); err == nil {
					acknowledged, next = append(acknowledged, next, next+1), next+2
				}
			}
			crashRandomly(fs, random)
			reader, err := OpenBlockLogReadOnly(fs)
			requireNoError(t, err)
			requireRecords(t, reader, acknowledged...)
		}
	}
}

func TestTornTailIsNotCorruption(t *testing.T) {
	for seed := range uint64(100) {
		fs := vfs.NewMemory()
		log := openLogWithHeights(t, fs, 1)
		fs.HaltAfter(3)
		requireErrorIs(t, log.Append(makeRecord(2)), vfs.ErrCrashed)
		fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		if _, err := openLogWithHeights(t, fs).Read(2); err != nil {
			requireErrorIs(t, err, ErrNotFound)
		}
	}
}

func TestBitFlipDamagesAtMostOneRecordAndIsRepairable(t *testing.T) {
	original := vfs.NewMemory()
	openLogWithHeights(t, original, 1, 2, 3)
	for offset := range uint64(original.GetUsedBytes()) {
		if offset > uint64(getIndexEntryOffset(5)) && offset < recordsOffset {
			continue
		}
		fs := original.Clone()
		fs.FlipBit(formatSegmentName(1), 8*offset+offset%8)
		log := openLogWithHeights(t, fs)
		report, err := log.VerifySegment(1)
		requireNoError(t, err)
		expectedCount := 0
		if offset >= recordsOffset {
			expectedCount = 1
		}
		if len(report.CorruptHeights) != expectedCount {
			t.Fatalf("offset %d: corrupt heights %v, expected %d", offset, report.CorruptHeights, expectedCount)
		}
		for _, height := range report.CorruptHeights {
			_, err := log.Read(height)
			requireErrorIs(t, err, ErrCorrupt)
			requireNoError(t, log.Append(makeRecord(height)))
		}
		fs.Crash(nil)
		requireRecords(t, openLogWithHeights(t, fs, 4), 1, 2, 3, 4)
	}
}

func TestWriteErrorIsSticky(t *testing.T) {
	fs := vfs.NewMemory()
	log := openLogWithHeights(t, fs, 1)
	fs.FailNextSync()
	requireErrorIs(t, log.Append(makeRecord(2)), vfs.ErrSyncFailed)
	requireErrorIs(t, log.Append(makeRecord(2)), vfs.ErrSyncFailed)

	log = openLogWithHeights(t, fs)
	fs.SetCapacity(fs.GetUsedBytes() + 10)
	requireErrorIs(t, log.Append(makeRecord(3)), vfs.ErrDiskFull)
	fs.SetCapacity(0)
	requireErrorIs(t, log.Append(makeRecord(3)), vfs.ErrDiskFull)
	requireRecords(t, openLogWithHeights(t, fs, 3), 1, 3)
}

func TestRecordAdoptedAfterFailedSyncIsDurable(t *testing.T) {
	fs := vfs.NewMemory()
	log := openLogWithHeights(t, fs, 1)
	fs.FailNextSync()
	requireErrorIs(t, log.Append(makeRecord(2)), vfs.ErrSyncFailed)
	fs.KillProcess()
	requireRecords(t, openLogWithHeights(t, fs, 3), 2)
	fs.Crash(nil)
	requireRecords(t, openLogWithHeights(t, fs), 1, 2, 3)
}

func TestIndexEntryIsDurableAfterFailedSync(t *testing.T) {
	fs := vfs.NewMemory()
	log := openLogWithHeights(t, fs, 1, 2)
	// The damaged record stops a scan from reaching record 2, so only its entry locates it.
	fs.FlipBit(formatSegmentName(1), 8*recordsOffset)
	fs.FailNextSync()
	requireErrorIs(t, log.Append(makeRecord(1)), vfs.ErrSyncFailed)
	fs.KillProcess()
	openLogWithHeights(t, fs, 3, 4)
	fs.Crash(nil)
	requireRecords(t, openLogWithHeights(t, fs), 1, 2, 3, 4)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	header := encodeFrameHeader(kindSegment, 0)
	binary.BigEndian.PutUint32(header[4:], formatVersion+1)
	binary.BigEndian.PutUint32(header[frameChecksumOffset:], computeChecksum(header[:frameChecksumOffset]))
	fs := vfs.NewMemory()
	requireNoError(t, vfs.WriteFileAtomic(fs, formatSegmentName(0), header))
	_, err := OpenBlockLog(fs)
	requireErrorIs(t, err, ErrUnsupportedVersion)
}

func TestReadsRunDuringAppends(t *testing.T) {
	log := openLogWithHeights(t, vfs.NewMemory(), 1)
	var group sync.WaitGroup
	group.Go(func() {
		for range 500 {
			if _, _, err := log.ReadBlock(log.GetLastHeight()); err != nil {
				t.Error(err)
			}
		}
	})
	for _, height := range listHeights(2, 500) {
		requireNoError(t, log.Append(makeRecord(height)))
	}
	group.Wait()
}

func TestVerifySegmentsReportsCorruption(t *testing.T) {
	fs := vfs.NewMemory()
	openLogWithHeights(t, fs, listHeights(1, 5)...)
	requireNoError(t, VerifySegments(t.Context(), fs, func(SegmentReport) {}))
	fs.FlipBit(formatSegmentName(0), 8*recordsOffset)
	requireErrorIs(t, VerifySegments(t.Context(), fs, func(SegmentReport) {}), ErrCorrupt)
}

func TestRemoveSegmentKeepsWhatARestartReplays(t *testing.T) {
	fs := vfs.NewMemory()
	log := openLogWithHeights(t, fs, 1, 2, HeightsPerSegment)
	requireErrorIs(t, log.RemoveSegment(0), ErrNeededForReplay)
	requireNoError(t, writeSnapshotParts(fs, 2, nil))
	requireNoError(t, writeSnapshotParts(fs, HeightsPerSegment, nil))
	requireErrorIs(t, log.RemoveSegment(0), ErrNeededForReplay)
	requireNoError(t, writeSnapshotParts(fs, HeightsPerSegment+1, nil))
	requireErrorIs(t, log.RemoveSegment(HeightsPerSegment), ErrNeededForReplay)
	requireNoError(t, log.RemoveSegment(0))
	_, err := log.Read(1)
	requireErrorIs(t, err, ErrNotFound)
	crashed := fs.Clone()
	crashed.Crash(nil)
	_, err = openLogWithHeights(t, crashed).Read(1)
	requireErrorIs(t, err, ErrNotFound)

	// The segment's writer was open, and a later record must not go to the deleted file.
	requireNoError(t, log.Append(makeRecord(2)))
	fs.Crash(nil)
	requireRecords(t, openLogWithHeights(t, fs), 2, HeightsPerSegment)
}

// FuzzSegment overwrites the start of the index and the record area with arbitrary bytes.
func FuzzSegment(f *testing.F) {
	seed := vfs.NewMemory()
	openLogWithHeights(f, seed, 1, 2)
	data, err := vfs.ReadFile(seed, formatSegmentName(0))
	requireNoError(f, err)
	f.Add(data[:getIndexEntryOffset(3)], data[recordsOffset:])
	f.Fuzz(func(t *testing.T, index, records []byte) {
		contents := make([]byte, recordsOffset)
		copy(contents, index)
		fs := vfs.NewMemory()
		fs.SetCapacity(1 << 24)
		requireNoError(t, vfs.WriteFileAtomic(fs, formatSegmentName(0), contents, records))
		log, err := OpenBlockLog(fs)
		if errors.Is(err, ErrUnsupportedVersion) || errors.Is(err, vfs.ErrDiskFull) {
			return
		}
		requireNoError(t, err)
		requireNoError(t, log.Append(makeRecord(1)))
		requireRecords(t, log, 1)
	})
}

func FuzzDecodeRecord(f *testing.F) {
	record := makeRecord(7)
	f.Add(bytes.Join(record.encodeParts(), nil)[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeRecord(frame{payload: payload}); err == nil {
			if encoded := bytes.Join(decoded.encodeParts(), nil); !bytes.HasPrefix(payload, encoded[frameHeaderSize:]) {
				t.Fatal("decoded record does not encode to its input")
			}
		}
	})
}
