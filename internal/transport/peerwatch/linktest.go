package peerwatch

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A peer sees one heartbeat per slot, too few to find 30% loss or a stall in time. So each validator tests its own
// link with a constant number of pings, and its heartbeats carry the result.
//
// Peers are drawn by stake. Less than a third of it cannot silence all lanes at once, or spoil most of the samples.
const (
	// pingInterval is also the timeout. It exceeds the round trip between two slow links, and pings precede all
	// queued messages, so a busy uplink does not delay them.
	pingInterval = 500 * time.Millisecond
	laneCount    = 12
	// A sample is pingsPerSample consecutive pings of one peer. It is lossy if some, but not all, are answered.
	// That holds for 75% of the samples at 30% loss in one direction, and for 15% between two slow links.
	pingsPerSample = 4
	// The link is lossy from lossyThreshold of the last sampleWindow samples, until they fall below recoveryThreshold.
	sampleWindow, lossyThreshold, recoveryThreshold = 96, 58, 40
	// ownStallThreshold is the lateness of the timer that shows a pause of the process.
	ownStallThreshold = 400 * time.Millisecond
	// An outage of sustainedOutage excludes the validator while it lasts. A shorter one does so only if it repeats.
	sustainedOutage = 2 * time.Second
	// An outage repeats the previous one if the gap is below minOutageGap, or outageGapFactor times that one's length.
	minOutageGap, maxOutageGap, outageGapFactor = 30 * time.Second, 2 * time.Minute, 10
)

// lane pings one peer until its sample is complete.
type lane struct {
	peer                   chain.ValidatorID
	sentCount, answerCount int
}

// linkTest measures this validator's own link and process.
type linkTest struct {
	lanes     [laneCount]lane
	tickCount int
	pingedAt  time.Time // zero before the first ping
	// lossySamples holds one bit for each of the last samples.
	lossySamples [sampleWindow / 32]uint32
	sampleCount  int
	isLossy      bool

	hasConnected bool
	// The latest outage lasted from outageStart to outageEnd.
	outageStart, outageEnd time.Time
	isInOutage             bool
	heldUntil              time.Time

	condition Condition
}

// advanceLinkTest evaluates the pings that are due, sends the next ones and returns the next deadline.
func (w *Watcher) advanceLinkTest(now time.Time) time.Time {
	test, peers := &w.link, w.listPeers()
	dueAt := test.pingedAt.Add(pingInterval)
	if now.Before(dueAt) {
		return dueAt
	}
	if !w.roster.Has(w.self) || peers == (chain.Bitmap{}) {
		*test = linkTest{}
		return now.Add(pingInterval)
	}
	if !test.pingedAt.IsZero() {
		var answered chain.Bitmap
		for _, lane := range test.lanes {
			if !w.config.GetAnsweredPingTime(lane.peer).Before(test.pingedAt) {
				answered.Set(lane.peer)
			}
		}
		previous := test.condition
		test.recordTick(now, answered, now.Sub(dueAt) > ownStallThreshold)
		if test.condition != previous {
			w.config.OnChange()
		}
	}
	test.pingedAt = now
	var pinged chain.Bitmap
	for index := range test.lanes {
		current := &test.lanes[index]
		if test.tickCount == 0 || (test.tickCount+index)%pingsPerSample == 0 {
			test.recordSample(*current)
			*current = lane{peer: w.drawPeer(peers)}
		}
		pinged.Set(current.peer)
	}
	test.tickCount++
	for id := range pinged.All() {
		w.config.Ping(id)
	}
	return now.Add(pingInterval)
}

// drawPeer returns one of peers, which is not empty, with a probability in proportion to its stake.
func (w *Watcher) drawPeer(peers chain.Bitmap) (drawn chain.ValidatorID) {
	point := rand.Uint64N(w.roster.SumStake(peers))
	for drawn = range peers.All() {
		stake := w.roster.Members[drawn].Stake
		if point < stake {
			break
		}
		point -= stake
	}
	return drawn
}

func (t *linkTest) recordTick(now time.Time, answered chain.Bitmap, hasStalled bool) {
	if hasStalled || answered == (chain.Bitmap{}) {
		t.recordOutage(now)
	} else {
		t.hasConnected, t.isInOutage = true, false
		for index := range t.lanes {
			current := &t.lanes[index]
			current.sentCount++
			if answered.Has(current.peer) {
				current.answerCount++
			}
		}
	}
	switch {
	case t.isInOutage && t.outageEnd.Sub(t.outageStart) >= sustainedOutage:
		t.condition = Delayed
	case t.isLossy:
		t.condition = Lossy
	case now.Before(t.heldUntil):
		t.condition = Intermittent
	default:
		t.condition = Healthy
	}
}

// recordOutage notes that the pings of pingedAt had no answer in time. After a repeated outage the validator stays
// excluded until the next one is overdue.
func (t *linkTest) recordOutage(now time.Time) {
	if !t.hasConnected {
		return
	}
	if !t.isInOutage {
		gap := t.pingedAt.Sub(t.outageEnd)
		maxGap := min(max(outageGapFactor*t.outageEnd.Sub(t.outageStart), minOutageGap), maxOutageGap)
		if !t.outageEnd.IsZero() && gap <= maxGap {
			t.heldUntil = now.Add(max(gap*3/2, minOutageGap))
		}
		t.outageStart, t.isInOutage = t.pingedAt, true
	} else if t.heldUntil.After(t.outageEnd) {
		t.heldUntil = t.heldUntil.Add(now.Sub(t.outageEnd))
	}
	t.outageEnd = now
}

func (t *linkTest) recordSample(finished lane) {
	if finished.sentCount == 0 {
		return
	}
	index := t.sampleCount % sampleWindow
	t.sampleCount++
	t.lossySamples[index/32] &^= 1 << (index % 32)
	if finished.answerCount > 0 && finished.answerCount < finished.sentCount {
		t.lossySamples[index/32] |= 1 << (index % 32)
	}
	lossyCount := 0
	for _, word := range t.lossySamples {
		lossyCount += bits.OnesCount32(word)
	}
	t.isLossy = lossyCount >= lossyThreshold || t.isLossy && lossyCount >= recoveryThreshold
}
