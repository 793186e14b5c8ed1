package mixkey_test

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
)

// A validator's descriptor holds its first mix key, which it erases.
func TestKnownIssueReadmittedMemberHasNoMixKey(t *testing.T) {
	const id, epochBlocks = 3, 10
	parameters := chain.GetDefaultParameters("")
	parameters.MixKeyEpochBlocks = epochBlocks
	network := chaintest.NewNetwork(t, 4, parameters)
	member := network.Genesis.Members[id]
	ring := mixkey.NewRing(network.GetValidator(member.Name).MixSeed, func(mixkey.Seed) error { return nil })
	hasKeys := func() bool {
		keys, err := ring.Update(network.Directory, id, network.Proof.Header.Height%epochBlocks)
		if err != nil {
			t.Fatal(err)
		}
		return len(keys) > 0
	}
	commitBlocks := func(count int) {
		for range count {
			hasKeys()
			var actions chain.Actions
			if key, found := ring.GetPublicKey(network.Directory.Pending.Epoch); found && !network.Directory.Announced.Has(id) {
				actions.MixKeys = append(actions.MixKeys, network.Announce(t, id, key))
			}
			network.Commit(t, actions)
		}
	}
	if commitBlocks(3 * epochBlocks); !hasKeys() {
		t.Fatal("the member has no mix key before its removal")
	}
	for _, change := range []chain.RosterChange{{Remove: []string{member.Name}}, {Epoch: 1, Upsert: []chain.Member{member}}} {
		network.Commit(t, chain.Actions{Change: network.Approve(t, change)})
	}
	var violation error
	if commitBlocks(3); !hasKeys() {
		violation = errors.New("the member has no mix key three blocks after its readmission")
	}
	knownissue.ExpectFailure(t, violation)
}
