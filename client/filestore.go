package client

import "github.com/bilvana/mixledger/client/internal/filestore"

var (
	// ErrWrongPassphrase reports a passphrase that does not decrypt an intact key file.
	ErrWrongPassphrase = filestore.ErrWrongPassphrase
	// ErrStoreInUse reports a directory that another FileStore has open.
	ErrStoreInUse = filestore.ErrInUse
	// ErrStoreExists reports CreateFileStore on a directory that holds a wallet.
	ErrStoreExists = filestore.ErrExists
	// ErrStoreCorrupt reports a wallet file or record that fails its checks.
	ErrStoreCorrupt = filestore.ErrCorrupt
)

// FileStore is a Store in one directory, encrypted under a passphrase.
type FileStore filestore.Store

// CreateFileStore creates an empty wallet in directory, and the directory itself if needed.
func CreateFileStore(directory, passphrase string) (*FileStore, error) {
	return InitializeFileStore(directory, passphrase, func(Store) error { return nil })
}

// InitializeFileStore is CreateFileStore with a function that fills the store. The directory holds a wallet only once
// initialize has succeeded, so the call can be repeated after an error or a crash.
func InitializeFileStore(directory, passphrase string, initialize func(Store) error) (*FileStore, error) {
	store, err := filestore.Create(directory, passphrase, func(store *filestore.Store) error { return initialize((*FileStore)(store)) })
	return (*FileStore)(store), err
}

// HasFileStore reports whether directory holds a wallet whose creation has finished.
func HasFileStore(directory string) bool { return filestore.Exists(directory) }

// OpenFileStore opens the wallet in directory. If there is none, the error matches fs.ErrNotExist.
func OpenFileStore(directory, passphrase string) (*FileStore, error) {
	store, err := filestore.Open(directory, passphrase)
	return (*FileStore)(store), err
}

// Load implements Store.
func (s *FileStore) Load() (map[string][]byte, error) { return (*filestore.Store)(s).Load() }

// Commit implements Store.
func (s *FileStore) Commit(changes map[string][]byte) error {
	return (*filestore.Store)(s).Commit(changes)
}

// Close releases the directory. Close the Client that uses the store first.
func (s *FileStore) Close() error { return (*filestore.Store)(s).Close() }

// WipeFileStore destroys the wallet in directory without its passphrase: it overwrites the
// encrypted data key and removes the wallet's files, and the directory if it is then empty.
// Flash storage may keep old blocks, which only the passphrase protects.
func WipeFileStore(directory string) error { return filestore.Wipe(directory) }

// ClearFileStore is WipeFileStore, but keeps the directory. It also clears what an interrupted call, or an
// interrupted creation, has left.
func ClearFileStore(directory string) error { return filestore.Clear(directory) }
