package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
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

func TestKnownIssueTransactionOfADistantValidatorReachesNoBlock(t *testing.T) {
	runWithRoundTrip := func(roundTrip time.Duration) error {
		n := startNetwork(t, 9)
		n.runBlocks(1)
		id := n.listOtherExits(1)[0]
		n.excludeExits(chaintest.NewBitmap(id))
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			isDelayed := from == id || to == id
			if isDelayed {
				n.scheduleDelivery(n.now.Add(roundTrip/2-linkDelay), from, to, protocol.Encode(message))
			}
			return !isDelayed
		}
		return n.findOmittedPayment(n.nodes[id], 8)
	}
	if err := runWithRoundTrip(300 * time.Millisecond); err != nil {
		t.Fatalf("with a round trip of 300 ms: %v", err)
	}
	knownissue.ExpectFailure(t, runWithRoundTrip(1300*time.Millisecond))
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
