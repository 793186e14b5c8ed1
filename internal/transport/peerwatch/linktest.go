package peerwatch

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A peer sees one heartbeat per slot, too few to find 30% loss or a stall in time. So each validator tests its own
// link with a constant number of pings, and its heartbeats carry the result.
//
// Peers are drawn by stake. Less than a third of it cannot silence all lanes at once, or spoil most of the samples.
const (
	// A ping times out after two intervals, which covers two slow links and a full queue on a downlink. Pings precede
	// all queued messages, so a busy uplink does not delay them.
	pingInterval = 500 * time.Millisecond
	laneCount    = 12
	// maxPingShift bounds the change of an interval that moves the pings towards a multiple of pingInterval in network
	// time. All validators then answer their pings in the same few wake-ups (journal/validator-cpu.md).
	maxPingShift = 20 * time.Millisecond
	// A sample is pingsPerSample consecutive pings of one peer. It is lossy if some, but not all, are answered.
	// That holds for 75% of the samples at 30% loss in one direction, and for 15% between two slow links.
	pingsPerSample = 4
	// The link is lossy from lossyThreshold of the last sampleWindow samples, until they fall below recoveryThreshold.
	sampleWindow, lossyThreshold, recoveryThreshold = 96, 58, 40
	// ownStallThreshold is the lateness of the timer that shows a pause of the process.
	ownStallThreshold = 400 * time.Millisecond
	// An outage of sustainedOutage excludes the validator while it lasts. A shorter one does so only if it repeats.
	sustainedOutage = 2500 * time.Millisecond
	// An outage repeats the previous one if the gap is below minOutageGap, or outageGapFactor times that one's length.
	minOutageGap, maxOutageGap, outageGapFactor = 30 * time.Second, 2 * time.Minute, 10
)

// pingRound is the pings of one interval, one for each lane. A lane keeps its peer until its sample is complete.
type pingRound struct {
	number int // from 1; 0 before the first round
	sentAt time.Time
	peers  [laneCount]chain.ValidatorID
}

// startsSample staggers the lanes, so that each round draws some new peers.
func (r *pingRound) startsSample(lane int) bool {
	return r.number == 1 || (r.number+lane)%pingsPerSample == 0
}

type sample struct{ sentCount, answerCount int }

// linkTest measures this validator's own link and process.
type linkTest struct {
	latest, previous pingRound
	// dueAt is the time of the next round.
	dueAt       time.Time
	openSamples [laneCount]sample
	// lossySamples is a ring of the last finished samples.
	lossySamples            [sampleWindow]bool
	sampleCount, lossyCount int
	isLossy                 bool

	hasConnected bool
	// The latest outage lasted from outageStart to outageEnd.
	outageStart, outageEnd time.Time
	isInOutage             bool
	heldUntil              time.Time

	condition Condition
	// hasMissedHeartbeats means that an outage, however short, may explain the failures of the last evaluation.
	hasMissedHeartbeats bool
}

func (t *linkTest) isFaulty() bool { return t.condition != Healthy || t.hasMissedHeartbeats }

// advanceLinkTest evaluates the pings that are due, sends the next ones and returns the next deadline.
func (w *Watcher) advanceLinkTest(now time.Time) time.Time {
	test, peers := &w.link, w.listPeers()
	if now.Before(test.dueAt) {
		return test.dueAt
	}
	if !w.roster.Has(w.self) || peers == (chain.Bitmap{}) {
		*test = linkTest{}
		return now.Add(pingInterval)
	}
	if test.previous.number > 0 {
		w.evaluatePings(now, now.Sub(test.dueAt) > ownStallThreshold)
		w.considerSweep(now)
	}
	test.previous = test.latest
	test.latest = w.planRound(now, &test.previous, peers)
	var pinged chain.Bitmap
	for _, id := range test.latest.peers {
		pinged.Set(id)
	}
	for id := range pinged.All() {
		w.config.Links.Ping(id)
	}
	sinceGenesis := w.config.Clock.ToNetwork(now).Sub(w.config.Genesis.Time)
	shift := sinceGenesis.Round(pingInterval) - sinceGenesis
	test.dueAt = now.Add(pingInterval + min(max(shift, -maxPingShift), maxPingShift))
	return test.dueAt
}

