package replica

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// findOmittedPayment submits a payment to node, and returns an error if the next blockCount blocks omit it.
func (n *testNetwork) findOmittedPayment(node *testNode, blockCount uint64) error {
	node.Submit(n.now, [][]byte{n.signPayment(0, 1)})
	n.runBlocks(blockCount)
	if account, _ := node.store.state.GetAccount(0); account.Sent.Count == 0 {
		return fmt.Errorf("%d blocks omit the payment that validator %d holds", blockCount, node.id)
	}
	return nil
}

func TestKnownIssueExitThatAloneApprovesARestartHandsOffNothing(t *testing.T) {
	runWithApproval := func(hasApproved bool) error {
		n := startNetwork(t, 9)
		n.runBlocks(1)
		exit := n.nodes[n.listOtherExits(1)[0]]
		if hasApproved {
			n.approveRestart(exit)
		}
		err := n.findOmittedPayment(exit, 2)
		if !n.nodes[0].store.directory.Live.Has(exit.id) {
			t.Fatalf("exit %d is not live", exit.id)
		}
		return err
	}
	if err := runWithApproval(false); err != nil {
		t.Fatalf("without an approval: %v", err)
	}
	knownissue.ExpectFailure(t, runWithApproval(true))
}
