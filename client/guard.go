package client

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A query names the account to its exit, so the wallet's own queries go to one guard exit (journal/guard-exit.md).

// guardLink is the connection's choice of the guard.
type guardLink interface {
	RouteToGuard(number uint64)
	RecordQueryProgress(number uint64)
	RecordQueryPart(isValid bool)
	ResetGuard(number uint64)
}

// deriveGuardKey returns connection.Config.GuardKey, which is the same on every device with the account's key.
func deriveGuardKey(accountSeed [32]byte) [32]byte {
	hash := hmac.New(sha256.New, accountSeed[:])
	hash.Write([]byte("mxl-guard"))
	return [32]byte(hash.Sum(nil))
}

// routeQuery tells the link the route of the current packet, which holds planned if isSent. planned may be nil. It
// reports whether the packet goes to the guard.
func (p *queryPlanner) routeQuery(planned *ledger.Query, isSent bool) bool {
	if planned == nil {
		p.link.ResetGuard(p.packets.last)
	} else if isSent && !p.isQueryForOrders(planned) {
		p.link.RouteToGuard(p.packets.last)
		return true
	}
	return false
}

// isQueryForOrders reports whether a payment that the phone is sending may have caused query. Such a query takes the
// payment's route, so that a payment neither waits for the guard nor shows it that the phone sends its own.
func (p *queryPlanner) isQueryForOrders(query *ledger.Query) bool {
	isListPage := p.scanner.scan == nil && p.paidLog.canRequestPage() && query.End == p.paidLog.getCursor()
	return query.Kind == ledger.QuerySent && !isListPage && slices.ContainsFunc(p.book.Orders, func(order *orderbook.Order) bool {
		return order.IsSentByPhone() && !order.IsTakeover() && order.Status != orderbook.StatusHeld && !p.outage.isDelayed(order)
	})
}

// noteQueryProgress compares the planned query with before, the one from before the answer to packet. An answer that
// verifies and leaves it unchanged, such as an old statement or one without its page, is of no more use than none.
func (p *queryPlanner) noteQueryProgress(packet uint64, before *ledger.Query) {
	if after := p.planQuery().query; before != nil && (after == nil || after.Kind != before.Kind || after.End != before.End) {
		p.link.RecordQueryProgress(packet)
	}
}
