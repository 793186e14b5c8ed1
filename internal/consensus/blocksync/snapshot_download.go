package blocksync

import (
	"io"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A snapshot is downloaded into a scratch file, and may take longer than the interval between two snapshots. So a newer
// offer replaces it only once it stops progressing. A faulty source can delay that only once, by at most the time of
// the whole snapshot at one chunk per maxMeanChunkInterval.
const (
	maxMeanChunkInterval = 2 * time.Second
	maxChunkInterval     = 30 * time.Second
)

// selectOffer returns the snapshot to download, or the zero offer if the blocks are fewer.
func (c *Client) selectOffer() protocol.SnapshotOffer {
	if offer := c.getSummary().offer; offer.Height > c.commonOffer.Height {
		c.commonOffer = offer
	}
	isProgressing := slices.ContainsFunc(c.downloads, func(d *download) bool { return c.config.GetTime().Before(d.progressDeadline) })
	if !isProgressing || !c.isWorthDownloading(c.selectedOffer) {
		c.selectedOffer = c.commonOffer
	}
	if !c.isWorthDownloading(c.selectedOffer) {
		return protocol.SnapshotOffer{}
	}
	return c.selectedOffer
}

// isWorthDownloading reports whether the blocks up to offer may be larger than it.
func (c *Client) isWorthDownloading(offer protocol.SnapshotOffer) bool {
	const peakBlockSize = 4 << 20
	return offer.Height > c.height+1+max(c.roster.Parameters.SnapshotBlocks/4, uint64(offer.Size/peakBlockSize))
}

// isResumable reports whether the attempt of d outlasts the failure of all sources, since some source may only be slow
// or unreachable. A snapshot's does only if a third of the stake has confirmed its size.
func (c *Client) isResumable(d *download) bool {
	if d.id.Kind == protocol.ObjectSnapshot && (d == c.fallback.download || d.size != 0 && d.size != d.sizeLimit) {
		return false
	}
	return !d.isSingleSource && d.silent.Count() > 0
}

// storeSnapshotChunk is writeChunk, and extends the deadlines of d.
func (c *Client) storeSnapshotChunk(d *download, chunk *protocol.Chunk) error {
	latest := c.config.GetTime().Add(maxChunkInterval)
	if d.progressDeadline = d.progressDeadline.Add(maxMeanChunkInterval); d.id.Number >= c.commonOffer.Height || d.progressDeadline.After(latest) {
		d.progressDeadline = latest
	}
	if !d.isPersistent() { // The other chunks may be queued behind this one, on a slow downlink.
		for index := range d.requests {
			d.requests[index].expiry = c.config.GetTime().Add(d.getChunkTimeout())
		}
	}
	const chunkTime = protocol.ChunkSize * time.Second / minSnapshotBytesPerSecond
	switch f := &c.fallback; {
	case d == f.download:
		f.deadline = f.deadline.Add(chunkTime)
	case f.firstDownload == nil:
		f.firstDownload, f.firstDeadline = d, c.config.GetTime().Add(chunkTime)
	case d == f.firstDownload:
		f.firstDeadline = f.firstDeadline.Add(chunkTime)
	}
	return c.writeChunk(d, chunk)
}

// writeChunk writes chunk to the file of d's attempt.
func (c *Client) writeChunk(d *download, chunk *protocol.Chunk) (err error) {
	if d.file == nil {
		if d.file, err = vfs.CreateScratchFile(c.config.Snapshots.fs); err != nil {
			return err
		}
		c.scratchFiles = append(c.scratchFiles, d.file)
	}
	_, err = d.file.WriteAt(chunk.Data, int64(chunk.Index)*protocol.ChunkSize)
	return err
}

// A snapshot's roots can be compared only after it is decoded, and a false one can take several times its size in memory.
// So it is first compared with the hash that a third of the stake has offered, and one without such a hash is the last resort,
// which is decoded only within the available memory.

// findCommonOffer returns the offer of a third of the stake for the snapshot d.
func (c *Client) findCommonOffer(d *download) (offer protocol.SnapshotOffer, found bool) {
	for _, offer := range [...]protocol.SnapshotOffer{c.commonOffer, c.selectedOffer} {
		if offer.Height == d.id.Number {
			return offer, true
		}
	}
	return offer, false
}

// isDecodingDeferred reports whether d is a single peer's snapshot, and the holders of a third's snapshot have not all failed.
func (c *Client) isDecodingDeferred(d *download) bool {
	if _, isCommon := c.findCommonOffer(d); isCommon || d.id.Kind != protocol.ObjectSnapshot {
		return false
	}
	common := c.findDownload(protocol.ObjectID{Kind: protocol.ObjectSnapshot, Number: c.selectedOffer.Height})
	return common != nil && common.exhaustedCount == 0
}

// contradictsCommonOffer reports whether a third of the stake has offered another content for the complete snapshot d.
func (c *Client) contradictsCommonOffer(d *download) bool {
	offer, found := c.findCommonOffer(d)
	if !found {
		return false
	}
	contentHash, err := hashContent(io.NewSectionReader(d.file, 0, int64(d.size)))
	return err != nil || contentHash != offer.ContentHash
}

func (d *download) openSnapshot() *wire.Reader {
	return wire.NewStreamReader(io.NewSectionReader(d.file, 0, int64(d.size)), d.size)
}

// closeUnusedFiles removes the scratch files that belong to none of downloads.
func (c *Client) closeUnusedFiles(downloads []*download) {
	c.scratchFiles = slices.DeleteFunc(c.scratchFiles, func(file vfs.File) bool {
		isUnused := !slices.ContainsFunc(downloads, func(d *download) bool { return d.file == file })
		if isUnused {
			_ = file.Close() // The next start removes a file that remains.
		}
		return isUnused
	})
}

// Close removes the files of unfinished downloads.
func (c *Client) Close() { c.closeUnusedFiles(nil) }
