package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// In formats 3 and 4, a transaction divides its rows into parts, and tags each with the order that it belongs to. The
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
	maxTaggedRowsV4 = 120
)

// OrderTag is a keyed hash of an idempotency key.
type OrderTag [3]byte

// Check selects what the ledger compares a payment with: the rows that the account has paid in the sent entries after
// UnsignedTransaction.KnownCount. A match gives every row OutcomeStaleCheck.
type Check uint8

// Checks. Each includes the previous one.
const (
	CheckNone Check = iota
	// CheckTags matches a row that was paid under the tag of a new part.
	CheckTags
	// CheckRecipients also matches a row with a recipient of a new part, unless both signers knew the latest list start.
	CheckRecipients
	// CheckListStart also matches the start of another list, and starts one.
	CheckListStart
)

// The row counts that encode a part of one row with an OrderID.
const (
	identifiedRowCount = 126 + iota
	forcedRowCount
)

// Part is a run of consecutive rows that belong to one order.
type Part struct {
	Tag      OrderTag
	RowCount int
	// IsCancelled records the rows as cancelled, and does not pay them.
	IsCancelled bool
	// ID may be set in a KindPayment if RowCount is 1. Tag then relates the part only to parts without an ID.
	ID OrderID
	// IsForced pays a part with an ID although the account has paid another row under that ID.
	IsForced bool
}

// HasID reports whether the part has an OrderID.
func (p Part) HasID() bool { return p.ID != OrderID{} }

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
	return c.Kind == KindPayment && len(c.Outputs) == 1 && len(c.Parts) == 1 && !c.Parts[0].IsCancelled && !c.Parts[0].IsForced
}

// findOrderIDV4 returns the ID of the part that starts at rowIndex, or zero.
func (c *UnsignedTransaction) findOrderIDV4(rowIndex int) OrderID {
	for _, part := range c.Parts {
		if rowIndex == 0 {
			return part.ID
		}
		rowIndex -= part.RowCount
	}
	return OrderID{}
}

// appendTags appends Tag and any ID.
func (p Part) appendTags(buffer []byte) []byte {
	if buffer = append(buffer, p.Tag[:]...); p.HasID() {
		return append(buffer, p.ID[:]...)
	}
	return buffer
}

func (p *Part) readTags(reader *wire.Reader, hasID bool) {
	if reader.Fill(p.Tag[:]); !hasID {
		return
	}
	if reader.Fill(p.ID[:]); !p.HasID() {
		reader.Fail("order ID is zero")
	}
}

// appendParts needs no count, because the parts cover the rows. A cancelled part has the greater bytes, which gives
// it precedence within a block.
func (c *UnsignedTransaction) appendParts(buffer []byte) []byte {
	for _, part := range c.Parts {
		rowCount := byte(part.RowCount)
		if part.IsForced {
			rowCount = forcedRowCount
		} else if part.HasID() {
			rowCount = identifiedRowCount
		}
		buffer = part.appendTags(append(buffer, setFlag(rowCount<<1, 1, part.IsCancelled)))
	}
	return buffer
}

func (c *UnsignedTransaction) readParts(reader *wire.Reader) {
	for rowCount := 0; rowCount < len(c.Outputs) && len(c.Parts) < MaxParts && reader.Err() == nil; {
		flags := reader.Uint8()
		part := Part{RowCount: int(flags >> 1), IsCancelled: flags&1 == 1}
		hasID := part.RowCount >= identifiedRowCount
		if hasID {
			part.RowCount, part.IsForced = 1, part.RowCount == forcedRowCount
		}
		part.readTags(reader, hasID)
		c.Parts = append(c.Parts, part)
		rowCount += part.RowCount
	}
}

func (c *UnsignedTransaction) validateParts() error {
	if c.Check > CheckListStart || c.Check != CheckNone && (c.Kind != KindPayment || len(c.Parts) == 0) {
		return fmt.Errorf("a %v with %d parts has Check %d, expected a defined one on a payment with parts", c.Kind, len(c.Parts), c.Check)
	}
	if len(c.Parts) == 0 {
		return nil
	}
	rowCount := 0
	for index, part := range c.Parts {
		if part.RowCount < 1 {
			return fmt.Errorf("part index %d has no rows", index)
		}
		if part.HasID() && (part.RowCount != 1 || c.Kind != KindPayment) || part.IsForced && !part.HasID() {
			return fmt.Errorf("part index %d has an ID or IsForced, expected one row of a payment with an ID", index)
		}
		rowCount += part.RowCount
	}
	if c.Encoding == EncodingSalted || c.Kind == KindCancel || rowCount != len(c.Outputs) {
		return fmt.Errorf("parts cover %d rows, expected all %d of a packed payment or payout",
			rowCount, len(c.Outputs))
	}
	if rowCount > maxTaggedRowsV4 || len(c.Parts) > MaxParts {
		return fmt.Errorf("%d parts have %d rows, the limits are %d and %d",
			len(c.Parts), rowCount, MaxParts, maxTaggedRowsV4)
	}
	return nil
}
