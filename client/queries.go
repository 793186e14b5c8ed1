package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

const (
	// pageTimeoutPackets restarts paging that gets no answer: a page's height is an unverified hint.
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
	hasScanRecord  bool
	// isInterleavingCheck is set once selectCheckQuery has found the account check due.
	isInterleavingCheck bool
	// The answer to firstProofPacket, or 0, was the session's first proof of the sent history, which had firstProofCount entries.
	firstProofPacket, firstProofCount uint64
	// lastPacket carried a query, and lastOutboxPacket was offered to the outbox.
	lastPacket, lastOutboxPacket uint64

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
	// packet is the one whose answer last extended the page.
	packet uint64
	// sequences lists the transactions that the scan looks for. The wallet's own scan has none if it must reach the base.
	sequences []uint64
	// isStaged is set while the stored record is current, and isResumed if an earlier session started the scan.
	isStaged, isResumed bool
	// resumeCount counts the sessions since the page was last extended.
	resumeCount int
}

// prependPage adds page if it ends where the scan's page starts, and reports whether it does.
func (s *historyScan) prependPage(page *ledger.Page, packet uint64) bool {
	if s == nil || len(page.Sent) == 0 || !page.Verify(s.page.Start) {
		return false
	}
	s.page, s.packet = ledger.Page{Start: page.Start, Sent: slices.Concat(page.Sent, s.page.Sent)}, packet
	s.isStaged, s.resumeCount = false, 0
	return true
}

type plannedQuery struct {
	query *ledger.Query
	// blocksPayments marks a query without whose answer no transaction can be signed or proven.
	blocksPayments bool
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
		w.queries.frozen = w.planQuery()
	}
	return nil
}

func (w *wallet) newQuery(kind ledger.QueryKind, end ledger.Checkpoint) *ledger.Query {
	return &ledger.Query{Kind: kind, Account: w.account.Number, End: end, HasViewKey: w.viewKey != nil}
}

// planQuery returns the most urgent query, given every answer so far.
func (w *wallet) planQuery() plannedQuery {
	state, newQuery := &w.queries, w.newQuery
	switch {
	case !w.account.Synchronized && !w.config.Credentials.Enrolled:
		return plannedQuery{newQuery(ledger.QueryFind, ledger.Checkpoint{}), true}
	case !w.account.Synchronized:
		return plannedQuery{newQuery(ledger.QueryBalance, ledger.Checkpoint{}), true}
	case state.scan != nil:
		return plannedQuery{newQuery(ledger.QuerySent, state.scan.page.Start), false}
	case w.isCheckDue():
		return plannedQuery{newQuery(ledger.QuerySent, ledger.Checkpoint{}), true}
	case w.account.RestoredAt.Count > 0 && w.hasQueuedRows():
		return plannedQuery{newQuery(ledger.QuerySent, w.account.RestoredAt), true}
	case state.incomingCursor != nil:
		return plannedQuery{query: newQuery(ledger.QueryReceived, state.incomingCursor.end)}
	case state.incomingFrom != 0:
		return plannedQuery{query: newQuery(ledger.QueryReceived, ledger.Checkpoint{})}
	case state.balanceFrom != 0:
		return plannedQuery{query: newQuery(ledger.QueryBalance, ledger.Checkpoint{})}
	case w.account.RestoredAt.Count > 0:
		return plannedQuery{query: newQuery(ledger.QuerySent, w.account.RestoredAt)}
	}
	return plannedQuery{}
}

// freezeQuery keeps the answer to packet from changing the query of the packet after it.
func (w *wallet) freezeQuery(packet uint64) {
	if until := packet + outbox.ReplyLag; until > max(w.queries.frozenUntil, w.lastPacket+1) {
		w.queries.frozen, w.queries.frozenUntil = w.planQuery(), until
	}
}

// selectQuery returns the query for packet w.lastPacket, and whether it takes precedence over transactions.
func (w *wallet) selectQuery() (query *ledger.Query, isUrgent bool) {
	state := &w.queries
	if state.scan != nil && w.lastPacket > state.scan.packet+pageTimeoutPackets {
		state.scan, w.needsCheck = nil, true
	}
	if state.incomingCursor != nil && w.lastPacket > state.incomingCursor.packet+pageTimeoutPackets*incomingQueryPeriod {
		state.incomingCursor = nil
	}
	if w.account.RestoreQueryCount >= pageTimeoutPackets {
		w.abandonRestoredHistory()
	}
	if query := w.selectCheckQuery(); query != nil {
		return query, true
	}
	planned := state.frozen
	if w.lastPacket >= state.frozenUntil {
		planned = w.planQuery()
	}
	if planned.query == nil {
		state.lastPacket = w.lastPacket
		return nil, false
	}
	// A page's answer changes the query two packets later, so a scan loses no time by leaving every other packet to payments.
	isStarved := planned.query.Kind == ledger.QueryReceived && w.lastPacket >= state.lastPacket+incomingQueryPeriod ||
		planned.query.Kind == ledger.QuerySent && w.lastPacket >= state.lastPacket+outbox.ReplyLag
	return planned.query, planned.blocksPayments || isStarved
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
