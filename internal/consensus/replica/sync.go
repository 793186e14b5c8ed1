package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// maxPendingRequests keeps about 2 MB in flight, which fills a home downlink without overflowing its queue.
	maxPendingRequests = 32
	// maxBackfillRequests leaves most of the downlink to the current block and the mix.
	maxBackfillRequests = 4
	catchUpWindow       = 16 // blocks
	backfillWindow      = 4  // blocks
	// maxDownloadedBytes bounds the blocks that wait for an earlier one.
	maxDownloadedBytes = 32 << 20
	// maxSnapshotFailures is how often a snapshot download fails before blocks are fetched beside it.
	maxSnapshotFailures = 4

	// downloadDelay lets messages that are in flight arrive before a block of the current height is downloaded.
	downloadDelay = 200 * time.Millisecond
	// stalledStreamDelay replaces it while stripes may still give the block.
	stalledStreamDelay = 1200 * time.Millisecond
)

// syncState is always active: pollSync derives the needed objects from the current state and the peers' claims.
type syncState struct {
	downloads []*download // most urgent first
	// missing holds the heights to backfill, and backfillFrom is where the search for more continues, or 0.
	missing      []uint64
	backfillFrom uint64
}

func (s *syncState) isBackfilling() bool { return len(s.missing) > 0 || s.backfillFrom > 0 }

func (s *syncState) scheduleBackfill(first uint64) {
	if s.backfillFrom == 0 || first < s.backfillFrom {
		s.backfillFrom = first
	}
}

func (s *syncState) findDownload(id protocol.ObjectID) *download {
	if index := slices.IndexFunc(s.downloads, func(d *download) bool { return d.id == id }); index >= 0 {
		return s.downloads[index]
	}
	return nil
}

func (r *Replica) pollSync() {
	r.findMissingBlocks()
	var downloads []*download
	for _, id := range r.listNeededObjects() {
		d := r.sync.findDownload(id)
		if d == nil {
			d = &download{id: id, sizeLimit: r.getSizeLimit(id)}
		}
		downloads = append(downloads, d)
	}
	r.sync.downloads = downloads
	available, downloadedBytes := maxPendingRequests, 0
	for _, d := range downloads {
		limit := available
		if r.isBackfill(d.id) {
			limit = min(limit, maxBackfillRequests/2)
		}
		if downloadedBytes > maxDownloadedBytes {
			limit = 0
		}
		r.requestChunks(d, limit, func() chain.Bitmap { return r.listHolders(d) })
		available, downloadedBytes = available-len(d.requests), downloadedBytes+d.receivedCount*protocol.ChunkSize
	}
	// One object per call of Advance lets the caller handle messages between blocks.
	for _, d := range downloads {
		if d.isComplete() && (d.id.Kind != protocol.ObjectBlock || d.id.Number <= r.current.height) && r.isDue(r.now) {
			r.consumeDownload(d)
			r.advancing, r.changed = false, true
			return
		}
	}
}

func (r *Replica) isBackfill(id protocol.ObjectID) bool {
	return id.Kind == protocol.ObjectBlock && id.Number < r.current.height
}

// findMissingBlocks refills the backfill queue from the block log's gaps and from corrupt records.
func (r *Replica) findMissingBlocks() {
	s, last := &r.sync, r.proof.Header.Height
	if height := r.corruptHeight.Swap(0); height > 0 && height <= last && len(s.missing) < 2*backfillWindow && !slices.Contains(s.missing, height) {
		r.logger.Warn("stored block is corrupt; fetching it from peers", "height", height)
		s.missing = append(s.missing, height)
	}
	if s.backfillFrom == 0 || len(s.missing) >= backfillWindow {
		return
	}
	limit := backfillWindow - len(s.missing)
	found, err := r.blocks.FindMissing(s.backfillFrom, last, limit)
	if r.recordError(err) {
		return
	}
	if s.backfillFrom = 0; len(found) == limit {
		s.backfillFrom = found[limit-1] + 1
	}
	for _, height := range found {
		if !slices.Contains(s.missing, height) {
			s.missing = append(s.missing, height)
		}
	}
}

