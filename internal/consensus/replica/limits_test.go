package replica

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func TestFloodIsDroppedAndCounted(t *testing.T) {
	const messageCount = 1000
	for reason, build := range map[string]func(index int) protocol.Message{
		"next-height buffer full": func(int) protocol.Message {
			return &protocol.Handoff{Position: protocol.Position{Height: 3}}
		},
		"future height": func(index int) protocol.Message {
			return &protocol.Heartbeat{Position: protocol.Position{Height: uint64(4 + index)}}
		},
		"distant round": func(index int) protocol.Message {
			return &protocol.Heartbeat{Position: protocol.Position{Height: 2, Round: tendermint.Round(2 + index)}}
		},
		"ignored sender": func(index int) protocol.Message {
			return &protocol.Certificate{Vote: chain.Vote{Type: chain.Prevote, Height: 2, Round: uint32(index)}, Signers: chain.Bitmap{15}}
		},
		"request rate exceeded": func(int) protocol.Message {
			return &protocol.ChunkRequest{Object: protocol.ObjectID{Number: 1}}
		},
		"probe refused": func(index int) protocol.Message { return &protocol.Probe{Nonce: uint64(index)} },
	} {
		t.Run(reason, func(t *testing.T) {
			n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.MaxBlockBytes = 1 << 16 })
			n.submitPayments(testAccountCount, 100)
			n.runBlocks(1)
			for index := range messageCount {
				n.sendForged(3, 0, build(index))
			}
			if n.runBlocks(2); n.nodes[0].drops[reason] < messageCount/2 {
				t.Fatalf("drops are %v, expected most of %d as %q", n.nodes[0].drops, messageCount, reason)
			}
		})
	}
}

// cancellingScheme models two members whose BLS keys sum to the identity. Each has a valid proof of possession and
// valid signatures, but verification rejects the aggregate of exactly these two.
type cancellingScheme struct {
	additiveScheme
	pair []chain.VoteKey
}

func (s cancellingScheme) Verify(keys []chain.VoteKey, message []byte, signature chain.Signature) bool {
	return !slices.Equal(keys, s.pair) && s.additiveScheme.Verify(keys, message, signature)
}

func TestReportOfTwoCancellingKeysDoesNotStopTheProposer(t *testing.T) {
	n := startNetwork(t, 10)
	for _, node := range n.nodes {
		node.config.Scheme = cancellingScheme{pair: []chain.VoteKey{createMember(8).VoteKey, createMember(9).VoteKey}}
	}
	n.runBlocks(1)
	n.setSuspects(n.nodes[:2], 7)
	n.setSuspects(n.nodes[8:], 6, 7)
	n.runBlocks(3)
}

// A row of 4 bytes can add a link of 35 bytes to the results, and a block above the limit can never be downloaded.
func TestDownloadLimitAdmitsTheLargestResults(t *testing.T) {
	t.Parallel()
	const accountCount = 80 * ledger.MaxRows
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	allocation := slices.Repeat(ledger.Allocation{{Key: [32]byte(key[32:]), Balance: 1 << 30}}, accountCount)
	genesis := &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: allocation.ComputeRoot()}
	state, err := ledgerstate.NewState(genesis, allocation)
	if err != nil {
		t.Fatal(err)
	}
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: make([]ledger.Output, ledger.MaxRows)}
	for height := uint64(1); height <= 5; height++ {
		var body []byte
		for first := 0; first < accountCount; first += ledger.MaxRows {
			for row := range contents.Outputs {
				contents.Outputs[row] = ledger.Output{Recipient: uint32(first + row), Amount: 1}
			}
			transaction, _ := contents.Sign(genesis.ID(), key)
			body = append(body, transaction...)
			contents.Sequence++
		}
		execution, err := state.ReplayStored(height, body)
		if err != nil {
			t.Fatal(err)
		}
		state.Commit(execution)
		if size, limit := len(body)+len(execution.Results), blocksync.ComputeContentLimit(len(body)); size > limit {
			t.Errorf("height %d: body of %d bytes gives an object of %d bytes, and the limit is %d", height, len(body), size, limit)
		}
	}
}

// An office's validator need not be an exit, and then it depends on the shared half of the block's budget.
func TestFaultySendersCannotExcludeAnOffice(t *testing.T) {
	t.Run("one sender, large transaction", func(t *testing.T) { testSharedBudget(t, 1, ledger.MaxRows) })
	t.Run("ten senders, small transaction", func(t *testing.T) { testSharedBudget(t, 10, 4) })
}

func testSharedBudget(t *testing.T, faultyCount, rowCount int) {
	t.Helper()
	const maxUploadSize = 10 << 20
	n := startNetwork(t, 31)
	n.runBlocks(1)
	proposer := n.getProposer()
	others := slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool {
		return node == proposer || n.genesis.Members[node.id].Layer == chain.LayerExit
	})
	faulty, office := others[:faultyCount], others[faultyCount]
	unknownAccount := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: 1 << 20}
	template, err := unknownAccount.Sign(n.genesis.ID(), n.keys[0])
	n.requireNoError(err)
	for salt := uint64(0); int(salt)*len(template) < maxUploadSize; {
		handoff := &protocol.Handoff{Position: protocol.Position{Height: 2}, Offset: int(salt) * len(template), Size: 1 << 27}
		for range 1000 {
			salt++
			binary.BigEndian.PutUint64(template[1:], salt)
			handoff.Transactions = append(handoff.Transactions, template...)
		}
		n.sendForged(faulty[int(salt/1000)%faultyCount].id, proposer.id, handoff)
	}
	office.Submit(n.now, [][]byte{n.signPayment(0, rowCount)})
	n.runBlocks(1)
	n.requireExecuted()
}

func FuzzDownloadedContent(f *testing.F) {
	n := startNetwork(f, 4, func(n *testNetwork) { n.genesis.Parameters.SnapshotBlocks = 1 })
	n.submitPayments(4, 2)
	n.runBlocks(1)
	node := n.nodes[0]
	proof, blockContent := node.store.proof, blocksync.EncodeContent(node.store.latestRecord.Load())
	snapshotContent, _, err := store.ReadSnapshotRange(node.fs, 1, int64(len(proof.Append(nil))), 1<<30)
	n.requireNoError(err)
	f.Add(blockContent)
	f.Add(snapshotContent)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := blocksync.ParseContent(proof, content); (err == nil) != bytes.Equal(content, blockContent) {
			t.Fatalf("ParseContent returned %v", err)
		}
		if err := node.store.adoptSnapshot(proof, wire.NewReader(content), math.MaxInt64); (err == nil) != bytes.Equal(content, snapshotContent) {
			t.Fatalf("adoptSnapshot returned %v", err)
		}
	})
}
