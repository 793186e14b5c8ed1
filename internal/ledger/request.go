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

// RequestOverhead bounds what EncodeSubmission adds to the transactions' bytes,
// for sequence numbers below 2^35.
const RequestOverhead = 6

// requestSubmission is the first byte of a submission. A query starts with its QueryKind.
const requestSubmission = 0x10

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
)

// Query is a request for account data.
type Query struct {
	Kind    QueryKind
	Account uint32
	End     Checkpoint // Accumulator is not sent

	// Key and Signature are set by DecodeRequest.
	Key       [32]byte
	Signature [64]byte
}

func (q *Query) encodeUnsigned(key [32]byte) []byte {
	buffer := binary.AppendUvarint(append([]byte{byte(q.Kind)}, key[:]...), uint64(q.Account))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, q.End.Count), q.End.Height)
}

// ComputeSignedMessage returns what Signature must sign.
func (q *Query) ComputeSignedMessage(chainID chain.Hash) SignedMessage {
	return computeSignedMessage(queryPrefix, chainID, q.encodeUnsigned(q.Key))
}

// Sign returns the encoded request.
func (q *Query) Sign(chainID chain.Hash, key ed25519.PrivateKey) []byte {
	unsigned := q.encodeUnsigned(GetPublicKey(key))
	message := computeSignedMessage(queryPrefix, chainID, unsigned)
	return append(unsigned, ed25519.Sign(key, message[:])...)
}

// EncodeSubmission returns the request that submits one or more transactions of
// one account and asks for the outcomes from firstSequence on.
func EncodeSubmission(firstSequence uint64, transactions []Transaction) []byte {
	buffer := binary.AppendUvarint([]byte{requestSubmission}, firstSequence)
	for _, transaction := range transactions {
		buffer = append(buffer, transaction...)
	}
	return buffer
}

// Request is a decoded submission or query. Its signatures are not verified yet.
type Request struct {
	Account       uint32
	FirstSequence uint64
	Transactions  []byte // concatenated; empty in a query
	Query         *Query // nil in a submission
}

// DecodeRequest decodes a request that may be followed by zero padding. The result aliases data.
func DecodeRequest(data []byte) (Request, error) {
	var request Request
	reader := wire.NewReader(data)
	switch kind := reader.Uint8(); {
	case kind == requestSubmission:
		request.FirstSequence = reader.Uvarint()
		request.readTransactions(reader, data[len(data)-reader.Len():])
	case kind >= byte(QueryBalance) && kind <= byte(QueryFind):
		query := &Query{Kind: QueryKind(kind)}
		reader.Fill(query.Key[:])
		query.Account, query.End.Count, query.End.Height = codec.ReadAccountNumber(reader), reader.Uvarint(), reader.Uvarint()
		reader.Fill(query.Signature[:])
		request = Request{Account: query.Account, Query: query}
	default:
		reader.Fail("request kind %d is undefined", kind)
	}
	if err := finishPadded(reader); err != nil {
		return Request{}, fmt.Errorf("ledger: decode request: %w", err)
	}
	return request, nil
}

// readTransactions consumes the transactions at the start of unread, the reader's remaining bytes.
func (r *Request) readTransactions(reader *wire.Reader, unread []byte) {
	var contents Contents
	size := 0
	for size == 0 || size < len(unread) && unread[size] != 0 {
		transaction, err := ReadTransaction(unread[size:], &contents)
		if err == nil && (contents.Kind.GetClass() != ClassAccount || size > 0 && contents.Account != r.Account) {
			err = errors.New("submission must hold account transactions of one account")
		}
		if err != nil {
			reader.Fail("%v", err)
			return
		}
		r.Account = contents.Account
		size += len(transaction)
	}
	r.Transactions = reader.Bytes(size)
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
