package ledger

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Every phone pays for a request's size in every slot, so a request holds a transaction of several rows in a packed form.
// The exit restores the signed bytes, and only those reach a block. docs/protocol/ledger.md has the layout.

// The widths of the packed form's fixed fields.
const (
	rowCountBits       = 7
	recipientWidthBits = 5
	amountWidthBits    = 6
)

// minGapCodedRows is the least number of rows for which a part can store the gaps between its recipients.
const minGapCodedRows = 4

// maxSubmittedCount bounds the transactions of a submission, and is more than fit a packet.
const maxSubmittedCount = 8

var errInvalidPacking = errors.New("packed transaction is truncated, or a field is out of range")

// Packing selects what the packed form of a transaction holds.
type Packing uint8

// Packings.
const (
	// PackingComplete needs no state to be read.
	PackingComplete Packing = iota
	// PackingRecipients omits a payout's amounts and most of its ID. The exit takes them from the approved payout, and the
	// signature shows whether they are the signed ones. For any other kind it equals PackingComplete.
	PackingRecipients
)

// AppendPacked appends the packed form of valid contents. That of a transaction without Orders or with one row is its
// unsigned bytes, which are no longer.
func (c *UnsignedTransaction) AppendPacked(buffer []byte, packing Packing) []byte {
	if len(c.Orders) == 0 || len(c.Outputs) == 1 {
		return c.AppendTo(buffer)
	}
	tag := byte(tagPackedPayment)
	if c.Kind == KindPayout {
		tag = tagPackedPayout + byte(packing)
	}
	var writer codec.BitWriter
	writer.WriteVarint(uint64(c.Account))
	writer.WriteVarint(c.Sequence)
	writer.WriteBytes(c.Payout[:getPackedPayoutSize(tag)])
	if writer.WriteFlag(c.HasSince) {
		writer.WriteVarint(c.Since)
	}
	c.packParts(&writer)
	c.packRecipients(&writer)
	if tag != tagPackedRecipients {
		packAmounts(&writer, c.Outputs)
	}
	c.packOffsets(&writer, tag != tagPackedRecipients)
	return append(append(buffer, tag), writer.Finish()...)
}

// ComputePackedSize returns the bytes that the signed transaction adds to a request.
func (c *UnsignedTransaction) ComputePackedSize(packing Packing) int {
	var buffer [256]byte
	head, _, fields := splitAccount(c.AppendPacked(buffer[:0], packing))
	return len(head) + len(fields) + ed25519.SignatureSize
}

// findAccountOffset returns the offset of the account in an account transaction, packed or not, that starts as encoded does.
func findAccountOffset(encoded []byte) int {
	if accountForms[encoded[0]].encoding == EncodingSalted {
		return min(1+len(UnsignedTransaction{}.Salt), len(encoded))
	}
	return 1
}

// splitAccount divides an account transaction, packed or not, around its account.
func splitAccount(encoded []byte) (head, account, fields []byte) {
	offset := findAccountOffset(encoded)
	_, size := binary.Uvarint(encoded[offset:])
	return encoded[:offset], encoded[offset:][:size], encoded[offset+size:]
}

// appendSubmitted appends the transactions' account and then, without that, each one's packed form and signature.
func (s *Submission) appendSubmitted(buffer []byte) []byte {
	for index, transaction := range s.Transactions {
		contents, _ := transaction.Decode() // The caller's transactions are well-formed.
		_, signature := transaction.SplitSignatures()
		packing := PackingComplete
		if s.Packings != nil {
			packing = s.Packings[index]
		}
		head, account, fields := splitAccount(contents.AppendPacked(nil, packing))
		if index == 0 {
			buffer = append(buffer, account...)
		}
		buffer = append(append(append(buffer, head...), fields...), signature...)
	}
	return buffer
}

func isPackedTag(tag byte) bool { return tag >= tagPackedPayment && tag <= tagPackedRecipients }

func getPackedPayoutSize(tag byte) int {
	switch tag {
	case tagPackedPayout:
		return len(PayoutID{})
	case tagPackedRecipients:
		return 1
	}
	return 0
}

