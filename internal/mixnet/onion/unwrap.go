package onion

import (
	"slices"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// KeyPair is a mix key.
type KeyPair struct{ Private, Public [32]byte }

// Layer is one packet at one mix. The caller sets Label, Packet and IsOuter, and UnwrapBatch sets the rest.
type Layer struct {
	Label   Label
	Packet  []byte
	IsOuter bool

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
	for chunk := range slices.Chunk(layers, unwrapChunkSize) {
		unwrapChunk(key, chunk)
	}
}

func unwrapChunk(key *KeyPair, layers []*Layer) {
	var scalars, points [unwrapChunkSize][keySize]byte
	defer clear(scalars[:])
	defer clear(points[:])
	for index, layer := range layers {
		scalars[index] = key.Private
		copy(points[index][:], layer.Packet)
	}
	curve.X25519Batch(points[:len(layers)], scalars[:len(layers)], points[:len(layers)])
	forwarded := make([]*Layer, 0, unwrapChunkSize)
	for index, layer := range layers {
		if blinding := layer.open(&points[index], &key.Public); layer.IsAuthentic && layer.IsOuter {
			scalars[len(forwarded)], points[len(forwarded)] = blinding, [keySize]byte(layer.Packet)
			forwarded = append(forwarded, layer)
		}
	}
	curve.X25519Batch(points[:len(forwarded)], scalars[:len(forwarded)], points[:len(forwarded)])
	for index, layer := range forwarded {
		copy(layer.Content, points[index][:])
	}
}

// open leaves room for the inner packet's ephemeral key in the Content of an outer layer, and returns its blinding scalar.
func (l *Layer) open(diffieHellman, recipientKey *[keySize]byte) (blinding [keySize]byte) {
	minSize, paddingSize := InnerOverhead, 0
	if l.IsOuter {
		minSize, paddingSize = InnerOverhead+OuterOverhead, keySize-instructionSize
	}
	if l.IsAuthentic = false; len(l.Packet) < minSize || curve.IsZero(diffieHellman) {
		return blinding
	}
	keys := deriveLayerKeys(diffieHellman, (*[keySize]byte)(l.Packet), recipientKey, l.Label, l.IsOuter)
	opened := make([]byte, paddingSize, paddingSize+len(l.Packet)-keySize-tagSize)
	opened, err := newAEAD(&keys.packet).Open(opened, zeroNonce[:], l.Packet[keySize:], l.Label.encode())
	if err != nil {
		return blinding
	}
	l.IsAuthentic, l.ReplyKey = true, keys.reply
	if l.IsOuter {
		l.Instruction, l.Content = DecodeInstruction([instructionSize]byte(opened[paddingSize:])), opened
	} else {
		l.Instruction, l.Content = Instruction{Delay: decodeDelay(opened)}, opened[delaySize:]
	}
	return keys.blinding
}
