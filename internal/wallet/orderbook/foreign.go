package orderbook

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Invariant: every entry before Account.Base is the Book's own, is in Account.Unread, or has been read into
// Book.Foreign.

// IndexRange names the entries of the sent history from First to before End.
type IndexRange struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// ForeignEntry is the stored form of a transaction of another copy, or of an earlier key.
type ForeignEntry struct {
	Index    uint64 `json:"index"`
	Sequence uint64 `json:"sequence"`
	// Parts is empty if no page discloses the transaction. It may then have paid anything.
	Parts []ForeignPart `json:"parts,omitempty"`
	// IsWithheld marks an entry without Parts that an exit of a later release may disclose.
	IsWithheld bool `json:"withheld,omitempty"`
	// MaxHeight is at least the height of the entry's block, or 0 if it is unknown.
	MaxHeight uint64 `json:"max_height,omitempty"`

	// transactionID is not stored. Only a withheld entry needs it, and each session reads that again.
	transactionID chain.Hash
}

// ForeignPart is a part of a ForeignEntry, or all rows of a transaction without tags.
type ForeignPart struct {
	Tag         []byte             `json:"tag,omitempty"`
	ID          []byte             `json:"order_id,omitempty"`
	Fingerprint ledger.Fingerprint `json:"fingerprint,omitempty"`
	Rows        []ledger.Output    `json:"rows"`
	Outcomes    []ledger.Outcome   `json:"outcomes"`
	IsPayout    bool               `json:"payout,omitempty"`
	// IsListPart distinguishes one row of a list from a single payment.
	IsListPart bool `json:"list_part,omitempty"`
}

// loadForeign marks everything up to ForeignEnd as unread if an earlier release stored the account, and any withheld
// entry. It resets KeyStart if the account's key is another one.
func (b *Book) loadForeign() {
	for _, order := range b.Orders {
		// Version 0.3.0 kept no trace of a resolved list's start, so any of its partly executed lists may have had one.
		if len(b.PublicKey) == 0 && !order.FinalAt.IsZero() && order.getCheckOfRows() == ledger.CheckTags {
			b.MarkChanged(order)
			order.HasStarted = true
			// Any part of it before ForeignEnd is read again below, and listPartsSinceStart then starts at that part.
			order.ExecutionIndex = cmp.Or(order.ExecutionIndex, b.ForeignEnd)
		}
	}
	if len(b.PublicKey) == 0 && b.ForeignEnd > 0 {
		b.Unread, b.ReplacedEnd = []IndexRange{{0, b.ForeignEnd}}, b.ForeignEnd
		for _, order := range b.Orders {
			b.requireComparison(order)
		}
	}
	b.Foreign = slices.DeleteFunc(b.Foreign, func(entry *ForeignEntry) bool {
		if entry.IsWithheld && b.CountUnread(entry.Index, entry.Index+1) == 0 {
			b.Unread = append(b.Unread, IndexRange{entry.Index, entry.Index + 1})
		}
		return entry.IsWithheld
	})
	slices.SortFunc(b.Unread, func(a, b IndexRange) int { return cmp.Compare(a.First, b.First) })
	if key := ledger.GetPublicKey(b.config.Key); !bytes.Equal(b.PublicKey, key[:]) {
		if isNewAccount := len(b.PublicKey) == 0 && b.Synchronized && b.NextSequence == 0; !isNewAccount {
			b.KeyStart = math.MaxUint64
		}
		b.PublicKey = key[:]
	}
}

// addUnread must precede the move of Base to end. own holds the Book's entries in between.
func (b *Book) addUnread(end uint64, own []SettledEntry) {
	first := b.Base.Count
	for _, next := range append(slices.Clip(own), SettledEntry{Index: end}) {
		if last := len(b.Unread) - 1; last >= 0 && b.Unread[last].End == first {
			b.Unread[last].End = next.Index
		} else if first < next.Index {
			b.Unread = append(b.Unread, IndexRange{first, next.Index})
		}
		first = next.Index + 1
	}
	b.ForeignEnd = end
	for _, order := range b.Orders {
		// Once only, or a busy copy would starve the order. Its limit covers what other copies do afterwards.
		if !order.HasSeenForeign {
			b.MarkChanged(order)
			order.HasSeenForeign, order.IsResolved = true, false
			b.requireComparison(order)
		} else if order.skipsRowsOfKey() && !order.CancelRequested { // Neither its limit nor the ledger covers own money.
			b.requireComparison(order)
		}
	}
}

// CountUnread returns the number of unread entries from index first to before end.
func (b *Book) CountUnread(first, end uint64) (count uint64) {
	for _, unread := range b.Unread {
		if from, to := max(first, unread.First), min(end, unread.End); from < to {
			count += to - from
		}
	}
	return count
}

// markRead removes index from Unread, and reports whether it was there.
func (b *Book) markRead(index uint64) bool {
	position := slices.IndexFunc(b.Unread, func(unread IndexRange) bool { return unread.First <= index && index < unread.End })
	if position < 0 {
		return false
	}
	rest := []IndexRange{{b.Unread[position].First, index}, {index + 1, b.Unread[position].End}}
	rest = slices.DeleteFunc(rest, func(unread IndexRange) bool { return unread.First == unread.End })
	b.Unread = slices.Replace(b.Unread, position, position+1, rest...)
	return true
}

// startCursor makes the reading start at end, unless it is in progress. No query can name a position without a height.
func (b *Book) startCursor(end ledger.Checkpoint) {
	if b.Cursor.Count == 0 && end.Height != 0 && b.CountUnread(0, end.Count) > 0 {
		b.Cursor, b.PreviousCursor = end, end
	}
}

