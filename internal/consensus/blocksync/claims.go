package blocksync

import (
	"cmp"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// peer holds one validator's unverified claims and its record as a source.
type peer struct {
	height       uint64 // of its last block
	offer        protocol.SnapshotOffer
	avoidedUntil time.Time // after false data
	// overdueCount counts the requests that have timed out and have no answer. busyUntil limits the wait for them.
	overdueCount int
	busyUntil    time.Time
	// offerTimeoutCount counts the downloads of its offer that took too long.
	offerTimeoutCount int
}

// isAvoided reports whether other sources come first.
func (p *peer) isAvoided(now time.Time) bool {
	return now.Before(p.avoidedUntil) || p.overdueCount > 0 && now.Before(p.busyUntil)
}

// claimSummary describes the claims above the last block. Its fields may be out of date at or below that height.
type claimSummary struct {
	highestHeight uint64
	// honestHeight and offer are claimed by a third of the last block's roster or of the latest one, and so by an honest validator.
	honestHeight uint64
	offer        protocol.SnapshotOffer
}

// SetPeerHeight records the height that validator id claims for its last block.
func (c *Client) SetPeerHeight(id chain.ValidatorID, height uint64) {
	p := c.peers.Get(id)
	if p.height != height && max(p.height, height) > c.height {
		c.summary = nil
	}
	p.height = height
}

// RaisePeerHeight records that validator id claims at least height.
func (c *Client) RaisePeerHeight(id chain.ValidatorID, height uint64) {
	c.SetPeerHeight(id, max(c.peers.Get(id).height, height))
}

// SetPeerOffer records the newest snapshot of validator id.
func (c *Client) SetPeerOffer(id chain.ValidatorID, offer protocol.SnapshotOffer) {
	p := c.peers.Get(id)
	if p.offer != offer && max(p.offer.Height, offer.Height) > c.height {
		c.summary = nil
	}
	p.offer = offer
}

// ForgetPeer discards what is known of id, which now belongs to another key or to none.
func (c *Client) ForgetPeer(id chain.ValidatorID) { *c.peers.Get(id), c.summary = peer{}, nil }

// IsBehind reports whether a third of stake claims to be two or more blocks ahead.
func (c *Client) IsBehind() bool { return c.getSummary().honestHeight > c.height+1 }

func (c *Client) getSummary() *claimSummary {
	if c.summary != nil {
		return c.summary
	}
	c.summary = new(claimSummary)
	members := slices.Collect(c.peers.SelectIDs(func(p *peer) bool { return p.height > c.height }).Intersect(c.links.IDs).All())
	slices.SortFunc(members, func(a, b chain.ValidatorID) int { return cmp.Compare(c.peers[b].height, c.peers[a].height) })
	var stake stakeSum
	offerStakes := make(map[protocol.SnapshotOffer]stakeSum)
	for _, id := range members {
		p := c.peers[id]
		c.summary.highestHeight = max(c.summary.highestHeight, p.height)
		if stake = c.links.addStake(stake, id); c.links.includesHonest(stake) {
			c.summary.honestHeight = max(c.summary.honestHeight, p.height)
		}
		offerStakes[p.offer] = c.links.addStake(offerStakes[p.offer], id)
		if p.offer.Height > c.summary.offer.Height && c.links.includesHonest(offerStakes[p.offer]) {
			c.summary.offer = p.offer
		}
	}
	return c.summary
}
