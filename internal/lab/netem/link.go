package netem

import (
	"math"
	"math/rand/v2"
	"time"
)

// Direction is a direction of a link, seen from its host.
type Direction uint8

// The directions of a link.
const (
	Up Direction = iota
	Down
)

// String returns "up" or "down".
func (d Direction) String() string {
	if d == Up {
		return "up"
	}
	return "down"
}

// Outcome is what a link does with a packet.
type Outcome uint8

// The outcomes of Link.Transmit.
const (
	Delivered Outcome = iota
	Lost
	QueueFull
	TooLarge
	outcomeCount
)

// Link models one direction of an access link. It has no clock and holds no
// packets, so simulations can use it too. Times are offsets from any origin.
type Link struct {
	profile       *Profile
	bitsPerSecond int64
	random        rand.PCG
	busyUntil     time.Duration // when the last queued packet has been transmitted
	lastDelivery  time.Duration
	// lastLossDraw is the time of the previous packet, and lossDeviation is 1 - LossRate if that packet
	// was lost, -LossRate if it was not, and 0 before the first packet.
	lastLossDraw  time.Duration
	lossDeviation float64
}

// NewLink returns an idle link. The two directions draw independently from one seed.
func NewLink(profile *Profile, direction Direction, seed uint64) Link {
	link := Link{profile: profile, bitsPerSecond: profile.UpBitsPerSecond}
	if direction == Down {
		link.bitsPerSecond = profile.DownBitsPerSecond
	}
	// The multipliers spread consecutive seeds over the generator's state.
	link.random.Seed(seed*0x9e3779b97f4a7c15, (2*seed+uint64(direction)+1)*0xbf58476d1ce4e5b9)
	return link
}

// Transmit offers a packet of wireSize bytes at time now and returns when it
// leaves the link. A lost packet still occupies the link.
func (l *Link) Transmit(now time.Duration, wireSize int) (delivery time.Duration, outcome Outcome) {
	if wireSize > l.profile.MTU {
		return 0, TooLarge
	}
	transmitted := max(now, l.busyUntil) + time.Duration(int64(wireSize)*8*int64(time.Second)/l.bitsPerSecond)
	if l.busyUntil > now && transmitted-now > l.profile.QueueDuration {
		return 0, QueueFull
	}
	l.busyUntil = transmitted
	if l.drawLoss(transmitted) {
		return 0, Lost
	}
	jitter := time.Duration(l.drawUniform() * float64(l.profile.Jitter))
	l.lastDelivery = max(l.lastDelivery, transmitted+l.profile.Delay+jitter)
	return l.lastDelivery, Delivered
}

// drawLoss reports whether the packet transmitted at time at is lost. With bursts, the link is a
// two-state Markov process in continuous time (Gilbert's model). The probability of the lossy
// state decays from its last observed value to LossRate with time constant LossBurst * (1 - LossRate).
func (l *Link) drawLoss(at time.Duration) bool {
	rate := l.profile.LossRate
	if l.profile.LossBurst == 0 || rate == 1 {
		return l.drawUniform() < rate
	}
	decay := math.Exp(-float64(at-l.lastLossDraw) / (float64(l.profile.LossBurst) * (1 - rate)))
	isLost := l.drawUniform() < rate+l.lossDeviation*decay
	l.lastLossDraw, l.lossDeviation = at, -rate
	if isLost {
		l.lossDeviation++
	}
	return isLost
}

// drawUniform returns a number in [0, 1).
func (l *Link) drawUniform() float64 {
	return float64(l.random.Uint64()>>11) / (1 << 53)
}
