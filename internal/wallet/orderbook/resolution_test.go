package orderbook

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// paidPart describes a foreign part that has paid ten accounts from rowIndex on, with the order's tag for tagRow. A part
// of another key whose tag collides is equal to it.
type paidPart struct{ tagRow, rowIndex int }

// otherKeyRow is a paidPart.tagRow that no list has.
const otherKeyRow = 1 << 30

var firstPart, unrelatedPart = paidPart{}, paidPart{otherKeyRow, 9000}

// buildResolvedList returns a book whose foreign entries are parts, and a list of rowCount accounts from firstAccount on.
func buildResolvedList(firstAccount, rowCount int, parts ...paidPart) (*Book, *Order) {
	book, order := &Book{config: Config{Key: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}}, &Order{Key: "week"}
	for index := range rowCount {
		order.Rows = append(order.Rows, Row{Recipient: uint32(firstAccount + index), Amount: 5, Status: StatusQueued})
	}
	book.assignSeed(order)
	for index, part := range parts {
		tag := order.getTag(Span{FirstRow: part.tagRow})
		foreign := ForeignPart{Tag: tag[:], Outcomes: slices.Repeat([]ledger.Outcome{ledger.OutcomeConfirmed}, 10)}
		for offset := range foreign.Outcomes {
			foreign.Rows = append(foreign.Rows, ledger.Output{Recipient: uint32(part.rowIndex + offset), Amount: 5})
		}
		book.Foreign = append(book.Foreign, &ForeignEntry{Index: uint64(index), Sequence: uint64(index), Parts: []ForeignPart{foreign}})
	}
	return book, order
}

func TestRowIsNotConfirmedByATagThatMayMatchByChance(t *testing.T) {
	for name, test := range map[string]struct {
		parts    []paidPart
		expected Status
	}{
		"lone moved part":         {[]paidPart{firstPart, unrelatedPart, {17_000, 5000}}, StatusDismissed},
		"after a part of the key": {[]paidPart{firstPart, {17_000, 5000}}, StatusDismissed},
		"lone shifted part":       {[]paidPart{firstPart, unrelatedPart, {5100, 5000}}, StatusDismissed},
		"repeated part":           {[]paidPart{firstPart, {17_000, 5000}, {17_000, 5000}}, StatusDismissed},
		"consecutive parts":       {[]paidPart{firstPart, unrelatedPart, {17_000, 5000}, {17_010, 300}}, StatusDismissed},
		"later key":               {[]paidPart{firstPart, {otherKeyRow, 5000}}, StatusDismissed},
		"unshifted part":          {[]paidPart{firstPart, unrelatedPart, {5000, 5000}}, StatusConfirmed},
		"continuing part":         {[]paidPart{firstPart, unrelatedPart, {10, 300}, {20, 5000}}, StatusConfirmed},
		"earlier key":             {[]paidPart{{otherKeyRow, 5000}, firstPart}, StatusQueued},
		"unused key":              {[]paidPart{{otherKeyRow, 5000}}, StatusQueued},
	} {
		book, order := buildResolvedList(0, 10_000, test.parts...)
		if book.adoptForeignRows(order); order.Rows[5000].Status != test.expected || order.Rows[5010].Status != StatusQueued {
			t.Errorf("%s: the rows are %s and %s, expected %s and queued", name, order.Rows[5000].Status, order.Rows[5010].Status, test.expected)
		}
	}
}

// The key paid rows 0 to 9 of a long file, and after an edit its rows from 160 on. The order has few rows of that file.
func TestShortenedListSkipsAPartBeyondItsLength(t *testing.T) {
	for _, rowCount := range []int{1, 5} {
		book, order := buildResolvedList(161-rowCount, rowCount, firstPart, paidPart{160, 160})
		book.adoptForeignRows(order)
		if index := slices.IndexFunc(order.Rows, func(row Row) bool { return row.Status != StatusQueued }); index != rowCount-1 {
			t.Errorf("the rows are %+v, expected all but the last to be queued", order.Rows)
		}
	}
}

func TestResolvedListSkipsAPartThatExecutedBeforeTheFirst(t *testing.T) {
	book, order := buildResolvedList(0, 1000, paidPart{otherKeyRow, 700}, paidPart{600, 500}, firstPart)
	book.Foreign[1].Sequence, book.Foreign[2].Sequence = 2, 1
	if book.adoptForeignRows(order); order.Rows[500].Status != StatusDismissed || order.Rows[700].Status != StatusQueued {
		t.Errorf("the rows are %s and %s, expected dismissed and queued", order.Rows[500].Status, order.Rows[700].Status)
	}
}

// An undisclosed entry stops PayAllHeld only for a key that is known to be used, or no new week could be paid.
func TestUndisclosedEntryHoldsAResolvedList(t *testing.T) {
	for name, test := range map[string]struct {
		part            paidPart
		paysAllAccounts bool
		expected        Status
	}{
		"pay":                  {unrelatedPart, false, StatusHeld},
		"pay all, used key":    {firstPart, true, StatusHeld},
		"pay all, unknown key": {unrelatedPart, true, StatusQueued},
	} {
		book, order := buildResolvedList(0, 20, test.part)
		book.Foreign = append(book.Foreign, &ForeignEntry{Index: 1, Sequence: 1, IsWithheld: true})
		order.IsResolved, order.PaysAllAccounts = true, test.paysAllAccounts
		if book.compareOrder(order); order.Rows[15].Status != test.expected {
			t.Errorf("%s: the row is %s, expected %s", name, order.Rows[15].Status, test.expected)
		}
	}
}
