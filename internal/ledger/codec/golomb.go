package codec

import (
	"encoding/binary"
	"math/bits"
)

// GolombBits bounds the values of the exponential Golomb code: each is below 2^GolombBits.
//
// The code of order k writes v as n zeros, a one, the low n bits of q and the low k bits of v,
// where q is (v >> k) + 1 and n is one less than its bit length. Bits fill each byte from its low end.
const GolombBits = 48

// FindGolombOrder returns the order that encodes values in the fewest bits.
func FindGolombOrder(values []uint64) (best uint8) {
	var union uint64
	for _, value := range values {
		union |= value
	}
	bestSize := -1
	for order := range uint8(bits.Len64(union) + 1) {
		size := 0
		for _, value := range values {
			size += 2*bits.Len64(value>>order+1) - 1 + int(order)
		}
		if bestSize < 0 || size < bestSize {
			best, bestSize = order, size
		}
	}
	return best
}

// GolombWriter encodes values. The zero value is empty.
type GolombWriter struct {
	data         []byte
	pending      uint64
	pendingCount uint8
}

func (w *GolombWriter) writeBits(value uint64, count uint8) {
	w.pending |= value & (1<<count - 1) << w.pendingCount
	for w.pendingCount += count; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.data, w.pending = append(w.data, byte(w.pending)), w.pending>>8
	}
}

// WriteValue appends value, which must be below 2^GolombBits.
func (w *GolombWriter) WriteValue(value uint64, order uint8) {
	quotient := value>>order + 1
	length := uint8(bits.Len64(quotient) - 1)
	w.writeBits(1<<length, length+1)
	w.writeBits(quotient, length)
	w.writeBits(value, order)
}

// Finish returns the encoding, padded with zeros to whole bytes.
func (w *GolombWriter) Finish() []byte {
	w.writeBits(0, -w.pendingCount%8)
	return w.data
}

// GolombReader decodes values. After an error it returns zeros.
type GolombReader struct {
	data      []byte
	position  uint // in bits
	hasFailed bool
}

// NewGolombReader returns a reader of data.
func NewGolombReader(data []byte) GolombReader { return GolombReader{data: data} }

// peekBits returns the next 57 or more bits. Those after the end are zero.
func (r *GolombReader) peekBits() uint64 {
	rest := r.data[min(r.position/8, uint(len(r.data))):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		rest = padded[:]
	}
	return binary.LittleEndian.Uint64(rest) >> (r.position % 8)
}

func (r *GolombReader) readBits(count uint) uint64 {
	value := r.peekBits() & (1<<count - 1)
	r.position += count
	return value
}

// ReadValue returns the next value, which is below 2^(GolombBits+1).
func (r *GolombReader) ReadValue(order uint8) uint64 {
	length := uint(bits.TrailingZeros64(r.peekBits()))
	if r.hasFailed = r.hasFailed || length+uint(order) > GolombBits; r.hasFailed {
		return 0
	}
	r.position += length + 1
	quotient := 1<<length | r.readBits(length)
	return (quotient-1)<<order | r.readBits(uint(order))
}

// IsFinished reports whether every value was valid and only zero padding remains.
func (r *GolombReader) IsFinished() bool {
	return !r.hasFailed && (r.position+7)/8 == uint(len(r.data)) && r.peekBits() == 0
}
