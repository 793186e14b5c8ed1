package chain

// Every batch waits for its slowest mix, so members with a slow uplink carry as little as possible.
//
// Invariant: a member's claim lowers only its own share, and no mix gets over twice an equal share among the live members
// of its layer. See journal/load-by-capacity.md.

// minSlowWeight is the ratio of a typical slow uplink to the required one.
const minSlowWeight = 0.25

// hasFastMajority reports whether most members have a fast uplink. Otherwise the claim of one would attract packets.
func (r *Roster) hasFastMajority() bool {
	fastCount := 0
	for _, fast := range r.fast {
		fastCount += fast.Count()
	}
	return 2*fastCount > r.occupied.Count()
}

// SelectMixes returns the members of live that phones route through. Those with a slow uplink are left out if the others
// are at least half of their layer's members in live, and more than half of all its members. Exactly half suffices if
// the roster has a fast majority.
func (r *Roster) SelectMixes(live Bitmap) Bitmap {
	for index, slow := range r.slow {
		if slow == (Bitmap{}) {
			continue
		}
		fast := r.fast[index]
		hasReserve := fast.Count() > slow.Count() || fast.Count() == slow.Count() && r.hasFastMajority()
		if hasReserve && fast.Intersect(live).Count() >= slow.Intersect(live).Count() {
			live = live.Subtract(slow)
		}
	}
	return live
}

// computeSlowWeight returns the share of a member of layer with a slow uplink, relative to that of a fast one in mixes.
func (r *Roster) computeSlowWeight(layer int, mixes Bitmap) float64 {
	slowCount := r.slow[layer-1].Intersect(mixes).Count()
	if slowCount == 0 || !r.hasFastMajority() {
		return 1
	}
	fastCount := r.fast[layer-1].Intersect(mixes).Count()
	return max(minSlowWeight, float64(slowCount-fastCount)/float64(2*slowCount))
}

// GetSlowSet returns the members with HasSlowUplink.
func (r *Roster) GetSlowSet() Bitmap { return r.slow[0].Union(r.slow[1]).Union(r.slow[2]) }
