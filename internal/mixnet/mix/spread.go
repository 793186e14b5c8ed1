package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A busy entry tells its phones to spread their payload packets, so that they arrive no faster than it acknowledges
// them. It is too slow if many wait in its socket. See journal/entry-datagrams.md.
const (
	// An entry takes at once the packets that it handles in unspreadTime. Each further phone widens their arrival by the
	// measured time for a frame and its acknowledgement, and at least by minSpreadPerPhone, which covers its datagrams
	// on a 100 Mbit/s downlink.
	unspreadTime, minSpreadPerPhone = 375 * time.Millisecond, 250 * time.Microsecond
	// maxLeadSpread is in hundredths of a slot.
	maxLeadSpread = 30
	// If the frames of over highDelayedPercent of the phones wait, the spread grows by spreadGrowthPercent a slot.
	// Below lowDelayedPercent it shrinks by spreadDecayPercent, and if none waits by idleDecayPercent.
	highDelayedPercent, lowDelayedPercent                     = 10, 2
	spreadGrowthPercent, spreadDecayPercent, idleDecayPercent = 40, 2, 20
)

// spreadController holds the spread for each phone beyond the unspread ones. The zero value has the minimum.
type spreadController struct {
	perPhone time.Duration
	// delayedTotal is the argument of the last update.
	delayedTotal uint64
}

// computeSpreadBase returns the least spread for each phone, and how many of phoneCount phones need it.
func computeSpreadBase(phoneCount int, costs DatagramCosts) (minPerPhone time.Duration, spreadCount int) {
	minPerPhone = max(2*costs.GetRoundTripCost(), minSpreadPerPhone) // With the shards of the phones on 2G, and retransmissions.
	return minPerPhone, max(phoneCount-int(unspreadTime/minPerPhone), 0)
}

// update is called once per slot, with the number of admitted phones and the result of Config.CountDelayedFrames.
func (c *spreadController) update(phoneCount int, delayedTotal uint64, costs DatagramCosts, parameters *chain.Parameters) {
	delayedCount := int(delayedTotal - c.delayedTotal)
	minPerPhone, spreadCount := computeSpreadBase(phoneCount, costs)
	// A value from a slot with fewer phones could otherwise keep the spread at its maximum through many decays.
	maxPerPhone := (parameters.GetCohortSpan() + parameters.BlockInterval*(maxLeadSpread+1)/100) / time.Duration(max(spreadCount, 1))
	c.delayedTotal, c.perPhone = delayedTotal, max(min(c.perPhone, maxPerPhone), minPerPhone)
	switch {
	case spreadCount == 0:
		c.perPhone = 0
	case delayedCount == 0:
		c.perPhone -= c.perPhone * idleDecayPercent / 100
	case 100*delayedCount < lowDelayedPercent*phoneCount:
		c.perPhone -= c.perPhone * spreadDecayPercent / 100
	case 100*delayedCount > highDelayedPercent*phoneCount && c.getLeadSpread(phoneCount, costs, parameters) < maxLeadSpread:
		c.perPhone += c.perPhone * spreadGrowthPercent / 100
	}
}

// getLeadSpread returns message.Downlink.LeadSpread for phoneCount phones. Cohorts already spread them over their
// span, but a spread above 0 also tells the phones that the entry is busy.
func (c *spreadController) getLeadSpread(phoneCount int, costs DatagramCosts, parameters *chain.Parameters) uint8 {
	minPerPhone, spreadCount := computeSpreadBase(phoneCount, costs)
	spread := time.Duration(spreadCount) * max(c.perPhone, minPerPhone)
	spread = max(spread-parameters.GetCohortSpan(), min(spread, parameters.BlockInterval/100))
	return uint8(min(100*spread/parameters.BlockInterval, maxLeadSpread))
}
