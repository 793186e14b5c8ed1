package carrying

import (
	"math/rand/v2"
	"sort"
	"sync"
)

// These are the rules of package client, in slots.
const (
	// A payment of an outage's first undetectedSlots is already signed, and leaves at the reconnection.
	undetectedSlots = 4
	maxBriefSlots   = 12
	maxSpreadSlots  = 360
)

// drawSpreadExposures returns the exposures of a phone's consecutive online slots, with exponential outages.
func drawSpreadExposures(meanOfflineSlots float64) []float64 {
	const slotCount = 1 << 20
	random, meanOnlineSlots := rand.New(rand.NewPCG(1, 1)), meanOfflineSlots*onlineShare/(1-onlineShare)
	exposures := make([]float64, slotCount+maxSpreadSlots)
	for slot := range slotCount {
		exposures[slot]++
		if random.Float64() >= 1/meanOnlineSlots {
			continue
		}
		outage := meanOfflineSlots * random.ExpFloat64()
		if outage <= maxBriefSlots {
			exposures[slot] += outage
			continue
		}
		exposures[slot] += undetectedSlots
		spreadCount := min(int(outage), maxSpreadSlots)
		for offset := range spreadCount {
			exposures[slot+offset] += (outage - undetectedSlots) / float64(spreadCount)
		}
	}
	return exposures[:slotCount]
}

// observeSpreading is for a phone that spreads the payments of an outage over the online time after it.
func observeSpreading(meanOfflineSlots float64) strategy {
	getTimeline := sync.OnceValues(func() (exposures, sums []float64) {
		exposures = drawSpreadExposures(meanOfflineSlots)
		total := 0.0
		for _, exposure := range exposures {
			total += exposure
			sums = append(sums, total)
		}
		return exposures, sums
	})
	return func(random *rand.Rand) exposureFunc {
		exposures, sums := getTimeline()
		return func(isSender bool) float64 {
			if isSender {
				return exposures[sort.SearchFloat64s(sums, random.Float64()*sums[len(sums)-1])]
			}
			if random.Float64() >= onlineShare {
				return 0
			}
			return exposures[random.IntN(len(exposures))]
		}
	}
}
