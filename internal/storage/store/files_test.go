package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func openStateWithValues(tb testing.TB, fs vfs.FS, values ...string) *StateFile {
	tb.Helper()
	state, err := OpenStateFile(fs, "state")
	requireNoError(tb, err)
	for _, value := range values {
		requireNoError(tb, state.Save([]byte(value)))
	}
	return state
}

func TestStateFileNeverRollsBackAfterCrashes(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewMemory()
		openStateWithValues(t, fs, "\x00")
		// A value counts as acknowledged once Save or Load has returned it.
		var acknowledged byte
		for range 8 {
			fs.HaltAfter(random.IntN(16))
			state, err := OpenStateFile(fs, "state")
			if err == nil {
				value, loadErr := state.Load()
				if loadErr != nil || value[0] < acknowledged {
					t.Fatalf("seed %d: Load = %v, %v; expected at least %d", seed, value[:min(1, len(value))], loadErr, acknowledged)
				}
				acknowledged = value[0]
			}
			if random.IntN(4) == 0 {
				fs.FailNextSync()
			}
			for err == nil {
				if err = state.Save(bytes.Repeat([]byte{acknowledged + 1}, 1+random.IntN(2*pageSize))); err == nil {
					acknowledged++
				}
			}
			crashRandomly(fs, random)
		}
	}
}

func TestStateFileSurvivesBitFlip(t *testing.T) {
	original := vfs.NewMemory()
	openStateWithValues(t, original, "old", "new")
	for _, name := range []string{"state.0", "state.1"} {
		for offset := range uint64(2 * (frameHeaderSize + 3)) {
			fs := original.Clone()
			fs.FlipBit(name, 8*(offset/2+offset%2*pageSize))
			if value, err := openStateWithValues(t, fs).Load(); err != nil || string(value) != "new" {
				t.Fatalf("%s, offset %d: Load = %q, %v", name, offset, value, err)
			}
		}
	}
}

func TestStateFileReportsLoss(t *testing.T) {
	fs := vfs.NewMemory()
	_, err := openStateWithValues(t, fs).Load()
	requireErrorIs(t, err, ErrNotFound)

	openStateWithValues(t, fs, "first", "second", "third")
	requireNoError(t, fs.Remove("state.1"))
	_, err = openStateWithValues(t, fs).Load()
	requireErrorIs(t, err, ErrCorrupt)

	requireNoError(t, openStateWithValues(t, fs, "fourth").Close())
	if value, err := openStateWithValues(t, fs).Load(); err != nil || string(value) != "fourth" {
		t.Fatalf("Load = %q, %v", value, err)
	}
}

func TestStateFileSyncErrorIsSticky(t *testing.T) {
	fs := vfs.NewMemory()
	state := openStateWithValues(t, fs)
	fs.FailNextSync()
	requireErrorIs(t, state.Save(nil), vfs.ErrSyncFailed)
	requireErrorIs(t, state.Save(nil), vfs.ErrSyncFailed)
}

