package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
)

func TestStreamReaderDecodesAcrossItsBuffers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var data []byte
	var fields [][]byte
	for index := range 100_000 {
		fields = append(fields, bytes.Repeat([]byte{byte(index)}, random.IntN(3)+index%30_000/29_999*2*streamBufferSize))
		data = AppendSized(binary.AppendUvarint(data, uint64(index)<<40), fields[index])
	}
	outer := NewStreamReader(bytes.NewReader(data), len(data))
	reader := NewStreamReader(outer, outer.Len())
	var actual [][]byte
	for index := range fields {
		if value := reader.Uvarint(); value != uint64(index)<<40 {
			t.Fatalf("varint %d is %d, with error %v", index, value, reader.Err())
		}
		actual = append(actual, reader.Sized(len(data)))
	}
	if err := errors.Join(reader.Finish(), outer.Finish()); err != nil || !slices.EqualFunc(actual, fields, bytes.Equal) {
		t.Errorf("the fields differ, or the error is %v", err)
	}
}

func TestStreamReaderReturnsTheErrorOfItsSource(t *testing.T) {
	reader := NewStreamReader(iotest.ErrReader(io.ErrClosedPipe), 8)
	if value, err := reader.Uint64(), reader.Finish(); value != 0 || !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("read %d with error %v, expected 0 and %v", value, err, io.ErrClosedPipe)
	}
}
