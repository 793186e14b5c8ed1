package orderbook

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// paidPart describes a foreign part with ten rows of the order from rowIndex on, and the order's tag for tagRow. A part
// of another key whose tag collides is equal to it.
type paidPart struct {
	tagRow, rowIndex int
	isListStart      bool
}

// resolveAfterParts returns the status of row 5000 of a released list, whose key has paid its first part before parts.
func resolveAfterParts(parts ...paidPart) Status {
	book, order := new(Book), &Order{Seed: []byte("seed")}
	for index := range uint32(10_000) {
		order.Rows = append(order.Rows, Row{Recipient: index, Amount: 5, Status: StatusQueued})
	}
	for index, part := range append([]paidPart{{}}, parts...) {
		tag := order.getTag(Span{FirstRow: part.tagRow})
		book.Foreign = append(book.Foreign, &ForeignEntry{Index: uint64(index), Sequence: uint64(index), Parts: []ForeignPart{{
			Tag: tag[:], IsListStart: part.isListStart, Rows: order.ListOutputs(part.rowIndex, 10),
			Outcomes: slices.Repeat([]ledger.Outcome{ledger.OutcomeConfirmed}, 10),
		}}})
	}
	book.adoptForeignRows(order)
	return order.Rows[5000].Status
}

var unrelatedPart = paidPart{tagRow: 1 << 30, rowIndex: 9000}

func TestRowIsNotConfirmedByATagThatMayMatchByChance(t *testing.T) {
	for name, test := range map[string]struct {
		parts    []paidPart
		expected Status
	}{
		"distant list start":      {[]paidPart{unrelatedPart, {17_000, 5000, true}}, StatusDismissed},
		"after a part of the key": {[]paidPart{{17_000, 5000, false}}, StatusDismissed},
		"lone shifted part":       {[]paidPart{unrelatedPart, {5100, 5000, false}}, StatusDismissed},
		"repeated part":           {[]paidPart{{17_000, 5000, true}, {17_000, 5000, true}}, StatusDismissed},
		"unshifted part":          {[]paidPart{unrelatedPart, {5000, 5000, false}}, StatusConfirmed},
		"shifted list start":      {[]paidPart{unrelatedPart, {5100, 5000, true}}, StatusConfirmed},
		"consecutive parts":       {[]paidPart{unrelatedPart, {17_000, 5000, false}, {17_010, 300, false}}, StatusConfirmed},
		"other key":               {[]paidPart{{1 << 30, 5000, true}}, StatusQueued},
	} {
		if status := resolveAfterParts(test.parts...); status != test.expected {
			t.Errorf("%s: the row is %s, expected %s", name, status, test.expected)
		}
	}
}

func TestKnownIssueResolvedListMissesALoneMovedPart(t *testing.T) {
	var violation error
	if status := resolveAfterParts(unrelatedPart, paidPart{17_000, 5000, false}); status == StatusQueued {
		violation = fmt.Errorf("a row that its key has paid is %s", status)
	}
	knownissue.ExpectFailure(t, violation)
}

// The key paid rows 0 to 9 of a long file, and after an edit its row 160. The order has only five rows of that file.
func TestKnownIssueShortenedListMissesAPartBeyondItsLength(t *testing.T) {
	book, order := new(Book), &Order{Seed: []byte("seed")}
	for index := range uint32(5) {
		order.Rows = append(order.Rows, Row{Recipient: 158 + index, Amount: 5, Status: StatusQueued})
	}
	for index, span := range []struct{ firstRow, rowCount int }{{0, 10}, {160, 1}} {
		tag := order.getTag(Span{FirstRow: span.firstRow})
		part := ForeignPart{Tag: tag[:], IsListStart: true}
		for offset := range span.rowCount {
			part.Rows = append(part.Rows, ledger.Output{Recipient: uint32(span.firstRow + offset), Amount: 5})
			part.Outcomes = append(part.Outcomes, ledger.OutcomeConfirmed)
		}
		book.Foreign = append(book.Foreign, &ForeignEntry{Index: uint64(index), Sequence: uint64(index), Parts: []ForeignPart{part}})
	}
	book.adoptForeignRows(order)
	var violation error
	if status := order.Rows[2].Status; status == StatusQueued {
		violation = fmt.Errorf("a row that its key has paid is %s", status)
	}
	knownissue.ExpectFailure(t, violation)
}
