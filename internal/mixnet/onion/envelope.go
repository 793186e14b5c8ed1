package onion

import (
	"fmt"
	"io"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// basePoint is the generator of X25519.
var basePoint = [keySize]byte{9}

// Hop is a mix that removes a layer.
type Hop struct {
	Node      uint16
	PublicKey [32]byte
	// Delay is how long this mix holds the packet, truncated to milliseconds.
	Delay time.Duration
}

// Route describes a round trip.
type Route struct {
	Label
	EntryDelay   time.Duration
	Middle, Exit Hop
}

// SumDelays returns the time for which the three hops hold the packet.
func (r *Route) SumDelays() time.Duration { return r.EntryDelay + r.Middle.Delay + r.Exit.Delay }

// GetEntryInstruction returns what the sender tells the entry beside the packet.
func (r *Route) GetEntryInstruction() Instruction { return Instruction{r.Middle.Node, r.EntryDelay} }

// Envelope holds the keys of one round trip. Seal it once: mixes drop a second packet as a replay, and
// two bodies under one key would disclose their difference.
type Envelope struct {
	Route        Route
	outer, inner envelopeLayer
}

type envelopeLayer struct {
	ephemeralKey [keySize]byte
	layerKeys
}

// NewEnvelope does all public-key work of a round trip, which is independent of the body. It returns an
// error wrapping curve.ErrLowOrderPoint if a hop's PublicKey is unusable.
func NewEnvelope(route Route, random io.Reader) (*Envelope, error) {
	var scalars [3][keySize]byte
	defer clear(scalars[:])
	if _, err := io.ReadFull(random, scalars[0][:]); err != nil {
		return nil, fmt.Errorf("onion: read ephemeral key: %w", err)
	}
	// The kernels take as long for one multiplication as for several, so the base point joins the first batch.
	points := [3][keySize]byte{route.Middle.PublicKey, route.Exit.PublicKey, basePoint}
	defer clear(points[:])
	middleSecret, exitSecret, ephemeralKey := &points[0], &points[1], &points[2]
	scalars[1], scalars[2] = scalars[0], scalars[0]
	curve.X25519Batch(points[:], scalars[:], points[:])
	for index, hop := range [...]Hop{route.Middle, route.Exit} {
		if curve.IsZero(&points[index]) {
			return nil, fmt.Errorf("onion: mix key of node %d: %w", hop.Node, curve.ErrLowOrderPoint)
		}
	}
	envelope := &Envelope{Route: route}
	envelope.outer = envelopeLayer{*ephemeralKey, deriveLayerKeys(middleSecret, ephemeralKey, &route.Middle.PublicKey, route.Label, true)}
	scalars[1], scalars[2] = envelope.outer.blinding, envelope.outer.blinding
	curve.X25519Batch(points[1:], scalars[1:], points[1:])
	envelope.inner = envelopeLayer{*ephemeralKey, deriveLayerKeys(exitSecret, ephemeralKey, &route.Exit.PublicKey, route.Label, false)}
	return envelope, nil
}

// Seal returns the outer packet, which is InnerOverhead + OuterOverhead bytes longer than body.
func (e *Envelope) Seal(body []byte) []byte {
	instruction := Instruction{e.Route.Exit.Node, e.Route.Middle.Delay}.Append(make([]byte, 0, instructionSize))
	return e.outer.seal(e.Route.Label, instruction, e.SealInner(body)[keySize:])
}

// SealInner returns the inner packet, for a sender that is the middle itself. Call it or Seal, not both.
func (e *Envelope) SealInner(body []byte) []byte {
	return e.inner.seal(e.Route.Label, appendDelay(make([]byte, 0, delaySize), e.Route.Exit.Delay), body)
}

func (l *envelopeLayer) seal(label Label, instruction, content []byte) []byte {
	packet := append(make([]byte, 0, keySize+len(instruction)+len(content)+tagSize), l.ephemeralKey[:]...)
	plaintext := append(append(packet, instruction...), content...)[keySize:]
	return newAEAD(&l.packet).Seal(packet, zeroNonce[:], plaintext, label.encode())
}

// GetReplyKeys returns the keys that open the reply to this envelope.
func (e *Envelope) GetReplyKeys() ReplyKeys { return ReplyKeys{e.outer.reply, e.inner.reply} }
