// Package peerwatch is a validator's failure detector and network clock.
//
// In the middle of every slot, when the links are idle, each validator sends every other one a heartbeat. It
// then probes the peers that it has not heard, and suspects those that stay silent or are not ready.
// The same messages measure the offsets between clocks. Both results affect only speed and routing.
package peerwatch

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	maxRoundTrip = time.Second
	// offsetDeadband keeps measurement noise from moving the slot boundary.
	offsetDeadband = 4 * time.Millisecond
	// minAnswerInterval bounds the answers that one peer can request.
	minAnswerInterval = 200 * time.Millisecond
	// minStageDuration keeps short block intervals from suspecting a peer within one round trip.
	minStageDuration = 250 * time.Millisecond
)

// Config holds the dependencies of a Watcher. The callbacks must not block or call the Watcher.
type Config struct {
	Genesis *chain.Genesis
	Clock   *Clock
	VoteKey chain.VoteKey
	Send    func(to chain.ValidatorID, reliable bool, message []byte)
	IsReady func() bool
	// OnChange is called after the suspects or the clock's offset change.
	OnChange func()
	// OnEvaluate, if not nil, gets the suspects once per slot, on a goroutine of its own.
	OnEvaluate func(suspects chain.Bitmap)
}

type stage uint8

const (
	stageHeartbeat stage = iota
	stageProbe
	stageEvaluate
)

type peer struct {
	linkKey    chain.Key
	heardAt    time.Time // local
	answeredAt time.Time // local
	sentAt     int64     // of its last heartbeat
	ready      bool
	isSilent   bool // in the last evaluated cycle and since
	offset     time.Duration
	hasOffset  bool
}

// Watcher tracks the peers of one validator. It is safe for concurrent use.
type Watcher struct {
	config Config
	timer  *gridtimer.Timer

	mutex      sync.Mutex
	roster     *chain.Roster
	self       chain.ValidatorID
	peers      []peer
	suspects   chain.Bitmap
	stage      stage
	stageAt    time.Time // local
	cycleStart time.Time // local; a peer heard since then is alive
}

// New returns a Watcher. Call SetRoster, then Run.
func New(config Config) *Watcher {
	return &Watcher{config: config, timer: gridtimer.New(), stage: stageProbe, cycleStart: time.Now()}
}

// Run sends heartbeats until Stop is called.
func (w *Watcher) Run() {
	w.timer.Schedule(time.Now(), time.Now())
	w.timer.Run(w.advance)
}

// Stop makes Run return.
func (w *Watcher) Stop() { w.timer.Stop() }

// SetRoster replaces the set of peers.
func (w *Watcher) SetRoster(roster *chain.Roster) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	peers := make([]peer, len(roster.Members))
	copy(peers, w.peers)
	for id, member := range roster.Members {
		if peers[id].linkKey != member.LinkKey {
			peers[id] = peer{linkKey: member.LinkKey}
		}
	}
	w.roster, w.peers = roster, peers
	w.self, _ = roster.FindVoteKey(w.config.VoteKey)
}

// GetSuspects returns the members that are silent or not ready.
func (w *Watcher) GetSuspects() chain.Bitmap {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.suspects
}

// GetReachable returns the other members that answer heartbeats, whether or not they are ready.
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
	for id := range w.listPeers().All() {
		w.sendHeartbeat(time.Now(), id, false, false)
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
	sender.heardAt, sender.sentAt, sender.ready = now, received.sentAt, received.ready
	sender.isSilent = false
	if offset, ok := received.measureOffset(w.config.Clock.ToSteady(now).UnixNano()); ok {
		sender.offset, sender.hasOffset = offset, true
		if !w.config.Clock.IsSynchronized() {
			w.updateOffset()
		}
	}
	if received.request && now.Sub(sender.answeredAt) >= minAnswerInterval {
		sender.answeredAt = now
		w.sendHeartbeat(now, from, false, true)
	}
	if received.ready && w.suspects.Has(from) {
		w.suspects.Clear(from)
		w.config.OnChange()
	}
	return nil
}

func (w *Watcher) sendHeartbeat(now time.Time, to chain.ValidatorID, request, reliable bool) {
	recipient := &w.peers[to]
	message := heartbeat{ready: w.config.IsReady(), request: request, sentAt: w.config.Clock.ToSteady(now).UnixNano()}
	if !recipient.heardAt.IsZero() {
		message.echo, message.held = recipient.sentAt, now.Sub(recipient.heardAt)
	}
	w.config.Send(to, reliable, message.encode())
}

