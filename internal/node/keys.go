package node

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

const (
	identityFile   = "identity.json"
	mixSeedFile    = "mix.json"
	keyFormat      = 1
	maxKeyFileSize = 4096
)

// identity holds the keys that change only by a roster change.
type identity struct {
	VoteSeed chain.Key `json:"vote_seed"`
	LinkKey  chain.Key `json:"link_key"`
	// Erased is set if VoteSeed has been replaced by zeros.
	Erased *erasedKey `json:"erased,omitempty"`
}

// erasedKey is what remains of the vote key of a validator that is no member of RosterEpoch.
type erasedKey struct {
	VoteKey     chain.VoteKey `json:"vote_key"`
	RosterEpoch uint32        `json:"roster_epoch"`
}

// keyFile is the stored form of a secret.
type keyFile[T any] struct {
	Format   int        `json:"format"`
	Secret   T          `json:"secret"`
	Checksum chain.Hash `json:"checksum"`
}

func computeChecksum(secret any) (chain.Hash, error) {
	data, err := json.Marshal(secret)
	return chain.ComputeHash("key file", data), err
}

func saveSecret[T any](directory, name string, secret T) error {
	checksum, err := computeChecksum(secret)
	if err != nil {
		return err
	}
	data, err := json.Marshal(keyFile[T]{keyFormat, secret, checksum})
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, KeysDirectory), name, data)
}

func loadSecret[T any](directory, name string) (secret T, err error) {
	path := filepath.Join(directory, KeysDirectory, name)
	data, err := keyfile.ReadSecret(path, maxKeyFileSize)
	if err != nil {
		return secret, err
	}
	var file keyFile[T]
	if err := json.Unmarshal(textfile.Decode(data), &file); err != nil {
		return secret, fmt.Errorf("key file %s: %w", path, err)
	}
	if checksum, err := computeChecksum(file.Secret); err != nil || checksum != file.Checksum || file.Format != keyFormat {
		return secret, fmt.Errorf("key file %s is corrupt, or its format is not %d", path, keyFormat)
	}
	return file.Secret, nil
}

// ErrKeyErased reports the directory of a removed validator.
var ErrKeyErased = errors.New("the vote key has been erased")

// LoadVoteKey returns the vote key in a node directory.
func LoadVoteKey(directory string) (*bls.PrivateKey, error) {
	keys, err := loadSecret[identity](directory, identityFile)
	if err != nil {
		return nil, err
	}
	if keys.Erased != nil {
		return nil, fmt.Errorf("%w: %s is no member of roster epoch %d, and can join again only with a new directory", ErrKeyErased, directory, keys.Erased.RosterEpoch)
	}
	return bls.DeriveKey(keys.VoteSeed), nil
}

func eraseVoteSeed(directory string, erased erasedKey) error {
	keys, err := loadSecret[identity](directory, identityFile)
	if err != nil {
		return err
	}
	return saveSecret(directory, identityFile, identity{LinkKey: keys.LinkKey, Erased: &erased})
}

// validatorKeys are the secrets of one validator.
type validatorKeys struct {
	identity identity
	mixSeed  mixkey.Seed
}

func generateKeys() (keys validatorKeys) {
	_, _ = rand.Read(keys.identity.VoteSeed[:]) // Documented never to return an error.
	_, _ = rand.Read(keys.identity.LinkKey[:])
	keys.mixSeed = mixkey.GenerateSeed()
	return keys
}

func loadKeys(directory string) (keys validatorKeys, err error) {
	if keys.identity, err = loadSecret[identity](directory, identityFile); err == nil {
		keys.mixSeed, err = loadSecret[mixkey.Seed](directory, mixSeedFile)
	}
	return keys, err
}

// save fails if directory already has keys.
func (k validatorKeys) save(directory string) error {
	if err := os.Mkdir(filepath.Join(directory, KeysDirectory), 0o700); err != nil {
		return fmt.Errorf("existing keys are never replaced: %w", err)
	}
	if err := saveSecret(directory, identityFile, k.identity); err != nil {
		return err
	}
	return saveSecret(directory, mixSeedFile, k.mixSeed)
}

func (k validatorKeys) describe(options InitOptions) chain.Member {
	voteKey := bls.DeriveKey(k.identity.VoteSeed)
	return chain.Member{
		Name: options.Name, Address: options.Address, Stake: options.Stake,
		VoteKey: voteKey.PublicKey(), Possession: voteKey.ProvePossession(),
		LinkKey: phonelink.DerivePublicKey(k.identity.LinkKey), MixKey: k.mixSeed.PublicKey(),
	}
}
