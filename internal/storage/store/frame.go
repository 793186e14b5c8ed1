// Package store keeps a validator's durable data: the block log, state
// snapshots, the signing state and small keyed logs. All payloads are opaque.
//
// A write that returns nil is durable. A failed write or fsync is sticky: every
// later write through the same handle returns the same error, and the node must
// stop. Opening recovers from a torn tail without an operator, and damage to
// data that was durable is reported as [ErrCorrupt]. docs/protocol/storage.md
// specifies the formats.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var (
	// ErrNotFound means that the requested item is not stored.
	ErrNotFound = errors.New("not stored")
	// ErrCorrupt means that a stored item fails its checksum.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnsupportedVersion means that an intact frame has an unknown format version.
	ErrUnsupportedVersion = errors.New("unsupported storage format version")
)

// frameKind is the magic number that identifies the contents of a frame.
type frameKind [4]byte

var (
	kindSegment  = frameKind{'M', 'L', 'S', 'G'}
	kindBlock    = frameKind{'M', 'L', 'B', 'K'}
	kindSnapshot = frameKind{'M', 'L', 'S', 'N'}
	kindState    = frameKind{'M', 'L', 'S', 'T'}
	kindKeyed    = frameKind{'M', 'L', 'K', 'V'}
)

const (
	formatVersion = 1
	// A frame header is kind (4), version (4), key (8), payload length (8),
	// payload checksum (4) and the checksum of those 28 bytes (4).
	frameHeaderSize     = 32
	frameChecksumOffset = 28
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// frame is the unit of every stored file: a checksummed header and payload.
type frame struct {
	key     uint64
	payload []byte
}

func (f frame) getSize() int64 { return frameHeaderSize + int64(len(f.payload)) }

// encodeFrameHeader returns the header for the payload that is the concatenation of parts.
func encodeFrameHeader(kind frameKind, key uint64, parts ...[]byte) []byte {
	var digest payloadDigest
	for _, part := range parts {
		_, _ = digest.Write(part) // It cannot fail.
	}
	return digest.encodeHeader(kind, key)
}

// payloadDigest holds the length and the checksum of what is written to it.
type payloadDigest struct {
	length   uint64
	checksum uint32
}

func (d *payloadDigest) Write(data []byte) (int, error) {
	d.length, d.checksum = d.length+uint64(len(data)), crc32.Update(d.checksum, castagnoliTable, data)
	return len(data), nil
}

func (d *payloadDigest) encodeHeader(kind frameKind, key uint64) []byte {
	header := append(make([]byte, 0, frameHeaderSize), kind[:]...)
	header = binary.BigEndian.AppendUint32(header, formatVersion)
	header = binary.BigEndian.AppendUint64(header, key)
	header = binary.BigEndian.AppendUint64(header, d.length)
	header = binary.BigEndian.AppendUint32(header, d.checksum)
	return binary.BigEndian.AppendUint32(header, computeChecksum(header))
}

func encodeFrame(kind frameKind, key uint64, payload []byte) []byte {
	return append(encodeFrameHeader(kind, key, payload), payload...)
}

// readFrame reads the frame at offset. It allocates no more than limit - offset
// bytes, so limit must not exceed the size of source.
func readFrame(source io.ReaderAt, kind frameKind, offset, limit int64) (frame, error) {
	key, digest, err := readFrameHeader(source, kind, offset, limit)
	if err != nil {
		return frame{}, err
	}
	payload := make([]byte, digest.length)
	if err := readFull(source, payload, offset+frameHeaderSize); err != nil {
		return frame{}, err
	}
	if digest.checksum != computeChecksum(payload) {
		return frame{}, fmt.Errorf("frame payload at offset %d: %w", offset, ErrCorrupt)
	}
	return frame{key: key, payload: payload}, nil
}

// readFrameHeader reads the header of the frame at offset, which must end by limit.
func readFrameHeader(source io.ReaderAt, kind frameKind, offset, limit int64) (key uint64, digest payloadDigest, err error) {
	if offset < 0 || limit-offset < frameHeaderSize {
		return 0, digest, fmt.Errorf("frame header at offset %d is incomplete: %w", offset, ErrCorrupt)
	}
	header := make([]byte, frameHeaderSize)
	if err := readFull(source, header, offset); err != nil {
		return 0, digest, err
	}
	if frameKind(header) != kind || binary.BigEndian.Uint32(header[frameChecksumOffset:]) != computeChecksum(header[:frameChecksumOffset]) {
		return 0, digest, fmt.Errorf("frame header at offset %d: %w", offset, ErrCorrupt)
	}
	if version := binary.BigEndian.Uint32(header[4:]); version != formatVersion {
		return 0, digest, fmt.Errorf("%w %d, expected %d", ErrUnsupportedVersion, version, formatVersion)
	}
	length := binary.BigEndian.Uint64(header[16:])
	if length > uint64(limit-offset-frameHeaderSize) {
		return 0, digest, fmt.Errorf("frame payload at offset %d is incomplete: %w", offset, ErrCorrupt)
	}
	return binary.BigEndian.Uint64(header[8:]), payloadDigest{length, binary.BigEndian.Uint32(header[24:])}, nil
}

func readFull(source io.ReaderAt, buffer []byte, offset int64) error {
	count, err := source.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("file ends within %d bytes at offset %d: %w", len(buffer), offset, ErrCorrupt)
	default:
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err)
	}
}

// writeParts writes the concatenation of parts at offset and returns the offset after it.
func writeParts(file vfs.File, offset int64, parts ...[]byte) (int64, error) {
	for _, part := range parts {
		if len(part) == 0 {
			continue
		}
		if _, err := file.WriteAt(part, offset); err != nil {
			return 0, err
		}
		offset += int64(len(part))
	}
	return offset, nil
}
