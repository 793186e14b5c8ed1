package client

import (
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Invariant: a session may end after any reply, so what a reply has achieved is stored, and the next session
// starts with the request whose turn it is (turnRecord).

// scanStore keeps the stored records of the unfinished scans current.
type scanStore struct {
	batch          *recordBatch
	carrier        *codeCarrier
	scanner        *sentScanner
	carriedScanner *carriedScanner

	storedKeys []string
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
func (s *scanStore) stageScans() {
	var keys []string
	stageScan := func(key string, scan *historyScan, record scanRecord) {
		keys = append(keys, key)
		if !scan.isStaged {
			record.Encoded = scan.page.AppendTo(scan.header.encode(), nil)
			record.Proof, record.Window, record.RequestCount = *scan.proof, scan.window, scan.requestCount
			scan.isStaged = true
			s.batch.stage(key, encodeRecord(record))
		}
	}
	if scan := s.scanner.scan; scan != nil {
		stageScan(scanKey, scan, scanRecord{})
	}
	for group, scan := range s.carriedScanner.scans {
		if !scan.isFinished && len(s.carrier.listOpen(group)) > 0 {
			record := scanRecord{Sequences: scan.sequences, SealedKey: scan.sealedKey, Private: scan.private}
			stageScan(formatRecordKey(carriedScanPrefix, uint64(group)), &scan.historyScan, record)
		}
	}
	for _, key := range s.storedKeys {
		if !slices.Contains(keys, key) {
			s.batch.stage(key, nil)
		}
	}
	s.storedKeys = keys
}

// loadScan discards a record that it cannot resume. The wallet then starts a new scan when it needs one.
func (s *scanStore) loadScan(key string, data []byte) {
	s.storedKeys = append(s.storedKeys, key)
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
		s.scanner.scan = &scan
	default:
		carried := &carriedScan{
			historyScan: scan, sequences: record.Sequences, sealedKey: record.SealedKey, private: record.Private,
		}
		s.carriedScanner.setScan(paymentGroupFlag|outbox.Group(record.Proof.Number), carried, 0)
	}
}
