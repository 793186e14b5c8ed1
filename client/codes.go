package client

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A code is one of these prefixes, and unpadded base32 with a checksum. Letter case and white space are ignored.
const (
	// PaymentCodePrefix starts the result of SignCode, SignCancelCode and SignTakeoverCode.
	PaymentCodePrefix = "PAY2:"
	// BalanceCodePrefix starts the result of SignBalanceCode and SignHistoryCode.
	BalanceCodePrefix = "ASK2:"
	// ReceiptCodePrefix starts Carried.ReceiptCode of a payment.
	ReceiptCodePrefix = "PAID2:"
	// BalanceReplyPrefix starts Carried.ReceiptCode of a balance query.
	BalanceReplyPrefix = "BALANCE2:"
)

const (
	// networkTagSize bytes of the network's ID turn a mix-up into a clear error. Signatures include the whole ID.
	networkTagSize = 4
	saleIDSize     = 16
)

// requestCode is a decoded payment or balance code. Only the ledger can verify its signature.
type requestCode struct {
	// RosterEpoch is the number of roster changes that the signer knows.
	RosterEpoch uint32 `json:"roster_epoch"`
	HasViewKey  bool   `json:"has_view_key,omitempty"`
	// Data is the transaction or the query.
	Data    []byte `json:"data"`
	isQuery bool
	saleID  string
}

// encodeCode returns a code that starts with the network's tag.
func (n *Network) encodeCode(prefix string, fields ...[]byte) string {
	id := n.genesis.ID()
	return textcode.Encode(prefix, slices.Concat(id[:networkTagSize], slices.Concat(fields...)))
}

// decodeCode returns a reader of the fields, and whether code has secondPrefix and not firstPrefix.
func (n *Network) decodeCode(code, firstPrefix, secondPrefix string) (reader *wire.Reader, isSecond bool, err error) {
	prefix := firstPrefix
	if isSecond = textcode.HasPrefix(code, secondPrefix); isSecond {
		prefix = secondPrefix
	}
	payload, err := textcode.Decode(prefix, code, networkTagSize)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrInvalidCode, err)
	}
	id := n.genesis.ID()
	payload, found := bytes.CutPrefix(payload, id[:networkTagSize])
	if !found {
		return nil, false, ErrWrongNetwork
	}
	return wire.NewReader(payload), isSecond, nil
}

func (n *Network) decodeRequestCode(code string) (requestCode, error) {
	reader, isQuery, err := n.decodeCode(code, PaymentCodePrefix, BalanceCodePrefix)
	if err != nil {
		return requestCode{}, err
	}
	decoded := requestCode{isQuery: isQuery}
	decoded.RosterEpoch, decoded.HasViewKey = uint32(reader.Bounded(maxReceiptTransitions)), reader.Bool()
	var commitment []byte
	if !isQuery {
		commitment = reader.Sized(saleIDSize)
	}
	decoded.Data, decoded.saleID = reader.Rest(), hex.EncodeToString(commitment)
	if _, err = decoded.describe(); err == nil && !isQuery {
		var nonce [32]byte
		_, signature := ledger.Transaction(decoded.Data).SplitSignatures()
		contents, _ := ledger.Transaction(decoded.Data).Decode() // describe has decoded it.
		nonce, err = ledger.ComputeCommittedNonce(ledger.NonceOpening(signature), orderbook.SelectSaleCommitment(&contents, decoded.saleID))
		copy(signature, nonce[:])
	}
	if err != nil {
		return requestCode{}, fmt.Errorf("%w: %w", ErrInvalidCode, err)
	}
	return decoded, nil
}

// describe returns the fields of Carried that the code determines.
func (c *requestCode) describe() (Carried, error) {
	if c.isQuery {
		request, err := ledger.DecodeRequest(c.Data)
		fitsPacket := len(c.Data) <= orderbook.PacketCapacity
		if err != nil || request.Query == nil || request.Account >= ledger.MaxAccounts || !fitsPacket {
			return Carried{}, fmt.Errorf("%d bytes are not a query", len(c.Data))
		}
		id := chain.ComputeHash("carried query", c.Data).String()
		return Carried{ID: id, IsQuery: true, Sender: AccountFromIndex(request.Account)}, nil
	}
	transaction := ledger.Transaction(c.Data)
	contents, err := transaction.Decode()
	described := Carried{
		ID: transaction.ComputeID().String(), Sender: AccountFromIndex(contents.Account), Sequence: contents.Sequence,
		IsPayout: contents.Kind == ledger.KindPayout, IsTakeover: contents.Kind == ledger.KindCancel,
	}
	hasRow := len(contents.Outputs) == 1 && contents.Outputs[0].Recipient < ledger.MaxAccounts
	if err != nil || !transaction.IsPacked() || contents.Account >= ledger.MaxAccounts || !hasRow && !described.IsTakeover {
		return Carried{}, fmt.Errorf("%d bytes are neither a single payment nor a takeover", len(c.Data))
	}
	if hasRow {
		described.Output = convertOutput(contents.Outputs[0])
	}
	if !described.IsPayout {
		described.Tag = hex.EncodeToString(orderbook.FindSingleID(&contents))
	}
	described.IsCancel = described.IsTakeover || len(contents.Orders) > 0 && contents.Orders[0].IsCancelled ||
		len(contents.Parts) > 0 && contents.Parts[0].IsCancelled
	return described, nil
}

// encodeReplyCode returns a code with header, the roster changes after knownEpoch, and fields.
func (n *Network) encodeReplyCode(prefix string, header certifiedHeader, knownEpoch uint32, fields ...[]byte) string {
	// The change that header itself holds is always included, since it is what certifies that header.
	first := min(int(knownEpoch), len(header.transitions))
	if first > 0 && header.transitions[first-1].Proof.Header == header.proof.Header {
		first--
	}
	proof := wire.AppendList(binary.AppendUvarint(header.proof.Append(nil), uint64(first)), header.transitions[first:])
	return n.encodeCode(prefix, proof, slices.Concat(fields...))
}

// readReplyHeader reads and verifies the start of a reply code. known lists the roster changes that the reader has.
func (n *Network) readReplyHeader(reader *wire.Reader, known []chain.Transition) (certifiedHeader, error) {
	header := certifiedHeader{proof: chain.ReadBlockProof(reader)}
	first := reader.Bounded(maxReceiptTransitions)
	listReader := *reader
	added := wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	if err := reader.Err(); err != nil {
		if first <= uint64(len(known)) && n.reachesUnknownFormat(known[:first], &listReader) {
			return certifiedHeader{}, ErrUpdateNeeded
		}
		return certifiedHeader{}, fmt.Errorf("%w: %w", ErrInvalidCode, err)
	}
	if first > uint64(len(known)) { // The code answers that of a newer copy.
		return certifiedHeader{}, fmt.Errorf("%w: the code omits %d roster changes, and the wallet has %d", ErrNotSynchronized, first, len(known))
	}
	header.transitions = slices.Concat(known[:first], added)
	if err := n.verifyHeader(header); err != nil {
		return certifiedHeader{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return header, nil
}
