package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

const (
	// pageTimeoutPackets restarts paging after that many requests without an answer: an exit may lack the
	// blocks, and a page's height is an unverified hint.
	pageTimeoutPackets = 8
	// incomingQueryPeriod gives any query one packet in this many while transactions are queued.
	incomingQueryPeriod = 4
	// maxInconclusive is the number of arrivals that may delay a statement.
	maxInconclusive = 4
	// arrivalsHeightStep is the precision of the height in a ledger.QueryArrivals.
	arrivalsHeightStep = ledger.ArrivalsLifetime / 3
)

// queryState tracks the account queries in progress. Only scan is durable.
type queryState struct {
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
	scan           *historyScan
	scanKeys       []string // of the scans that the Store has
	// lastPacket carried a query, or had none waiting.
	lastPacket uint64

	// Packets below frozenUntil carry frozen, the query from before the latest reply.
	frozen      plannedQuery
	frozenUntil uint64
}

func (s *queryState) isRequested() bool { return s.balanceFrom != 0 || s.incomingFrom != 0 }

// pageCursor is the proven position at which the next page must end.
type pageCursor struct {
	end ledger.Checkpoint
	// packet is the one whose answer set end.
	packet uint64
}

// historyScan pages a sent history backwards from a proven end.
type historyScan struct {
	provenPage
	// isStaged is set while the stored record is current.
	isStaged bool
	// requestCount counts the requests, of any session, since the page was last extended.
	requestCount int
}

func (s *historyScan) countRequest() { s.requestCount, s.isStaged = s.requestCount+1, false }

func (s *historyScan) isTimedOut() bool { return s.requestCount >= pageTimeoutPackets }

// prependPage adds page if it ends where the scan's page starts, and reports whether it does.
func (s *historyScan) prependPage(page *ledger.Page) bool {
	if s == nil || len(page.Sent) == 0 || !page.Verify(s.page.Start) {
		return false
	}
	s.page = ledger.Page{Start: page.Start, Sent: slices.Concat(page.Sent, s.page.Sent)}
	s.isStaged, s.requestCount = false, 0
	return true
}

type plannedQuery struct {
	query *ledger.Query
	// isUrgent gives the query every other packet, since payments wait for its answer or a backlog grows.
	isUrgent bool
	// takesRepeats gives the query each packet that would only repeat own payments, whose first sending rarely fails.
	takesRepeats bool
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
	c.wallet.queries.isRequestedByCode, c.wallet.queries.incomingCursor = true, nil // Its statement can be of any age.
}

// GetBalance returns the last proven state of the account. Each confirmed payment and each proven arrival changes its
// Amount too. It needs no network.
func (c *Client) GetBalance() Balance {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return c.wallet.getBalance()
}

func (w *wallet) getBalance() Balance {
	balance := w.account.Balance
	balance.IncomingHeight = w.account.IncomingHeight
	if w.isNumberKnown() {
		balance.Account = AccountFromIndex(w.book.Number)
	}
	balance.QueryPending = w.queries.isRequested() || !w.book.Synchronized
	balance.QueryDelayed = w.book.Synchronized && w.queries.isRequested() && w.queries.leavesAt > w.book.OnlineCount
	return balance
}

func (w *wallet) isNumberKnown() bool { return w.book.Synchronized || w.config.Credentials.Enrolled }

func (w *wallet) requestQuery(includeIncoming bool) error {
	w.mutex.Lock()
	defer w.unlock()
	if w.failure != nil {
		return w.failure
	}
	w.queries.lastCall, w.queries.leavesAt = w.readCallTime(), 0
	// A pending request is not restarted, or frequent calls would keep it from completing.
	w.queries.balanceFrom = cmp.Or(w.queries.balanceFrom, w.packets.last+1)
	w.queries.needsStatement = w.queries.needsStatement || !includeIncoming
	if includeIncoming || !w.config.Offline && slices.ContainsFunc(w.carrier.codes, w.isUnreadSale) { // A balance alone can hide a fork that undid the sale.
		if header, _ := w.link.GetLatestHeader(); w.queries.incomingFrom == 0 {
			w.queries.incomingFrom, w.queries.arrivalsHeight = w.packets.last+1, header.Height-header.Height%arrivalsHeightStep
		}
	}
	if includeIncoming && w.config.Offline {
		w.queries.incomingCursor = nil // No packet makes it expire, and its statement can be of any age.
	} else if includeIncoming && w.queries.incomingCursor != nil {
		w.queries.nextIncomingFrom = cmp.Or(w.queries.nextIncomingFrom, w.packets.last+1)
	}
	if w.queries.frozen.query == nil {
		w.queries.frozen.query = w.planQuery().query
	}
	return nil
}

