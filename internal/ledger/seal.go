package ledger

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// Answers are encrypted in the manner of SIV (Rogaway and Shrimpton, 2006): the nonce is a keyed hash of the plaintext,
// which the reader checks. A carrier sees how the wallet reacts to an answer, so whether an edited answer opens must
// not depend on its plaintext.

// tagSize is the size of the nonce of a query's answer.
const tagSize = 16

// SealedViewKey is an ephemeral X25519 key and a view key that only the account's private key decrypts.
type SealedViewKey [32 + len(ViewKey{})]byte

func maskViewKey(viewKey []byte, secret, ephemeralKey, accountKey [32]byte) {
	mask := chain.ComputeHash("sealed view key", slices.Concat(secret[:], ephemeralKey[:], accountKey[:]))
	subtle.XORBytes(viewKey, viewKey, mask[:])
}

// SealViewKeys returns the sealed view key of each account, or nil if its key is invalid.
func SealViewKeys(accounts []*Account) []*SealedViewKey {
	var indexes []int
	var points [][32]byte
	for index, account := range accounts {
		if point, valid := curve.ConvertPublicKey(account.Key); valid {
			indexes, points = append(indexes, index), append(points, point)
		}
	}
	scalars, ephemeralKeys, secrets := make([][32]byte, len(points)), make([][32]byte, len(points)), make([][32]byte, len(points))
	for index := range scalars {
		_, _ = rand.Read(scalars[index][:]) // never fails
	}
	curve.X25519BaseBatch(ephemeralKeys, scalars)
	curve.X25519Batch(secrets, scalars, points)
	sealed := make([]*SealedViewKey, len(accounts))
	for offset, index := range indexes {
		sealed[index] = (*SealedViewKey)(slices.Concat(ephemeralKeys[offset][:], accounts[index].ViewKey[:]))
		maskViewKey(sealed[index][32:], secrets[offset], ephemeralKeys[offset], accounts[index].Key)
	}
	clear(scalars)
	clear(secrets)
	return sealed
}

// Open returns the view key. It is unverified until a statement that holds it is.
func (s *SealedViewKey) Open(key ed25519.PrivateKey) ViewKey {
	var secret [1][32]byte
	ephemeralKey, viewKey := [32]byte(s[:]), ViewKey(s[32:])
	curve.X25519Batch(secret[:], [][32]byte{curve.ConvertPrivateKey([32]byte(key))}, [][32]byte{ephemeralKey})
	maskViewKey(viewKey[:], secret[0], ephemeralKey, GetPublicKey(key))
	return viewKey
}

// computeTag authenticates plaintext and the unencrypted prefix before it, which is self-delimiting.
func (k ViewKey) computeTag(prefix, plaintext []byte) []byte {
	key := chain.ComputeHash("view tag", k[:])
	mac := hmac.New(sha256.New, key[:])
	mac.Write(prefix)
	mac.Write(plaintext)
	return mac.Sum(nil)[:tagSize]
}

// applyCipher encrypts or decrypts data. nonce must determine the plaintext.
func (k ViewKey) applyCipher(data, nonce []byte) {
	applyKeyStream(data, chain.ComputeHash("view cipher", append(k[:], nonce...)))
}
