package client

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// Invariant: a session may end after any reply, so what a reply has achieved is stored, and the next session
// starts with the request whose turn it is. A resumed scan proves outcomes, but its proof is old and never counts
// as the account check.

// turnRecord decides between requests that compete for a packet.
type turnRecord struct {
	// NextGroup is Outbox.NextGroup.
	NextGroup outbox.Group `json:"next_group,omitempty"`
	// WasQuery is set if the previous request was the wallet's own query.
	WasQuery bool `json:"was_query,omitempty"`
	// IsCheckNext alternates the account check with the pages of a resumed scan.
	IsCheckNext bool `json:"check_next,omitempty"`
}

// advanceTurn records the request of the current packet. It causes a write only if requests compete.
func (w *wallet) advanceTurn(planned plannedQuery, isQuery bool) {
	w.turn = turnRecord{w.outbox.NextGroup, isQuery, w.turn.IsCheckNext != (isQuery && planned.check != nil)}
	groupCount := w.outbox.CountGroups()
	if isContended := groupCount > 1 || planned.query != nil && (groupCount == 1 || planned.isSigningBlocked); isContended && w.turn != w.storedTurn {
		w.storedTurn = w.turn
		w.stage(turnKey, encodeRecord(w.turn))
	}
}

// scanRecord is the stored form of a historyScan.
type scanRecord struct {
	// Encoded holds the block proof, the roster changes and the page.
	Encoded      []byte              `json:"encoded"`
	Proof        ledger.AccountProof `json:"proof"`
	Sequences    []uint64            `json:"sequences,omitempty"`
	RequestCount int                 `json:"request_count,omitempty"`
	// SealedKey and Private are those of a carriedScan.
	SealedKey *ledger.SealedViewKey `json:"sealed_key,omitempty"`
	Private   []byte                `json:"private,omitempty"`
}

// stageScans adds the start, progress or end of each scan to the next commit.
func (w *wallet) stageScans() {
	var keys []string
	stageScan := func(key string, scan *historyScan, record scanRecord) {
		if keys = append(keys, key); !scan.isStaged {
			record.Encoded = scan.page.AppendTo(wire.AppendList(scan.header.proof.Append(nil), scan.header.transitions), nil)
			record.Proof, record.Sequences, record.RequestCount, scan.isStaged = *scan.proof, scan.sequences, scan.requestCount, true
			w.stage(key, encodeRecord(record))
		}
	}
	if scan := w.queries.scan; scan != nil {
		stageScan(scanKey, scan, scanRecord{})
	}
	for group, scan := range w.carrier.scans {
		if !scan.isFinished && len(w.carrier.listOpen(group)) > 0 {
			stageScan(formatRecordKey(carriedScanPrefix, uint64(group)), &scan.historyScan, scanRecord{SealedKey: scan.sealedKey, Private: scan.private})
		}
	}
	for _, key := range w.scanKeys {
		if !slices.Contains(keys, key) {
			w.stage(key, nil)
		}
	}
	w.scanKeys = keys
}

// loadScan discards a record that it cannot resume. The wallet then starts a new scan when it needs one.
func (w *wallet) loadScan(key string, data []byte) {
	w.scanKeys = append(w.scanKeys, key)
	var record scanRecord
	if decodeRecord(key, data, &record) != nil {
		return
	}
	scan, reader := historyScan{sequences: record.Sequences, isStaged: true, isResumed: true, requestCount: record.RequestCount}, wire.NewReader(record.Encoded)
	scan.proof, scan.header.proof = &record.Proof, chain.ReadBlockProof(reader)
	scan.header.transitions = wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	switch scan.page.ReadFrom(reader, nil); {
	case reader.Err() != nil || !scan.page.Verify(record.Proof.Sent):
	case key == scanKey:
		w.queries.scan = &scan
	default:
		w.carrier.setScan(paymentGroupFlag|outbox.Group(record.Proof.Number), &carriedScan{historyScan: scan, sealedKey: record.SealedKey, private: record.Private}, 0)
	}
}

// isResumedProof reports whether proven comes from an earlier session.
func (w *wallet) isResumedProof(proven *provenPage) bool {
	scan := w.queries.scan
	return scan != nil && scan.isResumed && scan.proof == proven.proof
}
