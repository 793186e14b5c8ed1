package client

import (
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// A history scan reads about eight entries in two slots, so it can take longer than a session and is stored.
// A resumed scan proves outcomes, but its proof is old and never counts as the account check.

// maxScanResumes bounds the consecutive sessions without a page, because a short session never reaches pageTimeoutPackets.
const maxScanResumes = 8

// scanRecord is the stored form of a historyScan.
type scanRecord struct {
	// Encoded holds the block proof, the roster changes and the page.
	Encoded     []byte              `json:"encoded"`
	Proof       ledger.AccountProof `json:"proof"`
	Sequences   []uint64            `json:"sequences,omitempty"`
	ResumeCount int                 `json:"resume_count,omitempty"`
}

// stageScan adds the start, progress or end of the scan to the next commit.
func (w *wallet) stageScan() {
	switch scan := w.queries.scan; {
	case scan == nil && w.queries.hasScanRecord:
		w.stage(scanKey, nil)
	case scan != nil && !scan.isStaged:
		encoded := scan.page.AppendTo(wire.AppendList(scan.header.proof.Append(nil), scan.header.transitions), nil)
		w.stage(scanKey, encodeRecord(scanRecord{encoded, *scan.proof, scan.sequences, scan.resumeCount}))
		scan.isStaged = true
	}
	w.queries.hasScanRecord = w.queries.scan != nil
}

// loadScan discards a record that it cannot resume. The wallet then starts a new scan when it needs one.
func (w *wallet) loadScan(data []byte) {
	w.queries.hasScanRecord = true
	var record scanRecord
	if decodeRecord(scanKey, data, &record) != nil || record.ResumeCount >= maxScanResumes {
		return
	}
	scan, reader := &historyScan{sequences: record.Sequences, isResumed: true, resumeCount: record.ResumeCount + 1}, wire.NewReader(record.Encoded)
	scan.proof, scan.header.proof = &record.Proof, chain.ReadBlockProof(reader)
	scan.header.transitions = wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	if scan.page.ReadFrom(reader, nil); reader.Err() == nil && scan.page.Verify(record.Proof.Sent) {
		w.queries.scan = scan
	}
}

// isResumedProof reports whether proven comes from an earlier session.
func (w *wallet) isResumedProof(proven *provenPage) bool {
	scan := w.queries.scan
	return scan != nil && scan.isResumed && scan.proof == proven.proof
}

// selectCheckQuery alternates the account check with the pages of a resumed scan until the check is answered, so
// that queued rows do not wait for the whole scan. It returns nil at any other time.
func (w *wallet) selectCheckQuery() *ledger.Query {
	state := &w.queries
	if state.scan == nil || !state.scan.isResumed || state.firstProofPacket != 0 && w.lastPacket >= state.firstProofPacket+outbox.ReplyLag {
		return nil
	}
	state.isInterleavingCheck = state.isInterleavingCheck || w.isCheckDue()
	switch {
	case !state.isInterleavingCheck:
		return nil
	case w.lastPacket%2 == 1:
		return w.newQuery(ledger.QuerySent, ledger.Checkpoint{})
	}
	return w.newQuery(ledger.QuerySent, state.scan.page.Start)
}
