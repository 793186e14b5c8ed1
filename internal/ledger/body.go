package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// A block body is a concatenation of signed transactions and, from format 2 on, sections. A section holds account
// transactions with one half-aggregated signature, and needs no state to be read. docs/protocol/ledger.md has its layout.
const (
	// sectionTag starts a section. No transaction starts with it. Its columns hold the single payments of tagSingle,
	// whose unsigned bytes are that byte and one varint for each column from columnAccount to columnAmount.
	sectionTag = 0xa0
	// orderSectionTag starts a section whose columns hold those of tagOrderSingle. Their OrderTag is stored verbatim.
	orderSectionTag = 0xa1
	// identifiedSectionTag starts one with those of tagIdentifiedSingle. Their OrderTag and OrderID are stored verbatim.
	identifiedSectionTag = 0xa2
	// currentSectionTag starts one with those of tagSingleOrder. Their OrderID is stored verbatim.
	currentSectionTag = 0xa3

	commitmentSize = ed25519.SignatureSize / 2
)

// The columns of a section.
const (
	columnSize    = iota // of the unsigned bytes if they are stored verbatim, and then no other column follows; else 0
	columnAccount        // minus the previous value of this column
	columnSequence
	columnRecipient
	columnAmount
	// columnReference precedes columnRecipient, and only currentSectionTag has it. A value n above 0 stands for the nth
	// value of that column, which then has none for this payment. Shops and agents receive much of a block.
	columnReference
	columnCount
)

// Section names the transactions of a body that share an aggregate signature.
type Section struct {
	First, Count int // in the body's order
	Response     [32]byte
}

// getColumnarForm returns the first byte and the verbatim size of the transactions in the columns of a section.
func getColumnarForm(firstByte byte) (columnarTag byte, verbatimSize int) {
	switch firstByte {
	case currentSectionTag:
		return tagSingleOrder, len(OrderID{})
	case orderSectionTag:
		return tagOrderSingle, len(OrderTag{})
	case identifiedSectionTag:
		return tagIdentifiedSingle, len(OrderTag{}) + len(OrderID{})
	}
	return tagSingle, 0
}

// splitColumns returns the values of a single payment's columns, or else only the size of unsigned.
func splitColumns(unsigned []byte, previousAccount uint64) (values [columnCount]uint64) {
	reader := wire.NewReader(unsigned)
	isColumnar := reader.Uint8() == tagSingleOrder
	for column := columnAccount; isColumnar && column <= columnAmount; column++ {
		values[column] = reader.Uvarint()
		isColumnar = values[column] < 1<<codec.GolombBits
	}
	if !isColumnar || reader.Err() != nil || reader.Len() != len(OrderID{}) || values[columnAccount] < previousAccount {
		return [columnCount]uint64{columnSize: uint64(len(unsigned))}
	}
	values[columnAccount] -= previousAccount
	return values
}

// AppendSection appends 1 to curve.MaxAggregateSize account transactions, best in ascending order of account. The
// last 32 bytes that it appends are left zero for the result of curve.AggregateResponses.
func AppendSection(buffer []byte, transactions []Transaction) []byte {
	var columns [columnCount][]uint64
	var verbatim []byte
	var account uint64
	for _, transaction := range transactions {
		unsigned, _ := transaction.SplitSignatures()
		values := splitColumns(unsigned, account)
		if account += values[columnAccount]; values[columnSize] > 0 {
			columns[columnSize], verbatim = append(columns[columnSize], values[columnSize]), append(verbatim, unsigned...)
			continue
		}
		verbatim = append(verbatim, unsigned[len(unsigned)-len(OrderID{}):]...)
		for column, value := range values {
			columns[column] = append(columns[column], value)
		}
	}
	buffer = binary.AppendUvarint(append(buffer, currentSectionTag), uint64(len(transactions)))
	buffer = wire.AppendSized(appendColumns(buffer, columns), verbatim)
	for _, transaction := range transactions {
		_, signature := transaction.SplitSignatures()
		buffer = append(buffer, signature[:commitmentSize]...)
	}
	return append(buffer, make([]byte, len(Section{}.Response))...)
}

// findReferences returns columnReference and columnRecipient for recipients, with a reference for each repeat.
func findReferences(recipients []uint64) (references, distinct []uint64) {
	positions, references := make(map[uint64]uint64, len(recipients)), make([]uint64, len(recipients))
	for index, recipient := range recipients {
		if references[index] = positions[recipient]; references[index] == 0 {
			distinct = append(distinct, recipient)
			positions[recipient] = uint64(len(distinct))
		}
	}
	return references, distinct
}

// appendColumns appends the codes and the values of columns, whose columnReference is all zeros. It uses references if
// they save bits.
func appendColumns(buffer []byte, columns [columnCount][]uint64) []byte {
	var codes [columnCount]codec.Code
	var sizes [columnCount]int
	for column := range codes {
		codes[column], sizes[column] = codec.FindCode(columns[column])
	}
	references, distinct := findReferences(columns[columnRecipient])
	referenceCode, referenceSize := codec.FindCode(references)
	if distinctCode, distinctSize := codec.FindCode(distinct); referenceSize+distinctSize < sizes[columnRecipient] {
		columns[columnReference], codes[columnReference] = references, referenceCode
		columns[columnRecipient], codes[columnRecipient] = distinct, distinctCode
	}
	var writer codec.BitWriter
	writeNext := func(column int) uint64 {
		value := columns[column][0]
		writer.WriteValue(value, codes[column])
		columns[column] = columns[column][1:]
		return value
	}
	for len(columns[columnSize]) > 0 {
		if writeNext(columnSize) > 0 {
			continue
		}
		writeNext(columnAccount)
		writeNext(columnSequence)
		if writeNext(columnReference) == 0 {
			writeNext(columnRecipient)
		}
		writeNext(columnAmount)
	}
	for _, code := range codes {
		buffer = append(buffer, byte(code))
	}
	return wire.AppendSized(buffer, writer.Finish())
}

