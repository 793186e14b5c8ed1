package blocksync

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A download takes chunks from several peers, and only the whole object can be verified. So once its sources
// contradict each other, or take too long, each attempt uses a single peer. Its timeouts are short, and suit only a
// source that answers promptly. A persistent download (persistent.go) covers the others.

const (
	// maxSourceCount bounds the peers that must read a block from disk. maxSnapshotSourceCount is larger because a
	// snapshot is read by range.
	maxSourceCount         = 6
	maxSnapshotSourceCount = 16
	maxRequestsPerSource   = 6
	// chunkTimeout grows by retryDelay with each failed attempt, up to maxChunkTimeout.
	chunkTimeout, maxChunkTimeout = 2 * time.Second, 6 * time.Second
	// nextBlockTimeout bounds an attempt at the next block, since its sources can agree on a false size.
	nextBlockTimeout = 20 * time.Second
	// singleSourceTimeout bounds an attempt with one source. A snapshot adds its time at minSnapshotBytesPerSecond.
	singleSourceTimeout       = 10 * time.Second
	minSnapshotBytesPerSecond = 1 << 20

	silentSourceDelay = 10 * time.Second
	falseSourceDelay  = 5 * time.Minute
	retryDelay        = 500 * time.Millisecond
	maxRetryDelay     = 8 * time.Second
)

type download struct {
	id        protocol.ObjectID
	sizeLimit int
	// failureCount counts failed attempts, and retryAt delays the next one.
	failureCount int
	retryAt      time.Time
	// exhaustedCount counts the attempts that ended because no peer was left to ask.
	exhaustedCount int
	isSingleSource bool
	// persistentTimeout bounds the first attempt of a persistent download, and is 0 for any other.
	persistentTimeout   time.Duration
	expiredAttemptCount uint
	rejected            chain.Bitmap // peers not to ask until all have been tried
	// silent holds the peers that were rejected for a timeout. Each chunk readmits them, since faulty sources could
	// otherwise keep the download to themselves by sending huge objects slowly.
	silent chain.Bitmap
	// lacking holds the peers that have said that they do not hold the object, or an earlier block of the backfill.
	lacking chain.Bitmap

	attempt
}

type attempt struct {
	startedAt    time.Time
	sources      []chain.ValidatorID
	requests     []pendingRequest
	contributors chain.Bitmap

	// The fields below are set by chunk 0, which primary sent.
	primary chain.ValidatorID
	proof   chain.BlockProof
	size    int
	// chunks holds the content, or file if it is a snapshot or a candidate beyond maxDownloadedBytes.
	chunks [][]byte
	file   vfs.File
	// progressDeadline is when a snapshot's download gives way to that of a newer one, unless further chunks arrive.
	progressDeadline time.Time

	// The received chunks are those below firstMissing and those in receivedLater.
	receivedCount, firstMissing int
	receivedLater               map[int]bool
}

func (a *attempt) getChunkCount() int { return (a.size + protocol.ChunkSize - 1) / protocol.ChunkSize }

func (a *attempt) markReceived(index int) {
	a.receivedCount++
	for a.receivedLater[index] = true; a.receivedLater[a.firstMissing]; a.firstMissing++ {
		delete(a.receivedLater, a.firstMissing)
	}
}

type pendingRequest struct {
	index  int
	source chain.ValidatorID
	expiry time.Time
}

func (d *download) isComplete() bool { return d.size > 0 && d.receivedCount == d.getChunkCount() }

func (d *download) rejectSource(id chain.ValidatorID) {
	d.rejected.Set(id)
	d.sources = slices.DeleteFunc(d.sources, func(source chain.ValidatorID) bool { return source == id })
	d.requests = slices.DeleteFunc(d.requests, func(request pendingRequest) bool { return request.source == id })
	if d.isSingleSource {
		d.resetAttempt()
	}
}

func (d *download) resetAttempt() {
	d.failureCount++
	d.attempt = attempt{}
}

