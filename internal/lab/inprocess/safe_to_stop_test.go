package inprocess

import (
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
		n.restartWithEnvironment(linkedIndex, func(*node.Environment) {})
		for second := range 60 {
			time.Sleep(time.Second)
			if status := n.GetStatus(linkedIndex); status.MayStop() {
				t.Fatalf("the validator is safe to stop %d s after it is ready again", second+1)
			}
		}
	})
}