// findNeededCertificate returns the most urgent certificate of the current height whose block is not held.
func (r *Replica) findNeededCertificate() *protocol.Certificate {
	h := r.current
	candidates := [...]*protocol.Certificate{h.decision, nil, h.validCertificate}
	if proposal := h.round.proposal; proposal != nil && proposal.Certificate != nil {
		candidates[1] = h.certificates[certificateKey{tendermint.Round(proposal.Certificate.Vote.Round), chain.Prevote}]
	}
	for _, certificate := range candidates {
		if certificate != nil && certificate.Vote.Block != (chain.Hash{}) && h.blocks[certificate.Vote.Block] == nil {
			return certificate
		}
	}
	return nil
}

// isDownloadDue reports whether to download a block of the current height that has been needed since neededAt.
func (r *Replica) isDownloadDue(id protocol.ObjectID, neededAt time.Time) bool {
	if r.sync.findDownload(id) != nil {
		return true
	}
	round := r.current.round
	if len(round.stream.stripes) > 0 && !round.isEvaluated {
		delay := stalledStreamDelay + r.getSlowdown()/2
		return r.isDue(findLatest(neededAt, round.lastActivity).Add(delay)) || r.isDue(neededAt.Add(3*delay))
	}
	return r.isDue(neededAt.Add(downloadDelay))
}

func (r *Replica) listNeededObjects() (needed []protocol.ObjectID) {
	h, peers := r.current, r.peers.getSummary(r.getRoster())
	useSnapshot := peers.snapshot.Height >= h.height+r.parameters.SnapshotBlocks/4+1
	neededEpoch := r.getRoster().Epoch
	if useSnapshot {
		neededEpoch = max(neededEpoch, peers.snapshot.RosterEpoch)
	}
	hasRosters := r.rosters.getEpoch() >= neededEpoch
	if !hasRosters {
		needed = append(needed, protocol.ObjectID{Kind: protocol.ObjectTransition, Number: uint64(r.rosters.getEpoch())})
	} else if useSnapshot {
		needed = append(needed, protocol.ObjectID{Kind: protocol.ObjectSnapshot, Number: peers.snapshot.Height})
	}
	if useSnapshot {
		if d := r.sync.findDownload(needed[0]); d == nil || d.failureCount < maxSnapshotFailures {
			return needed
		}
	}
	needed = append(needed, r.listNextBlocks(peers)...)
	if hasRosters && r.isCaughtUp() {
		for _, height := range r.sync.missing {
			needed = append(needed, protocol.ObjectID{Kind: protocol.ObjectBlock, Number: height})
		}
	}
	return needed
}

// listNextBlocks returns the blocks to download from the current height on. Any peer's claim is worth a request
// for the next block, but only an honest one's opens the window.
func (r *Replica) listNextBlocks(peers *peerSummary) (needed []protocol.ObjectID) {
	h := r.current
	if peers.honestHeight > h.height {
		for height := h.height; height <= min(peers.honestHeight, h.height+catchUpWindow-1); height++ {
			needed = append(needed, protocol.ObjectID{Kind: protocol.ObjectBlock, Number: height})
		}
		return needed
	}
	certificate := r.findNeededCertificate()
	if certificate != nil {
		id := protocol.ObjectID{Kind: protocol.ObjectCandidate, Number: h.height, Hash: certificate.Vote.Block}
		if r.isDownloadDue(id, h.certifiedAt) {
			needed = append(needed, id)
		}
	}
	if peers.highestHeight >= h.height {
		if h.overtakenAt.IsZero() {
			h.overtakenAt = r.now
		}
		id := protocol.ObjectID{Kind: protocol.ObjectBlock, Number: h.height}
		if r.sync.findDownload(id) != nil && h.decision != nil {
			return []protocol.ObjectID{id}
		}
		if h.decision == nil && r.isDownloadDue(id, h.overtakenAt) {
			needed = append(needed, id)
		}
	}
	return needed
}

