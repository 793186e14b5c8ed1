package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
)

// This file stands for the checks of package node, which need a disk or the network.

const (
	changeCheckInterval = 2 * time.Second
	// changeCheckLifetimeSlots and moveLifetime are those of package node.
	changeCheckLifetimeSlots, moveLifetime = 4, 30 * time.Second
)

// pendingMove is a move that every node has received.
type pendingMove struct {
	change chain.CertifiedChange
	expiry time.Duration
}

// checkChanges gives each replica the moves and the approved proposals that pass its checks.
func (sim *simulation) checkChanges() {
	sim.pendingMoves = slices.DeleteFunc(sim.pendingMoves, func(move pendingMove) bool { return move.expiry <= sim.now })
	for _, n := range sim.nodes {
		n.callReplica(func(now time.Time) error {
			changes := n.listCheckedChanges(now)
			n.replica.SetCheckedChanges(now, changes)
			if len(changes) > 0 && n.skipsChangeChecks() {
				return n.forgeReadiness(now, changes[0].Change.Change)
			}
			return nil
		})
	}
}

func (n *node) skipsChangeChecks() bool { return n.adversary != nil || n.isRecklessProposer }

func (n *node) listCheckedChanges(now time.Time) (changes []replica.CheckedChange) {
	sim, directory := n.simulation, n.commit.Directory
	addChange := func(change chain.CertifiedChange, next *chain.Roster, lifetime time.Duration) {
		if n.skipsChangeChecks() {
			next = directory.Roster
		}
		changes = append(changes, replica.CheckedChange{Change: change, Next: next, Presence: n.probeNewcomers(next), Expiry: now.Add(lifetime)})
	}
	for _, move := range sim.pendingMoves {
		if next, err := directory.Roster.Apply(move.change.Change, 0, 0); err == nil {
			addChange(move.change, next, move.expiry-sim.now)
		}
	}
	changeCount := sim.checker.blocks[min(n.getHeight(), sim.checker.getHeight())].changeCount
	for _, open := range directory.Governance.Proposals {
		change, next, err := directory.CheckProposal(open)
		// The scenario's fault budget covers only its planned rosters.
		if err != nil || changeCount == len(sim.scenario.changes) || !proposesChange(open, sim.scenario.changes[changeCount]) {
			continue
		}
		isDue := sim.healedAt != 0 || sim.now >= max(sim.changesHeldUntil, sim.scenario.changeTime)
		if n.skipsChangeChecks() || isDue && sim.permitsChange(change, next) {
			addChange(chain.CertifiedChange{Change: change}, next, changeCheckLifetimeSlots*sim.genesis.Parameters.BlockInterval)
		}
	}
	return changes
}

// permitsChange is the check of the history, which fails during a halt.
func (sim *simulation) permitsChange(change chain.RosterChange, next *chain.Roster) bool {
	if len(change.Remove) == 0 {
		return true
	} else if sim.now-sim.checker.lastBlockTime > 2*sim.genesis.Parameters.BlockInterval {
		return false
	}
	isRefused := sim.removesLastCopy(next)
	if isRefused {
		sim.countEvent("removals refused")
	}
	return !isRefused
}

// probeNewcomers returns what the members of next would answer to a lookup of n.
func (n *node) probeNewcomers(next *chain.Roster) (presence chain.Presence) {
	sim := n.simulation
	for _, peer := range sim.nodes {
		if id, isMember := next.FindVoteKey(peer.validator.member.VoteKey); isMember && peer.replica != nil && !sim.network.isBlocked(peer, n, nil) {
			if presence.Responders.Set(id); peer.isStale() {
				presence.Stale.Set(id)
			} else if peer.isCopy {
				presence.Copies.Set(id)
			}
		}
	}
	return presence
}

// forgeReadiness makes the replica of a faulty node propose change, whatever the others say.
func (n *node) forgeReadiness(now time.Time, change chain.RosterChange) error {
	position := protocol.Position{Height: n.getHeight() + 1}
	message := protocol.Encode(&protocol.Readiness{Position: position, Changes: []chain.Hash{protocol.HashChange(change)}})
	for id := range n.commit.Directory.Roster.Occupied().All() {
		if err := n.replica.HandleMessage(now, id, message); err != nil {
			return err
		}
	}
	return nil
}

// mayChangeWait reports whether the next planned change would stop blocks or payments if only the honest nodes ran. It
// is independent of chain.Directory.CheckContinuity.
func (sim *simulation) mayChangeWait() bool {
	roster, change := sim.checker.getRoster(), sim.scenario.changes[sim.checker.getLatestBlock().changeCount]
	change.Epoch = roster.Epoch
	next, err := roster.Apply(change, 0, 0)
	if err != nil || !sim.usesProposals() {
		return false
	}
	var runningStake, continuingStake, linkedStake uint64
	runningLayers := make(map[uint8]bool)
	for _, n := range sim.nodes {
		if id, isMember := next.FindVoteKey(n.validator.member.VoteKey); isMember && n.adversary == nil && !n.isStoppedForGood {
			member := next.Members[id]
			if runningLayers[member.Layer] = true; !n.isStale() && !n.isCopy {
				runningStake += member.Stake
			}
			if roster.Has(id) && roster.Members[id].VoteKey == member.VoteKey {
				if continuingStake += member.Stake; roster.Members[id].Address == member.Address {
					linkedStake += member.Stake
				}
			}
		}
	}
	total := next.TotalStake()
	return 3*runningStake <= 2*total || 3*continuingStake < total || 3*linkedStake < total && runningStake < total ||
		len(runningLayers) < chain.LayerCount
}

// explainPendingChange returns what an honest member knows of each open proposal.
func (sim *simulation) explainPendingChange() (text string) {
	for _, n := range sim.listHonestMembers() {
		if n.replica == nil || n.isRecklessProposer {
			continue
		}
		for _, open := range n.commit.Directory.Governance.Proposals {
			_, next, err := n.commit.Directory.CheckProposal(open)
			if err == nil {
				err = n.commit.Directory.CheckContinuity(next, chain.Availability{Voters: n.replica.GetStatus().Voters}, n.probeNewcomers(next))
			}
			text += fmt.Sprintf("; proposal %d has the problem %v", open.Number, err)
		}
		break
	}
	return text
}
