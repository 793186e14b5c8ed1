package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// Of the middles and of the exits, 30% are faulty. Those middles report every honest exit.
func TestKnownIssueFalseReportsSteerPacketsToFaultyPaths(t *testing.T) {
	const faultyCount = 24
	network := chaintest.NewNetwork(t, 240, chain.GetDefaultParameters(""))
	middles, exits := network.Directory.Roster.Layer(chain.LayerMiddle), network.Directory.Roster.Layer(chain.LayerExit)
	view := buildReportedView(network, func(id chain.ValidatorID) []chain.ValidatorID {
		if slices.Contains(middles[:faultyCount], id) {
			return exits[faultyCount:]
		}
		return nil
	})
	var violation error
	if count, total := countFewestPaths(view), len(middles)*len(exits); 10*count < 9*total {
		violation = fmt.Errorf("the %d paths with two faulty hops are among %d, and not among %d", faultyCount*faultyCount, count, total)
	}
	knownissue.ExpectFailure(t, violation)
}
