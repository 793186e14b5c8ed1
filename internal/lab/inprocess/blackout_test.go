package inprocess

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/node"
)

func TestValidatorsMixWhileTheyWaitForTheRestOfABlackout(t *testing.T) {
	t.Parallel()
	const validatorCount, returningCount = signer.MinSupermajorityMembers, 17
	Run(t, validatorCount, func(t *testing.T, n *Network) {
		before := n.GetStatus(0)
		if before.Origin.Kind != node.OriginOriginal {
			t.Skipf("the temporary directory has no checked identity: %+v", before.Origin)
		}
		for index := range validatorCount {
			n.StopValidators(index)
		}
		for index := range returningCount {
			n.StartValidators(index)
		}
		time.Sleep(signer.SupermajorityWait / 2)
		if status := n.GetStatus(0); !status.Serving || status.Ready || status.Height != before.Height {
			t.Fatalf("validator 0 says %q at height %d, and Serving is %v; expected it to mix and abstain at height %d",
				status.Problem, status.Height, status.Serving, before.Height)
		}
		n.WaitForStatus(0, "the next block", func(status node.Status) bool { return status.Height > before.Height })
	})
}
