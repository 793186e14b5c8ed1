// Package keyfile stores one Ed25519 role key in a text file that only its owner can read.
//
// The file is one line: "mixledger-key-v1 SEED PUBLIC", both in hexadecimal. The public key doubles as the checksum.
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

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	formatName  = "mixledger-key-v1"
	maxFileSize = 1024
)

// Write creates path with mode 0600. It never replaces an existing file.
func Write(path string, key ed25519.PrivateKey) error {
	return WriteSecret(path, fmt.Appendf(nil, "%s %x %x\n", formatName, key.Seed(), []byte(key.Public().(ed25519.PublicKey))))
}

// WriteSecret creates path with mode 0600 and syncs it. It never replaces an existing file.
func WriteSecret(path string, data []byte) error {
	if err := vfs.CreateFile(path, data, 0o600); err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return nil
}

// Read loads the key at path.
func Read(path string) (ed25519.PrivateKey, error) {
	data, err := ReadSecret(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	key, err := decodeKey(string(data))
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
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

func decodeKey(text string) (ed25519.PrivateKey, error) {
	fields := strings.Fields(text)
	if len(fields) != 3 || fields[0] != formatName {
		return nil, fmt.Errorf("format is not %s", formatName)
	}
	seed, err := hex.DecodeString(fields[1])
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("seed is not %d hexadecimal digits", 2*ed25519.SeedSize)
	}
	key := ed25519.NewKeyFromSeed(seed)
	if hex.EncodeToString(key.Public().(ed25519.PublicKey)) != fields[2] {
		return nil, errors.New("file is corrupt: the public key does not match the seed")
	}
	return key, nil
}
