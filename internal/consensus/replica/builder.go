package replica

import (
	"hash/maphash"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// handoffGrace is the least time that the proposer waits for the other exits once half have handed off.
	handoffGrace = 250 * time.Millisecond
	// earlyHandoffGrace replaces it before the last hand-off: a straggler joins the next part, and the uplink is idle.
	earlyHandoffGrace = 80 * time.Millisecond
	maxMemberShare    = 4 << 10
	// handoffTimeout is the longest that it waits after a hand-off is due.
	handoffTimeout = 2 * time.Second
)

// builder is the proposer's state of one round.
type builder struct {
	senders map[chain.ValidatorID]*handoffSender
	seed    maphash.Seed
	// seen removes duplicates, which are common after a halt because phones resend to different exits.
	seen map[uint64]struct{}
	// sharedBytes counts what senders have used beyond their reserved shares.
	sharedBytes int
	unchecked   []ledger.Transaction
	reports     map[chain.ValidatorID]*protocol.Report
	actions     chain.Actions

	// hasBegun means that the signing state records this round as proposed, by this process.
	hasBegun    bool
	nextHandoff int
	// halfArrivedAt is when half of the exits had completed hand-off halfArrivedIndex.
	halfArrivedAt    time.Time
	halfArrivedIndex int
	parts            []*part
	proposal         *protocol.Proposal
}

type handoffSender struct {
	// completeCount is one more than the highest hand-off index that has arrived whole.
	completeCount int
	fragments     map[int]int // received, by hand-off index
	reservedBytes int
	sharedBytes   int
}

func newBuilder() *builder {
	return &builder{
		senders: make(map[chain.ValidatorID]*handoffSender), seed: maphash.MakeSeed(), seen: make(map[uint64]struct{}),
		reports: make(map[chain.ValidatorID]*protocol.Report), halfArrivedIndex: -1,
	}
}

func (r *Replica) dispatchProposerMessage(from chain.ValidatorID, round *roundState, message protocol.RoundMessage) {
	b := round.builder
	if b == nil {
		r.countDrop("not the proposer")
		return
	}
	switch message := message.(type) {
	case *protocol.Handoff:
		r.handleHandoff(from, round, message)
	case *protocol.Report:
		b.reports[from] = message
	case *protocol.Actions:
		if b.proposal == nil {
			r.handleActions(from, &b.actions, message.Actions)
		}
	}
}

// handleHandoff admits transactions within the block's budget. Half of it is reserved for the exits in equal shares,
// so that no sender can fill a block. Of the other half, a sender gets at most three quarters of what it finds. Every
// other member also has a small share beyond the budget, so that colluding senders cannot exclude an account freeze.
func (r *Replica) handleHandoff(from chain.ValidatorID, round *roundState, handoff *protocol.Handoff) {
	b := round.builder
	if b.proposal != nil {
		if sender := b.senders[from]; b.proposal.Certificate == nil && (sender == nil || sender.completeCount <= handoff.Index) {
			r.countDrop("late hand-off")
		}
		return
	}
	transactions, err := ledger.SplitTransactions(handoff.Transactions)
	if err != nil || handoff.Index >= len(r.listHandoffOffsets()) {
		r.mutePeer(from, "invalid hand-off")
		return
	}
	sender := b.senders[from]
	if sender == nil {
		sender = &handoffSender{fragments: make(map[int]int)}
		b.senders[from] = sender
	}
	if sender.fragments[handoff.Index]++; sender.fragments[handoff.Index] >= handoff.FragmentCount {
		sender.completeCount = max(sender.completeCount, handoff.Index+1)
	}
	halfBudget := r.getBlockBudget(round.number) / 2
	reservedShare := min(maxMemberShare, halfBudget/4/len(r.getRoster().Members))
	if r.getRoster().Members[from].Layer == chain.LayerExit {
		reservedShare = halfBudget / len(r.getRoster().Layer(chain.LayerExit))
	}
	admitBytes := func(size int) bool {
		switch {
		case sender.reservedBytes+size <= reservedShare:
			sender.reservedBytes += size
		case b.sharedBytes+size <= halfBudget && sender.sharedBytes <= 3*(halfBudget-b.sharedBytes):
			sender.sharedBytes += size
			b.sharedBytes += size
		default:
			return false
		}
		return true
	}
	for index, transaction := range transactions {
		key := maphash.Bytes(b.seed, transaction)
		if _, isDuplicate := b.seen[key]; isDuplicate {
			continue
		}
		if !admitBytes(len(transaction)) {
			r.addDrops("block full", len(transactions)-index)
			return
		}
		b.seen[key] = struct{}{}
		b.unchecked = append(b.unchecked, transaction)
	}
}

// findCollectedHandoff returns the index of a hand-off that the proposer should stop waiting for, or -1.
func (r *Replica) findCollectedHandoff(b *builder) int {
	index := r.findDueHandoff(b.nextHandoff, r.hasReached)
	if index < 0 {
		return -1
	}
	expected, arrivedCount := r.removeSuspects(r.getExits().Intersect(r.directory.Live)), 0
	// A sender that is midway through a hand-off, such as an office's validator, is waited for as well.
	for id, sender := range b.senders {
		if sender.fragments[index] > 0 {
			expected.Set(id)
		}
	}
	for id := range expected.All() {
		if sender := b.senders[id]; sender != nil && sender.completeCount > index {
			arrivedCount++
		}
	}
	// Other senders are not expected, so they need the grace period if the only exit may be the proposer itself, or
	// if the round started too late for validators to hand off at one time.
	due := r.getHandoffTime(index)
	maySkipGrace := expected.Count() > 1 && due.After(r.current.round.startedAt)
	if maySkipGrace && arrivedCount == expected.Count() || r.isDue(due.Add(handoffTimeout)) {
		return index
	}
	if 2*arrivedCount < expected.Count() {
		return -1
	}
	if b.halfArrivedIndex != index {
		b.halfArrivedIndex, b.halfArrivedAt = index, r.now
	}
	grace := earlyHandoffGrace
	if index == len(r.listHandoffOffsets())-1 {
		// If the first half was slow, the cause probably delays the second half too.
		grace = max(handoffGrace, b.halfArrivedAt.Sub(due))
	}
	if r.isDue(b.halfArrivedAt.Add(grace)) {
		return index
	}
	return -1
}
