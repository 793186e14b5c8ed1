package keyfile

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/unicode/norm"
)

// Argon2id parameters of encryptedFormat: the second recommendation of RFC 9106.
const (
	argonPasses    = 3
	argonMemoryKiB = 64 << 10
	argonLanes     = 4
	saltSize       = 16
	sealedSize     = saltSize + ed25519.SeedSize + chacha20poly1305.Overhead
)

// ErrWrongPassphrase reports a passphrase that does not decrypt a key file.
var ErrWrongPassphrase = errors.New("wrong passphrase, or the file is corrupt")

// zeroNonce is safe because every file has its own salt, and thus its own key.
var zeroNonce [chacha20poly1305.NonceSize]byte

func deriveCipher(passphrase string, salt []byte) cipher.AEAD {
	key := argon2.IDKey([]byte(norm.NFKC.String(passphrase)), salt, argonPasses, argonMemoryKiB, argonLanes, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.New(key) // The key has the right size.
	return aead
}

// EncodeEncrypted returns the contents of a key file that opens with passphrase, in any Unicode normal form.
func EncodeEncrypted(key ed25519.PrivateKey, passphrase string) []byte {
	salt, publicKey := make([]byte, saltSize), []byte(key.Public().(ed25519.PublicKey))
	_, _ = rand.Read(salt) // never fails
	return fmt.Appendf(nil, "%s %x %x\n", encryptedFormat, deriveCipher(passphrase, salt).Seal(salt, zeroNonce[:], key.Seed(), publicKey), publicKey)
}

func (f *File) decryptSeed(passphrase string) ([]byte, error) {
	seed, err := deriveCipher(passphrase, f.secret[:saltSize]).Open(nil, zeroNonce[:], f.secret[saltSize:], f.PublicKey[:])
	if err != nil {
		return nil, ErrWrongPassphrase
	}
	return seed, nil
}
