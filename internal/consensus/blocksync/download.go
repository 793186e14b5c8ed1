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
//
// A source sends chunks only when its uplink has nothing else to send, so a timeout does not show that a request is
// lost. It only directs further requests to other sources. A late chunk still counts, and no timeout discards chunks
// that several sources could complete (journal/bugs/catch-up-at-the-peak.md).

const (
	// maxSourceCount bounds the peers that must read a block from disk. maxSnapshotSourceCount is larger because a
	// snapshot is read by range.
	maxSourceCount         = 6
	maxSnapshotSourceCount = 16
	maxRequestsPerSource   = 6
	// chunkTimeout grows by retryDelay with each failed attempt, up to maxChunkTimeout.
	chunkTimeout, maxChunkTimeout = 2 * time.Second, 6 * time.Second
	// overdueChunkLifetime is how long the transport keeps a chunk in its queue.
	overdueChunkLifetime = 20 * time.Second
	// nextBlockTimeout bounds the use of the same sources for the next block, since they can agree on a false size.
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
	startedAt time.Time
	sources   []chain.ValidatorID
	requests  []pendingRequest
	// overdue holds the unanswered requests to sources that were rejected for their speed.
	overdue      []pendingRequest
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
	a.overdue = slices.DeleteFunc(a.overdue, func(request pendingRequest) bool { return request.index == index })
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
	isFromSource := func(request pendingRequest) bool { return request.source == id }
	d.rejected.Set(id)
	d.sources = slices.DeleteFunc(d.sources, func(source chain.ValidatorID) bool { return source == id })
	d.requests, d.overdue = slices.DeleteFunc(d.requests, isFromSource), slices.DeleteFunc(d.overdue, isFromSource)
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
	// Repeating an overdue request can double the traffic, so it comes last, and only for an object that is needed now.
	hasSource := c.requestMissingChunks(d, limit, false)
	if hasSource && len(d.overdue) > 0 && !c.isLaterBlock(d.id) {
		hasSource = c.requestMissingChunks(d, limit, true)
	}
	if !hasSource && len(d.requests) == 0 {
		// Every holder has failed. The chunks so far are dropped too, unless a holder may only be slow.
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

// requestMissingChunks requests the chunks that are not in flight, and reports whether it found a source for each.
func (c *Client) requestMissingChunks(d *download, limit int, includesOverdue bool) (hasSource bool) {
	for index := d.firstMissing; index < max(1, d.getChunkCount()) && len(d.requests) < limit; index++ {
		hasIndex := func(request pendingRequest) bool { return request.index == index }
		isAwaited := func(request pendingRequest) bool {
			return request.index == index && !includesOverdue && !c.config.HasReached(request.expiry.Add(overdueChunkLifetime))
		}
		if d.receivedLater[index] || slices.ContainsFunc(d.requests, hasIndex) || slices.ContainsFunc(d.overdue, isAwaited) {
			continue
		}
		requestLimit := maxRequestsPerSource
		if slices.ContainsFunc(d.overdue, hasIndex) {
			requestLimit = 1 // All sources may be busy at once, and would then all send the same chunks.
		}
		source, found := c.selectSource(d, requestLimit)
		if !found {
			return false
		}
		if d.startedAt.IsZero() {
			d.startedAt = c.config.GetTime()
		}
		expiry := c.config.GetTime().Add(d.getChunkTimeout())
		d.requests = append(d.requests, pendingRequest{index, source, expiry})
		c.config.WakeAt(expiry)
		c.config.Send(source, &protocol.ChunkRequest{Object: d.id, Index: index})
	}
	return true
}

// expireRequests rejects each source that has not answered a request in time.
func (c *Client) expireRequests(d *download) {
	for _, request := range slices.Clone(d.requests) {
		if slices.Contains(d.sources, request.source) && c.config.IsDue(request.expiry) {
			c.config.CountEvent("chunk timeout")
			// Single sources that fall silent after a chunk must not readmit each other forever.
			if !d.isSingleSource || d.size == 0 {
				d.silent.Set(request.source)
			}
			c.rejectSlowSource(d, request.source)
		}
	}
}

// rejectSlowSource is rejectSource, but still accepts the chunks that id owes to the attempt.
func (c *Client) rejectSlowSource(d *download, id chain.ValidatorID) {
	source := c.peers.Get(id)
	source.busyUntil = c.config.GetTime().Add(silentSourceDelay)
	var owed []pendingRequest
	for _, request := range d.requests {
		if request.source == id {
			source.overdueCount++
			owed = append(owed, request)
		}
	}
	// The list must not grow during an outage of all sources.
	for _, request := range d.overdue {
		if request.source == id && !slices.ContainsFunc(owed, func(later pendingRequest) bool { return later.index == request.index }) {
			owed = append(owed, request)
		}
	}
	if d.rejectSource(id); !d.isSingleSource {
		d.overdue = append(d.overdue, owed...)
	}
}

// expireAttempt replaces the sources of an attempt that has exceeded its timeout. If they have agreed on a false size,
// the first chunk of an honest source contradicts it.
func (c *Client) expireAttempt(d *download) {
	timeout := nextBlockTimeout
	switch {
	case d.isSingleSource:
		timeout = d.getSingleSourceTimeout()
	case !c.isNextBlock(d.id):
		d.startedAt = c.config.GetTime() // The wait for earlier blocks does not count.
		return
	}
	if len(d.sources) == 0 || !c.config.IsDue(d.startedAt.Add(timeout)) {
		return
	}
	if d.isSingleSource {
		d.abandonPrimary()
		return
	}
	for _, id := range slices.Clone(d.sources) {
		c.rejectSlowSource(d, id)
	}
	d.failureCount, d.startedAt = d.failureCount+1, c.config.GetTime()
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

// selectSource returns a new source while d has room for one, and then the source with the fewest pending requests,
// if those are below requestLimit. A source that owes overdue chunks gets one request at a time.
func (c *Client) selectSource(d *download, requestLimit int) (source chain.ValidatorID, found bool) {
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
			preferred = preferred.Subtract(c.peers.SelectIDs(func(p *peer) bool { return p.isAvoided(now) }))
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
	fewest := requestLimit
	for _, id := range d.sources {
		count := 0
		for _, request := range d.requests {
			if request.source == id {
				count++
			}
		}
		if count < fewest && (count == 0 || d.isPersistent() || c.peers.Get(id).overdueCount == 0) {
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
	isRequested, source := c.handleAncestryChunk(from, chunk), c.peers.Get(from)
	source.overdueCount = max(0, source.overdueCount-1)
	for _, d := range c.listRunningDownloads() {
		if d.id != chunk.Object {
			continue
		}
		isPrompt := slices.ContainsFunc(d.requests, isAnswered)
		if isPrompt && !d.isPersistent() {
			source.overdueCount = 0 // A source answers in order, so its earlier answers are lost.
		}
		if isPrompt || slices.ContainsFunc(d.overdue, isAnswered) {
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
	case chunk.Index < d.firstMissing || d.receivedLater[chunk.Index]:
		c.config.CountDrop("repeated chunk")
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
