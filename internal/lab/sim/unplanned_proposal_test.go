package sim

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A proposal that nobody approves stays open before every planned one.
func TestUnplannedProposalDoesNotBlockThePlannedChanges(t *testing.T) {
	t.Parallel()
	openUnplanned := func(sim *simulation) {
		motion := chain.Motion{Kind: chain.MotionOpen, Proposal: &chain.Proposal{Parameters: chain.ParameterValues{"snapshot_blocks": []byte("77")}}}
		motion.Signature = sim.nodes[0].validator.signer.Sign(motion.SignBytes(sim.genesis.ID()))
		for _, n := range sim.nodes {
			n.submitActions(chain.Actions{Motions: []chain.Motion{motion}})
		}
	}
	result := Run(1, Options{Departures: true, script: func(sim *simulation) {
		sim.scenario.motionTime = 30 * time.Second
		sim.scheduleAfter(2*time.Second, func() { openUnplanned(sim) })
	}})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if counters := result.Counters; counters[eventUnplannedProposal] == 0 || counters["proposals: applied"] == 0 || counters[eventChangeWaits] > 0 {
		t.Errorf("counters are %v, expected an unplanned proposal and the application of every planned one", counters)
	}
}