// unpack overwrites c from the packed form at the start of data, and returns that form's size. It does not validate c.
func (c *UnsignedTransaction) unpack(data []byte) (size int, err error) {
	tag, reader := data[0], codec.NewBitReader(data[1:])
	account := reader.ReadVarint()
	*c = UnsignedTransaction{Kind: KindPayout, Account: uint32(account), Sequence: reader.ReadVarint()}
	if tag == tagPackedPayment {
		c.Kind = KindPayment
	}
	reader.ReadBytes(c.Payout[:getPackedPayoutSize(tag)])
	if c.HasSince = reader.ReadFlag(); c.HasSince {
		c.Since = reader.ReadVarint()
	}
	hasAmounts := tag != tagPackedRecipients
	isValid := account <= math.MaxUint32 && c.unpackParts(&reader) && c.unpackRecipients(&reader) &&
		(!hasAmounts || unpackAmounts(&reader, c.Outputs)) && c.unpackOffsets(&reader, hasAmounts)
	if !isValid || !reader.IsValid() {
		return 0, errInvalidPacking
	}
	return 1 + reader.CountReadBytes(), nil
}

// DecodePacked inverts AppendPacked with PackingComplete.
func DecodePacked(packed []byte) (contents UnsignedTransaction, err error) {
	if len(packed) == 0 || !isPackedTag(packed[0]) {
		return DecodeUnsigned(packed)
	}
	if size, err := contents.unpack(packed); err != nil || size != len(packed) {
		return UnsignedTransaction{}, errInvalidPacking
	}
	return contents, contents.validate()
}

// isSuccessor reports whether p has the ID after that of previous, and the fields that packParts then omits.
func (p *OrderPart) isSuccessor(previous *OrderPart) bool {
	return p.ID == previous.ID.Add(1) && p.IsList == previous.IsList && p.IsContinuation == previous.IsContinuation && p.After == previous.After
}

// packParts gives each part a bit for IsCancelled, so that a cancellation fits wherever its payment did.
func (c *UnsignedTransaction) packParts(writer *codec.BitWriter) {
	for index, isSuccessor := 0, false; index < len(c.Orders); index++ {
		part := &c.Orders[index]
		if !isSuccessor {
			writer.WriteBytes(part.ID[:])
			writer.WriteFlag(part.IsList)
			writer.WriteFlag(part.IsContinuation)
			if writer.WriteFlag(part.After > 0) {
				writer.WriteVarint(part.After)
			}
		}
		if writer.WriteFlag(part.IsCancelled); part.IsList {
			writer.WriteBits(uint64(part.RowCount-1), rowCountBits)
		}
		hasNext := index+1 < len(c.Orders)
		if isSuccessor = writer.WriteFlag(hasNext && c.Orders[index+1].isSuccessor(part)); !isSuccessor {
			writer.WriteFlag(hasNext)
		}
	}
}

// unpackParts also allocates Outputs.
func (c *UnsignedTransaction) unpackParts(reader *codec.BitReader) bool {
	var part OrderPart
	rowCount := 0
	for hasNext, isSuccessor := true, false; hasNext; hasNext = isSuccessor || reader.ReadFlag() {
		if part.ID = part.ID.Add(1); !isSuccessor {
			reader.ReadBytes(part.ID[:])
			if part.IsList, part.IsContinuation, part.After = reader.ReadFlag(), reader.ReadFlag(), 0; reader.ReadFlag() {
				part.After = reader.ReadVarint()
			}
		}
		if part.IsCancelled, part.RowCount = reader.ReadFlag(), 1; part.IsList {
			part.RowCount += int(reader.ReadBits(rowCountBits))
		}
		if c.Orders, rowCount = append(c.Orders, part), rowCount+part.RowCount; rowCount > MaxTaggedRows {
			return false
		}
		isSuccessor = reader.ReadFlag()
	}
	c.Outputs = make([]Output, rowCount)
	return true
}

// visitParts calls visit with each part and its rows until that returns false, and reports whether it never did.
func (c *UnsignedTransaction) visitParts(visit func(part *OrderPart, rows []Output) bool) bool {
	rows := c.Outputs
	for index := range c.Orders {
		part := &c.Orders[index]
		if !visit(part, rows[:part.RowCount]) {
			return false
		}
		rows = rows[part.RowCount:]
	}
	return true
}

