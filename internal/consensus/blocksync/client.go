package blocksync

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	// maxPendingRequests keeps about 2 MB in flight, which fills a home downlink without overflowing its queue.
	maxPendingRequests = 32
	catchUpWindow      = 16 // blocks
	// maxDownloadedBytes bounds the blocks that wait for an earlier one, and the candidates that are downloaded into memory.
	maxDownloadedBytes = 32 << 20
	// snapshotHeadStart is how long a snapshot is downloaded before blocks are fetched beside it.
	snapshotHeadStart = 5 * time.Second

	// MaxActionsSize exceeds the largest valid chain.Actions, which replaces every member.
	MaxActionsSize = 2 << 20
)

// Client downloads what its validator lacks.
type Client struct {
	config Config
	host   Host

	// height is that of the last block, and roster signs the next one.
	height uint64
	roster *chain.Roster
	self   chain.ValidatorID
	links  *Links
	// overtakenAt is when a peer first claimed to have committed the next height.
	overtakenAt time.Time

	peers   chain.ValidatorTable[peer]
	summary *claimSummary // nil after a claim or the roster has changed
	// commonOffer is the highest snapshot that a third of the stake has ever offered. It never decreases, so a faulty
	// peer cannot cancel a download by withdrawing its claim.
	commonOffer protocol.SnapshotOffer
	// selectedOffer is commonOffer, or an earlier one whose download still progresses.
	selectedOffer protocol.SnapshotOffer
	scratchFiles  []vfs.File
	// headStartEnd is zero unless selectedOffer is being downloaded.
	headStartEnd time.Time

	// unsearchedEpoch is the lowest roster epoch whose transition has not been sought in the block log.
	unsearchedEpoch uint32

	// abandonedTransition is the header of the first transition that AbandonLaterTransitions has deleted.
	abandonedTransition chain.Header

	downloads []*download // most urgent first
	fallback  fallback
	ancestry  ancestryCheck
	backfill
}

// NewClient returns a client that first searches the whole block log for gaps. Call SetTip and UpdateLinks before Poll.
func NewClient(config Config, host Host) *Client {
	return &Client{config: config, host: host, backfill: backfill{backfillFrom: 1}}
}

// SetTip reports the height of a new last block, the roster after it, and this validator's ID in that roster.
func (c *Client) SetTip(height uint64, roster *chain.Roster, self chain.ValidatorID) {
	c.height, c.roster, c.self, c.summary, c.overtakenAt = height, roster, self, nil, time.Time{}
}

// Poll sends the requests that are due and installs at most one object, so that the caller can handle messages
// between blocks. Old blocks are fetched only if mayBackfill is set. An error is fatal: one of the disk, or ErrFork.
func (c *Client) Poll(mayBackfill bool) (hasConsumed bool, err error) {
	if c.ancestry.err != nil {
		return false, c.ancestry.err
	}
	if isRestored, err := c.restoreTransition(); isRestored || err != nil {
		return isRestored, err
	}
	if err := c.findMissingBlocks(); err != nil {
		return false, err
	}
	c.downloads = c.addPersistentDownloads(c.listNeededDownloads(mayBackfill))
	c.updateFallback()
	downloads := c.listRunningDownloads()
	c.closeUnusedFiles(downloads)
	// The backfill has limits of its own, since any peer can keep a download of a false next block running.
	available, newBlockBytes, oldBlockBytes := maxPendingRequests, 0, 0
	for _, d := range downloads {
		limit, blockBytes := available, &newBlockBytes
		if c.isBackfill(d.id) {
			limit, blockBytes = maxBackfillRequests/2, &oldBlockBytes
		}
		if *blockBytes > maxDownloadedBytes {
			limit = 0
		}
		if d.id.Kind != protocol.ObjectBlock || c.isNextBlock(d.id) {
			limit = max(limit, maxRequestsPerSource) // Slow sources of one download must not suspend its alternatives.
		}
		c.requestChunks(d, limit)
		available -= len(d.requests)
		if d.id.Kind == protocol.ObjectBlock {
			*blockBytes += d.receivedCount * protocol.ChunkSize
		}
	}
	for _, d := range downloads {
		if d.isComplete() && (d.id.Kind != protocol.ObjectBlock || d.id.Number <= c.height+1) && !c.isDecodingDeferred(d) && c.config.IsDue(c.config.GetTime()) {
			if d.id.Kind == protocol.ObjectSnapshot && !c.checkAncestry(d) {
				continue
			}
			c.recordBackfillSources(d)
			return true, c.consumeDownload(d)
		}
	}
	return false, nil
}

func (c *Client) listRunningDownloads() []*download {
	if c.fallback.download == nil {
		return c.downloads
	}
	return append(slices.Clip(c.downloads), c.fallback.download)
}

// findDownload returns the ordinary download of id, which precedes the persistent one, or nil.
func (c *Client) findDownload(id protocol.ObjectID) *download {
	if index := slices.IndexFunc(c.downloads, func(d *download) bool { return d.id == id }); index >= 0 {
		return c.downloads[index]
	}
	return nil
}

func (c *Client) removeDownloads(id protocol.ObjectID) {
	c.downloads = slices.DeleteFunc(c.downloads, func(d *download) bool { return d.id == id })
}

