package mix

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// An entry's uplink may be faster than those of the later layers, which would then drop random packets at their quotas.
// So a middle or an exit that uses over half of its quota reports it to the entries. A report counts only if most of a
// layer make one, and as no less than the quota of minReportedUplink.
const (
	capacityReportSlots = 60
	minReportedUplink   = chain.MinMixUplinkMbit * 1e6 / 2
	// quotaPercent of a quota is for phones, and the rest for probes, loops and chance.
	quotaPercent = 90
)

// capacityRecord is a peer's last report, which is valid before expirySlot.
type capacityRecord struct {
	packetCount int
	expirySlot  uint64
}

// reportCapacity is called at the start of a slot.
func (c *core) reportCapacity(now time.Time) {
	previous := c.slots[c.currentSlot-1]
	if c.layer <= chain.LayerEntry || previous == nil || 2*len(previous.replayTags) <= c.limits.total {
		return
	}
	for id := range c.selectRouted(chain.LayerEntry, c.state.Directory.Live).All() {
		c.sendAt(now, id, message.Capacity{PacketCount: uint16(c.limits.total)})
	}
}

func (e *entry) recordCapacity(from chain.ValidatorID, report message.Capacity) {
	packetCount := max(int(report.PacketCount), computeTotalQuota(minReportedUplink, e.getParameters()))
	*e.capacities.Get(from) = capacityRecord{packetCount, e.currentSlot + capacityReportSlots}
}

// computeMixCapacity returns Admission.MixCapacity.
func (e *entry) computeMixCapacity() (capacity int) {
	for _, layer := range [...]int{chain.LayerMiddle, chain.LayerExit} {
		var packetCounts []int
		for id := range e.selectRouted(layer, e.limits.mixes).All() {
			if record := e.capacities.Get(id); e.currentSlot < record.expirySlot {
				packetCounts = append(packetCounts, record.packetCount)
			} else {
				packetCounts = append(packetCounts, math.MaxInt)
			}
		}
		slices.Sort(packetCounts)
		if count := len(packetCounts); count > 0 && packetCounts[count/2] < math.MaxInt {
			share := max(packetCounts[count/2]*quotaPercent/100*count/max(int(e.limits.liveCounts[chain.LayerEntry]), 1), 1)
			capacity = min(cmp.Or(capacity, share), share)
		}
	}
	return capacity
}
