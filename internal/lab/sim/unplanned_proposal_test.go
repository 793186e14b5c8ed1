package sim

import "testing"

// A member opens a change of stake after its execution. The proposal is valid because it reverts a later change of
// address, and it stays open before every later proposal.
func TestUnplannedProposalDoesNotBlockThePlannedChanges(t *testing.T) {
	t.Parallel()
	result := Run(84453, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	if result.Counters[eventUnplannedProposal] == 0 {
		t.Errorf("counter %q is 0, expected the seed to open an unplanned proposal", eventUnplannedProposal)
	}
}
