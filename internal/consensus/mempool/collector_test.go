package mempool

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const testExitCount, testAccountCount = 6, 400

type collectorHarness struct {
	*Collector
	t       *testing.T
	genesis *chain.Genesis
	state   *ledgerstate.State
	key     ed25519.PrivateKey // of every account
	drops   map[string]int
}

// newCollectorHarness collects the first of rangeCount ranges, which has all accounts.
func newCollectorHarness(t *testing.T, rangeCount int) *collectorHarness {
	t.Helper()
	h := &collectorHarness{t: t, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), drops: make(map[string]int)}
	allocation := slices.Repeat(ledger.Allocation{{Key: [32]byte(h.key[32:]), Balance: 1000}}, testAccountCount)
	h.genesis = &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: allocation.ComputeRoot()}
	var err error
	if h.state, err = ledgerstate.NewState(h.genesis, allocation); err != nil {
		t.Fatal(err)
	}
	plan := &protocol.Plan{Ranges: slices.Repeat([]protocol.Range{{End: testAccountCount}}, rangeCount), Exits: chain.Bitmap{1<<testExitCount - 1}}
	plan.BlockBytes = 10 << 20
	h.Collector = NewCollector(plan, 0, func(reason string, count int) { h.drops[reason] += count })
	return h
}

func (h *collectorHarness) signPayment(account uint32, sequence uint64) ledger.Transaction {
	contents := ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Account: account, Sequence: sequence, Outputs: []ledger.Output{{Amount: 1}},
	}
	payment, err := contents.Sign(h.genesis.ID(), h.key)
	if err != nil {
		h.t.Fatal(err)
	}
	return payment
}

func (h *collectorHarness) signPayments(count int) (payments []ledger.Transaction) {
	for index := range count {
		payments = append(payments, h.signPayment(uint32(index%testAccountCount), uint64(index/testAccountCount)))
	}
	return payments
}

func (h *collectorHarness) deliverHandoff(from int, transactions []ledger.Transaction) {
	h.t.Helper()
	for _, fragment := range slices.Backward(cutFragments(transactions, h.plan.Ranges)[0]) {
		if err := h.HandleFragment(chain.ValidatorID(from), fragment); err != nil {
			h.t.Fatal(err)
		}
	}
}

func (h *collectorHarness) buildChunk() ledgerstate.Chunk {
	batches, _ := h.CheckTransactions(h.state)
	chunk, _ := h.state.NewBodyBuilder(1, 0).BuildChunk(math.MaxInt, batches...)
	return chunk
}

func TestChunkDoesNotShowWhichExitHeldATransaction(t *testing.T) {
	var expected []byte
	for seed := range uint64(4) {
		h, random := newCollectorHarness(t, 1), rand.New(rand.NewPCG(seed, 0))
		var pools [testExitCount][]ledger.Transaction
		for _, payment := range h.signPayments(1000) {
			for range 1 + random.IntN(2) {
				exit := random.IntN(1 + random.IntN(testExitCount))
				pools[exit] = append(pools[exit], payment)
			}
		}
		for _, exit := range random.Perm(testExitCount) {
			h.deliverHandoff(exit, pools[exit])
		}
		chunk := h.buildChunk()
		if expected == nil {
			expected = chunk.GetData()
		}
		if !h.IsComplete() || chunk.Len() != 1000 || !bytes.Equal(chunk.GetData(), expected) {
			t.Fatalf("seed %d gives another chunk, of %d transactions", seed, chunk.Len())
		}
	}
}

func TestMinorityOfExitsAddsOnlyTheGracePeriod(t *testing.T) {
	h, dueAt := newCollectorHarness(t, 1), time.Unix(1000, 0)
	for exit := range testExitCount - 1 {
		now, expected := dueAt.Add(time.Duration(exit)*20*time.Millisecond), dueAt.Add(majorityTimeout)
		if exit >= testExitCount/2-1 {
			expected = dueAt.Add(40*time.Millisecond + minGrace)
		}
		h.deliverHandoff(exit, nil)
		if deadline := h.GetDeadline(now, dueAt); !deadline.Equal(expected) || h.IsComplete() {
			t.Fatalf("after %d exits the deadline is %v, expected %v", exit+1, deadline.Sub(dueAt), expected.Sub(dueAt))
		}
	}
}