func (r *Replica) getSizeLimit(id protocol.ObjectID) int {
	switch id.Kind {
	case protocol.ObjectSnapshot:
		return r.peers.getSummary(r.getRoster()).snapshot.Size
	case protocol.ObjectTransition:
		return maxActionsSize
	default:
		// The results of a row are never nine times as large as the row.
		return int(min(10*int64(r.parameters.MaxBlockBytes)+2*maxActionsSize, protocol.MaxObjectSize))
	}
}

func (r *Replica) listHolders(d *download) chain.Bitmap {
	id := d.id
	// After a power loss, the only copy of a candidate may be on a validator that signed no known certificate.
	if id.Kind == protocol.ObjectCandidate && d.failureCount > 0 {
		return r.getRoster().Occupied()
	}
	holders := r.peers.selectPeers(func(p *peer) bool {
		switch id.Kind {
		case protocol.ObjectSnapshot:
			return p.snapshot.Height >= id.Number
		case protocol.ObjectTransition:
			return p.height > 0
		default:
			return p.height >= id.Number
		}
	})
	for _, certificate := range r.current.certificates {
		isSameBlock := id.Kind == protocol.ObjectCandidate && certificate.Vote.Block == id.Hash
		if isSameBlock || certificate == r.current.decision && id.Kind == protocol.ObjectBlock && id.Number == r.current.height {
			holders = holders.Union(certificate.Signers)
		}
	}
	return holders
}

// consumeDownload verifies a complete object and uses it, or restarts its download.
func (r *Replica) consumeDownload(d *download) {
	if !r.isProofValid(d) {
		r.rejectProof(d)
		return
	}
	var err error
	switch content := slices.Concat(d.chunks...); d.id.Kind {
	case protocol.ObjectSnapshot:
		err = r.installSnapshot(d.proof, content)
	case protocol.ObjectTransition:
		err = r.installTransition(d.proof, content)
	default:
		var record *parsedRecord
		if record, err = parseBlockContent(d.proof, content); err == nil {
			r.installBlock(d.id, record)
		}
	}
	if err != nil {
		r.rejectContent(d)
		return
	}
	r.sync.downloads = slices.DeleteFunc(r.sync.downloads, func(other *download) bool { return other == d })
}

func (r *Replica) isProofValid(d *download) bool {
	header := d.proof.Header
	switch {
	case d.id.Kind == protocol.ObjectTransition:
		return true // installTransition verifies it together with the change.
	case header.Height != d.id.Number:
		return false
	case d.id.Kind == protocol.ObjectCandidate:
		return header.Hash() == d.id.Hash
	case d.id.Kind == protocol.ObjectBlock && header.Height == r.current.height:
		return d.proof.Verify(r.config.Scheme, r.chainID, r.getRoster()) == nil
	default:
		return r.verifyPastProof(d.proof) == nil
	}
}

func (r *Replica) installTransition(proof chain.BlockProof, content []byte) error {
	change, err := wire.Decode(content, chain.ReadRosterChange)
	if err != nil {
		return err
	}
	roster, err := r.rosters.getRoster(r.rosters.getEpoch())
	if r.recordError(err) {
		return nil
	}
	transition := chain.Transition{Proof: proof, Change: change}
	if _, err := roster.Follow(r.config.Scheme, r.chainID, transition); err != nil {
		return err
	}
	r.recordError(r.rosters.addTransition(transition))
	return nil
}

func (r *Replica) installBlock(id protocol.ObjectID, record *parsedRecord) {
	if r.isBackfill(id) {
		r.countEvent("block backfilled")
		r.sync.missing = slices.DeleteFunc(r.sync.missing, func(height uint64) bool { return height == id.Number })
		if err := r.blocks.Append(record.Record); err != nil {
			r.recordError(fmt.Errorf("backfill block %d: %w", id.Number, err))
		}
		return
	}
	r.countEvent("block downloaded")
	b := r.current.blocks[record.proof.Header.Hash()]
	if b == nil {
		var err error
		if b, err = r.replayRecord(record, r.state.Replay); r.recordError(err) {
			return
		}
	}
	if id.Kind == protocol.ObjectCandidate {
		r.addBlock(b)
	} else {
		r.commitBlock(b, record.proof.Certificate, true)
	}
}
