package client

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A payment that leaves when its phone reconnects lets a reader of the ledger match the account with the phone. So
// those that an outage has kept back are spread over the online time after it (journal/carried-privacy.md).
const (
	// maxBriefOutage delays nothing. It exceeds any likely gap between two packets of the Poisson schedule.
	maxBriefOutage = 2 * time.Minute
	maxSpread      = time.Hour
	// maxConnectTime exceeds the time that a phone with a link takes to reach an entry, also a backup or over the fallback.
	maxConnectTime = 30 * time.Second
)

// onlineRecord is the stored part of an outageTracker.
type onlineRecord struct {
	// OnlineAt is the wall clock at the latest packet of a connected phone. It is stored while an order has unsent rows.
	OnlineAt time.Time `json:"online_at,omitzero"`
	// OnlineRemainder is the online time that orderbook.Account.OnlineCount does not count yet, less than a slot.
	OnlineRemainder time.Duration `json:"online_remainder_ns,omitempty"`
	// OnlineHeight is the verified height at OnlineAt, or 0 if it is unknown.
	OnlineHeight uint64 `json:"online_height,omitempty"`
	// OnlineNetworkTime is the entry's clock at OnlineAt, or zero if it is unknown.
	OnlineNetworkTime time.Time `json:"online_network_time,omitzero"`
	// ConnectedAt is the wall clock at the latest connected packet or prompt first session, or zero. Open never replaces it.
	ConnectedAt time.Time `json:"connected_at,omitzero"`
	// ConnectedNetworkTime is the entry's clock at ConnectedAt.
	ConnectedNetworkTime time.Time `json:"connected_network_time,omitzero"`
	// ClockLag is how far the wall clock was behind the entry's at the last connection. It is negative for a fast clock.
	ClockLag time.Duration `json:"clock_lag_ns,omitempty"`
	// Unacknowledged holds the sequence numbers of the open transactions that no entry has acknowledged since the link was last lost.
	Unacknowledged []uint64 `json:"unacknowledged,omitempty"`
}

// outageLink is what an outageTracker uses of the connection.
type outageLink interface {
	IsConnected() bool
	GetAcknowledgedCount() uint32
	GetScheduledTime() time.Duration
	GetNetworkTime() time.Time
	GetFirstAnswerTime() time.Time
	GetWorkingSince() time.Time
	CountSlotsWithoutBlock() uint64
	GetParameters() chain.Parameters
	CountSkippedSlots(since time.Time) int
}

// outageTracker measures outages and online time, and decides which orders wait.
type outageTracker struct {
	genesis   *chain.Genesis
	wallClock wallClock
	link      outageLink
	batch     *recordBatch
	book      *orderbook.Book

	onlineRecord
	// connectedAt is the monotonic time of the latest connected packet, or of Open until hasConnected.
	connectedAt  time.Time
	hasConnected bool
	// awaitsBlock is set from the reconnection after a long outage until the chain has a recent block.
	awaitsBlock bool
	// builtAt is the wall clock at the previous packet, and acknowledgedCount the link's count then.
	builtAt           time.Time
	acknowledgedCount uint32
	// scheduledTime is the link's at the previous packet.
	scheduledTime time.Duration
	// openedNetworkTime is the network time at Open, by the wall clock and the stored ClockLag.
	openedNetworkTime time.Time
	// certifiedTime is a lower bound of the network time at the monotonic time certifiedAt, when the latest header had certifiedSlot.
	certifiedTime, certifiedAt time.Time
	certifiedSlot              uint64
	directSends                []directSend
	// creationTimes holds, by number, the orders that were added since the latest connected packet.
	creationTimes map[uint64]callTime
}

// loadOnlineTime needs the loaded book. OnlineAt is current only if an order waits; otherwise the outage counts from Open.
func (o *outageTracker) loadOnlineTime() {
	if o.ConnectedNetworkTime.IsZero() { // 0.3.0 stored no acknowledgements, and a wallet without a session has none.
		for _, transaction := range o.book.Transactions {
			o.setUnacknowledged(transaction.Sequence, true)
		}
	}
	if o.OnlineAt.IsZero() || !slices.ContainsFunc(o.book.Orders, o.mayBeUnsent) {
		o.OnlineAt, o.OnlineHeight, o.OnlineNetworkTime = o.wallClock.readTime(), 0, time.Time{}
	} else if o.OnlineNetworkTime.IsZero() {
		// Without a known lag, a clock that is merely slow cannot be told from one that stopped.
		o.OnlineNetworkTime = o.OnlineAt.Add(o.ClockLag)
		if o.OnlineNetworkTime.Before(o.ConnectedNetworkTime) { // A fast clock has been corrected.
			o.OnlineNetworkTime = o.ConnectedNetworkTime
		}
	}
	o.connectedAt, o.openedNetworkTime = time.Now(), o.wallClock.readTime().Add(o.ClockLag)
}

