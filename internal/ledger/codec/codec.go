// Package codec holds the encodings that the ledger's formats and its state share.
package codec

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/bilvana/mixledger/internal/base/wire"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// AppendChecksum appends the CRC-32C that OpenFile verifies.
func AppendChecksum(file []byte) []byte {
	return binary.BigEndian.AppendUint32(file, crc32.Checksum(file, checksumTable))
}

// OpenFile verifies the magic, whose last byte is the format version, and the
// trailing checksum. It returns a reader of the bytes between them.
func OpenFile(file []byte, magic string) (*wire.Reader, error) {
	versionIndex, end := len(magic)-1, len(file)-crc32.Size
	if end < len(magic) || string(file[:versionIndex]) != magic[:versionIndex] {
		return nil, fmt.Errorf("file does not start with %q", magic[:versionIndex])
	}
	if file[versionIndex] != magic[versionIndex] {
		return nil, fmt.Errorf("format version is %d, expected %d", file[versionIndex], magic[versionIndex])
	}
	if crc32.Checksum(file[:end], checksumTable) != binary.BigEndian.Uint32(file[end:]) {
		return nil, errChecksumMismatch
	}
	return wire.NewReader(file[len(magic):end]), nil
}

// ReadCount reads the length of a list whose items take at least minItemSize
// bytes each, so that the input size bounds the allocation.
func ReadCount(reader *wire.Reader, limit, minItemSize int) int {
	return int(reader.Bounded(uint64(min(limit, reader.Len()/minItemSize))))
}

// ReadAccountNumber reads a varint below 2^32.
func ReadAccountNumber(reader *wire.Reader) uint32 {
	return uint32(reader.Bounded(1<<32 - 1))
}

// AppendAccountNumbers appends a count and one varint per number.
func AppendAccountNumbers(buffer []byte, numbers []uint32) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(numbers)))
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	return buffer
}

// ReadAccountNumbers inverts AppendAccountNumbers for at most limit numbers.
func ReadAccountNumbers(reader *wire.Reader, limit int) []uint32 {
	var numbers []uint32
	// Not wire.ReadList, which would move every transaction's reader to the heap.
	for range reader.Count(limit) {
		numbers = append(numbers, ReadAccountNumber(reader))
	}
	return numbers
}