// BodyParser reuses the memory of sections' transactions from one body to the next. The zero value is ready to use.
type BodyParser struct {
	expanded []byte
	// recipients holds the values of the current section's columnRecipient.
	recipients []uint64
}

// readCodes reads the code of each column. A section of an earlier format has no bits for columnReference.
func readCodes(reader *wire.Reader, firstByte byte) (codes [columnCount]codec.Code) {
	codes[columnReference], _ = codec.FindCode(nil)
	for column := range codes {
		if column != columnReference || firstByte == currentSectionTag {
			codes[column] = codec.Code(reader.Uint8())
		}
	}
	return codes
}

// visitSection reads the section at the start of data and returns its size.
func (p *BodyParser) visitSection(data []byte, contents *UnsignedTransaction, visit func(Transaction, *UnsignedTransaction)) (section Section, size int, err error) {
	reader := wire.NewReader(data[1:])
	section.Count = int(reader.Bounded(curve.MaxAggregateSize))
	codes, values, verbatim := readCodes(reader, data[0]), codec.NewBitReader(reader.Sized(len(data))), reader.Sized(len(data))
	commitments := reader.Bytes(section.Count * commitmentSize)
	if reader.Fill(section.Response[:]); reader.Err() != nil {
		return section, 0, reader.Err()
	}
	const typicalUnsignedSize = 12 // without the verbatim bytes
	expanded := p.expanded
	if size := len(verbatim) + section.Count*(typicalUnsignedSize+ed25519.SignatureSize); cap(expanded)-len(expanded) < size {
		expanded = make([]byte, 0, size)
	}
	var account uint64
	p.recipients = p.recipients[:0]
	columnarTag, tagSize := getColumnarForm(data[0])
	for index := range section.Count {
		start, verbatimSize := len(expanded), values.ReadValue(codes[columnSize])
		if verbatimSize == 0 {
			verbatimSize = uint64(tagSize)
			account += values.ReadValue(codes[columnAccount])
			expanded = binary.AppendUvarint(append(expanded, columnarTag), account)
			expanded = binary.AppendUvarint(expanded, values.ReadValue(codes[columnSequence]))
			reference := values.ReadValue(codes[columnReference])
			if reference == 0 {
				p.recipients = append(p.recipients, values.ReadValue(codes[columnRecipient]))
				reference = uint64(len(p.recipients))
			} else if reference > uint64(len(p.recipients)) {
				return section, 0, fmt.Errorf("transaction %d refers to recipient %d of %d", index, reference, len(p.recipients))
			}
			expanded = binary.AppendUvarint(binary.AppendUvarint(expanded, p.recipients[reference-1]), values.ReadValue(codes[columnAmount]))
		}
		if verbatimSize > uint64(len(verbatim)) {
			return section, 0, fmt.Errorf("transaction %d has %d bytes, but only %d remain", index, verbatimSize, len(verbatim))
		}
		expanded, verbatim = append(expanded, verbatim[:verbatimSize]...), verbatim[verbatimSize:]
		expanded = append(append(expanded, commitments[index*commitmentSize:][:commitmentSize]...), make([]byte, commitmentSize)...)
		transaction, err := ReadTransaction(expanded[start:], contents)
		if err != nil {
			return section, 0, fmt.Errorf("transaction %d: %w", index, err)
		}
		if len(transaction) != len(expanded)-start || contents.Kind.GetClass() != ClassAccount {
			return section, 0, fmt.Errorf("transaction %d is not exactly one account transaction", index)
		}
		visit(transaction, contents)
	}
	if section.Count == 0 || len(verbatim) > 0 || !values.IsFinished() {
		return section, 0, fmt.Errorf("columns do not hold exactly %d transactions, or the section is empty", section.Count)
	}
	p.expanded = expanded
	return section, len(data) - reader.Len(), nil
}

// VisitBody is VisitTransactions for a block body, and returns its sections. A transaction of a section has zeros in
// place of the second half of its signature.
func VisitBody(body []byte, visit func(Transaction, *UnsignedTransaction)) (sections []Section, err error) {
	return new(BodyParser).VisitBody(body, visit)
}

// VisitBody is the function VisitBody. It overwrites the transactions of the previous call.
func (p *BodyParser) VisitBody(body []byte, visit func(Transaction, *UnsignedTransaction)) (sections []Section, err error) {
	p.expanded = p.expanded[:0]
	var contents UnsignedTransaction
	for offset, count := 0, 0; offset < len(body); {
		if body[offset] >= sectionTag && body[offset] <= currentSectionTag {
			section, size, err := p.visitSection(body[offset:], &contents, visit)
			if err != nil {
				return nil, fmt.Errorf("ledger: section at offset %d: %w", offset, err)
			}
			section.First = count
			sections, offset, count = append(sections, section), offset+size, count+section.Count
			continue
		}
		transaction, err := ReadTransaction(body[offset:], &contents)
		if err != nil {
			return nil, fmt.Errorf("ledger: transaction at offset %d: %w", offset, err)
		}
		visit(transaction, &contents)
		offset, count = offset+len(transaction), count+1
	}
	return sections, nil
}
