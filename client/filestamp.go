package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// stampFileName holds a hash of the inode number and the change time of the newest segment. No copy of a file
// has both, so a mismatch shows that the wallet's files were copied or restored.
const stampFileName = "wallet.stamp"

// MarkCopied records that store may be an older copy. The next Client on it reads the account's history before it
// signs anything. FileStore detects a copy of its files by itself, but not a file system snapshot.
func MarkCopied(store Store) error {
	if err := store.Commit(map[string][]byte{copiedKey: encodeRecord(true)}); err != nil {
		return fmt.Errorf("client: mark store as copied: %w", err)
	}
	return nil
}

func (s *FileStore) computeStamp() ([]byte, error) {
	name := formatSegmentName(len(s.segments) - 1)
	identity, err := readFileIdentity(filepath.Join(s.directory, name))
	stamp := sha256.Sum256([]byte(name + " " + identity))
	return stamp[:], err
}

// writeStamp follows every commit. A wallet that has lost its stamp signs no code until it has connected, hence the fsync.
func (s *FileStore) writeStamp() error {
	if s.directory == "" {
		return nil
	}
	stamp, err := s.computeStamp()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.directory, stampFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(stamp)
	return errors.Join(err, file.Sync(), file.Close())
}

// detectCopy adds the record copiedKey unless the stamp matches. The first commit writes all records, so the
// record is durable before the stamp is replaced.
func (s *FileStore) detectCopy() {
	expected, err := s.computeStamp()
	stored, _ := os.ReadFile(filepath.Join(s.directory, stampFileName))
	if err != nil || !bytes.HasPrefix(stored, expected) {
		s.records[copiedKey] = encodeRecord(true)
	}
}
