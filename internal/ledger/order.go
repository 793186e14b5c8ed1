package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// A transaction divides its rows into parts, each with the ID of its order. The ledger remembers which rows of an ID
// are paid and which were refused, so copies of a wallet need not know of each other.
// journal/one-active-wallet.md has the design.

const (
	// RememberedCount is the least number of an account's latest sent entries whose order IDs the ledger remembers.
	// Fewer than that can execute between a proof and a transaction that is less than WindowSize above its end.
	RememberedCount = 3 * WindowSize
	// MaxTaggedRows bounds the rows of a transaction with parts, and so the summary of its outcomes.
	MaxTaggedRows = 1 << rowCountBits
	// MaxParts bounds an account's records, together with MaxTaggedRows.
	MaxParts = 48
)

// OrderID identifies a payment or a list within its account. Zero means none.
type OrderID [7]byte

// Add returns the ID that is count above id, as a little-endian number. A packed transaction omits an ID that is 1
// above the previous part's.
func (id OrderID) Add(count uint64) OrderID {
	var number [8]byte
	copy(number[:], id[:])
	binary.LittleEndian.PutUint64(number[:], binary.LittleEndian.Uint64(number[:])+count)
	return OrderID(number[:len(id)])
}

// OrderPart is a run of consecutive rows that belong to one order.
type OrderPart struct {
	ID OrderID
	// RowCount is 1 unless IsList is set.
	RowCount int
	// IsList identifies each row by ID, its recipient and its interval. Otherwise ID alone identifies the row.
	IsList bool
	// IsCancelled refuses the rows that are not paid yet.
	IsCancelled bool
	// IsContinuation says that the signer knows an outcome under ID, so the part is not the beginning of its list. An
	// After above 0 implies that, and the two together mean OverridesPayout.
	IsContinuation bool
	// After is the number of sent entries whose refusals of these rows the signer overrides. It is 0 in a first attempt.
	After uint64
	// Offsets is nil, or holds the result of ComputeOffsets for each row of a list.
	Offsets []uint64
}

// ComputeOffsets returns the start of each row's interval, which is as long as its amount. The rows of one recipient,
// sorted by amount, adjoin from 0 on, so the set of intervals does not depend on the order of rows. The amounts
// must total at most MaxAmount.
func ComputeOffsets(rows []Output) []uint64 {
	indexes, offsets := make([]int, len(rows)), make([]uint64, len(rows))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return compareOutputs(rows[a], rows[b])
	})
	for position := 1; position < len(indexes); position++ {
		if previous, index := indexes[position-1], indexes[position]; rows[previous].Recipient == rows[index].Recipient {
			offsets[index] = offsets[previous] + rows[previous].Amount
		}
	}
	return offsets
}

// OverridesPayout reports whether the signer has seen OutcomeNeedsPayout, and pays the rows with its own money all the same.
func (p *OrderPart) OverridesPayout() bool { return p.IsContinuation && p.After > 0 }

// GetOffset returns the offset of the part's row at index.
func (p *OrderPart) GetOffset(index int) uint64 {
	if p.Offsets == nil {
		return 0
	}
	return p.Offsets[index]
}

// The flags of an encoded OrderPart. partIsCancelled is the highest, which gives a cancellation precedence in a block.
const (
	partIsList = 1 << iota
	partHasAfter
	partHasOffsets
	partIsContinuation
	partIsCancelled
)

// ordersHaveSince is added to the encoded number of parts.
const ordersHaveSince = 0x80

func (p *OrderPart) countOffsets() (count int) {
	for _, offset := range p.Offsets {
		if offset != 0 {
			count++
		}
	}
	return count
}

func (p *OrderPart) getFlags() byte {
	flags := setFlag(setFlag(0, partIsList, p.IsList), partHasAfter, p.After > 0)
	flags = setFlag(flags, partIsContinuation, p.IsContinuation)
	return setFlag(setFlag(flags, partHasOffsets, p.countOffsets() > 0), partIsCancelled, p.IsCancelled)
}

func (p *OrderPart) appendTo(buffer []byte) []byte {
	flags := p.getFlags()
	if buffer = append(append(buffer, flags), p.ID[:]...); p.IsList {
		buffer = append(buffer, byte(p.RowCount))
	}
	if p.After > 0 {
		buffer = binary.AppendUvarint(buffer, p.After)
	}
	if flags&partHasOffsets == 0 {
		return buffer
	}
	// A bitmap marks the rows whose offset is not 0.
	bitmapStart := len(buffer)
	buffer = append(buffer, make([]byte, (len(p.Offsets)+7)/8)...)
	for index, offset := range p.Offsets {
		if offset != 0 {
			buffer[bitmapStart+index/8] |= 1 << (index % 8)
			buffer = binary.AppendUvarint(buffer, offset)
		}
	}
	return buffer
}

