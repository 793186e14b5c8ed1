package mempool

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	// MaxStragglerDelay is how much later than the median exit one with a slow mix may hand off.
	MaxStragglerDelay = 350 * time.Millisecond
	// minGrace covers a straggler or a retransmission, and maxGrace machines that are overloaded together. A faulty
	// exit cannot be distinguished from a slow one, so it can add the grace period to every slot.
	minGrace = MaxStragglerDelay + 100*time.Millisecond
	maxGrace = time.Second
	// majorityTimeout ends the wait for half of the exits.
	majorityTimeout = 3 * time.Second

	// A hand-off is oversized above medianFactor times the median exit's or, since most exits can be faulty, above an
	// honest exit's limit. It is never oversized up to minOversize.
	medianFactor, minOversize = 4, 8 << 10
	// oversizeShare is what one oversized sender's payments may add to a block, beside an office's transactions.
	oversizeShare = 1 << 20
	// An oversized hand-off is checked in slices of sliceSize, and only until maxInvalidCount transactions have failed.
	// A key replacement can invalidate a few of an honest sender's.
	sliceSize, maxInvalidCount = 32 << 10, 16
)

type entry struct {
	transaction ledger.Transaction
	account     uint32
	sequence    uint64
	kind        ledger.Kind
	// accountBytes is set by interleaveAccounts.
	accountBytes int
}

type sender struct {
	offsets      map[int]bool
	entries      []entry
	receivedSize int
	isComplete   bool
}

// Collector merges the hand-offs of one range on its builder.
//
// Invariant: no sender can add more than a bounded wait, or more than a bounded multiple of the median exit's work.
type Collector struct {
	plan       *protocol.Plan
	rangeIndex int
	countDrops DropCounter

	senders       map[chain.ValidatorID]*sender
	completeExits chain.Bitmap
	// incompleteCount counts the senders outside the plan's exits that have started and not finished.
	incompleteCount int
	// deadline is zero until half of the exits are complete.
	deadline    time.Time
	officeBytes int
}

// NewCollector returns an empty collector of the range of plan at rangeIndex.
func NewCollector(plan *protocol.Plan, rangeIndex int, countDrops DropCounter) *Collector {
	return &Collector{plan: plan, rangeIndex: rangeIndex, countDrops: countDrops, senders: make(map[chain.ValidatorID]*sender)}
}

// AwaitSenders makes c wait for senders as if they had started their hand-offs. Call it before HandleFragment.
func (c *Collector) AwaitSenders(senders chain.Bitmap) {
	for id := range senders.Subtract(c.plan.Exits).All() {
		c.senders[id] = &sender{offsets: make(map[int]bool)}
		c.incompleteCount++
	}
}

// HandleFragment retains a fragment from a member. It fails only if the fragment is malformed.
func (c *Collector) HandleFragment(from chain.ValidatorID, fragment *protocol.Handoff) error {
	const maxFragmentCount = 2 * maxHandoffSize / protocol.HandoffAlignment
	s := c.senders[from]
	if s == nil {
		s = &sender{offsets: make(map[int]bool)}
		c.senders[from] = s
		if !c.plan.Exits.Has(from) {
			c.incompleteCount++
		}
	}
	if s.isComplete || s.offsets[fragment.Offset] {
		return nil
	}
	if s.receivedSize+len(fragment.Transactions) > maxHandoffSize || len(s.offsets) == maxFragmentCount {
		return errors.New("hand-off is too large")
	}
	s.receivedSize += len(fragment.Transactions)
	c.recordFragment(from, s, fragment)
	// The copy lets the message go, whose padding the limits do not count.
	return ledger.VisitTransactions(bytes.Clone(fragment.Transactions), func(transaction ledger.Transaction, contents *ledger.UnsignedTransaction) {
		if findRangeIndex(c.plan.Ranges, contents) != c.rangeIndex {
			c.countDrops("transaction of another range", 1)
			return
		}
		s.entries = append(s.entries, entry{
			transaction: transaction, account: contents.Account, sequence: contents.Sequence, kind: contents.Kind,
		})
	})
}

func (c *Collector) recordFragment(from chain.ValidatorID, s *sender, fragment *protocol.Handoff) {
	s.offsets[fragment.Offset] = true
	s.isComplete = s.receivedSize >= fragment.Size
	if s.isComplete && c.plan.Exits.Has(from) {
		c.completeExits.Set(from)
	} else if s.isComplete {
		c.incompleteCount--
	}
}

