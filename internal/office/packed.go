package office

import (
	"encoding/binary"
	"encoding/json"
	"math"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// The packed form of an action or a proposal is what the console stores and exchanges with approvers: the JSON without
// rows, and then the rows and the replaced rows in binary. A row then takes about 3 bytes in place of 35
// (journal/console-speed.md).

// MarshalBinary returns the packed form.
func (a Action) MarshalBinary() ([]byte, error) { return packRows(&a, &a) }

// UnmarshalBinary inverts MarshalBinary.
func (a *Action) UnmarshalBinary(data []byte) error { return unpackRows(data, a, a) }

// MarshalBinary returns the packed form.
func (p Proposal) MarshalBinary() ([]byte, error) { return packRows(&p, &p.Action) }

// UnmarshalBinary inverts MarshalBinary, and verifies nothing.
func (p *Proposal) UnmarshalBinary(data []byte) error { return unpackRows(data, p, &p.Action) }

// UnpackProposal is DecodeProposal for the packed form.
func UnpackProposal(genesis *chain.Genesis, data []byte) (*Proposal, error) {
	proposal := new(Proposal)
	return verifyDecoded(genesis, proposal, proposal.UnmarshalBinary(data))
}

// packRows encodes document, and removes the rows from action, which is a part of it.
func packRows(document any, action *Action) ([]byte, error) {
	rows := appendOutputs(nil, action.Outputs)
	if action.Outputs = nil; action.Replaces != nil {
		rows = appendOutputs(rows, action.Replaces.Outputs)
		action.Replaces = new(*action.Replaces)
		action.Replaces.Outputs = nil
	}
	encoded, err := json.Marshal(document)
	return append(wire.AppendSized(nil, encoded), rows...), err
}

// unpackRows decodes data into document, of which action is a part.
func unpackRows(data []byte, document any, action *Action) error {
	reader := wire.NewReader(data)
	if err := textfile.DecodeJSON(reader.Sized(len(data)), document); err != nil {
		return err
	}
	if action.Outputs = readOutputs(reader); action.Replaces != nil {
		action.Replaces.Outputs = readOutputs(reader)
	}
	return reader.Finish()
}

// appendOutputs encodes each recipient as the difference from the previous one, modulo 2^32.
func appendOutputs(buffer []byte, outputs []ledger.Output) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(outputs)))
	var previous uint32
	for _, output := range outputs {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(output.Recipient-previous)), output.Amount)
		previous = output.Recipient
	}
	return buffer
}

func readOutputs(reader *wire.Reader) []ledger.Output {
	var recipient uint32
	return wire.ReadList(reader, payout.MaxRowCount, func(reader *wire.Reader) ledger.Output {
		recipient += uint32(reader.Bounded(math.MaxUint32))
		return ledger.Output{Recipient: recipient, Amount: reader.Uvarint()}
	})
}