// readOrderPart accepts only what appendTo writes.
func readOrderPart(reader *wire.Reader) OrderPart {
	flags := reader.Uint8()
	part := OrderPart{RowCount: 1, IsList: flags&partIsList != 0}
	part.IsCancelled, part.IsContinuation = flags&partIsCancelled != 0, flags&partIsContinuation != 0
	if reader.Fill(part.ID[:]); part.IsList {
		part.RowCount = int(reader.Uint8())
	}
	if flags&partHasAfter != 0 {
		part.After = reader.Uvarint()
	}
	if flags&partHasOffsets != 0 {
		part.Offsets = make([]uint64, part.RowCount)
		bitmap := reader.Bytes((part.RowCount + 7) / 8)
		for index := range 8 * len(bitmap) {
			if bitmap[index/8]>>(index%8)&1 == 0 {
				continue
			}
			if offset := reader.Uvarint(); offset == 0 || index >= part.RowCount {
				reader.Fail("part of %d rows has the offset %d at row index %d", part.RowCount, offset, index)
			} else {
				part.Offsets[index] = offset
			}
		}
	}
	if flags != part.getFlags() {
		reader.Fail("part has the flags %#x, expected %#x", flags, part.getFlags())
	}
	return part
}

func (c *UnsignedTransaction) appendOrders(buffer []byte) []byte {
	if buffer = append(buffer, setFlag(byte(len(c.Orders)), ordersHaveSince, c.HasSince)); c.HasSince {
		buffer = binary.AppendUvarint(buffer, c.Since)
	}
	for index := range c.Orders {
		buffer = c.Orders[index].appendTo(buffer)
	}
	return buffer
}

func (c *UnsignedTransaction) readOrders(reader *wire.Reader) {
	count := reader.Uint8()
	if c.HasSince = count&ordersHaveSince != 0; c.HasSince {
		c.Since = reader.Uvarint()
	}
	for range count &^ ordersHaveSince {
		c.Orders = append(c.Orders, readOrderPart(reader))
	}
}

func (c *UnsignedTransaction) validateOrders() error {
	if len(c.Orders) == 0 {
		if c.HasSince {
			return errors.New("HasSince is set without Orders")
		}
		return nil
	}
	rowCount := 0
	for index := range c.Orders {
		if err := c.Orders[index].validate(); err != nil {
			return fmt.Errorf("part index %d %w", index, err)
		}
		rowCount += c.Orders[index].RowCount
	}
	if c.Kind == KindCancel || rowCount != len(c.Outputs) {
		return fmt.Errorf("parts cover %d rows, expected all %d of a payment or payout", rowCount, len(c.Outputs))
	}
	if rowCount > MaxTaggedRows || len(c.Orders) > MaxParts {
		return fmt.Errorf("%d parts have %d rows, the limits are %d and %d", len(c.Orders), rowCount, MaxParts, MaxTaggedRows)
	}
	return nil
}

func (p *OrderPart) validate() error {
	switch {
	case p.ID == OrderID{}:
		return errors.New("has the ID zero")
	case p.RowCount < 1 || !p.IsList && (p.RowCount > 1 || p.countOffsets() > 0):
		return fmt.Errorf("has %d rows, expected at least 1, and only 1 without an offset unless IsList is set", p.RowCount)
	case p.Offsets != nil && (len(p.Offsets) != p.RowCount || slices.Max(p.Offsets) > MaxAmount):
		return fmt.Errorf("has %d offsets, expected %d of at most %d", len(p.Offsets), p.RowCount, uint64(MaxAmount))
	}
	return nil
}

// findOrderID returns the ID of the row at rowIndex if it is a single payment of own money, or zero.
func (c *UnsignedTransaction) findOrderID(rowIndex int) OrderID {
	for index := range c.Orders {
		part := &c.Orders[index]
		if rowIndex == 0 && !part.IsList && c.Kind == KindPayment {
			return part.ID
		}
		rowIndex -= part.RowCount
	}
	return c.findOrderIDV4(rowIndex)
}