// noteFirstSession compares the wall clock with that of the first entry.
func (o *outageTracker) noteFirstSession() {
	now, networkTime := o.wallClock.readTime(), clampTime(o.link.GetNetworkTime())
	if o.OnlineNetworkTime.Sub(networkTime) > maxConnectTime && !o.ConnectedNetworkTime.IsZero() {
		o.OnlineNetworkTime = o.ConnectedNetworkTime // loadOnlineTime has used an outdated ClockLag.
		o.batch.stageAccount()
	}
	if networkTime.Sub(now.Add(o.ClockLag)).Abs() > maxConnectTime {
		o.ClockLag = networkTime.Sub(now)
		o.batch.stageAccount()
	}
	if o.wasOpenedWithLink() { // Otherwise the first packet needs the previous value.
		o.ConnectedAt, o.ConnectedNetworkTime = now, networkTime
		o.batch.stageAccount()
	}
}

// wasOpenedWithLink is meaningful between the first session and the first connected packet. A deferral or a status need not be
// authentic: whoever can send one could also pass a handshake, and then block the phone until the same time.
func (o *outageTracker) wasOpenedWithLink() bool {
	return o.link.GetFirstAnswerTime().Sub(o.connectedAt) <= maxConnectTime
}

// measureOutageAcrossOpen returns 0 unless the wallet was opened without a link and this is its first connected packet.
func (o *outageTracker) measureOutageAcrossOpen(networkTime time.Time) time.Duration {
	if o.hasConnected || o.wasOpenedWithLink() {
		return 0
	}
	if o.ConnectedNetworkTime.IsZero() {
		return maxSpread
	}
	return max(o.wallClock.readTime().Sub(o.ConnectedAt).Abs(), networkTime.Sub(o.ConnectedNetworkTime))
}

// measureOutage returns the time since the last connected packet. A wall clock that has stepped back, as after an
// empty battery, hides that time, so the size of the step or the monotonic clock stands in for it.
func (o *outageTracker) measureOutage() time.Duration {
	return max(o.wallClock.readTime().Sub(o.OnlineAt).Abs(), time.Since(o.connectedAt))
}

// countMissedBlocks measures an outage that spans a reopening of the wallet, which no local clock may show. It returns 0 after the
// first connected packet, so that an entry cannot delay payments by sending old headers and then new ones.
func (o *outageTracker) countMissedBlocks(height uint64) uint64 {
	if o.hasConnected || o.OnlineHeight == 0 {
		return 0
	}
	return height - min(height, o.OnlineHeight)
}

// measureMissedTime is countMissedBlocks by the entry's clock, which also advances in a halt.
func (o *outageTracker) measureMissedTime(networkTime time.Time) time.Duration {
	if o.hasConnected || o.OnlineNetworkTime.IsZero() {
		return 0
	}
	return networkTime.Sub(o.OnlineNetworkTime)
}

// isInOutage reports whether the next connected packet may delay the unstarted orders.
func (o *outageTracker) isInOutage() bool {
	return o.awaitsBlock || o.measureOutage() > maxBriefOutage
}

// takeOnlineProof runs once for each packet, and reports whether it counts as connected. A session proves nothing: it
// outlasts a suspension, and a firewall may pass only its small datagrams. So an onion or a new session must have been
// acknowledged since a recent previous packet.
func (o *outageTracker) takeOnlineProof() bool {
	now, count := o.wallClock.readTime(), o.link.GetAcknowledgedCount()
	maxGap := max(maxBriefOutage, 2*o.genesis.Parameters.BlockInterval)
	isProven := count != o.acknowledgedCount && now.Sub(o.builtAt).Abs() <= maxGap
	o.builtAt, o.acknowledgedCount = now, count
	return o.link.IsConnected() && (isProven || !o.hasConnected)
}

