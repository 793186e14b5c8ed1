package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// This file has the account transactions of formats 1 to 4, which stored blocks, receipts and codes hold.

// The first bytes of the account kinds in EncodingPacked. Of two transactions with one sequence
// number the greater has precedence, so each cancellation follows what it cancels.
const (
	tagSingle = 4 + iota
	tagList
	tagPayout
	tagCancel
	// These have UnsignedTransaction.Parts.
	tagOrderSingle
	tagOrderList
	tagOrderPayout
	// tagListStart is tagOrderList with CheckListStart and UnsignedTransaction.KnownCount.
	tagListStart
	// The others need format 4. These two are tagOrderSingle and tagOrderList with an OrderID.
	tagIdentifiedSingle
	tagIdentifiedList
	// These are tagListStart with another Check.
	tagCheckTags
	tagCheckRecipients
)

var checksByTag = [256]Check{tagListStart: CheckListStart, tagCheckTags: CheckTags, tagCheckRecipients: CheckRecipients}

var tagsByCheck = [256]byte{CheckListStart: tagListStart, CheckTags: tagCheckTags, CheckRecipients: tagCheckRecipients}

// IsInFormat reports whether a block of format admits the account transaction t.
func (t Transaction) IsInFormat(format chain.Format) bool {
	switch {
	case format >= chain.Format5 || t.IsCurrent():
		return format >= chain.Format5 && t.IsCurrent()
	case t[0] == tagListStart && format == chain.Format3:
		contents, _ := t.Decode() // An invalid transaction needs no format.
		return !slices.ContainsFunc(contents.Parts, Part.HasID)
	}
	lastTags := [...]byte{chain.Format1: byte(KindCancel), chain.Format2: tagCancel, chain.Format3: tagListStart, chain.Format4: tagCheckRecipients}
	return t[0] <= lastTags[format]
}

func (c *UnsignedTransaction) getTagV4() byte {
	switch {
	case c.Encoding == EncodingSalted:
		return byte(c.Kind)
	case c.Kind == KindCancel:
		return tagCancel
	case c.Check != CheckNone:
		return tagsByCheck[c.Check]
	case c.isTaggedSingle() && c.Parts[0].HasID():
		return tagIdentifiedSingle
	case c.isTaggedSingle():
		return tagOrderSingle
	case len(c.Parts) > 0 && c.Kind == KindPayout:
		return tagOrderPayout
	case slices.ContainsFunc(c.Parts, Part.HasID):
		return tagIdentifiedList
	case len(c.Parts) > 0:
		return tagOrderList
	case c.Kind == KindPayout:
		return tagPayout
	case len(c.Outputs) == 1:
		return tagSingle
	}
	return tagList
}

// appendFieldsV4 appends the whole unsigned transaction.
func (c *UnsignedTransaction) appendFieldsV4(buffer []byte) []byte {
	tag := c.getTagV4()
	if buffer = append(buffer, tag); c.Encoding == EncodingSalted {
		buffer = append(buffer, c.Salt[:]...)
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(c.Account)), c.Sequence)
	if c.Kind == KindPayout {
		buffer = append(buffer, c.Payout[:]...)
	} else if c.Check != CheckNone {
		buffer = append(buffer, c.KnownCount)
	}
	switch {
	case c.Kind == KindCancel:
		return buffer
	case c.Encoding == EncodingSalted:
		return c.appendOutputs(buffer)
	case tag == tagSingle:
		return c.Outputs[0].appendTo(buffer)
	case tag == tagOrderSingle || tag == tagIdentifiedSingle:
		return c.Parts[0].appendTags(c.Outputs[0].appendTo(buffer))
	}
	return c.appendParts(appendPackedRows(buffer, c.Outputs))
}

// readFieldsV4 reads what follows tag, the first byte.
func (c *UnsignedTransaction) readFieldsV4(reader *wire.Reader, tag byte) {
	if c.Encoding == EncodingSalted {
		reader.Fill(c.Salt[:])
	}
	c.Account, c.Sequence = codec.ReadAccountNumber(reader), reader.Uvarint()
	if c.Kind == KindPayout {
		reader.Fill(c.Payout[:])
	} else if c.Check = checksByTag[tag]; c.Check != CheckNone {
		c.KnownCount = reader.Uint8()
	}
	switch {
	case c.Kind == KindCancel:
	case c.Encoding == EncodingSalted:
		c.readOutputs(reader)
	case tag == tagSingle:
		c.Outputs = append(c.Outputs, readOutput(reader))
	case tag == tagOrderSingle || tag == tagIdentifiedSingle:
		c.Outputs, c.Parts = append(c.Outputs, readOutput(reader)), append(c.Parts, Part{RowCount: 1})
		c.Parts[0].readTags(reader, tag == tagIdentifiedSingle)
	case tag > tagOrderSingle:
		c.Outputs = readPackedRows(reader, c.Outputs)
		c.readParts(reader)
	default:
		c.Outputs = readPackedRows(reader, c.Outputs)
	}
	if tag != c.getTagV4() {
		reader.Fail("payment has the first byte %d, expected %d", tag, c.getTagV4())
	}
}