// computeGapDivisor returns about ln 2 times the mean gap of rows, whose first and last recipient are set.
func computeGapDivisor(rows []Output) uint64 {
	return uint64(rows[len(rows)-1].Recipient-rows[0].Recipient)*177/256/uint64(len(rows)-1) + 1
}

func (c *UnsignedTransaction) packRecipients(writer *codec.BitWriter) {
	compareRecipients := func(a, b Output) int { return cmp.Compare(a.Recipient, b.Recipient) }
	width := uint8(bits.Len32(slices.MaxFunc(c.Outputs, compareRecipients).Recipient | 1))
	writer.WriteBits(uint64(width-1), recipientWidthBits)
	c.visitParts(func(_ *OrderPart, rows []Output) bool {
		if len(rows) < minGapCodedRows || !writer.WriteFlag(slices.IsSortedFunc(rows, compareRecipients)) {
			for _, row := range rows {
				writer.WriteBits(uint64(row.Recipient), width)
			}
			return true
		}
		last, divisor := len(rows)-1, computeGapDivisor(rows)
		writer.WriteBits(uint64(rows[0].Recipient), width)
		writer.WriteBits(uint64(rows[last].Recipient), width)
		for index := 1; index < last; index++ {
			writer.WriteGolomb(uint64(rows[index].Recipient-rows[index-1].Recipient), divisor)
		}
		return true
	})
}

func (c *UnsignedTransaction) unpackRecipients(reader *codec.BitReader) bool {
	width := uint8(reader.ReadBits(recipientWidthBits)) + 1
	return c.visitParts(func(_ *OrderPart, rows []Output) bool {
		if len(rows) < minGapCodedRows || !reader.ReadFlag() {
			for index := range rows {
				rows[index].Recipient = uint32(reader.ReadBits(width))
			}
			return true
		}
		last := len(rows) - 1
		rows[0].Recipient, rows[last].Recipient = uint32(reader.ReadBits(width)), uint32(reader.ReadBits(width))
		for index, divisor := 1, computeGapDivisor(rows); index < last; index++ {
			recipient := uint64(rows[index-1].Recipient) + reader.ReadGolomb(divisor)
			if rows[index].Recipient = uint32(recipient); recipient > uint64(rows[last].Recipient) {
				return false
			}
		}
		return true
	})
}

// packAmounts writes the amounts as multiples of their greatest common divisor, so equal ones take no bits.
func packAmounts(writer *codec.BitWriter, rows []Output) {
	var unit, maximum uint64
	for _, row := range rows {
		for amount := row.Amount; amount != 0; {
			unit, amount = amount, unit%amount
		}
		maximum = max(maximum, row.Amount)
	}
	if writer.WriteFlag(unit > 1) {
		writer.WriteVarint(unit)
	}
	width := uint8(bits.Len64(maximum/unit - 1))
	writer.WriteBits(uint64(width), amountWidthBits)
	for _, row := range rows {
		writer.WriteBits(row.Amount/unit-1, width)
	}
}

func unpackAmounts(reader *codec.BitReader, rows []Output) bool {
	unit := uint64(1)
	if reader.ReadFlag() {
		unit = reader.ReadVarint()
	}
	width := uint8(reader.ReadBits(amountWidthBits))
	for index := range rows {
		var overflow uint64
		if overflow, rows[index].Amount = bits.Mul64(reader.ReadBits(width)+1, unit); overflow != 0 {
			return false
		}
	}
	return true
}

// predictOffset returns the end of the previous row's interval if that row has the same recipient, and otherwise 0.
// In a sorted list only the first row of a part can have another offset.
func (p *OrderPart) predictOffset(rows []Output, index int, hasAmounts bool) uint64 {
	if index == 0 || !hasAmounts || rows[index-1].Recipient != rows[index].Recipient {
		return 0
	}
	return p.GetOffset(index-1) + rows[index-1].Amount
}

