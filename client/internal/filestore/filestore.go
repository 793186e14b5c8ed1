// Package filestore keeps a wallet's records in one directory, encrypted under a passphrase. It knows nothing of their
// contents. Each commit is atomic and durable. client.FileStore is its public form.
package filestore

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Package client exports and documents these errors.
var (
	ErrWrongPassphrase = errors.New("client: wrong passphrase")
	ErrInUse           = errors.New("client: wallet is open in another process")
	ErrExists          = errors.New("client: directory already holds a wallet")
	ErrCorrupt         = errors.New("client: wallet is corrupt")
	ErrClosed          = errors.New("client: closed")
)

// wallet.key holds the random data key, encrypted under the passphrase. segments.go describes wallet.data.
const (
	keyFileName  = "wallet.key"
	dataFileName = "wallet.data"
	lockFileName = "wallet.lock"
	// stampFileNameV1 is a file of releases 0.1.0 and 0.2.0.
	stampFileNameV1 = "wallet.stamp"

	keyFileMagic = "mxlwkey\x01"

	saltSize      = 16
	keyHeaderSize = len(keyFileMagic) + 4 + 1 + saltSize
	sealOverhead  = chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead
	keyFileSize   = keyHeaderSize + chacha20poly1305.KeySize + sealOverhead + sha256.Size

	argonLanes        = 4
	maxArgonMemoryKiB = 1 << 20
	maxArgonPasses    = 16
)

// KeyDerivation holds Argon2id costs.
type KeyDerivation struct {
	MemoryKiB uint32
	Passes    uint8
}

// defaultKeyDerivation is the second recommended option of RFC 9106.
var defaultKeyDerivation = KeyDerivation{MemoryKiB: 64 << 10, Passes: 3}

// Store holds the records of one directory. It is safe for concurrent use.
type Store struct {
	mutex             sync.Mutex
	files             vfs.FS
	lock              io.Closer
	aead              cipher.AEAD // nil once closed
	records           map[string][]byte
	segments          []segment
	fileCount         int // of the segments and any terminator
	commitsUntilMerge int
	buffer            []byte // the last ciphertext, whose memory the next commit reuses
}

// Create makes a store in directory. Its key file, without which there is no store, is written once initialize has succeeded.
func Create(directory, passphrase string, initialize func(*Store) error) (*Store, error) {
	if passphrase == "" {
		return nil, errors.New("client: passphrase is empty")
	}
	if _, err := vfs.NewOS(directory); err != nil {
		return nil, fmt.Errorf("client: create wallet directory: %w", err)
	}
	return openLocked(directory, func(files vfs.FS) (*Store, error) {
		return CreateInFS(files, passphrase, defaultKeyDerivation, initialize)
	})
}

// Exists reports whether directory holds a wallet whose creation has finished.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, keyFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open opens the wallet in directory. If there is none, the error matches fs.ErrNotExist.
func Open(directory, passphrase string) (*Store, error) {
	if _, err := os.Stat(filepath.Join(directory, keyFileName)); err != nil {
		return nil, fmt.Errorf("client: no wallet in %s: %w", directory, err)
	}
	return openLocked(directory, func(files vfs.FS) (*Store, error) { return OpenInFS(files, passphrase) })
}

