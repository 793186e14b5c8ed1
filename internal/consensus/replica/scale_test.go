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
		node.restartWith(node.fs)
		b.ReportMetric(time.Since(start).Seconds(), "restart-s")

		start = time.Now()
		node.store.writeSnapshot()
		size := float64(node.store.snapshots.GetOffer().Size)
		b.ReportMetric(time.Since(start).Seconds(), "snapshot-s")
		b.ReportMetric(size/1e6, "snapshot-MB")

		// The empty blocks of this chain would arrive before the snapshot.
		n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
			request, isRequest := message.(*protocol.ChunkRequest)
			return !isRequest || request.Object.Kind != protocol.ObjectBlock || request.Object.Number != 1
		}
		node.link.downlinkBitsPerSecond = downlinkBitsPerSecond
		node.restartWith(vfs.NewMemory())
		start = n.now
		n.runUntil(10*time.Minute, "the download", func() bool { return node.slowPaths["snapshot installed"] > 0 && node.getHeight() == n.getHeight() })
		b.ReportMetric(n.now.Sub(start).Seconds(), "catch-up-s")
		b.ReportMetric(size*8/downlinkBitsPerSecond, "transfer-s")
	}
}