// packOffsets writes, for each part of a list, the offsets that predictOffset does not give.
func (c *UnsignedTransaction) packOffsets(writer *codec.BitWriter, hasAmounts bool) {
	c.visitParts(func(part *OrderPart, rows []Output) bool {
		if !part.IsList {
			return true
		}
		var indexes []int
		var union uint64
		for index := range rows {
			if offset := part.GetOffset(index); offset != part.predictOffset(rows, index, hasAmounts) {
				indexes, union = append(indexes, index), union|offset
			}
		}
		width, next := uint8(bits.Len64(union)), 0
		if writer.WriteValue(uint64(len(indexes)), 0); len(indexes) > 0 {
			writer.WriteBits(uint64(width), amountWidthBits)
		}
		for _, index := range indexes {
			writer.WriteValue(uint64(index-next), 0)
			writer.WriteBits(part.GetOffset(index), width)
			next = index + 1
		}
		return true
	})
}

func (c *UnsignedTransaction) unpackOffsets(reader *codec.BitReader, hasAmounts bool) bool {
	return c.visitParts(func(part *OrderPart, rows []Output) bool {
		if !part.IsList {
			return true
		}
		var width uint8
		remainingCount, storedIndex := reader.ReadValue(0), uint64(math.MaxUint64)
		if remainingCount > 0 {
			width, storedIndex = uint8(reader.ReadBits(amountWidthBits)), reader.ReadValue(0)
		}
		part.Offsets = make([]uint64, len(rows))
		for index := range rows {
			if uint64(index) != storedIndex {
				part.Offsets[index] = part.predictOffset(rows, index, hasAmounts)
				continue
			}
			if part.Offsets[index], remainingCount = reader.ReadBits(width), remainingCount-1; remainingCount > 0 {
				storedIndex += 1 + reader.ReadValue(0)
			}
		}
		return remainingCount == 0
	})
}

// readSubmitted inverts appendSubmitted. unread holds the reader's remaining bytes.
func (r *Request) readSubmitted(reader *wire.Reader, unread []byte, source AmountSource) {
	r.Account = codec.ReadAccountNumber(reader)
	account := unread[:len(unread)-reader.Len()]
	var contents UnsignedTransaction
	for count := 0; reader.Err() == nil; count++ {
		rest := unread[len(unread)-reader.Len():]
		if count > 0 && (len(rest) == 0 || rest[0] == 0) {
			return
		}
		if len(rest) == 0 || count == maxSubmittedCount {
			reader.Fail("submission must hold 1 to %d transactions", maxSubmittedCount)
			return
		}
		offset := findAccountOffset(rest)
		encoded := slices.Concat(rest[:offset], account, rest[offset:])
		transaction, size, err := readPacked(encoded, &contents, source)
		switch {
		case err != nil:
			reader.Fail("%v", err)
		case contents.Kind.GetClass() != ClassAccount:
			reader.Fail("%v is not an account kind", contents.Kind)
		case transaction == nil:
			r.UnpackFailure = new(ComputeUnpackFailure(encoded[:size]))
		default:
			r.Sequences, r.Submission.Transactions = append(r.Sequences, contents.Sequence), append(r.Submission.Transactions, transaction)
			r.Transactions = append(r.Transactions, transaction...)
		}
		reader.Bytes(max(size-len(account), 0))
	}
}

// readPacked is ReadTransaction for a transaction that takes size bytes and may be packed. It returns a nil transaction
// without an error if source, which may be nil, does not complete it.
func readPacked(data []byte, contents *UnsignedTransaction, source AmountSource) (_ Transaction, size int, err error) {
	if !isPackedTag(data[0]) {
		transaction, err := ReadTransaction(data, contents)
		return transaction, len(transaction), err
	}
	if size, err = contents.unpack(data); err != nil || len(data)-size < ed25519.SignatureSize {
		return nil, 0, errInvalidPacking
	}
	signature := data[size:][:ed25519.SignatureSize]
	if size += len(signature); data[0] == tagPackedRecipients && (source == nil || !source(contents, signature)) {
		return nil, size, nil
	}
	unsigned, err := contents.Encode()
	return append(unsigned, signature...), size, err
}
