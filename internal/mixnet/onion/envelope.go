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
	// AlternativeKeys are those of the mixes that can remove the layer in its place. A zero key stands for none.
	AlternativeKeys [AlternativeCount][32]byte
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
	seed         Wrap
	wraps        [AlternativeCount]Wrap
	replyKeys    [recipientCount]ReplyKey
}

// NewEnvelope does all public-key work of a round trip, which is independent of the body. It returns an
// error wrapping curve.ErrLowOrderPoint if a hop's PublicKey is unusable.
func NewEnvelope(route Route, random io.Reader) (*Envelope, error) {
	envelope, hops := &Envelope{Route: route}, [2]Hop{route.Middle, route.Exit}
	var ephemeralScalars, ephemeralKeys [2][keySize]byte
	var scalars, publicKeys, secrets [2 * recipientCount][keySize]byte
	defer clear(ephemeralScalars[:])
	defer clear(scalars[:])
	defer clear(secrets[:])
	for index, hop := range hops {
		if _, err := io.ReadFull(random, ephemeralScalars[index][:]); err != nil {
			return nil, fmt.Errorf("onion: read ephemeral key: %w", err)
		}
		publicKeys[index*recipientCount] = hop.PublicKey
		copy(publicKeys[index*recipientCount+1:], hop.AlternativeKeys[:])
		for rank := range recipientCount {
			scalars[index*recipientCount+rank] = ephemeralScalars[index]
		}
	}
	curve.X25519BaseBatch(ephemeralKeys[:], ephemeralScalars[:])
	curve.X25519Batch(secrets[:], scalars[:], publicKeys[:])
	for index, hop := range hops {
		layer := &envelope.layers[index]
		layer.ephemeralKey = ephemeralKeys[index]
		for rank := range recipientCount {
			secret, publicKey := &secrets[index*recipientCount+rank], &publicKeys[index*recipientCount+rank]
			if curve.IsZero(secret) && rank == 0 {
				return nil, fmt.Errorf("onion: mix key of node %d: %w", hop.Node, curve.ErrLowOrderPoint)
			}
			if curve.IsZero(secret) { // Anybody could undo a wrap under a known secret.
				if _, err := io.ReadFull(random, secret[:]); err != nil {
					return nil, fmt.Errorf("onion: read filler: %w", err)
				}
			}
			layer.addRecipient(rank, deriveRecipientKeys(secret, &layer.ephemeralKey, publicKey, route.Label))
		}
	}
	return envelope, nil
}

// addRecipient makes the first recipient's pad the seed, so that its wrap is zero and need not be sent.
func (l *envelopeLayer) addRecipient(rank int, keys recipientKeys) {
	l.replyKeys[rank] = keys.reply
	if rank == 0 {
		l.seed = keys.pad
	} else {
		l.wraps[rank-1] = l.seed.xor(keys.pad)
	}
}

// Seal returns the outer Parcel, which is 2*(LayerOverhead+WrapsSize) bytes longer than body.
func (e *Envelope) Seal(body []byte) Parcel {
	return e.layers[0].seal(e.Route.Label, Instruction{e.Route.Exit.Node, e.Route.Middle.Delay}, e.SealInner(body))
}

// SealInner returns the inner Parcel, for a sender that is the middle itself. Call it or Seal, not both.
func (e *Envelope) SealInner(body []byte) Parcel {
	return e.layers[1].seal(e.Route.Label, Instruction{Delay: e.Route.Exit.Delay}, body)
}

func (l *envelopeLayer) seal(label Label, instruction Instruction, content []byte) Parcel {
	packet := append(make([]byte, 0, len(content)+LayerOverhead+WrapsSize), l.ephemeralKey[:]...)
	plaintext := append(instruction.Append(packet), content...)[keySize:]
	packet = newLayerAEAD(l.seed, &l.ephemeralKey).Seal(packet, zeroNonce[:], plaintext, label.encode())
	for _, wrap := range l.wraps {
		packet = append(packet, wrap[:]...)
	}
	return packet
}

// GetReplyKeys returns the keys that open the reply to this envelope.
func (e *Envelope) GetReplyKeys() ReplyKeys {
	return ReplyKeys{e.layers[0].replyKeys, e.layers[1].replyKeys}
}
