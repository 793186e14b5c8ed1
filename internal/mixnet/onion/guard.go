package onion

import (
	"fmt"
	"io"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// GuardLayer is a third layer, which an exit passes on to another exit unopened. It has the format of an inner packet
// and an ephemeral key of its own, so a middle cannot recognise it. Seal it once.
type GuardLayer struct {
	// Node is the exit that can open it.
	Node  uint16
	label Label
	layer envelopeLayer
}

// NewGuardLayer does the public-key work for the mix with publicKey. It returns an error wrapping
// curve.ErrLowOrderPoint if that key is unusable.
func NewGuardLayer(node uint16, publicKey [keySize]byte, label Label, random io.Reader) (*GuardLayer, error) {
	var scalars [2][keySize]byte
	defer clear(scalars[:])
	if _, err := io.ReadFull(random, scalars[0][:]); err != nil {
		return nil, fmt.Errorf("onion: read ephemeral key: %w", err)
	}
	points := [2][keySize]byte{publicKey, basePoint}
	defer clear(points[:])
	scalars[1] = scalars[0]
	curve.X25519Batch(points[:], scalars[:], points[:])
	secret, ephemeralKey := &points[0], &points[1]
	if curve.IsZero(secret) {
		return nil, fmt.Errorf("onion: mix key of node %d: %w", node, curve.ErrLowOrderPoint)
	}
	return &GuardLayer{node, label, envelopeLayer{*ephemeralKey, deriveLayerKeys(secret, ephemeralKey, &publicKey, label, false)}}, nil
}

// Seal returns a packet that is InnerOverhead bytes longer than content.
func (g *GuardLayer) Seal(content []byte) []byte {
	return g.layer.seal(g.label, make([]byte, delaySize), content)
}

// GetReplyKey returns the key with which the guard masks its answer.
func (g *GuardLayer) GetReplyKey() ReplyKey { return g.layer.reply }
