package ledger

import (
	"encoding/binary"
	"errors"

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
	// KindCancel only uses up Sequence. Within one block it takes precedence over a payment.
	KindCancel Kind = 3
)

// Encoding is the byte layout of an account kind.
type Encoding uint8

// Encodings. Format 5 admits only the first.
const (
	EncodingCurrent Encoding = iota
	// EncodingSalted is that of format 1.
	EncodingSalted
	// EncodingPacked is that of formats 2 to 4.
	EncodingPacked
)

// The first bytes in EncodingCurrent. Of two transactions with one sequence number the greater has precedence, so each
// cancellation follows what it cancels.
const (
	// tagSingleOrder is tagPayment with one row, whose OrderPart has only an ID.
	tagSingleOrder = 0x80 + iota
	tagPayment
	tagPayoutRows
	tagCancelSequence
	// These start a packed transaction, which only a request or a page holds.
	tagPackedPayment
	tagPackedPayout
	tagPackedRecipients
)

var accountKindNames = [256]string{KindPayment: "payment", KindPayout: "payout", KindCancel: "cancel"}

type accountForm struct {
	kind     Kind
	encoding Encoding
}

// accountForms is indexed by a transaction's first byte.
var accountForms = func() (forms [256]accountForm) {
	for kind := KindPayment; kind <= KindCancel; kind++ {
		forms[kind] = accountForm{kind, EncodingSalted}
	}
	for tag := tagSingle; tag <= tagCheckRecipients; tag++ {
		forms[tag] = accountForm{KindPayment, EncodingPacked}
	}
	forms[tagPayout].kind, forms[tagOrderPayout].kind, forms[tagCancel].kind = KindPayout, KindPayout, KindCancel
	forms[tagSingleOrder].kind, forms[tagPayment].kind = KindPayment, KindPayment
	forms[tagPayoutRows].kind, forms[tagCancelSequence].kind = KindPayout, KindCancel
	return forms
}()

// getEncoding returns EncodingSalted unless t is an account transaction.
func (t Transaction) getEncoding() Encoding {
	if len(t) == 0 || accountForms[t[0]].kind == 0 {
		return EncodingSalted
	}
	return accountForms[t[0]].encoding
}

// IsCurrent reports whether t is an account transaction that format 5 admits.
func (t Transaction) IsCurrent() bool { return t.getEncoding() == EncodingCurrent }

// IsPacked reports whether t is an account transaction of format 2 or later.
func (t Transaction) IsPacked() bool { return t.getEncoding() != EncodingSalted }

// IsSingleOrder reports whether t pays one row of own money, and its OrderPart has only an ID.
func (t Transaction) IsSingleOrder() bool { return len(t) > 0 && t[0] == tagSingleOrder }

func (c *UnsignedTransaction) countAccountRows() int {
	if c.Kind == KindCancel {
		return 1
	}
	return len(c.Outputs)
}

func (c *UnsignedTransaction) validateAccount() error {
	if c.Encoding == EncodingCurrent && (len(c.Parts) > 0 || c.Check != CheckNone) {
		return errors.New("EncodingCurrent has neither Parts nor Check")
	}
	if c.Encoding != EncodingCurrent && (len(c.Orders) > 0 || c.HasSince) {
		return errors.New("only EncodingCurrent has Orders and Since")
	}
	if c.Encoding == EncodingCurrent {
		return c.validateOrders()
	}
	return c.validateParts()
}

func (c *UnsignedTransaction) getAccountTag() byte {
	switch {
	case c.Kind == KindCancel:
		return tagCancelSequence
	case c.Kind == KindPayout:
		return tagPayoutRows
	case len(c.Outputs) == 1 && len(c.Orders) == 1 && c.Orders[0].getFlags() == 0 && !c.HasSince:
		return tagSingleOrder
	}
	return tagPayment
}

// appendAccountFields appends the whole unsigned transaction.
func (c *UnsignedTransaction) appendAccountFields(buffer []byte) []byte {
	if c.Encoding != EncodingCurrent {
		return c.appendFieldsV4(buffer)
	}
	tag := c.getAccountTag()
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, tag), uint64(c.Account)), c.Sequence)
	switch tag {
	case tagCancelSequence:
		return buffer
	case tagSingleOrder:
		return append(c.Outputs[0].appendTo(buffer), c.Orders[0].ID[:]...)
	case tagPayoutRows:
		buffer = c.Payout.Append(buffer)
	}
	return c.appendOrders(appendPackedRows(buffer, c.Outputs))
}

// readAccountFields reads what follows tag, the first byte.
func (c *UnsignedTransaction) readAccountFields(reader *wire.Reader, tag byte) {
	if c.Encoding != EncodingCurrent {
		c.readFieldsV4(reader, tag)
		return
	}
	c.Account, c.Sequence = codec.ReadAccountNumber(reader), reader.Uvarint()
	switch tag {
	case tagSingleOrder:
		c.Outputs, c.Orders = append(c.Outputs, readOutput(reader)), append(c.Orders, OrderPart{RowCount: 1})
		reader.Fill(c.Orders[0].ID[:])
	case tagPayoutRows:
		c.Payout = ReadPayoutID(reader)
		fallthrough
	case tagPayment:
		c.Outputs = readPackedRows(reader, c.Outputs)
		c.readOrders(reader)
	}
	if tag != c.getAccountTag() {
		reader.Fail("payment has the first byte %d, expected %d", tag, c.getAccountTag())
	}
}
