package protocol

import (
	"encoding/binary"
	"math"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// ChunkSize is the size of every chunk of an object but the last.
	ChunkSize = 64 << 10
	// MaxObjectSize bounds the content of any object but a snapshot, since it is held in memory.
	MaxObjectSize = math.MaxInt32 - ChunkSize
	// MaxSnapshotSize exceeds the snapshot of a ledger in which every possible account has filled its order records.
	MaxSnapshotSize = min(1<<40, math.MaxInt-ChunkSize)
)

// ObjectKind is the type of a downloadable object.
type ObjectKind uint8

// The object kinds. An object is a block proof, which may differ between
// holders, and content, which is equal on all of them.
const (
	ObjectBlock      ObjectKind = iota // the committed block at height Number
	ObjectCandidate                    // the block with Hash at height Number; its proof has no certificate
	ObjectSnapshot                     // the state after height Number
	ObjectTransition                   // the change that leaves roster epoch Number
)

// ObjectID names an object.
type ObjectID struct {
	Kind   ObjectKind
	Number uint64
	Hash   chain.Hash // ObjectCandidate only
}

func (o ObjectID) appendID(buffer []byte) []byte {
	buffer = binary.AppendUvarint(appendInteger(buffer, int(o.Kind)), o.Number)
	if o.Kind == ObjectCandidate {
		buffer = append(buffer, o.Hash[:]...)
	}
	return buffer
}

func readObjectID(reader *wire.Reader) ObjectID {
	id := ObjectID{Kind: ObjectKind(readInteger(reader, int(ObjectTransition))), Number: reader.Bounded(maxHeight)}
	if id.Kind == ObjectCandidate {
		id.Hash = chain.ReadHash(reader)
	}
	return id
}

// ChunkRequest asks for one chunk of an object's content.
type ChunkRequest struct {
	Object ObjectID
	Index  int
}

// GetKind implements Message.
func (*ChunkRequest) GetKind() Kind { return KindChunkRequest }

func (c *ChunkRequest) appendTo(buffer []byte) []byte {
	return appendInteger(c.Object.appendID(buffer), c.Index)
}

func (c *ChunkRequest) readFrom(reader *wire.Reader) {
	*c = ChunkRequest{readObjectID(reader), readInteger(reader, MaxSnapshotSize/ChunkSize)}
}

// Chunk answers a ChunkRequest. A Size of 0 means that the sender cannot serve the object. Data is then empty, or the
// encoded proof of a block whose content has left the block log.
type Chunk struct {
	ChunkRequest
	Size  int              // of the whole content
	Proof chain.BlockProof // in chunk 0 only
	Data  []byte
}

// GetKind implements Message.
func (*Chunk) GetKind() Kind { return KindChunk }

func (c *Chunk) appendTo(buffer []byte) []byte {
	buffer = appendInteger(c.ChunkRequest.appendTo(buffer), c.Size)
	if c.Index == 0 && c.Size > 0 {
		buffer = c.Proof.Append(buffer)
	}
	return append(buffer, c.Data...)
}

func (c *Chunk) readFrom(reader *wire.Reader) {
	c.ChunkRequest.readFrom(reader)
	c.Size = readInteger(reader, MaxSnapshotSize)
	if c.Index == 0 && c.Size > 0 {
		c.Proof = chain.ReadBlockProof(reader)
	}
	c.Data = reader.Rest()
}
