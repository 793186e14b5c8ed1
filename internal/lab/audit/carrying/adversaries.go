package carrying

import (
	"math"
	"math/rand/v2"
)

const (
	onlineShare = 0.6
	// The entry that colludes shares its records with exitShare of the exits, in a layer of layerSize middles.
	exitShare, layerSize = 0.1, 80
)

// exposureFunc draws the exposure of one phone for one block. Its mean is 1 for a phone that did not send
// the payment. For the sender the distribution is the same one, weighted by the exposure.
type exposureFunc func(isSender bool) float64

type adversary struct {
	name     string
	isSeller bool
	// isEntry restricts the candidates to the phones of one entry, which include the target.
	isEntry      bool
	observeBlock func(random *rand.Rand) exposureFunc
}

func listAdversaries() []adversary {
	return []adversary{
		{name: "observer of online times; the payer pays only while online", observeBlock: observeOnlineTimes},
		{name: "observer of online times; payments wait for the connection, offline for 40 s at a time", observeBlock: observeReconnections(4)},
		{name: "observer of online times; payments wait for the connection, offline for 1 h at a time", observeBlock: observeReconnections(360)},
		{name: "own entry, dropping half of the frames", isEntry: true, observeBlock: blockHalf},
		{name: "own entry with 10% of the exits", isEntry: true, observeBlock: observeMiddles},
		{name: "link blocker, cutting half of all links in each slot", observeBlock: blockHalf},
		{name: "observer of online times", isSeller: true, observeBlock: observeOnlineTimes},
		{name: "own entry, dropping half of the frames", isSeller: true, isEntry: true, observeBlock: blockHalf},
		{name: "own entry with 10% of the exits", isSeller: true, isEntry: true, observeBlock: observeMiddles},
		{name: "link blocker, cutting half of all links in each slot", isSeller: true, observeBlock: blockHalf},
	}
}

func observeOnlineTimes(random *rand.Rand) exposureFunc {
	return func(isSender bool) float64 {
		if isSender || random.Float64() < onlineShare {
			return 1 / onlineShare
		}
		return 0
	}
}

// observeReconnections is for a phone whose first packet holds what was offered during an exponential
// offline period of meanOfflineSlots.
func observeReconnections(meanOfflineSlots float64) func(*rand.Rand) exposureFunc {
	reconnectionShare := (1 - onlineShare) / meanOfflineSlots
	return func(random *rand.Rand) exposureFunc {
		return func(isSender bool) float64 {
			point := random.Float64()
			switch {
			case point < reconnectionShare:
				return 1 + meanOfflineSlots*random.ExpFloat64()
			case point < onlineShare:
				return 1
			case isSender:
				return 1 + meanOfflineSlots*(random.ExpFloat64()+random.ExpFloat64())
			}
			return 0
		}
	}
}

// blockHalf lets each frame through with probability 1/2. A frame that passes holds what was offered since the previous one.
func blockHalf(random *rand.Rand) exposureFunc {
	countBlockedSlots := func() float64 { return math.Floor(random.ExpFloat64() / math.Ln2) }
	return func(isSender bool) float64 {
		if isSender {
			return 1 + countBlockedSlots() + countBlockedSlots()
		}
		if random.Uint64()&1 == 0 {
			return 0
		}
		return 1 + countBlockedSlots()
	}
}

// observeMiddles is for an entry that learns from a malicious exit which middle forwarded the payment, and
// when. It knows which of its phones it sent to that middle, and when. Times are in mean hop delays.
func observeMiddles(random *rand.Rand) exposureFunc {
	if random.Float64() >= exitShare {
		return func(bool) float64 { return 1 }
	}
	middleDeparture := random.ExpFloat64() + random.ExpFloat64()
	return func(isSender bool) float64 {
		entryDeparture := random.ExpFloat64()
		if isSender {
			entryDeparture = random.Float64() * middleDeparture
		} else if entryDeparture > middleDeparture || random.IntN(layerSize) != 0 {
			return 0
		}
		return layerSize * math.Exp(entryDeparture) / middleDeparture
	}
}
