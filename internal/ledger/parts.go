package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// An answer whose account path does not fit has two parts. The first lacks the upper path. The same request with a
// PartSelector gets the second, and JoinParts makes of both one answer for DecodeConfirmation or OpenAnswer.

// MaxTailSize is the room in a second part, for an upper path or for the rest of a page with one long transaction.
const MaxTailSize = merkle.MaxUpperPathSize

// PartSelector names the height of the second part that a request asks for. Zero asks for none. No signature covers it.
type PartSelector uint64

// PreviousHeight selects the height before the exit's, which is usually that of the answer to the phone's previous packet.
const PreviousHeight PartSelector = 1

// SelectHeight returns the selector of height.
func SelectHeight(height uint64) PartSelector { return PartSelector(height) + 2 }

// GetHeight returns the height that a selector other than zero names at an exit with exitHeight.
func (s PartSelector) GetHeight(exitHeight uint64) uint64 {
	if s == PreviousHeight {
		return exitHeight - 1
	}
	return uint64(s) - 2
}

// AddTo returns a copy of an encoded request that has no selector, with s.
func (s PartSelector) AddTo(request []byte) []byte {
	return append(binary.AppendUvarint([]byte{request[0] | requestHasSelector}, uint64(s)), request[1:]...)
}

// AppendSecondPart appends the second part of an answer at height.
func AppendSecondPart(buffer []byte, height uint64, upperPath []byte) []byte {
	return wire.AppendSized(binary.AppendUvarint(append(buffer, answerSecondPart), height), upperPath)
}

// ReadSecondPart inverts AppendSecondPart, and reports whether answer is a second part.
func ReadSecondPart(answer []byte) (height uint64, upperPath []byte, isSecondPart bool) {
	reader := wire.NewReader(answer)
	kind, height, upperPath := reader.Uint8(), reader.Uvarint(), reader.Sized(MaxTailSize)
	return height, upperPath, kind == answerSecondPart && finishPadded(reader) == nil
}

// ReadFirstPart returns the height of answer, and reports whether it is a first part.
func ReadFirstPart(answer []byte) (height uint64, isFirstPart bool) {
	reader := wire.NewReader(answer)
	flags := reader.Uint8()
	if flags&answerHasOmitted != 0 {
		reader.Uint8()
	}
	height = reader.Uvarint()
	return height, flags&(answerSecondPart|answerIsFirstPart|answerHasItem) == answerIsFirstPart && reader.Err() == nil
}

// JoinParts returns the answer that has firstPart and the upper path of its second part. It starts with a zero byte.
func JoinParts(firstPart, upperPath []byte) []byte {
	return slices.Concat(wire.AppendSized([]byte{0}, upperPath), firstPart)
}

// splitParts inverts JoinParts. upperPath is nil unless answer is, or holds, a first part; it is empty if the second is missing.
func splitParts(answer []byte) (firstPart, upperPath []byte) {
	if len(answer) > 0 && answer[0] == 0 {
		reader := wire.NewReader(answer[1:])
		upperPath = reader.Sized(MaxTailSize)
		answer = reader.Rest()
	}
	if _, isFirstPart := ReadFirstPart(answer); !isFirstPart {
		return answer, nil
	}
	return answer, append([]byte{}, upperPath...)
}
