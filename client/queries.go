package client

import (
	"crypto/ed25519"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// pageTimeoutPackets begins paging anew after that many requests without an answer: an exit may lack the
	// blocks, and a page's height is an unverified hint.
	pageTimeoutPackets = 8
	// incomingQueryPeriod gives any query one packet in this many while transactions are queued.
	incomingQueryPeriod = 4
	// maxInconclusive is the number of arrivals that may delay a statement.
	maxInconclusive = 4
	// arrivalsHeightStep is the precision of the height in a ledger.QueryArrivals.
	arrivalsHeightStep = ledger.ArrivalsLifetime / 3
	// backlogEntryCount is about the number of single payments in the answer of a ledger.EncodeBacklog.
	backlogEntryCount = 20
)

// queryPlanner chooses the account query of each packet, from what the other components lack.
type queryPlanner struct {
	genesis  *chain.Genesis
	key      ed25519.PrivateKey
	link     guardLink
	book     *orderbook.Book
	viewKeys *viewKeyCache
	packets  *packetLog
	outage   *outageTracker
	incoming *incomingList
	fork     *forkDetector
	paidLog  *paidLog
	scanner  *sentScanner
	reader   *accountReader

	// lastPacket carried a query, or had none waiting.
	lastPacket uint64
	// backlogRequest is the latest ledger.QueryArrivals with a selector, or nil.
	backlogRequest *sentRequest

	// Packets below frozenUntil carry frozen, the query from before the latest reply.
	frozen      plannedQuery
	frozenUntil uint64
}

type plannedQuery struct {
	query *ledger.Query
	// isUrgent gives the query every other packet, since payments wait for its answer or a backlog grows.
	isUrgent bool
	// takesRepeats gives the query each packet that would only repeat own payments, whose first sending rarely fails.
	takesRepeats bool
	// asksBacklog gives a ledger.QueryArrivals the selector of a repeat, whose answer has the oldest unread entries.
	asksBacklog bool
}

func (p *queryPlanner) newQuery(kind ledger.QueryKind, end ledger.Checkpoint) *ledger.Query {
	return &ledger.Query{Kind: kind, Account: p.book.Number, End: end, HasViewKey: p.viewKeys.isCurrent}
}

// newBalanceQuery returns the query for a statement. The first names only the key, since no exit would answer one
// that names another key's account.
func (p *queryPlanner) newBalanceQuery() *ledger.Query {
	if !p.book.Synchronized {
		return p.newQuery(ledger.QueryFind, ledger.Checkpoint{})
	}
	return p.newQuery(ledger.QueryBalance, ledger.Checkpoint{})
}

// newIncomingQuery returns the query that starts a reading of the incoming payments. It names what the wallet has read, so that
// an exit reads blocks only for a new entry, and can prove that in one answer.
func (p *queryPlanner) newIncomingQuery() *ledger.Query {
	known, isTrusted := p.getReadEnd()
	if p.reader.inconclusiveCount >= maxInconclusive {
		return p.newBalanceQuery()
	}
	if !isTrusted {
		return p.newQuery(ledger.QueryReceived, ledger.Checkpoint{})
	}
	return p.newArrivalsQuery(known)
}

func (p *queryPlanner) newArrivalsQuery(known ledger.Checkpoint) *ledger.Query {
	known.Height = p.reader.arrivalsHeight
	return p.newQuery(ledger.QueryArrivals, known)
}

// planQuery returns the query for the next packet. In an outage no order causes one: it would name the account at the
// reconnection, which the order's delay is to prevent.
func (p *queryPlanner) planQuery() plannedQuery {
	isOnline := !p.outage.isInOutage()
	return p.findMostUrgentQuery(isOnline, p.reader.isRequested() && !p.reader.isQueryDelayed(), isOnline && p.paidLog.Reading.IsActive)
}

// planCodeQuery returns the query of SignHistoryCode, or nil.
func (p *queryPlanner) planCodeQuery() *ledger.Query {
	p.expireQueries()
	query := p.findMostUrgentQuery(true, true, true).query
	if query == nil || query.Kind != ledger.QueryArrivals {
		return query
	}
	// The carrier could read the answer to a ledger.QueryArrivals.
	if cursor := p.reader.incomingCursor; cursor != nil {
		return p.newQuery(ledger.QueryReceived, cursor.end)
	}
	return p.newQuery(ledger.QueryReceived, ledger.Checkpoint{})
}

// findMostUrgentQuery considers every answer so far. mayServeOrders allows the queries for which orders wait,
// mayServeRequests those of requestQuery, and mayReadAhead those of the paidLog and of a receivedSearch.
func (p *queryPlanner) findMostUrgentQuery(mayServeOrders, mayServeRequests, mayReadAhead bool) plannedQuery {
	switch {
	case !p.book.Synchronized:
		return plannedQuery{query: p.newBalanceQuery(), isUrgent: true}
	case p.scanner.scan != nil:
		return plannedQuery{query: p.newQuery(ledger.QuerySent, p.scanner.scan.page.Start), isUrgent: true}
	case p.scanner.needsScan || mayServeOrders && p.book.NeedsHistory():
		return plannedQuery{query: p.newQuery(ledger.QuerySent, ledger.Checkpoint{}), isUrgent: true}
	case mayReadAhead && p.paidLog.canRequestPage():
		return plannedQuery{query: p.newQuery(ledger.QuerySent, p.paidLog.getCursor()), isUrgent: true}
	case mayServeRequests && p.reader.incomingCursor != nil:
		return p.planGapQuery()
	case mayServeRequests && (p.reader.incomingFrom != 0 || p.reader.isRequestedByCode):
		return plannedQuery{query: p.newIncomingQuery(), isUrgent: p.reader.isBehind, takesRepeats: true}
	case mayServeRequests && p.reader.isRequested():
		return plannedQuery{query: p.newBalanceQuery()}
	case mayReadAhead && p.fork.findActiveSearch() != nil:
		return plannedQuery{query: p.newQuery(ledger.QueryReceived, p.fork.findActiveSearch().Cursor)}
	}
	return plannedQuery{}
}

