package message

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// A phone's cover and its own queries are a guard layer, which the packet's exit relays to the account's guard.

const (
	// MaxGuardRequestSize is the room for a request in a guard layer. One that is all zeros is cover.
	MaxGuardRequestSize = 116
	// GuardLayerSize is the size of a sealed guard layer.
	GuardLayerSize = MaxGuardRequestSize + onion.InnerOverhead
	// MaxGuardItems keeps a GuardRequests and a GuardAnswers within the size limit of validator links.
	MaxGuardItems = 256
)

// GetGuardLabel returns the label of the guard layer in a packet for slot. It names the earliest cohort, so the guard
// does not learn the sender's.
func GetGuardLabel(slot uint32, parameters *chain.Parameters) onion.Label {
	return onion.Label{Slot: slot, IsBatched: true, Cohort: chain.NewCohort(0, parameters.GetCohortCount())}
}

// EncodeGuardBody returns the body that takes request, which is nil for cover, to the guard of layer. It cuts off
// a request that is too long, such as a query with a false height from a guard, which then gets no answer.
func EncodeGuardBody(layer *onion.GuardLayer, request []byte) []byte {
	content := make([]byte, MaxGuardRequestSize)
	copy(content, request)
	return EncodeBody(BodyGuard, append(binary.BigEndian.AppendUint16(nil, layer.Node), layer.Seal(content)...))
}

// DecodeGuardBody splits the request of a body of the kind BodyGuard.
func DecodeGuardBody(request []byte) (guard chain.ValidatorID, layer []byte) {
	return chain.ValidatorID(binary.BigEndian.Uint16(request)), request[2 : 2+GuardLayerSize]
}

// SilentGuardAnswer is an exit's answer for a guard layer that it has relayed and got nothing for. For one that it has not
// relayed it has no answer. It must not be modified.
var SilentGuardAnswer = append([]byte{1}, noAnswer[1:]...)

// MaskGuardAnswer returns what a guard sends for answer, which is nil or has AnswerSize bytes.
func MaskGuardAnswer(key *onion.ReplyKey, answer []byte) []byte {
	masked := make([]byte, AnswerSize)
	copy(masked, answer)
	key.Mask(masked)
	return masked
}

// OpenGuardAnswer returns the guard's answer within the exit's, or nil if it had none.
func OpenGuardAnswer(key *onion.ReplyKey, relayed []byte) []byte {
	if relayed == nil || slices.Equal(relayed, SilentGuardAnswer) {
		return nil
	}
	if answer := MaskGuardAnswer(key, relayed); !slices.Equal(answer, noAnswer) {
		return answer
	}
	return nil
}

// GuardItem is a guard layer between two exits. Padding is all zeros.
type GuardItem struct {
	// Age is GuardRequests.Slot less the slot of the layer's label. It is 0 under the slotted schedule.
	Age   uint8
	Layer [GuardLayerSize]byte
}

// GuardRequests holds the layers for one guard whose packets the sender answers in Slot.
type GuardRequests struct {
	Slot  uint32
	Items []GuardItem
}

// Encode returns the message.
func (r GuardRequests) Encode() []byte {
	data := binary.BigEndian.AppendUint32(append(make([]byte, 0, 5+len(r.Items)*(1+GuardLayerSize)), kindGuardRequests), r.Slot)
	for index := range r.Items {
		data = append(append(data, r.Items[index].Age), r.Items[index].Layer[:]...)
	}
	return data
}

func readGuardRequests(reader *wire.Reader) GuardRequests {
	requests := GuardRequests{Slot: reader.Uint32()}
	requests.Items = make([]GuardItem, min(reader.Len()/(1+GuardLayerSize), MaxGuardItems))
	for index := range requests.Items {
		requests.Items[index].Age = reader.Uint8()
		reader.Fill(requests.Items[index].Layer[:])
	}
	return requests
}

// GuardAssignment gives the layer with CircuitID the answer with AnswerIndex.
type GuardAssignment struct {
	CircuitID   uint32
	AnswerIndex uint8
}

// GuardAnswers answers up to MaxGuardItems items. Several share each masked answer, which at most one of them can read.
type GuardAnswers struct {
	Slot        uint32
	Assignments []GuardAssignment
	Answers     [][]byte
}

// Encode returns the message.
func (a GuardAnswers) Encode() []byte {
	data := binary.BigEndian.AppendUint32([]byte{kindGuardAnswers}, a.Slot)
	data = binary.BigEndian.AppendUint16(data, uint16(len(a.Assignments)))
	for _, assignment := range a.Assignments {
		data = append(binary.BigEndian.AppendUint32(data, assignment.CircuitID), assignment.AnswerIndex)
	}
	return append(data, slices.Concat(a.Answers...)...)
}

func readGuardAnswers(reader *wire.Reader) GuardAnswers {
	answers := GuardAnswers{Slot: reader.Uint32()}
	for range min(reader.Uint16(), MaxGuardItems) {
		answers.Assignments = append(answers.Assignments, GuardAssignment{reader.Uint32(), reader.Uint8()})
	}
	for range min(reader.Len()/AnswerSize, MaxGuardItems) {
		answers.Answers = append(answers.Answers, reader.Bytes(AnswerSize))
	}
	for _, assignment := range answers.Assignments {
		if int(assignment.AnswerIndex) >= len(answers.Answers) {
			reader.Fail("answer index %d exceeds %d answers", assignment.AnswerIndex, len(answers.Answers))
		}
	}
	return answers
}
