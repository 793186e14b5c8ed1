package chain

import "math/bits"

const (
	// MaxShareDepth is the number of bits of a device's index among the leaves of the cohort tree.
	MaxShareDepth = 8
	// MaxSkippedSlots bounds the consecutive slots that a phone skips, whatever its entry announces.
	MaxSkippedSlots = 10
)

// Share is the part of its phones that an overloaded entry admits in each slot. The zero value admits all.
//
// The phones form 2^Depth groups, which are nodes of the cohort tree, and GroupCount of them send in a slot.
//
// Invariant: a phone's slots depend only on its device key and the Share. A group is never divided, and at one Depth a
// larger GroupCount only adds groups. So entries with different loads admit nested sets, and a phone with an outdated
// Share keeps most of its slots. See journal/admission.md.
type Share struct{ Depth, GroupCount uint8 }

// IsPartial reports whether some phones skip slots.
func (s Share) IsPartial() bool { return s != Share{} }

// IsValid reports whether s is the zero value, or admits at least one group and not all. The other methods require that.
func (s Share) IsValid() bool {
	return !s.IsPartial() || s.Depth <= MaxShareDepth && s.GroupCount > 0 && int(s.GroupCount) < 1<<s.Depth
}

// GetFraction returns the admitted fraction of the phones.
func (s Share) GetFraction() float64 { return float64(max(s.GroupCount, 1)) / float64(int(1)<<s.Depth) }

// Admits reports whether the device with the given random seed sends a packet for slot.
func (s Share) Admits(deviceSeed, slot uint64) bool {
	// The admitted groups are a window on a ring. Steps of the golden ratio keep each group's gaps short at any width.
	const goldenRatioStep = 0x9e3779b97f4a7c15
	// The reversed order spreads every window evenly over the cohorts, which send one after the other.
	ringIndex, windowStart := bits.Reverse8(selectLeaf(deviceSeed)), uint8(slot*goldenRatioStep>>(64-s.Depth))
	return (ringIndex-windowStart)&(1<<s.Depth-1) < max(s.GroupCount, 1)
}

// SelectShare returns the Share that admits the most of phoneCount phones within capacity. Its groups are the
// cohorts, halved until one is at most a tenth of capacity, so that rounding leaves no more than that unused.
func SelectShare(phoneCount, capacity, cohortCount int) Share {
	if phoneCount <= capacity {
		return Share{}
	}
	depth := bits.Len(uint(cohortCount)) - 1
	for depth < MaxShareDepth && 10*phoneCount > capacity<<depth {
		depth++
	}
	return Share{Depth: uint8(depth), GroupCount: uint8(max(capacity<<depth/phoneCount, 1))}
}
