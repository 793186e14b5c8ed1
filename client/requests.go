package client

import (
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

const (
	// requestLifetimePackets bounds the requests whose answers the wallet can still interpret.
	requestLifetimePackets = 12
	// haltSlots is the number of slots without a new header after which the chain counts as halted.
	haltSlots = route.HaltSlots
)

// sentRequest is what the wallet must remember of a packet to read its answer.
type sentRequest struct {
	packet uint64
	group  outbox.Group
	// transactions is empty for a query.
	transactions []ledger.Transaction
	// query is set for one of the wallet's own.
	query *ledger.Query
	// request is the encoding without a ledger.PartSelector.
	request                []byte
	hasSelector, isGuarded bool
}

// packetLog numbers the payload packets, and remembers the requests of the latest ones.
type packetLog struct {
	last uint64
	sent []*sentRequest // oldest first
	// unansweredCount counts the wallet's own requests since the last answer to one, while the chain ran.
	unansweredCount int
}

// beginPacket numbers the next packet.
func (l *packetLog) beginPacket() {
	l.last++
	l.sent = slices.DeleteFunc(l.sent, func(sent *sentRequest) bool { return sent.packet+requestLifetimePackets < l.last })
}

// findRequest returns the request of packet, or nil if that was cover or is too old.
func (l *packetLog) findRequest(packet uint64) *sentRequest {
	if index := slices.IndexFunc(l.sent, func(sent *sentRequest) bool { return sent.packet == packet }); index >= 0 {
		return l.sent[index]
	}
	return nil
}

// requestBuilder decides what each payload packet holds: a second part, a query, transactions or nothing.
type requestBuilder struct {
	link           headerSource
	batch          *recordBatch
	book           *orderbook.Book
	outbox         *outbox.Outbox
	blockClock     *blockClock
	viewKeys       *viewKeyCache
	packets        *packetLog
	parts          *partTable
	outage         *outageTracker
	carrier        *codeCarrier
	carriedScanner *carriedScanner
	planner        *queryPlanner

	turn, storedTurn turnRecord
}

func (b *requestBuilder) buildRequest() (request []byte) {
	packet := b.packets.last
	defer b.book.FinishPacket(packet)
	header, _ := b.link.GetLatestHeader()
	b.blockClock.addAnchor(clockAnchor{header.Height, header.Slot})
	if gap := b.outage.takeScheduledGap(); !b.outage.takeOnlineProof() {
		b.outage.noteLostLink()
	} else if drawDeparture := b.outage.advanceOnlineTime(header, gap); drawDeparture != nil {
		b.planner.handleOutageEnd(drawDeparture)
	}
	// In a halt every resend would show the account to an exit again. The queue leaves as one merged transaction instead.
	isHalted := b.outage.isChainHalted()
	if request = b.parts.encodeDuePart(isHalted); request != nil {
		return request
	}
	planned, isUrgent := b.planner.selectQuery(b.turn.WasQuery)
	var items []outbox.Item
	if !b.book.IsStopped(packet) && !isUrgent && !isHalted {
		b.book.CancelFailed(packet)
		items = b.outbox.Fill(packet, b.getCapacity, outbox.Source{
			HasUnsigned:    func() bool { return !b.outage.isInOutage() && b.book.HasUnsigned(packet) },
			IsPaused:       b.outage.areOrdersDelayed(),
			YieldsRepeats:  planned.takesRepeats,
			IsBlockMissing: b.outage.isBlockMissing(),
			DelayedIDs:     b.outage.listDelayedSequences(),
			SignItems: func(freeBytes, repeatBytes int) []outbox.Item {
				return b.book.SignQueued(packet, freeBytes, repeatBytes)
			},
		})
	}
	isQuery := len(items) == 0 && planned.query != nil
	isGuarded := b.planner.routeQuery(planned.query, isQuery)
	if isQuery {
		request = b.parts.selectPart(b.planner.encodeQuery(planned, isHalted, isGuarded))
		b.planner.noteSentQuery()
	} else if len(items) > 0 {
		request = b.parts.selectPart(b.encodeItems(items))
	}
	if !isHalted && (isQuery || len(items) > 0 && items[0].Group == outbox.OwnGroup) {
		b.packets.unansweredCount++
	}
	b.advanceTurn(planned, isQuery)
	return request
}

func (b *requestBuilder) getCapacity(group outbox.Group) int {
	if scan := b.carriedScanner.scans[group]; scan != nil && scan.cursor.Get(b.packets.last).Count > 0 {
		return orderbook.PacketCapacity - ledger.CursorSize
	}
	return orderbook.PacketCapacity
}

// encodeItems returns the request for the items of one group. Its form does not depend on whose they are.
func (b *requestBuilder) encodeItems(items []outbox.Item) []byte {
	sent := &sentRequest{packet: b.packets.last, group: items[0].Group}
	b.packets.sent = append(b.packets.sent, sent)
	if sent.group != outbox.OwnGroup {
		b.carrier.stageSendCounts(items)
	}
	if sent.group&queryGroupFlag != 0 {
		return items[0].Data
	}
	var packings []ledger.Packing
	for _, item := range items {
		sent.transactions, packings = append(sent.transactions, item.Data), append(packings, item.Packing)
	}
	submission := ledger.Submission{Transactions: sent.transactions, Packings: packings, HasViewKey: b.viewKeys.hasViewKey.Get(b.packets.last)}
	if sent.group != outbox.OwnGroup {
		submission.HasViewKey, submission.End = items[len(items)-1].HasViewKey, b.carriedScanner.takeCursor(sent)
	}
	return submission.Encode()
}

// turnRecord decides between requests that compete for a packet.
type turnRecord struct {
	// NextGroup is Outbox.NextGroup.
	NextGroup outbox.Group `json:"next_group,omitempty"`
	// WasQuery is set if the previous request was the wallet's own query.
	WasQuery bool `json:"was_query,omitempty"`
}

// advanceTurn records the request of the current packet. It causes a write only if requests compete.
func (b *requestBuilder) advanceTurn(planned plannedQuery, isQuery bool) {
	groupCount := b.outbox.CountGroups()
	b.turn = turnRecord{b.outbox.NextGroup, isQuery}
	isContended := groupCount > 1 || planned.query != nil && (groupCount == 1 || planned.isUrgent)
	if isContended && b.turn != b.storedTurn {
		b.storedTurn = b.turn
		b.batch.stage(turnKey, encodeRecord(b.turn))
	}
}