func (w *wallet) newQuery(kind ledger.QueryKind, end ledger.Checkpoint) *ledger.Query {
	return &ledger.Query{Kind: kind, Account: w.book.Number, End: end, HasViewKey: w.isViewKeyCurrent}
}

// newBalanceQuery returns the query for a statement. The first names only the key, since no exit would answer one
// that names another key's account.
func (w *wallet) newBalanceQuery() *ledger.Query {
	if !w.book.Synchronized {
		return w.newQuery(ledger.QueryFind, ledger.Checkpoint{})
	}
	return w.newQuery(ledger.QueryBalance, ledger.Checkpoint{})
}

// newIncomingQuery returns the query that starts a reading of the incoming payments. It names what the wallet has read, so that
// an exit reads blocks only for a new entry, and can prove that in one answer.
func (w *wallet) newIncomingQuery() *ledger.Query {
	known := ledger.Checkpoint{Count: w.account.IncomingCount, Accumulator: w.account.IncomingAccumulator}
	if w.queries.inconclusiveCount >= maxInconclusive {
		return w.newBalanceQuery()
	}
	if known.Count > 0 && known.Accumulator == (chain.Hash{}) {
		return w.newQuery(ledger.QueryReceived, ledger.Checkpoint{})
	}
	return w.newArrivalsQuery(known)
}

func (w *wallet) newArrivalsQuery(known ledger.Checkpoint) *ledger.Query {
	known.Height = w.queries.arrivalsHeight
	return w.newQuery(ledger.QueryArrivals, known)
}

// planQuery returns the query for the next packet. In an outage no order causes one: it would name the account at the
// reconnection, which the order's delay is to prevent.
func (w *wallet) planQuery() plannedQuery {
	isOnline := !w.isInOutage()
	return w.findMostUrgentQuery(isOnline, w.queries.isRequested() && !w.isQueryDelayed(), isOnline && w.account.Reading.IsActive)
}

// findMostUrgentQuery considers every answer so far. mayServeOrders allows the queries for which orders wait,
// mayServeRequests those of requestQuery, and mayReadAhead those for the latest list and of a receivedSearch.
func (w *wallet) findMostUrgentQuery(mayServeOrders, mayServeRequests, mayReadAhead bool) plannedQuery {
	switch state := &w.queries; {
	case !w.book.Synchronized:
		return plannedQuery{query: w.newBalanceQuery(), isUrgent: true}
	case state.scan != nil:
		return plannedQuery{query: w.newQuery(ledger.QuerySent, state.scan.page.Start), isUrgent: true}
	case w.account.NeedsScan || mayServeOrders && w.book.NeedsHistory():
		return plannedQuery{query: w.newQuery(ledger.QuerySent, ledger.Checkpoint{}), isUrgent: true}
	case mayReadAhead && w.canReadList():
		return plannedQuery{query: w.newQuery(ledger.QuerySent, w.listReader.Cursor), isUrgent: true}
	case mayServeRequests && state.incomingCursor != nil && w.isGapRequested():
		return plannedQuery{query: w.newArrivalsQuery(state.incomingEnd), isUrgent: state.isBehind, takesRepeats: true}
	case mayServeRequests && state.incomingCursor != nil:
		return plannedQuery{query: w.newQuery(ledger.QueryReceived, state.incomingCursor.end), isUrgent: state.isBehind, takesRepeats: true}
	case mayServeRequests && (state.incomingFrom != 0 || state.isRequestedByCode):
		return plannedQuery{query: w.newIncomingQuery(), isUrgent: state.isBehind, takesRepeats: true}
	case mayServeRequests && state.isRequested():
		return plannedQuery{query: w.newBalanceQuery()}
	case mayReadAhead && w.findActiveSearch() != nil:
		return plannedQuery{query: w.newQuery(ledger.QueryReceived, w.findActiveSearch().Cursor)}
	}
	return plannedQuery{}
}

// freezeQuery keeps the answer to packet from changing the query of the packet after it.
func (w *wallet) freezeQuery(packet uint64) {
	if until := packet + outbox.ReplyLag; until > max(w.queries.frozenUntil, w.packets.last+1) {
		w.queries.frozen, w.queries.frozenUntil = w.planQuery(), until
	}
}

