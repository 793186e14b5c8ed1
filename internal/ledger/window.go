package ledger

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
)

const (
	// WindowSize is the number of sequence numbers below SequenceWindow.End that can still execute.
	WindowSize = 64
	// MaxSequenceJump bounds the distance from SequenceWindow.End, so that a stolen key cannot exhaust the numbers.
	MaxSequenceJump = 4096
)

// SequenceWindow records an account's used sequence numbers, like the anti-replay window of RFC 4303.
// A number that is closed, by its use or by leaving the window, never opens again.
type SequenceWindow struct {
	// End is 1 + the highest used number, or 1 more after MarkKeyReplaced.
	End uint64
	// Bit i of Skipped is set if End-1-i is unused.
	Skipped uint64
}

// IsOpen reports whether a transaction with sequence can execute.
func (w SequenceWindow) IsOpen(sequence uint64) bool {
	if sequence >= w.End {
		return sequence-w.End < MaxSequenceJump
	}
	return w.Skipped>>(w.End-1-sequence)&1 == 1
}

// MarkUsed closes sequence.
func (w *SequenceWindow) MarkUsed(sequence uint64) {
	if sequence >= w.End {
		advance := sequence + 1 - w.End
		w.End, w.Skipped = sequence+1, w.Skipped<<advance|(1<<advance-1)
	}
	w.Skipped &^= 1 << (w.End - 1 - sequence)
}

// MarkKeyReplaced skips one number, so that IsKeyUnused holds until a later number is used.
func (w *SequenceWindow) MarkKeyReplaced() {
	if !w.IsKeyUnused() {
		w.End, w.Skipped = w.End+1, w.Skipped<<1|1
	}
}

// IsKeyUnused reports that no transaction of the account's current key has executed. A key that replaced another before
// format 6 can be unused although it reports false.
func (w SequenceWindow) IsKeyUnused() bool { return w.End == 0 || w.Skipped&1 == 1 }

// GetUsedEnd returns 1 + the highest used number, or 0.
func (w SequenceWindow) GetUsedEnd() uint64 { return w.End - w.Skipped&1 }

// appendTo encodes End relative to usedCount, which it usually equals.
func (w SequenceWindow) appendTo(buffer []byte, usedCount uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, w.End-usedCount), w.Skipped)
}

func readSequenceWindow(reader *wire.Reader, usedCount uint64) SequenceWindow {
	return SequenceWindow{usedCount + reader.Uvarint(), reader.Uvarint()}
}
