// Package keyfile stores one Ed25519 role key in a text file that only its owner can read.
//
// The file is one line: "mixledger-key-v2 ENCRYPTED-SEED PUBLIC", or unencrypted "mixledger-key-v1 SEED PUBLIC", in
// hexadecimal. The public key doubles as the checksum.
package keyfile

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	plainFormat     = "mixledger-key-v1"
	encryptedFormat = "mixledger-key-v2"
	maxFileSize     = 1024
)

// Write creates an unencrypted key file with mode 0600, for a test network. It never replaces an existing file.
func Write(path string, key ed25519.PrivateKey) error {
	return WriteSecret(path, fmt.Appendf(nil, "%s %x %x\n", plainFormat, key.Seed(), []byte(key.Public().(ed25519.PublicKey))))
}

// WriteSecret creates path with mode 0600 and syncs it. It never replaces an existing file.
func WriteSecret(path string, data []byte) error {
	if err := vfs.CreateFile(path, data, 0o600); err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return nil
}

// File is a parsed key file.
type File struct {
	PublicKey   [32]byte
	IsEncrypted bool
	secret      []byte // the seed, or a salt and the encrypted seed
}

// Open parses the key file at path.
func Open(path string) (*File, error) {
	data, err := ReadSecret(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	file, err := decodeFile(string(textfile.Decode(data)))
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return file, nil
}

// ReadSecret returns at most maxSize bytes of path. It refuses a file that other users can access.
func ReadSecret(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open key file: %w", err)
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("open key file: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("key file %s has mode %04o, so other users can access it; run chmod 600 on it", path, mode)
	}
	data, err := io.ReadAll(io.LimitReader(file, maxSize))
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	return data, nil
}

func decodeFile(text string) (*File, error) {
	fields := strings.Fields(text)
	if len(fields) != 3 || fields[0] != plainFormat && fields[0] != encryptedFormat {
		return nil, fmt.Errorf("format is neither %s nor %s", encryptedFormat, plainFormat)
	}
	file, secretSize := &File{IsEncrypted: fields[0] == encryptedFormat}, ed25519.SeedSize
	if file.IsEncrypted {
		secretSize = sealedSize
	}
	secret, secretError := hex.DecodeString(fields[1])
	publicKey, publicError := hex.DecodeString(fields[2])
	if secretError != nil || publicError != nil || len(secret) != secretSize || len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("file is corrupt: expected %d and %d hexadecimal digits", 2*secretSize, 2*ed25519.PublicKeySize)
	}
	if file.secret, file.PublicKey = secret, [32]byte(publicKey); file.IsEncrypted {
		return file, nil
	}
	_, err := file.Decrypt("")
	return file, err
}

// Decrypt returns the key. It ignores passphrase if the file is not encrypted.
func (f *File) Decrypt(passphrase string) (_ ed25519.PrivateKey, err error) {
	seed := f.secret
	if f.IsEncrypted {
		if seed, err = f.decryptSeed(passphrase); err != nil {
			return nil, err
		}
	}
	key := ed25519.NewKeyFromSeed(seed)
	if [32]byte(key[ed25519.SeedSize:]) != f.PublicKey {
		return nil, errors.New("file is corrupt: the public key does not match the seed")
	}
	return key, nil
}