// expireQueries abandons each reading whose next page no exit has supplied.
func (w *wallet) expireQueries() {
	state := &w.queries
	if state.scan != nil && state.scan.isTimedOut() {
		// Whatever still needs the scan starts it again. An idle wallet must not query for ever.
		state.scan, w.account.NeedsScan = nil, false
		w.stageAccount()
	}
	cursor := state.incomingCursor
	if cursor != nil && w.packets.last > cursor.packet+pageTimeoutPackets*incomingQueryPeriod {
		state.incomingCursor = nil
	}
}

// selectQuery returns the plan for packet w.packets.last, and whether its query takes precedence over the outbox.
func (w *wallet) selectQuery() (planned plannedQuery, isUrgent bool) {
	w.expireQueries()
	state := &w.queries
	planned = state.frozen
	if w.packets.last >= state.frozenUntil {
		planned = w.planQuery()
	}
	switch {
	case planned.query == nil:
		state.lastPacket = w.packets.last
		return planned, false
	case w.packets.last >= state.lastPacket+incomingQueryPeriod:
		return planned, true
	}
	// An answer changes the query two packets later, so leaving every other packet to the outbox loses no time. A
	// session may be shorter than incomingQueryPeriod, so first packets alternate too.
	return planned, (planned.isUrgent || w.packets.last == 1) && !w.packets.turn.WasQuery
}

// countQuery counts a request for a page towards its timeout.
func (w *wallet) countQuery(query *ledger.Query) {
	switch scan := w.queries.scan; {
	case query.End.Count == 0:
	case query.Kind == ledger.QueryReceived:
		w.countSearchRequest(query.End)
	case scan != nil && query.End == scan.page.Start:
		scan.countRequest()
	case w.isReadingList() && query.End == w.listReader.Cursor:
		w.countListRequest()
	}
}

// encodeQuery returns the request of the current packet for query.
func (w *wallet) encodeQuery(query *ledger.Query, isHalted, isGuarded bool) []byte {
	if !isHalted {
		w.countQuery(query)
	}
	w.queries.lastPacket = w.packets.last
	w.packets.sent = append(w.packets.sent, &sentRequest{packet: w.packets.last, query: query, isGuarded: isGuarded})
	return query.Sign(w.config.Network.genesis.ID(), w.key)
}

// advanceQueries completes or continues the requests that a proven statement from networkTime answers.
func (w *wallet) advanceQueries(packet uint64, statement *ledger.Statement, networkTime time.Time) {
	state := &w.queries
	isRequestedByCode := packet == 0 && state.isRequestedByCode
	if packet == 0 {
		packet = math.MaxUint64 // The user has just had the code carried.
	} else if packet = w.parts.getAskedPacket(packet); packet == 0 {
		state.nextIncomingFrom = state.incomingFrom // An earlier session's statement is read, and the request remains.
	}
	startsReading := (isRequestedByCode || state.incomingFrom != 0 && (packet == 0 || packet >= state.incomingFrom)) && state.incomingCursor == nil &&
		statement.Height >= w.account.IncomingHeight && (state.inconclusiveCount < maxInconclusive || isRequestedByCode)
	endsBalanceRequest := state.balanceFrom != 0 && packet >= state.balanceFrom
	if endsBalanceRequest {
		state.balanceFrom, state.inconclusiveCount, state.needsStatement = 0, 0, false
	}
	if startsReading || endsBalanceRequest && state.incomingFrom == 0 && w.fork.Read.Count > 0 && !w.config.Offline {
		w.startSearch(statement.Received, statement.Height)
	}
	if startsReading && w.failure == nil {
		w.startIncomingReading(packet, statement.Received, statement.Height, networkTime)
	}
}

// startIncomingReading follows the proof, in the answer to packet, that the received history ends at end after the block at height.
func (w *wallet) startIncomingReading(packet uint64, end ledger.Checkpoint, height uint64, networkTime time.Time) {
	state := &w.queries
	if packet >= state.nextIncomingFrom {
		state.nextIncomingFrom = 0
	}
	state.incomingEnd, state.incomingHeight, state.incomingTime, state.arrivals = end, height, networkTime, nil
	w.moveIncomingCursor(pageCursor{end: end, packet: min(packet, w.packets.last)}, end.Height)
}
