package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// drainFenceFactor times the distance from the first quartile to the median, beyond the median, is later than
// drainPercentile both for three exponential delays (4.9 times) and for a queue that drains evenly (1.9 times).
const drainFenceFactor = 6

// estimateDrainSample returns the drainPercentile of the ascending offsets at which a slot's packets ended their
// delays. Senders choose the delays, and one token can send this exit a few packets through every entry. So the
// result is bounded by quantiles that those packets hardly move, or by a constant if they could be over a quarter.
func (m *Mixer) estimateDrainSample(offsets []time.Duration) time.Duration {
	parameters := m.getParameters()
	getPercentile := func(percent int) time.Duration { return offsets[(len(offsets)-1)*percent/100] }
	tokenLimit := len(m.getRoster().Layer(chain.LayerEntry)) * (maxPayloadPackets + parameters.RedundantPaths)
	bound := parameters.HandoffOffset + 2*parameters.MeanHopDelay
	if len(offsets) >= 4*tokenLimit {
		bound = getPercentile(50) + drainFenceFactor*(getPercentile(50)-getPercentile(25))
	}
	return min(getPercentile(drainPercentile), bound)
}
