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
	// offerTimeout doubles for a peer each time that it expires.
	offerTimeout         = time.Minute
	maxOfferTimeoutCount = 8
)

type fallback struct {
	// offer is zero between turns.
	offer  protocol.SnapshotOffer
	source chain.ValidatorID
	// deadline ends the turn, or the delay after every peer has had one.
	deadline time.Time
	tried    chain.Bitmap
}

// getFallbackTimeout returns download.persistentTimeout of the snapshot. While the source of a turn is reachable, only
// the end of the turn limits its rate.
func (c *Client) getFallbackTimeout() time.Duration {
	var source chain.Bitmap
	source.Set(c.fallback.source)
	if c.fallback.offer.Height == 0 || c.config.RemoveSuspects(source) != source {
		return 0
	}
	return offerTimeout << maxOfferTimeoutCount
}

// updateFallback returns the offer whose turn it is, or the zero value.
func (c *Client) updateFallback() protocol.SnapshotOffer {
	f := &c.fallback
	if f.offer.Height > 0 {
		d := c.findDownload(c.getSnapshotObject(f.offer))
		if c.config.IsDue(f.deadline) {
			source := c.peers.Get(f.source)
			source.offerTimeoutCount = min(source.offerTimeoutCount+1, maxOfferTimeoutCount)
		} else if d == nil || d.failureCount == 0 {
			return f.offer
		}
		c.removeDownloads(c.getSnapshotObject(f.offer))
		f.offer, f.deadline = protocol.SnapshotOffer{}, time.Time{}
	}
	isStalled := slices.ContainsFunc(c.downloads, func(d *download) bool { return c.isNextBlock(d.id) && d.failureCount >= maxBlockFailures })
	if !isStalled || !c.config.HasReached(f.deadline) {
		return f.offer
	}
	for id := range c.peers.SelectIDs(func(p *peer) bool { return p.offer.Height > c.height }).Subtract(f.tried).All() {
		if offer := c.peers[id].offer; f.offer.Height == 0 || offer.Size < f.offer.Size {
			f.offer, f.source = offer, id
		}
	}
	if now := c.config.GetTime(); f.offer.Height == 0 {
		f.tried, f.deadline = chain.Bitmap{}, now.Add(chunkTimeout)
	} else {
		f.tried.Set(f.source)
		f.deadline = now.Add(offerTimeout << c.peers[f.source].offerTimeoutCount)
	}
	c.config.WakeAt(f.deadline)
	return f.offer
}
