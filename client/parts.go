package client

import (
	"bytes"
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// In all but small networks, a proof in the account tree takes two answers. A query that repeats the previous packet's asks
// for the second part without waiting for the first. Otherwise a later request names the first part's height. A first part
// is stored with its header, so that sessions of one packet make progress too.

const (
	partsKey = "parts"

	maxFirstParts = 16
	// maxPartWait is the number of packets after which a carried first part takes one for its second part.
	maxPartWait = 4
)

// partRecord is the stored form of a firstPart.
type partRecord struct {
	Group        outbox.Group         `json:"group"`
	Request      []byte               `json:"request"`
	Transactions []ledger.Transaction `json:"transactions,omitempty"`
	Height       uint64               `json:"height"`
	Data         []byte               `json:"data"`
	// Header is the encoded certifiedHeader at Height, once it has arrived.
	Header []byte `json:"header"`
	// OrderEnd exceeds the number of each order that preceded the part.
	OrderEnd uint64 `json:"order_end,omitempty"`
}

// firstPart is an answer that waits for its second part.
type firstPart struct {
	partRecord
	// packet is the one that it answers, or 0 in an earlier session.
	packet uint64
	// duePacket, until a request has asked for the second part, is the first packet that it may take from others.
	duePacket uint64
	// endPacket, unless it is 0, is the first packet that must not ask for the second part.
	endPacket uint64
}

// partTable holds the first parts, and makes requests ask for their second parts.
type partTable struct {
	batch            *recordBatch
	packets          *packetLog
	signBalanceQuery func() []byte

	waiting []*firstPart // oldest first
	// joined is the part whose answer is being applied, or nil.
	joined *firstPart
	// takenPacket is the latest one that a part has taken from other requests.
	takenPacket uint64
}

// isOpen reports whether packet may ask for the second part.
func (p *firstPart) isOpen(packet uint64) bool {
	return (p.packet == 0 || p.packet+outbox.ReplyLag <= packet) && (p.endPacket == 0 || packet < p.endPacket)
}

// loadParts ignores a damaged record, since a new request replaces it.
func (t *partTable) loadParts(data []byte) {
	var records []partRecord
	if decodeRecord(partsKey, data, &records) == nil {
		for _, record := range records {
			t.waiting = append(t.waiting, &firstPart{partRecord: record})
		}
	}
}

func (t *partTable) stageParts() {
	var records []partRecord
	for _, part := range t.waiting {
		if part.Header != nil && part.endPacket == 0 {
			records = append(records, part.partRecord)
		}
	}
	if len(records) == 0 {
		t.batch.stage(partsKey, nil)
	} else {
		t.batch.stage(partsKey, encodeRecord(records))
	}
}

// encodeDuePart returns a carried request for a second part, or nil. With many codes, its next turn would come after the exits
// have dropped that height. It leaves every other packet to the others.
func (t *partTable) encodeDuePart(isHalted bool) []byte {
	packet := t.packets.last
	t.waiting = slices.DeleteFunc(t.waiting, func(part *firstPart) bool {
		return part.endPacket != 0 && part.endPacket+requestLifetimePackets < packet
	})
	index := slices.IndexFunc(t.waiting, func(part *firstPart) bool {
		return part.Group != outbox.OwnGroup && part.isOpen(packet) && packet >= part.duePacket && part.duePacket != 0
	})
	if index < 0 || isHalted || packet == t.takenPacket+1 {
		return nil
	}
	part := t.waiting[index]
	sent := &sentRequest{packet: packet, group: part.Group, request: part.Request, transactions: part.Transactions}
	t.takenPacket, t.packets.sent = packet, append(t.packets.sent, sent)
	return t.addSelector(sent, part)
}

// addSelector returns the request of sent with the height of part. An own list that leaves no room for that becomes a query for
// the same path.
func (t *partTable) addSelector(sent *sentRequest, part *firstPart) []byte {
	selector := ledger.SelectHeight(part.Height)
	if part.duePacket = 0; len(selector.AddTo(sent.request)) > message.MaxRequestSize {
		if sent.group != outbox.OwnGroup { // Only a forged part names a carried request that is so long.
			return sent.request
		}
		sent.request, sent.transactions = t.signBalanceQuery(), nil
	}
	sent.hasSelector = true
	return selector.AddTo(sent.request)
}

// selectPart returns request, which is that of the last sentRequest, with a selector if it repeats an earlier one or has hasSelector.
func (t *partTable) selectPart(request []byte) []byte {
	sent := t.packets.sent[len(t.packets.sent)-1]
	sent.request = request
	for _, part := range t.waiting {
		if part.isOpen(sent.packet) && part.Group == sent.group && bytes.Equal(part.Request, request) {
			return t.addSelector(sent, part)
		}
	}
	// A selector on each resend of a transaction would show an exit that the first packet was dropped.
	sent.hasSelector = sent.hasSelector || len(sent.transactions) == 0 && slices.ContainsFunc(t.packets.sent, func(previous *sentRequest) bool {
		return previous.packet+1 == sent.packet && !previous.hasSelector && bytes.Equal(previous.request, request)
	})
	if sent.hasSelector {
		return ledger.PreviousHeight.AddTo(request)
	}
	return request
}

// getHeader returns the header of the joined part, and whether it has one.
func (t *partTable) getHeader() (certifiedHeader, bool) {
	if t.joined == nil || t.joined.Header == nil {
		return certifiedHeader{}, false
	}
	reader := wire.NewReader(t.joined.Header)
	return readCertifiedHeader(reader), reader.Finish() == nil
}

// getAskedPacket returns the packet that asked for the state which the answer to packet proves, or 0 if an earlier session did.
func (t *partTable) getAskedPacket(packet uint64) uint64 {
	if t.joined != nil {
		return t.joined.packet
	}
	return packet
}

// addPart adds the answer to sent, and drops the oldest parts beyond maxFirstParts.
func (t *partTable) addPart(sent *sentRequest, height uint64, data []byte, orderEnd uint64) *firstPart {
	record := partRecord{sent.group, sent.request, sent.transactions, height, slices.Clone(data), nil, orderEnd}
	part := &firstPart{partRecord: record, packet: sent.packet, duePacket: sent.packet + maxPartWait}
	t.waiting = append(slices.Delete(t.waiting, 0, max(len(t.waiting)+1-maxFirstParts, 0)), part)
	return part
}

// endParts records that the reply to packet has made the earlier first parts for request needless.
func (t *partTable) endParts(request []byte, packet uint64) {
	for _, part := range t.waiting {
		if part.endPacket == 0 && bytes.Equal(part.Request, request) {
			part.endPacket = packet + outbox.ReplyLag
			t.stageParts()
		}
	}
}
