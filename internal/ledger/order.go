package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// From format 3 on, a transaction divides its rows into parts, and tags each with the order that it belongs to. The
// ledger records the result of each part, and answers a repeat with that result. Copies of a wallet derive equal
// tags, so they need not know of each other. journal/order-tags.md has the design.
//
// Invariant: of two equal parts whose sequence numbers differ by at most OrderSpan, only the first to execute has an
// effect. Its record lasts until SequenceWindow.End has grown by OrderGeneration, which closes the other's number.

const (
	// OrderSpan is the greatest distance of sequence numbers over which the ledger always recognises a part.
	OrderSpan = 2 * WindowSize
	// OrderGeneration divides the sequence numbers. An account keeps the records of the latest two generations.
	OrderGeneration = OrderSpan + WindowSize
	// MaxTaggedRows bounds the rows of a transaction with parts, so that any summary of its outcomes fits an answer.
	MaxTaggedRows = 120
	// MaxParts bounds an account's records, together with MaxTaggedRows.
	MaxParts = 48
)

// OrderTag is a keyed hash of an idempotency key.
type OrderTag [3]byte

// Part is a run of consecutive rows that belong to one order.
type Part struct {
	Tag      OrderTag
	RowCount int
	// IsCancelled records the rows as cancelled, and does not pay them.
	IsCancelled bool
}

// Fingerprint identifies a part within its account. Its low 8 bits are zero.
type Fingerprint uint64

// ComputeFingerprint returns the fingerprint of the part with tag and rows. payout is zero in a KindPayment.
func ComputeFingerprint(tag OrderTag, payout PayoutID, rows []Output) Fingerprint {
	buffer := append(append(make([]byte, 0, 64), tag[:]...), payout[:]...)
	for _, row := range rows {
		buffer = row.appendTo(buffer)
	}
	digest := sha256.Sum256(buffer)
	return Fingerprint(binary.BigEndian.Uint64(digest[:]) &^ 0xff)
}

func (c *UnsignedTransaction) isTaggedSingle() bool {
	return c.Kind == KindPayment && len(c.Outputs) == 1 && len(c.Parts) == 1 && !c.Parts[0].IsCancelled
}

// findSingleRowTag returns the tag of the part that consists of the row at rowIndex, and whether there is one.
func (c *UnsignedTransaction) findSingleRowTag(rowIndex int) (OrderTag, bool) {
	for _, part := range c.Parts {
		if rowIndex == 0 && part.RowCount == 1 {
			return part.Tag, true
		}
		rowIndex -= part.RowCount
	}
	return OrderTag{}, false
}

// appendParts needs no count, because the parts cover the rows. A cancelled part has the greater bytes, which gives
// it precedence within a block.
func (c *UnsignedTransaction) appendParts(buffer []byte) []byte {
	for _, part := range c.Parts {
		buffer = append(buffer, setFlag(byte(part.RowCount)<<1, 1, part.IsCancelled))
		buffer = append(buffer, part.Tag[:]...)
	}
	return buffer
}

func (c *UnsignedTransaction) readParts(reader *wire.Reader) {
	for rowCount := 0; rowCount < len(c.Outputs) && len(c.Parts) < MaxParts && reader.Err() == nil; {
		flags := reader.Uint8()
		part := Part{RowCount: int(flags >> 1), IsCancelled: flags&1 == 1}
		reader.Fill(part.Tag[:])
		c.Parts = append(c.Parts, part)
		rowCount += part.RowCount
	}
}

func (c *UnsignedTransaction) validateParts() error {
	if c.IsListStart && (c.Kind != KindPayment || len(c.Parts) == 0) {
		return fmt.Errorf("IsListStart is set on a %v with %d parts, expected a payment with parts", c.Kind, len(c.Parts))
	}
	if len(c.Parts) == 0 {
		return nil
	}
	rowCount := 0
	for index, part := range c.Parts {
		if part.RowCount < 1 {
			return fmt.Errorf("part index %d has no rows", index)
		}
		rowCount += part.RowCount
	}
	if !c.Packed || c.Kind == KindCancel || rowCount != len(c.Outputs) {
		return fmt.Errorf("parts cover %d rows, expected all %d of a packed payment or payout",
			rowCount, len(c.Outputs))
	}
	if rowCount > MaxTaggedRows || len(c.Parts) > MaxParts {
		return fmt.Errorf("%d parts have %d rows, the limits are %d and %d",
			len(c.Parts), rowCount, MaxParts, MaxTaggedRows)
	}
	return nil
}
