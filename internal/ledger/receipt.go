package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const receiptMagic = "MXLRCPT\x02"

// Receipt proves the outcomes of rows of one transaction offline. It discloses the sender's account number,
// those rows, the transaction's row count, and the number of the sender's transactions.
type Receipt struct {
	// Proof certifies the header at the confirmation's height. This package does not interpret it.
	Proof []byte
	// The first entry of Confirmation.Page is that of the transaction.
	Confirmation Confirmation
	// Transaction is set if the receipt discloses all rows. Otherwise Rows has one element per row.
	Transaction Transaction
	Rows        []ReceiptRow

	// statement replaces Confirmation.Proof in a file of version 1.
	statement *statementV1
}

// ReceiptRow is a disclosed row or, if its Amount is 0, the commitment to a hidden one.
type ReceiptRow struct {
	Output
	Outcome    Outcome
	Blinding   RowBlinding
	Commitment chain.Hash
}

// Append appends the binary form.
func (r ReceiptRow) Append(buffer []byte) []byte {
	if buffer = r.appendTo(buffer); r.Amount == 0 {
		return append(buffer, r.Commitment[:]...)
	}
	return append(append(buffer, byte(r.Outcome)), r.Blinding[:]...)
}

func readReceiptRow(reader *wire.Reader) ReceiptRow {
	row := ReceiptRow{Output: readOutput(reader)}
	if row.Amount == 0 {
		row.Commitment = chain.ReadHash(reader)
		return row
	}
	row.Outcome = Outcome(reader.Uint8())
	reader.Fill(row.Blinding[:])
	return row
}

// NewReceipt returns the receipt for transaction, which had outcomes and is page.Sent[offset]. page ends at account.Sent.
func NewReceipt(blockProof []byte, account *AccountProof, page *Page, offset int, transaction Transaction, outcomes []Outcome) *Receipt {
	// Without its signature the transaction cannot be resubmitted to watch the account's sent count.
	unsigned := make(Transaction, len(transaction))
	copy(unsigned, transaction.GetIDPreimage())
	transaction = unsigned
	receipt := &Receipt{Proof: blockProof, Confirmation: Confirmation{Proof: account, Page: page.RedactFrom(offset)}, Transaction: transaction}
	if entry := &receipt.Confirmation.Page.Sent[0]; !entry.IsFormat1 {
		entry.Transaction, entry.Outcomes = transaction, SummarizeOutcomes(outcomes)
	}
	return receipt
}

// Restrict hides the rows of a decoded receipt for which isDisclosed returns false.
func (r *Receipt) Restrict(isDisclosed func(rowIndex int) bool) error {
	contents, outcomes, err := r.matchTransaction()
	if err != nil {
		return err
	}
	blindings, commitments := deriveRowBlindings(r.Transaction, len(contents.Outputs)), computeRowCommitments(r.Transaction, contents.Outputs, outcomes)
	rows, hiddenCount := make([]ReceiptRow, len(contents.Outputs)), 0
	for index, output := range contents.Outputs {
		if isDisclosed(index) {
			rows[index] = ReceiptRow{Output: output, Outcome: outcomes[index], Blinding: RowBlinding(blindings[index*len(RowBlinding{}):])}
		} else {
			rows[index].Commitment = chain.Hash(commitments[index*sha256.Size:])
			hiddenCount++
		}
	}
	if hiddenCount == 0 {
		return nil
	}
	if r.statement != nil || r.Confirmation.Page.Sent[0].IsFormat1 {
		return ErrNotRestrictable
	}
	entry := &r.Confirmation.Page.Sent[0]
	r.Transaction, r.Rows, entry.Transaction, entry.Outcomes = nil, rows, nil, nil
	return nil
}

// Encode returns the content of a receipt file, in the version that it was decoded from.
func (r *Receipt) Encode() []byte {
	if r.statement != nil {
		return r.statement.file
	}
	buffer := wire.AppendSized(wire.AppendSized([]byte(receiptMagic), r.Proof), r.Transaction)
	buffer = binary.AppendUvarint(wire.AppendList(buffer, r.Rows), uint64(r.Confirmation.Proof.Number))
	return codec.AppendChecksum(r.Confirmation.AppendTo(buffer, r.listKnown()))
}

func (r *Receipt) listKnown() []Transaction {
	if len(r.Transaction) == 0 {
		return nil
	}
	return []Transaction{r.Transaction}
}

// DecodeReceipt reads a receipt file of version 1 or 2. The result aliases data.
func DecodeReceipt(data []byte) (*Receipt, error) {
	magic, read := selectReceiptReader(data)
	reader, err := codec.OpenFile(data, magic)
	if err != nil {
		return nil, fmt.Errorf("ledger: decode receipt: %w", err)
	}
	receipt := read(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("ledger: decode receipt: %w", err)
	}
	return receipt, nil
}

func readReceipt(reader *wire.Reader) *Receipt {
	receipt := &Receipt{Proof: reader.Sized(reader.Len())}
	receipt.Transaction, receipt.Rows = reader.Sized(reader.Len()), wire.ReadList(reader, MaxRows, readReceiptRow)
	account := codec.ReadAccountNumber(reader)
	confirmation, err := DecodeConfirmation(reader.Rest(), account, receipt.listKnown())
	if err != nil || confirmation.Proof == nil || len(confirmation.Page.Sent) == 0 {
		reader.Fail("receipt has no valid proof of an entry")
		return nil
	}
	receipt.Confirmation = *confirmation
	return receipt
}

func (r *Receipt) matchTransaction() (UnsignedTransaction, []Outcome, error) {
	contents, err := r.Transaction.Decode()
	if err != nil {
		return UnsignedTransaction{}, nil, err
	}
	for _, entry := range r.Confirmation.Page.Sent {
		if outcomes, verdict := entry.Match(r.Transaction); verdict == VerdictSame {
			return contents, outcomes, nil
		}
	}
	return UnsignedTransaction{}, nil, fmt.Errorf("ledger: receipt's entries do not include transaction %s", r.Transaction.ComputeID())
}

// Verify returns the transaction with the disclosed rows and their outcomes. accountRoot comes from the
// header in Proof, which the caller has verified.
func (r *Receipt) Verify(accountRoot chain.Hash) (ExecutedTransaction, error) {
	page := &r.Confirmation.Page
	if !r.statement.verify(accountRoot, page) && !r.Confirmation.Verify(accountRoot) {
		return ExecutedTransaction{}, errors.New("ledger: receipt does not match the header's account root")
	}
	if len(r.Transaction) > 0 {
		contents, outcomes, err := r.matchTransaction()
		return ExecutedTransaction{UnsignedTransaction: contents, ID: r.Transaction.ComputeID(), Outcomes: outcomes}, err
	}
	entry, hash := &page.Sent[0], sha256.New()
	executed := ExecutedTransaction{UnsignedTransaction: UnsignedTransaction{Kind: KindPayment, Account: r.Confirmation.Proof.Number, Sequence: entry.Sequence}, ID: entry.ID}
	for _, row := range r.Rows {
		if row.Amount != 0 {
			row.Commitment = sha256.Sum256(appendRowPreimage(nil, row.Blinding[:], row.Output, row.Outcome))
			executed.Outputs, executed.Outcomes = append(executed.Outputs, row.Output), append(executed.Outcomes, row.Outcome)
		}
		hash.Write(row.Commitment[:])
	}
	if entry.IsFormat1 || computeEntryDigest(entry.ID, chain.Hash(hash.Sum(nil))) != entry.Digest {
		return ExecutedTransaction{}, errors.New("ledger: receipt's rows do not match its entry")
	}
	return executed, nil
}
