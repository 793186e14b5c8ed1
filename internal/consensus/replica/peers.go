package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// ignoreDuration bounds the pairings that a peer can waste with invalid signatures.
	ignoreDuration = 30 * time.Second
	// rekeyDelay covers the messages that the replica has buffered. HandleLinkMessage covers those of the transport.
	rekeyDelay = 2 * time.Second
	// recentContact is how long a message overrides a suspicion.
	recentContact = 2 * time.Second
	// replyInterval limits the replies of each kind to one peer.
	replyInterval = 500 * time.Millisecond
	// broadcastRosterSize is the number of members up to which the intervals between broadcasts are constant.
	broadcastRosterSize = 240
)

// peer holds what is known of one validator across heights.
type peer struct {
	lastHeard    time.Time
	ignoredUntil time.Time
	// previousKey owned the ID before the last roster change, and may have sent what arrives before ignoredUntil.
	previousKey   chain.VoteKey
	nextReplyTime time.Time // of a Status
	nextProbeTime time.Time // of a ProbeReply
	// isVoting is the peer's latest claim that it may sign.
	isVoting bool
	// resumed is from its latest Status.
	resumed protocol.ResumedChain
	// processNonce is the nonce of its latest Probe, which identifies its process.
	processNonce uint64
}

// peerTable holds the members, and which of them are reachable and well-behaved.
type peerTable struct {
	sink     *eventSink
	counters counters
	clock    *clock

	roster *chain.Roster
	self   chain.ValidatorID
	// exits holds the validators that hand off whether or not they hold transactions.
	exits     chain.Bitmap
	byID      chain.ValidatorTable[peer]
	suspects  *chain.Bitmap // nil before SetSuspects
	degraded  chain.Bitmap
	distant   chain.Bitmap  // see SetDistant
	standby   chain.Bitmap  // see SetStandby
	lossyHops *chain.Bitmap // nil before SetLossyHops
}

// setRoster forgets and returns the peers whose ID belongs to another key in next. If isRunning, it ignores such an ID
// briefly, because messages of its previous owner may still be queued and would count with the new owner's stake.
func (t *peerTable) setRoster(next *chain.Roster, self chain.ValidatorID, isRunning bool) (replaced chain.Bitmap) {
	previous := t.roster
	t.roster, t.self, t.exits = next, self, next.GetLayerSet(chain.LayerExit)
	if !isRunning || previous.Hash() == next.Hash() {
		return replaced
	}
	for id := range previous.Occupied().All() {
		if !next.Has(id) || next.Members[id].VoteKey != previous.Members[id].VoteKey {
			*t.byID.Get(id) = peer{ignoredUntil: t.clock.now.Add(rekeyDelay), previousKey: previous.Members[id].VoteKey}
			replaced.Set(id)
		}
	}
	return replaced
}

// ignore handles a message that no honest validator sends.
func (t *peerTable) ignore(id chain.ValidatorID, reason string) {
	if t.counters.countDrop(reason); id != t.self {
		t.byID.Get(id).ignoredUntil = t.clock.now.Add(ignoreDuration)
	}
}

func (t *peerTable) isIgnored(id chain.ValidatorID) bool {
	return t.clock.now.Before(t.byID.Get(id).ignoredUntil)
}

func (t *peerTable) getPreviousKey(id chain.ValidatorID) chain.VoteKey {
	return t.byID.Get(id).previousKey
}

func (t *peerTable) setProcessNonce(id chain.ValidatorID, nonce uint64) {
	t.byID.Get(id).processNonce = nonce
}

func (t *peerTable) getProcessNonce(id chain.ValidatorID) uint64 {
	return t.byID.Get(id).processNonce
}

// admitProbe and admitStatus report whether id may get a reply now, and then postpone the next one.
func (t *peerTable) admitProbe(id chain.ValidatorID) bool {
	return t.admitReply(&t.byID.Get(id).nextProbeTime)
}
func (t *peerTable) admitStatus(id chain.ValidatorID) bool {
	return t.admitReply(&t.byID.Get(id).nextReplyTime)
}

