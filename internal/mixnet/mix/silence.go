package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A mix pings the mixes that it waits for in rounds, at the same offsets of the slot as every other mix. All therefore
// find a failure together, and their resent packets form one batch.
const (
	watchTick = 100 * time.Millisecond
	// A round starts every fastRoundTicks while a failure could still cost packets their block, and then every
	// slowRoundTicks.
	fastRoundTicks, slowRoundTicks = 3, 6
	// Rounds are that far apart for every hopsPerRoundScale members of a layer, which bounds the rate of pings.
	hopsPerRoundScale = 100
	// If most of a layer of at least minCommonDelayLayerSize is late, the cause is this mix's own or common to all.
	minCommonDelayLayerSize = 16
	// An unanswered ping is repeated on every tick from repeatTicks on. The peer is silent after minSilence, or after
	// its round trip and silenceMargin if that is longer.
	repeatTicks               = 2
	minSilence, silenceMargin = 500 * time.Millisecond, 250 * time.Millisecond
)

// Links is what the Mixer needs of the transport to find a silent peer.
type Links interface {
	// Ping asks for an acknowledgement, ahead of all queued messages.
	Ping(to chain.ValidatorID)
	// GetLastHeard returns the time of the last datagram from id.
	GetLastHeard(id chain.ValidatorID) time.Time
	GetRTT(id chain.ValidatorID) time.Duration
}

// silenceDetector is local to one slot's packets. Its results are reported to nobody and exclude no mix.
type silenceDetector struct {
	nextTick time.Time
	// pingedAt holds the tick of the first ping since each peer was last heard, or zero.
	pingedAt chain.ValidatorTable[time.Time]
	silent   chain.Bitmap
}

// detectSilence runs the tick that is due, if any, for the peers in watched. It returns the next tick, or zero if there
// is nothing to watch.
func (m *Mixer) detectSilence(now time.Time, watched chain.Bitmap) time.Time {
	detector, links := &m.detector, m.config.Links
	if watched == (chain.Bitmap{}) {
		*detector = silenceDetector{}
		return time.Time{}
	}
	if now.Before(detector.nextTick) {
		return detector.nextTick
	}
	start := m.getSlotStart(m.currentSlot)
	tick := int(now.Sub(start) / watchTick)
	tickAt := start.Add(time.Duration(tick) * watchTick)
	// After a pause of this process, the answers may still be in its socket.
	hasPaused := !detector.nextTick.IsZero() && now.Sub(detector.nextTick) > 2*watchTick
	detector.nextTick = tickAt.Add(watchTick)
	getElapsed := func(id chain.ValidatorID) time.Duration { return tickAt.Sub(*detector.pingedAt.Get(id)) + watchTick/2 }
	var overdue chain.Bitmap
	for id := range watched.Union(detector.silent).All() {
		pingedAt := detector.pingedAt.Get(id)
		if hasPaused || !links.GetLastHeard(id).Before(*pingedAt) {
			*pingedAt = time.Time{}
			detector.silent.Clear(id)
		} else if watched.Has(id) && getElapsed(id) >= repeatTicks*watchTick {
			overdue.Set(id)
		}
	}
	isRoundStart, batch := m.isRoundStart(tick), &m.getSlotState(m.currentSlot).batch
	isCommonDelay := 2*overdue.Count() > max(batch.expected.Count(), minCommonDelayLayerSize)
	for id := range watched.All() {
		switch pingedAt := detector.pingedAt.Get(id); {
		case isCommonDelay:
			// More pings or resends would add to an overload. The wait starts again when it ends.
			if overdue.Has(id) {
				*pingedAt = now.Add(-repeatTicks * watchTick)
			}
		case pingedAt.IsZero() && (isRoundStart || batch.stragglers.Has(id)):
			*pingedAt = now
			links.Ping(id)
		case !overdue.Has(id):
		case getElapsed(id) < max(minSilence, links.GetRTT(id)+silenceMargin):
			links.Ping(id)
		default:
			detector.silent.Set(id)
			if isRoundStart {
				links.Ping(id)
			}
		}
	}
	return detector.nextTick
}

// isRoundStart times one round to reach the exits as they hand off, so that it finds all that have failed to.
func (m *Mixer) isRoundStart(tick int) bool {
	sinceHandoff, scale := tick-int((m.getParameters().HandoffOffset-watchTick/2)/watchTick), m.getRoundScale()
	if tick < fastRoundTicks {
		scale = 1 // Exits expect a ping before their hand-off.
	}
	return sinceHandoff%(scale*slowRoundTicks) == 0 ||
		sinceHandoff%(scale*fastRoundTicks) == 0 && sinceHandoff < 0
}

func (m *Mixer) getRoundScale() int {
	return (len(m.getRoster().Layer(chain.LayerMiddle)) + hopsPerRoundScale - 1) / hopsPerRoundScale
}

// isFew reports whether count mixes of layer are so few that one faulty operator could account for them. A slot waits
// at most getBriefWait for their packets.
func (m *Mixer) isFew(count, layer int) bool {
	return count <= max(1, len(m.getRoster().Layer(layer))/stragglerDivisor)
}

func (m *Mixer) getBriefWait() time.Duration { return m.getParameters().BlockInterval / 20 }
