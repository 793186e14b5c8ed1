package ledger

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// minFieldBits keeps a packed row at two bytes or more, so that a block's size bounds its execution time.
const minFieldBits = 8

func (o Output) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(o.Recipient)), o.Amount)
}

func readOutput(reader *wire.Reader) Output {
	return Output{codec.ReadAccountNumber(reader), reader.Uvarint()}
}

// computeFieldBits returns the widths of the largest recipient and the largest amount.
func computeFieldBits(rows []Output) (recipientBits, amountBits int) {
	var union Output
	for _, row := range rows {
		union.Recipient, union.Amount = union.Recipient|row.Recipient, union.Amount|row.Amount
	}
	return max(bits.Len32(union.Recipient), minFieldBits), max(bits.Len64(union.Amount), minFieldBits)
}

// appendPackedRows appends the row count, the two field widths and the fields, least significant bit first.
func appendPackedRows(buffer []byte, rows []Output) []byte {
	recipientBits, amountBits := computeFieldBits(rows)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(rows))), byte(recipientBits), byte(amountBits))
	freeBits := 0
	appendField := func(value uint64, width int) {
		for width > 0 {
			if freeBits == 0 {
				buffer, freeBits = append(buffer, 0), 8
			}
			bitCount := min(width, freeBits)
			buffer[len(buffer)-1] |= byte(value) << (8 - freeBits)
			value, width, freeBits = value>>bitCount, width-bitCount, freeBits-bitCount
		}
	}
	for _, row := range rows {
		appendField(uint64(row.Recipient), recipientBits)
		appendField(row.Amount, amountBits)
	}
	return buffer
}

// readPackedRows fills rows, which is empty. It accepts only what appendPackedRows writes.
func readPackedRows(reader *wire.Reader, rows []Output) []Output {
	rowCount, recipientBits, amountBits := int(reader.Bounded(MaxRows)), int(reader.Uint8()), int(reader.Uint8())
	if min(recipientBits, amountBits) < minFieldBits || recipientBits > 32 || amountBits > 64 {
		reader.Fail("rows have %d recipient bits and %d amount bits", recipientBits, amountBits)
	}
	data := reader.Bytes((rowCount*(recipientBits+amountBits) + 7) / 8)
	if reader.Err() != nil {
		return rows
	}
	bitOffset := 0
	readField := func(width int) (value uint64) {
		for shift := 0; shift < width; {
			bitCount := min(width-shift, 8-bitOffset%8)
			value |= uint64(data[bitOffset/8]>>(bitOffset%8)) & (1<<bitCount - 1) << shift
			shift, bitOffset = shift+bitCount, bitOffset+bitCount
		}
		return value
	}
	for range rowCount {
		rows = append(rows, Output{uint32(readField(recipientBits)), readField(amountBits)})
	}
	if minRecipientBits, minAmountBits := computeFieldBits(rows); minRecipientBits != recipientBits || minAmountBits != amountBits ||
		readField(8*len(data)-bitOffset) != 0 {
		reader.Fail("rows are not in their shortest encoding")
	}
	return rows
}

func compareOutputs(a, b Output) int {
	return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.Amount, b.Amount))
}

// SortOutputs sorts outputs by recipient and amount, the canonical order of a payout or a list, and returns them.
func SortOutputs(outputs []Output) []Output {
	slices.SortFunc(outputs, compareOutputs)
	return outputs
}

// SumOutputs returns the total of the amounts, or MaxAmount + 1 if that exceeds MaxAmount.
func SumOutputs(outputs []Output) (total uint64) {
	for _, output := range outputs {
		total = min(total+min(output.Amount, MaxAmount+1), MaxAmount+1)
	}
	return total
}
