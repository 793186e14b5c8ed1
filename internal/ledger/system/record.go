package system

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Record notes the execution of one office transaction. A format 1 block leaves only ID and Height.
type Record struct {
	ID       chain.Hash            `json:"id"`
	Height   uint64                `json:"height"`
	Kind     ledger.Kind           `json:"kind"`
	Account  uint32                `json:"account"`
	Payout   ledger.PayoutID       `json:"payout"`
	Outcomes ledger.OutcomeSummary `json:"outcomes"`
}

// HasOutcomes reports whether the transaction executed in format 2 or later.
func (r *Record) HasOutcomes() bool { return r.Kind != 0 }

// AppendTo appends the encoding in format.
func (r *Record) AppendTo(buffer []byte, format chain.Format) []byte {
	buffer = binary.AppendUvarint(append(buffer, r.ID[:]...), r.Height)
	if format == chain.Format1 {
		return buffer
	}
	buffer = binary.AppendUvarint(append(buffer, byte(r.Kind)), uint64(r.Account))
	return wire.AppendSized(append(buffer, r.Payout[:]...), r.Outcomes)
}

// ReadRecord inverts Record.AppendTo.
func ReadRecord(reader *wire.Reader, format chain.Format) Record {
	record := Record{ID: chain.ReadHash(reader), Height: reader.Uvarint()}
	if format != chain.Format1 {
		record.Kind, record.Account = ledger.Kind(reader.Uint8()), codec.ReadAccountNumber(reader)
		reader.Fill(record.Payout[:])
		record.Outcomes = append(record.Outcomes, reader.Sized(reader.Len())...)
	}
	return record
}

// ComputeDigest returns the record's item in State.OfficeLog.
func (r *Record) ComputeDigest() chain.Hash {
	return chain.ComputeHash("office record", r.AppendTo(nil, chain.Format2))
}
