package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	"golang.org/x/crypto/chacha20"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
)

// SentEntry is one executed transaction of an account. In format 2 the sent chain commits to Sequence and
// Digest, and the other fields open Digest as far as the reader may know it.
type SentEntry struct {
	Sequence uint64
	// Digest is ID for a confirmed transaction of at most one row, and otherwise H(0x00 ‖ ID ‖ RowsDigest).
	Digest chain.Hash
	// ID and RowsDigest are zero in an opaque entry.
	ID, RowsDigest chain.Hash
	// Transaction is set if the entry discloses it. Its signature may be incomplete.
	Transaction Transaction
	// Outcomes is a hint. Match verifies it.
	Outcomes OutcomeSummary
	// IsFormat1 marks an entry of a format 1 block, whose chain commits to ID and Outcomes.
	IsFormat1 bool
}

// RowBlinding hides one row in its commitment.
type RowBlinding [16]byte

// deriveRowBlindings returns one RowBlinding per row, concatenated. They are secret as long as the transaction is.
func deriveRowBlindings(transaction Transaction, rowCount int) []byte {
	key, blindings := chain.ComputeHash("row blinding", transaction.GetIDPreimage()), make([]byte, rowCount*len(RowBlinding{}))
	applyKeyStream(blindings, key)
	return blindings
}

// applyKeyStream encrypts or decrypts data. A key must never encrypt two different plaintexts.
func applyKeyStream(data []byte, key chain.Hash) {
	var nonce [chacha20.NonceSize]byte
	stream, _ := chacha20.NewUnauthenticatedCipher(key[:], nonce[:]) // Fails only for other sizes.
	stream.XORKeyStream(data, data)
}

func appendRowPreimage(buffer, blinding []byte, row Output, outcome Outcome) []byte {
	return row.appendTo(append(append(buffer, blinding[:len(RowBlinding{})]...), byte(outcome)))
}

// computeRowCommitments returns one hash per row, concatenated.
func computeRowCommitments(transaction Transaction, rows []Output, outcomes []Outcome) []byte {
	blindings, commitments := deriveRowBlindings(transaction, len(rows)), make([]byte, len(rows)*sha256.Size)
	var queue sha256batch.Queue
	var buffer [48]byte
	for index, row := range rows {
		queue.Add((*[32]byte)(commitments[index*sha256.Size:]), appendRowPreimage(buffer[:0], blindings[index*len(RowBlinding{}):], row, outcomes[index]))
	}
	queue.Flush()
	return commitments
}

// computeEntryDigest starts with 0, which no transaction does, so that its result is never an ID.
func computeEntryDigest(id, rowsDigest chain.Hash) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte{0}, id[:], rowsDigest[:]))
}

// BuildSentEntry returns the entry of format 2 for transaction, given its ID, its outputs and their outcomes.
func BuildSentEntry(transaction Transaction, id chain.Hash, contents *UnsignedTransaction, outcomes []Outcome) SentEntry {
	entry := SentEntry{Sequence: contents.Sequence, Digest: id, ID: id, Transaction: transaction}
	if rows := contents.Outputs; len(rows) > 1 || len(rows) == 1 && outcomes[0] != OutcomeConfirmed {
		entry.Outcomes = SummarizeOutcomes(outcomes).LimitSize()
		entry.RowsDigest = sha256.Sum256(computeRowCommitments(transaction, rows, outcomes))
		entry.Digest = computeEntryDigest(id, entry.RowsDigest)
	}
	return entry
}

// NewSentEntry is BuildSentEntry for a transaction with the outcomes in summary.
func NewSentEntry(transaction Transaction, summary OutcomeSummary) (SentEntry, error) {
	contents, err := transaction.Decode()
	if err != nil {
		return SentEntry{}, err
	}
	outcomes, err := summary.Expand(contents.CountRows())
	if err != nil {
		return SentEntry{}, err
	}
	return BuildSentEntry(transaction, transaction.ComputeID(), &contents, outcomes), nil
}

