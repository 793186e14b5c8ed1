package client

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

const (
	slotLength     = phonenet.SlotLength
	lossless       = phonenet.Lossless
	lossless2G     = phonenet.Lossless2G
	accountCount   = phonenet.AccountCount
	openingBalance = phonenet.OpeningBalance
)

var (
	usePoisson     = phonenet.UsePoisson
	useShortDelays = phonenet.UseShortDelays
	disableLoops   = phonenet.DisableLoops
)

// testNetwork is a simulated network and the root of trust of its phones.
type testNetwork struct {
	*phonenet.Network
	t       *testing.T
	network *Network
}

// newCachedNetwork is NewNetwork with the chaintest.CachedScheme of simulated.
func newCachedNetwork(simulated *phonenet.Network) *Network {
	genesis, err := chain.DecodeGenesis(simulated.GenesisFile)
	simulated.Require(err)
	return newNetwork(genesis, simulated.Chain.CachedScheme)
}

// runOldNetwork calls test with a network of format 4.
func runOldNetwork(t *testing.T, test func(n *testNetwork)) {
	t.Helper()
	phonenet.RunInFormat4(t, useShortDelays, func(t *testing.T, n *phonenet.Network) {
		test(&testNetwork{n, t, newCachedNetwork(n)})
	})
}

// runNetwork calls test with a network of entryCount entries, one middle and one exit.
func runNetwork(t *testing.T, entryCount int, adjust func(*chain.Parameters), test func(n *testNetwork)) {
	t.Helper()
	phonenet.Run(t, entryCount, adjust, func(t *testing.T, n *phonenet.Network) {
		test(&testNetwork{n, t, newCachedNetwork(n)})
	})
}

const (
	// With smallAccountCount accounts, one answer holds an account's proof, its view key and its balance.
	smallAccountCount = 15
	// With largeAccountCount accounts, every proof in the account tree has two parts.
	largeAccountCount = 5000
)

// runWithAccounts calls test with a network of three validators and accountCount accounts.
func runWithAccounts(t *testing.T, accountCount int, test func(n *testNetwork)) {
	t.Helper()
	t.Parallel()
	phonenet.RunSeriallyWithAccounts(t, accountCount, useShortDelays, func(t *testing.T, n *phonenet.Network) {
		test(&testNetwork{n, t, newCachedNetwork(n)})
	})
}

// runWithEachAccountCount calls test with smallAccountCount and with largeAccountCount accounts.
func runWithEachAccountCount(t *testing.T, test func(n *testNetwork)) {
	t.Parallel()
	for _, count := range []int{smallAccountCount, largeAccountCount} {
		t.Run(fmt.Sprint(count, " accounts"), func(t *testing.T) { runWithAccounts(t, count, test) })
	}
}

// selectByAccountCount returns small in a network of smallAccountCount accounts, and otherwise large.
func selectByAccountCount[T any](n *testNetwork, small, large T) T {
	var count uint32
	n.Update(func() { count = n.State.GetSummary().AccountCount })
	if count == smallAccountCount {
		return small
	}
	return large
}
