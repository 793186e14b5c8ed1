package client

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// accountReader holds the user's requests for the balance and the incoming payments, and follows the pages that answer
// them. arrivals.go has the reading that needs no statement. Nothing of it is stored.
type accountReader struct {
	config     *Config
	genesis    *chain.Genesis
	key        ed25519.PrivateKey
	wallClock  wallClock
	link       headerSource
	batch      *recordBatch
	book       *orderbook.Book
	blockClock *blockClock
	viewKeys   *viewKeyCache
	balance    *balanceTracker
	packets    *packetLog
	parts      *partTable
	outage     *outageTracker
	incoming   *incomingList
	carrier    *codeCarrier
	fork       *forkDetector
	headers    *headerWaitList

	// balanceFrom and incomingFrom are the first packets whose answers are recent enough. Zero means no request.
	balanceFrom, incomingFrom uint64
	// nextIncomingFrom is the incomingFrom of a request that is newer than the statement of incomingCursor.
	nextIncomingFrom uint64
	// lastCall is the latest request, and leavesAt is Order.LeavesAt for it.
	lastCall callTime
	leavesAt uint64
	// incomingCursor is set once a statement has fixed incomingEnd.
	incomingCursor *pageCursor
	incomingEnd    ledger.Checkpoint
	incomingHeight uint64
	incomingTime   time.Time
	// arrivals is set if they, and no statement, have fixed incomingEnd, until the reading has all their predecessors.
	arrivals *arrivalsReading
	// backlog is the latest unverified page of a ledger.DecodeBacklog.
	backlog ledger.Page
	// isRequestedByCode is set from RequestIncomingByCode until the reading ends.
	isRequestedByCode bool
	// needsStatement is set by RequestBalance, which arrivals do not answer.
	needsStatement bool
	// inconclusiveCount counts the arrivals that have not answered balanceFrom. From maxInconclusive on, the query asks for a
	// statement alone. Arrivals then continue the reading, which is faster than pages.
	inconclusiveCount int
	// isBehind is set while the last answer has shown unread incoming payments. Their queries are then urgent, since the
	// backlog grows while they wait.
	isBehind bool
	// arrivalsHeight dates the ledger.QueryArrivals for incomingFrom.
	arrivalsHeight uint64
}

// pageCursor is the proven position at which the next page must end.
type pageCursor struct {
	end ledger.Checkpoint
	// packet is the one whose answer set end.
	packet uint64
}

// RequestBalance asks for a proof of the account in the next payload packets. It returns at
// once; Config.OnAccountUpdate and GetBalance give the result. An outage that lasts for over two minutes after the
// call delays the query, as it would a payment. Another call ends that delay.
func (c *Client) RequestBalance() error { return c.wallet.requestQuery(false) }

// RequestIncoming is RequestBalance followed by the pages of the latest Config.HistoryLimit incoming payments.
func (c *Client) RequestIncoming() error { return c.wallet.requestQuery(true) }

// RequestIncomingByCode is RequestIncoming for SignHistoryCode alone. It adds no query to this phone's packets: one that
// left at the reconnection would identify the phone.
func (c *Client) RequestIncomingByCode() {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	c.wallet.reader.isRequestedByCode, c.wallet.reader.incomingCursor = true, nil // Its statement can be of any age.
}

// GetBalance returns the last proven state of the account. Each confirmed payment and each proven arrival changes its
// Amount too. It needs no network.
func (c *Client) GetBalance() Balance {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return c.wallet.reader.getBalance()
}

func (w *wallet) requestQuery(includeIncoming bool) error {
	w.mutex.Lock()
	defer w.unlock()
	if w.hasFailed() {
		return w.getFailure()
	}
	w.reader.addRequest(includeIncoming)
	w.planner.noteRequest()
	return nil
}

func (r *accountReader) isRequested() bool { return r.balanceFrom != 0 || r.incomingFrom != 0 }

func (r *accountReader) getBalance() Balance {
	balance := r.balance.Proven
	balance.IncomingHeight = r.incoming.ReadHeight
	if r.isNumberKnown() {
		balance.Account = AccountFromIndex(r.book.Number)
	}
	balance.QueryPending = r.isRequested() || !r.book.Synchronized
	balance.QueryDelayed = r.book.Synchronized && r.isRequested() && r.leavesAt > r.book.OnlineCount
	return balance
}

func (r *accountReader) isNumberKnown() bool {
	return r.book.Synchronized || r.config.Credentials.Enrolled
}

// addRequest is RequestIncoming if includeIncoming is set, and otherwise RequestBalance.
func (r *accountReader) addRequest(includeIncoming bool) {
	r.lastCall, r.leavesAt = r.wallClock.readCallTime(), 0
	// A pending request is not renewed, or frequent calls would keep it from completing.
	r.balanceFrom = cmp.Or(r.balanceFrom, r.packets.last+1)
	r.needsStatement = r.needsStatement || !includeIncoming
	if includeIncoming || !r.config.Offline && slices.ContainsFunc(r.carrier.codes, r.carrier.isUnreadSale) { // A balance alone can hide a fork that undid the sale.
		if header, _ := r.link.GetLatestHeader(); r.incomingFrom == 0 {
			r.incomingFrom, r.arrivalsHeight = r.packets.last+1, header.Height-header.Height%arrivalsHeightStep
		}
	}
	if includeIncoming && r.config.Offline {
		r.incomingCursor = nil // No packet makes it expire, and its statement can be of any age.
	} else if includeIncoming && r.incomingCursor != nil {
		r.nextIncomingFrom = cmp.Or(r.nextIncomingFrom, r.packets.last+1)
	}
}