func TestOneSenderAddsABoundedShareOfValidPayments(t *testing.T) {
	h := newCollectorHarness(t, protocol.MaxRangeCount)
	payments := h.signPayments(3000)
	h.deliverHandoff(0, payments[10:])
	h.deliverHandoff(1, payments[:10])
	expected := 10 + oversizeShare/protocol.MaxRangeCount/len(payments[0])
	if count := h.buildChunk().Len(); count > expected || count < expected*9/10 {
		t.Fatalf("the chunk has %d payments, expected about %d", count, expected)
	}
}

func TestRetainedTransactionDoesNotKeepItsMessageAlive(t *testing.T) {
	h := newCollectorHarness(t, 1)
	var messages []weak.Pointer[byte]
	for index, payment := range h.signPayments(50) {
		message := append(make([]byte, 0, protocol.MaxMessageSize), payment...)
		messages = append(messages, weak.Make(&message[0]))
		if err := h.HandleFragment(0, &protocol.Handoff{Offset: index * len(payment), Size: 1 << 20, Transactions: message}); err != nil {
			t.Fatal(err)
		}
	}
	runtime.GC()
	retained := slices.DeleteFunc(messages, func(message weak.Pointer[byte]) bool { return message.Value() == nil })
	if count := h.buildChunk().Len(); count != 50 || len(retained) > 0 {
		t.Errorf("%d transactions retain %d messages, expected 50 and 0", count, len(retained))
	}
}

// Exits are counted, so most of them can be faulty and make the median hand-off as large as they like.
func TestFaultyMajorityOfExitsCannotRaiseTheBuildersWork(t *testing.T) {
	const faultyCount = testExitCount - 2
	h := newCollectorHarness(t, 1)
	h.plan.BlockBytes = 64 << 10
	payments := h.signPayments(3000)
	for exit := range faultyCount {
		var forged []ledger.Transaction
		for _, payment := range payments {
			payment = bytes.Clone(payment)
			payment[len(payment)-20] ^= 1 << exit
			forged = append(forged, payment)
		}
		h.deliverHandoff(exit, forged)
	}
	h.deliverHandoff(faultyCount, payments[:10])
	count, limit := h.buildChunk().Len(), faultyCount*(1+sliceSize/len(payments[0]))
	if invalidCount := h.drops["invalid transaction"]; count != 10 || invalidCount > limit {
		t.Fatalf("chunk has %d payments after %d invalid ones, expected 10 after at most %d", count, invalidCount, limit)
	}
}

// A hand-off is in block order, so a limit on its first bytes would let one account displace all later ones.
func TestOversizedHandoffSharesItsLimitAmongAccounts(t *testing.T) {
	for name, floodCount := range map[string]uint64{"control": 100, "flood": 2000} {
		t.Run(name, func(t *testing.T) {
			h := newCollectorHarness(t, protocol.MaxRangeCount)
			var payments []ledger.Transaction
			for sequence := range floodCount {
				payments = append(payments, h.signPayment(0, sequence))
			}
			h.deliverHandoff(1, nil)
			last := h.signPayment(testAccountCount-1, 0)
			for _, fragment := range cutFragments(append(payments, last), h.plan.Ranges)[0] {
				if err := h.HandleFragment(0, fragment); err != nil {
					t.Fatal(err)
				}
			}
			if h.state.NewBodyBuilder(1, 0).AdmitChunk(h.buildChunk(), 0, testAccountCount-1) == nil {
				t.Fatalf("the chunk lacks the payment of account %d", testAccountCount-1)
			}
		})
	}
}
