package mix

import (
	"slices"
	"time"
)

const (
	// transitWindow is the number of own probes whose transit times an exit keeps.
	transitWindow = 48
	// Three exponential delays end within delayBoundHalves/2 mean delays in drainPercentile of all cases.
	delayBoundHalves = 15
	// transitSlackHops mean delays cover the links that are slower than those of three-quarters of the probes.
	transitSlackHops = 3
)

// estimateDrainSample returns the drainPercentile of the ascending offsets at which a slot's packets ended their
// delays. Senders choose the delays, and a faulty entry can send this exit more packets than all phones do. So the
// result is bounded by what honest delays and the transit time of this exit's own probes explain.
func (x *exit) estimateDrainSample(offsets []time.Duration) time.Duration {
	meanDelay := x.getParameters().MeanHopDelay
	bound := meanDelay*delayBoundHalves/2 + transitSlackHops*meanDelay
	if transits := slices.Sorted(slices.Values(x.transits)); len(transits) > 0 {
		bound += transits[(len(transits)-1)*3/4] * 5 / 4
	}
	return min(offsets[(len(offsets)-1)*drainPercentile/100], bound)
}

// recordTransit measures what the links and queues added to a cover packet, if it is this exit's own probe.
func (x *exit) recordTransit(ready time.Time, body []byte) {
	if p := x.prober.byMarker[[probeMarkerSize]byte(body)]; p != nil {
		start := x.getBoundary(p.label).Add(p.totalDelay)
		x.transits = append(x.transits, max(ready.Sub(start), 0))
		x.transits = x.transits[max(0, len(x.transits)-transitWindow):]
	}
}
