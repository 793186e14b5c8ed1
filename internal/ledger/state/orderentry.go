package state

import (
	"encoding/binary"
	"iter"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
)

// From format 5 on, a recordList is a concatenation of entries. Each is an order ID and a sized body:
//
//	order    flags, varint index of the sent entry, and for each row varint(4 * recipient + rowState), varint amount
//	         and, in a list, varint offset
//	horizon  (the ID is zero) the first 8 B of the account's key, varint orderHorizon.start

// orderEntry is one encoded entry.
type orderEntry []byte

const orderIDSize = len(ledger.OrderID{})

// The flags of an order's entry.
const (
	entryIsList = 1 << iota
	// entryStartsList marks the first entry of a list's first attempt. It is dropped no later than any other of its list.
	entryStartsList
)

type rowState uint8

const (
	rowPaid rowState = iota
	rowRejected
	rowCancelled
	// rowPaidByPayout replaces rowPaid for the row of a payout, from format 6 on.
	rowPaidByPayout

	rowStateCount = 4
)

// orderRow is a row of an order with its result.
type orderRow struct {
	ledger.Output
	offset, sentIndex uint64
	id                ledger.OrderID
	isList            bool
	state             rowState
}

// overlaps reports whether at most one of the two rows may be paid.
func (r *orderRow) overlaps(other *orderRow) bool {
	return r.id == other.id && r.overlapsWithinID(other)
}

func (r *orderRow) overlapsWithinID(other *orderRow) bool {
	return !r.isList || !other.isList || r.Recipient == other.Recipient && r.offset < other.offset+other.Amount && other.offset < r.offset+r.Amount
}

// orderHorizon says that a log has every order of the sent entries from start on, which keyPrefix's key signed.
type orderHorizon struct{ keyPrefix, start uint64 }

// listEntries stops before a malformed entry, which only an unverified snapshot can have.
func (l recordList) listEntries() iter.Seq[orderEntry] {
	return func(yield func(orderEntry) bool) {
		for rest := l; len(rest) > orderIDSize; {
			size, sizeLength := binary.Uvarint(rest[orderIDSize:])
			if sizeLength <= 0 || size > uint64(len(rest)-orderIDSize-sizeLength) {
				return
			}
			end := orderIDSize + sizeLength + int(size)
			if !yield(orderEntry(rest[:end])) {
				return
			}
			rest = rest[end:]
		}
	}
}

func (e orderEntry) getID() ledger.OrderID { return ledger.OrderID(e) }

func (e orderEntry) isHorizon() bool { return e.getID() == ledger.OrderID{} }

func (e orderEntry) getBody() []byte {
	_, sizeLength := binary.Uvarint(e[orderIDSize:])
	return e[orderIDSize+sizeLength:]
}

// readVarint returns the varint at offset of data and the offset after it. It takes a third of the time of a
// wire.Reader, and validates nothing: a log's digest has.
func readVarint(data []byte, offset int) (value uint64, end int) {
	for shift := uint(0); offset < len(data); shift += 7 {
		octet := data[offset]
		if value, offset = value|uint64(octet&0x7f)<<(shift%64), offset+1; octet < 0x80 {
			break
		}
	}
	return value, offset
}

// readHeader returns the flags and the sent entry's index of an order's entry, and the offset of its first row.
func (e orderEntry) readHeader() (flags, sentIndex uint64, offset int) {
	_, offset = readVarint(e, orderIDSize)
	flags, offset = readVarint(e, offset)
	sentIndex, offset = readVarint(e, offset)
	return flags, sentIndex, offset
}

// readRow completes row, whose isList is set, from the row at offset. It returns the offset of the next row.
func (e orderEntry) readRow(row *orderRow, offset int) int {
	value, offset := readVarint(e, offset)
	row.Recipient, row.state = uint32(value/rowStateCount), rowState(value%rowStateCount)
	if row.Amount, offset = readVarint(e, offset); row.isList {
		row.offset, offset = readVarint(e, offset)
	}
	return offset
}

func (e orderEntry) readHorizon() orderHorizon {
	reader := wire.NewReader(e.getBody())
	return orderHorizon{reader.Uint64(), reader.Uvarint()}
}

// appendOrderBody takes rows of one part.
func appendOrderBody(buffer []byte, startsList bool, rows []orderRow) []byte {
	var flags uint8
	if rows[0].isList {
		flags |= entryIsList
	}
	if startsList {
		flags |= entryStartsList
	}
	buffer = binary.AppendUvarint(append(buffer, flags), rows[0].sentIndex)
	for _, row := range rows {
		buffer = binary.AppendUvarint(buffer, uint64(row.Recipient)*rowStateCount+uint64(row.state))
		if buffer = binary.AppendUvarint(buffer, row.Amount); row.isList {
			buffer = binary.AppendUvarint(buffer, row.offset)
		}
	}
	return buffer
}

func (h orderHorizon) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, h.keyPrefix), h.start)
}

// getFilterKey returns the key in a recordFilter of the order ID that id starts with.
func getFilterKey(id []byte) uint64 {
	return uint64(binary.LittleEndian.Uint32(id)) | uint64(binary.LittleEndian.Uint32(id[orderIDSize-4:]))<<24
}
