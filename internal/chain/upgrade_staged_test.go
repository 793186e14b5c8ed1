package chain_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestUpgradeNeedsOverFourFifthsAndEndsWithARestart(t *testing.T) {
	network := newNetwork(t, 10)
	before := network.Directory.Roster
	upgrade := chain.Upgrade{Version: "9.0.0", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{{1}, {2}}}
	requireError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error is %v, expected %q", err, expected)
		}
	}
	signers := chaintest.NewBitmap(0, 1, 2, 3, 4, 5, 6, 7)
	requireError(network.Directory.CheckUpgradeSigners(signers), "stake 8 of 10")
	signers.Set(8)
	directory := *network.Directory
	directory.Live = chaintest.NewBitmap(0, 1, 2, 3, 4, 5, 9)
	if err := directory.CheckUpgradeSigners(signers); err != nil {
		t.Fatalf("approvers on standby prevent the upgrade: %v", err)
	}
	directory.Live = before.Occupied().Subtract(chaintest.NewBitmap(before.Layer(chain.LayerMiddle)...))
	requireError(directory.CheckUpgradeSigners(before.Occupied()), "layer 2")
	for expected, change := range map[string]chain.RosterChange{
		"anything else":     {Upgrade: &upgrade, Remove: []string{before.Members[0].Name}},
		"the same format":   {Upgrade: &chain.Upgrade{Version: "9", Format: chain.CurrentFormat, Binaries: upgrade.Binaries}},
		"letters, digits":   {Upgrade: &chain.Upgrade{Version: "9\x1b[2J", Format: upgrade.Format, Binaries: upgrade.Binaries}},
		"names 0 binaries,": {Upgrade: &chain.Upgrade{Version: "9", Format: upgrade.Format}},
	} {
		_, err := before.Apply(change, 1, 0)
		requireError(err, expected)
	}

	change, err := wire.Decode(chain.RosterChange{Upgrade: &upgrade}.Append(nil), chain.ReadRosterChange)
	if err != nil {
		t.Fatal(err)
	}
	scheduled, err := before.Apply(change, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := wire.Decode(scheduled.Append(nil), network.Genesis.ReadRoster); err != nil || !reflect.DeepEqual(decoded.Upgrade, &upgrade) {
		t.Fatalf("decoded roster is %+v; error %v", decoded, err)
	}
	_, err = scheduled.Apply(chain.RosterChange{Epoch: 1, Parameters: before.Parameters}, 2, 0)
	requireError(err, "only a restart")
	_, err = scheduled.Apply(chain.RosterChange{Epoch: 1, RestartHeight: 2, Format: chain.CurrentFormat}, 2, 0)
	requireError(err, "after the upgrade")
	if resumed, err := scheduled.Apply(chain.RosterChange{Epoch: 1, RestartHeight: 2, Format: upgrade.Format}, 2, 0); err != nil || resumed.Upgrade != nil {
		t.Fatalf("roster after the restart is %+v; error %v", resumed, err)
	}
}
