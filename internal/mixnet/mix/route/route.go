// Package route draws the random choices of a sender: paths, per-hop delays and Poisson intervals.
package route

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

// Source is a cryptographic generator. It is not safe for concurrent use.
type Source struct {
	*rand.Rand
	stream *rand.ChaCha8
}

// NewSource returns a Source with a seed from the operating system.
func NewSource() *Source {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to return an error.
	return NewSeededSource(seed)
}

// NewSeededSource returns a reproducible Source, for simulations.
func NewSeededSource(seed [32]byte) *Source {
	stream := rand.NewChaCha8(seed)
	return &Source{rand.New(stream), stream}
}

// Read fills buffer with random bytes.
func (s *Source) Read(buffer []byte) (int, error) { return s.stream.Read(buffer) }

// DrawExponential returns a hop's delay, or the interval to a Poisson stream's next packet.
func (s *Source) DrawExponential(mean time.Duration) time.Duration {
	return time.Duration(s.ExpFloat64() * float64(mean))
}

// DrawRoute returns a phone's round trip from entry through a fresh middle and exit, and back through
// another fresh middle. slot is the slot that the packet is for: under the slotted schedule a payload
// packet names the boundary that it precedes, and any other packet names the slot in which it is sent.
func (s *Source) DrawRoute(view *chain.View, meanDelay time.Duration, entry chain.ValidatorID, slot uint64, address sphinx.ReplyAddress) sphinx.Route {
	path := Path{
		Origin: entry, Outbound: view.DrawMix(chain.LayerMiddle, s.Rand),
		Destination: view.DrawMix(chain.LayerExit, s.Rand), Inbound: view.DrawMix(chain.LayerMiddle, s.Rand),
	}
	return s.DrawDelays(view, meanDelay, path, slot, address)
}

// Path lists the mixes of a round trip: Origin, Outbound, Destination, Inbound and Origin again.
type Path struct {
	Origin, Outbound, Destination, Inbound chain.ValidatorID
}

// DrawDelays returns the route along path, with an independent exponential delay at every hop.
func (s *Source) DrawDelays(view *chain.View, meanDelay time.Duration, path Path, slot uint64, address sphinx.ReplyAddress) sphinx.Route {
	drawDelay := func() time.Duration { return s.DrawExponential(meanDelay).Round(time.Millisecond) }
	drawHop := func(id chain.ValidatorID) sphinx.Hop {
		return sphinx.Hop{Node: uint16(id), PublicKey: view.GetMixKey(id), Delay: drawDelay()}
	}
	return sphinx.Route{
		Slot:           uint32(slot),
		Forward:        [...]sphinx.Hop{drawHop(path.Origin), drawHop(path.Outbound), drawHop(path.Destination)},
		ExitReplyDelay: drawDelay(),
		Reply:          [...]sphinx.Hop{drawHop(path.Inbound), drawHop(path.Origin)},
		Address:        address,
	}
}
