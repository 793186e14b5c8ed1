package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

const (
	// pageTimeoutPackets restarts paging after that many requests without an answer: an exit may lack the
	// blocks, and a page's height is an unverified hint.
	pageTimeoutPackets = 8
	// incomingQueryPeriod gives the incoming payments one packet in this many while transactions are queued.
	incomingQueryPeriod = 4
)

// queryState tracks the account queries in progress. Only scan is durable.
type queryState struct {
	// balanceFrom and incomingFrom are the first packets whose answers are recent enough. Zero means no request.
	balanceFrom, incomingFrom uint64
	// incomingCursor is set once a statement has fixed incomingCount.
	incomingCursor *pageCursor
	incomingCount  uint64
	incomingTime   time.Time
	scan           *historyScan
	// hasStatement is set once a query of this session has been answered with a statement.
	hasStatement bool
	// The answer to firstProofPacket, or 0, was the session's first proof of the sent history, which had firstProofCount entries.
	firstProofPacket, firstProofCount uint64
	// lastPacket carried a query, or had none waiting.
	lastPacket uint64

	// Packets below frozenUntil carry frozen, the query from before the latest reply.
	frozen      plannedQuery
	frozenUntil uint64
}

// pageCursor is the proven position at which the next page must end.
type pageCursor struct {
	end ledger.Checkpoint
	// packet is the one whose answer set end.
	packet uint64
}

// historyScan pages a sent history backwards from a proven end.
type historyScan struct {
	provenPage
	// sequences lists the transactions that the scan looks for. The wallet's own scan has none if it must reach the base.
	sequences []uint64
	// isStaged is set while the stored record is current, and isResumed if an earlier session started the scan.
	isStaged, isResumed bool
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
	// check takes turns with query, a page of a resumed scan, so that queued rows need not wait for the whole scan.
	check *ledger.Query
	// isSigningBlocked is the result of wallet.isSigningBlocked when the query was planned.
	isSigningBlocked bool
}

// RequestBalance asks for a proof of the account in the next payload packets. It returns at
// once; Config.OnAccountUpdate and GetBalance give the result.
func (c *Client) RequestBalance() error { return c.wallet.requestQuery(false) }

// RequestIncoming is RequestBalance followed by the pages of the latest Config.HistoryLimit incoming payments.
func (c *Client) RequestIncoming() error { return c.wallet.requestQuery(true) }

// GetBalance returns the last proven state of the account. Every answer to a payment updates it too. It needs no network.
func (c *Client) GetBalance() Balance {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return c.wallet.getBalance()
}

func (w *wallet) getBalance() Balance {
	balance := w.account.Balance
	balance.Account = w.account.Number
	balance.QueryPending = w.queries.balanceFrom != 0 || w.queries.incomingFrom != 0 || !w.account.Synchronized
	return balance
}

func (w *wallet) requestQuery(includeIncoming bool) error {
	w.mutex.Lock()
	defer w.unlock()
	if w.failure != nil {
		return w.failure
	}
	// A pending request is not restarted, or frequent calls would keep it from completing.
	w.queries.balanceFrom = cmp.Or(w.queries.balanceFrom, w.lastPacket+1)
	if includeIncoming {
		w.queries.incomingFrom = cmp.Or(w.queries.incomingFrom, w.lastPacket+1)
	}
	if w.queries.frozen.query == nil {
		w.queries.frozen.query = w.planQuery().query
	}
	return nil
}

func (w *wallet) newQuery(kind ledger.QueryKind, end ledger.Checkpoint) *ledger.Query {
	return &ledger.Query{Kind: kind, Account: w.account.Number, End: end, HasViewKey: w.isViewKeyCurrent}
}

