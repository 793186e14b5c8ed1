package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func (node *testNode) listScratchFiles() []string {
	names, err := node.fs.ListFiles()
	node.network.requireNoError(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "scratch-") })
}

func TestStartWritesTheSnapshotThatACrashSkipped(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(18)
	node := n.nodes[0]
	node.stop()
	n.requireNoError(node.fs.Remove("snapshot-00000000000000000016.bin"))
	node.start()
	heights, err := store.ListSnapshots(node.fs)
	if offer := node.store.snapshots.GetOffer(); err != nil || !slices.Equal(heights, []uint64{8, 16}) || offer != n.nodes[1].store.snapshots.GetOffer() {
		t.Errorf("snapshots are %d and the offer is %+v, with error %v; expected those of heights 8 and 16", heights, offer, err)
	}
}

// The link delivers four chunks a second and has an outage, while the peers write a snapshot every 4 s.
func TestSlowSnapshotDownloadFinishes(t *testing.T) {
	t.Parallel()
	const wipedID = 0
	n := startNetwork(t, 4, func(n *testNetwork) {
		n.genesis.Parameters.BlockInterval, n.genesis.Parameters.SnapshotBlocks = 2*time.Second, 2
		n.genesis.Parameters = *n.genesis.Parameters.FitToBlockInterval()
		n.addAccounts(9000)
	}, useLinks(func(int) linkProfile { return homeLink }))
	n.runBlocks(6)
	outageEnd := n.now.Add(25 * time.Second)
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		chunk, isChunk := message.(*protocol.Chunk)
		// The last chunks are lost for long enough that every source fails.
		isLost := isChunk && chunk.Index > 10 && n.now.Before(outageEnd)
		return !isChunk || to != wipedID || chunk.Object.Kind == protocol.ObjectSnapshot && !isLost
	}
	node := n.nodes[wipedID]
	node.link.downlinkBitsPerSecond = 4 * 8 * protocol.ChunkSize
	node.relaunchWith(vfs.NewMemory())
	n.runUntil(2*time.Minute, "the snapshot", func() bool { return node.slowPaths["snapshot installed"] > 0 })
	if lag := n.getHeight() - node.getHeight(); lag < 3*n.genesis.Parameters.SnapshotBlocks {
		t.Fatalf("setup: the download took %d blocks, expected at least three snapshot intervals", lag)
	}
	n.filter, node.link.linkProfile = nil, homeLink
	n.runUntilRecovered(node)
	n.runBlocks(20)
	for _, node := range n.nodes {
		if heights, _ := store.ListSnapshots(node.fs); len(heights) != 2 || len(node.listScratchFiles()) > 0 {
			t.Errorf("validator %d keeps the snapshots %d and the files %q, expected two snapshots", node.id, heights, node.listScratchFiles())
		}
	}
}

func TestStatusOffersASnapshotAboveTwoGigabytes(t *testing.T) {
	expected := protocol.SnapshotOffer{Height: 60, Size: min(ledger.MaxAccounts*200_000, protocol.MaxSnapshotSize)}
	message, err := protocol.Decode(protocol.Encode(&protocol.Status{Position: protocol.Position{Height: 61}, Snapshot: expected}))
	if status, _ := message.(*protocol.Status); err != nil || status.Snapshot != expected {
		t.Errorf("decoded %+v with error %v, expected the offer %+v", message, err, expected)
	}
}

// payTaggedOrders pays account 9 one unit for each of ledger.MaxParts tags from each of three accounts.
func (n *testNetwork) payTaggedOrders(firstTagByte byte) {
	for account := range 3 {
		contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: uint32(account), Sequence: n.sequences[account]}
		for index := range byte(ledger.MaxParts) {
			contents.Orders = append(contents.Orders, ledger.OrderPart{ID: ledger.OrderID{firstTagByte, index, 1}, RowCount: 1})
			contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: 9, Amount: 1})
		}
		n.sequences[account]++
		transaction, err := contents.Sign(n.genesis.ID(), n.keys[account])
		n.requireNoError(err)
		n.nodes[1].Submit(n.now, [][]byte{transaction})
	}
	n.runBlocks(5)
}

