package client

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// Invariant: a session may end after any reply, so what a reply has achieved is stored, and the next session
// starts with the request whose turn it is.

// turnRecord decides between requests that compete for a packet.
type turnRecord struct {
	// NextGroup is Outbox.NextGroup.
	NextGroup outbox.Group `json:"next_group,omitempty"`
	// WasQuery is set if the previous request was the wallet's own query.
	WasQuery bool `json:"was_query,omitempty"`
}

// advanceTurn records the request of the current packet. It causes a write only if requests compete.
func (w *wallet) advanceTurn(planned plannedQuery, isQuery bool) {
	packets, groupCount := &w.packets, w.outbox.CountGroups()
	packets.turn = turnRecord{w.outbox.NextGroup, isQuery}
	isContended := groupCount > 1 || planned.query != nil && (groupCount == 1 || planned.isUrgent)
	if isContended && packets.turn != packets.storedTurn {
		packets.storedTurn = packets.turn
		w.stage(turnKey, encodeRecord(packets.turn))
	}
}

// scanRecord is the stored form of a historyScan.
type scanRecord struct {
	// Encoded holds the block proof, the roster changes and the page.
	Encoded      []byte                 `json:"encoded"`
	Proof        ledger.AccountProof    `json:"proof"`
	Window       *ledger.SequenceWindow `json:"window,omitempty"`
	RequestCount int                    `json:"request_count,omitempty"`
	// These are the fields of a carriedScan.
	Sequences []uint64              `json:"sequences,omitempty"`
	SealedKey *ledger.SealedViewKey `json:"sealed_key,omitempty"`
	Private   []byte                `json:"private,omitempty"`
}

// stageScans adds the start, progress or end of each scan to the next commit.
func (w *wallet) stageScans() {
	var keys []string
	stageScan := func(key string, scan *historyScan, record scanRecord) {
		keys = append(keys, key)
		if !scan.isStaged {
			record.Encoded = scan.page.AppendTo(scan.header.encode(), nil)
			record.Proof, record.Window, record.RequestCount = *scan.proof, scan.window, scan.requestCount
			scan.isStaged = true
			w.stage(key, encodeRecord(record))
		}
	}
	if scan := w.queries.scan; scan != nil {
		stageScan(scanKey, scan, scanRecord{})
	}
	for group, scan := range w.carrier.scans {
		if !scan.isFinished && len(w.carrier.listOpen(group)) > 0 {
			record := scanRecord{Sequences: scan.sequences, SealedKey: scan.sealedKey, Private: scan.private}
			stageScan(formatRecordKey(carriedScanPrefix, uint64(group)), &scan.historyScan, record)
		}
	}
	for _, key := range w.queries.scanKeys {
		if !slices.Contains(keys, key) {
			w.stage(key, nil)
		}
	}
	w.queries.scanKeys = keys
}

// loadScan discards a record that it cannot resume. The wallet then starts a new scan when it needs one.
func (w *wallet) loadScan(key string, data []byte) {
	w.queries.scanKeys = append(w.queries.scanKeys, key)
	var record scanRecord
	if decodeRecord(key, data, &record) != nil {
		return
	}
	scan, reader := historyScan{isStaged: true, requestCount: record.RequestCount}, wire.NewReader(record.Encoded)
	scan.proof, scan.window, scan.header = &record.Proof, record.Window, readCertifiedHeader(reader)
	scan.page.ReadFrom(reader, nil)
	switch {
	case reader.Err() != nil || !scan.page.Verify(record.Proof.Sent):
	case key == scanKey:
		w.queries.scan = &scan
	default:
		carried := &carriedScan{
			historyScan: scan, sequences: record.Sequences, sealedKey: record.SealedKey, private: record.Private,
		}
		w.carrier.setScan(paymentGroupFlag|outbox.Group(record.Proof.Number), carried, 0)
	}
}
