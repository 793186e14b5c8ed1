package client

import (
	"bytes"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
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

// partState holds the first parts, oldest first.
type partState struct {
	waiting []*firstPart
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
func (w *wallet) loadParts(data []byte) {
	var records []partRecord
	if decodeRecord(partsKey, data, &records) == nil {
		for _, record := range records {
			w.parts.waiting = append(w.parts.waiting, &firstPart{partRecord: record})
		}
	}
}

func (w *wallet) stageParts() {
	var records []partRecord
	for _, part := range w.parts.waiting {
		if part.Header != nil && part.endPacket == 0 {
			records = append(records, part.partRecord)
		}
	}
	if len(records) == 0 {
		w.stage(partsKey, nil)
	} else {
		w.stage(partsKey, encodeRecord(records))
	}
}

// encodeDuePart returns a carried request for a second part, or nil. With many codes, its next turn would come after the exits
// have dropped that height. It leaves every other packet to the others.
func (w *wallet) encodeDuePart(isHalted bool) []byte {
	state, packet := &w.parts, w.packets.last
	state.waiting = slices.DeleteFunc(state.waiting, func(part *firstPart) bool {
		return part.endPacket != 0 && part.endPacket+requestLifetimePackets < packet
	})
	index := slices.IndexFunc(state.waiting, func(part *firstPart) bool {
		return part.Group != outbox.OwnGroup && part.isOpen(packet) && packet >= part.duePacket && part.duePacket != 0
	})
	if index < 0 || isHalted || packet == state.takenPacket+1 {
		return nil
	}
	part := state.waiting[index]
	sent := &sentRequest{packet: packet, group: part.Group, request: part.Request, transactions: part.Transactions}
	state.takenPacket, w.packets.sent = packet, append(w.packets.sent, sent)
	return w.addSelector(sent, part)
}

// addSelector returns the request of sent with the height of part. An own list that leaves no room for that becomes a query for
// the same path.
func (w *wallet) addSelector(sent *sentRequest, part *firstPart) []byte {
	selector := ledger.SelectHeight(part.Height)
	if part.duePacket = 0; len(selector.AddTo(sent.request)) > message.MaxRequestSize {
		if sent.group != outbox.OwnGroup { // Only a forged part names a carried request that is so long.
			return sent.request
		}
		sent.request, sent.transactions = w.newBalanceQuery().Sign(w.config.Network.genesis.ID(), w.key), nil
	}
	sent.hasSelector = true
	return selector.AddTo(sent.request)
}

// selectPart returns request, which is that of the last sentRequest, with a selector if it repeats an earlier one.
func (w *wallet) selectPart(request []byte) []byte {
	sent := w.packets.sent[len(w.packets.sent)-1]
	sent.request = request
	for _, part := range w.parts.waiting {
		if part.isOpen(sent.packet) && part.Group == sent.group && bytes.Equal(part.Request, request) {
			return w.addSelector(sent, part)
		}
	}
	// A selector on each resend of a transaction would show an exit that the first packet was dropped.
	sent.hasSelector = len(sent.transactions) == 0 && slices.ContainsFunc(w.packets.sent, func(previous *sentRequest) bool {
		return previous.packet+1 == sent.packet && !previous.hasSelector && bytes.Equal(previous.request, request)
	})
	if sent.hasSelector {
		return ledger.PreviousHeight.AddTo(request)
	}
	return request
}

// handlePart processes the answer to sent, which may be a first or a second part.
func (w *wallet) handlePart(sent *sentRequest, data []byte) (err error) {
	firstHeight, isFirstPart := ledger.ReadFirstPart(data)
	height, tail, isSecondPart := ledger.ReadSecondPart(data)
	defer func() {
		if sent.isGuarded && (isFirstPart || isSecondPart || err != nil) {
			w.link.RecordQueryPart(err == nil)
		}
	}()
	if w.noteBacklog(sent, data); isFirstPart {
		return w.addFirstPart(sent, firstHeight, data)
	}
	if !isSecondPart {
		w.endParts(sent.request, sent.packet)
		return w.handleWholeAnswer(sent, data)
	}
	for _, part := range slices.Clone(w.parts.waiting) {
		if part.Group == sent.group && part.Height == height && part.Data != nil {
			if err := w.joinParts(part, tail, max(sent.packet, part.packet)); err != nil {
				return err
			}
		}
	}
	return nil
}

// joinParts processes part with the tail from the reply to packet.
func (w *wallet) joinParts(part *firstPart, tail []byte, packet uint64) error {
	data := ledger.JoinParts(part.Data, tail)
	w.endParts(part.Request, packet)
	w.parts.joined, part.Data = part, nil
	defer func() { w.parts.joined = nil }()
	return w.handleWholeAnswer(&sentRequest{packet: packet, group: part.Group, transactions: part.Transactions}, data)
}

// getHeader returns the header of the joined part, and whether it has one.
func (s *partState) getHeader() (certifiedHeader, bool) {
	if s.joined == nil || s.joined.Header == nil {
		return certifiedHeader{}, false
	}
	reader := wire.NewReader(s.joined.Header)
	return readCertifiedHeader(reader), reader.Finish() == nil
}

// getAskedPacket returns the packet that asked for the state which the answer to packet proves, or 0 if an earlier session did.
func (s *partState) getAskedPacket(packet uint64) uint64 {
	if s.joined != nil {
		return s.joined.packet
	}
	return packet
}

func (w *wallet) addFirstPart(sent *sentRequest, height uint64, data []byte) error {
	w.endParts(sent.request, sent.packet)
	if len(sent.transactions) > 0 {
		contents, _ := sent.transactions[0].Decode() // The wallet has decoded it before.
		confirmation, err := ledger.DecodeConfirmation(data, contents.Account, sent.transactions)
		if err != nil || len(confirmation.Page.Sent) == 0 && confirmation.Omitted == 0 {
			return err // Without an error, no transaction has executed yet.
		}
	}
	state, record := &w.parts, partRecord{sent.group, sent.request, sent.transactions, height, slices.Clone(data), nil, w.history.nextNumber}
	part := &firstPart{partRecord: record, packet: sent.packet, duePacket: sent.packet + maxPartWait}
	state.waiting = append(slices.Delete(state.waiting, 0, max(len(state.waiting)+1-maxFirstParts, 0)), part)
	return w.awaitHeader(sent.packet, height, func(header certifiedHeader) error {
		part.Header = header.encode()
		w.stageParts()
		return nil
	})
}

// endParts records that the reply to packet has made the earlier first parts for request needless.
func (w *wallet) endParts(request []byte, packet uint64) {
	for _, part := range w.parts.waiting {
		if part.endPacket == 0 && bytes.Equal(part.Request, request) {
			part.endPacket = packet + outbox.ReplyLag
			w.stageParts()
		}
	}
}
