package client

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var cheapKeyDerivation = keyDerivation{memoryKiB: 64, passes: 1}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFileStoreLifecycle(t *testing.T) {
	t.Parallel()
	directory, credentials := filepath.Join(t.TempDir(), "wallet"), NewCredentials()
	expectError := func(expected error) func(*FileStore, error) {
		return func(_ *FileStore, err error) {
			t.Helper()
			if !errors.Is(err, expected) {
				t.Fatalf("error is %v, expected %v", err, expected)
			}
		}
	}
	store, err := CreateFileStore(directory, "correct")
	requireNoError(t, err)
	requireNoError(t, SaveCredentials(store, credentials))
	expectError(ErrStoreInUse)(OpenFileStore(directory, "correct"))
	expectError(ErrStoreInUse)(nil, WipeFileStore(directory))
	requireNoError(t, store.Close())
	expectError(ErrClosed)(nil, store.Commit(nil))
	expectError(ErrStoreExists)(CreateFileStore(directory, "other"))
	expectError(ErrWrongPassphrase)(OpenFileStore(directory, "wrong"))

	data, err := os.ReadFile(filepath.Join(directory, dataFileName))
	if err != nil || bytes.Contains(data, []byte(credentialsKey)) || len(data) < dataPadding {
		t.Errorf("data file has %d bytes and error %v, expected padded ciphertext", len(data), err)
	}
	store, err = OpenFileStore(directory, "correct")
	requireNoError(t, err)
	if loaded, err := LoadCredentials(store); err != nil || loaded.AccountSeed != credentials.AccountSeed {
		t.Errorf("loaded credentials differ; error %v", err)
	}
	requireNoError(t, store.Close())

	requireNoError(t, WipeFileStore(directory))
	_, err = os.Stat(directory)
	expectError(fs.ErrNotExist)(nil, err)
	expectError(fs.ErrNotExist)(OpenFileStore(directory, "correct"))
}

func TestPowerLossDuringACommitLeavesTheOldOrTheNewRecords(t *testing.T) {
	for seed := range uint64(200) {
		files := vfs.NewMemory()
		store, err := createStore(files, "p", cheapKeyDerivation)
		requireNoError(t, err)
		requireNoError(t, store.Commit(map[string][]byte{"old": {1}}))
		files.HaltAfter(int(seed % 10))
		commitErr := store.Commit(map[string][]byte{"old": nil, "new": {2}})
		files.Crash(rand.New(rand.NewPCG(seed, 0)))

		store, err = openStore(files, "p")
		requireNoError(t, err)
		if records, _ := store.Load(); len(records) != 1 || (commitErr == nil && records["new"] == nil) {
			t.Fatalf("seed %d: records are %v after commit error %v", seed, records, commitErr)
		}
	}
}

func TestFlippedBitIsCorruptionAndNotAWrongPassphrase(t *testing.T) {
	files := vfs.NewMemory()
	_, err := createStore(files, "p", cheapKeyDerivation)
	requireNoError(t, err)
	for _, name := range []string{keyFileName, dataFileName} {
		for bitIndex := uint64(0); bitIndex < 8*uint64(keyFileSize); bitIndex += 7 {
			damaged := files.Clone()
			damaged.FlipBit(name, bitIndex)
			if _, err := openStore(damaged, "p"); !errors.Is(err, ErrStoreCorrupt) {
				t.Fatalf("bit %d of %s: error is %v, expected ErrStoreCorrupt", bitIndex, name, err)
			}
		}
	}
}

func TestRecoveryPhrase(t *testing.T) {
	credentials := Credentials{AccountSeed: [32]byte{0x7f, 0x00, 0x00, 0x01}}
	phrase := credentials.GetRecoveryPhrase()
	if !strings.HasPrefix(phrase, "lusab babad babab") {
		t.Errorf("phrase is %q", phrase)
	}
	restored, err := RestoreCredentials(" 1. " + strings.ToUpper(strings.ReplaceAll(phrase, " ", ",\n")))
	if err != nil || restored.AccountSeed != credentials.AccountSeed || !restored.Restored {
		t.Errorf("restored credentials differ; error %v", err)
	}
	for damaged, expected := range map[string]string{
		phrase[6:]:                  "17 words",
		"lusab bebad" + phrase[11:]: "word 2 is misspelled",
		"babad lusab" + phrase[11:]: "checksum",
	} {
		if _, err := RestoreCredentials(damaged); !errors.Is(err, ErrInvalidPhrase) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// A process that is killed between the rename and the directory's fsync leaves records that are readable but not durable.
func TestRecordsThatOpenReturnsSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(200) {
		files := vfs.NewMemory()
		store, err := createStore(files, "p", cheapKeyDerivation)
		requireNoError(t, err)
		files.HaltAfter(int(seed % 10))
		_ = store.Commit(map[string][]byte{"transaction": {1}})
		files.KillProcess()
		store, err = openStore(files, "p")
		requireNoError(t, err)
		before, _ := store.Load()
		files.Crash(rand.New(rand.NewPCG(seed, 0)))
		store, err = openStore(files, "p")
		requireNoError(t, err)
		if after, _ := store.Load(); len(after) < len(before) {
			t.Fatalf("seed %d: records were %v before the power loss and are %v after it", seed, before, after)
		}
	}
}

// BenchmarkFileStoreCommit changes one record of a wallet that holds a full queue of single payments.
func BenchmarkFileStoreCommit(b *testing.B) {
	store, err := CreateFileStore(b.TempDir(), "passphrase")
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	changes := make(map[string][]byte)
	for number := range uint64(DefaultMaxQueuedRows) {
		changes[formatRecordKey(paymentPrefix, number)] = make([]byte, 200)
	}
	for b.Loop() {
		if err := store.Commit(changes); err != nil {
			b.Fatal(err)
		}
		changes = map[string][]byte{accountKey: {recordFormatVersion}}
	}
}
