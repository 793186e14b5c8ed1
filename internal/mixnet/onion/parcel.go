package onion

import "crypto/subtle"

// A layer is encrypted once, under a seed that each of its recipients can recover. All share one ephemeral key, and
// each gets the seed XORed with a pad from its own key agreement, as in the multi-recipient KEM of Signal's Sealed
// Sender v2.
const (
	// AlternativeCount is the number of mixes that can remove a layer in the place of its hop.
	AlternativeCount = 2
	recipientCount   = 1 + AlternativeCount

	// WrapSize is the size of a Wrap, and WrapsSize that of those in a Parcel.
	WrapSize  = 16
	WrapsSize = AlternativeCount * WrapSize
)

// Wrap is a layer's seed, encrypted for one recipient. That of the hop itself is zero.
type Wrap [WrapSize]byte

func (w Wrap) xor(other Wrap) (result Wrap) {
	subtle.XORBytes(result[:], w[:], other[:])
	return result
}

// Parcel is what a mix holds for the next hop: a packet, followed by the wraps of that hop's alternatives.
type Parcel []byte

// GetPacket returns the packet, which is all that the hop itself needs.
func (p Parcel) GetPacket() []byte { return p[:len(p)-WrapsSize] }

// GetWrap returns the wrap of the hop (rank 0) or of an alternative (rank 1 to AlternativeCount).
func (p Parcel) GetWrap(rank int) Wrap {
	if rank == 0 {
		return Wrap{}
	}
	return Wrap(p[len(p)-WrapsSize+(rank-1)*WrapSize:])
}