func writeSnapshotParts(fs vfs.FS, height uint64, parts ...[]byte) error {
	_, err := WriteSnapshot(fs, height, func(output io.Writer) error {
		for _, part := range parts {
			if _, err := output.Write(part); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func readWholeSnapshot(fs vfs.FS, height uint64) (data []byte, err error) {
	err = ReadSnapshot(fs, height, func(file *io.SectionReader) (err error) {
		data, err = io.ReadAll(file)
		return err
	})
	return data, err
}

func TestSnapshotRetentionAndCorruption(t *testing.T) {
	fs := vfs.NewMemory()
	requireNoError(t, writeSnapshotParts(fs, 9, []byte("state")))
	fs.HaltAfter(3)
	requireErrorIs(t, writeSnapshotParts(fs, 10, []byte("state")), vfs.ErrCrashed)
	fs.KillProcess()
	for _, height := range []uint64{20, 100} {
		requireNoError(t, writeSnapshotParts(fs, height, []byte("sta"), []byte("te")))
	}
	names, _ := fs.ListFiles()
	if heights, err := ListSnapshots(fs); err != nil || !slices.Equal(heights, []uint64{20, 100}) || len(names) != 2 {
		t.Fatalf("ListSnapshots = %v, %v with files %v", heights, err, names)
	}
	if data, err := readWholeSnapshot(fs, 20); err != nil || string(data) != "state" {
		t.Fatalf("ReadSnapshot = %q, %v", data, err)
	}
	if data, size, err := ReadSnapshotRange(fs, 20, 3, 10); err != nil || string(data) != "te" || size != 5 {
		t.Fatalf("ReadSnapshotRange = %q, %d, %v", data, size, err)
	}
	_, _, err := ReadSnapshotRange(fs, 20, 6, 1)
	requireErrorIs(t, err, ErrNotFound)
	_, err = readWholeSnapshot(fs, 9)
	requireErrorIs(t, err, ErrNotFound)
	for bit := range uint64(8 * (frameHeaderSize + 5)) {
		damaged := fs.Clone()
		damaged.FlipBit(names[1], bit)
		_, err = readWholeSnapshot(damaged, 100)
		requireErrorIs(t, err, ErrCorrupt)
	}
}

func TestKeyedLogSurvivesCrashes(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewMemory()
		var count uint64
		for range 6 {
			fs.HaltAfter(random.IntN(16))
			log, err := OpenKeyedLog(fs, "log")
			for key := uint64(0); err == nil && key < count; key++ {
				if value, _ := log.Get(key); !bytes.Equal(value, makeRecord(key).Proof) || log.GetCorruptCount() > 0 {
					t.Fatalf("seed %d: key %d holds %q with %d corrupt regions", seed, key, value, log.GetCorruptCount())
				}
			}
			for err == nil {
				if err = log.Put(count, makeRecord(count).Proof); err == nil {
					count++
				}
			}
			crashRandomly(fs, random)
		}
	}
}

func TestKeyedLogKeepsEntriesAfterCorruptEntry(t *testing.T) {
	const entrySize = frameHeaderSize + 1
	for bit := range uint64(8 * entrySize) {
		fs := vfs.NewMemory()
		log, err := OpenKeyedLog(fs, "log")
		requireNoError(t, err)
		requireNoError(t, errors.Join(log.Put(1, []byte("a")), log.Put(2, []byte("b")), log.Put(3, []byte("c")), log.Close()))
		fs.FlipBit("log", 8*entrySize+bit)
		log, err = OpenKeyedLog(fs, "log")
		requireNoError(t, err)
		if keys := log.ListKeys(); !slices.Equal(keys, []uint64{1, 3}) || log.GetCorruptCount() != 1 {
			t.Fatalf("bit %d: keys %v, %d corrupt regions", bit, keys, log.GetCorruptCount())
		}
	}
}

// A value can hold transactions, and so bytes that a sender has chosen to look like frames.
func TestFramesInsideATornValueAreHarmless(t *testing.T) {
	futureFrame := encodeFrame(kindKeyed, 9, nil)
	futureFrame[7] = formatVersion + 1
	binary.BigEndian.PutUint32(futureFrame[frameChecksumOffset:], computeChecksum(futureFrame[:frameChecksumOffset]))
	for name, embedded := range map[string][]byte{"unknown version": futureFrame, "existing key": encodeFrame(kindKeyed, 1, []byte("forged"))} {
		fs := vfs.NewMemory()
		torn := encodeFrame(kindKeyed, 2, append(embedded, 0))
		requireNoError(t, vfs.WriteFileAtomic(fs, "log", encodeFrame(kindKeyed, 1, []byte("durable")), torn[:len(torn)-1]))
		if log, err := OpenKeyedLog(fs, "log"); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if value, _ := log.Get(1); string(value) != "durable" {
			t.Errorf("%s: key 1 holds %q", name, value)
		}
	}
}

// FuzzSmallFiles opens arbitrary bytes as a state file, a keyed log and a snapshot.
func FuzzSmallFiles(f *testing.F) {
	for _, kind := range []frameKind{kindState, kindKeyed, kindSnapshot} {
		f.Add(encodeFrame(kind, 1, []byte("value")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMemory()
		for _, name := range []string{"state.1", "log", formatHeightName(snapshotPrefix, 1, snapshotSuffix)} {
			requireNoError(t, vfs.WriteFileAtomic(fs, name, data))
		}
		_, stateErr := OpenStateFile(fs, "state")
		_, logErr := OpenKeyedLog(fs, "log")
		_, snapshotErr := readWholeSnapshot(fs, 1)
		for _, err := range []error{stateErr, logErr, snapshotErr} {
			if err != nil && !errors.Is(err, ErrCorrupt) {
				requireErrorIs(t, err, ErrUnsupportedVersion)
			}
		}
	})
}