// planRound returns the round after last. It keeps one peer that has answered last, so that drawing only dead peers
// does not count as an outage.
func (w *Watcher) planRound(now time.Time, last *pingRound, peers chain.Bitmap) pingRound {
	next := pingRound{number: last.number + 1, sentAt: now, peers: last.peers}
	for lane := range laneCount {
		if next.startsSample(lane) {
			next.peers[lane] = w.drawPeer(peers)
		}
	}
	hasAnswered := func(id chain.ValidatorID) bool {
		return last.number > 0 && peers.Has(id) && w.config.Links.IsPingAnswered(id, last.sentAt)
	}
	lane := slices.IndexFunc(last.peers[:], hasAnswered)
	if lane >= 0 && !slices.ContainsFunc(next.peers[:], hasAnswered) {
		next.peers[lane] = last.peers[lane]
	}
	return next
}

// evaluatePings finds an outage if the process has stalled, if nothing has come from the peers of the latest round, or
// if every ping of the previous round has timed out.
func (w *Watcher) evaluatePings(now time.Time, hasStalled bool) {
	test, links := &w.link, w.config.Links
	var isAnswered [laneCount]bool
	for lane, id := range test.previous.peers {
		isAnswered[lane] = links.IsPingAnswered(id, test.previous.sentAt)
	}
	isHeard := slices.ContainsFunc(test.latest.peers[:], func(id chain.ValidatorID) bool {
		return !links.GetLastHeard(id).Before(test.latest.sentAt)
	})
	isOutage := hasStalled || !isHeard || isAnswered == [laneCount]bool{}
	if isOutage {
		test.recordOutage(now)
	} else {
		if test.isInOutage {
			w.repeatRequests(now)
		}
		test.hasConnected, test.isInOutage = true, false
	}
	for lane := range laneCount {
		open := &test.openSamples[lane]
		if test.previous.startsSample(lane) {
			test.recordSample(*open)
			*open = sample{}
		}
		if !isOutage {
			open.sentCount++
		}
		if !isOutage && isAnswered[lane] {
			open.answerCount++
		}
	}
	if condition := test.getCondition(now); condition != test.condition {
		test.condition = condition
		w.config.OnChange()
	}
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

func (t *linkTest) getCondition(now time.Time) Condition {
	switch {
	case t.isInOutage && t.outageEnd.Sub(t.outageStart) >= sustainedOutage:
		return Delayed
	case t.isLossy:
		return Lossy
	case now.Before(t.heldUntil):
		return Intermittent
	}
	return Healthy
}

// recordOutage extends the outage to now, or starts one. After a repeated outage the validator stays excluded until the
// next one is overdue.
func (t *linkTest) recordOutage(now time.Time) {
	if !t.hasConnected {
		return
	}
	if gap := t.latest.sentAt.Sub(t.outageEnd); gap > 2*pingInterval {
		maxGap := min(max(outageGapFactor*t.outageEnd.Sub(t.outageStart), minOutageGap), maxOutageGap)
		if gap <= maxGap {
			t.heldUntil = now.Add(max(gap*3/2, minOutageGap))
		}
		t.outageStart = t.latest.sentAt
	} else if t.heldUntil.After(t.outageEnd) {
		t.heldUntil = t.heldUntil.Add(now.Sub(t.outageEnd))
	}
	t.outageEnd, t.isInOutage = now, true
}

func (t *linkTest) recordSample(finished sample) {
	if finished.sentCount == 0 {
		return
	}
	isLossy := &t.lossySamples[t.sampleCount%sampleWindow]
	t.sampleCount++
	if *isLossy {
		t.lossyCount--
	}
	*isLossy = finished.answerCount > 0 && finished.answerCount < finished.sentCount
	if *isLossy {
		t.lossyCount++
	}
	t.isLossy = t.lossyCount >= lossyThreshold || t.isLossy && t.lossyCount >= recoveryThreshold
}
