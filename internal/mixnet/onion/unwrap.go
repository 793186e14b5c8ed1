package onion

import "github.com/bilvana/mixledger/internal/crypto/curve"

// KeyPair is a mix key.
type KeyPair struct{ Private, Public [32]byte }

// Layer is one packet at one mix. The caller sets Label and Packet, and UnwrapBatch sets the rest.
type Layer struct {
	Label  Label
	Packet []byte

	// IsAuthentic is false for a packet that was altered, is too short or was built for another key.
	IsAuthentic bool
	Instruction Instruction
	// Content is the inner packet at a middle, and the body at an exit.
	Content  []byte
	ReplyKey ReplyKey
}

// GetReplayTag returns a value that is equal for all authentic packets with this layer's keys. HPKE hashes
// the ephemeral key's encoding, so another encoding of the same point is not authentic.
func (l *Layer) GetReplayTag() [16]byte { return [16]byte(l.Packet) }

// unwrapChunkSize is the number of key agreements per call to the curve package.
const unwrapChunkSize = 32

// UnwrapBatch removes one layer from each packet and leaves Packet unchanged, so that the caller can try
// another key. The cost per packet is lowest for batches of eight or more.
func UnwrapBatch(key *KeyPair, layers []*Layer) {
	var scalars, secrets [unwrapChunkSize][keySize]byte
	defer clear(scalars[:])
	defer clear(secrets[:])
	for start := 0; start < len(layers); start += unwrapChunkSize {
		chunk := layers[start:min(start+unwrapChunkSize, len(layers))]
		for index, layer := range chunk {
			scalars[index] = key.Private
			copy(secrets[index][:], layer.Packet)
		}
		curve.X25519Batch(secrets[:len(chunk)], scalars[:len(chunk)], secrets[:len(chunk)])
		for index, layer := range chunk {
			layer.open(&secrets[index], &key.Public)
		}
	}
}

func (l *Layer) open(diffieHellman, recipientKey *[keySize]byte) {
	if l.IsAuthentic = false; len(l.Packet) < LayerOverhead || curve.IsZero(diffieHellman) {
		return
	}
	ephemeralKey := (*[keySize]byte)(l.Packet)
	keys := deriveLayerKeys(diffieHellman, ephemeralKey, recipientKey, l.Label)
	plaintext, err := newAEAD(&keys.packet).Open(nil, zeroNonce[:], l.Packet[keySize:], l.Label.encode())
	if err == nil {
		l.IsAuthentic, l.ReplyKey = true, keys.reply
		l.Instruction, l.Content = DecodeInstruction([instructionSize]byte(plaintext)), plaintext[instructionSize:]
	}
}
