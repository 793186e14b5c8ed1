package mempool

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// maxMemberShare is reserved for each sender that is not an exit, so that colluding senders cannot exclude an account freeze.
	maxMemberShare = 4 << 10
	// minSliceSize makes signature batches efficient, and maxSliceSize bounds one computation. Between them a
	// block has about sliceCount slices, which a validator with several cores checks in parallel sections.
	minSliceSize = 150 << 10
	maxSliceSize = 1 << 20
	sliceCount   = 32
)

// sortKey orders transactions as a block does: 0 for the office class, otherwise 1 + the account.
type sortKey uint64

const endKey sortKey = math.MaxUint64

type entry struct {
	key         sortKey
	transaction ledger.Transaction
}

// fragmentEnd describes a received fragment by its last byte and transaction.
type fragmentEnd struct {
	offset int
	key    sortKey
}

type sender struct {
	// delay is how long after Schedule.EarliestAt the sender starts, if hasAnnounced.
	delay        time.Duration
	hasAnnounced bool
	// lastArrival is zero before the first fragment.
	lastArrival time.Time
	// size is what the sender claims, and receivedSize what has arrived of it.
	size, receivedSize int
	fragments          map[int]fragmentEnd // by offset
	// prefix ends the fragments that have arrived without a gap. Every transaction below its key is among them.
	prefix                     fragmentEnd
	reservedBytes, sharedBytes int
}

func (s *sender) isComplete() bool { return s.prefix.key == endKey }

// Collector merges the hand-offs of one round on its proposer.
//
// Invariant: a slice holds every transaction of its key range that any awaited sender hands
// off, and its range depends only on the merged transactions and their total size.
type Collector struct {
	roster     *chain.Roster
	limits     Limits
	countDrops DropCounter

	senders     map[chain.ValidatorID]*sender
	sharedBytes int // used beyond the reserved shares
	timing      timing

	// Transactions below watermark are in ready, sorted and distinct. The others are in pending.
	watermark                sortKey
	pending, ready           []entry
	pendingBytes, readyBytes int
	// mergedBytes and distinctBytes count what has entered ready, before and after the removal of duplicates.
	mergedBytes, distinctBytes int
}

// NewCollector returns a collector that awaits nothing yet.
func NewCollector(roster *chain.Roster, limits Limits, countDrops DropCounter) *Collector {
	return &Collector{roster: roster, limits: limits, countDrops: countDrops, senders: make(map[chain.ValidatorID]*sender)}
}

func (c *Collector) getSender(id chain.ValidatorID) *sender {
	if c.senders[id] == nil {
		c.senders[id] = &sender{fragments: make(map[int]fragmentEnd)}
	}
	return c.senders[id]
}

// HandleFragment retains a fragment from a member. It fails only if the fragment is malformed.
func (c *Collector) HandleFragment(now time.Time, from chain.ValidatorID, fragment *protocol.Handoff) error {
	const maxFragmentCount = 2 * maxHandoffSize / protocol.HandoffAlignment
	s := c.getSender(from)
	if _, isRepeated := s.fragments[fragment.Offset]; isRepeated || s.isComplete() || len(s.fragments) > maxFragmentCount {
		return nil
	}
	var entries []entry
	err := ledger.VisitTransactions(fragment.Transactions, func(transaction ledger.Transaction, contents *ledger.UnsignedTransaction) {
		entries = append(entries, entry{transaction: transaction})
		if contents.Kind.GetClass() == ledger.ClassAccount {
			entries[len(entries)-1].key = 1 + sortKey(contents.Account)
		}
	})
	if err != nil {
		return err
	}
	end := fragmentEnd{fragment.Offset + len(fragment.Transactions), endKey}
	if end.offset < fragment.Size && len(entries) > 0 {
		end.key = entries[len(entries)-1].key
	}
	s.fragments[fragment.Offset], s.lastArrival = end, now
	s.size, s.receivedSize = min(fragment.Size, maxHandoffSize), s.receivedSize+len(fragment.Transactions)
	for next, found := s.fragments[s.prefix.offset]; found && !s.isComplete(); next, found = s.fragments[s.prefix.offset] {
		s.prefix = next
	}
	for _, item := range entries {
		switch {
		case item.key < c.watermark:
			c.countDrops("late transaction", 1)
		case !c.admitBytes(from, s, len(item.transaction)):
			c.countDrops("hand-off too large", 1)
		default:
			c.pending, c.pendingBytes = append(c.pending, item), c.pendingBytes+len(item.transaction)
		}
	}
	return nil
}

