package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"
)

func TestReaderRejectsMalformedInput(t *testing.T) {
	for name, test := range map[string]struct {
		data []byte
		read func(*Reader)
	}{
		"truncated integer":  {[]byte{1, 2, 3}, func(r *Reader) { r.Uint32() }},
		"trailing byte":      {[]byte{1, 2}, func(r *Reader) { r.Uint8() }},
		"non-minimal varint": {[]byte{0x81, 0}, func(r *Reader) { r.Uvarint() }},
		"boolean 2":          {[]byte{2}, func(r *Reader) { r.Bool() }},
		"count above limit":  {[]byte{3, 1, 2, 3}, func(r *Reader) { r.Sized(2) }},
		"count above input":  {binary.AppendUvarint(nil, 1<<30), func(r *Reader) { ReadList(r, 1<<30, (*Reader).Uint8) }},
	} {
		reader := NewReader(test.data)
		if test.read(reader); !errors.Is(reader.Finish(), ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, reader.Err())
		}
	}
}

func FuzzSizedIsCanonical(f *testing.F) {
	f.Add(AppendSized(nil, []byte("field")))
	f.Fuzz(func(t *testing.T, data []byte) {
		field, err := Decode(data, func(r *Reader) []byte { return r.Sized(1000) })
		if err == nil && !bytes.Equal(AppendSized(nil, field), data) {
			t.Fatalf("%x has a second encoding", field)
		}
	})
}
