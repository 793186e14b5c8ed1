// Package peerwatch is a validator's failure detector and network clock. Its Verdict is the only source of suspects.
//
//	watcher.go     one heartbeat per slot to every peer: does it answer in time, and does it receive? ─┐
//	distance.go    is it much further from the others than most of the stake?                         ─┤
//	progress.go    does it save blocks as early as most of the stake?                                 ─┤
//	localcause.go  do this validator's own disk, CPU or downlink explain a late block?                ─┤
//	sweep.go       after lost pings: which peers have just failed?                                    ─┤
//	linktest.go    pings: does this validator's own link lose, delay or stall?                        ─┴─ verdict.go
//
// What a peer says of itself can exclude it, and never outweighs a failed measurement. The heartbeats also measure the
// offsets between clocks (offset.go). All results affect only speed and routing. See journal/liveness.md.
package peerwatch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// MaxRoundTrip is the longest round trip of a member that is not suspected. A more distant exit's hand-off would miss
	// the builders' grace period.
	MaxRoundTrip = 800 * time.Millisecond
	// maxAwaitedRoundTrip is the longest round trip of a live suspect that batches and proposers still wait for. It is
	// that of two members which are each within MaxRoundTrip of the others.
	maxAwaitedRoundTrip = 2 * MaxRoundTrip
	// One peer can request an answer every minAnswerInterval, but after answerBurst only answersPerSlot.
	minAnswerInterval           = 200 * time.Millisecond
	answerBurst, answersPerSlot = 4, 10
	// maxChangesPerCycle bounds the reports that one peer can make this validator sign by changing what it says.
	maxChangesPerCycle = 4
	// The heartbeats leave at heartbeatPercent of the slot. The replies have passed by then, and a certificate of the
	// suspects still reaches a 2G phone before it routes its next packet. The other two values are durations.
	heartbeatPercent, requestPercent, evaluationPercent = 55, 4, 11
	// minStageDuration keeps short block intervals from suspecting a peer within one round trip.
	minStageDuration = 250 * time.Millisecond
)

// Links is what a Watcher needs of the transport.
type Links interface {
	// Ping asks for an acknowledgement, ahead of all queued messages.
	Ping(to chain.ValidatorID)
	// IsPingAnswered reports whether the first ping at or after since was acknowledged.
	IsPingAnswered(id chain.ValidatorID, since time.Time) bool
	// GetLastHeard returns the time of the last datagram from id.
	GetLastHeard(id chain.ValidatorID) time.Time
	GetDatagramCounts(id chain.ValidatorID) DatagramCounts
	// GetInstance returns a value that changes when id restarts, or 0 if it is unknown.
	GetInstance(id chain.ValidatorID) uint64
}

// SavedBlock describes a validator's last block. SavedAt is a local time.
type SavedBlock struct {
	Height, Slot uint64
	SavedAt      time.Time
}

// Config holds the dependencies of a Watcher. The callbacks must not block or call the Watcher.
type Config struct {
	Genesis *chain.Genesis
	Clock   *Clock
	VoteKey chain.VoteKey
	Send    func(to chain.ValidatorID, reliable bool, message []byte)
	Links   Links
	IsReady func() bool
	// IsBlocked reports that one step of consensus, such as a write, has been running for seconds.
	IsBlocked func() bool
	// IsRestarting, if not nil, reports that an approval of a restart keeps the validator from its part in the blocks.
	IsRestarting func() bool
	// GetBusyTime returns the total duration of the steps of consensus, including the running one.
	GetBusyTime  func() time.Duration
	GetLastBlock func() SavedBlock
	// OnChange is called after the Verdict or the clock's offset changes.
	OnChange func()
	// OnEvaluate, if not nil, gets the Verdict once per slot, on a goroutine of its own.
	OnEvaluate func(verdict *Verdict)
	// OnSweep, if not nil, gets it likewise when a sweep has found silent peers.
	OnSweep func(verdict *Verdict)
}

type stage uint8

const (
	stageHeartbeat stage = iota
	stageRequest
	stageEvaluate
)

// timestamp pairs heartbeat.sentAt with the local time of that reading, since the wall clock can step before the echo.
type timestamp struct {
	sentAt int64
	local  time.Time
}

