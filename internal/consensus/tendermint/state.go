package tendermint

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// State is the part of a Machine that must survive a restart.
type State struct {
	Round Round
	Step  Step

	LockedRound Round
	LockedValue ValueID
	ValidRound  Round
	ValidValue  ValueID

	// PrevoteValue is this validator's prevote in Round if Step >= StepPrevote.
	PrevoteValue ValueID
	// PrecommitValue is this validator's precommit in Round if Step == StepPrecommit.
	PrecommitValue ValueID
}

// EncodedStateSize is the length in bytes of an encoded State.
const EncodedStateSize = 3*4 + 1 + 4*32

// NewState returns the state of a validator that has signed nothing at the height.
func NewState() State {
	return State{LockedRound: NoRound, ValidRound: NoRound}
}

// AppendTo appends the EncodedStateSize-byte encoding of s to buffer.
func (s State) AppendTo(buffer []byte) []byte {
	// Append fails only for types without a fixed size, and State has one.
	buffer, _ = binary.Append(buffer, binary.BigEndian, s)
	return buffer
}

// DecodeState decodes the output of State.AppendTo.
func DecodeState(data []byte) (State, error) {
	if len(data) != EncodedStateSize {
		return State{}, fmt.Errorf("consensus state has %d bytes, expected %d", len(data), EncodedStateSize)
	}
	var state State
	if _, err := binary.Decode(data, binary.BigEndian, &state); err != nil {
		return State{}, fmt.Errorf("decode consensus state: %w", err)
	}
	if state.Round < 0 || state.Step > StepPrecommit || state.LockedRound < NoRound ||
		state.LockedRound > state.Round || state.ValidRound < NoRound || state.ValidRound > state.Round {
		return State{}, errors.New("consensus state has a round or step out of range")
	}
	return state, nil
}
