package sim

import "testing"

// An adversary alone commits the block that removes it, and then stops. The other three members start with unchecked
// disks in the previous roster, so the chain resumes only if their operators approve a restart.
func TestOperatorsApproveARestartIfOnlyAnAdversaryHoldsItsRemoval(t *testing.T) {
	t.Parallel()
	if result := Run(86192, Options{}); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
