package peerwatch

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Invariant: silence counts only while both rosters connect the two validators. Faulty validators can delay the block
// that changes a roster, and a suspicion that is due to the delay would add an honest validator's stake to theirs.

// endpoint is what a validator must know of a member to exchange messages with it.
type endpoint struct {
	linkKey chain.Key
	address string
}

func getEndpoint(member *chain.Member) endpoint { return endpoint{member.LinkKey, member.Address} }

// SetRoster replaces the set of peers, and discards the measurements of every link with a changed endpoint.
func (w *Watcher) SetRoster(roster *chain.Roster) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isFirstRoster := w.roster == nil
	peers := make([]peer, len(roster.Members))
	copy(peers, w.peers)
	self, isMember := roster.FindVoteKey(w.config.VoteKey)
	w.roster, w.peers, w.self = roster, peers, self
	if isFirstRoster {
		for id := range peers {
			peers[id].endpoint = getEndpoint(&roster.Members[id])
		}
		return
	}
	reachableFrom := time.Now()
	hasOwnChange := isMember && peers[self].endpoint != getEndpoint(&roster.Members[self])
	if hasOwnChange { // A peer that saves the change over a slot later is two blocks behind.
		reachableFrom = reachableFrom.Add(w.getInterval())
	}
	for id := range peers {
		if current := getEndpoint(&roster.Members[id]); hasOwnChange || peers[id].endpoint != current {
			peers[id] = peer{endpoint: current, reachableFrom: reachableFrom}
			w.conditions[id] = Healthy
			w.requests.pending.Set(chain.ValidatorID(id))
		}
	}
	w.config.OnChange()
}
