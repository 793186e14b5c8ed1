package mempool

import (
	"time"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// pacingPercent is the rate of all exits' hand-offs relative to the proposer's uplink, of which 150% keeps that
	// uplink busy. Faster ones take the proposer's CPU from its checks, and unpaced ones overflow its downlink.
	pacingPercent = 250
	// LeadFragmentCount is the number of fragments that the proposer needs before a retransmission could arrive.
	LeadFragmentCount = 4
	// maxPacedDuration speeds up the largest hand-offs, of which many transactions may be duplicates.
	maxPacedDuration = 2800 * time.Millisecond
	// bulkFragmentSize wastes little padding on an office's large transactions.
	bulkFragmentSize = 64<<10 - protocol.HandoffHeaderSize
)

// Handoff is one validator's transactions for one proposer, in block order.
type Handoff struct {
	fragments []*protocol.Handoff
	interval  time.Duration // between fragments
	isBulk    bool
}

func newPacedHandoff(transactions []ledger.Transaction, limits Limits) *Handoff {
	const fragmentBits = 8 * protocol.HandoffAlignment
	fragments := cutFragments(transactions, protocol.HandoffAlignment-protocol.HandoffHeaderSize)
	interval := fragmentBits * time.Second * time.Duration(limits.ExitCount) / time.Duration(max(1, limits.UplinkBitsPerSecond*pacingPercent/100))
	return &Handoff{fragments: fragments, interval: min(interval, maxPacedDuration/time.Duration(len(fragments)))}
}

func newBulkHandoff(transactions []ledger.Transaction) *Handoff {
	return &Handoff{fragments: cutFragments(transactions, bulkFragmentSize), isBulk: true}
}

// cutFragments returns at least one fragment. One is above limit only if it holds a single transaction.
func cutFragments(transactions []ledger.Transaction, limit int) []*protocol.Handoff {
	fragments, size := []*protocol.Handoff{{}}, 0
	for _, transaction := range transactions {
		last := fragments[len(fragments)-1]
		if len(last.Transactions) > 0 && len(last.Transactions)+len(transaction) > limit {
			last = &protocol.Handoff{Offset: size, Transactions: make([]byte, 0, limit)}
			fragments = append(fragments, last)
		}
		last.Transactions, size = append(last.Transactions, transaction...), size+len(transaction)
	}
	for _, fragment := range fragments {
		fragment.Size = size
	}
	return fragments
}

// IsEmpty reports whether there is no transaction.
func (h *Handoff) IsEmpty() bool { return h.fragments[0].Size == 0 }

// IsBulk reports whether the hand-off may hold an office's large submissions. It is then not paced.
func (h *Handoff) IsBulk() bool { return h.isBulk }

// CountFragments returns the number of messages, which is at least 1.
func (h *Handoff) CountFragments() int { return len(h.fragments) }

// GetFragment returns a message without its position, and its departure time relative to the first one's.
func (h *Handoff) GetFragment(index int) (*protocol.Handoff, time.Duration) {
	return h.fragments[index], time.Duration(index) * h.interval
}
