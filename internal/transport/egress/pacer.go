package egress

import (
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

const (
	// pacingFraction leaves room for link-layer headers and a misjudged rate.
	pacingFraction = 0.95
	// minBacklog is the transmission time that the link is given ahead when ticks
	// are on time. It is also the longest that a mix packet then waits in the link.
	minBacklog = 2 * gridtimer.Tick
	// maxBacklog stays below the 250 ms queue of a typical access link.
	maxBacklog = 200 * time.Millisecond
	// latenessHalfLife is how fast a late tick is forgotten.
	latenessHalfLife = 150 * time.Millisecond
)

// pacer models the link's queue and keeps just enough in it to last until the
// next tick. A process that is short of CPU ticks late, so it hands over more at
// a time; a fixed burst would leave its link idle. See journal/egress-scheduler.md.
type pacer struct {
	bytesPerSecond float64   // 0 if unpaced
	idleTime       time.Time // when the link will have transmitted everything
	lastTick       time.Time
	expectedTick   time.Time     // zero unless the last tick ended with a full link
	lateness       time.Duration // a decaying maximum over recent ticks
}

func (p *pacer) startTick(now time.Time) {
	p.lateness = time.Duration(float64(p.lateness) * math.Exp2(-now.Sub(p.lastTick).Seconds()/latenessHalfLife.Seconds()))
	if !p.expectedTick.IsZero() {
		p.lateness = max(p.lateness, now.Sub(p.expectedTick))
	}
	p.lastTick, p.expectedTick = now, time.Time{}
	if p.idleTime.Before(now) {
		p.idleTime = now
	}
}

// getBacklog returns how long a datagram of this tick waits in the link.
func (p *pacer) getBacklog() time.Duration { return p.idleTime.Sub(p.lastTick) }

func (p *pacer) getBacklogLimit() time.Duration { return min(minBacklog+p.lateness, maxBacklog) }

func (p *pacer) isFull() bool { return p.getBacklog() >= p.getBacklogLimit() }

func (p *pacer) addDatagram(wireSize int) {
	if p.bytesPerSecond > 0 {
		p.idleTime = p.idleTime.Add(time.Duration(float64(wireSize) / p.bytesPerSecond * float64(time.Second)))
	}
}

// scheduleTick returns the first tick at which a full link has room.
func (p *pacer) scheduleTick() time.Time {
	p.expectedTick = gridtimer.RoundUp(p.idleTime.Add(time.Nanosecond - p.getBacklogLimit()))
	return p.expectedTick
}
