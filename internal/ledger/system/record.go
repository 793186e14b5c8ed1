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
	Payout   ledger.PayoutID       `json:"payout"` // of a redemption, its ledger.Reference
	Outcomes ledger.OutcomeSummary `json:"outcomes"`
	// Slot and Change are set from format 3. Change is the effect on the balance of Account of an issue or a redemption
	// of one row, or of a payout's approval or closure.
	Slot   uint64 `json:"slot,omitempty"`
	Change int64  `json:"change,omitempty"`
	// Refund is set from format 4 if an approval has returned the payout's balance to its earlier source.
	Refund Transfer `json:"refund,omitzero"`
	// IsByApprover marks an approver's unfreeze, from format 4.
	IsByApprover bool `json:"by_approver,omitempty"`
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
	buffer = wire.AppendSized(append(buffer, r.Payout[:]...), r.Outcomes)
	if format == chain.Format2 {
		return buffer
	}
	if buffer = appendUvarints(buffer, r.Slot, uint64(r.Change)); format == chain.Format3 {
		return buffer
	}
	return wire.AppendBool(appendUvarints(buffer, uint64(r.Refund.Account), uint64(r.Refund.Change)), r.IsByApprover)
}

// ReadRecord inverts Record.AppendTo.
func ReadRecord(reader *wire.Reader, format chain.Format) Record {
	record := Record{ID: chain.ReadHash(reader), Height: reader.Uvarint()}
	if format != chain.Format1 {
		record.Kind, record.Account = ledger.Kind(reader.Uint8()), codec.ReadAccountNumber(reader)
		reader.Fill(record.Payout[:])
		record.Outcomes = append(record.Outcomes, reader.Sized(reader.Len())...)
	}
	if format >= chain.Format3 {
		record.Slot, record.Change = reader.Uvarint(), int64(reader.Uvarint())
	}
	if format >= chain.Format4 {
		record.Refund = Transfer{codec.ReadAccountNumber(reader), int64(reader.Uvarint())}
		record.IsByApprover = reader.Bool()
	}
	return record
}

// ComputeDigest returns the record's item in State.OfficeLog.
func (r *Record) ComputeDigest() chain.Hash {
	format := chain.Format3
	if r.Refund != (Transfer{}) || r.IsByApprover {
		format = chain.Format4
	} else if r.Slot == 0 && r.Change == 0 {
		format = chain.Format2
	}
	return chain.ComputeHash("office record", r.AppendTo(nil, format))
}