// planQuery returns the most urgent query, given every answer so far.
func (w *wallet) planQuery() plannedQuery {
	state, planned := &w.queries, plannedQuery{isSigningBlocked: w.isSigningBlocked()}
	switch {
	case !w.account.Synchronized && !w.config.Credentials.Enrolled:
		planned.query = w.newQuery(ledger.QueryFind, ledger.Checkpoint{})
	case !w.account.Synchronized:
		planned.query = w.newQuery(ledger.QueryBalance, ledger.Checkpoint{})
	case state.scan != nil:
		if planned.query = w.newQuery(ledger.QuerySent, state.scan.page.Start); state.scan.isResumed && !state.hasStatement && w.isCheckPending() {
			planned.check = w.newQuery(ledger.QuerySent, ledger.Checkpoint{})
		}
	case w.account.NeedsScan || w.hasUnknownEntries() || w.isCheckPending():
		planned.query = w.newQuery(ledger.QuerySent, ledger.Checkpoint{})
	case w.account.RestoredAt.Count > 0 && w.hasQueuedRows():
		planned.query = w.newQuery(ledger.QuerySent, w.account.RestoredAt)
	case state.incomingCursor != nil:
		planned.query = w.newQuery(ledger.QueryReceived, state.incomingCursor.end)
	case state.incomingFrom != 0:
		planned.query = w.newQuery(ledger.QueryReceived, ledger.Checkpoint{})
	case state.balanceFrom != 0:
		planned.query = w.newQuery(ledger.QueryBalance, ledger.Checkpoint{})
	case w.account.RestoredAt.Count > 0:
		planned.query = w.newQuery(ledger.QuerySent, w.account.RestoredAt)
	}
	return planned
}

// freezeQuery keeps the answer to packet from changing the query of the packet after it.
func (w *wallet) freezeQuery(packet uint64) {
	if until := packet + outbox.ReplyLag; until > max(w.queries.frozenUntil, w.lastPacket+1) {
		w.queries.frozen, w.queries.frozenUntil = w.planQuery(), until
	}
}

// selectQuery returns the plan for packet w.lastPacket, and whether its query takes precedence over the outbox.
func (w *wallet) selectQuery() (planned plannedQuery, isUrgent bool) {
	state := &w.queries
	if state.scan != nil && state.scan.isTimedOut() {
		// Whatever still needs the scan starts it again. An idle wallet must not query for ever.
		state.scan, w.account.NeedsScan = nil, false
		w.stageAccount()
	}
	if state.incomingCursor != nil && w.lastPacket > state.incomingCursor.packet+pageTimeoutPackets*incomingQueryPeriod {
		state.incomingCursor = nil
	}
	if w.account.RestoreQueryCount >= pageTimeoutPackets {
		w.abandonRestoredHistory()
	}
	if planned = state.frozen; w.lastPacket >= state.frozenUntil {
		planned = w.planQuery()
	}
	switch {
	case planned.query == nil:
		state.lastPacket = w.lastPacket
		return planned, false
	case planned.query.Kind == ledger.QueryReceived:
		return planned, w.lastPacket >= state.lastPacket+incomingQueryPeriod
	}
	// An answer changes the query two packets later, so leaving every other packet to the outbox loses no time.
	return planned, !w.turn.WasQuery && (planned.isSigningBlocked || planned.query.Kind == ledger.QuerySent)
}

// encodeQuery returns the request for the planned query whose turn it is, and counts it.
func (w *wallet) encodeQuery(planned plannedQuery, isHalted bool) []byte {
	query, scan := planned.query, w.queries.scan
	if planned.check != nil && w.turn.IsCheckNext {
		query = planned.check
	}
	switch {
	case isHalted || query.End.Count == 0:
	case scan != nil && query.End == scan.page.Start:
		scan.countRequest()
	case query.End == w.account.RestoredAt:
		w.account.RestoreQueryCount++
		w.stageAccount()
	}
	w.queries.lastPacket, w.sentRequests = w.lastPacket, append(w.sentRequests, &sentRequest{packet: w.lastPacket})
	return query.Sign(w.config.Network.genesis.ID(), w.key)
}

// advanceQueries completes or continues the requests that a proven statement from networkTime answers.
func (w *wallet) advanceQueries(packet uint64, statement *ledger.Statement, networkTime time.Time) {
	state := &w.queries
	if packet >= state.balanceFrom {
		state.balanceFrom = 0
	}
	if state.incomingFrom != 0 && packet >= state.incomingFrom && state.incomingCursor == nil {
		state.incomingCount, state.incomingTime = statement.Received.Count, networkTime
		w.moveIncomingCursor(pageCursor{end: statement.Received, packet: packet})
	}
}
