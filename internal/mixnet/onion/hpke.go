package onion

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// This file is the base mode of RFC 9180 with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and ChaCha20-Poly1305,
// from the Diffie-Hellman result on. crypto/hpke does its own scalar multiplications one at a time, which is
// five times slower than the batched kernels; the tests check this code against it in both directions.
const (
	kemSuite  = "HPKE-v1KEM\x00\x20"
	hpkeSuite = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x03"

	// applicationInfo is the format version.
	applicationInfo = "mixledger/onion/2"
	replyExportName = "reply"
)

var keyScheduleContext = slices.Concat([]byte{0},
	extractLabeled(hpkeSuite, nil, "psk_id_hash", nil), extractLabeled(hpkeSuite, nil, "info_hash", []byte(applicationInfo)))

func computeHMAC(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)
}

func extractLabeled(suite string, salt []byte, label string, keyMaterial []byte) []byte {
	return computeHMAC(salt, slices.Concat([]byte(suite), []byte(label), keyMaterial))
}

// expandLabeled requires size <= sha256.Size, for which HKDF-Expand is one HMAC.
func expandLabeled(suite string, key []byte, label string, info []byte, size byte) []byte {
	return computeHMAC(key, slices.Concat([]byte{0, size}, []byte(suite), []byte(label), info, []byte{1}))[:size]
}

// layerKeys is the HPKE context of one layer, which protects one message.
type layerKeys struct {
	key   [chacha20poly1305.KeySize]byte
	nonce [chacha20poly1305.NonceSize]byte
	reply ReplyKey
}

func deriveLayerKeys(diffieHellman, ephemeralKey, recipientKey *[keySize]byte) (keys layerKeys) {
	extracted := extractLabeled(kemSuite, nil, "eae_prk", diffieHellman[:])
	shared := expandLabeled(kemSuite, extracted, "shared_secret", slices.Concat(ephemeralKey[:], recipientKey[:]), keySize)
	secret := extractLabeled(hpkeSuite, shared, "secret", nil)
	copy(keys.key[:], expandLabeled(hpkeSuite, secret, "key", keyScheduleContext, chacha20poly1305.KeySize))
	copy(keys.nonce[:], expandLabeled(hpkeSuite, secret, "base_nonce", keyScheduleContext, chacha20poly1305.NonceSize))
	exporter := expandLabeled(hpkeSuite, secret, "exp", keyScheduleContext, sha256.Size)
	copy(keys.reply[:], expandLabeled(hpkeSuite, exporter, "sec", []byte(replyExportName), keySize))
	return keys
}

func newAEAD(key *[chacha20poly1305.KeySize]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // The key size is a constant.
	}
	return aead
}