// peer holds local times unless noted.
type peer struct {
	endpoint endpoint
	// reachableFrom is when the peer can first be expected to answer. No cycle that began earlier is evaluated.
	reachableFrom time.Time

	heardAt       time.Time
	answeredAt    time.Time
	answerLimiter ratelimit.Limiter
	// ownTimestamps holds sentAt of the last heartbeats to the peer, which only a peer that receives them can echo.
	// They span maxSampleRoundTrip at the rate of a validator that has no network time yet.
	// echoedAt is when the latest one that it has echoed was sent.
	ownTimestamps    [16]timestamp
	echoedAt         time.Time
	hasSlowRoundTrip bool
	distanceState
	// isAwaited means that the last echo was within maxAwaitedRoundTrip.
	isAwaited bool
	// isOffsetPrecise means that offset comes from a round trip within maxPreciseRoundTrip.
	isOffsetPrecise bool
	offset          time.Duration
	measuredAt      time.Time
	datagramCounts  DatagramCounts // at the last heartbeat stage

	// These are from its last heartbeat.
	instance         uint64
	sentAt           int64 // by its wall clock
	ready, isBlocked bool
	linkCondition    Condition
	height           uint64
	savedAt          time.Time
	localCauses

	isSwept bool
	// unheardSince is the start of a sweep that has found the peer silent, or zero.
	unheardSince time.Time

	// These hold from an evaluation until a heartbeat disproves them.
	isSilent, isDeaf, isDelayed bool
	changeCount                 int // of its condition, since the last evaluation
	history
}

// Watcher tracks the peers of one validator. It is safe for concurrent use.
type Watcher struct {
	config Config
	timer  *gridtimer.Timer

	mutex      sync.Mutex
	roster     *chain.Roster
	excluded   chain.Bitmap
	self       chain.ValidatorID
	peers      []peer
	conditions [chain.MaxValidators]Condition
	link       linkTest
	sweep      sweep
	requests   requestQueue
	distances  distances
	// These are from the last heartbeat stage.
	localCauses   localCauses
	totalBusyTime time.Duration

	stage   stage
	stageAt time.Time
	// A peer should have been heard since cycleStart, and have echoed a heartbeat since previousCycleStart.
	cycleStart, previousCycleStart time.Time
	lastMedian                     medianBlock
}

// New returns a Watcher. Call SetRoster, then Run.
func New(config Config) *Watcher {
	return &Watcher{config: config, timer: gridtimer.New(), stage: stageRequest, cycleStart: time.Now()}
}

// Run sends heartbeats and pings until Stop is called.
func (w *Watcher) Run() {
	w.timer.Schedule(time.Now(), time.Now())
	w.timer.Run(func(now time.Time) time.Time {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		deadline := gridtimer.Earliest(w.advanceLinkTest(now), w.advanceCycle(now))
		deadline = gridtimer.Earliest(deadline, w.advanceSweep(now))
		deadline = gridtimer.Earliest(deadline, w.advanceDistanceCheck(now))
		return gridtimer.Earliest(deadline, w.sendRequests(now))
	})
}

// Stop makes Run return.
func (w *Watcher) Stop() { w.timer.Stop() }

// GetReachable returns the other members that answer heartbeats, whatever their condition.
func (w *Watcher) GetReachable() (reachable chain.Bitmap) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id := range w.listPeers().All() {
		if state := &w.peers[id]; !state.isSilent && !state.heardAt.IsZero() {
			reachable.Set(id)
		}
	}
	return reachable
}

// AnnounceReadiness sends a heartbeat to every peer at once. Without it, validators that start together suspect
// each other until the next slot, and their first block removes every mix.
func (w *Watcher) AnnounceReadiness() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.broadcastHeartbeats(time.Now())
}

func (w *Watcher) broadcastHeartbeats(now time.Time) {
	for id := range w.listPeers().All() {
		w.sendHeartbeat(now, id, false, false)
	}
}

// HandleMessage processes a heartbeat from an authenticated peer.
func (w *Watcher) HandleMessage(from chain.ValidatorID, message []byte) error {
	received, err := wire.Decode(message, readHeartbeat)
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil || int(from) >= len(w.peers) {
		return err
	}
	sender := &w.peers[from]
	if instance := w.config.Links.GetInstance(from); instance != 0 && instance != sender.instance {
		sender.instance = instance
		sender.clearFailures()
	}
	sender.heardAt, sender.sentAt, sender.isSilent, sender.unheardSince = now, received.sentAt, false, time.Time{}
	sender.ready, sender.isBlocked, sender.linkCondition = received.ready, received.isBlocked, received.linkCondition
	sender.height, sender.savedAt = received.height, now.Add(-received.blockAge)
	sender.localCauses, sender.distance = received.localCauses, cmp.Or(received.distance, sender.distance)
	echoIndex := slices.IndexFunc(sender.ownTimestamps[:], func(own timestamp) bool { return own.sentAt == received.echo })
	if received.echo != 0 && echoIndex >= 0 {
		w.recordEcho(now, sender, received, sender.ownTimestamps[echoIndex].local)
	}
	shouldAnswer := received.request && now.Sub(sender.answeredAt) >= minAnswerInterval &&
		sender.answerLimiter.Allow(now, w.getInterval()/answersPerSlot, answerBurst)
	if shouldAnswer {
		sender.answeredAt = now
		w.sendHeartbeat(now, from, false, true)
	}
	if sender.changeCount < maxChangesPerCycle && w.updateCondition(now, from) {
		sender.changeCount++
		w.config.OnChange()
	}
	return nil
}

