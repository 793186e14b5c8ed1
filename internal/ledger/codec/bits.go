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

// maxStepBits is the number of bits that one machine word holds at any bit offset.
const maxStepBits = 56

// Code is the order of an exponential Golomb code, or fixedWidth plus the number of bits of each value.
type Code uint8

const fixedWidth Code = 0x80

// FindCode returns the Code that encodes values, each below 2^GolombBits, in about the fewest bits, and that number.
func FindCode(values []uint64) (best Code, bestSize int) {
	var counts [GolombBits + 1]int // by bit length
	width := 0
	for _, value := range values {
		length := bits.Len64(value)
		counts[length], width = counts[length]+1, max(width, length)
	}
	best, bestSize = fixedWidth+Code(width), width*len(values)
	for order := range width {
		size := (order + 1) * len(values)
		for highBits, count := range counts[order+1 : width+1] {
			// One value in 2^highBits has only ones above order, so its quotient has one more bit.
			size += 2*highBits*count + 2*count>>highBits
		}
		if size < bestSize {
			best, bestSize = Code(order), size
		}
	}
	return best, bestSize
}

// BitWriter encodes values. The zero value is empty.
type BitWriter struct {
	data         []byte
	pending      uint64
	pendingCount uint8
}

// WriteBits appends the low count bits of value, for a count of at most 64.
func (w *BitWriter) WriteBits(value uint64, count uint8) {
	if count > maxStepBits {
		w.WriteBits(value, maxStepBits)
		value, count = value>>maxStepBits, count-maxStepBits
	}
	w.pending |= value & (1<<count - 1) << w.pendingCount
	for w.pendingCount += count; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.data, w.pending = append(w.data, byte(w.pending)), w.pending>>8
	}
}

// WriteValue appends value, which must be below 2^GolombBits.
func (w *BitWriter) WriteValue(value uint64, code Code) {
	order := uint8(code &^ fixedWidth)
	if code >= fixedWidth {
		w.WriteBits(value, order)
		return
	}
	quotient := value>>order + 1
	length := uint8(bits.Len64(quotient) - 1)
	w.WriteBits(1<<length, length+1)
	w.WriteBits(quotient, length)
	w.WriteBits(value, order)
}

// WriteFlag appends one bit and returns isSet.
func (w *BitWriter) WriteFlag(isSet bool) bool {
	var bit uint64
	if isSet {
		bit = 1
	}
	w.WriteBits(bit, 1)
	return isSet
}

// WriteBytes appends eight bits for each byte.
func (w *BitWriter) WriteBytes(data []byte) {
	for _, value := range data {
		w.WriteBits(uint64(value), 8)
	}
}

// WriteVarint appends the bytes of value's varint.
func (w *BitWriter) WriteVarint(value uint64) {
	var buffer [binary.MaxVarintLen64]byte
	w.WriteBytes(binary.AppendUvarint(buffer[:0], value))
}

// splitTruncated returns the parameters of the truncated binary code for the values below limit, which is not 0: those
// below shortCount take width bits, and the others one more.
func splitTruncated(limit uint64) (width uint8, shortCount uint64) {
	width = uint8(bits.Len64(limit) - 1)
	return width, 2<<width - limit
}

// WriteGolomb appends value in the Golomb code with divisor, which is not 0: the quotient as zeros and a one, and the
// remainder in the truncated binary code. That is within 0.04 bits of the entropy of a geometric distribution.
func (w *BitWriter) WriteGolomb(value, divisor uint64) {
	for range value / divisor {
		w.WriteBits(0, 1)
	}
	w.WriteBits(1, 1)
	remainder := value % divisor
	if width, shortCount := splitTruncated(divisor); remainder < shortCount {
		w.WriteBits(remainder, width)
	} else {
		w.WriteBits(shortCount+(remainder-shortCount)/2, width)
		w.WriteBits(remainder-shortCount, 1)
	}
}

// Finish returns the encoding, padded with zeros to whole bytes.
func (w *BitWriter) Finish() []byte {
	w.WriteBits(0, -w.pendingCount%8)
	return w.data
}

// BitReader decodes values. It reads zeros after the end of its data.
type BitReader struct {
	data      []byte
	position  uint // in bits
	hasFailed bool
}

// NewBitReader returns a reader of data.
func NewBitReader(data []byte) BitReader { return BitReader{data: data} }

// peekBits returns the next 57 or more bits. Those after the end are zero.
func (r *BitReader) peekBits() uint64 {
	rest := r.data[min(r.position/8, uint(len(r.data))):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		rest = padded[:]
	}
	return binary.LittleEndian.Uint64(rest) >> (r.position % 8)
}

// readBits reads at most maxStepBits.
func (r *BitReader) readBits(count uint) uint64 {
	value := r.peekBits() & (1<<count - 1)
	r.position += count
	return value
}

// ReadBits inverts WriteBits.
func (r *BitReader) ReadBits(count uint8) uint64 {
	if count > maxStepBits {
		return r.readBits(maxStepBits) | r.readBits(uint(count-maxStepBits))<<maxStepBits
	}
	return r.readBits(uint(count))
}

// ReadFlag inverts WriteFlag.
func (r *BitReader) ReadFlag() bool { return r.readBits(1) == 1 }

// ReadBytes inverts WriteBytes.
func (r *BitReader) ReadBytes(destination []byte) {
	for index := range destination {
		destination[index] = byte(r.readBits(8))
	}
}

// ReadVarint inverts WriteVarint.
func (r *BitReader) ReadVarint() (value uint64) {
	for shift, hasMore := 0, true; hasMore && shift < 64; shift += 7 {
		value |= r.readBits(7) << shift
		hasMore = r.ReadFlag()
	}
	return value
}

// ReadGolomb inverts WriteGolomb for a divisor below 2^32.
func (r *BitReader) ReadGolomb(divisor uint64) uint64 {
	var quotient uint64
	for !r.ReadFlag() && r.IsValid() {
		quotient++
	}
	width, shortCount := splitTruncated(divisor)
	remainder := r.readBits(uint(width))
	if remainder >= shortCount {
		remainder = 2*remainder - shortCount + r.readBits(1)
	}
	return quotient*divisor + remainder
}

// IsValid reports whether every value was valid and within the data.
func (r *BitReader) IsValid() bool { return !r.hasFailed && r.CountReadBytes() <= len(r.data) }

// CountReadBytes returns the number of bytes of which a bit was read.
func (r *BitReader) CountReadBytes() int { return int((r.position + 7) / 8) }

// ReadValue returns the next value, which is below 2^(GolombBits+1).
func (r *BitReader) ReadValue(code Code) uint64 {
	order := uint8(code &^ fixedWidth)
	if code >= fixedWidth && order <= GolombBits {
		return r.readBits(uint(order))
	}
	length := uint(bits.TrailingZeros64(r.peekBits()))
	if r.hasFailed = r.hasFailed || length+uint(order) > GolombBits; r.hasFailed {
		return 0
	}
	r.position += length + 1
	quotient := 1<<length | r.readBits(length)
	return (quotient-1)<<order | r.readBits(uint(order))
}

// IsFinished reports whether every value was valid and only zero padding remains.
func (r *BitReader) IsFinished() bool {
	return !r.hasFailed && r.CountReadBytes() == len(r.data) && r.peekBits() == 0
}
