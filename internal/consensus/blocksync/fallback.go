package blocksync

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// When no peer delivers the next block, any single peer's snapshot will do, since its certificate proves it. Only its
// size cannot be verified in advance. So the peers take turns, the smallest offer first, and each turn has a timeout.
const (
	// maxBlockFailures is how often the next block's download fails before the fallback starts.
	maxBlockFailures = 2
	// maxReplayTime starts it too, since faulty sources can deliver each block just in time.
	maxReplayTime = 30 * time.Second
	// offerTimeout doubles for a peer each time that it expires, but only maxSilentTimeoutCount times without a
	// certified first chunk. Each chunk adds its time at minSnapshotBytesPerSecond.
	offerTimeout                                = 7500 * time.Millisecond
	maxSilentTimeoutCount, maxOfferTimeoutCount = 3, 11
)

type fallback struct {
	// download is nil between turns. It runs beside Client.downloads, so that no peer's turn displaces them.
	download *download
	source   chain.ValidatorID
	// deadline ends the turn, or the delay after every peer has had one.
	deadline time.Time
	tried    chain.Bitmap
	// behindSince is zero unless the validator is behind, and no third of the stake has offered a snapshot.
	behindSince time.Time
	// firstDownload is the process's first of a snapshot that a third of the stake has offered. It falls below
	// minSnapshotBytesPerSecond at firstDeadline, unless further chunks arrive.
	firstDownload *download
	firstDeadline time.Time
}

// getFallbackTimeout returns download.persistentTimeout of the snapshot. While the source of a turn is reachable, only
// the end of the turn limits its rate.
func (c *Client) getFallbackTimeout() time.Duration {
	var source chain.Bitmap
	source.Set(c.fallback.source)
	if c.config.RemoveSuspects(source) != source {
		return 0
	}
	return offerTimeout << maxOfferTimeoutCount
}

func (c *Client) isStalled() bool {
	if since := c.fallback.behindSince; !since.IsZero() && c.config.HasReached(since.Add(maxReplayTime)) {
		return true
	}
	return slices.ContainsFunc(c.downloads, func(d *download) bool {
		return c.isNextBlock(d.id) && d.failureCount >= maxBlockFailures
	})
}

// findFallbackEpoch returns the highest roster epoch of an offer that awaits a turn, or 0.
func (c *Client) findFallbackEpoch() (epoch uint32) {
	if !c.isStalled() {
		return 0
	}
	for _, p := range c.peers {
		if p.offer.Height > c.height {
			epoch = max(epoch, p.offer.RosterEpoch)
		}
	}
	return epoch
}

// isFirstDownloadFast reports whether a turn would only take bandwidth from a download. Faulty sources gain no more
// time from that than from one turn.
func (c *Client) isFirstDownloadFast() bool {
	d := c.fallback.firstDownload
	return d != nil && d.failureCount == 0 && !d.isComplete() && slices.Contains(c.downloads, d) && !c.config.HasReached(c.fallback.firstDeadline)
}

// updateFallback ends and starts turns. An offer gets one only once its roster is known.
func (c *Client) updateFallback() {
	f := &c.fallback
	if !c.IsBehind() || !c.headStartEnd.IsZero() {
		f.behindSince = time.Time{}
	} else if f.behindSince.IsZero() {
		f.behindSince = c.config.GetTime()
	}
	if d := f.download; d != nil {
		isExpired := !d.isComplete() && c.config.IsDue(f.deadline) // checkAncestry has its own timeout.
		if !isExpired && d.failureCount == 0 && d.id.Number > c.height {
			d.persistentTimeout = c.getFallbackTimeout()
			return
		}
		if source := c.peers.Get(f.source); isExpired && (d.size > 0 || source.offerTimeoutCount < maxSilentTimeoutCount) {
			source.offerTimeoutCount = min(source.offerTimeoutCount+1, maxOfferTimeoutCount)
		}
		f.download, f.deadline = nil, time.Time{}
	}
	if !c.isStalled() || !c.config.HasReached(f.deadline) || c.isFirstDownloadFast() {
		return
	}
	var smallest protocol.SnapshotOffer
	knownEpoch := c.config.Rosters.GetEpoch()
	// A false offer must not fill the disk.
	sizeLimit := max(protocol.MaxObjectSize, 2*c.config.Snapshots.GetOffer().Size)
	isUsable := func(p *peer) bool {
		return p.offer.Height > c.height && p.offer.RosterEpoch <= knownEpoch && p.offer.Size <= sizeLimit
	}
	for id := range c.peers.SelectIDs(isUsable).Subtract(f.tried).All() {
		if offer := c.peers[id].offer; smallest.Height == 0 || offer.Size < smallest.Size {
			smallest, f.source = offer, id
		}
	}
	if now := c.config.GetTime(); smallest.Height == 0 {
		f.tried, f.deadline = chain.Bitmap{}, now.Add(chunkTimeout)
	} else {
		f.tried.Set(f.source)
		f.deadline = now.Add(offerTimeout << c.peers[f.source].offerTimeoutCount)
		id := protocol.ObjectID{Kind: protocol.ObjectSnapshot, Number: smallest.Height}
		f.download = &download{id: id, sizeLimit: smallest.Size, persistentTimeout: c.getFallbackTimeout()}
	}
	c.config.WakeAt(f.deadline)
}