// getDownload returns the running download of id, or a new one.
func (c *Client) getDownload(id protocol.ObjectID, sizeLimit int) *download {
	d := c.findDownload(id)
	if d == nil {
		d = &download{id: id}
	}
	d.sizeLimit = sizeLimit
	return d
}

func (c *Client) getBlockDownload(id protocol.ObjectID) *download {
	// Other rosters may allow larger blocks.
	return c.getDownload(id, ComputeContentLimit(max(c.roster.Parameters.MaxBlockBytes, c.config.Rosters.maxBlockBytes)))
}

func (c *Client) isBackfill(id protocol.ObjectID) bool {
	return id.Kind == protocol.ObjectBlock && id.Number <= c.height
}

func (c *Client) isNextBlock(id protocol.ObjectID) bool {
	return (id.Kind == protocol.ObjectBlock || id.Kind == protocol.ObjectCandidate) && id.Number == c.height+1
}

func (c *Client) isLaterBlock(id protocol.ObjectID) bool {
	return id.Kind == protocol.ObjectBlock && id.Number > c.height+1
}

func (c *Client) listNeededDownloads(mayBackfill bool) (needed []*download) {
	offer := c.selectOffer()
	if offer.Height == 0 {
		c.headStartEnd = time.Time{}
	} else if c.headStartEnd.IsZero() {
		c.headStartEnd = c.config.GetTime().Add(snapshotHeadStart)
	}
	knownEpoch := c.config.Rosters.GetEpoch()
	if knownEpoch < max(c.roster.Epoch, offer.RosterEpoch, c.findFallbackEpoch()) {
		id := protocol.ObjectID{Kind: protocol.ObjectTransition, Number: uint64(knownEpoch)}
		needed = append(needed, c.getDownload(id, MaxActionsSize))
	}
	if offer.Height > 0 && offer.RosterEpoch <= knownEpoch {
		id := protocol.ObjectID{Kind: protocol.ObjectSnapshot, Number: offer.Height}
		needed = append(needed, c.getDownload(id, offer.Size))
	}
	if !c.config.HasReached(c.headStartEnd) {
		return needed
	}
	for _, id := range c.listNextBlocks() {
		needed = append(needed, c.getBlockDownload(id))
	}
	// Old blocks need only the rosters up to the current one. Any peer can claim a later epoch.
	if mayBackfill && knownEpoch >= c.roster.Epoch {
		needed = append(needed, c.listBackfillDownloads()...)
	}
	return needed
}

// listNextBlocks returns the blocks to download from the next height on. Any peer's claim is worth a request for the
// next block, but only an honest one's opens the window.
func (c *Client) listNextBlocks() (needed []protocol.ObjectID) {
	next, claims := c.height+1, c.getSummary()
	if c.IsBehind() {
		for height := next; height <= min(claims.honestHeight, next+catchUpWindow-1); height++ {
			needed = append(needed, protocol.ObjectID{Kind: protocol.ObjectBlock, Number: height})
		}
		return needed
	}
	if certificate, neededAt := c.host.FindNeededCertificate(); certificate != nil {
		id := protocol.ObjectID{Kind: protocol.ObjectCandidate, Number: next, Hash: certificate.Vote.Block}
		if c.findDownload(id) != nil || c.host.IsDownloadDue(neededAt) {
			needed = append(needed, id)
		}
	}
	// A running download continues when another block becomes more urgent, since it may take longer than any round.
	mayStart := len(needed) > 0 && c.isStalled()
	for _, hash := range c.host.ListAlternativeBlocks() {
		id := protocol.ObjectID{Kind: protocol.ObjectCandidate, Number: next, Hash: hash}
		if (mayStart || c.findDownload(id) != nil) && !slices.Contains(needed, id) {
			needed = append(needed, id)
		}
	}
	if claims.highestHeight < next {
		return needed
	}
	if c.overtakenAt.IsZero() {
		c.overtakenAt = c.config.GetTime()
	}
	id := protocol.ObjectID{Kind: protocol.ObjectBlock, Number: next}
	running, isDecided := c.findDownload(id), c.host.IsDecided()
	switch {
	case running != nil && isDecided && running.failureCount == 0:
		// After a failure the candidate is fetched too, since the peers that claim the block may all be faulty.
		return []protocol.ObjectID{id}
	case running != nil || !isDecided && c.host.IsDownloadDue(c.overtakenAt):
		return append(needed, id)
	}
	return needed
}

func (c *Client) listHolders(d *download) (holders chain.Bitmap) {
	switch id := d.id; {
	case id.Kind == protocol.ObjectTransition && d.failureCount > 0:
		return c.links.IDs // The only copy may be on a validator that has lost block 1.
	case id.Kind == protocol.ObjectTransition:
		return c.peers.SelectIDs(func(p *peer) bool { return p.height > 0 })
	case d == c.fallback.download:
		holders.Set(c.fallback.source)
		return holders
	case id.Kind == protocol.ObjectSnapshot:
		return c.peers.SelectIDs(func(p *peer) bool { return p.offer.Height >= id.Number })
	case id.Kind == protocol.ObjectCandidate && d.failureCount > 0:
		// After a power loss, the only copy of a candidate may be on a validator that signed no known certificate.
		return c.links.IDs
	case c.isNextBlock(id):
		holders = c.host.ListCertifiers(id)
	}
	return holders.Union(c.peers.SelectIDs(func(p *peer) bool { return p.height >= d.id.Number }))
}
