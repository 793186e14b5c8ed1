package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
)

// partialVersion changes whenever a type that hosts hand to the merge changes its meaning.
const partialVersion = "mixledger-bench-partial-1"

// WritePartial stores a part of one host's record as gzip, whose trailer is the checksum, of two
// gob values: the format version and value.
func WritePartial(path string, value any) error {
	return WriteFile(path, func(w io.Writer) error {
		compressor, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
		if err != nil {
			return err
		}
		encoder := gob.NewEncoder(compressor)
		return errors.Join(encoder.Encode(partialVersion), encoder.Encode(value), compressor.Close())
	})
}

// ReadPartial decodes a file from WritePartial into value.
func ReadPartial(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := decodePartial(file, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func decodePartial(source io.Reader, value any) error {
	decompressor, err := gzip.NewReader(source)
	if err != nil {
		return err
	}
	decoder := gob.NewDecoder(decompressor)
	var version string
	if err := decoder.Decode(&version); err != nil {
		return err
	}
	if version != partialVersion {
		return fmt.Errorf("format is %q, expected %q", version, partialVersion)
	}
	if err := decoder.Decode(value); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, decompressor) // gzip verifies its checksum at the end of the stream
	return err
}
