package ledger

import (
	"encoding/binary"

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
	// KindCancel only uses up Sequence. Within one block it takes precedence
	// over a payment with the same Sequence.
	KindCancel Kind = 3
)

var accountKindNames = [256]string{KindPayment: "payment", KindPayout: "payout", KindCancel: "cancel"}

func (c *Contents) countAccountRows() int {
	if c.Kind == KindCancel {
		return 1
	}
	return len(c.Outputs)
}

func (c *Contents) appendAccountFields(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, c.Salt[:]...), uint64(c.Account))
	buffer = binary.AppendUvarint(buffer, c.Sequence)
	if c.Kind == KindPayout {
		buffer = append(buffer, c.Payout[:]...)
	}
	if c.Kind != KindCancel {
		buffer = c.appendOutputs(buffer)
	}
	return buffer
}

func (c *Contents) readAccountFields(reader *wire.Reader) {
	reader.Fill(c.Salt[:])
	c.Account, c.Sequence = codec.ReadAccountNumber(reader), reader.Uvarint()
	if c.Kind == KindPayout {
		reader.Fill(c.Payout[:])
	}
	if c.Kind != KindCancel {
		c.readOutputs(reader)
	}
}