func TestDamagedOrderFileIsRebuiltAndNoOrderIsPaidTwice(t *testing.T) {
	n := startNetwork(t, 4)
	// The snapshot of height 8 holds two of these rounds, and a later block the third.
	for round := range byte(3) {
		n.payTaggedOrders(round)
	}
	node := n.nodes[0]
	node.relaunchWith(node.fs)
	for round := range byte(3) {
		names := node.listScratchFiles()
		if len(names) != 1 {
			t.Fatalf("scratch files are %q, expected one", names)
		}
		file, err := node.fs.OpenReadWrite(names[0])
		n.requireNoError(err)
		n.requireNoError(file.Truncate(0))
		n.payTaggedOrders(2 - round)
	}
	n.requireExecuted()
	recipient, _ := node.store.state.GetAccount(9)
	if paid, count := recipient.Balance-n.allocation[9].Balance, node.slowPaths["order records rebuilt"]; paid != 9*ledger.MaxParts || count != 3 {
		t.Errorf("%d was paid after %d rebuilds, expected %d after 3", paid, count, 9*ledger.MaxParts)
	}
}

// Deleting the order file, which has an extent for each active account, can take longer than a restart may.
func TestRestartReusesTheOrderFileAndIgnoresItsContents(t *testing.T) {
	const markerOffset = 1 << 20 // beyond the records
	n := startNetwork(t, 4)
	for round := range byte(3) {
		n.payTaggedOrders(round)
	}
	node := n.nodes[0]
	node.stop()
	names := node.listScratchFiles()
	if len(names) != 1 {
		t.Fatalf("scratch files after the stop are %q, expected one", names)
	}
	n.requireNoError(vfs.WriteFileAtomic(node.fs, names[0], slices.Repeat([]byte{0xff}, markerOffset+1)))
	n.requireNoError(vfs.WriteFileAtomic(node.fs, "scratch-7.tmp", []byte("a download")))
	node.start()
	for round := range byte(3) {
		n.payTaggedOrders(round)
	}
	n.requireExecuted()
	contents, err := vfs.ReadFile(node.fs, names[0])
	if actual := node.listScratchFiles(); err != nil || len(contents) <= markerOffset || contents[0] == 0xff && contents[1] == 0xff || len(actual) != 1 {
		t.Errorf("scratch files are %q, and %s has %d bytes (%v); expected only that file, overwritten in place", actual, names[0], len(contents), err)
	}
	recipient, _ := node.store.state.GetAccount(9)
	if paid, count := recipient.Balance-n.allocation[9].Balance, node.slowPaths["order records rebuilt"]; paid != 9*ledger.MaxParts || count != 0 {
		t.Errorf("%d was paid after %d rebuilds, expected %d after none", paid, count, 9*ledger.MaxParts)
	}
}

func TestLargeSnapshotIsWrittenInStepsAfterItsCommit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 4, func(n *testNetwork) {
		n.genesis.Parameters.SnapshotBlocks = 2
		n.allocation = append(n.allocation, make(ledger.Allocation, 75_000)...)
	})
	node, hasPaused := n.nodes[0], false
	n.runUntil(time.Minute, "the snapshot", func() bool {
		hasPaused = hasPaused || node.store.state.IsWritingSnapshot()
		return node.store.snapshots.GetOffer().Height > 0
	})
	expected := node.store.snapshots.GetOffer()
	if !hasPaused || expected.Height != 2 || node.getHeight() != 2 {
		t.Fatalf("hasPaused is %v, and the offer at height %d is %+v; expected that of height 2, before the next block", hasPaused, node.getHeight(), expected)
	}
	n.runUntil(time.Minute, "the next snapshot's first step", node.store.state.IsWritingSnapshot)
	n.requireNoError(node.Close())
	if names, _ := node.fs.ListFiles(); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "snapshot-00000000000000000004") }) {
		t.Errorf("an aborted snapshot has left one of %q", names)
	}
	node.relaunchWith(node.fs)
	n.runUntil(time.Minute, "the repeated snapshot", func() bool {
		offer := node.store.snapshots.GetOffer()
		return offer.Height == 4 && offer == n.nodes[1].store.snapshots.GetOffer()
	})
}
