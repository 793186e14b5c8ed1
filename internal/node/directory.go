package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The entries of a node directory.
const (
	ConfigFile     = "config.toml"
	DescriptorFile = "descriptor.json" // the public chain.Member
	GenesisFile    = "genesis.json"
	AllocationFile = "allocation.bin"
	KeysDirectory  = "keys"
	DataDirectory  = "data"
	// HistoryDirectory is inside DataDirectory.
	HistoryDirectory = "history"
	// indexDirectory is inside DataDirectory, and holds only files that the running process has derived from blocks.
	indexDirectory = "index"
)

// unusedMarkerFile is in KeysDirectory from the creation of the keys until their first installation or start. It holds
// their public vote key, so it does not cover other keys that are restored beside it.
const unusedMarkerFile = "unused"

// InitOptions are an operator's choices for a new validator.
type InitOptions struct {
	Name    string
	Address string
	Stake   uint64
	// UplinkMbit, unless it is 0, replaces the default upload rate.
	UplinkMbit float64
}

// InitDirectory creates new keys, a default configuration and a descriptor in directory.
func InitDirectory(directory string, options InitOptions) (chain.Member, error) {
	keys := generateKeys()
	member := keys.describe(options)
	config := GetDefaultConfig(options.Address)
	config.UplinkMbit = cmp.Or(options.UplinkMbit, config.UplinkMbit)
	member.HasSlowUplink = config.UplinkMbit < chain.MinMixUplinkMbit
	if err := member.Validate(); err != nil {
		return chain.Member{}, err
	}
	if err := config.Validate(); err != nil {
		return chain.Member{}, err
	}
	descriptor, err := json.MarshalIndent(member, "", "  ")
	if err == nil {
		_, err = vfs.NewOS(directory)
	}
	if err == nil {
		err = keys.save(directory)
	}
	if err == nil {
		err = errors.Join(
			config.Save(directory), writeFile(directory, DescriptorFile, descriptor),
			writeFile(filepath.Join(directory, KeysDirectory), unusedMarkerFile, member.VoteKey[:]), RecordOrigin(directory),
		)
	}
	if err != nil {
		return chain.Member{}, fmt.Errorf("initialize %s: %w", directory, err)
	}
	return member, nil
}

// maxAllocationSize exceeds an allocation of ledger.MaxAccounts accounts.
const maxAllocationSize = 100_000_000

// InstallGenesis copies a network's genesis and opening allocation into a node directory that has none, and
// marks its data directory as one whose keys have never signed. It refuses keys that may have.
func InstallGenesis(directory, genesisPath, allocationPath string) error {
	if _, err := os.Stat(filepath.Join(directory, GenesisFile)); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s already belongs to a network: %s exists", directory, GenesisFile)
	}
	genesisData, genesisErr := textfile.ReadFile(genesisPath, textfile.MaxSettingsSize)
	allocationData, allocationErr := textfile.ReadFile(allocationPath, maxAllocationSize)
	if err := errors.Join(genesisErr, allocationErr); err != nil {
		return err
	}
	genesis, err := chain.DecodeGenesis(genesisData)
	if err != nil {
		return err
	}
	key, err := LoadVoteKey(directory)
	if err != nil {
		return err
	}
	publicKey := key.PublicKey()
	marker, _ := os.ReadFile(filepath.Join(directory, KeysDirectory, unusedMarkerFile)) // A missing marker names no key.
	wereUnused, isCopy := bytes.Equal(marker, publicKey[:]), CheckOrigin(directory).Kind == OriginCopy
	if err := removeUnusedMarker(directory); err != nil {
		return err
	}
	// No key can have signed on a chain that has not started.
	hasStarted := !time.Now().Before(genesis.Time)
	if !wereUnused && hasStarted {
		return fmt.Errorf("the keys in %s may have signed on this chain; copy %s and %s into it and start the validator, "+
			"which abstains until it cannot contradict an earlier vote", directory, GenesisFile, AllocationFile)
	}
	data, err := OpenDataDirectory(directory)
	if err != nil {
		return err
	}
	if err := errors.Join(replica.Initialize(data, genesis, publicKey), writeFile(directory, AllocationFile, allocationData)); err != nil {
		return err
	}
	// A copy that was taken before the installation has the marker too, so it remains a copy.
	if !isCopy || !hasStarted {
		if err := RecordOrigin(directory); err != nil {
			return err
		}
	}
	return writeFile(directory, GenesisFile, genesisData)
}

// removeUnusedMarker durably removes unusedMarkerFile if it exists.
func removeUnusedMarker(directory string) error {
	keys, err := vfs.NewOS(filepath.Join(directory, KeysDirectory))
	if err != nil {
		return err
	}
	if err := keys.Remove(unusedMarkerFile); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return keys.SyncDirectory()
}

// lockDirectory excludes every other process that could sign with the keys in a node directory.
func lockDirectory(directory string) (io.Closer, error) {
	lock := flock.New(filepath.Join(directory, KeysDirectory, "lock"))
	if locked, err := lock.TryLock(); !locked {
		return nil, errors.Join(fmt.Errorf("cannot lock %s; is another validator running from it?", directory), err)
	}
	if err := removeUnusedMarker(directory); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// requireDurableStorage refuses a node directory whose keys or data would be lost at a power cut. Its validator would
// then return with the original files of an earlier time, and have forgotten its votes.
func requireDurableStorage(directory string) error {
	if _, err := OpenDataDirectory(directory); err != nil {
		return err
	}
	for _, name := range [...]string{DataDirectory, KeysDirectory} {
		path := filepath.Join(directory, name)
		if storage, err := findVolatileStorage(path); err != nil {
			return fmt.Errorf("check that %s is on durable storage: %w", path, err)
		} else if storage != "" {
			return fmt.Errorf("%s is on volatile storage (%s), so a power cut would lose confirmed payments; "+
				"move the directory to a disk, or pass --allow-volatile-storage in a test network", path, storage)
		}
	}
	return nil
}

// OpenDataDirectory opens the data directory of a node directory, and creates it if it is missing.
func OpenDataDirectory(directory string) (vfs.FS, error) {
	return vfs.NewOS(filepath.Join(directory, DataDirectory))
}

// LoadAllocation reads the opening allocation in a node directory.
func LoadAllocation(directory string) (ledger.Allocation, error) {
	data, err := os.ReadFile(filepath.Join(directory, AllocationFile))
	if err != nil {
		return nil, err
	}
	return ledger.DecodeAllocation(data)
}
