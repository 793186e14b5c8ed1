package replica

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// ignoreDuration bounds the pairings that a peer can waste with invalid signatures.
	ignoreDuration = 30 * time.Second
	// rekeyDelay exceeds the time that the transport needs to apply a roster.
	rekeyDelay = 2 * time.Second
	// recentContact is how long a message overrides a suspicion.
	recentContact = 2 * time.Second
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
}

// forgetReplacedPeers forgets the peers whose ID belongs to another key in next. It ignores such an ID briefly,
// because messages of its previous owner may still be queued and would count with the new owner's stake.
func (r *Replica) forgetReplacedPeers(next *chain.Roster) {
	previous := r.getRoster()
	for id := range previous.Occupied().All() {
		if !next.Has(id) || next.Members[id].VoteKey != previous.Members[id].VoteKey {
			*r.peers.Get(id) = peer{ignoredUntil: r.now.Add(rekeyDelay), previousKey: previous.Members[id].VoteKey}
			r.sync.ForgetPeer(id)
		}
	}
}

// ignorePeer handles a message that no honest validator sends.
func (r *Replica) ignorePeer(id chain.ValidatorID, reason string) {
	r.countDrop(reason)
	if id != r.self {
		r.peers.Get(id).ignoredUntil = r.now.Add(ignoreDuration)
	}
}

// isSuspected requests a call when a message stops overriding the suspicion.
func (r *Replica) isSuspected(id chain.ValidatorID) bool {
	return id != r.self && r.suspects != nil && r.suspects.Has(id) && r.hasReached(r.peers.Get(id).lastHeard.Add(recentContact))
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
