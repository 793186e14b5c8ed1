package mixkey_test

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestMixKeyChangeVoidsEarlierAnnouncements(t *testing.T) {
	const id = 3
	network := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters(""))
	announcement := network.Announce(t, id, network.GetValidator("revoked").Member.MixKey)
	network.Commit(t, chain.Actions{MixKeys: []chain.MixKeyAnnouncement{announcement}})
	member := network.Genesis.Members[id]
	member.MixKey = network.GetValidator("replacement").Member.MixKey
	network.Commit(t, chain.Actions{Change: network.Approve(t, chain.RosterChange{Upsert: []chain.Member{member}})})
	if network.Directory.CheckAnnouncement(network.Scheme, network.Genesis.ID(), announcement) == nil {
		t.Error("an announcement from before the mix key change is accepted again")
	}
	network.Commit(t, chain.Actions{MixKeys: []chain.MixKeyAnnouncement{network.Announce(t, id, member.MixKey)}})
}
