package keyfile

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func writeTestKey(t testing.TB) (path string, key ed25519.PrivateKey, contents []byte) {
	path, key = filepath.Join(t.TempDir(), "role.key"), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	if err := Write(path, key); err != nil {
		t.Fatal(err)
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, key, contents
}

func TestWriteNeverReplacesAKey(t *testing.T) {
	path, key, _ := writeTestKey(t)
	_, other, _ := ed25519.GenerateKey(nil)
	if err := Write(path, other); err == nil {
		t.Error("second Write succeeded")
	}
	if loaded, err := readKey(path, ""); err != nil || !loaded.Equal(key) {
		t.Errorf("Read returned another key, or %v", err)
	}
}

func TestReadRefusesOpenPermissions(t *testing.T) {
	path, _, _ := writeTestKey(t)
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := readKey(path, ""); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("Read returned %v; expected the remedy", err)
	}
}

func TestDecodeDetectsEveryFlippedBit(t *testing.T) {
	_, key, contents := writeTestKey(t)
	for bit := range 8 * len(contents) {
		contents[bit/8] ^= 1 << (bit % 8)
		if decoded, err := decodeKey(string(contents)); err == nil && !decoded.Equal(key) {
			t.Fatalf("flipping bit %d gave another key", bit)
		}
		contents[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzDecodeKey(f *testing.F) {
	_, _, contents := writeTestKey(f)
	f.Add(string(contents))
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := decodeKey(text); err == nil && len(key) != ed25519.PrivateKeySize {
			t.Fatalf("key has %d bytes", len(key))
		}
	})
}

func readKey(path, passphrase string) (ed25519.PrivateKey, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	return file.Decrypt(passphrase)
}

func decodeKey(text string) (ed25519.PrivateKey, error) {
	file, err := decodeFile(text)
	if err != nil {
		return nil, err
	}
	return file.Decrypt("")
}

func TestEncryptedKeyOpensInEveryNormalFormAndAfterAByteOrderMark(t *testing.T) {
	path, key, plain := writeTestKey(t)
	encrypted := EncodeEncrypted(key, "caf\u00e9 au lait")
	if strings.Contains(string(encrypted), strings.Fields(string(plain))[1]) {
		t.Fatal("the encrypted file holds the seed")
	}
	for _, contents := range [][]byte{plain, encrypted} {
		if err := os.WriteFile(path, append([]byte("\ufeff"), contents...), 0o600); err != nil {
			t.Fatal(err)
		}
		if loaded, err := readKey(path, "cafe\u0301 au lait"); err != nil || !loaded.Equal(key) {
			t.Errorf("%.16s: another key was read, or %v", contents, err)
		}
	}
	if _, err := readKey(path, "cafe au lait"); !errors.Is(err, ErrWrongPassphrase) {
		t.Errorf("a wrong passphrase gave %v", err)
	}
}
