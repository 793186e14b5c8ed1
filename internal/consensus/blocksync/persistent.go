package blocksync

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Other members' requests can make every honest source slower than any fixed timeout, and a timeout that grows delays
// the recovery from a partition. So a download that keeps failing retains its short timeouts, and a persistent download
// of the same object runs beside it. That one draws a single source by stake, with replacement, has no chunk timeout,
// and gives each attempt half as long again as the last. It thus finishes at any rate, whatever other peers send.

// maxOrdinaryFailures is how often a download fails before a persistent one starts.
const maxOrdinaryFailures = 2

func (d *download) isPersistent() bool { return d.persistentTimeout > 0 }

// addPersistentDownloads returns ordinary with a persistent download after each one that keeps failing.
func (c *Client) addPersistentDownloads(ordinary []*download) (downloads []*download) {
	for _, d := range ordinary {
		downloads = append(downloads, d)
		if d.failureCount >= maxOrdinaryFailures && !d.isPersistent() {
			downloads = append(downloads, c.getPersistentDownload(d))
		}
	}
	return downloads
}

// getPersistentDownload returns the running persistent download of the object of ordinary, or a new one.
func (c *Client) getPersistentDownload(ordinary *download) *download {
	index := slices.IndexFunc(c.downloads, func(d *download) bool { return d.id == ordinary.id && d.isPersistent() })
	if index >= 0 {
		c.downloads[index].sizeLimit = ordinary.sizeLimit
		return c.downloads[index]
	}
	return &download{
		id: ordinary.id, sizeLimit: ordinary.sizeLimit, isSingleSource: true,
		persistentTimeout: 3 * ordinary.getSingleSourceTimeout(),
	}
}

// advancePersistentAttempt ends an attempt that has exceeded its timeout, and otherwise repeats the expired requests.
// A repetition keeps the request's position in the source's queue if it arrives within maxChunkTimeout.
func (c *Client) advancePersistentAttempt(d *download) {
	if len(d.sources) > 0 && c.config.IsDue(d.startedAt.Add(d.persistentTimeout)) {
		d.persistentTimeout += d.persistentTimeout / 2
		d.rejected = chain.Bitmap{}
		d.restartAttempt()
	}
	nextExpiry := c.config.GetTime().Add(chunkTimeout)
	for index := range d.requests {
		request := &d.requests[index]
		if c.config.IsDue(request.expiry) {
			request.expiry = nextExpiry
			c.config.WakeAt(nextExpiry)
			c.config.Send(request.source, &protocol.ChunkRequest{Object: d.id, Index: request.index})
		}
	}
}
