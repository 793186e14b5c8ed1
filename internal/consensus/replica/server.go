package replica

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

type serverState struct {
	objects  []*servedObject // least recently used first
	requests []queuedRequest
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

// chargeServing limits each peer to the rate of the uplink.
func (r *Replica) chargeServing(to chain.ValidatorID, size int) {
	r.peers.get(to).serveBudget.addCost(r.now, int64(size), max(r.config.UplinkBitsPerSecond/8, protocol.ChunkSize))
}

func (r *Replica) handleChunkRequest(from chain.ValidatorID, request *protocol.ChunkRequest) {
	switch sender := r.peers.get(from); {
	case !r.getRoster().Has(from):
		r.countDrop("unknown sender")
	case sender.queuedRequestCount >= maxPendingRequests:
		r.countDrop("request rate exceeded")
	default:
		sender.queuedRequestCount++
		r.server.requests = append(r.server.requests, queuedRequest{from, request})
	}
}

// pollServer answers the requests that their senders' rate limits admit.
func (r *Replica) pollServer() {
	r.server.objects = slices.DeleteFunc(r.server.objects, func(object *servedObject) bool {
		return r.now.Sub(object.lastUsed) > servedObjectLifetime
	})
	r.server.requests = slices.DeleteFunc(r.server.requests, func(queued queuedRequest) bool {
		sender := r.peers.get(queued.from)
		if !r.hasReached(sender.serveBudget.getNextAdmission()) {
			return false
		}
		sender.queuedRequestCount = max(0, sender.queuedRequestCount-1)
		r.serveChunk(queued.from, queued.request)
		return true
	})
}

func (r *Replica) serveChunk(to chain.ValidatorID, request *protocol.ChunkRequest) {
	chunk, offset := &protocol.Chunk{ChunkRequest: *request}, request.Index*protocol.ChunkSize
	if request.Object.Kind == protocol.ObjectSnapshot {
		r.readSnapshotChunk(chunk, offset)
	} else if object := r.getServedObject(to, request.Object); object != nil && offset < len(object.content) {
		chunk.Size, chunk.Proof = len(object.content), object.proof
		chunk.Data = object.content[offset:min(offset+protocol.ChunkSize, len(object.content))]
	}
	r.chargeServing(to, max(minRequestCost, len(chunk.Data)))
	priority := PrioritySync
	if chunk.Size == 0 || request.Object.Kind == protocol.ObjectCandidate {
		priority = PriorityBulk
	}
	r.sendMessage(to, priority, chunk)
}

func (r *Replica) readSnapshotChunk(chunk *protocol.Chunk, offset int) {
	for _, snapshot := range r.snapshots {
		if snapshot.offer.Height != chunk.Object.Number || offset >= snapshot.offer.Size {
			continue
		}
		data, _, err := store.ReadSnapshotRange(r.config.FS, snapshot.offer.Height, int64(snapshot.contentOffset+offset), protocol.ChunkSize)
		if err == nil {
			chunk.Size, chunk.Proof, chunk.Data = snapshot.offer.Size, snapshot.proof, data
		}
	}
}

func (r *Replica) getServedObject(to chain.ValidatorID, id protocol.ObjectID) (object *servedObject) {
	objects := r.server.objects
	if index := slices.IndexFunc(objects, func(cached *servedObject) bool { return cached.id == id }); index >= 0 {
		object = objects[index]
		objects = slices.Delete(objects, index, index+1)
	} else if object = r.loadObject(id); object != nil {
		r.chargeServing(to, len(object.content)/diskReadDiscount)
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
	object.lastUsed = r.now
	objects = append(objects, object)
	r.server.objects = objects
	return object
}

// loadObject returns nil if this validator does not hold the object intact.
func (r *Replica) loadObject(id protocol.ObjectID) *servedObject {
	if id.Kind == protocol.ObjectTransition {
		data, _ := r.rosters.log.Get(id.Number)
		transition, err := wire.Decode(data, chain.ReadTransition)
		if err != nil {
			return nil
		}
		return &servedObject{id: id, proof: transition.Proof, content: transition.Change.Append(nil)}
	}
	var record store.Record
	if b := r.current.blocks[id.Hash]; b != nil {
		record = b.BuildRecord(chain.Certificate{})
	} else if id.Number < r.current.height {
		record, _ = r.ReadRecord(id.Number)
	}
	proof, err := wire.Decode(record.Proof, chain.ReadBlockProof)
	if err != nil || id.Kind == protocol.ObjectCandidate && proof.Header.Hash() != id.Hash {
		return nil
	}
	return &servedObject{id: id, proof: proof, content: encodeBlockContent(&record)}
}