// admitBytes bounds the proposer's memory and checks. Each exit has a reserved share. All senders share one more
// block, of which each gets at most three quarters of what it finds.
func (c *Collector) admitBytes(from chain.ValidatorID, s *sender, size int) bool {
	reservedShare, sharedLimit := maxMemberShare, max(c.limits.BlockBytes, protocol.MaxHandoffSize)
	if c.roster.Members[from].Layer == chain.LayerExit {
		reservedShare = max(reservedShare, c.limits.getExitShare())
	}
	switch {
	case s.reservedBytes+size <= reservedShare:
		s.reservedBytes += size
	case c.sharedBytes+size <= sharedLimit && s.sharedBytes <= 3*(sharedLimit-c.sharedBytes):
		s.sharedBytes += size
		c.sharedBytes += size
	default:
		return false
	}
	return true
}

func (c *Collector) raiseWatermark(watermark sortKey) {
	if watermark <= c.watermark {
		return
	}
	var merged []entry
	c.watermark, c.pending = watermark, slices.DeleteFunc(c.pending, func(item entry) bool {
		if item.key < watermark {
			merged = append(merged, item)
		}
		return item.key < watermark
	})
	mergedBytes := sumSizes(merged)
	slices.SortFunc(merged, func(a, b entry) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return bytes.Compare(a.transaction, b.transaction)
	})
	merged = slices.CompactFunc(merged, func(a, b entry) bool { return bytes.Equal(a.transaction, b.transaction) })
	distinctBytes := sumSizes(merged)
	c.ready, c.readyBytes, c.pendingBytes = append(c.ready, merged...), c.readyBytes+distinctBytes, c.pendingBytes-mergedBytes
	c.mergedBytes, c.distinctBytes = c.mergedBytes+mergedBytes, c.distinctBytes+distinctBytes
}

func sumSizes(entries []entry) (size int) {
	for _, item := range entries {
		size += len(item.transaction)
	}
	return size
}

// IsClosed reports whether the collector awaits no more transactions.
func (c *Collector) IsClosed() bool { return c.watermark == endKey }

// IsDrained reports whether the last slice has been taken.
func (c *Collector) IsDrained() bool { return c.IsClosed() && len(c.ready) == 0 }

// HasSlice reports whether TakeSlice may be called.
func (c *Collector) HasSlice() bool {
	if len(c.ready) == 0 {
		return false
	}
	return c.IsClosed() || c.ready[0].key == 0 || c.readyBytes >= minSliceSize && c.readyBytes >= c.getSliceSize()
}

func (c *Collector) getSliceSize() int {
	totalSize := 0
	for _, s := range c.senders {
		totalSize += s.size
	}
	return min(max(totalSize/sliceCount, minSliceSize), maxSliceSize)
}

// TakeSlice returns the next transactions, unchecked: all of the office class, or all of a range of accounts.
// quota is their share of the remainingBytes of the block. It limits them only if the block will be full.
func (c *Collector) TakeSlice(remainingBytes int) (transactions []byte, quota int) {
	isOffice, sliceSize, count := c.ready[0].key == 0, c.getSliceSize(), 0
	for ; count < len(c.ready); count++ {
		if count > 0 && c.ready[count].key != c.ready[count-1].key && (isOffice || len(transactions) >= sliceSize) {
			break
		}
		transactions = append(transactions, c.ready[count].transaction...)
	}
	c.ready, c.readyBytes = c.ready[count:], c.readyBytes-len(transactions)
	laterBytes := c.estimateLaterBytes()
	if isOffice {
		return transactions, remainingBytes - min(laterBytes, remainingBytes/2)
	}
	return transactions, int(int64(remainingBytes) * int64(len(transactions)) / int64(len(transactions)+laterBytes))
}

// estimateLaterBytes returns the size of the slices to come. It limits each sender's claim to twice the median exit's.
func (c *Collector) estimateLaterBytes() int {
	exitSizes := []int{0}
	for id, s := range c.senders {
		if c.roster.Members[id].Layer == chain.LayerExit {
			exitSizes = append(exitSizes, s.size)
		}
	}
	slices.Sort(exitSizes)
	unmergedBytes := c.pendingBytes
	for _, s := range c.senders {
		if !c.IsClosed() {
			unmergedBytes += max(0, min(s.size, 2*exitSizes[len(exitSizes)/2])-s.receivedSize)
		}
	}
	return c.readyBytes + int(int64(unmergedBytes)*int64(c.distinctBytes)/int64(c.mergedBytes))
}
