package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A busy entry tells its phones to spread their payload packets, so that they arrive no faster than it acknowledges
// them. It is too slow if many wait in its socket. See journal/entry-datagrams.md.
const (
	// An entry takes the packets of unspreadPhoneCount phones at once. Each further phone widens their arrival by at
	// least minSpreadPerPhone, which covers its datagrams on a 100 Mbit/s downlink.
	unspreadPhoneCount, minSpreadPerPhone = 1500, 250 * time.Microsecond
	// maxLeadSpread is in hundredths of a slot.
	maxLeadSpread = 30
	// If the frames of over highDelayedPercent of the phones wait, the spread grows by spreadGrowthPercent a slot.
	// Below lowDelayedPercent it shrinks by spreadDecayPercent, and if none waits by idleDecayPercent.
	highDelayedPercent, lowDelayedPercent                     = 10, 2
	spreadGrowthPercent, spreadDecayPercent, idleDecayPercent = 40, 2, 20
)

// spreadController holds the spread for each phone beyond unspreadPhoneCount. The zero value has the minimum.
type spreadController struct {
	perPhone time.Duration
	// delayedTotal is the argument of the last update.
	delayedTotal uint64
}

// update is called once per slot, with the result of Config.CountDelayedFrames.
func (c *spreadController) update(phoneCount int, delayedTotal uint64, parameters *chain.Parameters) {
	delayedCount := int(delayedTotal - c.delayedTotal)
	// A value from a slot with fewer phones could otherwise keep the spread at its maximum through many decays.
	maxPerPhone := (parameters.GetCohortSpan() + parameters.BlockInterval*(maxLeadSpread+1)/100) / time.Duration(max(phoneCount-unspreadPhoneCount, 1))
	c.delayedTotal, c.perPhone = delayedTotal, max(min(c.perPhone, maxPerPhone), minSpreadPerPhone)
	switch {
	case phoneCount <= unspreadPhoneCount:
		c.perPhone = minSpreadPerPhone
	case delayedCount == 0:
		c.perPhone -= c.perPhone * idleDecayPercent / 100
	case 100*delayedCount < lowDelayedPercent*phoneCount:
		c.perPhone -= c.perPhone * spreadDecayPercent / 100
	case 100*delayedCount > highDelayedPercent*phoneCount && c.getLeadSpread(phoneCount, parameters) < maxLeadSpread:
		c.perPhone += c.perPhone * spreadGrowthPercent / 100
	}
}

// getLeadSpread returns message.Downlink.LeadSpread for phoneCount phones. Cohorts already spread them over their
// span, but a spread above 0 also tells the phones that the entry is busy.
func (c *spreadController) getLeadSpread(phoneCount int, parameters *chain.Parameters) uint8 {
	spread := time.Duration(max(0, phoneCount-unspreadPhoneCount)) * max(c.perPhone, minSpreadPerPhone)
	spread = max(spread-parameters.GetCohortSpan(), min(spread, parameters.BlockInterval/100))
	return uint8(min(100*spread/parameters.BlockInterval, maxLeadSpread))
}

// GetLeadSpread returns message.Downlink.LeadSpread for phoneCount phones.
func (m *Mixer) GetLeadSpread(phoneCount int) uint8 { return m.entry.getLeadSpread(phoneCount) }

func (e *entry) getLeadSpread(phoneCount int) uint8 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.spread.getLeadSpread(phoneCount, e.latest.state.Directory.Roster.Parameters)
}

func (e *entry) updateLeadSpread(phoneCount int) {
	if e.config.CountDelayedFrames == nil {
		return
	}
	delayedTotal := e.config.CountDelayedFrames()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.spread.update(phoneCount, delayedTotal, e.getParameters())
}
