package sim

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// submitRosterChange offers the next planned change, with the signatures of all members, to a random node. A removal
// is offered for two slots after a check of the history.
func (sim *simulation) submitRosterChange() {
	roster, target := sim.checker.getRoster(), sim.pickNode()
	changeCount := sim.checker.getLatestBlock().changeCount
	if changeCount == len(sim.scenario.changes) || sim.healedAt == 0 && !sim.isChangeDue(roster.Epoch) ||
		!sim.permitsChange(sim.scenario.changes[changeCount], sim.scenario.rosters[changeCount+1]) {
		return
	}
	isRemoval, offerDuration := len(sim.scenario.changes[changeCount].Remove) > 0, 2*sim.genesis.Parameters.BlockInterval
	change := &chain.CertifiedChange{Change: sim.scenario.changes[changeCount]}
	change.Change.Epoch = roster.Epoch // Each restart takes an epoch too.
	change.Signers = roster.Occupied()
	var signatures []chain.Signature
	for id := range change.Signers.All() {
		signatures = append(signatures, chaintest.DecodeSigner(roster.Members[id].VoteKey).Sign(change.Change.SignBytes(sim.genesis.ID())))
	}
	change.Signature, _ = chaintest.AdditiveScheme{}.Aggregate(signatures)
	target.submitActions(chain.Actions{Change: change})
	if isRemoval {
		sim.scheduleAfter(offerDuration, func() {
			target.callReplica(func(time.Time) error {
				target.replica.WithdrawChange(change)
				return nil
			})
		})
	}
}

// isChangeDue spreads the changes over the fault phase. Each quorum of a quorum-shift run makes at most one.
func (sim *simulation) isChangeDue(epoch uint32) bool {
	if sim.scenario.hasQuorumShifts {
		return sim.network.partition != nil && epoch == sim.checker.blocks[sim.shiftHeight].header.RosterEpoch
	}
	return sim.now >= sim.scenario.changeTime && sim.random.IntN(2) == 0
}

// announceMixKey makes a random running member announce a key for the pending epoch.
func (sim *simulation) announceMixKey() {
	target := sim.pickNode()
	if target.replica == nil {
		return
	}
	directory := target.commit.Directory
	if id, isMember := directory.Roster.FindVoteKey(target.validator.member.VoteKey); isMember {
		announcement := chain.MixKeyAnnouncement{Validator: id, Epoch: directory.Pending.Epoch, Key: chain.Key{3, byte(target.index)}}
		announcement.Signature = target.validator.signer.Sign(announcement.SignBytes(sim.genesis.ID(), directory.Roster))
		target.submitActions(chain.Actions{MixKeys: []chain.MixKeyAnnouncement{announcement}})
	}
}

func (n *node) submitActions(actions chain.Actions) {
	n.callReplica(func(now time.Time) error {
		n.replica.SubmitActions(now, actions)
		return nil
	})
}
