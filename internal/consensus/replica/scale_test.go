package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// withholdFirstBlock makes every validator answer that it lacks block 1, as it does once that is coded.
func (n *testNetwork) withholdFirstBlock() {
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Kind == protocol.ObjectBlock && chunk.Object.Number == 1 {
			*chunk = protocol.Chunk{ChunkRequest: chunk.ChunkRequest}
		}
		return true
	}
}

func TestFastSnapshotDownloadIsNotDuplicated(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 4, useLinks(getHomeLink), func(n *testNetwork) {
		n.genesis.Parameters.SnapshotBlocks = 7
		n.allocation = append(n.allocation, make(ledger.Allocation, 160_000)...)
	})
	n.runBlocks(8)
	n.withholdFirstBlock()
	withhold, node, receivedSize := n.filter, n.nodes[0], 0
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Kind == protocol.ObjectSnapshot {
			receivedSize += len(chunk.Data)
		}
		return withhold(from, to, message)
	}
	node.link.downlinkBitsPerSecond = 10e6
	node.relaunchWith(vfs.NewMemory())
	n.runUntil(time.Minute, "the snapshot", func() bool { return node.slowPaths["snapshot installed"] > 0 })
	if size := node.store.snapshots.GetOffer().Size; receivedSize != size {
		t.Errorf("%d bytes were sent for a snapshot of %d", receivedSize, size)
	}
}

// BenchmarkTwoMillionAccounts reports the CPU time of a snapshot's steps and of a restart, and the simulated time in which
// an empty validator catches up over 20 Mbit/s. Disks are in memory, and no account has order records.
func BenchmarkTwoMillionAccounts(b *testing.B) {
	const downlinkBitsPerSecond = 20e6
	for b.Loop() {
		n := startNetwork(b, 4, useLinks(getHomeLink), func(n *testNetwork) {
			keys := rand.NewChaCha8([32]byte{})
			for len(n.allocation) < 2_000_000 {
				opening := ledger.OpeningAccount{Balance: 1_000_000}
				_, _ = keys.Read(opening.Key[:])
				n.allocation = append(n.allocation, opening)
			}
		})
		node := n.nodes[0]
		n.runUntil(time.Hour, "a snapshot", func() bool { return node.store.snapshots.GetOffer().Height > 0 })
		n.runBlocks(1)

		start := time.Now()
		node.relaunchWith(node.fs)
		b.ReportMetric(time.Since(start).Seconds(), "restart-s")

		start = time.Now()
		node.store.writeSnapshot()
		size := float64(node.store.snapshots.GetOffer().Size)
		b.ReportMetric(time.Since(start).Seconds(), "snapshot-s")
		b.ReportMetric(size/1e6, "snapshot-MB")

		n.withholdFirstBlock()
		node.link.downlinkBitsPerSecond = downlinkBitsPerSecond
		node.relaunchWith(vfs.NewMemory())
		start = n.now
		n.runUntil(10*time.Minute, "the download", func() bool { return node.slowPaths["snapshot installed"] > 0 && node.getHeight() == n.getHeight() })
		b.ReportMetric(n.now.Sub(start).Seconds(), "catch-up-s")
		b.ReportMetric(size*8/downlinkBitsPerSecond, "transfer-s")
	}
}
