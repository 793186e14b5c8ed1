package store

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
)

// A small file holds one JSON value, and is replaced as a whole. It has two equal lines, each with the value, a space and
// the value's checksum in hexadecimal, so one damaged line loses nothing. Releases up to 0.5.0 wrote the value alone.

const smallFileSuffixSize = len(" 01234567\n")

func appendSmallFileLine(buffer, encoded []byte) []byte {
	return fmt.Appendf(buffer, "%s %08x\n", encoded, crc32.Checksum(encoded, castagnoliTable))
}

// EncodeSmallFile returns the content of a small file that holds value.
func EncodeSmallFile(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	return bytes.Repeat(appendSmallFileLine(nil, encoded), 2), err
}

// readSmallFile returns the encoded value in data, or nil, and whether nothing of data is damaged.
func readSmallFile(data []byte) (encoded []byte, isIntact bool) {
	first, second := data[:len(data)/2], data[len(data)/2:]
	for _, line := range [...][]byte{first, second} {
		if encoded = line[:max(0, len(line)-smallFileSuffixSize)]; bytes.Equal(appendSmallFileLine(nil, encoded), line) {
			return encoded, bytes.Equal(first, second)
		}
	}
	if json.Valid(data) {
		return data, true
	}
	return nil, false
}

// DecodeSmallFile sets value from the content of a small file. The error matches ErrCorrupt if no line is intact.
func DecodeSmallFile(data []byte, value any) error {
	encoded, _ := readSmallFile(data)
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// VerifySmallFile returns an error that matches ErrCorrupt if any part of data, the content of a small file, is damaged.
func VerifySmallFile(data []byte) error {
	if _, isIntact := readSmallFile(data); !isIntact {
		return fmt.Errorf("a line does not match its checksum: %w", ErrCorrupt)
	}
	return nil
}
