package system

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// keptRows holds the paid rows of a payout that has lost its pages, ascending by recipient. It is immutable. A payout
// has few distinct amounts and few gaps, so a row takes 1 B in place of a ledger.Output's 16:
//
//	varint 2 * the number of the amount, plus 1 if a gap follows
//	varint gap: the accounts that the row skips
//	varint amount, if it is the first with this number; numbers count from 0 in order of appearance
type keptRows struct {
	packed []byte
	count  int
}

// packRows takes rows that ascend by recipient.
func packRows(rows iter.Seq[ledger.Output]) (kept keptRows) {
	numbers, next := map[uint64]uint64{}, uint32(0)
	for row := range rows {
		number, isKnown := numbers[row.Amount]
		if !isKnown {
			number = uint64(len(numbers))
			numbers[row.Amount] = number
		}
		if row.Recipient == next {
			kept.packed = binary.AppendUvarint(kept.packed, 2*number)
		} else {
			kept.packed = appendUvarints(kept.packed, 2*number+1, uint64(row.Recipient-next))
		}
		if !isKnown {
			kept.packed = binary.AppendUvarint(kept.packed, row.Amount)
		}
		kept.count, next = kept.count+1, row.Recipient+1
	}
	kept.packed = bytes.Clone(kept.packed) // The copy releases the spare capacity.
	return kept
}

// listRows stops before a malformed row, which only an unverified snapshot can have.
func (k keptRows) listRows(yield func(ledger.Output) bool) {
	var amounts []uint64
	reader := wire.NewReader(k.packed)
	for recipient := uint64(0); reader.Len() > 0; recipient++ {
		code := reader.Bounded(2*uint64(len(amounts)) + 1)
		if code%2 == 1 {
			recipient += reader.Bounded(ledger.MaxAccounts)
		}
		if code/2 == uint64(len(amounts)) {
			amounts = append(amounts, reader.Uvarint())
		}
		if reader.Err() != nil || recipient >= ledger.MaxAccounts || !yield(ledger.Output{Recipient: uint32(recipient), Amount: amounts[code/2]}) {
			return
		}
	}
}

// removeRows returns k without the rows that isRemoved accepts.
func (k keptRows) removeRows(isRemoved func(ledger.Output) bool) keptRows {
	return packRows(func(yield func(ledger.Output) bool) {
		k.listRows(func(row ledger.Output) bool { return isRemoved(row) || yield(row) })
	})
}

// appendList appends the form that a payout's digest covers, and that proofs and the snapshots of format 4 hold.
func (k keptRows) appendList(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(k.count))
	for row := range k.listRows {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(row.Recipient)), row.Amount)
	}
	return buffer
}

func readKeptList(reader *wire.Reader) keptRows {
	return packRows(func(yield func(ledger.Output) bool) {
		next := uint32(0)
		for range codec.ReadCount(reader, ledger.MaxAccounts, 2) {
			row := ledger.Output{Recipient: codec.ReadAccountNumber(reader), Amount: reader.Uvarint()}
			if row.Recipient < next || row.Recipient >= ledger.MaxAccounts {
				reader.Fail("kept row has recipient %d, expected %d to %d", row.Recipient, next, ledger.MaxAccounts-1)
			}
			if next = row.Recipient + 1; reader.Err() != nil || !yield(row) {
				return
			}
		}
	})
}

// readPackedRows accepts only the bytes of packRows, since the digest covers only the rows.
func readPackedRows(reader *wire.Reader) keptRows {
	packed := reader.Sized(maxKeptBytes)
	kept := packRows(keptRows{packed: packed}.listRows)
	if !bytes.Equal(kept.packed, packed) {
		reader.Fail("%d bytes of kept rows are malformed or not in their shortest form", len(packed))
	}
	return kept
}
