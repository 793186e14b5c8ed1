package onion

import (
	"fmt"
	"io"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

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

// GetEntryInstruction returns what the sender tells the entry beside the packet.
func (r *Route) GetEntryInstruction() Instruction { return Instruction{r.Middle.Node, r.EntryDelay} }

// Envelope holds the keys of one round trip. Seal it once: mixes drop a second packet as a replay, and
// two bodies under one key would disclose their difference.
type Envelope struct {
	Route  Route
	layers [2]envelopeLayer // middle, exit
}

type envelopeLayer struct {
	ephemeralKey [keySize]byte
	layerKeys
}

// NewEnvelope does all public-key work of a round trip, which is independent of the body. It returns an
// error wrapping curve.ErrLowOrderPoint if a hop's PublicKey is unusable.
func NewEnvelope(route Route, random io.Reader) (*Envelope, error) {
	envelope, hops := &Envelope{Route: route}, [2]Hop{route.Middle, route.Exit}
	var scalars, ephemeralKeys, secrets [2][keySize]byte
	defer clear(scalars[:])
	defer clear(secrets[:])
	for index, hop := range hops {
		if _, err := io.ReadFull(random, scalars[index][:]); err != nil {
			return nil, fmt.Errorf("onion: read ephemeral key: %w", err)
		}
		secrets[index] = hop.PublicKey
	}
	curve.X25519BaseBatch(ephemeralKeys[:], scalars[:])
	curve.X25519Batch(secrets[:], scalars[:], secrets[:])
	for index, hop := range hops {
		if curve.IsZero(&secrets[index]) {
			return nil, fmt.Errorf("onion: mix key of node %d: %w", hop.Node, curve.ErrLowOrderPoint)
		}
		keys := deriveLayerKeys(&secrets[index], &ephemeralKeys[index], &hop.PublicKey, route.Label)
		envelope.layers[index] = envelopeLayer{ephemeralKeys[index], keys}
	}
	return envelope, nil
}

// Seal returns the outer packet, which is 2*LayerOverhead bytes longer than body.
func (e *Envelope) Seal(body []byte) []byte {
	return e.layers[0].seal(e.Route.Label, Instruction{e.Route.Exit.Node, e.Route.Middle.Delay}, e.SealInner(body))
}

// SealInner returns the inner packet, for a sender that is the middle itself. Call it or Seal, not both.
func (e *Envelope) SealInner(body []byte) []byte {
	return e.layers[1].seal(e.Route.Label, Instruction{Delay: e.Route.Exit.Delay}, body)
}

func (l *envelopeLayer) seal(label Label, instruction Instruction, content []byte) []byte {
	packet := append(make([]byte, 0, len(content)+LayerOverhead), l.ephemeralKey[:]...)
	plaintext := append(instruction.Append(packet), content...)[keySize:]
	return newAEAD(&l.packet).Seal(packet, zeroNonce[:], plaintext, label.encode())
}

// GetReplyKeys returns the keys that open the reply to this envelope.
func (e *Envelope) GetReplyKeys() ReplyKeys {
	return ReplyKeys{e.layers[0].reply, e.layers[1].reply}
}
