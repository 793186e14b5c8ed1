// Package message defines what a phone exchanges with an exit (bodies) and with its entry (frames), and
// what mixes exchange with each other. docs/protocol/mixing.md gives the layouts.
package message

import (
	"slices"

	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// Every size on a link derives from the first two constants.
const (
	// MaxRequestSize is the room for a request, which the mix treats as opaque bytes.
	MaxRequestSize = 240
	// AnswerSize is the size of every answer. One that is all zeros stands for none.
	AnswerSize = 304

	// InnerPacketSize is the size of a packet from a middle, and OuterPacketSize that of one to a middle.
	InnerPacketSize = 1 + MaxRequestSize + onion.InnerOverhead
	OuterPacketSize = InnerPacketSize + onion.OuterOverhead
	// ReplySize is the size of a reply on every link.
	ReplySize = AnswerSize + onion.ReplyOverhead
)

// BodyKind is the first byte of a body. Only the exit sees it.
type BodyKind uint8

// The body kinds.
const (
	BodyCover   BodyKind = iota // answered with the slot's block, with no answer
	BodyRequest                 // a request follows; answered with the slot's block
	BodyLoop                    // answered as soon as its delay ends, with no answer
	BodyDrop                    // not answered
	BodyGuard                   // a guard and its layer follow; answered with the slot's block, with what that guard has sent
)

// EncodeBody returns a body padded with zeros. request is empty unless kind is BodyRequest or BodyGuard.
func EncodeBody(kind BodyKind, request []byte) []byte {
	return slices.Concat([]byte{byte(kind)}, request, make([]byte, MaxRequestSize-len(request)))
}

// DecodeBody splits a delivered body. The request keeps its zero padding.
func DecodeBody(body []byte) (kind BodyKind, request []byte) { return BodyKind(body[0]), body[1:] }

var noAnswer = make([]byte, AnswerSize)

// SealAnswer returns the exit's reply for answer, which is nil or has AnswerSize bytes.
func SealAnswer(key *onion.ReplyKey, answer []byte) []byte {
	if answer == nil {
		answer = noAnswer
	}
	return key.Seal(answer)
}

// OpenAnswer returns the answer in reply, which is nil if the exit had none, and whether reply is authentic.
func OpenAnswer(keys *onion.ReplyKeys, reply []byte) (answer []byte, isAuthentic bool) {
	if answer, isAuthentic = keys.Open(reply); slices.Equal(answer, noAnswer) {
		answer = nil
	}
	return answer, isAuthentic
}
