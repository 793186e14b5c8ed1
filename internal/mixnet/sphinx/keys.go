package sphinx

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"golang.org/x/crypto/chacha20"
	"lukechampine.com/adiantum"
)

// keyLabel separates this format's keys from every other use of a mix key. A
// new format version changes the label.
const keyLabel = "mixledger/sphinx/1"

// payloadKey is an Adiantum key for one layer of one payload.
type payloadKey [keySize]byte

// hopKeys is everything that a sender and one hop derive from their shared
// secret, in keystream order.
type hopKeys struct {
	mac           [keySize]byte
	payload       payloadKey
	replayTag     [16]byte
	routingStream [routingSize + hopSize]byte
	reply         payloadKey             // Used by the exit only.
	replyPadding  [replyPaddingSize]byte // Used by the exit only.
}

// derive hashes the ephemeral key along with the secret, so that another
// encoding of the same point yields unrelated keys and fails the MAC instead of
// passing the replay filter.
func (k *hopKeys) derive(secret, ephemeralKey *[keySize]byte) {
	var input [len(keyLabel) + 2*keySize]byte
	copy(input[:], keyLabel)
	copy(input[len(keyLabel):], secret[:])
	copy(input[len(keyLabel)+keySize:], ephemeralKey[:])
	seed := sha256.Sum256(input[:])

	var nonce [chacha20.NonceSize]byte
	stream, err := chacha20.NewUnauthenticatedCipher(seed[:], nonce[:])
	if err != nil {
		panic(err) // Both sizes are constants.
	}
	*k = hopKeys{}
	for _, field := range [...][]byte{k.mac[:], k.payload[:], k.replayTag[:], k.routingStream[:], k.reply[:], k.replyPadding[:]} {
		stream.XORKeyStream(field, field)
	}
}

// computeMAC is prefix-keyed SHA-256. Length extension does not apply, because
// the input has a fixed size and the output is truncated.
func (k *hopKeys) computeMAC(routing []byte) [macSize]byte {
	var input [keySize + routingSize]byte
	copy(input[:], k.mac[:])
	copy(input[keySize:], routing)
	digest := sha256.Sum256(input[:])
	return [macSize]byte(digest[:])
}

func (k *payloadKey) encrypt(payload []byte) { copy(payload, adiantum.New(k[:]).Encrypt(payload, nil)) }

func (k *payloadKey) decrypt(payload []byte) { copy(payload, adiantum.New(k[:]).Decrypt(payload, nil)) }

// isIntact reports whether a fully decrypted payload starts with integritySize
// zeros. Any change to a ciphertext randomises the whole plaintext.
func isIntact(payload []byte) bool {
	var zeros [integritySize]byte
	return subtle.ConstantTimeCompare(payload[:integritySize], zeros[:]) == 1
}

// copyBody writes body at the start of a zeroed destination.
func copyBody(destination, body []byte) {
	if len(body) > len(destination) {
		panic(fmt.Sprintf("sphinx: len(body) is %d, maximum %d", len(body), len(destination)))
	}
	copy(destination, body)
}
