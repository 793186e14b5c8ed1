package replica

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var damageSeedCount = flag.Uint64("damage-seeds", longtest.Choose[uint64](8, 20), "number of seeds of TestRandomDamageOfAllDisksResumesTheChain")

// corruptBlock flips a bit in the stored block of height. The node must be running.
func (node *testNode) corruptBlock(height uint64) {
	const name = "blocks-00000000000000000000.log"
	record, err := node.ReadRecord(height)
	node.network.requireNoError(err)
	content, err := vfs.ReadFile(node.fs, name)
	node.network.requireNoError(err)
	node.fs.FlipBit(name, 8*uint64(bytes.Index(content, record.Extension)))
}

// commitAddressChange commits a block that changes the roster and no stake.
func (n *testNetwork) commitAddressChange() {
	moved := createMember(0)
	moved.Address = fmt.Sprint("127.0.0.2:", 1+n.getHeight())
	n.changeRoster(chain.RosterChange{Upsert: []chain.Member{moved}})
}

// Only validator 0 keeps its blocks and snapshots. Its block 1 is corrupt, so the others need a snapshot and the
// transition, which block 3 holds.
func TestLostTransitionIsRestoredFromItsBlock(t *testing.T) {
	runWithControl(t, func(t *testing.T, isLost bool) {
		n := startNetwork(t, 4)
		n.runBlocks(2)
		n.commitAddressChange()
		n.runBlocks(6)
		n.deliveries = nil
		n.nodes[0].corruptBlock(1)
		if isLost {
			n.nodes[0].relaunchWithFiles("signing", "blocks", "snapshot")
		}
		for _, node := range n.nodes[1:] {
			node.relaunchWithFiles("signing")
		}
		n.runToHeight(10, 60*slotLength)
	})
}

// Each seed leaves one copy of the newest snapshot, of each later block and of each transition, on random disks. A
// transition remains either in transitions.log or in its block.
func TestRandomDamageOfAllDisksResumesTheChain(t *testing.T) {
	t.Parallel()
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 12))
			count := 4 + random.IntN(3)
			n := startNetwork(t, count, func(n *testNetwork) { n.random = random })
			var changeHeights []uint64
			for range 8 + random.IntN(12) {
				if random.IntN(4) > 0 {
					n.runBlocks(1)
					continue
				}
				n.commitAddressChange()
				changeHeights = append(changeHeights, n.getHeight())
			}
			lastHeight, logHolder := n.getHeight(), random.IntN(3*count)
			snapshotHeight := lastHeight - lastHeight%n.genesis.Parameters.SnapshotBlocks
			for height := uint64(1); height <= lastHeight; height++ {
				holder := random.IntN(2 * count)
				if height > snapshotHeight || logHolder >= count && slices.Contains(changeHeights, height) {
					holder %= count
				}
				for index, node := range n.nodes {
					if index != holder {
						node.corruptBlock(height)
					}
				}
			}
			n.deliveries = nil
			snapshotHolder := random.IntN(count)
			for index, node := range n.nodes {
				prefixes := []string{"signing", "blocks"}
				if index == snapshotHolder {
					prefixes = append(prefixes, "snapshot")
				}
				if index == logHolder {
					prefixes = append(prefixes, "transitions")
				}
				node.relaunchWithFiles(prefixes...)
			}
			n.runToHeight(lastHeight+1, 60*slotLength)
			n.runUntil(6*slotLength, "every transition on every validator", func() bool {
				return !slices.ContainsFunc(n.nodes, func(node *testNode) bool {
					return int(node.store.rosters.GetEpoch()) < len(changeHeights)
				})
			})
		})
	}
}