// takeScheduledGap runs once for each packet, and returns the time that the schedule has put since the previous one.
func (o *outageTracker) takeScheduledGap() time.Duration {
	previous := o.scheduledTime
	o.scheduledTime = o.link.GetScheduledTime()
	return o.scheduledTime - previous
}

// readNetworkTime returns the entry's clock, unless header or an earlier one proves that it is slow.
func (o *outageTracker) readNetworkTime(header chain.Header) time.Time {
	certifiedTime := o.genesis.GetSlotStart(header.Slot)
	if !o.certifiedAt.IsZero() && header.Slot >= o.certifiedSlot { // Otherwise network time has stepped back.
		certifiedTime = gridtimer.Latest(certifiedTime, o.certifiedTime.Add(time.Since(o.certifiedAt)))
	}
	o.certifiedTime, o.certifiedAt, o.certifiedSlot = certifiedTime, time.Now(), header.Slot
	return clampTime(gridtimer.Latest(o.certifiedTime, o.link.GetNetworkTime()))
}

// getOutageStart returns the network time at OnlineAt.
func (o *outageTracker) getOutageStart() time.Time {
	return cmp.Or(o.OnlineNetworkTime, o.openedNetworkTime)
}

// subtractHalt returns the part of outage in which the chain may have saved blocks: one slot for each block up to
// header, and all time after header's slot. An entry can only lengthen it, by sending an old header.
func (o *outageTracker) subtractHalt(outage time.Duration, header chain.Header) time.Duration {
	genesis, startHeight := o.genesis, o.OnlineHeight
	missedTime := time.Duration(header.Height-min(header.Height, startHeight)) * genesis.Parameters.BlockInterval
	uncertifiedTime := o.getOutageStart().Add(outage).Sub(genesis.GetSlotStart(header.Slot + 1))
	return min(outage, missedTime+min(max(uncertifiedTime, 0), outage))
}

func (o *outageTracker) isChainHalted() bool { return o.link.CountSlotsWithoutBlock() > haltSlots }

// isBlockMissing reports that the phone lacks the block for the packet before the previous one.
func (o *outageTracker) isBlockMissing() bool { return o.link.CountSlotsWithoutBlock() > 1 }

// measureOwnOutage returns the outage that ends with this packet, without the certified halt of the chain. A long
// outage does not end while the chain is halted, because only the next block shows how much of it was the halt.
func (o *outageTracker) measureOwnOutage(header chain.Header, networkTime time.Time) (outage time.Duration, hasEnded bool) {
	genesis, interval := o.genesis, o.genesis.Parameters.BlockInterval
	total := max(o.measureOutage(), time.Duration(o.countMissedBlocks(header.Height))*interval, o.measureMissedTime(networkTime))
	acrossOpen := o.measureOutageAcrossOpen(networkTime)
	if max(total, acrossOpen) <= maxBriefOutage {
		return total, true
	}
	if !genesis.GetSlotStart(header.Slot).After(o.getOutageStart()) {
		o.OnlineHeight = max(o.OnlineHeight, header.Height) // This block precedes the outage.
	}
	if o.isChainHalted() {
		return total, false
	}
	if outage = o.subtractHalt(total, header); outage > maxConnectTime {
		outage += max(acrossOpen-total, 0) // Without the halt, the wallet would still have been opened without a link.
	}
	return outage, true
}

// getMaxSpread lets a payment that has waited for an opening leave, and get its outcome, before the closing.
func (o *outageTracker) getMaxSpread() time.Duration {
	const closingMarginSlots = chain.MinServiceSlots / 10
	return min(maxSpread, o.link.GetParameters().ServiceHours.GetOpenDuration()-closingMarginSlots*o.genesis.Parameters.BlockInterval)
}

