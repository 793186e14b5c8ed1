package replica

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// TestSnapshotWithAFalseReversedTotalIsRefused has one faulty peer serve a snapshot in which Payout.ReversedTotal
// differs. The subtest with isModified false is the control.
func TestSnapshotWithAFalseReversedTotalIsRefused(t *testing.T) {
	const wipedID, faultyID = 0, 3
	for name, isModified := range map[string]bool{"control": false, "modified": true} {
		t.Run(name, func(t *testing.T) {
			approvers := []ed25519.PrivateKey{ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))}
			n := startNetwork(t, 4, func(n *testNetwork) {
				n.genesis.Roles.Approvers = []chain.Key{ledger.GetPublicKey(approvers[0]), ledger.GetPublicKey(approvers[1])}
			})
			commitTransaction := func(contents ledger.UnsignedTransaction, keys ...ed25519.PrivateKey) {
				transaction, err := contents.Sign(n.genesis.ID(), keys...)
				n.requireNoError(err)
				n.nodes[1].Submit(n.now, [][]byte{transaction})
				n.runBlocks(2)
			}
			id, rows := ledger.DerivePayoutID("march"), []ledger.Output{{Recipient: 1, Amount: 90}}
			commitTransaction(ledger.UnsignedTransaction{
				Kind: ledger.KindFundPayout, ExpirySlot: 1 << 40, Payout: id, Payers: []uint32{0}, Outputs: rows, Revision: &ledger.Revision{TransactionCount: 1},
			}, approvers...)
			commitTransaction(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: id, Outputs: rows}, n.keys[0])
			if payout := n.nodes[1].store.state.GetSystem().Payouts[id]; payout == nil || payout.PaidCount != 1 {
				t.Fatalf("payout is %+v, expected one paid row", payout)
			}
			n.runBlocks(6)

			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				chunk, isChunk := message.(*protocol.Chunk)
				if !isChunk || chunk.Object.Kind != protocol.ObjectSnapshot {
					return true
				}
				if isModified && from == faultyID {
					reader := wire.NewReader(chunk.Data)
					chain.ReadHeaderExtension(reader)
					n.genesis.ReadDirectory(reader)
					encoded := reader.Rest()
					state, err := ledgerstate.DecodeSnapshot(n.genesis, encoded)
					n.requireNoError(err)
					state.GetSystem().Payouts[id].ReversedTotal = 7
					copy(encoded, state.EncodeSnapshot())
				}
				return from == faultyID // Selects the faulty peer as the source.
			}
			node := n.nodes[wipedID]
			node.relaunchWith(vfs.NewMemory())
			n.runUntil(3*slotLength, "snapshot", func() bool { return node.slowPaths["snapshot installed"] > 0 || node.drops["false sync data"] > 0 })
			n.filter = nil
			n.runUntilRecovered(node)
			n.runBlocks(20)
			t.Logf("ReversedTotal is %d on the recovered validator and %d on its peer",
				node.store.state.GetSystem().Payouts[id].ReversedTotal, n.nodes[1].store.state.GetSystem().Payouts[id].ReversedTotal)

			node.isFailureExpected = true
			commitTransaction(ledger.UnsignedTransaction{
				Kind: ledger.KindReversePayout, Payout: id, ExpirySlot: 1 << 30, Account: 1, Outputs: []ledger.Output{{Recipient: 0, Amount: 90}},
			}, approvers...)
			if node.failure != nil {
				t.Errorf("the honest validator stopped: %v", node.failure)
				node.start()
				n.runFor(time.Second)
				t.Errorf("after a restart its failure is: %v", node.failure)
			}
		})
	}
}

// runSlowSource has 1 of 4 faulty validators. It sends a lagging validator a true block proof and then arbitrary chunks
// of the largest object of one of kinds, each just within the chunk timeout.
func runSlowSource(t *testing.T, haltDuration time.Duration, kinds ...protocol.ObjectKind) {
	const laggingID, faultyID, fastChunkCount = 0, 3, 600
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.isolateNode(laggingID)
	n.runUntil(3*slotLength, "height 3", func() bool { return n.nodes[faultyID].getHeight() == 3 })
	n.runFor(time.Second)
	record, err := n.nodes[faultyID].ReadRecord(3)
	n.requireNoError(err)
	certified, err := blocksync.ParseRecord(record)
	n.requireNoError(err)
	n.nodes[faultyID].stop()

	isPartitioned, data := true, make([]byte, protocol.ChunkSize)
	offer := protocol.SnapshotOffer{Height: 3, Size: protocol.MaxObjectSize}
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if request, isRequest := message.(*protocol.ChunkRequest); isRequest && len(kinds) > 0 && to == faultyID {
			chunk, delay := &protocol.Chunk{ChunkRequest: *request}, time.Duration(0)
			if slices.Contains(kinds, request.Object.Kind) {
				chunk.Size, chunk.Proof, chunk.Data = offer.Size, certified.Proof, data
			}
			if request.Object.Kind != protocol.ObjectSnapshot {
				chunk.Size = min(chunk.Size, n.genesis.Parameters.MaxBlockBytes)
			}
			if request.Index >= fastChunkCount || request.Object.Kind != protocol.ObjectSnapshot {
				delay = 1800 * time.Millisecond
			}
			n.scheduleDelivery(n.now.Add(delay), faultyID, from, protocol.Encode(chunk))
		}
		return !isPartitioned || from != laggingID && to != laggingID
	}
	if len(kinds) > 0 {
		n.sendForged(faultyID, laggingID, &protocol.Status{Position: protocol.Position{Height: 4}, Reply: true, Snapshot: offer})
	}
	n.runFor(haltDuration)
	isPartitioned = false
	healedAt := n.now
	n.runToHeight(4, time.Hour)
	elapsed := n.now.Sub(healedAt)
	t.Logf("after a halt of %v, the first block took %v", haltDuration, elapsed)
	if elapsed > 15*time.Second {
		t.Error("expected the first block within 15 s")
	}
}

