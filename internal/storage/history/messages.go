package history

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// A message is a kind, a random call ID of 8 bytes, and a request or a response. An empty response means that the
// peer cannot answer.
type messageKind uint8

const (
	kindResponse messageKind = 0x80 + iota
	// kindSurvey asks for the holdings of surveySegmentCount segments.
	kindSurvey
	// kindConfirm asks for the holding of one segment, after the peer has read its files.
	kindConfirm
	kindManifest
	// kindProofs asks for proofsPerMessage proofs, from index row*proofsPerMessage.
	kindProofs
	kindPiece
	// kindRebuild asks the peer to compute a piece that it does not hold.
	kindRebuild
	// kindScrubbedSurvey is kindSurvey after the peer has read back whatever it has not read in the last row slots. A
	// response without holdings means that it is still reading.
	kindScrubbedSurvey
)

const (
	messageHeaderSize  = 9
	surveySegmentCount = 64
	proofsPerMessage   = 256
	maxRowCount        = 1 << 20
	maxHeight          = 1 << 48
)

// IsMessage reports whether data, which a peer sent in the catch-up class, is for Service.HandleMessage.
func IsMessage(data []byte) bool { return len(data) > 0 && messageKind(data[0]) >= kindResponse }

func encodeMessage(kind messageKind, callID uint64, body []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(kind)}, callID), body...)
}

// request has the same fields for all kinds. No request names a height.
type request struct {
	kind messageKind
	rowID
	column int
}

func (r request) encode(callID uint64) []byte {
	body := binary.AppendUvarint(nil, r.start/store.HeightsPerSegment)
	body = append(binary.AppendUvarint(body, uint64(r.row)), byte(r.column))
	return encodeMessage(r.kind, callID, body)
}

func decodeRequest(kind messageKind, body []byte) (request, error) {
	return wire.Decode(body, func(reader *wire.Reader) request {
		id := rowID{reader.Bounded(maxHeight) * store.HeightsPerSegment, int(reader.Bounded(maxRowCount))}
		return request{kind, id, int(reader.Uint8())}
	})
}

// holding is what a validator claims to have on its disk of one segment.
type holding struct {
	// isWhole covers, in an incomplete segment, the blocks below the validator's last one.
	isWhole bool
	// manifestID is zero, and columns is empty, unless it has the manifest and the proofs.
	manifestID chain.Hash
	columns    columnSet
}

func (h holding) Append(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(buffer, h.isWhole), h.manifestID != chain.Hash{})
	if h.manifestID == (chain.Hash{}) {
		return buffer
	}
	return append(append(buffer, h.manifestID[:]...), h.columns[:]...)
}

func readHolding(reader *wire.Reader) (h holding) {
	h.isWhole = reader.Bool()
	if reader.Bool() {
		h.manifestID = chain.ReadHash(reader)
		reader.Fill(h.columns[:])
	}
	return h
}

// holdingList is the response to kindSurvey and kindConfirm.
type holdingList struct {
	rosterEpoch uint32
	height      uint64    // of the peer's last block
	holdings    []holding // of consecutive segments
}

func (l holdingList) encode() []byte {
	data := binary.AppendUvarint(binary.BigEndian.AppendUint32(nil, l.rosterEpoch), l.height)
	return wire.AppendList(data, l.holdings)
}

func readHoldingList(reader *wire.Reader) holdingList {
	return holdingList{reader.Uint32(), reader.Bounded(maxHeight), wire.ReadList(reader, surveySegmentCount, readHolding)}
}