// GetDeadline returns when to stop waiting for the senders that are missing. dueAt is when the median exit hands off.
func (c *Collector) GetDeadline(now, dueAt time.Time) time.Time {
	if 2*c.completeExits.Count() < c.plan.Exits.Count() {
		return dueAt.Add(majorityTimeout)
	}
	if c.deadline.IsZero() {
		// If the first half was slow, the cause delays the exits with a quarter of the uplink rate four times as much.
		c.deadline = gridtimer.Latest(now, dueAt).Add(min(max(3*now.Sub(dueAt), minGrace), maxGrace))
	}
	return c.deadline
}

// IsComplete reports whether every exit of the plan, and every other sender that has started, has sent everything.
func (c *Collector) IsComplete() bool {
	return c.completeExits == c.plan.Exits && c.incompleteCount == 0
}

// EstimateChunkSize returns about the size of the chunk, from the median exit's hand-off.
func (c *Collector) EstimateChunkSize() int { return c.computeMedianSize() * c.plan.Exits.Count() / 2 }

// ListCompleteSenders returns the members that have sent everything.
func (c *Collector) ListCompleteSenders() (complete chain.Bitmap) {
	for id, s := range c.senders {
		if s.isComplete {
			complete.Set(id)
		}
	}
	return complete
}

// ListCompleteExits returns the exits of the plan that have sent everything.
func (c *Collector) ListCompleteExits() chain.Bitmap { return c.completeExits }

// CheckTransactions returns the valid transactions that have arrived, and the size of the office's among them.
func (c *Collector) CheckTransactions(state *ledgerstate.State) (batches []*ledgerstate.Batch, officeBytes int) {
	var merged []entry
	oversize := max(min(medianFactor*c.computeMedianSize(), getExitShare(c.plan)), minOversize)
	for _, id := range slices.Sorted(maps.Keys(c.senders)) {
		if s := c.senders[id]; s.receivedSize <= oversize {
			merged = append(merged, s.entries...)
		} else {
			batches = c.checkOversized(state, batches, s.entries, max(oversize, oversizeShare/len(c.plan.Ranges)))
		}
	}
	slices.SortFunc(merged, func(a, b entry) int {
		if a.account != b.account {
			return cmp.Compare(a.account, b.account)
		}
		return bytes.Compare(a.transaction, b.transaction)
	})
	merged = slices.CompactFunc(merged, func(a, b entry) bool { return bytes.Equal(a.transaction, b.transaction) })
	return append(batches, c.checkEntries(state, merged)), c.officeBytes
}

func (c *Collector) computeMedianSize() int {
	sizes := []int{0}
	for id := range c.plan.Exits.All() {
		if s := c.senders[id]; s != nil {
			sizes = append(sizes, s.receivedSize)
		}
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}

func (c *Collector) checkOversized(state *ledgerstate.State, batches []*ledgerstate.Batch, entries []entry, paymentBytes int) []*ledgerstate.Batch {
	var slice []entry
	size, invalidCount := 0, 0
	interleaveAccounts(entries, state.GetSummary().Height)
	for index, item := range entries {
		isPayment := item.kind.GetClass() == ledger.ClassAccount && item.kind != ledger.KindPayout
		if isPayment {
			paymentBytes -= len(item.transaction)
		}
		if isPayment && paymentBytes < 0 {
			c.countDrops("hand-off too large", 1)
		} else {
			slice, size = append(slice, item), size+len(item.transaction)
		}
		if size < sliceSize && index < len(entries)-1 {
			continue
		}
		batch := c.checkEntries(state, slice)
		batches, slice, size = append(batches, batch), nil, 0
		if invalidCount += batch.InvalidCount; invalidCount > maxInvalidCount {
			c.countDrops("hand-off with invalid transactions", 1)
			break
		}
	}
	return batches
}

// interleaveAccounts orders entries by their account's bytes up to and including them, so that any prefix gives the
// accounts equal bytes. Ties are broken in an order that changes with height.
func interleaveAccounts(entries []entry, height uint64) {
	random := rand.New(rand.NewPCG(height, 0))
	random.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.sequence, b.sequence) })
	sizes := make(map[uint32]int)
	for index := range entries {
		item := &entries[index]
		sizes[item.account] += len(item.transaction)
		item.accountBytes = sizes[item.account]
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.accountBytes, b.accountBytes) })
}

func (c *Collector) checkEntries(state *ledgerstate.State, entries []entry) *ledgerstate.Batch {
	size := 0
	for _, item := range entries {
		size += len(item.transaction)
		if item.kind.GetClass() == ledger.ClassOffice {
			c.officeBytes += len(item.transaction)
		}
	}
	data := make([]byte, 0, size)
	for _, item := range entries {
		data = append(data, item.transaction...)
	}
	batch, _ := state.Check(data) // HandleFragment has parsed them.
	c.countDrops("invalid transaction", batch.InvalidCount)
	return batch
}