// advanceOnlineTime runs for each packet that is built while the phone is connected. gap is takeScheduledGap. If a
// long outage ends with the packet, it returns the function that draws an Order.LeavesAt, and otherwise nil.
func (o *outageTracker) advanceOnlineTime(header chain.Header, gap time.Duration) (drawDeparture func() uint64) {
	book, now, interval := o.book, o.wallClock.readTime(), o.genesis.Parameters.BlockInterval
	networkTime := o.readNetworkTime(header)
	outage, hasEnded := o.measureOwnOutage(header, networkTime)
	if o.awaitsBlock = !hasEnded; !hasEnded {
		return nil
	}
	defer clear(o.creationTimes)
	if !o.hasConnected {
		o.batch.stageAccount() // for ConnectedAt at the next Open
	}
	wasInOutage, spreadCount := outage > maxBriefOutage, min(outage, o.getMaxSpread())/interval
	o.OnlineAt, o.OnlineHeight, o.OnlineNetworkTime = now, header.Height, networkTime
	o.ConnectedAt, o.ConnectedNetworkTime, o.ClockLag = now, networkTime, networkTime.Sub(now)
	o.connectedAt, o.hasConnected = time.Now(), true
	if !wasInOutage {
		elapsed := o.OnlineRemainder + gap
		book.OnlineCount, o.OnlineRemainder = book.OnlineCount+uint64(elapsed/interval), elapsed%interval
		return nil
	}
	// The gap was no online time. One slot makes each delay that had ended less than OnlineCount.
	book.OnlineCount, o.OnlineRemainder = book.OnlineCount+1, 0
	drawDeparture = func() uint64 { return book.OnlineCount + rand.Uint64N(max(uint64(spreadCount), 1)) }
	signedLeavesAt := drawDeparture() // Signed orders leave together, and the minimum of several draws would be early.
	for _, order := range book.Orders {
		if o.isDelayable(order) && order.LeavesAt < book.OnlineCount {
			book.MarkChanged(order)
			if order.LeavesAt = signedLeavesAt; !o.hasUnacknowledged(order) {
				order.LeavesAt = drawDeparture()
			}
			o.batch.stageAccount()
		}
	}
	o.alignSignedDelays()
	return drawDeparture
}

// alignSignedDelays ends the delay of each order with an unacknowledged transaction at the earliest delay of any
// order, since listDelayedSequences releases the transaction then.
func (o *outageTracker) alignSignedDelays() {
	earliest := uint64(math.MaxUint64)
	for _, order := range o.book.Orders {
		if order.LeavesAt >= o.book.OnlineCount && o.mayBeUnsent(order) {
			earliest = min(earliest, order.LeavesAt)
		}
	}
	for _, order := range o.book.Orders {
		if order.LeavesAt > earliest && o.hasUnacknowledged(order) {
			o.book.MarkChanged(order)
			order.LeavesAt = earliest
		}
	}
}

// noteLostLink runs before each packet that is built while the phone is not connected. It revokes the acknowledgements,
// since an entry may have lost what it acknowledged. It keeps those of an order whose delay has just ended: that has left
// at a random time, and would otherwise get a new delay whenever an outage precedes its reply.
func (o *outageTracker) noteLostLink() {
	var kept []*orderbook.Transaction
	for _, order := range o.book.Orders {
		if count := o.book.OnlineCount; order.LeavesAt > 0 && order.LeavesAt <= count && count < order.LeavesAt+outbox.ReplyLag {
			kept = append(kept, o.book.ListTransactions(order)...)
		}
	}
	for _, transaction := range o.book.Transactions {
		if !slices.Contains(kept, transaction) {
			o.setUnacknowledged(transaction.Sequence, true)
		}
	}
}

// setUnacknowledged adds the transaction with sequence to Unacknowledged, or removes it.
func (o *outageTracker) setUnacknowledged(sequence uint64, isUnacknowledged bool) {
	sequences := &o.Unacknowledged
	index, found := slices.BinarySearch(*sequences, sequence)
	if found == isUnacknowledged {
		return
	}
	if o.batch.stageAccount(); found {
		*sequences = slices.Delete(*sequences, index, index+1)
	} else {
		*sequences = slices.Insert(*sequences, index, sequence)
	}
}

// noteAcknowledged records that transactions have reached an entry.
func (o *outageTracker) noteAcknowledged(transactions []ledger.Transaction) {
	for _, open := range o.book.Transactions {
		isOpen := func(sent ledger.Transaction) bool { return bytes.Equal(sent, open.Signed) }
		if slices.ContainsFunc(transactions, isOpen) {
			o.setUnacknowledged(open.Sequence, false)
		}
	}
}

// directSend is a call of SendDirectly.
type directSend struct {
	orderNumber uint64
	callTime
}

