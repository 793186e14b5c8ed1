package client

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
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

// onlineState is what the wallet knows about its link without storing it.
type onlineState struct {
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

// loadOnlineTime needs w.book. OnlineAt is current only if an order waits; otherwise the outage counts from Open.
func (w *wallet) loadOnlineTime() {
	account := &w.account
	if account.ConnectedNetworkTime.IsZero() { // 0.3.0 stored no acknowledgements, and a wallet without a session has none.
		for _, transaction := range w.book.Transactions {
			w.setUnacknowledged(transaction.Sequence, true)
		}
	}
	if account.OnlineAt.IsZero() || !slices.ContainsFunc(w.book.Orders, w.mayBeUnsent) {
		account.OnlineAt, account.OnlineHeight, account.OnlineNetworkTime = readWallClock(w.config), 0, time.Time{}
	} else if account.OnlineNetworkTime.IsZero() {
		// Without a known lag, a clock that is merely slow cannot be told from one that stopped.
		account.OnlineNetworkTime = account.OnlineAt.Add(account.ClockLag)
		if account.OnlineNetworkTime.Before(account.ConnectedNetworkTime) { // A fast clock has been corrected.
			account.OnlineNetworkTime = account.ConnectedNetworkTime
		}
	}
	w.packets.connectedAt, w.packets.openedNetworkTime = time.Now(), readWallClock(w.config).Add(account.ClockLag)
}

// storeFirstSession takes effect once, in the first session, since the app may be closed before its first packet.
// A header can precede that session: a backup entry sends one while it is only the standby.
func (w *wallet) storeFirstSession() {
	w.mutex.Lock()
	defer w.unlock()
	if w.failure != nil || !w.link.IsConnected() || w.hasCheckedClock.Swap(true) {
		return
	}
	now, networkTime := readWallClock(w.config), clampTime(w.link.GetNetworkTime())
	if w.account.OnlineNetworkTime.Sub(networkTime) > maxConnectTime && !w.account.ConnectedNetworkTime.IsZero() {
		w.account.OnlineNetworkTime = w.account.ConnectedNetworkTime // loadOnlineTime has used an outdated ClockLag.
		w.stageAccount()
	}
	if networkTime.Sub(now.Add(w.account.ClockLag)).Abs() > maxConnectTime {
		w.account.ClockLag = networkTime.Sub(now)
		w.stageAccount()
	}
	if w.wasOpenedWithLink() { // Otherwise the first packet needs the previous value.
		w.account.ConnectedAt, w.account.ConnectedNetworkTime = now, networkTime
		w.stageAccount()
	}
	_ = w.commit() // Recorded in w.failure.
}

// wasOpenedWithLink is meaningful between the first session and the first connected packet.
func (w *wallet) wasOpenedWithLink() bool {
	return w.link.GetFirstSessionTime().Sub(w.packets.connectedAt) <= maxConnectTime
}

// measureOutageAcrossOpen returns 0 unless the wallet was opened without a link and this is its first connected packet.
func (w *wallet) measureOutageAcrossOpen(networkTime time.Time) time.Duration {
	if w.packets.hasConnected || w.wasOpenedWithLink() {
		return 0
	}
	if w.account.ConnectedNetworkTime.IsZero() {
		return maxSpread
	}
	return max(readWallClock(w.config).Sub(w.account.ConnectedAt).Abs(), networkTime.Sub(w.account.ConnectedNetworkTime))
}

// measureOutage returns the time since the last connected packet. A wall clock that has stepped back, as after an
// empty battery, hides that time, so the size of the step or the monotonic clock stands in for it.
func (w *wallet) measureOutage() time.Duration {
	return max(readWallClock(w.config).Sub(w.account.OnlineAt).Abs(), time.Since(w.packets.connectedAt))
}

// countMissedBlocks measures an outage that spans a restart, which no local clock may show. It returns 0 after the
// first connected packet, so that an entry cannot delay payments by sending old headers and then new ones.
func (w *wallet) countMissedBlocks(height uint64) uint64 {
	if w.packets.hasConnected || w.account.OnlineHeight == 0 {
		return 0
	}
	return height - min(height, w.account.OnlineHeight)
}

// measureMissedTime is countMissedBlocks by the entry's clock, which also advances in a halt.
func (w *wallet) measureMissedTime(networkTime time.Time) time.Duration {
	if w.packets.hasConnected || w.account.OnlineNetworkTime.IsZero() {
		return 0
	}
	return networkTime.Sub(w.account.OnlineNetworkTime)
}

// isInOutage reports whether the next connected packet may delay the unstarted orders.
func (w *wallet) isInOutage() bool {
	return w.packets.awaitsBlock || w.measureOutage() > maxBriefOutage
}

// checkOnline runs once for each packet, and reports whether it counts as connected. A session proves nothing: it
// outlasts a suspension, and a firewall may pass only its small datagrams. So an onion or a new session must have been
// acknowledged since a recent previous packet.
func (w *wallet) checkOnline() bool {
	packets, now, count := &w.packets, readWallClock(w.config), w.link.GetAcknowledgedCount()
	maxGap := max(maxBriefOutage, 2*w.config.Network.genesis.Parameters.BlockInterval)
	isProven := count != packets.acknowledgedCount && now.Sub(packets.builtAt).Abs() <= maxGap
	packets.builtAt, packets.acknowledgedCount = now, count
	return w.link.IsConnected() && (isProven || !packets.hasConnected)
}

// takeScheduledGap runs once for each packet, and returns the time that the schedule has put since the previous one.
func (w *wallet) takeScheduledGap() time.Duration {
	previous := w.packets.scheduledTime
	w.packets.scheduledTime = w.link.GetScheduledTime()
	return w.packets.scheduledTime - previous
}

// readNetworkTime returns the entry's clock, unless header or an earlier one proves that it is slow.
func (w *wallet) readNetworkTime(header chain.Header) time.Time {
	packets := &w.packets
	certifiedTime := w.config.Network.genesis.GetSlotStart(header.Slot)
	if !packets.certifiedAt.IsZero() && header.Slot >= packets.certifiedSlot { // Otherwise network time has stepped back.
		certifiedTime = gridtimer.Latest(certifiedTime, packets.certifiedTime.Add(time.Since(packets.certifiedAt)))
	}
	packets.certifiedTime, packets.certifiedAt, packets.certifiedSlot = certifiedTime, time.Now(), header.Slot
	return clampTime(gridtimer.Latest(packets.certifiedTime, w.link.GetNetworkTime()))
}

// getOutageStart returns the network time at account.OnlineAt.
func (w *wallet) getOutageStart() time.Time {
	return cmp.Or(w.account.OnlineNetworkTime, w.packets.openedNetworkTime)
}

// subtractHalt returns the part of outage in which the chain may have saved blocks: one slot for each block up to
// header, and all time after header's slot. An entry can only lengthen it, by sending an old header.
func (w *wallet) subtractHalt(outage time.Duration, header chain.Header) time.Duration {
	genesis, startHeight := w.config.Network.genesis, w.account.OnlineHeight
	missedTime := time.Duration(header.Height-min(header.Height, startHeight)) * genesis.Parameters.BlockInterval
	uncertifiedTime := w.getOutageStart().Add(outage).Sub(genesis.GetSlotStart(header.Slot + 1))
	return min(outage, missedTime+min(max(uncertifiedTime, 0), outage))
}

func (w *wallet) isChainHalted() bool { return w.link.CountSlotsWithoutBlock() > haltSlots }

// measureOwnOutage returns the outage that ends with this packet, without the certified halt of the chain. A long
// outage does not end while the chain is halted, because only the next block shows how much of it was the halt.
func (w *wallet) measureOwnOutage(header chain.Header, networkTime time.Time) (outage time.Duration, hasEnded bool) {
	genesis, interval := w.config.Network.genesis, w.config.Network.genesis.Parameters.BlockInterval
	total := max(w.measureOutage(), time.Duration(w.countMissedBlocks(header.Height))*interval, w.measureMissedTime(networkTime))
	acrossOpen := w.measureOutageAcrossOpen(networkTime)
	if max(total, acrossOpen) <= maxBriefOutage {
		return total, true
	}
	if !genesis.GetSlotStart(header.Slot).After(w.getOutageStart()) {
		w.account.OnlineHeight = max(w.account.OnlineHeight, header.Height) // This block precedes the outage.
	}
	if w.isChainHalted() {
		return total, false
	}
	if outage = w.subtractHalt(total, header); outage > maxConnectTime {
		outage += max(acrossOpen-total, 0) // Without the halt, the wallet would still have been opened without a link.
	}
	return outage, true
}

// advanceOnlineTime runs for each packet that is built while the phone is connected. gap is takeScheduledGap.
func (w *wallet) advanceOnlineTime(header chain.Header, gap time.Duration) {
	book, now, interval := w.book, readWallClock(w.config), w.config.Network.genesis.Parameters.BlockInterval
	networkTime := w.readNetworkTime(header)
	outage, hasEnded := w.measureOwnOutage(header, networkTime)
	if w.packets.awaitsBlock = !hasEnded; !hasEnded {
		return
	}
	defer clear(w.packets.creationTimes)
	if !w.packets.hasConnected {
		w.stageAccount() // for ConnectedAt at the next Open
	}
	wasInOutage, spreadCount := outage > maxBriefOutage, min(outage, maxSpread)/interval
	w.account.OnlineAt, w.account.OnlineHeight, w.account.OnlineNetworkTime = now, header.Height, networkTime
	w.account.ConnectedAt, w.account.ConnectedNetworkTime, w.account.ClockLag = now, networkTime, networkTime.Sub(now)
	w.packets.connectedAt, w.packets.hasConnected = time.Now(), true
	if !wasInOutage {
		elapsed := w.account.OnlineRemainder + gap
		book.OnlineCount, w.account.OnlineRemainder = book.OnlineCount+uint64(elapsed/interval), elapsed%interval
		return
	}
	// The gap was no online time. One slot makes each delay that had ended less than OnlineCount.
	book.OnlineCount, w.account.OnlineRemainder, w.account.Reading = book.OnlineCount+1, 0, readingState{}
	drawDeparture := func() uint64 { return book.OnlineCount + rand.Uint64N(max(uint64(spreadCount), 1)) }
	signedLeavesAt := drawDeparture() // Signed orders leave together, and the minimum of several draws would be early.
	for _, order := range book.Orders {
		if w.isDelayable(order) && order.LeavesAt < book.OnlineCount {
			book.MarkChanged(order)
			if order.LeavesAt = signedLeavesAt; !w.hasUnacknowledged(order) {
				order.LeavesAt = drawDeparture()
			}
			w.stageAccount()
		}
	}
	w.alignSignedDelays()
	if queries := &w.queries; w.isQueryDelayable() && queries.leavesAt < book.OnlineCount {
		queries.leavesAt, queries.frozenUntil = drawDeparture(), 0
	}
}

// alignSignedDelays ends the delay of each order with an unacknowledged transaction at the earliest delay of any
// order, since listDelayedSequences releases the transaction then.
func (w *wallet) alignSignedDelays() {
	earliest := uint64(math.MaxUint64)
	for _, order := range w.book.Orders {
		if order.LeavesAt >= w.book.OnlineCount && w.mayBeUnsent(order) {
			earliest = min(earliest, order.LeavesAt)
		}
	}
	for _, order := range w.book.Orders {
		if order.LeavesAt > earliest && w.hasUnacknowledged(order) {
			w.book.MarkChanged(order)
			order.LeavesAt = earliest
		}
	}
}

// isQueryDelayable is isDelayable for RequestBalance and RequestIncoming, whose query names the account to an exit.
func (w *wallet) isQueryDelayable() bool {
	// An unsynchronized wallet queries its account at the connection anyway.
	return w.book.Synchronized && w.queries.isRequested() && !w.isRecentSend(w.queries.lastCall)
}

// isQueryDelayed is isDelayed for RequestBalance and RequestIncoming.
func (w *wallet) isQueryDelayed() bool {
	return w.isQueryDelayable() && (w.queries.leavesAt > w.book.OnlineCount || w.isInOutage())
}

// noteLostLink runs before each packet that is built while the phone is not connected. It revokes the acknowledgements,
// since an entry may have lost what it acknowledged. It keeps those of an order whose delay has just ended: that has left
// at a random time, and would otherwise get a new delay whenever an outage precedes its reply.
func (w *wallet) noteLostLink() {
	var kept []*orderbook.Transaction
	for _, order := range w.book.Orders {
		if count := w.book.OnlineCount; order.LeavesAt > 0 && order.LeavesAt <= count && count < order.LeavesAt+outbox.ReplyLag {
			kept = append(kept, w.book.ListTransactions(order)...)
		}
	}
	for _, transaction := range w.book.Transactions {
		if !slices.Contains(kept, transaction) {
			w.setUnacknowledged(transaction.Sequence, true)
		}
	}
}

// setUnacknowledged adds the transaction with sequence to account.Unacknowledged, or removes it.
func (w *wallet) setUnacknowledged(sequence uint64, isUnacknowledged bool) {
	sequences := &w.account.Unacknowledged
	index, found := slices.BinarySearch(*sequences, sequence)
	if found == isUnacknowledged {
		return
	}
	if w.stageAccount(); found {
		*sequences = slices.Delete(*sequences, index, index+1)
	} else {
		*sequences = slices.Insert(*sequences, index, sequence)
	}
}

// handleAcknowledgement stores that the transactions of packet have reached an entry.
func (w *wallet) handleAcknowledgement(packet uint64) {
	w.mutex.Lock()
	defer w.unlock()
	index := slices.IndexFunc(w.packets.sent, func(sent *sentRequest) bool { return sent.packet == packet })
	if index < 0 || w.failure != nil {
		return
	}
	for _, open := range w.book.Transactions {
		isOpen := func(sent ledger.Transaction) bool { return bytes.Equal(sent, open.Signed) }
		if slices.ContainsFunc(w.packets.sent[index].transactions, isOpen) {
			w.setUnacknowledged(open.Sequence, false)
		}
	}
	_ = w.commit() // Recorded in w.failure.
}

// callTime is the time of a call by both clocks: the monotonic one may stop in a suspension, and the wall clock may step.
type callTime struct{ monotonic, wall time.Time }

func (w *wallet) readCallTime() callTime { return callTime{time.Now(), readWallClock(w.config)} }

func (w *wallet) measureAge(call callTime) time.Duration {
	return max(time.Since(call.monotonic), readWallClock(w.config).Sub(call.wall).Abs())
}

// directSend is a call of SendDirectly.
type directSend struct {
	orderNumber uint64
	callTime
}

// noteCreation precedes the first commit of order.
func (w *wallet) noteCreation(order *orderbook.Order) {
	if w.packets.creationTimes == nil {
		w.packets.creationTimes = make(map[uint64]callTime)
	}
	w.packets.creationTimes[order.Number] = w.readCallTime()
}

// wasCreatedOnline reports whether the link has worked since order was added, with no suspension in between.
func (w *wallet) wasCreatedOnline(order *orderbook.Order) bool {
	created, found := w.packets.creationTimes[order.Number]
	if !found || w.measureAge(created)-time.Since(created.monotonic) > time.Second {
		return false
	}
	workingSince := w.link.GetWorkingSince()
	return !workingSince.IsZero() && !created.monotonic.Before(workingSince)
}

// noteDirectSend exempts order from the outage before this call. It does not outlast the session.
func (w *wallet) noteDirectSend(order *orderbook.Order) {
	w.packets.directSends = slices.DeleteFunc(w.packets.directSends, func(send directSend) bool { return !w.isRecentSend(send.callTime) })
	w.packets.directSends = append(w.packets.directSends, directSend{order.Number, w.readCallTime()})
}

func (w *wallet) isRecentSend(send callTime) bool { return w.measureAge(send) <= maxBriefOutage }

// isDelayable reports whether an outage that ends now delays order. For one that is sent directly, the outage counts from
// that call: the user has not chosen to send it at a later reconnection.
func (w *wallet) isDelayable(order *orderbook.Order) bool {
	return w.mayBeUnsent(order) && !w.wasCreatedOnline(order) && !slices.ContainsFunc(w.packets.directSends, func(send directSend) bool {
		return send.orderNumber == order.Number && w.isRecentSend(send.callTime)
	})
}

// mayBeUnsent reports whether any row of order could first reach the ledger at the
// reconnection. That is so unless all are signed and acknowledged, and the link has held since.
func (w *wallet) mayBeUnsent(order *orderbook.Order) bool {
	return order.IsSentByPhone() && (order.HasRow(orderbook.StatusQueued) || w.hasUnacknowledged(order))
}

func (w *wallet) hasUnacknowledged(order *orderbook.Order) bool {
	return slices.ContainsFunc(w.book.ListTransactions(order), func(transaction *orderbook.Transaction) bool {
		return slices.Contains(w.account.Unacknowledged, transaction.Sequence)
	})
}

// isDelayed reports whether order waits after an outage, or will when the present one ends.
func (w *wallet) isDelayed(order *orderbook.Order) bool {
	return order.LeavesAt > w.book.OnlineCount || w.isInOutage() && w.isDelayable(order)
}

// listDelayedSequences returns the unacknowledged transactions that wait. They join an unsent order that is not delayed,
// because the ledger then shows the account anyway. An acknowledged one may have executed long ago.
func (w *wallet) listDelayedSequences() (sequences []uint64) {
	for _, order := range w.book.Orders {
		if !w.mayBeUnsent(order) {
			continue
		}
		if !w.isDelayed(order) {
			return nil
		}
		for _, transaction := range w.book.ListTransactions(order) {
			if slices.Contains(w.account.Unacknowledged, transaction.Sequence) {
				sequences = append(sequences, transaction.Sequence)
			}
		}
	}
	return sequences
}

// areOrdersDelayed reports whether the wallet keeps back all its signed transactions.
func (w *wallet) areOrdersDelayed() (hasDelayed bool) {
	for _, order := range w.book.Orders {
		if !order.IsSentByPhone() || order.Status == orderbook.StatusHeld {
			continue
		}
		if !w.isDelayed(order) {
			return false
		}
		hasDelayed = true
	}
	return hasDelayed
}

// estimateDeparture returns Payment.LeavesAt.
func (w *wallet) estimateDeparture(order *orderbook.Order) time.Time {
	if order.IsFinal() || order.LeavesAt <= w.book.OnlineCount {
		return time.Time{}
	}
	delay := time.Duration(order.LeavesAt-w.book.OnlineCount) * w.config.Network.genesis.Parameters.BlockInterval
	if w.isInOutage() {
		return readWallClock(w.config).Add(delay)
	}
	return w.account.OnlineAt.Add(delay)
}
