package chain

import (
	"bytes"
	"encoding/hex"
	"iter"
	"math/bits"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// MaxValidators bounds validator IDs.
const MaxValidators = 1024

// ValidatorID is a validator's index in Roster.Members. It does not change while the validator is a member.
type ValidatorID uint16

// Bitmap is a set of validators. It is a comparable value, and the zero value is empty.
type Bitmap [MaxValidators / 8]byte

// Has reports whether id is in the set.
func (b *Bitmap) Has(id ValidatorID) bool { return id < MaxValidators && b[id/8]&(1<<(id%8)) != 0 }

// Set adds id, which must be less than MaxValidators.
func (b *Bitmap) Set(id ValidatorID) { b[id/8] |= 1 << (id % 8) }

// Clear removes id if it is in the set.
func (b *Bitmap) Clear(id ValidatorID) {
	if b.Has(id) {
		b[id/8] &^= 1 << (id % 8)
	}
}

// Count returns the size of the set.
func (b Bitmap) Count() (count int) {
	for _, group := range b {
		count += bits.OnesCount8(group)
	}
	return count
}

// All yields the IDs in ascending order.
func (b Bitmap) All() iter.Seq[ValidatorID] {
	return func(yield func(ValidatorID) bool) {
		for index, group := range b {
			for ; group != 0; group &= group - 1 {
				if !yield(ValidatorID(index*8 + bits.TrailingZeros8(group))) {
					return
				}
			}
		}
	}
}

// Union returns the IDs in b or other.
func (b Bitmap) Union(other Bitmap) Bitmap {
	for index := range b {
		b[index] |= other[index]
	}
	return b
}

// Subtract returns the IDs in b and not in other.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	for index := range b {
		b[index] &^= other[index]
	}
	return b
}

// Intersect returns the IDs in both b and other.
func (b Bitmap) Intersect(other Bitmap) Bitmap { return b.Subtract(b.Subtract(other)) }

// Append appends the bitmap without its trailing zero bytes.
func (b Bitmap) Append(buffer []byte) []byte {
	return wire.AppendSized(buffer, bytes.TrimRight(b[:], "\x00"))
}

// ReadBitmap reads a Bitmap.
func ReadBitmap(reader *wire.Reader) Bitmap { return parseBitmap(reader, reader.Sized(len(Bitmap{}))) }

func parseBitmap(reader *wire.Reader, field []byte) (bitmap Bitmap) {
	if bytes.HasSuffix(field, []byte{0}) {
		reader.Fail("bitmap has a trailing zero byte")
	}
	copy(bitmap[:], field)
	return bitmap
}

// MarshalText encodes the binary form in hexadecimal.
func (b Bitmap) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b.Append(nil)), nil }

// UnmarshalText decodes the form that MarshalText writes.
func (b *Bitmap) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err == nil {
		*b, err = wire.Decode(data, ReadBitmap)
	}
	return err
}
