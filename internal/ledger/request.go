package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Sizes that Submission.Encode adds to the transactions' ComputePackedSize.
const (
	// RequestOverhead bounds the first byte and an account below MaxAccounts.
	RequestOverhead = 1 + 3
	// CursorSize bounds the addition for an End that is not zero.
	CursorSize = 2 * binary.MaxVarintLen64
)

// The first byte of a request is a QueryKind or requestSubmission, and flags.
const (
	requestSubmission = 0x10
	requestHasViewKey = 0x20
	requestHasCursor  = 0x40
	// requestHasSelector means that a PartSelector follows the first byte.
	requestHasSelector = 0x80
)

// QueryKind selects what a query returns.
type QueryKind uint8

// Query kinds.
const (
	// QueryBalance returns a Statement.
	QueryBalance QueryKind = 1
	// QuerySent returns a Page of sent entries that ends at Query.End. If End.Count
	// is 0, it returns a Statement and, if an entry fits, the newest Page.
	QuerySent QueryKind = 2
	// QueryReceived is QuerySent for incoming payments.
	QueryReceived QueryKind = 3
	// QueryFind returns the Statement of the account that has the signing key,
	// for a restored wallet. Query.Account is ignored.
	QueryFind QueryKind = 4
	// QueryArrivals is QueryReceived for a wallet that has read End.Count entries. It returns no page if there is no later one, and
	// may return Arrivals while the height is less than ArrivalsLifetime above End.Height. Those are not encrypted, so
	// it is not for a carrier.
	QueryArrivals QueryKind = 5
)

// ArrivalsLifetime is the number of blocks for which a QueryArrivals may get Arrivals.
const ArrivalsLifetime = 192

// Query is a request for account data.
type Query struct {
	Kind    QueryKind
	Account uint32
	End     Checkpoint // Accumulator is not sent
	// HasViewKey leaves the view key out of the answer, which saves 32 bytes and a key exchange.
	HasViewKey bool

	Key       [32]byte // set by DecodeRequest
	Signature [64]byte // set by DecodeRequest
}

func setFlag(flags, flag byte, isSet bool) byte {
	if isSet {
		return flags | flag
	}
	return flags
}

func (c *Checkpoint) appendCursor(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, c.Count), c.Height)
}

func readCursor(reader *wire.Reader) Checkpoint {
	return Checkpoint{Count: reader.Uvarint(), Height: reader.Uvarint()}
}

func (q *Query) encodeUnsigned(key [32]byte) []byte {
	buffer := append([]byte{setFlag(byte(q.Kind), requestHasViewKey, q.HasViewKey)}, key[:]...)
	return q.End.appendCursor(binary.AppendUvarint(buffer, uint64(q.Account)))
}

// ComputeSignedMessage returns the message that Key must have signed.
func (q *Query) ComputeSignedMessage(chainID chain.Hash) SignedMessage {
	return computeSignedMessage(queryPrefix, chainID, q.encodeUnsigned(q.Key))
}

// Sign returns the encoded request.
func (q *Query) Sign(chainID chain.Hash, key ed25519.PrivateKey) []byte {
	unsigned := q.encodeUnsigned(GetPublicKey(key))
	message := computeSignedMessage(queryPrefix, chainID, unsigned)
	return append(unsigned, ed25519.Sign(key, message[:])...)
}

// Submission offers one or more transactions of one account and asks for a Confirmation of them. It is
// the same whether the owner or a carrier sends it.
type Submission struct {
	Transactions []Transaction
	// Packings is nil, or has the Packing of each transaction. Only Encode reads it.
	Packings []Packing
	// HasViewKey says that the account's owner has its view key.
	HasViewKey bool
	// End, unless its Count is 0, asks for the page before that position and for no AccountProof.
	End Checkpoint
}

// Encode returns the request.
func (s Submission) Encode() []byte {
	buffer := []byte{setFlag(setFlag(requestSubmission, requestHasViewKey, s.HasViewKey), requestHasCursor, s.End.Count > 0)}
	if s.End.Count > 0 {
		buffer = s.End.appendCursor(buffer)
	}
	return s.appendSubmitted(buffer)
}

// Request is a decoded submission or query. Its signatures are not verified yet.
type Request struct {
	Account      uint32
	Transactions []byte     // concatenated; empty in a query
	Submission   Submission // zero in a query
	Sequences    []uint64   // parallel to Submission.Transactions
	Query        *Query     // nil in a submission
	// UnpackFailure is set if a transaction is left out because its amounts are unknown. It replaces the answer.
	UnpackFailure *UnpackFailure
	Selector      PartSelector
}

// DecodeRequest decodes a request that may be followed by zero padding.
func DecodeRequest(data []byte) (Request, error) { return DecodeRequestWith(data, nil) }

// DecodeRequestWith is DecodeRequest, and takes the amounts that PackingRecipients omits from source.
func DecodeRequestWith(data []byte, source AmountSource) (Request, error) {
	var request Request
	reader := wire.NewReader(data)
	flags := reader.Uint8()
	hasViewKey := flags&requestHasViewKey != 0
	var selector PartSelector
	if flags&requestHasSelector != 0 {
		selector = PartSelector(reader.Uvarint())
	}
	switch kind := flags &^ (requestHasViewKey | requestHasSelector); {
	case kind&^requestHasCursor == requestSubmission:
		if request.Submission.HasViewKey = hasViewKey; kind != requestSubmission {
			request.Submission.End = readCursor(reader)
		}
		request.readSubmitted(reader, data[len(data)-reader.Len():], source)
	case kind >= byte(QueryBalance) && kind <= byte(QueryArrivals):
		query := &Query{Kind: QueryKind(kind), HasViewKey: hasViewKey}
		reader.Fill(query.Key[:])
		query.Account, query.End = codec.ReadAccountNumber(reader), readCursor(reader)
		reader.Fill(query.Signature[:])
		request = Request{Account: query.Account, Query: query}
	default:
		reader.Fail("request kind %d is undefined", kind)
	}
	if err := finishPadded(reader); err != nil {
		return Request{}, fmt.Errorf("ledger: decode request: %w", err)
	}
	request.Selector = selector
	return request, nil
}

// finishPadded is Reader.Finish for a message that is padded with zero bytes.
func finishPadded(reader *wire.Reader) error {
	for _, value := range reader.Rest() {
		if value != 0 {
			return errors.New("padding is not zero")
		}
	}
	return reader.Finish()
}
