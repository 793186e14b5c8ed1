// Package wire reads and writes the primitives of every binary format: big-endian integers, minimal
// varints and length-prefixed byte strings. Encoders use encoding/binary's Append functions.
package wire

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error that a Reader returns.
var ErrMalformed = errors.New("malformed encoding")

// Reader decodes a byte slice without copying it. After the first error every method returns a zero
// value, so a decoder reads all of its fields and then checks Finish once.
type Reader struct {
	data   []byte
	err    error
	stream *stream // nil once all input is in data
}

// NewReader returns a Reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail records a decoding error unless one is already recorded.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		r.data, r.stream = nil, nil
	}
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int {
	if r.stream != nil {
		return len(r.data) + r.stream.remainingSize
	}
	return len(r.data)
}

// Finish returns the first error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Fail("%d trailing bytes", r.Len())
	}
	return r.err
}

// Bytes returns the next size bytes, which alias the input, or nil after an error.
func (r *Reader) Bytes(size int) []byte {
	if size < 0 || size > len(r.data) && !r.loadBytes(size) {
		r.Fail("field of %d bytes exceeds the remaining %d", size, r.Len())
		return nil
	}
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

// Rest returns all unread bytes.
func (r *Reader) Rest() []byte { return r.Bytes(r.Len()) }

// Fill copies the next len(destination) bytes into destination.
func (r *Reader) Fill(destination []byte) { copy(destination, r.Bytes(len(destination))) }

// Uint8 reads one byte.
func (r *Reader) Uint8() uint8 {
	var field [1]byte
	r.Fill(field[:])
	return field[0]
}

// Uint16 reads a big-endian 16-bit integer.
func (r *Reader) Uint16() uint16 {
	var field [2]byte
	r.Fill(field[:])
	return binary.BigEndian.Uint16(field[:])
}

// Uint32 reads a big-endian 32-bit integer.
func (r *Reader) Uint32() uint32 {
	var field [4]byte
	r.Fill(field[:])
	return binary.BigEndian.Uint32(field[:])
}

// Uint64 reads a big-endian 64-bit integer.
func (r *Reader) Uint64() uint64 {
	var field [8]byte
	r.Fill(field[:])
	return binary.BigEndian.Uint64(field[:])
}

// Bool reads a byte that must be 0 or 1.
func (r *Reader) Bool() bool {
	value := r.Uint8()
	if value > 1 {
		r.Fail("boolean has value %d", value)
	}
	return value == 1
}

// Uvarint reads an unsigned varint. Only the shortest encoding is accepted, so that a value has one hash.
func (r *Reader) Uvarint() uint64 {
	if r.stream != nil && len(r.data) < binary.MaxVarintLen64 {
		r.loadBytes(1)
	}
	value, size := binary.Uvarint(r.data)
	if size <= 0 || size > 1 && r.data[size-1] == 0 {
		r.Fail("varint is truncated, too large or not minimal")
		return 0
	}
	r.data = r.data[size:]
	return value
}

// Bounded reads a varint of at most limit.
func (r *Reader) Bounded(limit uint64) uint64 {
	value := r.Uvarint()
	if value > limit {
		r.Fail("value %d exceeds the limit %d", value, limit)
		return 0
	}
	return value
}

// Count reads a varint element count of at most limit. Each element must take at least one byte, so
// the count never exceeds the unread input and is safe to allocate.
func (r *Reader) Count(limit int) int {
	count := r.Uvarint()
	if count > uint64(min(limit, r.Len())) {
		r.Fail("count %d exceeds the limit %d or the remaining %d bytes", count, limit, r.Len())
		return 0
	}
	return int(count)
}

// Sized reads a byte string of at most limit bytes that AppendSized wrote. It aliases the input.
func (r *Reader) Sized(limit int) []byte { return r.Bytes(r.Count(limit)) }

// ReadList reads a list of at most limit elements that AppendList wrote.
func ReadList[T any](r *Reader, limit int, read func(*Reader) T) []T {
	var list []T
	for count := r.Count(limit); count > 0 && r.err == nil; count-- {
		list = append(list, read(r))
	}
	return list
}

// Decode reads one value that must span all of data.
func Decode[T any](data []byte, read func(*Reader) T) (T, error) {
	reader := NewReader(data)
	value := read(reader)
	return value, reader.Finish()
}

// AppendSized appends a varint length and field.
func AppendSized(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// AppendBool appends 1 or 0.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendList appends a varint count and each element.
func AppendList[T interface{ Append([]byte) []byte }](buffer []byte, list []T) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(list)))
	for _, element := range list {
		buffer = element.Append(buffer)
	}
	return buffer
}

// DecodeHex decodes text into destination, whose length it must match exactly.
func DecodeHex(destination, text []byte) error {
	if len(text) != hex.EncodedLen(len(destination)) {
		return fmt.Errorf("expected %d hexadecimal digits, got %d", hex.EncodedLen(len(destination)), len(text))
	}
	_, err := hex.Decode(destination, text)
	return err
}
