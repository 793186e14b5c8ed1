// Package wallet is the wallet program around the client library: its directory, its enrolment steps, the wording of
// statuses, and the control socket through which commands reach a running wallet.
package wallet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Entries of a wallet directory.
const (
	genesisName = "genesis.json"
	storeName   = "store"
	socketName  = "control"

	// genesisRecord pins genesis inside the encrypted store, so that replacing the file cannot change the trust anchor.
	genesisRecord = "wallet/genesis-id"
)

// Wallet is an unlocked wallet directory. One process holds it at a time.
type Wallet struct {
	Directory   string
	Currency    amount.Currency
	Credentials client.Credentials
	Settings    *Settings

	network *client.Network
	store   *client.FileStore
}

// Create makes a wallet in directory, which must be absent, empty, or left by an interrupted Create. genesisData is
// the contents of genesis.json.
func Create(directory string, genesisData []byte, passphrase string, credentials client.Credentials) (*Wallet, error) {
	return createWithSettings(directory, genesisData, passphrase, credentials, storedSettings{})
}

func getStorePath(directory string) string { return filepath.Join(directory, storeName) }

func readGenesis(directory string) ([]byte, error) {
	return os.ReadFile(filepath.Join(directory, genesisName))
}

func createWithSettings(directory string, genesisData []byte, passphrase string, credentials client.Credentials, settings storedSettings) (*Wallet, error) {
	wallet, genesisID, err := loadGenesis(directory, genesisData)
	if err != nil {
		return nil, err
	}
	errNotEmpty := WithKind(KindWalletExists, fmt.Errorf("wallet directory %s is not empty", directory))
	if entries, err := os.ReadDir(directory); err == nil && len(entries) > 0 && !hasOnlyWalletEntries(entries) {
		return nil, errNotEmpty
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	wallet.Credentials = credentials
	wallet.store, err = client.InitializeFileStore(getStorePath(directory), passphrase, func(store client.Store) error {
		wallet.Settings = &Settings{store: store, stored: settings}
		return errors.Join(
			removeEntries(directory, genesisName),
			vfs.CreateFile(filepath.Join(directory, genesisName), genesisData, 0o600),
			store.Commit(map[string][]byte{genesisRecord: genesisID[:]}),
			wallet.Settings.saveEnrolment(credentials, ""),
		)
	})
	if errors.Is(err, client.ErrStoreExists) || errors.Is(err, client.ErrStoreInUse) {
		return nil, errNotEmpty
	} else if err != nil {
		return nil, err
	}
	return wallet, nil
}

// hasOnlyWalletEntries reports whether entries are those of a wallet, complete or not. Its store is the first to be
// created and the last to be removed.
func hasOnlyWalletEntries(entries []fs.DirEntry) (hasStore bool) {
	for _, entry := range entries {
		if !slices.Contains([]string{storeName, genesisName, socketName}, entry.Name()) {
			return false
		}
		hasStore = hasStore || entry.Name() == storeName
	}
	return hasStore
}

// removeEntries removes those of names that directory has, in order.
func removeEntries(directory string, names ...string) error {
	for _, name := range names {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func loadGenesis(directory string, genesisData []byte) (*Wallet, chain.Hash, error) {
	genesis, err := chain.DecodeGenesis(genesisData)
	if err != nil {
		return nil, chain.Hash{}, WithKind(KindInvalidGenesis, err)
	}
	network, err := client.NewNetwork(genesisData)
	if err != nil {
		return nil, chain.Hash{}, err
	}
	return &Wallet{Directory: directory, Currency: amount.GetCurrency(genesis), network: network}, genesis.ID(), nil
}

// IsCreated reports whether directory holds a wallet whose creation has finished.
func IsCreated(directory string) bool { return client.HasFileStore(getStorePath(directory)) }

// CheckExists returns an error with a remedy unless directory holds a wallet.
func CheckExists(directory string) error {
	_, err := os.Stat(getStorePath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return WithKind(KindNoWallet, fmt.Errorf("no wallet in %s; pass --wallet, or make one with mixledger wallet create", directory))
	}
	return err
}

// Unlock opens the wallet in directory.
func Unlock(directory, passphrase string) (*Wallet, error) {
	genesisData, err := readGenesis(directory)
	if err != nil {
		return nil, err
	}
	wallet, genesisID, err := loadGenesis(directory, genesisData)
	if err != nil {
		return nil, err
	}
	if wallet.store, err = client.OpenFileStore(getStorePath(directory), passphrase); err != nil {
		return nil, err
	}
	records, err := wallet.store.Load()
	if err == nil && string(records[genesisRecord]) != string(genesisID[:]) {
		err = WithKind(KindWalletCorrupt, fmt.Errorf("%s in %s is not the one that the wallet was created with", genesisName, directory))
	}
	if err == nil {
		wallet.Credentials, err = client.LoadCredentials(wallet.store)
	}
	if err == nil {
		wallet.Settings, err = loadSettings(wallet.store)
	}
	if err != nil {
		return nil, errors.Join(err, wallet.Close())
	}
	return wallet, nil
}

// Close locks the wallet and forgets its keys.
func (w *Wallet) Close() error {
	w.Credentials = client.Credentials{}
	return w.store.Close()
}

// Wipe erases the wallet in directory, which must not be unlocked. It needs no passphrase, and leaves files that are
// not the wallet's.
func Wipe(directory string) error {
	if err := CheckExists(directory); err != nil {
		return err
	}
	if err := client.ClearFileStore(getStorePath(directory)); err != nil {
		return err
	}
	if err := removeEntries(directory, genesisName, socketName, storeName); err != nil {
		return err
	}
	_ = os.Remove(directory) // Fails, as intended, if other files remain.
	return nil
}

// BeginEnrolment returns the request code that answers a registrar's invitation. It serves the first enrolment, a
// token renewal and a key replacement alike.
func (w *Wallet) BeginEnrolment(invitation string) (string, error) {
	credentials := w.Credentials
	request, err := credentials.BeginEnrolment(w.network, invitation)
	if err != nil {
		return "", err
	}
	return request, w.saveCredentials(credentials, request)
}

// saveCredentials changes w.Credentials only once credentials are durable.
func (w *Wallet) saveCredentials(credentials client.Credentials, request string) error {
	if err := w.Settings.saveEnrolment(credentials, request); err != nil {
		return err
	}
	w.Credentials = credentials
	return nil
}

// FinishEnrolment stores the account number and the token from a registrar's grant.
func (w *Wallet) FinishEnrolment(code string) error {
	credentials := w.Credentials
	if err := credentials.FinishEnrolment(w.network, code); err != nil {
		return err
	}
	return w.saveCredentials(credentials, "")
}

// Connect opens a session with config, which is GetClientConfig's with the caller's callbacks. Unless config is
// offline or the mode is ModeCodes, this starts the cover traffic.
func (w *Wallet) Connect(config client.Config) (*Session, error) {
	if len(w.Credentials.Token) == 0 {
		return nil, WithKind(KindNotEnrolled, errors.New("wallet has no device token; answer a registrar's invitation with a request, and accept the grant"))
	}
	return openWithSettings(config, w.Currency, w.Settings)
}

// GetClientConfig returns the arguments with which Connect opens the client by default.
func (w *Wallet) GetClientConfig() client.Config {
	return client.Config{Network: w.network, Credentials: w.Credentials, Store: w.store}
}
