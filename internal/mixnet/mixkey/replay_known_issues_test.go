package mixkey_test

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// An announcement's signature does not cover the mix key of the member's descriptor.
func TestKnownIssueAnnouncementIsReplayedAfterAMixKeyChange(t *testing.T) {
	const id = 3
	network := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters(""))
	announcement := network.Announce(t, id, network.GetValidator("revoked").Member.MixKey)
	network.Commit(t, chain.Actions{MixKeys: []chain.MixKeyAnnouncement{announcement}})
	member := network.Genesis.Members[id]
	member.MixKey = network.GetValidator("replacement").Member.MixKey
	network.Commit(t, chain.Actions{Change: network.Approve(t, chain.RosterChange{Upsert: []chain.Member{member}})})
	var violation error
	if network.Directory.CheckAnnouncement(network.Scheme, network.Genesis.ID(), announcement) == nil {
		violation = errors.New("an announcement from before the mix key change is accepted again")
	}
	knownissue.ExpectFailure(t, violation)
}
