package blocksync

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// servedObjectCount blocks stay encoded in memory, for servedObjectLifetime after their last request.
	servedObjectCount    = 8
	maxServedBytes       = 32 << 20
	servedObjectLifetime = 3 * time.Second
	// diskReadDiscount is how much cheaper a byte read from the disk is than a byte sent.
	diskReadDiscount = 16
)

// Server answers chunk requests, and divides the uplink among them and the requests of QueueRequest.
type Server struct {
	fairQueue
	// ReadArchivedProof returns the encoded proof of a block that findRecord lacks, or nil. It may be nil.
	ReadArchivedProof func(height uint64) []byte

	config     Config
	findRecord func(protocol.ObjectID) (store.Record, bool)
	objects    []*servedObject // least recently used first
}

type servedObject struct {
	id       protocol.ObjectID
	proof    chain.BlockProof
	content  []byte
	lastUsed time.Time
}

// NewServer returns a server that takes blocks and candidates from findRecord.
func NewServer(config Config, uplinkBitsPerSecond int64, findRecord func(protocol.ObjectID) (store.Record, bool)) *Server {
	return &Server{fairQueue: newFairQueue(config.Environment, uplinkBitsPerSecond), config: config, findRecord: findRecord}
}

// HandleRequest queues the request of a member. Call Poll afterwards.
func (s *Server) HandleRequest(from chain.ValidatorID, request *protocol.ChunkRequest) {
	s.queueBoundedRequest(from, *request, protocol.ChunkSize, func() int { return s.serveChunk(from, request) })
}

// Poll answers the requests that the rate of the uplink admits.
func (s *Server) Poll() {
	now := s.config.GetTime()
	s.objects = slices.DeleteFunc(s.objects, func(object *servedObject) bool {
		return now.Sub(object.lastUsed) > servedObjectLifetime
	})
	s.serveRequests()
}

func (s *Server) serveChunk(to chain.ValidatorID, request *protocol.ChunkRequest) (cost int) {
	chunk, offset := &protocol.Chunk{ChunkRequest: *request}, request.Index*protocol.ChunkSize
	if request.Object.Kind == protocol.ObjectSnapshot {
		s.config.Snapshots.fillChunk(s.config.GetTime(), chunk, offset)
	} else if object, readSize := s.getServedObject(request.Object); object != nil {
		cost = readSize / diskReadDiscount
		// A request past the end gets the size too, which contradicts the source that claimed a larger one.
		chunk.Size, chunk.Proof = len(object.content), object.proof
		chunk.Data = object.content[min(offset, len(object.content)):min(offset+protocol.ChunkSize, len(object.content))]
	} else if request.Object.Kind == protocol.ObjectBlock && request.Index == 0 && s.ReadArchivedProof != nil {
		chunk.Data = s.ReadArchivedProof(request.Object.Number)
		cost = len(chunk.Data) * store.HeightsPerSegment / diskReadDiscount // It reads the proofs of a whole segment.
	}
	s.config.Send(to, chunk)
	return cost + len(chunk.Data)
}

func (s *Server) getServedObject(id protocol.ObjectID) (object *servedObject, readSize int) {
	objects := s.objects
	if index := slices.IndexFunc(objects, func(cached *servedObject) bool { return cached.id == id }); index >= 0 {
		object = objects[index]
		objects = slices.Delete(objects, index, index+1)
	} else if object = s.loadObject(id); object != nil {
		readSize = len(object.content)
	} else {
		return nil, 0
	}
	size := len(object.content)
	for _, cached := range objects {
		size += len(cached.content)
	}
	for len(objects) >= servedObjectCount || len(objects) > 1 && size > maxServedBytes {
		size -= len(objects[0].content)
		objects = slices.Delete(objects, 0, 1)
	}
	object.lastUsed = s.config.GetTime()
	objects = append(objects, object)
	s.objects = objects
	return object, readSize
}

// loadObject returns nil if this validator does not hold the object intact.
func (s *Server) loadObject(id protocol.ObjectID) *servedObject {
	if id.Kind == protocol.ObjectTransition {
		transition, found := s.config.Rosters.loadTransition(id.Number)
		if !found {
			return nil
		}
		return &servedObject{id: id, proof: transition.Proof, content: transition.Change.Append(nil)}
	}
	record, found := s.findRecord(id)
	proof, err := wire.Decode(record.Proof, chain.ReadBlockProof)
	if !found || err != nil || id.Kind == protocol.ObjectCandidate && proof.Header.Hash() != id.Hash {
		return nil
	}
	return &servedObject{id: id, proof: proof, content: EncodeContent(&record)}
}
