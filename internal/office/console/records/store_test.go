package records

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ncruces/go-sqlite3"
)

func TestWaitingUpdatesDoNotBlockAView(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, err := Open(t.TempDir(), passphrase)
		requireNoError(t, err)
		defer store.Close()
		var group sync.WaitGroup
		defer group.Wait()
		released := make(chan struct{})
		defer close(released)
		for range 2 * maxConnections {
			group.Go(func() {
				if err := store.Update(context.WithoutCancel(t.Context()), func(*Tx) error { <-released; return nil }); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		requireNoError(t, store.View(t.Context(), func(tx *Tx) error { _, err := tx.CountHouseholds(); return err }))
	})
}

func openStore(t *testing.T) *Store {
	store, err := Open(filepath.Join(t.TempDir(), "records"), passphrase)
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func logEvent(tx *Tx) error { return tx.LogEvent("Noor", "tested", "") }

func TestTransactionThatSQLiteRollsBackCommitsNothing(t *testing.T) {
	t.Parallel()
	store := openStore(t)
	err := store.Update(t.Context(), func(tx *Tx) error {
		requireNoError(t, errors.Join(logEvent(tx), tx.execute(`PRAGMA max_page_count = 1`)))
		_, _ = tx.LogEvent("Noor", "filled the disk", strings.Repeat("x", 1<<20)), logEvent(tx)
		return nil
	})
	if !errors.Is(err, sqlite3.FULL) {
		t.Errorf("error = %v, expected that of the full disk", err)
	}
	requireNoError(t, store.Update(t.Context(), func(tx *Tx) error {
		events, err := tx.ListEvents("", math.MaxInt64, 10)
		if len(events) > 0 {
			t.Errorf("the failed transaction has stored %+v", events)
		}
		return errors.Join(err, logEvent(tx))
	}))
}

// database/sql opens a connection for a waiting caller with its own context.
func TestEveryConnectionHasTheMemoryLimit(t *testing.T) {
	t.Parallel()
	store := openStore(t)
	store.database.SetMaxIdleConns(0)
	connection, err := store.database.Conn(t.Context())
	requireNoError(t, err)
	defer connection.Close()
	var size int
	requireNoError(t, connection.QueryRowContext(t.Context(), `SELECT length(zeroblob(?) || '')`, maxValueSize).Scan(&size))
	err = store.Update(t.Context(), func(tx *Tx) error {
		_, err := tx.AddUpload(Upload{}, make([]byte, maxValueSize+1))
		return err
	})
	requireError(t, err, "split the file")
}

func TestIncompleteCopyIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	store := openStore(t)
	requireNoError(t, store.Update(t.Context(), logEvent))
	for expected, damage := range map[string]func(path string) error{
		"records.db is empty":       func(path string) error { return os.Truncate(path, 0) },
		"records.db-wal is missing": func(path string) error { return os.Remove(path + logSuffix) },
		"records.db":                os.Remove,
	} {
		directory := filepath.Join(t.TempDir(), "copy")
		path := filepath.Join(directory, databaseFileName)
		requireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS(store.directory)), os.Chmod(filepath.Join(directory, keyFileName), 0o600), damage(path)))
		before, _ := os.ReadFile(path + logSuffix)
		requireError(t, CreateBackup(t.Context(), directory, passphrase, filepath.Join(t.TempDir(), "backup")), expected)
		_, err := Open(directory, passphrase)
		requireError(t, err, expected)
		if after, _ := os.ReadFile(path + logSuffix); !bytes.Equal(before, after) {
			t.Errorf("%s: the write-ahead log has changed", expected)
		}
	}
	// Release 0.5.0 deletes the empty write-ahead log of records that it refuses.
	requireNoError(t, errors.Join(store.Close(), os.Remove(filepath.Join(store.directory, databaseFileName+logSuffix))))
	reopened, err := Open(store.directory, passphrase)
	requireNoError(t, err)
	requireNoError(t, reopened.Close())
}

func TestReplacedRecordsAreNotUsed(t *testing.T) {
	t.Parallel()
	store, _, backup := createBackup(t)
	requireNoError(t, errors.Join(os.Rename(store.directory, store.directory+".old"), Restore(t.Context(), writeFile(t, backup), store.directory, passphrase)))
	requireError(t, store.Update(t.Context(), logEvent), "moved or replaced")
}

func TestBackupRemovesTheSnapshotOfAKilledOne(t *testing.T) {
	t.Parallel()
	store := openStore(t)
	directory := filepath.Join(store.directory, snapshotPrefix+"123")
	requireNoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(filepath.Join(directory, databaseFileName), nil, 0o600), store.WriteBackup(t.Context(), io.Discard)))
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the snapshot's directory has the error %v, expected none to exist", err)
	}
}
