package mixkey_test

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
)

func TestRingFollowsRotationsAndErasesOldKeys(t *testing.T) {
	parameters := chain.GetDefaultParameters("")
	parameters.MixKeyEpochBlocks = 5
	network := chaintest.NewNetwork(t, 3, parameters)
	stored := network.GetValidator("v0").MixSeed
	save := func(seed mixkey.Seed) error { stored = seed; return nil }
	listPublicKeys := func(ring *mixkey.Ring, directory *chain.Directory) [][32]byte {
		keys, err := ring.Update(directory, 0, network.Proof.Header.Height%5)
		if err != nil {
			t.Fatal(err)
		}
		public := make([][32]byte, len(keys))
		for index, key := range keys {
			public[index] = key.Private
		}
		curve.X25519BaseBatch(public, public)
		return public
	}
	ring := mixkey.NewRing(stored, save)
	var activeKeys []chain.Key
	for height := range 24 {
		view := network.Directory.GetView()
		activeKeys = append(activeKeys, view.GetMixKey(0))
		keys := listPublicKeys(ring, network.Directory)
		if keys[0] != activeKeys[height] || !slices.Contains(keys, [32]byte(activeKeys[max(0, height-3)])) {
			t.Fatalf("height %d: the active key is not first, or the key of three blocks ago is missing", height)
		}
		var actions chain.Actions
		// The validator misses the announcement for epoch 3 and keeps its key through it.
		if key, found := ring.GetPublicKey(network.Directory.Pending.Epoch); found && height%5 == 1 && network.Directory.Pending.Epoch != 3 {
			actions.MixKeys = append(actions.MixKeys, network.Announce(t, 0, key))
		}
		network.Commit(t, actions)
	}
	if distinct := len(slices.Compact(activeKeys)); distinct != 3 || stored.Generation != 4 {
		t.Fatalf("%d keys were active and generation %d is stored, expected 3 and 4", distinct, stored.Generation)
	}
	if keys := listPublicKeys(mixkey.NewRing(stored, save), network.Genesis.Directory()); len(keys) > 0 {
		t.Fatal("the stored seed still yields the genesis key")
	}
}

func TestEpochsWithinTheGracePeriodKeepOnlyThePreviousKey(t *testing.T) {
	for epochBlocks := uint64(1); epochBlocks <= 3; epochBlocks++ {
		parameters := chain.GetDefaultParameters("")
		parameters.MixKeyEpochBlocks = epochBlocks
		network := chaintest.NewNetwork(t, 3, parameters)
		stored := network.GetValidator("v0").MixSeed
		ring := mixkey.NewRing(stored, func(seed mixkey.Seed) error { stored = seed; return nil })
		for height := range 8*epochBlocks + 1 {
			if _, err := ring.Update(network.Directory, 0, height%epochBlocks); err != nil {
				t.Fatal(err)
			}
			var actions chain.Actions
			if key, found := ring.GetPublicKey(network.Directory.Pending.Epoch); found && !network.Directory.Announced.Has(0) {
				actions.MixKeys = append(actions.MixKeys, network.Announce(t, 0, key))
			}
			network.Commit(t, actions)
		}
		if stored.Generation != 7 {
			t.Errorf("in epoch 8 of %d blocks, generation %d is stored, expected 7", epochBlocks, stored.Generation)
		}
	}
}

// listActiveKeysAfterAbandonedChain returns the key that a ring of generation 50 has for each of epochCount epochs from
// genesis, which is zero if it lacks the published one.
func listActiveKeysAfterAbandonedChain(t *testing.T, epochCount int) (activeKeys []chain.Key) {
	parameters := chain.GetDefaultParameters("")
	parameters.MixKeyEpochBlocks = 1
	network := chaintest.NewNetwork(t, 3, parameters)
	ring := mixkey.NewRing(mixkey.Seed{Generation: 50, Secret: chain.Key{1}}, func(mixkey.Seed) error { return nil })
	activeKeys = make([]chain.Key, epochCount)
	for epoch := range activeKeys {
		keys, err := ring.Update(network.Directory, 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		if len(keys) > 0 {
			activeKeys[epoch] = keys[0].Public
		}
		var actions chain.Actions
		if key, found := ring.GetPublicKey(network.Directory.Pending.Epoch); found {
			actions.MixKeys = append(actions.MixKeys, network.Announce(t, 0, key))
		}
		network.Commit(t, actions)
	}
	return activeKeys
}

func TestRingThatIsAheadOfTheChainAnnouncesANewKeyInEachEpoch(t *testing.T) {
	keys := listActiveKeysAfterAbandonedChain(t, 8)[chain.AnnouncementLead:]
	if slices.Contains(keys, chain.Key{}) || len(slices.Compact(slices.Clone(keys))) != len(keys) {
		t.Fatalf("the active keys are %v, expected a new one in each epoch", keys)
	}
}

func TestLimitRingThatIsAheadOfTheChainLacksItsPublishedKeys(t *testing.T) {
	if !slices.Contains(listActiveKeysAfterAbandonedChain(t, 3), chain.Key{}) {
		t.Error("the validator holds a mix key that it should have erased on the abandoned chain")
	}
}

// countBlocksWithoutActiveKey runs a ring of generation 50 from genesis, and counts the blocks after its fifth epoch in
// which it lacks its published key. If isReloaded, the ring is rebuilt from the stored seed once, as at a process start.
func countBlocksWithoutActiveKey(t *testing.T, isReloaded bool) (blockCount int) {
	const epochBlocks, reloadHeight = 5, 5*5 + 4
	parameters := chain.GetDefaultParameters("")
	parameters.MixKeyEpochBlocks = epochBlocks
	network := chaintest.NewNetwork(t, 3, parameters)
	stored := mixkey.Seed{Generation: 50, Secret: chain.Key{1}}
	save := func(seed mixkey.Seed) error { stored = seed; return nil }
	ring := mixkey.NewRing(stored, save)
	for height := range uint64(10 * epochBlocks) {
		if isReloaded && height == reloadHeight {
			ring = mixkey.NewRing(stored, save)
		}
		keys, err := ring.Update(network.Directory, 0, height%epochBlocks)
		if err != nil {
			t.Fatal(err)
		}
		if len(keys) == 0 && height >= reloadHeight {
			blockCount++
		}
		var actions chain.Actions
		if key, found := ring.GetPublicKey(network.Directory.Pending.Epoch); found && !network.Directory.Announced.Has(0) {
			actions.MixKeys = append(actions.MixKeys, network.Announce(t, 0, key))
		}
		network.Commit(t, actions)
	}
	return blockCount
}

// A new ring derives keys only up to the pending table's epoch, so it does not find the later ones that it has published.
func TestReloadedRingThatIsAheadOfTheChainHasItsPublishedKeys(t *testing.T) {
	if blockCount := countBlocksWithoutActiveKey(t, false); blockCount > 0 {
		t.Fatalf("without a reload the ring lacks its key in %d blocks, expected 0", blockCount)
	}
	if blockCount := countBlocksWithoutActiveKey(t, true); blockCount > 0 {
		t.Fatalf("after a reload the ring lacks its published key in %d blocks, expected 0", blockCount)
	}
}
