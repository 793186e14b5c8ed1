package carrying

import (
	"math"
	"math/rand/v2"

	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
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
	isEntry bool
	// strategies are tried in turn, and the best one counts.
	strategies []strategy
}

// strategy draws what the adversary does and learns in one block.
type strategy func(random *rand.Rand) exposureFunc

func listAdversaries() (adversaries []adversary) {
	// An entry that drops more loses its phones. The link blocker gets the same limit.
	blocking := []strategy{blockShare(0.5), blockShare(0.8), blockShare(0.9), blockShare(1 - route.ProbeShare)}
	colluding := append([]strategy{observeMiddles, observeResends}, blocking...)
	active := []adversary{
		{name: "the phone's entry", isEntry: true, strategies: blocking},
		{name: "the phone's entry with 10% of the exits", isEntry: true, strategies: colluding},
		{name: "link blocker", strategies: blocking},
	}
	const waitingName = "observer of online times; payments wait for the connection, offline for "
	const spreadName = "observer of online times; payments are spread after an outage, offline for "
	adversaries = append([]adversary{
		{name: "observer of online times; the payer pays only while online", strategies: []strategy{observeOnlineTimes}},
		{name: waitingName + "40 s at a time", strategies: []strategy{observeReconnections(4)}},
		{name: waitingName + "1 h at a time", strategies: []strategy{observeReconnections(360)}},
		{name: spreadName + "400 s at a time", strategies: []strategy{observeSpreading(40)}},
		{name: spreadName + "1 h at a time", strategies: []strategy{observeSpreading(360)}},
	}, active...)
	for _, a := range append([]adversary{{name: "observer of online times", strategies: []strategy{observeOnlineTimes}}}, active...) {
		a.isSeller = true
		adversaries = append(adversaries, a)
	}
	return adversaries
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

// blockShare drops each frame with probability share. A frame that passes holds what was offered since the previous one.
func blockShare(share float64) strategy {
	rate := -math.Log(share)
	return func(random *rand.Rand) exposureFunc {
		countBlockedSlots := func() float64 { return math.Floor(random.ExpFloat64() / rate) }
		return func(isSender bool) float64 {
			if isSender {
				return 1 + countBlockedSlots() + countBlockedSlots()
			}
			if random.Float64() < share {
				return 0
			}
			return 1 + countBlockedSlots()
		}
	}
}

// observeResends is for an entry that withholds replies, so that a payment reaches about resendExitCount exits. It
// assumes that any malicious one among them names the sender, which favours the adversary.
func observeResends(random *rand.Rand) exposureFunc {
	const resendExitCount, phonesPerEntry = 4, 750
	if random.Float64() < math.Pow(1-exitShare, resendExitCount) {
		return func(bool) float64 { return 1 }
	}
	return func(isSender bool) float64 {
		if isSender || random.IntN(phonesPerEntry) == 0 {
			return phonesPerEntry
		}
		return 0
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