// isQueryDelayable is isDelayable for RequestBalance and RequestIncoming, whose query names the account to an exit.
func (r *accountReader) isQueryDelayable() bool {
	// An unsynchronized wallet queries its account at the connection anyway.
	return r.book.Synchronized && r.isRequested() && !r.wallClock.isRecentSend(r.lastCall)
}

// isQueryDelayed is isDelayed for RequestBalance and RequestIncoming.
func (r *accountReader) isQueryDelayed() bool {
	return r.isQueryDelayable() && (r.leavesAt > r.book.OnlineCount || r.outage.isInOutage())
}

// delayRequests follows a long outage, and reports whether it has drawn a new departure for the requests.
func (r *accountReader) delayRequests(drawDeparture func() uint64) bool {
	if !r.isQueryDelayable() || r.leavesAt >= r.book.OnlineCount {
		return false
	}
	r.leavesAt = drawDeparture()
	return true
}

// advanceQueries completes or continues the requests that a proven statement from networkTime answers.
func (r *accountReader) advanceQueries(packet uint64, statement *ledger.Statement, networkTime time.Time) {
	isRequestedByCode := packet == 0 && r.isRequestedByCode
	if packet == 0 {
		packet = math.MaxUint64 // The user has just had the code carried.
	} else if packet = r.parts.getAskedPacket(packet); packet < r.incomingFrom {
		// A statement from before the request is read, and the request remains. To ignore it would make a later query depend on
		// the time of a reply, since that sets incomingFrom of a caller that repeats its requests.
		r.nextIncomingFrom = max(r.nextIncomingFrom, r.incomingFrom)
	}
	startsReading := (isRequestedByCode || r.incomingFrom != 0) && r.incomingCursor == nil &&
		statement.Height >= r.incoming.ReadHeight && (r.inconclusiveCount < maxInconclusive || isRequestedByCode)
	endsBalanceRequest := r.balanceFrom != 0 && packet >= r.balanceFrom
	if endsBalanceRequest {
		r.balanceFrom, r.inconclusiveCount, r.needsStatement = 0, 0, false
	}
	if startsReading || endsBalanceRequest && r.incomingFrom == 0 && r.fork.Read.Count > 0 && !r.config.Offline {
		r.fork.startSearch(statement.Received, statement.Height)
	}
	if startsReading && r.fork.err == nil {
		r.startIncomingReading(packet, statement.Received, statement.Height, networkTime)
	}
}

// startIncomingReading follows the proof, in the answer to packet, that the received history ends at end after the block at height.
func (r *accountReader) startIncomingReading(packet uint64, end ledger.Checkpoint, height uint64, networkTime time.Time) {
	if packet >= r.nextIncomingFrom {
		r.nextIncomingFrom = 0
	}
	r.incomingEnd, r.incomingHeight, r.incomingTime, r.arrivals = end, height, networkTime, nil
	r.moveIncomingCursor(pageCursor{end: end, packet: min(packet, r.packets.last)}, end.Height)
}

// moveIncomingCursor continues at cursor, or ends the request if no entry before it is missing. No such entry is above
// maxHeight.
func (r *accountReader) moveIncomingCursor(cursor pageCursor, maxHeight uint64) {
	knownEnd := r.incoming.findHistoryStart(r.incomingEnd.Count)
	for _, entry := range slices.Backward(r.incoming.payments) {
		if entry.Index == knownEnd {
			knownEnd++
		}
	}
	r.incomingCursor = &cursor
	retention := r.incoming.getRetention()
	mayBeRetained := retention.Select != nil && maxHeight > retention.Height && cursor.end.Count > r.incoming.ReadCount
	if knownEnd >= cursor.end.Count && !mayBeRetained {
		r.incoming.ReadCount, r.incoming.ReadHeight = r.incomingEnd.Count, r.incomingHeight
		r.incomingFrom, r.incomingCursor, r.balance.Proven.IncomingTime = r.nextIncomingFrom, nil, r.incomingTime
		r.nextIncomingFrom, r.isRequestedByCode = 0, false
		r.incoming.ReadAccumulator = r.incomingEnd.Accumulator
		r.batch.stageAccount()
		r.batch.stage(clockKey, encodeRecord(r.blockClock))
	}
	for _, code := range r.carrier.codes {
		r.carrier.dateCarried(code)
	}
}

// applyReceivedPage consumes a page that continues the cursor. Any other page is a repeat or a forgery, and is ignored.
func (r *accountReader) applyReceivedPage(packet uint64, page *ledger.Page) {
	if r.fork.advanceSearches(page); r.fork.err != nil {
		return
	}
	if cursor := r.incomingCursor; cursor == nil || len(page.Received) == 0 || !page.Verify(cursor.end) {
		return
	}
	r.incoming.listReceived(page.Received, r.incomingEnd.Count)
	r.moveIncomingCursor(pageCursor{end: page.Start, packet: cmp.Or(packet, r.packets.last)}, page.Received[0].Height)
	r.endArrivals()
	r.applyBacklog(packet)
}

// expireCursor abandons a reading whose next page no exit has supplied.
func (r *accountReader) expireCursor() {
	if r.incomingCursor != nil && r.packets.last > r.incomingCursor.packet+pageTimeoutPackets*incomingQueryPeriod {
		r.incomingCursor = nil
	}
}