// requestChunks keeps up to limit requests of d in flight.
func (c *Client) requestChunks(d *download, limit int) {
	if d.isComplete() || !c.config.HasReached(d.retryAt) {
		return
	}
	if d.isPersistent() {
		c.advancePersistentAttempt(d)
	} else {
		c.expireRequests(d)
		c.expireAttempt(d)
	}
	for index := d.firstMissing; index < max(1, d.getChunkCount()) && len(d.requests) < limit; index++ {
		isRequested := slices.ContainsFunc(d.requests, func(request pendingRequest) bool { return request.index == index })
		if isRequested || d.receivedLater[index] {
			continue
		}
		source, found := c.selectSource(d)
		if !found {
			break
		}
		if d.startedAt.IsZero() {
			d.startedAt = c.config.GetTime()
		}
		expiry := c.config.GetTime().Add(d.getChunkTimeout())
		d.requests = append(d.requests, pendingRequest{index, source, expiry})
		c.config.WakeAt(expiry)
		c.config.Send(source, &protocol.ChunkRequest{Object: d.id, Index: index})
	}
	if len(d.requests) == 0 && limit > 0 {
		// Every holder has failed. The chunks so far are dropped too if the first source may have lied about the size.
		if c.isResumable(d) {
			d.failureCount, d.silent = d.failureCount+1, chain.Bitmap{}
		} else {
			d.resetAttempt()
		}
		d.exhaustedCount++
		d.rejected, d.retryAt = chain.Bitmap{}, c.config.GetTime().Add(min(time.Duration(d.failureCount)*retryDelay, maxRetryDelay))
		c.config.WakeAt(d.retryAt)
	}
}

// expireRequests rejects each source that has not answered a request in time.
func (c *Client) expireRequests(d *download) {
	for _, request := range slices.Clone(d.requests) {
		if slices.Contains(d.sources, request.source) && c.config.IsDue(request.expiry) {
			c.config.CountEvent("chunk timeout")
			c.peers.Get(request.source).avoidedUntil = c.config.GetTime().Add(silentSourceDelay)
			// Single sources that fall silent after a chunk must not readmit each other forever.
			if !d.isSingleSource || d.size == 0 {
				d.silent.Set(request.source)
			}
			d.rejectSource(request.source)
		}
	}
}

// expireAttempt abandons the first source of an attempt that has exceeded its timeout.
func (c *Client) expireAttempt(d *download) {
	timeout := nextBlockTimeout
	switch {
	case d.isSingleSource:
		timeout = d.getSingleSourceTimeout()
	case !c.isNextBlock(d.id):
		d.startedAt = c.config.GetTime() // The wait for earlier blocks does not count.
		return
	}
	if len(d.sources) > 0 && c.config.IsDue(d.startedAt.Add(timeout)) {
		d.abandonPrimary()
	}
}

func (d *download) getChunkTimeout() time.Duration {
	if d.isPersistent() {
		return chunkTimeout
	}
	return min(chunkTimeout+time.Duration(d.failureCount)*retryDelay, maxChunkTimeout)
}

func (d *download) getSingleSourceTimeout() time.Duration {
	if d.id.Kind == protocol.ObjectSnapshot {
		return singleSourceTimeout + time.Duration(d.sizeLimit/minSnapshotBytesPerSecond)*time.Second
	}
	return singleSourceTimeout
}

// abandonPrimary continues with single sources other than that of chunk 0, whose size may be false.
func (d *download) abandonPrimary() {
	if d.size > 0 {
		d.rejected.Set(d.primary)
	}
	d.isSingleSource = true
	d.resetAttempt()
}

// selectSource returns a new source while d has room for one, and then the source with the fewest pending requests.
func (c *Client) selectSource(d *download) (source chain.ValidatorID, found bool) {
	sourceLimit := maxSourceCount
	if d.isSingleSource {
		sourceLimit = 1
	} else if d.id.Kind == protocol.ObjectSnapshot {
		sourceLimit = maxSnapshotSourceCount
	}
	if len(d.sources) < sourceLimit {
		candidates := c.listHolders(d).Subtract(d.rejected)
		for _, id := range d.sources {
			candidates.Clear(id)
		}
		preferred, now := c.config.RemoveSuspects(candidates), c.config.GetTime()
		if !d.isPersistent() { // The avoided peers include the honest ones that are merely slow.
			preferred = preferred.Subtract(c.peers.SelectIDs(func(p *peer) bool { return now.Before(p.avoidedUntil) }))
		}
		source, found = c.drawPeer(d, preferred)
		if !found && len(d.sources) == 0 {
			source, found = c.drawPeer(d, candidates)
		}
		if found {
			d.sources = append(d.sources, source)
			return source, true
		}
	}
	fewest := maxRequestsPerSource
	for _, id := range d.sources {
		count := 0
		for _, request := range d.requests {
			if request.source == id {
				count++
			}
		}
		if count < fewest {
			source, found, fewest = id, true, count
		}
	}
	return source, found
}

