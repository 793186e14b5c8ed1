package onion

import (
	"crypto/cipher"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// This file is the secret export in the base mode of RFC 9180 with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and
// ChaCha20-Poly1305, from the Diffie-Hellman result on. crypto/hpke does its own scalar multiplications one at a time,
// which is five times slower than the batched kernels; the tests check this code against it in both directions.
const (
	kemSuite  = "HPKE-v1KEM\x00\x20"
	hpkeSuite = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x03"

	// applicationInfo is the format version.
	applicationInfo    = "mixledger/onion/5"
	packetExportName   = "packet"
	blindingExportName = "blinding"
	replyExportName    = "reply"
)

// maxInputSize exceeds every input of computeHMAC, so that none leaves the stack.
const maxInputSize = 128

var keyScheduleContext = buildKeyScheduleContext(applicationInfo)

func buildKeyScheduleContext(info string) []byte {
	pskIDHash := extractLabeled(hpkeSuite, nil, "psk_id_hash", nil)
	infoHash := extractLabeled(hpkeSuite, nil, "info_hash", []byte(info))
	return slices.Concat([]byte{0}, pskIDHash[:], infoHash[:])
}

// computeHMAC is HMAC-SHA256 for a key of at most one block. crypto/hmac allocates five objects per call, which was
// most of a mix's garbage.
func computeHMAC(key, data []byte) [sha256.Size]byte {
	const innerPad, outerPad = 0x36, 0x5c
	var buffer [sha256.BlockSize + maxInputSize]byte
	block := buffer[:sha256.BlockSize]
	copy(block, key)
	for index := range block {
		block[index] ^= innerPad
	}
	inner := sha256.Sum256(append(block, data...))
	for index := range block {
		block[index] ^= innerPad ^ outerPad
	}
	return sha256.Sum256(append(block, inner[:]...))
}

func extractLabeled(suite string, salt []byte, label string, keyMaterial []byte) [sha256.Size]byte {
	input := append(append(make([]byte, 0, maxInputSize), suite...), label...)
	return computeHMAC(salt, append(input, keyMaterial...))
}

// expandLabeled requires size <= sha256.Size, for which HKDF-Expand is one HMAC. The first size bytes are the result.
func expandLabeled(suite string, key [sha256.Size]byte, label string, info []byte, size byte) [sha256.Size]byte {
	input := append(append(append(make([]byte, 0, maxInputSize), 0, size), suite...), label...)
	return computeHMAC(key[:], append(append(input, info...), 1))
}

// layerKeys is what the HPKE context of one layer exports. Each key protects one message.
type layerKeys struct {
	packet [keySize]byte
	reply  ReplyKey
	// blinding is the X25519 scalar that turns an outer layer's ephemeral key into that of the inner layer.
	blinding [keySize]byte
}

func deriveLayerKeys(diffieHellman, ephemeralKey, recipientKey *[keySize]byte, label Label, isOuter bool) layerKeys {
	extracted := extractLabeled(kemSuite, nil, "eae_prk", diffieHellman[:])
	kemContext := append(append(make([]byte, 0, 2*keySize), ephemeralKey[:]...), recipientKey[:]...)
	shared := expandLabeled(kemSuite, extracted, "shared_secret", kemContext, keySize)
	secret := extractLabeled(hpkeSuite, shared[:], "secret", nil)
	exporter := expandLabeled(hpkeSuite, secret, "exp", keyScheduleContext, sha256.Size)
	packet := expandLabeled(hpkeSuite, exporter, "sec", []byte(packetExportName), keySize)
	replyContext := append(append(make([]byte, 0, maxInputSize), replyExportName...), label.encode()...)
	keys := layerKeys{packet: packet, reply: expandLabeled(hpkeSuite, exporter, "sec", replyContext, keySize)}
	if isOuter {
		keys.blinding = expandLabeled(hpkeSuite, exporter, "sec", []byte(blindingExportName), keySize)
	}
	return keys
}

func newAEAD(key *[chacha20poly1305.KeySize]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // The key size is a constant.
	}
	return aead
}
