package sim

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// submitRosterChange offers the next planned change, approved by every member, to a random node.
func (w *world) submitRosterChange() {
	roster, target := w.checker.getRoster(), w.pickNode()
	if int(roster.Epoch) == len(w.scenario.changes) || w.healedAt == 0 && w.random.IntN(2) == 0 {
		return
	}
	change := &chain.CertifiedChange{Change: w.scenario.changes[roster.Epoch], Signers: roster.Occupied()}
	var signatures []chain.Signature
	for id := range change.Signers.All() {
		signatures = append(signatures, decodeSigner(roster.Members[id].VoteKey).Sign(change.Change.SignBytes(w.genesis.ID())))
	}
	change.Signature, _ = additiveScheme{}.Aggregate(signatures)
	target.submitActions(chain.Actions{Change: change})
}

// announceMixKey makes a random running member announce a key for the pending epoch.
func (w *world) announceMixKey() {
	target := w.pickNode()
	if target.replica == nil {
		return
	}
	directory := target.commit.Directory
	if id, isMember := directory.Roster.FindVoteKey(target.validator.member.VoteKey); isMember {
		announcement := chain.MixKeyAnnouncement{Validator: id, Epoch: directory.Pending.Epoch, Key: chain.Key{3, byte(target.index)}}
		announcement.Signature = target.validator.signer.Sign(announcement.SignBytes(w.genesis.ID()))
		target.submitActions(chain.Actions{MixKeys: []chain.MixKeyAnnouncement{announcement}})
	}
}

func (n *node) submitActions(actions chain.Actions) {
	n.callReplica(func(now time.Time) error {
		n.replica.SubmitActions(now, actions)
		return nil
	})
}
