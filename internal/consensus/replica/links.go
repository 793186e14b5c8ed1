package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// A validator whose disk is old or empty may share no link with the current members. Its transport therefore looks for
// transitions outside the links. With proof of a later roster the validator abstains, and catches up from that roster.

// AddTransition stores transition, from any source, if it is certified and leaves the epoch Links.MissingEpoch. A
// fatal error is returned by the next Advance.
func (r *Replica) AddTransition(now time.Time, transition chain.Transition) (isAdded bool) {
	r.setTime(now)
	if r.err != nil {
		return false
	}
	isAdded, err := r.sync.AddTransition(transition)
	r.recordError(err)
	r.updateLinks()
	r.clock.wakeAt(r.clock.now)
	return isAdded
}

// CompareTransition makes the next Advance return blocksync.ErrFork if transition is certified and contradicts a stored one.
func (r *Replica) CompareTransition(now time.Time, transition chain.Transition) {
	r.setTime(now)
	if r.recordError(r.sync.CompareTransition(transition)) {
		r.clock.wakeAt(r.clock.now)
	}
}

func (r *Replica) updateLinks() {
	links, err := r.sync.UpdateLinks()
	if r.recordError(err); links == r.guard.links {
		return
	}
	r.guard.links = links
	r.guard.setTip(r.store.tip)
	r.emit(peerStateReceived | linksChanged)
	if r.config.OnLinks != nil {
		r.config.OnLinks(links)
	}
}

// followLaterRoster decides the current height by its transition, and asks the successors for their heights and snapshots.
func (r *Replica) followLaterRoster() {
	r.updateLinks()
	if proof, found := r.sync.FindNextProof(); found && r.current.certificates.decision == nil {
		r.current.handleCertificate(r.store.self, (&tip{proof: proof}).getCertificate())
	}
	if successors := r.guard.links.Successors; successors.Count() > 0 && r.clock.isDue(r.nextSuccessorPoll) {
		r.nextSuccessorPoll = r.clock.now.Add(max(probeInterval, time.Duration(successors.Count())*probeSpacing))
		r.clock.wakeAt(r.nextSuccessorPoll)
		// This claims no block, since a successor's requests would be refused.
		for id := range successors.All() {
			r.outbox.sendUnreliably(id, PriorityVote, new(protocol.Status))
		}
	}
}
