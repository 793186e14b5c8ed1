package wire

import (
	"fmt"
	"io"
)

// streamBufferSize is the least number of bytes that a Reader requests from its source at once.
const streamBufferSize = 64 << 10

// stream is the part of a Reader's input that is not in memory yet.
type stream struct {
	source        io.Reader
	remainingSize int
}

// NewStreamReader returns a Reader of the next size bytes of source, for input that is too large for memory. No buffer
// is reused, so the slices that it returns stay valid. Err and Finish return an error of source. A copy of the
// Reader cannot look ahead, since it shares source.
func NewStreamReader(source io.Reader, size int) *Reader {
	return &Reader{stream: &stream{source, size}}
}

// loadBytes reports whether it has extended r.data to at least size bytes.
func (r *Reader) loadBytes(size int) bool {
	if r.stream == nil || size > r.Len() {
		return false
	}
	buffer := make([]byte, min(max(size, streamBufferSize), r.Len()))
	if !r.readSource(buffer[copy(buffer, r.data):]) {
		return false
	}
	r.data = buffer
	return true
}

// readSource reports whether it has filled destination, which must not exceed the remaining size.
func (r *Reader) readSource(destination []byte) bool {
	count, err := io.ReadFull(r.stream.source, destination)
	if err != nil {
		*r = Reader{err: fmt.Errorf("read input: %w", err)}
		return false
	}
	if r.stream.remainingSize -= count; r.stream.remainingSize == 0 {
		r.stream = nil
	}
	return true
}

// Read implements io.Reader.
func (r *Reader) Read(destination []byte) (int, error) {
	if r.err == nil && r.Len() == 0 {
		return 0, io.EOF
	}
	if len(r.data) == 0 && r.stream != nil {
		// A Reader of this Reader has a buffer of its own.
		destination = destination[:min(len(destination), r.Len())]
		if !r.readSource(destination) {
			return 0, r.err
		}
		return len(destination), nil
	}
	return copy(destination, r.Bytes(min(len(destination), len(r.data)))), r.err
}
