package records

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

const (
	passphrase = "test passphrase"
	secretName = "Amal Haddad"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v; expected one with %q", err, expected)
	}
}

// createBackup returns open records with a household, a session and a pending job, and their backup.
func createBackup(t *testing.T) (store *Store, session string, backup []byte) {
	store, err := Open(filepath.Join(t.TempDir(), "a directory?with#signs%20"), passphrase)
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	requireNoError(t, store.Update(t.Context(), func(tx *Tx) (err error) {
		_, householdError := tx.SaveHouseholds([]*Household{{Reference: "A-17", Name: secretName, Account: new(uint32(5))}})
		_, jobError := tx.AddJob(FormatHouseholdSubject(1), JobFreeze, 1)
		userID, userError := tx.SaveUser(User{Name: "Noor", Roles: RoleFinance})
		session, err = tx.CreateToken(PurposeSession, userID)
		return errors.Join(err, householdError, jobError, userError, tx.BindNetwork(chain.Hash{1}))
	}))
	var output bytes.Buffer
	requireNoError(t, store.WriteBackup(t.Context(), &output))
	return store, session, output.Bytes()
}

func writeFile(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestNoFileHoldsPlainText(t *testing.T) {
	t.Parallel()
	store, _, backup := createBackup(t)
	paths, err := os.ReadDir(store.directory)
	if requireNoError(t, err); len(paths) != 5 {
		t.Fatalf("the files are %v, expected the key, the database, its write-ahead log, that log's index and the backup's lock", paths)
	}
	for _, entry := range paths {
		data, err := os.ReadFile(filepath.Join(store.directory, entry.Name()))
		requireNoError(t, err)
		backup = append(backup, data...)
	}
	for _, text := range []string{secretName, "SQLite format", "CREATE TABLE"} {
		if bytes.Contains(backup, []byte(text)) {
			t.Errorf("the records or their backup hold %q", text)
		}
	}
	if _, err := Open(store.directory, "wrong passphrase"); !errors.Is(err, keyfile.ErrWrongPassphrase) {
		t.Errorf("error = %v, expected ErrWrongPassphrase", err)
	}
	requireNoError(t, os.Remove(filepath.Join(store.directory, keyFileName)))
	_, err = Open(store.directory, passphrase)
	requireError(t, err, keyFileName)
}

func TestRestoreKeepsRecordsAndEndsSessionsAndJobs(t *testing.T) {
	t.Parallel()
	store, session, backup := createBackup(t)
	path, directory := writeFile(t, backup), filepath.Join(t.TempDir(), "restored")
	requireError(t, Restore(t.Context(), path, store.directory, passphrase), "never replaced")
	requireError(t, Restore(t.Context(), path, directory, "wrong passphrase"), "wrong passphrase")
	requireNoError(t, Restore(t.Context(), path, directory, passphrase))
	restored, err := Open(directory, passphrase)
	requireNoError(t, err)
	defer restored.Close()
	requireNoError(t, restored.Update(t.Context(), func(tx *Tx) error {
		household, householdError := tx.GetHousehold(1)
		job, jobError := tx.GetJob(1)
		if _, err := tx.GetTokenUser(PurposeSession, session); household.Name != secretName || job.State != JobFailed || !errors.Is(err, ErrNotFound) {
			t.Errorf("household = %+v, job = %+v, error of the session = %v", household, job, err)
		}
		requireError(t, tx.BindNetwork(chain.Hash{2}), "are of the network")
		return errors.Join(householdError, jobError, tx.BindNetwork(chain.Hash{1}))
	}))
}

func TestDamagedBackupIsRefused(t *testing.T) {
	t.Parallel()
	_, _, backup := createBackup(t)
	archive, err := zip.NewReader(bytes.NewReader(backup), int64(len(backup)))
	requireNoError(t, err)
	var edited bytes.Buffer // It has valid checksums.
	output := zip.NewWriter(&edited)
	for _, file := range archive.File {
		input, openError := file.Open()
		entry, createError := output.Create(file.Name)
		requireNoError(t, errors.Join(openError, createError))
		data, err := io.ReadAll(input)
		if requireNoError(t, err); file.Name == databaseFileName {
			data[len(data)-1]++
		}
		_, err = entry.Write(data)
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(output.SetComment(archive.Comment), output.Close()))
	flipped := bytes.Clone(backup)
	flipped[len(flipped)/2]++
	parent := t.TempDir()
	for expected, data := range map[string][]byte{"not a backup": backup[:len(backup)/2], "checksum": flipped, "was modified": edited.Bytes()} {
		requireError(t, Restore(t.Context(), writeFile(t, data), filepath.Join(parent, "restored"), passphrase), expected)
	}
	if entries, _ := os.ReadDir(parent); len(entries) > 0 {
		t.Errorf("the refused restores have left %v", entries)
	}
}