// Redact returns the opaque form of the entry. An entry of format 1 has none.
func (e *SentEntry) Redact() SentEntry {
	if e.IsFormat1 {
		return SentEntry{Sequence: e.Sequence, ID: e.ID, Outcomes: e.Outcomes, IsFormat1: true}
	}
	return SentEntry{Sequence: e.Sequence, Digest: e.Digest}
}

// Verdict is the result of SentEntry.Match.
type Verdict uint8

// Verdicts.
const (
	// VerdictUnknown means that the entry does not disclose enough.
	VerdictUnknown Verdict = iota
	VerdictSame
	VerdictDifferent
)

// Match reports whether a verified entry is that of transaction, and if so returns one proven outcome per row.
func (e *SentEntry) Match(transaction Transaction) ([]Outcome, Verdict) {
	contents, err := transaction.Decode()
	id := transaction.ComputeID()
	if err != nil || contents.Sequence != e.Sequence || e.ID != (chain.Hash{}) && e.ID != id {
		return nil, VerdictDifferent
	}
	isProven := func(outcomes []Outcome) bool {
		return e.IsFormat1 || BuildSentEntry(transaction, id, &contents, outcomes).Digest == e.Digest
	}
	if outcomes, err := e.Outcomes.Expand(contents.CountRows()); err == nil && isProven(outcomes) {
		return outcomes, VerdictSame
	}
	if e.IsFormat1 || contents.CountRows() > 1 {
		return nil, VerdictUnknown
	}
	// One row has few possible digests.
	for outcome := range math.MaxUint8 + 1 {
		if outcomes := []Outcome{Outcome(outcome)}; isProven(outcomes) {
			return outcomes, VerdictSame
		}
	}
	return nil, VerdictDifferent
}

// AppendChained appends what the sent chain hashes after its accumulator. The two formats cannot be
// confused, because the size of a summary never starts with two bytes 0xff.
func (e *SentEntry) AppendChained(buffer []byte) []byte {
	if e.IsFormat1 {
		return wire.AppendSized(append(buffer, e.ID[:]...), e.Outcomes)
	}
	return binary.AppendUvarint(append(append(buffer, e.Digest[:]...), 0xff, 0xff), e.Sequence)
}

// The first byte of an entry in a page. formKnown + i refers to the reader's transaction i.
const (
	formOpaque = iota
	formFormat1
	formRows
	formTransaction
	formKnown
)

// findKnown returns the index of the entry's transaction in known, or -1.
func (e *SentEntry) findKnown(known []Transaction) int {
	preimage := e.Transaction.GetIDPreimage()
	return slices.IndexFunc(known, func(other Transaction) bool { return !e.IsFormat1 && bytes.Equal(other.GetIDPreimage(), preimage) })
}

// AppendTo appends the entry's form in a page. known lists transactions that the reader has.
func (e *SentEntry) AppendTo(buffer []byte, known []Transaction) []byte {
	switch knownIndex := e.findKnown(known); {
	case e.IsFormat1:
		buffer = append(append(buffer, formFormat1), e.ID[:]...)
	case knownIndex >= 0:
		buffer = binary.AppendUvarint(buffer, uint64(formKnown+knownIndex))
	case e.Transaction != nil:
		buffer = appendIDPreimage(append(buffer, formTransaction), e.Transaction)
	case e.RowsDigest != chain.Hash{}:
		buffer = append(append(binary.AppendUvarint(append(buffer, formRows), e.Sequence), e.ID[:]...), e.RowsDigest[:]...)
	default:
		return append(binary.AppendUvarint(append(buffer, formOpaque), e.Sequence), e.Digest[:]...)
	}
	return appendSummary(buffer, e.Outcomes)
}

// readSentEntry reads the entry at index of its chain. Every field but Outcomes is derived from what the chain hashes.
func readSentEntry(reader *wire.Reader, index uint64, known []Transaction) SentEntry {
	var transaction Transaction
	switch form := reader.Bounded(uint64(formKnown + len(known) - 1)); form {
	case formOpaque:
		return SentEntry{Sequence: reader.Uvarint(), Digest: chain.ReadHash(reader)}
	case formFormat1:
		return readFormat1Entry(reader, index)
	case formRows:
		entry := SentEntry{Sequence: reader.Uvarint(), ID: chain.ReadHash(reader), RowsDigest: chain.ReadHash(reader), Outcomes: readSummary(reader)}
		entry.Digest = computeEntryDigest(entry.ID, entry.RowsDigest)
		return entry
	case formTransaction:
		transaction = readIDPreimage(reader)
	default:
		transaction = known[form-formKnown]
	}
	return openEntry(reader, transaction, readSummary(reader))
}

