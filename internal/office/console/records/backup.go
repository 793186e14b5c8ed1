package records

import (
	"archive/zip"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A backup is a ZIP archive of the key file and of an encrypted snapshot of the database. The encryption does not
// authenticate, so the archive's comment is the records key's signature of the snapshot's SHA-256.

const (
	backupLockName   = "backup.lock"
	snapshotPrefix   = "backup-"
	lockPollInterval = 100 * time.Millisecond
)

// CreateBackup writes a backup of the records in directory to the file at path. It does not migrate the records, since
// a console of an earlier release may be serving them.
func CreateBackup(ctx context.Context, directory, passphrase, path string) error {
	key, err := readKey(filepath.Join(directory, keyFileName), passphrase)
	if err != nil {
		return err
	}
	store, err := openDatabase(directory, key)
	if err != nil {
		return err
	}
	if err = vfs.ReplaceFile(path, func(output io.Writer) error { return store.WriteBackup(ctx, output) }); err == nil {
		err = vfs.RemoveTemporaryFiles(path)
	}
	return errors.Join(err, store.database.Close())
}

// removeSnapshots deletes what killed backups have left. It requires the backup lock.
func (s *Store) removeSnapshots() error {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		number, hasPrefix := strings.CutPrefix(entry.Name(), snapshotPrefix)
		if _, numberError := strconv.ParseUint(number, 10, 32); !hasPrefix || numberError != nil || !entry.IsDir() {
			continue
		}
		// A directory that also has a key is somebody's copy of the records.
		path := filepath.Join(s.directory, entry.Name())
		if _, keyError := os.Lstat(filepath.Join(path, keyFileName)); errors.Is(keyError, os.ErrNotExist) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(path, databaseFileName)), os.RemoveAll(filepath.Join(path, databaseFileName+"-journal")))
			_ = os.Remove(path) // It stays if it holds anything else.
		}
	}
	return err
}

// WriteBackup writes a backup to output. The records may be in use.
func (s *Store) WriteBackup(ctx context.Context, output io.Writer) error {
	lock := flock.New(filepath.Join(s.directory, backupLockName))
	if _, err := lock.TryLockContext(ctx, lockPollInterval); err != nil {
		return err
	}
	defer lock.Close()
	if err := s.removeSnapshots(); err != nil {
		return err
	}
	temporaryDirectory, err := os.MkdirTemp(s.directory, snapshotPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	snapshotPath := filepath.Join(temporaryDirectory, databaseFileName)
	uri, err := formatURI(snapshotPath)
	if err != nil {
		return err
	}
	if _, err := s.database.ExecContext(ctx, `VACUUM INTO ?`, uri+"&hexkey="+deriveDatabaseKey(s.key)); err != nil {
		return errors.New(strings.ReplaceAll(err.Error(), deriveDatabaseKey(s.key), "KEY")) // SQLite quotes the URI.
	}
	archive := zip.NewWriter(output)
	_, keyError := addFile(archive, filepath.Join(s.directory, keyFileName))
	digest, snapshotError := addFile(archive, snapshotPath)
	if err := errors.Join(keyError, snapshotError); err != nil {
		return err
	}
	return errors.Join(archive.SetComment(hex.EncodeToString(ed25519.Sign(s.key, digest))), archive.Close())
}

func addFile(archive *zip.Writer, path string) (digest []byte, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entry, err := archive.CreateHeader(&zip.FileHeader{Name: filepath.Base(path), Method: zip.Store})
	if err != nil {
		return nil, err
	}
	return copyAndHash(entry, file)
}

func copyAndHash(output io.Writer, input io.Reader) (digest []byte, _ error) {
	hash := sha256.New()
	_, err := io.Copy(io.MultiWriter(output, hash), input)
	return hash.Sum(nil), err
}

func extractFile(archive *zip.ReadCloser, directory, name string) (digest []byte, _ error) {
	entry, err := archive.Open(name)
	if err != nil {
		return nil, err
	}
	defer entry.Close()
	err = vfs.ReplaceFile(filepath.Join(directory, name), func(output io.Writer) (err error) {
		digest, err = copyAndHash(output, entry)
		return err
	})
	return digest, err
}

// Restore creates directory from the backup at backupPath. See discardStaleState for what it changes.
func Restore(ctx context.Context, backupPath, directory, passphrase string) error {
	if _, err := os.Lstat(directory); err == nil {
		return fmt.Errorf("%s exists and is never replaced; restore to a new directory", directory)
	}
	archive, err := zip.OpenReader(backupPath)
	if err != nil {
		return fmt.Errorf("%s is not a backup: %w", backupPath, err)
	}
	defer archive.Close()
	directory = filepath.Clean(directory)
	temporaryDirectory, err := os.MkdirTemp(filepath.Dir(directory), ".restore-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	_, keyError := extractFile(archive, temporaryDirectory, keyFileName)
	digest, snapshotError := extractFile(archive, temporaryDirectory, databaseFileName)
	if err := errors.Join(keyError, snapshotError); err != nil {
		return fmt.Errorf("extract %s: %w", backupPath, err)
	}
	key, err := readKey(filepath.Join(temporaryDirectory, keyFileName), passphrase)
	if err != nil {
		return err
	}
	if signature, err := hex.DecodeString(archive.Comment); err != nil || !ed25519.Verify(key.Public().(ed25519.PublicKey), digest, signature) {
		return fmt.Errorf("%s was modified after it was written", backupPath)
	}
	// A snapshot has the mark of records that are in use, but is complete without their write-ahead log.
	if err := vfs.CreateFile(filepath.Join(temporaryDirectory, databaseFileName+logSuffix), nil, 0o600); err != nil {
		return err
	}
	store, err := openAndMigrate(ctx, temporaryDirectory, key)
	if err != nil {
		return err
	}
	err = store.Update(ctx, func(tx *Tx) error {
		return errors.Join(tx.discardStaleState(), tx.LogEvent("", "restored a backup", filepath.Base(backupPath)))
	})
	if err = errors.Join(err, store.Close()); err != nil {
		return err
	}
	return renameDurably(temporaryDirectory, directory)
}

// discardStaleState invalidates what may have changed between a backup and its restore:
//
//   - Tokens, passwords and approvers' keys may have been revoked, and pending jobs countermanded.
//   - An unsigned request may have executed, and new signatures would execute it again. A signed one keeps its
//     transactions, which the ledger executes once.
//   - The bank may have the file of any settlement that can have executed.
//   - Any row of an open payout may have another status, also a removed or a paid one.
func (t *Tx) discardStaleState() error {
	payouts, err := t.ListPayouts()
	err = errors.Join(err, t.execute(`DELETE FROM tokens;
		UPDATE users SET password = NULL, is_locked = approver_key IS NOT NULL;
		UPDATE jobs SET state = 'failed', message = 'stopped by the restore of a backup' WHERE state = 'pending';
		UPDATE requests SET state = 'withdrawn', message = 'stopped by the restore of a backup; it may have executed after that backup was made'
			WHERE state IN ('draft', 'checking', 'waiting') AND first_approver = '';
		UPDATE settlements SET restored_at = unixepoch() WHERE id NOT IN (SELECT settlement_id FROM downloads)
			AND id IN (SELECT settlement_id FROM requests WHERE state IN ('waiting', 'approved', 'executed'))`))
	for _, record := range payouts {
		if !record.IsClosed {
			err = errors.Join(err, t.AddRefreshJob(record.ID))
		}
	}
	return err
}
