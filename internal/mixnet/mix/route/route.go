// Package route draws the random choices of a sender: paths, per-hop delays and Poisson intervals.
package route

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// MaxDelaySum excludes the longest 1.4% of the delays, which every block would wait for. A mix's input and output
// are no easier to match for it, since it depends only on a packet's time of departure (journal/bounded-delays.md).
const MaxDelaySum = 8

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

// DrawRoute returns a phone's route through a fresh middle and exit. Under the slotted schedule a payload
// packet's label names the boundary that it precedes, and any other label the slot in which the packet is sent.
func (s *Source) DrawRoute(view *chain.View, label onion.Label) onion.Route {
	return s.DrawDelays(view, label, view.DrawMix(chain.LayerMiddle, s.Rand), view.DrawMix(chain.LayerExit, s.Rand))
}

// DrawDelays returns the route through middle and exit, with an exponential delay at each of the three hops. They are
// independent, except that those of a batched packet add up to at most MaxDelaySum mean delays.
func (s *Source) DrawDelays(view *chain.View, label onion.Label, middle, exit chain.ValidatorID) onion.Route {
	for {
		drawn := onion.Route{
			Label: label, EntryDelay: s.drawDelay(view),
			Middle: NewHop(view, middle, s.drawDelay(view)), Exit: NewHop(view, exit, s.drawDelay(view)),
		}
		if !label.IsBatched || drawn.SumDelays() <= MaxDelaySum*view.Roster.Parameters.MeanHopDelay {
			return drawn
		}
	}
}

// NewHop returns the hop through the mix with id.
func NewHop(view *chain.View, id chain.ValidatorID, delay time.Duration) onion.Hop {
	return onion.Hop{Node: uint16(id), PublicKey: view.GetMixKey(id), Delay: delay}
}

func (s *Source) drawDelay(view *chain.View) time.Duration {
	return s.DrawExponential(view.Roster.Parameters.MeanHopDelay).Round(time.Millisecond)
}
