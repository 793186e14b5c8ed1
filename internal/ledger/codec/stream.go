package codec

import (
	"bufio"
	"errors"
	"hash"
	"hash/crc32"
	"io"

	"github.com/bilvana/mixledger/internal/base/wire"
)

const writeBufferSize = 256 << 10

var errChecksumMismatch = errors.New("checksum mismatch")

// FileWriter writes a file that is too large for AppendChecksum.
type FileWriter struct {
	*bufio.Writer
	checksum hash.Hash32
}

// NewFileWriter returns a writer of a file's magic and content to output.
func NewFileWriter(output io.Writer) FileWriter {
	checksum := crc32.New(checksumTable)
	return FileWriter{bufio.NewWriterSize(io.MultiWriter(output, checksum), writeBufferSize), checksum}
}

// WriteBytes writes data. Finish returns its error.
func (w FileWriter) WriteBytes(data []byte) { _, _ = w.Write(data) }

// Finish writes the checksum, and returns the first error of any write.
func (w FileWriter) Finish() error {
	if err := w.Flush(); err != nil {
		return err
	}
	w.WriteBytes(w.checksum.Sum(nil))
	return w.Flush()
}

// ReadFile passes the magic and content of the file that is the rest of input to read, which must consume them. It then
// verifies the checksum.
func ReadFile(input *wire.Reader, read func(*wire.Reader)) error {
	checksum := crc32.New(checksumTable)
	reader := wire.NewStreamReader(io.TeeReader(input, checksum), max(input.Len()-crc32.Size, 0))
	read(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	if input.Uint32() != checksum.Sum32() && input.Err() == nil {
		return errChecksumMismatch
	}
	return input.Finish()
}
