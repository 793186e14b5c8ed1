package inprocess

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

// The validator that is asked is the only middle with a link to the exits.
func TestRestartedValidatorIsNotSafeToStopWithoutTheLinkReports(t *testing.T) {
	t.Parallel()
	Run(t, 7, func(t *testing.T, n *Network) {
		const linkedIndex = 1
		n.setLinkFaults(map[int]linkFault{middleIndex: createLayerLoss(n, chain.LayerExit)})(true)
		n.sleepUntilSlot(3)
		if status := n.GetStatus(linkedIndex); status.MayStop() {
			t.Fatal("the validator is safe to stop before its restart")
		}
		n.relaunchWithEnvironment(linkedIndex, func(*node.Environment) {})
		for second := range 60 {
			time.Sleep(time.Second)
			if status := n.GetStatus(linkedIndex); status.MayStop() {
				t.Fatalf("the validator is safe to stop %d s after it is ready again", second+1)
			}
		}
	})
}

// The validator that is asked is the only middle with a link to the exits.
func TestValidatorIsNotSafeToStopWithTheLinkReportsOfAnEarlierRoster(t *testing.T) {
	t.Parallel()
	Run(t, 7, func(t *testing.T, n *Network) {
		const linkedIndex, pollInterval = 1, 10 * time.Millisecond
		n.setLinkFaults(map[int]linkFault{middleIndex: createLayerLoss(n, chain.LayerExit)})(true)
		n.sleepUntilSlot(5)
		if status := n.GetStatus(linkedIndex); status.MayStop() || status.LacksLinkReports {
			t.Fatalf("before the change MayStop is %v and LacksLinkReports is %v, expected neither", status.MayStop(), status.LacksLinkReports)
		}
		number := n.OpenProposal(0, setParameter("snapshot_blocks", 61))
		n.ApproveProposal(number, n.listValidators()...) // The change is in the next block.
		result := make(chan error, 1)
		go func() {
			for deadline := time.Now().Add(3 * n.Genesis.Parameters.BlockInterval); time.Now().Before(deadline); time.Sleep(pollInterval) {
				if status := n.GetStatus(linkedIndex); status.MayStop() {
					result <- fmt.Errorf("the validator is safe to stop in roster epoch %d", status.RosterEpoch)
					return
				}
			}
			result <- nil
		}()
		n.WaitForProposalState(0, number, chain.ProposalApplied)
		n.RequireNoError(<-result)
	})
}
