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
	// minRequestCost limits requests for objects that are small or absent.
	minRequestCost = 2 << 10
)

// Server answers chunk requests, and limits each peer to the rate of the uplink.
type Server struct {
	config         Config
	bytesPerSecond int64
	findRecord     func(protocol.ObjectID) (store.Record, bool)

	requesters map[chain.ValidatorID]*requester
	objects    []*servedObject // least recently used first
	requests   []queuedRequest
}

type requester struct {
	// drainedAt is when the uplink would have sent everything that the peer has been charged for.
	drainedAt   time.Time
	queuedCount int
}

type queuedRequest struct {
	from    chain.ValidatorID
	request *protocol.ChunkRequest
}

type servedObject struct {
	id       protocol.ObjectID
	proof    chain.BlockProof
	content  []byte
	lastUsed time.Time
}

// NewServer returns a server that takes blocks and candidates from findRecord.
func NewServer(config Config, uplinkBitsPerSecond int64, findRecord func(protocol.ObjectID) (store.Record, bool)) *Server {
	return &Server{
		config: config, bytesPerSecond: max(uplinkBitsPerSecond/8, protocol.ChunkSize), findRecord: findRecord,
		requesters: make(map[chain.ValidatorID]*requester),
	}
}

func (s *Server) getRequester(id chain.ValidatorID) *requester {
	if s.requesters[id] == nil {
		s.requesters[id] = new(requester)
	}
	return s.requesters[id]
}

// GetNextAdmission returns when validator to may be served again. A burst of one second is allowed.
func (s *Server) GetNextAdmission(to chain.ValidatorID) time.Time {
	return s.getRequester(to).drainedAt.Add(-time.Second)
}

// Charge counts size bytes against the rate limit of validator to.
func (s *Server) Charge(to chain.ValidatorID, size int) {
	r := s.getRequester(to)
	if now := s.config.GetTime(); now.After(r.drainedAt) {
		r.drainedAt = now
	}
	r.drainedAt = r.drainedAt.Add(time.Duration(int64(size) * int64(time.Second) / s.bytesPerSecond))
}

// HandleRequest queues the request of a member. Call Poll afterwards.
func (s *Server) HandleRequest(from chain.ValidatorID, request *protocol.ChunkRequest) {
	sender := s.getRequester(from)
	if sender.queuedCount >= maxPendingRequests {
		s.config.CountDrop("request rate exceeded")
		return
	}
	sender.queuedCount++
	s.requests = append(s.requests, queuedRequest{from, request})
}

// Poll answers the requests that their senders' rate limits admit.
func (s *Server) Poll() {
	now := s.config.GetTime()
	s.objects = slices.DeleteFunc(s.objects, func(object *servedObject) bool { return now.Sub(object.lastUsed) > servedObjectLifetime })
	s.requests = slices.DeleteFunc(s.requests, func(queued queuedRequest) bool {
		if !s.config.HasReached(s.GetNextAdmission(queued.from)) {
			return false
		}
		s.getRequester(queued.from).queuedCount--
		s.serveChunk(queued.from, queued.request)
		return true
	})
}

func (s *Server) serveChunk(to chain.ValidatorID, request *protocol.ChunkRequest) {
	chunk, offset := &protocol.Chunk{ChunkRequest: *request}, request.Index*protocol.ChunkSize
	if request.Object.Kind == protocol.ObjectSnapshot {
		s.config.Snapshots.fillChunk(chunk, offset)
	} else if object := s.getServedObject(to, request.Object); object != nil {
		// A request past the end gets the size too, which contradicts the source that claimed a larger one.
		chunk.Size, chunk.Proof = len(object.content), object.proof
		chunk.Data = object.content[min(offset, len(object.content)):min(offset+protocol.ChunkSize, len(object.content))]
	}
	s.Charge(to, max(minRequestCost, len(chunk.Data)))
	s.config.Send(to, chunk)
}

func (s *Server) getServedObject(to chain.ValidatorID, id protocol.ObjectID) (object *servedObject) {
	objects := s.objects
	if index := slices.IndexFunc(objects, func(cached *servedObject) bool { return cached.id == id }); index >= 0 {
		object = objects[index]
		objects = slices.Delete(objects, index, index+1)
	} else if object = s.loadObject(id); object != nil {
		s.Charge(to, len(object.content)/diskReadDiscount)
	} else {
		return nil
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
	return object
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
