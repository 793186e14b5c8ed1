package client

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

const (
	// requestLifetimePackets bounds the requests whose answers the wallet can still interpret.
	requestLifetimePackets = 12
	// haltSlots is the number of slots without a new header after which the chain counts as halted.
	haltSlots = 3
)

// sentRequest is what the wallet must remember of a packet to read its answer.
type sentRequest struct {
	packet uint64
	group  outbox.Group
	// transactions is empty for a query.
	transactions []ledger.Transaction
}

// haltDetector suspends transactions while the chain is halted. Otherwise every resend would wait at another
// exit, and all would be uploaded when the chain resumes. The queue leaves as one merged transaction instead.
type haltDetector struct {
	height      uint64
	changedAt   time.Time
	sampleCount int
	isHalted    bool
}

// update takes one sample per packet and returns the verdict of the previous one, because a header arrives with a reply.
func (d *haltDetector) update(height uint64, blockInterval time.Duration) (wasHalted bool) {
	if d.sampleCount++; height != d.height || d.changedAt.IsZero() {
		d.height, d.changedAt, d.sampleCount = height, time.Now(), 0
	}
	wasHalted, d.isHalted = d.isHalted, d.sampleCount >= haltSlots && time.Since(d.changedAt) > haltSlots*blockInterval-blockInterval/2
	return wasHalted
}

// buildRequest returns the number and the ledger request of the next payload packet. The
// request is nil for cover. Every transaction in it is durable.
// The caller holds w.mutex.
func (w *wallet) buildRequest() (packet uint64, request []byte) {
	w.lastPacket++
	w.sentRequests = slices.DeleteFunc(w.sentRequests, func(sent *sentRequest) bool { return sent.packet+requestLifetimePackets < w.lastPacket })
	if w.failure != nil {
		return w.lastPacket, nil
	}
	header, _ := w.readLightClient()
	w.clock.addAnchor(clockAnchor{header.Height, header.Slot})
	isHalted := w.halt.update(header.Height, w.config.Network.genesis.Parameters.BlockInterval)
	planned, isUrgent := w.selectQuery()
	var items []outbox.Item
	if !isUrgent && !isHalted {
		w.screenQueuedRows()
		hasUnsigned := func() bool { return !planned.isSigningBlocked && w.hasUnsigned() }
		items = w.outbox.Fill(w.lastPacket, getCapacity, outbox.Source{HasUnsigned: hasUnsigned, SignItems: w.signQueuedRows})
	}
	isQuery := len(items) == 0 && planned.query != nil
	if isQuery {
		request = w.encodeQuery(planned, isHalted)
	} else if len(items) > 0 {
		request = w.encodeItems(items)
	}
	if w.advanceTurn(planned, isQuery); w.commit() != nil {
		return w.lastPacket, nil
	}
	return w.lastPacket, request
}

func getCapacity(group outbox.Group) int {
	if group == outbox.OwnGroup {
		return transactionCapacity
	}
	return transactionCapacity - ledger.CursorSize
}

// encodeItems returns the request for the items of one group. Its form does not depend on whose they are.
func (w *wallet) encodeItems(items []outbox.Item) []byte {
	sent := &sentRequest{packet: w.lastPacket, group: items[0].Group}
	if w.sentRequests = append(w.sentRequests, sent); sent.group&queryGroupFlag != 0 {
		return items[0].Data
	}
	for _, item := range items {
		sent.transactions = append(sent.transactions, item.Data)
	}
	submission := ledger.Submission{Transactions: sent.transactions, HasViewKey: w.hasViewKey.Get(w.lastPacket)}
	if sent.group != outbox.OwnGroup {
		submission.HasViewKey, submission.End = items[len(items)-1].HasViewKey, w.carrier.takeCursor(sent.group, w.lastPacket)
	}
	return submission.Encode()
}
