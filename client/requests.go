package client

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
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

// packetState is what the wallet knows about its payload packets.
type packetState struct {
	last             uint64
	sent             []*sentRequest // oldest first
	turn, storedTurn turnRecord
	onlineState
}

// submitRequest calls submit once, with the request of the next payload packet or nil for cover. Every transaction
// in it is durable.
func (w *wallet) submitRequest(submit func(packet uint64, request []byte)) {
	w.mutex.Lock()
	defer w.unlock()
	packets := &w.packets
	packets.last++
	packets.sent = slices.DeleteFunc(packets.sent, func(sent *sentRequest) bool {
		return sent.packet+requestLifetimePackets < packets.last
	})
	if w.failure != nil {
		submit(packets.last, nil)
		return
	}
	w.expireDeadlines()
	request := w.buildRequest()
	if slices.ContainsFunc(w.book.Orders, w.mayBeUnsent) {
		w.stageAccount() // for OnlineAt
	}
	if w.book.HasUnstoredTransactions() && w.commit() != nil {
		submit(packets.last, nil)
		return
	}
	submit(packets.last, request)
	_ = w.commit() // Recorded in w.failure.
}

func (w *wallet) buildRequest() (request []byte) {
	packet := w.packets.last
	header, _ := w.link.GetLatestHeader()
	w.clock.addAnchor(clockAnchor{header.Height, header.Slot})
	if gap := w.takeScheduledGap(); w.checkOnline() {
		w.advanceOnlineTime(header, gap)
	} else {
		w.noteLostLink()
	}
	// In a halt every resend would show the account to an exit again. The queue leaves as one merged transaction instead.
	isHalted := w.isChainHalted()
	if request = w.encodeDuePart(isHalted); request != nil {
		return request
	}
	planned, isUrgent := w.selectQuery()
	var items []outbox.Item
	if !w.book.IsStopped(packet) && !isUrgent && !isHalted {
		w.book.CancelFailed(packet)
		items = w.outbox.Fill(packet, w.getCapacity, outbox.Source{
			HasUnsigned:   func() bool { return !w.isInOutage() && w.book.HasUnsigned(packet) },
			IsPaused:      w.areOrdersDelayed(),
			YieldsRepeats: planned.takesRepeats,
			DelayedIDs:    w.listDelayedSequences(),
			SignItems: func(freeBytes, repeatBytes int) []outbox.Item {
				return w.book.SignQueued(packet, freeBytes, repeatBytes)
			},
		})
	}
	isQuery := len(items) == 0 && planned.query != nil
	isGuarded := w.routeQuery(planned.query, isQuery)
	if isQuery {
		request = w.selectPart(w.encodeQuery(planned.query, isHalted, isGuarded))
	} else if len(items) > 0 {
		request = w.selectPart(w.encodeItems(items))
	}
	w.advanceTurn(planned, isQuery)
	return request
}

func (w *wallet) getCapacity(group outbox.Group) int {
	if scan := w.carrier.scans[group]; scan != nil && scan.cursor.Get(w.packets.last).Count > 0 {
		return orderbook.PacketCapacity - ledger.CursorSize
	}
	return orderbook.PacketCapacity
}

// encodeItems returns the request for the items of one group. Its form does not depend on whose they are.
func (w *wallet) encodeItems(items []outbox.Item) []byte {
	sent := &sentRequest{packet: w.packets.last, group: items[0].Group}
	w.packets.sent = append(w.packets.sent, sent)
	if sent.group != outbox.OwnGroup {
		w.stageSendCounts(items)
	}
	if sent.group&queryGroupFlag != 0 {
		return items[0].Data
	}
	var packings []ledger.Packing
	for _, item := range items {
		sent.transactions, packings = append(sent.transactions, item.Data), append(packings, item.Packing)
	}
	submission := ledger.Submission{Transactions: sent.transactions, Packings: packings, HasViewKey: w.hasViewKey.Get(w.packets.last)}
	if sent.group != outbox.OwnGroup {
		submission.HasViewKey, submission.End = items[len(items)-1].HasViewKey, w.carrier.takeCursor(sent)
	}
	return submission.Encode()
}