// drawPeer draws one of candidates other than this validator by stake, since most members can be faulty.
// Every second persistent attempt draws uniformly, since the only holder may have almost no stake.
func (c *Client) drawPeer(d *download, candidates chain.Bitmap) (id chain.ValidatorID, found bool) {
	candidates.Clear(c.self)
	var totalWeight uint64
	for candidate := range candidates.All() {
		weight := uint64(1) // A peer may have been removed.
		if c.links.IDs.Has(candidate) && d.expiredAttemptCount%2 == 0 {
			weight = c.links.Members[candidate].Stake
		}
		totalWeight += weight
		if c.config.Random.Uint64N(totalWeight) < weight {
			id = candidate
		}
	}
	return id, totalWeight > 0
}

// HandleChunk records a peer's answer to a request. Call Poll afterwards.
func (c *Client) HandleChunk(from chain.ValidatorID, chunk *protocol.Chunk) {
	isAnswered := func(request pendingRequest) bool { return request.index == chunk.Index && request.source == from }
	isRequested := c.handleAncestryChunk(from, chunk)
	for _, d := range c.listRunningDownloads() {
		if d.id == chunk.Object && slices.ContainsFunc(d.requests, isAnswered) {
			isRequested, d.requests = true, slices.DeleteFunc(d.requests, isAnswered)
			c.addChunk(d, from, chunk)
		}
	}
	if !isRequested {
		c.config.CountDrop("unrequested chunk")
	}
}

func (c *Client) addChunk(d *download, from chain.ValidatorID, chunk *protocol.Chunk) {
	switch {
	case chunk.Size == 0:
		d.lacking.Set(from)
		d.rejectSource(from)
	case d.size > 0 && chunk.Size != d.size:
		d.abandonPrimary()
	case chunk.Size > d.sizeLimit || len(chunk.Data) != min(protocol.ChunkSize, chunk.Size-chunk.Index*protocol.ChunkSize):
		c.penalizePeer(d, from)
	case d.size == 0 && d.id.Kind == protocol.ObjectSnapshot && (chunk.Proof.Header.Height != d.id.Number || !c.isSnapshotCertified(chunk.Proof)):
		// A snapshot is too large to download before its proof is checked.
		c.penalizePeer(d, from)
	default:
		if d.size == 0 {
			d.primary, d.proof, d.size, d.receivedLater = from, chunk.Proof, chunk.Size, make(map[int]bool)
		}
		if c.storeChunk(d, chunk) != nil {
			// This is not fatal, since a false offer may have filled the disk.
			c.config.CountDrop("snapshot chunk not written")
			d.resetAttempt()
			d.retryAt = c.config.GetTime().Add(maxRetryDelay)
			return
		}
		d.markReceived(chunk.Index)
		d.contributors.Set(from)
		d.rejected, d.silent = d.rejected.Subtract(d.silent), chain.Bitmap{}
	}
}

// storeChunk keeps a candidate in a file if the others fill the memory limit. A halt can leave any number of candidates,
// and none may wait for another, since any may be lost.
func (c *Client) storeChunk(d *download, chunk *protocol.Chunk) error {
	if d.id.Kind == protocol.ObjectSnapshot {
		return c.storeSnapshotChunk(d, chunk)
	}
	if d.chunks == nil {
		otherBytes := 0
		for _, other := range c.downloads {
			if other.id.Kind == protocol.ObjectCandidate && other.chunks != nil {
				otherBytes += other.size
			}
		}
		if d.file != nil || d.id.Kind == protocol.ObjectCandidate && otherBytes > 0 && otherBytes+d.size > maxDownloadedBytes {
			return c.writeChunk(d, chunk)
		}
		d.chunks = make([][]byte, d.getChunkCount())
	}
	d.chunks[chunk.Index] = chunk.Data
	return nil
}

// readContent returns a complete object other than a snapshot. It is nil, and so invalid, if its file is unreadable.
func (d *download) readContent() []byte {
	if d.file == nil {
		return slices.Concat(d.chunks...)
	}
	content := make([]byte, d.size)
	if count, _ := d.file.ReadAt(content, 0); count < d.size {
		return nil
	}
	return content
}

func (c *Client) penalizePeer(d *download, id chain.ValidatorID) {
	c.config.CountDrop("false sync data")
	c.peers.Get(id).avoidedUntil = c.config.GetTime().Add(falseSourceDelay)
	d.rejectSource(id)
}

// rejectProof restarts a download whose proof is false.
func (c *Client) rejectProof(d *download) {
	c.penalizePeer(d, d.primary)
	d.resetAttempt()
}

// rejectContent restarts a download whose content does not match its valid proof.
func (c *Client) rejectContent(d *download) {
	if d.contributors.Count() == 1 {
		c.penalizePeer(d, d.primary)
	} else {
		c.config.CountDrop("false sync data")
		d.isSingleSource = true
	}
	d.resetAttempt()
}