func openLocked(directory string, open func(vfs.FS) (*Store, error)) (*Store, error) {
	files, err := vfs.OpenOS(directory)
	if err != nil {
		return nil, fmt.Errorf("client: open wallet directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	if locked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("client: lock wallet directory: %w", err)
	} else if !locked {
		return nil, ErrInUse
	}
	store, err := open(files)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	store.lock = lock
	return store, nil
}

// CreateInFS is Create in files, without the lock.
func CreateInFS(files vfs.FS, passphrase string, derivation KeyDerivation, steps ...func(*Store) error) (*Store, error) {
	if _, err := vfs.ReadFile(files, keyFileName); err == nil {
		return nil, ErrExists
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("client: read %s: %w", keyFileName, err)
	}
	dataKey := generateRandomBytes(chacha20poly1305.KeySize)
	store := &Store{files: files, aead: newAEAD(dataKey), records: make(map[string][]byte)}
	// The key file is written last: its presence marks a complete wallet.
	if err := store.Commit(nil); err != nil {
		return nil, err
	}
	for _, step := range steps {
		if err := step(store); err != nil {
			return nil, err
		}
	}
	keyFile := encryptDataKey(dataKey, listPassphraseForms(passphrase)[0], derivation)
	if err := vfs.WriteFileAtomic(files, keyFileName, keyFile); err != nil {
		return nil, fmt.Errorf("client: write %s: %w", keyFileName, err)
	}
	return store, nil
}

// OpenInFS is Open in files, without the lock.
func OpenInFS(files vfs.FS, passphrase string) (*Store, error) {
	// A process that was killed after a rename has left files that are readable and not yet durable.
	if err := files.SyncDirectory(); err != nil {
		return nil, fmt.Errorf("client: sync wallet directory: %w", err)
	}
	keyFile, err := vfs.ReadFile(files, keyFileName)
	if err != nil {
		return nil, fmt.Errorf("client: read %s: %w", keyFileName, err)
	}
	dataKey, err := decryptDataKey(keyFile, passphrase)
	if err != nil {
		return nil, err
	}
	store := &Store{files: files, aead: newAEAD(dataKey), records: make(map[string][]byte)}
	if err := store.readSegments(); err != nil {
		return nil, err
	}
	return store, nil
}

// listPassphraseForms returns the distinct Unicode normal forms of passphrase. A new wallet uses the first. The
// others open a wallet of release 0.1.0, which derived its key from the bytes that the keyboard produced.
func listPassphraseForms(passphrase string) []string {
	var forms []string
	for _, form := range []string{norm.NFKC.String(passphrase), passphrase, norm.NFC.String(passphrase), norm.NFD.String(passphrase), norm.NFKD.String(passphrase)} {
		if !slices.Contains(forms, form) {
			forms = append(forms, form)
		}
	}
	return forms
}

func encryptDataKey(dataKey []byte, passphrase string, derivation KeyDerivation) []byte {
	salt := generateRandomBytes(saltSize)
	header := binary.BigEndian.AppendUint32([]byte(keyFileMagic), derivation.MemoryKiB)
	header = append(append(header, derivation.Passes), salt...)
	keyFile := sealBlob(derivation.deriveAEAD(passphrase, salt), header, dataKey)
	checksum := sha256.Sum256(keyFile)
	return append(keyFile, checksum[:]...)
}

func decryptDataKey(keyFile []byte, passphrase string) ([]byte, error) {
	const checksumOffset = keyFileSize - sha256.Size
	if len(keyFile) != keyFileSize || sha256.Sum256(keyFile[:checksumOffset]) != [sha256.Size]byte(keyFile[checksumOffset:]) {
		return nil, fmt.Errorf("%w: %s has a wrong size or checksum", ErrCorrupt, keyFileName)
	}
	fields := keyFile[len(keyFileMagic):keyHeaderSize]
	derivation := KeyDerivation{MemoryKiB: binary.BigEndian.Uint32(fields), Passes: fields[4]}
	if string(keyFile[:len(keyFileMagic)]) != keyFileMagic || derivation.MemoryKiB > maxArgonMemoryKiB ||
		derivation.Passes == 0 || derivation.Passes > maxArgonPasses {
		return nil, fmt.Errorf("%w: %s has an unsupported format version or Argon2id cost", ErrCorrupt, keyFileName)
	}
	for _, form := range listPassphraseForms(passphrase) {
		if dataKey, ok := openBlob(derivation.deriveAEAD(form, fields[5:]), keyHeaderSize, keyFile[:checksumOffset]); ok {
			return dataKey, nil
		}
	}
	return nil, ErrWrongPassphrase
}

func (d KeyDerivation) deriveAEAD(passphrase string, salt []byte) cipher.AEAD {
	return newAEAD(argon2.IDKey([]byte(passphrase), salt, uint32(d.Passes), d.MemoryKiB, argonLanes, chacha20poly1305.KeySize))
}

func newAEAD(key []byte) cipher.AEAD {
	aead, err := chacha20poly1305.NewX(key)
	if err != nil {
		panic(err) // Every caller passes KeySize bytes.
	}
	return aead
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // Documented never to return an error.
	return data
}

func generateNonce() []byte { return generateRandomBytes(chacha20poly1305.NonceSizeX) }

// sealBlob returns header, a random nonce and the ciphertext, which authenticates header too.
func sealBlob(aead cipher.AEAD, header, plaintext []byte) []byte {
	nonce := generateNonce()
	return aead.Seal(slices.Concat(header, nonce), nonce, plaintext, header)
}

func openBlob(aead cipher.AEAD, headerSize int, blob []byte) (plaintext []byte, ok bool) {
	nonceEnd := headerSize + aead.NonceSize()
	if len(blob) < nonceEnd {
		return nil, false
	}
	plaintext, err := aead.Open(nil, blob[headerSize:nonceEnd], blob[nonceEnd:], blob[:headerSize])
	return plaintext, err == nil
}

// Load implements client.Store.
func (s *Store) Load() (map[string][]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.aead == nil {
		return nil, ErrClosed
	}
	return maps.Clone(s.records), nil
}

// Commit implements client.Store.
func (s *Store) Commit(changes map[string][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.aead == nil {
		return ErrClosed
	}
	if err := s.writeSegment(changes); err != nil {
		return err
	}
	ApplyChanges(s.records, changes)
	return nil
}

// Close releases the directory.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lock := s.lock
	s.aead, s.records, s.buffer, s.lock = nil, nil, nil, nil
	if lock == nil {
		return nil
	}
	return lock.Close()
}

// Wipe is Clear, and removes the directory if it is then empty.
func Wipe(directory string) error {
	if err := Clear(directory); err != nil {
		return err
	}
	_ = os.Remove(directory) // Fails, as intended, if the directory holds other files.
	return nil
}

// Clear overwrites the encrypted data key and removes the store's files, also those of an interrupted call.
func Clear(directory string) error {
	entries, err := os.ReadDir(directory)
	isWalletFile := func(entry fs.DirEntry) bool {
		return slices.Contains([]string{keyFileName, dataFileName, lockFileName}, entry.Name())
	}
	if err == nil && len(entries) > 0 && !slices.ContainsFunc(entries, isWalletFile) {
		err = fs.ErrNotExist
	}
	if err != nil {
		return fmt.Errorf("client: no wallet in %s: %w", directory, err)
	}
	store, err := openLocked(directory, func(files vfs.FS) (*Store, error) { return &Store{}, wipeFiles(files) })
	if err != nil {
		return err
	}
	if err := errors.Join(store.Close(), os.Remove(filepath.Join(directory, lockFileName))); err != nil {
		return fmt.Errorf("client: remove %s: %w", lockFileName, err)
	}
	return nil
}

// overwriteKeyFile does not create the file, which a full disk would refuse.
func overwriteKeyFile(files vfs.FS) error {
	if names, err := files.ListFiles(); err == nil && !slices.Contains(names, keyFileName) {
		return nil
	}
	keyFile, err := files.OpenReadWrite(keyFileName)
	if err != nil {
		return err
	}
	_, err = keyFile.WriteAt(make([]byte, keyFileSize), 0)
	return errors.Join(err, keyFile.Sync(), keyFile.Close())
}

func wipeFiles(files vfs.FS) error {
	err := errors.Join(overwriteKeyFile(files), removeSegments(files, 0))
	for _, name := range []string{stampFileNameV1, keyFileName + vfs.TemporarySuffix, keyFileName} {
		if removeErr := files.Remove(name); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	if err = errors.Join(err, files.SyncDirectory()); err != nil {
		return fmt.Errorf("client: wipe wallet: %w", err)
	}
	return nil
}

// ApplyChanges applies the argument of a Commit to records.
func ApplyChanges(records, changes map[string][]byte) {
	for key, value := range changes {
		if value == nil {
			delete(records, key)
		} else {
			records[key] = value
		}
	}
}
