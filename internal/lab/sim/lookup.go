package sim

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const lookupInterval = 500 * time.Millisecond

// findLink returns the ID that the node's replica gives v.
func (n *node) findLink(v *validator) (id chain.ValidatorID, isLinked bool) {
	if id, isLinked = n.commit.Directory.Roster.FindVoteKey(v.member.VoteKey); isLinked {
		return id, true
	}
	for id := range n.links.Successors.All() {
		if n.links.HasLinkKey(id, v.member.LinkKey) {
			return id, true
		}
	}
	return 0, false
}

// isPolling reports whether the node sends lookup requests to peer.
func (n *node) isPolling(peer *node) bool {
	_, isLinked := n.findLink(peer.validator)
	_, isAccepted := peer.findLink(n.validator)
	return isLinked && (!isAccepted || n.replica.GetStatus().Abstaining)
}

// lookUpTransitions models package rosterlookup: a node gets the next transition of an honest peer if either polls the
// other. The faults that drop probes drop lookups too.
func (sim *simulation) lookUpTransitions() {
	probe := new(protocol.Probe)
	for _, n := range sim.nodes {
		for _, source := range sim.nodes {
			if n.replica == nil || source.replica == nil || source.links.MissingEpoch <= n.links.MissingEpoch ||
				source.adversary != nil || source.pausedUntil > sim.now || !n.isPolling(source) && !source.isPolling(n) ||
				sim.network.isBlocked(n, source, probe) || sim.network.isBlocked(source, n, probe) {
				continue
			}
			encoded, _ := source.replica.ReadTransition(n.links.MissingEpoch)
			transition, err := wire.Decode(encoded, chain.ReadTransition)
			n.callReplica(func(now time.Time) error {
				if err == nil && n.replica.AddTransition(now, transition) {
					sim.writeTrace("%s looks up the transition of epoch %d at %s", n.name, transition.Change.Epoch, source.name)
					sim.countEvent("transitions looked up")
				}
				return err
			})
		}
	}
}
