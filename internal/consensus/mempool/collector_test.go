package mempool

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const testExitCount = 6

var testLimits = Limits{BlockBytes: 4 << 20, UplinkBitsPerSecond: 20e6, ExitCount: testExitCount}

// buildPayments returns count payments with invalid signatures, in block order.
func buildPayments(count int) (payments []ledger.Transaction) {
	for index := range count {
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindPayment, Packed: true, Account: uint32(index / 2), Sequence: uint64(index % 2), Outputs: []ledger.Output{{Amount: 1}},
		}
		payments = append(payments, append(contents.AppendTo(nil), make([]byte, 64)...))
	}
	return payments
}

type collectorHarness struct {
	*Collector
	t        *testing.T
	now      time.Time
	expected chain.Bitmap
	slices   [][]byte
}

func newCollectorHarness(t *testing.T) *collectorHarness {
	t.Helper()
	h, roster := &collectorHarness{t: t, now: time.Unix(1000, 0)}, &chain.Roster{}
	for id := range chain.ValidatorID(testExitCount) {
		roster.Members = append(roster.Members, chain.Member{Layer: chain.LayerExit})
		h.expected.Set(id)
	}
	h.Collector = NewCollector(roster, testLimits, func(string, int) {})
	return h
}

func (h *collectorHarness) advanceBy(duration time.Duration) {
	h.now = h.now.Add(duration)
	h.Advance(h.now, Schedule{Expected: h.expected, DueAt: time.Unix(1000, 0), IsDue: func(deadline time.Time) bool { return !deadline.After(h.now) }})
	for h.HasSlice() {
		transactions, _ := h.TakeSlice(testLimits.BlockBytes)
		h.slices = append(h.slices, transactions)
	}
}

func (h *collectorHarness) deliverFragment(from int, handoff *Handoff, index int) {
	h.t.Helper()
	fragment, _ := handoff.GetFragment(index)
	if err := h.HandleFragment(h.now, chain.ValidatorID(from), fragment); err != nil {
		h.t.Fatal(err)
	}
	h.advanceBy(0)
}

// dealHandoffs gives each payment to one or two random exits.
func dealHandoffs(payments []ledger.Transaction, random *rand.Rand) (handoffs []*Handoff) {
	var held [testExitCount][]ledger.Transaction
	for _, payment := range payments {
		for _, exit := range random.Perm(testExitCount)[:1+random.IntN(2)] {
			held[exit] = append(held[exit], payment)
		}
	}
	for _, transactions := range held {
		handoffs = append(handoffs, newPacedHandoff(transactions, testLimits))
	}
	return handoffs
}

func TestSlicesShowNeitherExitsNorArrivalOrder(t *testing.T) {
	payments := buildPayments(9000)
	var expected [][]byte
	for seed := range uint64(8) {
		h, random := newCollectorHarness(t), rand.New(rand.NewPCG(seed, 0))
		handoffs := dealHandoffs(payments, random)
		var arrivals [][3]int // rank, exit, fragment
		for exit, handoff := range handoffs {
			for index := range handoff.CountFragments() {
				arrivals = append(arrivals, [3]int{index + random.IntN(1+int(seed)*2), exit, index}, [3]int{index + 3, exit, index})
			}
		}
		slices.SortStableFunc(arrivals, func(a, b [3]int) int { return a[0] - b[0] })
		for count, arrival := range arrivals {
			if h.deliverFragment(arrival[1], handoffs[arrival[1]], arrival[2]); count == len(arrivals)*3/4 && len(h.slices) == 0 {
				t.Errorf("seed %d: no slice was released before the last quarter of the fragments", seed)
			}
		}
		if seed == 0 {
			expected = h.slices
		}
		if !h.IsDrained() || !reflect.DeepEqual(h.slices, expected) || !slices.Equal(slices.Concat(h.slices...), slices.Concat(payments...)) {
			t.Fatalf("seed %d: the slices differ from those of another assignment to exits, or from the sorted payments", seed)
		}
	}
}

func TestLateFragmentsNeverFormASliceOfTheirOwn(t *testing.T) {
	h := newCollectorHarness(t)
	handoffs := dealHandoffs(buildPayments(9000), rand.New(rand.NewPCG(1, 0)))
	for exit, handoff := range handoffs[1:] {
		for index := range handoff.CountFragments() / 2 {
			h.deliverFragment(exit+1, handoff, index)
		}
	}
	if h.advanceBy(minGrace - time.Millisecond); len(h.slices) > 0 {
		t.Fatal("a slice was released while exit 0 was awaited")
	}
	for exit, handoff := range handoffs[1:] {
		h.deliverFragment(exit+1, handoff, handoff.CountFragments()/2)
	}
	if h.advanceBy(time.Millisecond); len(h.slices) == 0 {
		t.Fatal("no slice was released after the grace period")
	}
	for exit, handoff := range handoffs {
		for index := range handoff.CountFragments() {
			h.deliverFragment(exit, handoff, index)
		}
	}
	transactions, err := ledger.SplitTransactions(slices.Concat(h.slices...))
	getAccount := func(transaction ledger.Transaction) int {
		contents, _ := transaction.Decode()
		return int(contents.Account)
	}
	if err != nil || !h.IsDrained() || !slices.IsSortedFunc(transactions, func(a, b ledger.Transaction) int { return getAccount(a) - getAccount(b) }) {
		t.Fatalf("slices are incomplete or not in ascending order of account; error %v", err)
	}
}

func TestSenderThatTricklesFragmentsIsAbandoned(t *testing.T) {
	h, payments := newCollectorHarness(t), buildPayments(9000)
	for exit := 1; exit < testExitCount; exit++ {
		h.deliverFragment(exit, newPacedHandoff(nil, testLimits), 0)
	}
	start, trickled := h.now, newPacedHandoff(payments, testLimits)
	for index := 0; !h.IsClosed(); index++ {
		h.deliverFragment(0, trickled, index)
		h.advanceBy(100 * time.Millisecond)
	}
	if elapsed := h.now.Sub(start); elapsed > maxStragglerDelay+minGrace+100*time.Millisecond {
		t.Fatalf("the collector closed after %v", elapsed)
	}
}
