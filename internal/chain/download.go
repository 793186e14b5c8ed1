package chain

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

const (
	maxObjectSize     = 64 << 10
	maxBufferedChunks = 16
)

// ObjectKind is the type of a directory object that a light client downloads.
type ObjectKind uint8

// The object kinds.
const (
	ObjectNone       ObjectKind = iota
	ObjectTransition            // the Transition that leaves roster Epoch
	ObjectMixKeys               // the MixKeyTable of Epoch
)

// ObjectID names a directory object.
type ObjectID struct {
	Kind  ObjectKind
	Epoch uint32
}

// DirectoryRequestSize is the size of an encoded DirectoryRequest.
const DirectoryRequestSize = 8

// DirectoryRequest asks an entry for an object from Offset on. It depends only on public state.
type DirectoryRequest struct {
	Object ObjectID
	Offset uint16
	Urgent bool // the client cannot route or verify headers without the object
}

// Append appends the binary form.
func (r DirectoryRequest) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(r.Object.Kind)), r.Object.Epoch)
	return wire.AppendBool(binary.BigEndian.AppendUint16(buffer, r.Offset), r.Urgent)
}

// ReadDirectoryRequest reads a DirectoryRequest.
func ReadDirectoryRequest(reader *wire.Reader) DirectoryRequest {
	return DirectoryRequest{ObjectID{ObjectKind(reader.Uint8()), reader.Uint32()}, reader.Uint16(), reader.Bool()}
}

// DirectoryChunk is a range of an object. The zero value holds nothing.
type DirectoryChunk struct {
	Object ObjectID
	Offset uint16
	Total  uint16 // size of the object
	Data   []byte
}

// SliceObject returns at most size bytes of object, the encoding of id, from offset on.
func SliceObject(id ObjectID, object []byte, offset, size int) DirectoryChunk {
	if offset >= len(object) || len(object) >= maxObjectSize {
		return DirectoryChunk{}
	}
	return DirectoryChunk{id, uint16(offset), uint16(len(object)), object[offset:min(offset+size, len(object))]}
}

// AppendPadded appends the binary form, whose size depends only on capacity. Data must fit in capacity.
func (c DirectoryChunk) AppendPadded(buffer []byte, capacity int) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(c.Object.Kind)), c.Object.Epoch)
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, c.Offset), c.Total)
	return append(append(buffer, c.Data...), make([]byte, capacity-len(c.Data))...)
}

// ReadDirectoryChunk reads a chunk that spans the rest of the input. Data aliases the input.
func ReadDirectoryChunk(reader *wire.Reader) DirectoryChunk {
	chunk := DirectoryChunk{ObjectID{ObjectKind(reader.Uint8()), reader.Uint32()}, reader.Uint16(), reader.Uint16(), reader.Rest()}
	chunk.Data = chunk.Data[:max(0, min(len(chunk.Data), int(chunk.Total)-int(chunk.Offset)))]
	return chunk
}

// download reassembles one object from chunks that may be reordered, repeated or overlapping.
type download struct {
	object   ObjectID
	prefix   []byte
	buffered []DirectoryChunk
}

// addChunk returns the object once it is complete.
func (d *download) addChunk(chunk DirectoryChunk) (object []byte, complete bool) {
	if len(d.buffered) == maxBufferedChunks {
		d.buffered = d.buffered[:maxBufferedChunks-1]
	}
	chunk.Data = slices.Clone(chunk.Data)
	d.buffered = append(d.buffered, chunk)
	slices.SortFunc(d.buffered, func(a, b DirectoryChunk) int { return int(a.Offset) - int(b.Offset) })
	for len(d.buffered) > 0 && int(d.buffered[0].Offset) <= len(d.prefix) {
		next := d.buffered[0]
		d.prefix = append(d.prefix, next.Data[min(len(d.prefix)-int(next.Offset), len(next.Data)):]...)
		d.buffered = d.buffered[1:]
	}
	if len(d.prefix) < int(chunk.Total) {
		return nil, false
	}
	object = d.prefix
	*d = download{}
	return object, true
}