// advance runs the stage that is due. Each stage is timed from the previous one, so a paused process
// gives its peers the full time to answer.
func (w *Watcher) advance(now time.Time) time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	interval := w.config.Genesis.Parameters.BlockInterval
	if now.Before(w.stageAt) {
		return w.stageAt
	}
	switch w.stage {
	case stageHeartbeat:
		w.cycleStart = now.Add(-interval / 20)
		for id := range w.listPeers().All() {
			w.sendHeartbeat(now, id, false, false)
		}
		w.stage, w.stageAt = stageProbe, now.Add(max(interval*7/100, minStageDuration))
	case stageProbe:
		for id := range w.listPeers().All() {
			if state := &w.peers[id]; state.heardAt.Before(w.cycleStart) || !state.ready || !state.hasOffset {
				w.sendHeartbeat(now, id, true, true)
			}
		}
		w.stage, w.stageAt = stageEvaluate, now.Add(max(interval*13/100, minStageDuration))
	case stageEvaluate:
		w.updateSuspects()
		w.updateOffset()
		if w.config.OnEvaluate != nil && w.config.Clock.IsSynchronized() {
			go w.config.OnEvaluate(w.suspects)
		}
		w.stage, w.stageAt = stageHeartbeat, w.findNextHeartbeat(now)
		if !w.config.Clock.IsSynchronized() {
			w.stage, w.stageAt = stageProbe, now
		}
	}
	return w.stageAt
}

// findNextHeartbeat returns the next time that lies in the middle of a slot. The replies have passed by then, and a
// certificate of the suspects still reaches the phones before they route their next packets.
func (w *Watcher) findNextHeartbeat(now time.Time) time.Time {
	interval := w.config.Genesis.Parameters.BlockInterval
	phase := (w.config.Clock.ToNetwork(now).Sub(w.config.Genesis.Time) + interval/2) % interval
	return now.Add(interval - (phase+interval)%interval)
}

func (w *Watcher) listPeers() chain.Bitmap {
	peers := w.roster.Occupied()
	if w.roster.Has(w.self) {
		peers.Clear(w.self)
	}
	return peers
}

func (w *Watcher) updateSuspects() {
	var suspects chain.Bitmap
	for id := range w.listPeers().All() {
		state := &w.peers[id]
		if state.isSilent = state.heardAt.Before(w.cycleStart); state.isSilent || !state.ready {
			suspects.Set(id)
		}
	}
	if suspects != w.suspects {
		w.suspects = suspects
		w.config.OnChange()
	}
}

// updateOffset sets the clock to the stake-weighted median, once members with more than half of the stake are measured.
func (w *Watcher) updateOffset() {
	var measured chain.Bitmap
	for id := range w.roster.Occupied().All() {
		if id == w.self || w.peers[id].hasOffset {
			measured.Set(id)
		}
	}
	measuredStake := w.roster.SumStake(measured)
	if 2*measuredStake <= w.roster.TotalStake() {
		return
	}
	byOffset := slices.SortedFunc(measured.All(), func(a, b chain.ValidatorID) int {
		return cmp.Compare(w.peers[a].offset, w.peers[b].offset)
	})
	findOffset := func(order iter.Seq2[int, chain.ValidatorID], isEnough func(stake uint64) bool) (offset time.Duration) {
		var stake uint64
		for _, id := range order {
			if offset, stake = w.peers[id].offset, stake+w.roster.Members[id].Stake; isEnough(stake) {
				break
			}
		}
		return offset
	}
	median := findOffset(slices.All(byOffset), func(stake uint64) bool { return 2*stake >= measuredStake })
	// While at most two-thirds of the stake is measured, the median may be a faulty validator's. So the
	// offset goes only as far from the local clock as a third of all stake supports.
	lowest, highest := findOffset(slices.All(byOffset), w.roster.IncludesHonest), findOffset(slices.Backward(byOffset), w.roster.IncludesHonest)
	offset := min(max(median, min(lowest, 0)), max(highest, 0))
	if clock := w.config.Clock; !clock.IsSynchronized() || (offset-clock.GetOffset()).Abs() > offsetDeadband {
		clock.SetOffset(offset)
		w.config.OnChange()
	}
}
