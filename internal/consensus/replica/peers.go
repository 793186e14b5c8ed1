package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// muteDuration bounds the pairings that a peer can waste with invalid signatures.
	muteDuration = 30 * time.Second
	// rekeyDelay exceeds the time that the transport needs to apply a roster.
	rekeyDelay = 2 * time.Second
	// recentContact is how long a message overrides a suspicion.
	recentContact = 2 * time.Second
)

// peer holds what is known of one validator across heights. Its claims are not verified.
type peer struct {
	height   uint64 // of its last block
	snapshot protocol.SnapshotOffer

	lastHeard     time.Time
	mutedUntil    time.Time
	avoidedUntil  time.Time // as a download source
	nextReplyTime time.Time // of a Status
	nextProbeTime time.Time // of a ProbeReply
	serveBudget   rateLimiter
	// queuedRequestCount is the number of its requests in serverState.requests.
	queuedRequestCount int

	probeReply *protocol.ProbeReply
	// latestVote and latestLock prove the peer's latest vote and latest precommit for a block.
	latestVote, latestLock *protocol.Certificate
}

// peerTable holds the peers by ID and caches a summary of their claims.
type peerTable struct {
	peers   []*peer
	summary *peerSummary // nil after a claim or the roster has changed
}

type peerSummary struct {
	highestHeight uint64
	// honestHeight and snapshot are claimed by a third of stake, and so by an honest validator.
	honestHeight uint64
	snapshot     protocol.SnapshotOffer
}

func (t *peerTable) get(id chain.ValidatorID) *peer {
	for len(t.peers) <= int(id) {
		t.peers = append(t.peers, new(peer))
	}
	return t.peers[id]
}

func (t *peerTable) setHeight(id chain.ValidatorID, height uint64) {
	if p := t.get(id); p.height != height {
		p.height, t.summary = height, nil
	}
}

func (t *peerTable) setSnapshot(id chain.ValidatorID, offer protocol.SnapshotOffer) {
	if p := t.get(id); p.snapshot != offer {
		p.snapshot, t.summary = offer, nil
	}
}

// selectPeers returns the IDs whose peer satisfies predicate.
func (t *peerTable) selectPeers(predicate func(*peer) bool) (selected chain.Bitmap) {
	for id, p := range t.peers {
		if predicate(p) {
			selected.Set(chain.ValidatorID(id))
		}
	}
	return selected
}

// replaceRoster forgets the peers whose ID now belongs to another key. It mutes such an ID briefly, because
// messages of its previous owner may still be queued and would count with the new owner's stake.
func (t *peerTable) replaceRoster(now time.Time, before, after *chain.Roster) {
	for id := range before.Occupied().All() {
		if !after.Has(id) || after.Members[id].VoteKey != before.Members[id].VoteKey {
			*t.get(id) = peer{mutedUntil: now.Add(rekeyDelay)}
		}
	}
	t.summary = nil
}

func (t *peerTable) getSummary(roster *chain.Roster) *peerSummary {
	if t.summary != nil {
		return t.summary
	}
	t.summary = new(peerSummary)
	for _, p := range t.peers {
		t.summary.highestHeight = max(t.summary.highestHeight, p.height)
	}
	members := slices.Collect(roster.Occupied().All())
	slices.SortFunc(members, func(a, b chain.ValidatorID) int { return cmp.Compare(t.get(b).height, t.get(a).height) })
	var stake uint64
	offerStakes := make(map[protocol.SnapshotOffer]uint64)
	for _, id := range members {
		p := t.get(id)
		if stake += roster.Members[id].Stake; roster.IncludesHonest(stake) {
			t.summary.honestHeight = max(t.summary.honestHeight, p.height)
		}
		offerStakes[p.snapshot] += roster.Members[id].Stake
		if p.snapshot.Height > t.summary.snapshot.Height && roster.IncludesHonest(offerStakes[p.snapshot]) {
			t.summary.snapshot = p.snapshot
		}
	}
	return t.summary
}

// mutePeer handles a message that no honest validator sends.
func (r *Replica) mutePeer(id chain.ValidatorID, reason string) {
	r.countDrop(reason)
	if id != r.self {
		r.peers.get(id).mutedUntil = r.now.Add(muteDuration)
	}
}

func (r *Replica) isSuspected(id chain.ValidatorID) bool {
	return id != r.self && r.suspects != nil && r.suspects.Has(id) && r.now.Sub(r.peers.get(id).lastHeard) > recentContact
}

// removeSuspects returns the members of set that are not suspected.
func (r *Replica) removeSuspects(set chain.Bitmap) chain.Bitmap {
	if r.suspects != nil {
		for id := range r.suspects.Intersect(set).All() {
			if r.isSuspected(id) {
				set.Clear(id)
			}
		}
	}
	return set
}

// drawPeer returns a uniformly random member of candidates other than self.
func (r *Replica) drawPeer(candidates chain.Bitmap) (id chain.ValidatorID, found bool) {
	ids := slices.DeleteFunc(slices.Collect(candidates.All()), func(id chain.ValidatorID) bool { return id == r.self })
	if len(ids) == 0 {
		return 0, false
	}
	return ids[r.random.IntN(len(ids))], true
}

// rateLimiter admits a fixed rate with a burst of one second. The zero value is ready for use.
type rateLimiter struct{ drainedAt time.Time }

func (l *rateLimiter) getNextAdmission() time.Time { return l.drainedAt.Add(-time.Second) }

func (l *rateLimiter) addCost(now time.Time, cost, costPerSecond int64) {
	l.drainedAt = findLatest(l.drainedAt, now).Add(time.Duration(cost * int64(time.Second) / costPerSecond))
}