// noteCreation precedes the first commit of order.
func (o *outageTracker) noteCreation(order *orderbook.Order) {
	if o.creationTimes == nil {
		o.creationTimes = make(map[uint64]callTime)
	}
	o.creationTimes[order.Number] = o.wallClock.readCallTime()
}

// wasCreatedOnline reports whether the link has worked since order was added, with no suspension in between.
func (o *outageTracker) wasCreatedOnline(order *orderbook.Order) bool {
	created, found := o.creationTimes[order.Number]
	if !found || o.wallClock.measureAge(created)-time.Since(created.monotonic) > time.Second {
		return false
	}
	workingSince := o.link.GetWorkingSince()
	return !workingSince.IsZero() && !created.monotonic.Before(workingSince)
}

// noteDirectSend exempts order from the outage before this call. It does not outlast the session.
func (o *outageTracker) noteDirectSend(order *orderbook.Order) {
	o.directSends = slices.DeleteFunc(o.directSends, func(send directSend) bool { return !o.wallClock.isRecentSend(send.callTime) })
	o.directSends = append(o.directSends, directSend{order.Number, o.wallClock.readCallTime()})
}

// isDelayable reports whether an outage that ends now delays order. For one that is sent directly, the outage counts from
// that call: the user has not chosen to send it at a later reconnection.
func (o *outageTracker) isDelayable(order *orderbook.Order) bool {
	if order.IsTakeover() && o.book.IsTakeoverRequested { // A lost phone can pay until it has left.
		return false
	}
	return o.mayBeUnsent(order) && !o.wasCreatedOnline(order) && !slices.ContainsFunc(o.directSends, func(send directSend) bool {
		return send.orderNumber == order.Number && o.wallClock.isRecentSend(send.callTime)
	})
}

// mayBeUnsent reports whether any row of order could first reach the ledger at the
// reconnection. That is so unless all are signed and acknowledged, and the link has held since.
func (o *outageTracker) mayBeUnsent(order *orderbook.Order) bool {
	return order.IsSentByPhone() && (order.HasRow(orderbook.StatusQueued) || o.hasUnacknowledged(order))
}

func (o *outageTracker) hasUnacknowledged(order *orderbook.Order) bool {
	return slices.ContainsFunc(o.book.ListTransactions(order), func(transaction *orderbook.Transaction) bool {
		return slices.Contains(o.Unacknowledged, transaction.Sequence)
	})
}

// isDelayed reports whether order waits after an outage, or will when the present one ends.
func (o *outageTracker) isDelayed(order *orderbook.Order) bool {
	return order.LeavesAt > o.book.OnlineCount || o.isInOutage() && o.isDelayable(order)
}

// listDelayedSequences returns the unacknowledged transactions that wait. They join an unsent order that is not delayed,
// because the ledger then shows the account anyway. An acknowledged one may have executed long ago.
func (o *outageTracker) listDelayedSequences() (sequences []uint64) {
	for _, order := range o.book.Orders {
		if !o.mayBeUnsent(order) {
			continue
		}
		if !o.isDelayed(order) {
			return nil
		}
		for _, transaction := range o.book.ListTransactions(order) {
			if slices.Contains(o.Unacknowledged, transaction.Sequence) {
				sequences = append(sequences, transaction.Sequence)
			}
		}
	}
	return sequences
}

// areOrdersDelayed reports whether the wallet keeps back all its signed transactions.
func (o *outageTracker) areOrdersDelayed() (hasDelayed bool) {
	for _, order := range o.book.Orders {
		if !order.IsSentByPhone() || order.Status == orderbook.StatusHeld {
			continue
		}
		if !o.isDelayed(order) {
			return false
		}
		hasDelayed = true
	}
	return hasDelayed
}

// estimateDeparture returns Payment.LeavesAt.
func (o *outageTracker) estimateDeparture(order *orderbook.Order) time.Time {
	if order.IsFinal() || order.LeavesAt <= o.book.OnlineCount {
		return time.Time{}
	}
	delay := time.Duration(order.LeavesAt-o.book.OnlineCount) * o.genesis.Parameters.BlockInterval
	start := o.OnlineAt
	if o.isInOutage() {
		start = o.wallClock.readTime()
	}
	networkStart := start.Add(o.ClockLag)
	return start.Add(o.link.GetParameters().ServiceHours.AddOpenTime(networkStart, delay).Sub(networkStart))
}
