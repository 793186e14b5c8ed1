package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Account kinds are signed by the key of Account and use up Sequence.
const (
	// KindPayment pays Outputs: one recipient or a list.
	KindPayment Kind = 1
	// KindPayout pays Outputs under Payout. Each row must equal an approved row,
	// and Account must be one of the payout's payers.
	KindPayout Kind = 2
	// KindCancel only uses up Sequence. Within one block it takes precedence over a payment without Parts.
	KindCancel Kind = 3
)

// The first bytes of the account kinds when UnsignedTransaction.Packed is set. Of two transactions with one sequence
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

var accountKindNames = [256]string{KindPayment: "payment", KindPayout: "payout", KindCancel: "cancel"}

var packedKinds = [256]Kind{
	tagSingle: KindPayment, tagList: KindPayment, tagPayout: KindPayout, tagCancel: KindCancel,
	tagOrderSingle: KindPayment, tagOrderList: KindPayment, tagOrderPayout: KindPayout,
	tagListStart: KindPayment, tagIdentifiedSingle: KindPayment, tagIdentifiedList: KindPayment,
	tagCheckTags: KindPayment, tagCheckRecipients: KindPayment,
}

var checksByTag = [256]Check{tagListStart: CheckListStart, tagCheckTags: CheckTags, tagCheckRecipients: CheckRecipients}

var tagsByCheck = [256]byte{CheckListStart: tagListStart, CheckTags: tagCheckTags, CheckRecipients: tagCheckRecipients}

// IsPacked reports whether t has an encoding of format 2 or later.
func (t Transaction) IsPacked() bool { return len(t) > 0 && packedKinds[t[0]] != 0 }

// HasParts reports whether t is an account transaction of format 3.
func (t Transaction) HasParts() bool { return t.IsPacked() && t[0] >= tagOrderSingle }

// IsListStart reports whether t has CheckListStart.
func (t Transaction) IsListStart() bool { return len(t) > 0 && t[0] == tagListStart }

// NeedsFormat4 reports whether the payment has an OrderID, CheckTags or CheckRecipients.
func (t Transaction) NeedsFormat4() bool {
	if t.IsListStart() {
		contents, _ := t.Decode() // An invalid transaction needs no format.
		return slices.ContainsFunc(contents.Parts, Part.HasID)
	}
	return t.IsPacked() && t[0] >= tagIdentifiedSingle
}

func (c *UnsignedTransaction) countAccountRows() int {
	if c.Kind == KindCancel {
		return 1
	}
	return len(c.Outputs)
}

func (c *UnsignedTransaction) getAccountTag() byte {
	switch {
	case !c.Packed:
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

// appendAccountFields appends the whole unsigned transaction.
func (c *UnsignedTransaction) appendAccountFields(buffer []byte) []byte {
	tag := c.getAccountTag()
	if buffer = append(buffer, tag); !c.Packed {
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
	case !c.Packed:
		return c.appendOutputs(buffer)
	case tag == tagSingle:
		return c.Outputs[0].appendTo(buffer)
	case tag == tagOrderSingle || tag == tagIdentifiedSingle:
		return c.Parts[0].appendTags(c.Outputs[0].appendTo(buffer))
	}
	return c.appendParts(appendPackedRows(buffer, c.Outputs))
}

// readAccountFields reads what follows tag, the first byte.
func (c *UnsignedTransaction) readAccountFields(reader *wire.Reader, tag byte) {
	if !c.Packed {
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
	case !c.Packed:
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
	if tag != c.getAccountTag() {
		reader.Fail("payment has the first byte %d, expected %d", tag, c.getAccountTag())
	}
}