// ReadPage takes the unread entries of a verified page, and returns them. An entry without its transaction stays
// unread, since another exit may disclose it, unless it is of format 1 or acceptsUndisclosed is set.
func (b *Book) ReadPage(packet uint64, page *ledger.Page, acceptsUndisclosed bool) (read []ledger.SentEntry) {
	if len(b.Unread) == 0 {
		return nil
	}
	for offset, entry := range slices.Backward(page.Sent) {
		index := page.Start.Count + uint64(offset)
		if (entry.Transaction != nil || entry.IsFormat1 || acceptsUndisclosed) && b.markRead(index) {
			b.lowerKeyStart(index, &entry)
			if b.config.IsOwn == nil || !b.config.IsOwn(&entry) {
				b.addForeign(index, &entry)
				read = append(read, entry)
			}
		}
	}
	switch {
	case b.CountUnread(0, b.Cursor.Count) == 0:
		b.Cursor, b.PreviousCursor = ledger.Checkpoint{}, ledger.Checkpoint{}
	case page.Start.Count < b.Cursor.Count && page.Start.Height != 0 && b.CountUnread(page.Start.Count, b.Cursor.Count) == 0:
		b.Cursor, b.PreviousCursor = page.Start, b.Cursor
	}
	for _, order := range b.Orders {
		if order.ComparisonEnd > 0 {
			order.delayAfter(packet)
		}
	}
	b.holdExpired()
	return read
}

func (b *Book) lowerKeyStart(index uint64, entry *ledger.SentEntry) {
	if contents, err := entry.Transaction.Decode(); err == nil && index < b.KeyStart && b.isSignedByKey(entry, &contents) {
		b.KeyStart = index
	}
}

// addForeign records entry, unless it has no effect on any order.
func (b *Book) addForeign(index uint64, entry *ledger.SentEntry) {
	foreign := &ForeignEntry{Index: index, Sequence: entry.Sequence, MaxHeight: b.ProvenHeight, transactionID: entry.ID}
	if outcomes, verdict := entry.Match(entry.Transaction); verdict == ledger.VerdictSame {
		contents, _ := entry.Transaction.Decode() // Match has decoded it.
		isRefused := func(part ForeignPart) bool {
			return len(part.Rows) == 0 || part.Outcomes[0] == ledger.OutcomeStaleCheck || part.Outcomes[0] == ledger.OutcomeOrderConflict
		}
		if foreign.Parts = slices.DeleteFunc(splitForeignParts(&contents, outcomes), isRefused); len(foreign.Parts) == 0 {
			return
		}
	}
	foreign.IsWithheld = len(foreign.Parts) == 0 && !entry.IsFormat1
	b.Foreign, b.changes.Foreign = append(b.Foreign, foreign), append(b.changes.Foreign, foreign)
}

func splitForeignParts(contents *ledger.UnsignedTransaction, outcomes []ledger.Outcome) (parts []ForeignPart) {
	rows, isPayout := contents.Outputs, contents.Kind == ledger.KindPayout
	if len(contents.Parts) == 0 {
		return []ForeignPart{{Rows: rows, Outcomes: outcomes, IsPayout: isPayout}}
	}
	for _, part := range contents.Parts {
		count := part.RowCount
		fingerprint := ledger.ComputeFingerprint(part.Tag, contents.Payout, rows[:count])
		foreign := ForeignPart{Tag: part.Tag[:], Fingerprint: fingerprint, Rows: rows[:count], Outcomes: outcomes[:count], IsPayout: isPayout}
		foreign.IsListPart = contents.Check != ledger.CheckNone
		if part.HasID() {
			foreign.ID = part.ID[:]
		}
		parts = append(parts, foreign)
		rows, outcomes = rows[count:], outcomes[count:]
	}
	return parts
}

// isSignedByKey reports whether the Book's key reproduces the transaction's ID. A page omits the rest of the signature.
// The ID of a sale's payment is not reproduced if it has a SelectSaleCommitment, as those of version 0.3.0 do.
func (b *Book) isSignedByKey(entry *ledger.SentEntry, contents *ledger.UnsignedTransaction) bool {
	if contents.Encoding == ledger.EncodingSalted {
		return false
	}
	var laterParts []ledger.Fingerprint
	if contents.Check == ledger.CheckListStart {
		later := slices.DeleteFunc(slices.Clone(b.Foreign), func(other *ForeignEntry) bool {
			return other.Sequence <= entry.Sequence || other.Sequence > entry.Sequence+ledger.OrderSpan || len(other.Parts) == 0
		})
		slices.SortFunc(later, func(a, b *ForeignEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
		for _, other := range later {
			laterParts = append(laterParts, other.Parts[0].Fingerprint)
		}
	}
	for count := range len(laterParts) + 1 {
		signed, _, err := contents.SignHedged(b.config.ChainID, b.config.Key, nil, hashFingerprints(laterParts[:count]))
		if err == nil && signed.ComputeID() == entry.ID {
			return true
		}
	}
	return false
}

// isPaid reports whether outcome means that the row's recipient has been paid.
func isPaid(outcome ledger.Outcome) bool {
	return outcome == ledger.OutcomeConfirmed || outcome == ledger.OutcomePaidBefore || outcome == ledger.OutcomeAlreadyPaid
}

// HasForeignPayment reports whether a foreign entry that the Book has read paid output.
func (b *Book) HasForeignPayment(output ledger.Output) bool {
	for _, entry := range b.Foreign {
		for _, part := range entry.Parts {
			for index, row := range part.Rows {
				if row == output && isPaid(part.Outcomes[index]) {
					return true
				}
			}
		}
	}
	return false
}
