package history

import (
	"testing"
	"time"
)

func TestPeerThatFloodsAQueueDoesNotExcludeOthers(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		n.waitForShares()
		helper, r := n.validators[0].service, request{kind: kindRebuild}
		m, err := helper.share.loadManifest(0)
		requireNoError(t, err)
		for callID := range uint64(3 * slotLength / (10 * time.Millisecond)) {
			helper.HandleMessage(1, r.encode(callID))
			time.Sleep(10 * time.Millisecond)
		}
		if response := n.validators[2].service.callPeer(t.Context(), 0, r); !m.verifyPiece(0, 0, response) {
			t.Fatalf("the response has %d bytes, and is not the piece", len(response))
		}
	})
}
