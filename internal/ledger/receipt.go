package ledger

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const receiptMagic = "MXLRCPT\x01"

// Receipt proves the outcomes of one transaction offline. It discloses the
// sender's account number and balance.
type Receipt struct {
	// Proof certifies the header at Statement.Height. This package does not interpret it.
	Proof     []byte
	Statement Statement
	// Page runs from the transaction, or an earlier one, to Statement.Sent. After
	// ResolveOutcomes it is Page{Start: base, Sent: entries}.
	Page        Page
	Transaction Transaction
}

// Encode returns the content of a receipt file.
func (r *Receipt) Encode() []byte {
	buffer := wire.AppendSized([]byte(receiptMagic), r.Proof)
	buffer = r.Page.AppendTo(wire.AppendSized(buffer, r.Statement.Encode()))
	return codec.AppendChecksum(wire.AppendSized(buffer, r.Transaction))
}

// DecodeReceipt inverts Receipt.Encode. The result aliases data.
func DecodeReceipt(data []byte) (*Receipt, error) {
	reader, err := codec.OpenFile(data, receiptMagic)
	if err != nil {
		return nil, fmt.Errorf("ledger: decode receipt: %w", err)
	}
	receipt := &Receipt{Proof: reader.Sized(len(data))}
	statement, err := DecodeStatement(reader.Sized(len(data)))
	receipt.Page.ReadFrom(reader)
	receipt.Transaction = reader.Sized(len(data))
	if err = errors.Join(reader.Finish(), err); err != nil {
		return nil, fmt.Errorf("ledger: decode receipt: %w", err)
	}
	receipt.Statement = *statement
	return receipt, nil
}

// Verify returns the transaction and its outcomes. accountRoot comes from the
// header in Proof, which the caller has verified.
func (r *Receipt) Verify(accountRoot chain.Hash) (ExecutedTransaction, error) {
	if root := r.Statement.ComputeRoot(); root != accountRoot || root == (chain.Hash{}) {
		return ExecutedTransaction{}, errors.New("ledger: receipt's statement does not match the header's account root")
	}
	if !r.Page.Verify(r.Statement.Sent) {
		return ExecutedTransaction{}, errors.New("ledger: receipt's entries do not match the account's sent accumulator")
	}
	contents, err := r.Transaction.Decode()
	if err != nil {
		return ExecutedTransaction{}, err
	}
	id := r.Transaction.ComputeID()
	for _, entry := range r.Page.Sent {
		if entry.ID == id {
			outcomes, err := entry.Outcomes.Expand(contents.CountRows())
			return ExecutedTransaction{Contents: contents, ID: id, Outcomes: outcomes}, err
		}
	}
	return ExecutedTransaction{}, fmt.Errorf("ledger: receipt's entries do not include transaction %x", id[:])
}