func TestFalseSnapshotDoesNotBlockTheNextBlock(t *testing.T) {
	t.Parallel()
	t.Run("control", func(t *testing.T) { runSlowSource(t, 16*time.Minute) })
	t.Run("false_snapshot", func(t *testing.T) {
		for delay := time.Duration(0); delay < 15*time.Second; delay += 2 * time.Second {
			runSlowSource(t, 16*time.Minute+delay, protocol.ObjectSnapshot)
		}
	})
}

func TestFalseBlockDoesNotBlockTheTrueOne(t *testing.T) {
	for haltDuration := 30 * time.Second; haltDuration < 45*time.Second; haltDuration += time.Second {
		runSlowSource(t, haltDuration, protocol.ObjectBlock, protocol.ObjectCandidate, protocol.ObjectSnapshot)
	}
}

// Only validator 3 serves blocks, each just within the timeout, and only validator 2 offers a snapshot.
func TestSlowBlocksDoNotSuppressASinglePeersSnapshot(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(320)
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Status:
			if from != 2 {
				message.Snapshot = protocol.SnapshotOffer{}
			}
		case *protocol.Chunk:
			if isBlock := message.Object.Kind != protocol.ObjectSnapshot && to == 0; isBlock && from != 3 {
				*message = protocol.Chunk{ChunkRequest: message.ChunkRequest}
			} else if isBlock {
				n.scheduleDelivery(n.now.Add(1800*time.Millisecond), from, to, protocol.Encode(message))
				return false
			}
		}
		return true
	}
	n.nodes[0].relaunchWith(vfs.NewMemory())
	n.runUntil(40*time.Second, "a snapshot", func() bool { return n.nodes[0].slowPaths["snapshot installed"] > 0 })
}

// No old block is available, and only validator 2 offers the true snapshot. Validator 3 offers a smaller one and is silent.
func TestFalseSnapshotOfferDelaysCatchUpBriefly(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(16)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Status:
			if from == 1 {
				message.Snapshot = protocol.SnapshotOffer{}
			}
			if from == 3 {
				message.Snapshot.Size = 1
			}
		case *protocol.Chunk:
			if message.Object.Kind == protocol.ObjectSnapshot {
				return from == 2
			}
			*message = protocol.Chunk{ChunkRequest: message.ChunkRequest}
		}
		return true
	}
	n.nodes[0].relaunchWith(vfs.NewMemory())
	startedAt := n.now
	n.runUntil(10*time.Minute, "a snapshot", func() bool { return n.nodes[0].getHeight() > 0 })
	if delay := n.now.Sub(startedAt); delay > 30*time.Second {
		t.Fatalf("the snapshot took %v", delay)
	}
}

// Validator 1 serves a false snapshot at once, and the others serve the true one slowly. No old block is available.
func TestFalseSnapshotIsNotDecodedWhileAThirdOffersOne(t *testing.T) {
	const wipedID, faultyID = 0, 1
	for name, isOwnOffer := range map[string]bool{"common_offer": false, "own_offer": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4, func(n *testNetwork) {
				n.genesis.Parameters.SnapshotBlocks = 2
				n.addAccounts(30_000)
			})
			n.runBlocks(2)
			earlier := n.nodes[faultyID].store.snapshots.GetOffer()
			n.runBlocks(2)
			falseCount := 0
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				switch message := message.(type) {
				case *protocol.Status:
					if from == faultyID && isOwnOffer {
						message.Snapshot = earlier
					}
				case *protocol.Chunk:
					switch {
					case message.Object.Kind != protocol.ObjectSnapshot:
						*message = protocol.Chunk{ChunkRequest: message.ChunkRequest}
					case from != faultyID:
						n.scheduleDelivery(n.now.Add(1800*time.Millisecond), from, to, protocol.Encode(message))
						return false
					case len(message.Data) > 0:
						message.Data[len(message.Data)-1]++
						falseCount++
					}
				}
				return true
			}
			node := n.nodes[wipedID]
			node.relaunchWith(vfs.NewMemory())
			n.runUntil(2*time.Minute, "a snapshot", func() bool { return node.slowPaths["snapshot installed"] > 0 })
			if decodedCount := node.slowPaths["false snapshot decoded"]; falseCount == 0 || decodedCount > 0 {
				t.Fatalf("%d false snapshots were decoded after %d false chunks, expected none after at least one", decodedCount, falseCount)
			}
		})
	}
}

// No old block is available. At first only validator 2 offers a snapshot, and then all do.
func TestSinglePeersSnapshotIsDecodedOnlyWithinTheAvailableMemory(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(16)
	isCommon := false
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if status, isStatus := message.(*protocol.Status); isStatus && from != 2 && !isCommon {
			status.Snapshot = protocol.SnapshotOffer{}
		} else if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Kind != protocol.ObjectSnapshot {
			*chunk = protocol.Chunk{ChunkRequest: chunk.ChunkRequest}
		}
		return true
	}
	node := n.nodes[0]
	node.getAvailableMemory = func() int64 { return 1000 }
	node.relaunchWith(vfs.NewMemory())
	if n.runFor(time.Minute); node.getHeight() > 0 || node.slowPaths["false snapshot decoded"] == 0 {
		t.Fatalf("the height is %d after the events %v, expected a refused snapshot", node.getHeight(), node.slowPaths)
	}
	isCommon = true
	n.runUntil(time.Minute, "the snapshot of a third", func() bool { return node.getHeight() > 0 })
}