func (t *peerTable) admitReply(nextTime *time.Time) bool {
	isAdmitted := !t.clock.now.Before(*nextTime)
	if isAdmitted {
		*nextTime = t.clock.now.Add(replyInterval)
	}
	return isAdmitted
}

// scaleInterval lengthens the time before a broadcast in proportion to the roster, so that the rate of messages does
// not grow with it.
func (t *peerTable) scaleInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(max(len(t.roster.Members), broadcastRosterSize)) / broadcastRosterSize
}

func (t *peerTable) listVoters() chain.Bitmap {
	return t.byID.SelectIDs(func(p *peer) bool { return p.isVoting })
}

func (t *peerTable) setVoting(id chain.ValidatorID, isVoting bool) {
	t.byID.Get(id).isVoting = isVoting
}

func (t *peerTable) setSuspects(suspects chain.Bitmap) {
	t.suspects = &suspects
	t.sink.emit(suspectsChanged)
	t.clock.wakeAt(t.clock.now)
}

func (t *peerTable) recordContact(id chain.ValidatorID) {
	if t.isSuspected(id) {
		t.sink.emit(suspectsChanged)
	}
	t.byID.Get(id).lastHeard = t.clock.now
}

func (t *peerTable) hasBeenSilent(id chain.ValidatorID, duration time.Duration) bool {
	return t.clock.now.After(t.byID.Get(id).lastHeard.Add(duration))
}

// isSuspected requests a call when a message stops overriding the suspicion.
func (t *peerTable) isSuspected(id chain.ValidatorID) bool {
	return id != t.self && t.suspects != nil && t.suspects.Has(id) && t.clock.hasReached(t.byID.Get(id).lastHeard.Add(recentContact))
}

// removeSuspects returns the members of set that are not suspected.
func (t *peerTable) removeSuspects(set chain.Bitmap) chain.Bitmap {
	if t.suspects != nil {
		for id := range t.suspects.Intersect(set).All() {
			if t.isSuspected(id) {
				set.Clear(id)
			}
		}
	}
	return set
}

// SetDegraded sets the validators that run but deliver badly. They are reported as suspects are, and the proposer
// neither awaits them nor makes them relays. They still get every shard, so that they can vote and recover.
func (r *Replica) SetDegraded(now time.Time, degraded chain.Bitmap) {
	r.setTime(now)
	r.peers.degraded = degraded
	r.emit(suspectsChanged)
	r.clock.wakeAt(now)
}

// SetDistant sets the degraded validators that are only reported. One that is distant from few others stays live, so the
// proposer must await it.
func (r *Replica) SetDistant(distant chain.Bitmap) { r.peers.distant = distant }

// SetStandby sets chain.Availability.Standby, for the checks of a roster change.
func (r *Replica) SetStandby(standby chain.Bitmap) { r.peers.standby = standby }

// selectDelivering returns the members of set that are not suspected, and are healthy or only distant.
func (t *peerTable) selectDelivering(set chain.Bitmap) chain.Bitmap {
	return t.removeSuspects(set).Subtract(t.degraded.Subtract(t.distant))
}

// HandleLinkMessage is HandleMessage for a transport that has authenticated the sender as the holder of linkKey. The
// transport and its queues can lag behind the roster for any time, and the guard would take a removed validator's
// horizon for that of its successor. So only a witness, which proves itself, is used unless member from has linkKey.
func (r *Replica) HandleLinkMessage(now time.Time, from chain.ValidatorID, linkKey chain.Key, message []byte) error {
	if r.err != nil || r.guard.links.HasLinkKey(from, linkKey) {
		return r.HandleMessage(now, from, message)
	}
	r.setTime(now)
	r.countDrop("removed sender")
	r.guard.extractWitness(from, message)
	return r.scheduler.runTasks(false)
}
