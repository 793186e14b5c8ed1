package client

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/client/internal/filestore"
)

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

	data, err := os.ReadFile(filepath.Join(directory, "wallet.data"))
	if err != nil || bytes.Contains(data, []byte(credentialsKey)) || len(data) < filestore.DataPadding {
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
