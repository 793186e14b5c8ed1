package state

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/ledger"
)

// orderRecord is one of four types, which its low byte tells apart. Format 3 has only the first and the last.
//
//	type   high 56 bits                                         low byte
//	group  the part's fingerprint + the group's index           0x80 if cancelled, else bit i is set if row i was paid
//	row    tag (24), recipient (21), sent entry's index (11)    0x82 + rowHasID + rowIsUnpaid + rowIsOfLatestList
//	ID     H(ID) (40), H(row) (16)                              0xc0 + 4 * the next 4 bits of H(row) + the result
//	list   sent entry's index                                   0xff
//
// A group is up to recordRowCount rows of a part without an ID. A row that its payout had paid counts as paid. A list's
// tag record is the group record of a part with that tag and no rows.
type orderRecord uint64

const (
	recordSize      = 8
	recordRowCount  = 7
	recordPaid      = 1
	recordCancelled = 1 << recordRowCount
	recordStep      = 1 << 8
	listStartMarker = 0xff

	rowMarker, rowHasID, rowIsUnpaid, rowIsOfLatestList = 0x82, 1, 4, 8

	rowIndexCount    = 1 << 11 // exceeds the entries of two generations
	rowRecipientStep = rowIndexCount * recordStep
	rowTagStep       = ledger.MaxAccounts * rowRecipientStep

	idMarker, idResultMask, idCancelled = 0xc0, 3, 2
	// filterStep separates the high 40 bits, which every query includes.
	filterStep = 1 << 24
)

func (r orderRecord) isRow() bool {
	return r%recordStep&^(rowHasID|rowIsUnpaid|rowIsOfLatestList) == rowMarker
}

// getFilterKey is 0 for the row record of a part with an ID, so that such a part takes one entry of a recordFilter.
// Only transactions of earlier releases look those records up.
func (r orderRecord) getFilterKey() uint64 {
	if r.isRow() && r&rowHasID != 0 {
		return 0
	}
	return uint64(r/filterStep) + 1
}

// recordQuery selects the records that equal pattern in all bits but those of ignored.
type recordQuery struct{ pattern, ignored orderRecord }

// matchRecord also requires equal filter keys, so that no result depends on which records are behind a filter.
func (q recordQuery) matchRecord(record orderRecord) bool {
	return (record^q.pattern)&^q.ignored == 0 && record.getFilterKey() == q.pattern.getFilterKey()
}

func buildGroupQuery(key orderRecord) recordQuery { return recordQuery{key, recordStep - 1} }

// buildRowPrefix returns a row record without the index and the low byte.
func buildRowPrefix(tag ledger.OrderTag, recipient uint32) orderRecord {
	tagValue := orderRecord(tag[0])<<16 | orderRecord(tag[1])<<8 | orderRecord(tag[2])
	return tagValue*rowTagStep | orderRecord(recipient%ledger.MaxAccounts)*rowRecipientStep
}

// buildRowQuery selects the paid rows of parts without an ID, or all rows of parts with one.
func buildRowQuery(tag ledger.OrderTag, recipient uint32, hasID bool) recordQuery {
	query := recordQuery{buildRowPrefix(tag, recipient) | rowMarker, rowRecipientStep - recordStep + rowIsOfLatestList}
	if hasID {
		query.pattern, query.ignored = query.pattern|rowHasID, query.ignored|rowIsUnpaid
	}
	return query
}

func hashToRecord(data []byte) orderRecord {
	digest := sha256.Sum256(data)
	return orderRecord(binary.BigEndian.Uint64(digest[:]))
}

// buildIDRecord takes the low byte of a group record as result.
func buildIDRecord(id ledger.OrderID, row ledger.Output, result orderRecord) orderRecord {
	var buffer [24]byte
	preimage := binary.AppendUvarint(binary.AppendUvarint(append(buffer[:0], id[:]...), uint64(row.Recipient)), row.Amount)
	rowHash := hashToRecord(preimage) >> 44
	if result == recordCancelled {
		result = idCancelled
	}
	return hashToRecord(id[:])/filterStep*filterStep | rowHash>>4*recordStep | idMarker | rowHash%16<<2 | result
}

// getIDResult returns the result that buildIDRecord took.
func (r orderRecord) getIDResult() orderRecord {
	if r&idCancelled != 0 {
		return recordCancelled
	}
	return r & recordPaid
}

func buildIDQuery(id ledger.OrderID, row ledger.Output) recordQuery {
	return recordQuery{buildIDRecord(id, row, 0), idResultMask}
}

// buildPaidIDQuery selects the paid ID records of id, whatever their row.
func buildPaidIDQuery(id ledger.OrderID) recordQuery {
	return recordQuery{hashToRecord(id[:])/filterStep*filterStep | idMarker | recordPaid, (filterStep - 1) &^ (idMarker | idResultMask)}
}