// freezeQuery keeps the answer to packet from changing the query of the packet after it.
func (p *queryPlanner) freezeQuery(packet uint64) {
	if until := packet + outbox.ReplyLag; until > max(p.frozenUntil, p.packets.last+1) {
		p.frozen, p.frozenUntil = p.planQuery(), until
	}
}

// expireQueries abandons each reading whose next page no exit has supplied.
func (p *queryPlanner) expireQueries() {
	p.scanner.expireScan()
	p.reader.expireCursor()
}

// handleOutageEnd takes the result of outageTracker.advanceOnlineTime after a long outage.
func (p *queryPlanner) handleOutageEnd(drawDeparture func() uint64) {
	p.paidLog.Reading = readingState{}
	if p.reader.delayRequests(drawDeparture) {
		p.frozenUntil = 0
	}
}

// noteRequest follows accountReader.addRequest, so that a frozen plan without a query does not delay the request.
func (p *queryPlanner) noteRequest() {
	if p.frozen.query == nil {
		p.frozen.query = p.planQuery().query
	}
}

// selectQuery returns the plan for the current packet, and whether its query takes precedence over the outbox.
// wasQuery is turnRecord.WasQuery.
func (p *queryPlanner) selectQuery(wasQuery bool) (planned plannedQuery, isUrgent bool) {
	p.expireQueries()
	planned = p.frozen
	if p.packets.last >= p.frozenUntil {
		planned = p.planQuery()
	}
	switch {
	case planned.query == nil:
		p.lastPacket = p.packets.last
		return planned, false
	case p.packets.last >= p.lastPacket+incomingQueryPeriod:
		return planned, true
	}
	// An answer changes the query two packets later, so leaving every other packet to the outbox loses no time. A
	// session may be shorter than incomingQueryPeriod, so first packets alternate too.
	return planned, (planned.isUrgent || p.packets.last == 1) && !wasQuery
}

// countQuery counts a request for a page towards its timeout.
func (p *queryPlanner) countQuery(query *ledger.Query) {
	switch scan := p.scanner.scan; {
	case query.End.Count == 0:
	case query.Kind == ledger.QueryReceived:
		p.fork.countSearchRequest(query.End)
	case scan != nil && query.End == scan.page.Start:
		scan.countRequest()
	case p.paidLog.isReading() && query.End == p.paidLog.getCursor():
		p.paidLog.countPageRequest()
	}
}

// encodeQuery returns the request of the current packet for planned.
func (p *queryPlanner) encodeQuery(planned plannedQuery, isHalted, isGuarded bool) []byte {
	query := planned.query
	if !isHalted {
		p.countQuery(query)
	}
	p.lastPacket = p.packets.last
	p.packets.sent = append(p.packets.sent, &sentRequest{packet: p.packets.last, query: query, hasSelector: planned.asksBacklog, isGuarded: isGuarded})
	return p.signQuery(query)
}

func (p *queryPlanner) signQuery(query *ledger.Query) []byte {
	return query.Sign(p.genesis.ID(), p.key)
}

// noteSentQuery follows partTable.selectPart for the query of the current packet.
func (p *queryPlanner) noteSentQuery() {
	if sent := p.packets.findRequest(p.packets.last); sent.hasSelector && sent.query.Kind == ledger.QueryArrivals {
		p.backlogRequest = sent
	}
}

// planGapQuery returns the plan while the entries below the incoming cursor are unread. After arrivals, the wallet asks once
// for the backlog, which has the oldest of them, and then for pages from the newest. An answer cannot change the next
// packet, so the packet after a request for the whole gap asks for newer arrivals. After the backlog that directly
// follows a first gap it asks for a page instead, in case that answer is lost.
func (p *queryPlanner) planGapQuery() plannedQuery {
	reading, gapEnd, backlog := p.reader.arrivals, p.reader.incomingCursor.end, p.backlogRequest
	planned := plannedQuery{query: p.newQuery(ledger.QueryReceived, gapEnd), isUrgent: p.reader.isBehind, takesRepeats: true}
	read, isTrusted := p.getReadEnd()
	if reading == nil || !isTrusted {
		return planned
	}
	if backlog == nil || backlog.packet <= reading.packet || backlog.query.End.Count != read.Count {
		planned.query, planned.asksBacklog = p.newArrivalsQuery(read), true
		return planned
	}
	last := p.packets.findRequest(p.lastPacket)
	isPageRequested := last != nil && last.query != nil && last.query.Kind == ledger.QueryReceived && last.query.End == gapEnd
	isFirstBacklog := !reading.followsBacklog && backlog.packet == reading.packet+1
	if isPageRequested || last == backlog && !isFirstBacklog && gapEnd.Count <= read.Count+backlogEntryCount {
		planned.query = p.newArrivalsQuery(p.reader.incomingEnd)
	}
	return planned
}

// getReadEnd returns the end of the incoming payments that the wallet has read without a gap, and whether arrivals may extend it.
func (p *queryPlanner) getReadEnd() (end ledger.Checkpoint, isTrusted bool) {
	end = ledger.Checkpoint{Count: p.incoming.ReadCount, Accumulator: p.incoming.ReadAccumulator}
	return end, end.Count == 0 || end.Accumulator != chain.Hash{}
}
