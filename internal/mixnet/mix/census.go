package mix

import "time"

const censusHourCount = 24

// phoneCensus holds an entry's greatest number of phones in each of the last hours. A restart or a short outage does not
// lower that, and a few hours as a backup do not raise the least of them. The zero value is empty.
type phoneCensus struct {
	peaks []hourlyPeak
}

type hourlyPeak struct {
	hour       time.Duration
	phoneCount int
}

// recordCount adds a sample at uptime, and returns the number of phones in the quietest hour. The current hour counts
// only while it is the first.
func (c *phoneCensus) recordCount(uptime time.Duration, phoneCount int) int {
	if hour := uptime.Truncate(time.Hour); len(c.peaks) == 0 || c.peaks[len(c.peaks)-1].hour != hour {
		c.peaks = append(c.peaks[max(0, len(c.peaks)-censusHourCount):], hourlyPeak{hour: hour})
	}
	current := &c.peaks[len(c.peaks)-1]
	current.phoneCount = max(current.phoneCount, phoneCount)
	least := c.peaks[0].phoneCount
	for _, peak := range c.peaks[:len(c.peaks)-1] {
		least = min(least, peak.phoneCount)
	}
	return least
}
