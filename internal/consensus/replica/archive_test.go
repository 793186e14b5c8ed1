package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/storage/store"
)

func TestReadOnlyArchiveDoesNotStopAValidator(t *testing.T) {
	const segmentName = "blocks-00000000000000000000.log"
	n := startNetwork(t, 3)
	n.runBlocks(store.HeightsPerSegment + 30)
	node := n.nodes[0]
	node.stop()
	node.fs.FlipBit(segmentName, 8*16_500)
	node.fs.SetReadOnly(segmentName)
	node.relaunchWith(node.fs)
	node.RequestBackfill(1)
	n.runBlocks(10)
	if status := node.GetStatus(); node.failure != nil || status.Events["backfill skipped an unwritable segment"] == 0 || node.hasBlocks(1, 1) {
		t.Fatalf("failure is %v and events are %v, expected a skipped repair", node.failure, status.Events)
	}
}
