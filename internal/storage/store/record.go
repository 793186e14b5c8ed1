package store

import (
	"encoding/binary"
	"fmt"
)

// Record is one certified block as the block log stores it.
type Record struct {
	Height    uint64
	Proof     []byte
	Extension []byte
	Actions   []byte
	Body      []byte
	Results   []byte
}

const (
	recordFieldCount = 5
	// maxRecordSize keeps every field length and frame size within 32 bits.
	maxRecordSize = 1 << 30
)

func (r *Record) listFields() [recordFieldCount]*[]byte {
	return [...]*[]byte{&r.Proof, &r.Extension, &r.Actions, &r.Body, &r.Results}
}

func (r *Record) getSize() int {
	size := 0
	for _, field := range r.listFields() {
		size += len(*field)
	}
	return size
}

// encodeParts returns byte slices whose concatenation is the record's frame.
// Body and Results are not copied.
func (r *Record) encodeParts() [][]byte {
	var prefix []byte
	for _, field := range r.listFields() {
		prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(*field)))
	}
	prefix = append(append(append(prefix, r.Proof...), r.Extension...), r.Actions...)
	header := encodeFrameHeader(kindBlock, r.Height, prefix, r.Body, r.Results)
	return [][]byte{append(header, prefix...), r.Body, r.Results}
}

// decodeRecord returns a record whose fields alias source.payload.
func decodeRecord(source frame) (Record, error) {
	const lengthsSize = 4 * recordFieldCount
	if len(source.payload) < lengthsSize {
		return Record{}, fmt.Errorf("record has no field lengths: %w", ErrCorrupt)
	}
	record := Record{Height: source.key}
	remaining := source.payload[lengthsSize:]
	for index, field := range record.listFields() {
		length := uint64(binary.BigEndian.Uint32(source.payload[4*index:]))
		if length > uint64(len(remaining)) {
			return Record{}, fmt.Errorf("record field %d exceeds the frame: %w", index, ErrCorrupt)
		}
		*field, remaining = remaining[:length:length], remaining[length:]
	}
	return record, nil
}
