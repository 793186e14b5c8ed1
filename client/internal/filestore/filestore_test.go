package filestore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var cheapKeyDerivation = KeyDerivation{MemoryKiB: 64, Passes: 1}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossDuringACommitLeavesTheOldOrTheNewRecords(t *testing.T) {
	for seed := range uint64(200) {
		files := vfs.NewMemory()
		store, err := CreateInFS(files, "p", cheapKeyDerivation)
		requireNoError(t, err)
		requireNoError(t, store.Commit(map[string][]byte{"old": {1}}))
		files.HaltAfter(int(seed % 10))
		commitErr := store.Commit(map[string][]byte{"old": nil, "new": {2}})
		files.Crash(rand.New(rand.NewPCG(seed, 0)))

		store, err = OpenInFS(files, "p")
		requireNoError(t, err)
		if records, _ := store.Load(); len(records) != 1 || (commitErr == nil && records["new"] == nil) {
			t.Fatalf("seed %d: records are %v after commit error %v", seed, records, commitErr)
		}
	}
}

func TestFlippedBitIsCorruptionAndNotAWrongPassphrase(t *testing.T) {
	files := vfs.NewMemory()
	_, err := CreateInFS(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	for _, name := range []string{keyFileName, dataFileName} {
		for bitIndex := uint64(0); bitIndex < 8*uint64(keyFileSize); bitIndex += 7 {
			damaged := files.Clone()
			damaged.FlipBit(name, bitIndex)
			if _, err := OpenInFS(damaged, "p"); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("bit %d of %s: error is %v, expected ErrCorrupt", bitIndex, name, err)
			}
		}
	}
}

// A process that is killed between the rename and the directory's fsync leaves records that are readable but not durable.
func TestRecordsThatOpenReturnsSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(200) {
		files := vfs.NewMemory()
		store, err := CreateInFS(files, "p", cheapKeyDerivation)
		requireNoError(t, err)
		files.HaltAfter(int(seed % 10))
		_ = store.Commit(map[string][]byte{"transaction": {1}})
		files.KillProcess()
		store, err = OpenInFS(files, "p")
		requireNoError(t, err)
		before, _ := store.Load()
		files.Crash(rand.New(rand.NewPCG(seed, 0)))
		store, err = OpenInFS(files, "p")
		requireNoError(t, err)
		if after, _ := store.Load(); len(after) < len(before) {
			t.Fatalf("seed %d: records were %v before the power loss and are %v after it", seed, before, after)
		}
	}
}

func FuzzStoreFiles(f *testing.F) {
	files := vfs.NewMemory()
	_, err := CreateInFS(files, "p", cheapKeyDerivation)
	requireNoError(f, err)
	f.Add(true, make([]byte, keyFileSize))
	f.Add(false, []byte(dataFileMagic))
	f.Fuzz(func(t *testing.T, isKeyFile bool, data []byte) {
		damaged, name := files.Clone(), dataFileName
		if isKeyFile {
			name = keyFileName
		}
		requireNoError(t, vfs.WriteFileAtomic(damaged, name, data))
		if _, err := OpenInFS(damaged, "p"); err == nil {
			t.Fatal("a forged file opens")
		}
	})
}