// openEntry is NewSentEntry, and makes reader fail on an error.
func openEntry(reader *wire.Reader, transaction Transaction, summary OutcomeSummary) SentEntry {
	entry, err := NewSentEntry(transaction, summary)
	if err != nil {
		reader.Fail("sent entry: %v", err)
	}
	return entry
}

// appendIDPreimage appends the bytes that the ID hashes or, if that is shorter, a zero byte, the sized packed form and R.
func appendIDPreimage(buffer []byte, transaction Transaction) []byte {
	preimage := transaction.GetIDPreimage()
	if contents, err := transaction.Decode(); err == nil && len(contents.Orders) > 0 && len(contents.Outputs) > 1 {
		_, signature := transaction.SplitSignatures()
		packed := append(wire.AppendSized([]byte{0}, contents.AppendPacked(nil, PackingComplete)), signature[:32]...)
		if len(packed) < len(preimage) {
			preimage = packed
		}
	}
	return append(buffer, preimage...)
}

// readIDPreimage returns an account kind with zeros for the missing bytes of its signature.
func readIDPreimage(reader *wire.Reader) Transaction {
	var contents UnsignedTransaction
	var signature [64]byte
	if lookahead := *reader; lookahead.Uint8() == 0 {
		var err error
		*reader = lookahead
		if contents, err = DecodePacked(reader.Sized(reader.Len())); err != nil {
			reader.Fail("packed transaction: %v", err)
			return nil
		}
	} else {
		contents.ReadFrom(reader)
	}
	if contents.Kind.GetClass() != ClassAccount {
		reader.Fail("%v is not an account kind", contents.Kind)
	} else if contents.Encoding != EncodingSalted {
		reader.Fill(signature[:32])
	}
	return append(contents.AppendTo(nil), signature[:]...)
}

// packedOutcomeBits is the size of one row's outcome in a packed summary.
const packedOutcomeBits = 6

// appendSummary appends sized(summary) or, if that is shorter, varint(MaxSummarySize + row count) and the packed outcomes.
// A summary can take two bytes a row, for which an answer has no room.
func appendSummary(buffer []byte, summary OutcomeSummary) []byte {
	rowCount := summary.countRows()
	if packedSize := (rowCount*packedOutcomeBits + 7) / 8; packedSize+1 < len(summary) {
		if outcomes, err := summary.Expand(rowCount); err == nil && slices.Max(outcomes) < 1<<packedOutcomeBits && bytes.Equal(SummarizeOutcomes(outcomes), summary) {
			packed := new(big.Int)
			for _, outcome := range outcomes {
				packed.Or(packed.Lsh(packed, packedOutcomeBits), big.NewInt(int64(outcome)))
			}
			return append(binary.AppendUvarint(buffer, uint64(MaxSummarySize+rowCount)), packed.FillBytes(make([]byte, packedSize))...)
		}
	}
	return wire.AppendSized(buffer, summary)
}

func readSummary(reader *wire.Reader) OutcomeSummary {
	size := int(reader.Bounded(MaxSummarySize + MaxRows))
	if size <= MaxSummarySize {
		return append(OutcomeSummary(nil), reader.Bytes(size)...)
	}
	outcomes := make([]Outcome, size-MaxSummarySize)
	packed := new(big.Int).SetBytes(reader.Bytes((len(outcomes)*packedOutcomeBits + 7) / 8))
	for index := range slices.Backward(outcomes) {
		outcomes[index] = Outcome(new(big.Int).And(packed, big.NewInt(1<<packedOutcomeBits-1)).Uint64())
		packed.Rsh(packed, packedOutcomeBits)
	}
	return SummarizeOutcomes(outcomes).LimitSize()
}
