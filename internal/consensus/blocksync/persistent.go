package blocksync

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Other members' requests can make every honest source slower than any fixed timeout, and a timeout that grows delays
// the recovery from a partition. So a download that keeps failing retains its short timeouts, and a persistent download
// of the same object runs beside it. That one draws a single source, with replacement, and has no chunk timeout. The
// timeouts of its attempts follow the Luby sequence, which spends equal time on each power of two. If one draw in n
// gives a source that needs time t, the expected total is O(nt log nt), whatever other peers send. With a timeout that
// only grew, it would be exponential in n.

// maxOrdinaryFailures is how often a download fails before a persistent one starts.
const maxOrdinaryFailures = 2

func (d *download) isPersistent() bool { return d.persistentTimeout > 0 }

// addPersistentDownloads returns ordinary with a persistent download after each one that keeps failing.
func (c *Client) addPersistentDownloads(ordinary []*download) (downloads []*download) {
	for _, d := range ordinary {
		downloads = append(downloads, d)
		if d.failureCount >= maxOrdinaryFailures && !d.isPersistent() && !c.isLaterBlock(d.id) {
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
	timeout := d.persistentTimeout * time.Duration(computeLubyTerm(d.expiredAttemptCount+1))
	if len(d.sources) > 0 && c.config.IsDue(d.startedAt.Add(timeout)) {
		d.expiredAttemptCount++
		d.rejected = chain.Bitmap{}
		d.resetAttempt()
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

// computeLubyTerm returns the term at position, counted from 1, of the sequence 1, 1, 2, 1, 1, 2, 4, 1, ...
func computeLubyTerm(position uint) uint {
	for position&(position+1) != 0 {
		position -= 1<<(bits.Len(position)-1) - 1
	}
	return (position + 1) / 2
}