func (w *Watcher) recordEcho(now time.Time, sender *peer, received heartbeat, requestedAt time.Time) {
	clock := w.config.Clock
	sender.echoedAt = gridtimer.Latest(sender.echoedAt, requestedAt)
	sender.isDeaf = sender.isDeaf && !w.hasRecentEcho(sender)
	requestedNs, arrivedNs := clock.ToSteady(requestedAt).UnixNano(), clock.ToSteady(now).UnixNano()
	roundTrip := received.measureRoundTrip(requestedNs, arrivedNs)
	sender.recordRoundTrip(roundTrip)
	sender.hasSlowRoundTrip = roundTrip < 0 || roundTrip > MaxRoundTrip
	sender.isDelayed, sender.isAwaited = sender.isDelayed && sender.hasSlowRoundTrip, roundTrip >= 0 && roundTrip <= maxAwaitedRoundTrip
	w.recordOffset(now, sender, time.Duration(received.sentAt-arrivedNs)+roundTrip/2, roundTrip)
}

func (w *Watcher) hasRecentEcho(state *peer) bool {
	return !state.echoedAt.Before(w.previousCycleStart)
}

func (w *Watcher) sendHeartbeat(now time.Time, to chain.ValidatorID, request, reliable bool) {
	recipient := &w.peers[to]
	block := w.config.GetLastBlock()
	message := heartbeat{
		ready: w.config.IsReady(), isBlocked: w.config.IsBlocked(), request: request, linkCondition: w.link.condition,
		sentAt: w.config.Clock.ToSteady(now).Add(w.config.Clock.readWallOffset()).UnixNano(),
		height: block.Height, blockAge: max(now.Sub(block.SavedAt), 0), localCauses: w.localCauses, distance: w.distances.own,
	}
	if message.linkCondition == Healthy && w.config.IsRestarting != nil && w.config.IsRestarting() {
		message.linkCondition = Restarting
	}
	if !recipient.heardAt.IsZero() {
		message.echo, message.held = recipient.sentAt, now.Sub(recipient.heardAt)
	}
	copy(recipient.ownTimestamps[1:], recipient.ownTimestamps[:])
	recipient.ownTimestamps[0] = timestamp{message.sentAt, now}
	w.config.Send(to, reliable, message.encode())
}

// advanceCycle runs the stage that is due. Each stage is timed from the previous one, so a paused process
// gives its peers the full time to answer.
func (w *Watcher) advanceCycle(now time.Time) time.Time {
	if now.Before(w.stageAt) {
		return w.stageAt
	}
	interval := w.getInterval()
	switch w.stage {
	case stageHeartbeat:
		w.previousCycleStart, w.cycleStart = w.cycleStart, now.Add(-interval/20)
		w.measureLocalCauses()
		w.updateOwnDistance(now)
		w.broadcastHeartbeats(now)
		delay := max(interval*requestPercent/100, minStageDuration, time.Duration(len(w.peers))*heartbeatSpacing)
		w.stage, w.stageAt = stageRequest, now.Add(delay)
	case stageRequest:
		requestedAt := w.queueRequests(now)
		w.requests.nextCycleAt = now.Add(time.Duration(w.requests.pending.Count()) * requestSpacing)
		w.stage, w.stageAt = stageEvaluate, requestedAt.Add(max(interval*evaluationPercent/100, minStageDuration))
	case stageEvaluate:
		w.requests.isRepeated = false
		w.evaluateExchanges(now)
		w.evaluateProgress(now)
		w.evaluateDistances(now)
		w.updateConditions(now)
		w.updateOffset(now)
		w.config.OnChange() // The own condition is not among those of the peers.
		if !w.config.Clock.IsSynchronized() {
			w.stage, w.stageAt = stageRequest, gridtimer.Latest(now, w.requests.nextCycleAt)
			break
		}
		// Before the first heartbeat stage, peers that started at the same time may still be connecting.
		if w.config.OnEvaluate != nil && !w.previousCycleStart.IsZero() {
			go w.config.OnEvaluate(w.buildVerdict())
		}
		sinceHeartbeat := w.getSlotOffset(now.Add(-interval * heartbeatPercent / 100))
		w.stage, w.stageAt = stageHeartbeat, now.Add(interval-sinceHeartbeat)
	}
	return w.stageAt
}

func (w *Watcher) getInterval() time.Duration { return w.config.Genesis.Parameters.BlockInterval }

// getSlotOffset returns the time from the last slot boundary to a local time.
func (w *Watcher) getSlotOffset(local time.Time) time.Duration {
	interval := w.getInterval()
	return (w.config.Clock.ToNetwork(local).Sub(w.config.Genesis.Time)%interval + interval) % interval
}

func (w *Watcher) listPeers() chain.Bitmap {
	peers := w.roster.Occupied()
	if w.roster.Has(w.self) {
		peers.Clear(w.self)
	}
	return peers
}
