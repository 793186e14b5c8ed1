package orderbook

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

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
	book.config.FindOrder = func(string) *Order { return nil }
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

// Version 0.3.0 stored no ExecutionIndex. Its own parts before ForeignEnd are read as foreign ones.
func TestUpgradedListSkipsOnlyTheAccountsPaidSinceItsStart(t *testing.T) {
	otherPart := paidPart{otherKeyRow, 10}
	for name, test := range map[string]struct {
		parts      []paidPart
		foreignEnd uint64
		expected   Status
	}{
		"paid before the start":   {[]paidPart{otherPart}, 1, StatusQueued},
		"paid before a read part": {[]paidPart{otherPart, firstPart, unrelatedPart}, 3, StatusQueued},
		"paid after a read part":  {[]paidPart{unrelatedPart, firstPart, otherPart}, 3, StatusDismissed},
		"paid after the upgrade":  {[]paidPart{unrelatedPart, otherPart}, 1, StatusDismissed},
	} {
		book, order := buildResolvedList(0, 20, test.parts...)
		book.Orders, book.ForeignEnd, order.FinalAt = []*Order{order}, test.foreignEnd, time.Unix(1, 0)
		book.loadForeign()
		if book.adoptForeignRows(order); order.Rows[15].Status != test.expected {
			t.Errorf("%s: the row is %s, expected %s", name, order.Rows[15].Status, test.expected)
		}
	}
}

// buildCorrection returns a book and a resolved correction of the accounts 100 to 119. Its list has the key of parts,
// and 20 rows with outcome.
func buildCorrection(outcome ledger.Outcome, parts ...paidPart) (_ *Book, list, correction *Order) {
	book, list := buildResolvedList(0, 20, parts...)
	for index := range list.Rows {
		list.Rows[index].setOutcome(outcome)
	}
	_, correction = buildResolvedList(100, 20)
	list.List = &ListLink{Key: list.Key}
	correction.Key, correction.List, correction.IsResolved, correction.PaysAllAccounts = "correction", list.List, true, true
	book.assignSeed(correction)
	book.ForeignEnd, book.config.FindOrder = uint64(len(parts)), func(key string) *Order { return map[string]*Order{list.Key: list}[key] }
	return book, list, correction
}

// Accounts 100 to 109 were paid before another copy began the list, and 110 to 119 by that copy's correction of it.
func TestPayAllOfACorrectionHoldsTheAccountsPaidSinceItsList(t *testing.T) {
	for _, start := range []paidPart{firstPart, {10, 10}} {
		book, _, order := buildCorrection(ledger.OutcomePaidBefore, paidPart{otherKeyRow, 100}, start, paidPart{otherKeyRow, 110})
		if book.compareOrder(order); order.Rows[5].Status != StatusQueued || order.Rows[15].Status != StatusHeld {
			t.Errorf("start %v: the rows are %s and %s, expected queued and held", start, order.Rows[5].Status, order.Rows[15].Status)
		}
	}
}

// Entry 0 has paid accounts 100 to 109, and entry 2 accounts 110 to 119. This copy's first entry of the list follows entry 1.
func TestPayAllOfACorrectionIgnoresOnlyPaymentsBeforeAKnownStart(t *testing.T) {
	withholdEntry := func(book *Book, index int) { book.Foreign[index].Parts, book.Foreign[index].IsWithheld = nil, true }
	for name, test := range map[string]struct {
		outcome  ledger.Outcome
		change   func(book *Book, list *Order)
		expected Status
	}{
		"own list":           {ledger.OutcomeConfirmed, func(*Book, *Order) {}, StatusQueued},
		"held row":           {ledger.OutcomeConfirmed, func(_ *Book, list *Order) { list.Rows[0].Status = StatusHeld }, StatusHeld},
		"dismissed row":      {ledger.OutcomeConfirmed, func(_ *Book, list *Order) { list.Rows[0].Status = StatusDismissed }, StatusHeld},
		"earlier release":    {ledger.OutcomeConfirmed, func(_ *Book, list *Order) { list.ExecutionIndex = 0 }, StatusHeld},
		"withheld before":    {ledger.OutcomeConfirmed, func(book *Book, _ *Order) { withholdEntry(book, 1) }, StatusQueued},
		"withheld after":     {ledger.OutcomeConfirmed, func(book *Book, _ *Order) { withholdEntry(book, 2) }, StatusHeld},
		"unread before":      {ledger.OutcomeConfirmed, func(book *Book, _ *Order) { book.Unread = []IndexRange{{1, 2}} }, StatusQueued},
		"unread after":       {ledger.OutcomeConfirmed, func(book *Book, _ *Order) { book.Unread = []IndexRange{{2, 3}} }, StatusHeld},
		"withheld start":     {ledger.OutcomePaidBefore, func(book *Book, _ *Order) { withholdEntry(book, 1) }, StatusHeld},
		"unread start":       {ledger.OutcomePaidBefore, func(book *Book, _ *Order) { book.Unread = []IndexRange{{1, 2}} }, StatusHeld},
		"rejected file":      {ledger.OutcomeUnknownAccount, func(*Book, *Order) {}, StatusHeld},
		"rejected new week":  {ledger.OutcomeInsufficientFunds, func(_ *Book, list *Order) { list.PaysAllAccounts = true }, StatusQueued},
		"rejected, not file": {ledger.OutcomeInsufficientFunds, func(_ *Book, list *Order) { list.List = nil }, StatusQueued},
	} {
		book, list, order := buildCorrection(test.outcome, paidPart{otherKeyRow, 100}, unrelatedPart, paidPart{otherKeyRow, 110})
		list.ExecutionIndex, list.Rows[1].TransactionID = 2, "own"
		order.IsKeyNew, order.IsCarried = true, true // A code waits for no unread entry.
		test.change(book, list)
		if book.compareOrder(order); order.Rows[5].Status != test.expected || order.Rows[15].Status != StatusHeld {
			t.Errorf("%s: the rows are %s and %s, expected %s and held", name, order.Rows[5].Status, order.Rows[15].Status, test.expected)
		}
	}
}

// The key paid rows 10 to 19 by ResolveHeld, and then rows 0 to 9 by PayAllHeld. The order lacks the file's first row.
func TestEditedListSkipsAPartThatWasResolvedBeforeTheFirst(t *testing.T) {
	book, order := buildResolvedList(1, 29, paidPart{otherKeyRow, 20}, paidPart{10, 10}, firstPart)
	if book.adoptForeignRows(order); order.Rows[15].Status != StatusConfirmed && order.Rows[15].Status != StatusDismissed {
		t.Errorf("the paid row is %s, expected confirmed or dismissed", order.Rows[15].Status)
	}
	if order.Rows[25].Status != StatusQueued {
		t.Errorf("the row of an earlier week is %s, expected queued", order.Rows[25].Status)
	}
}

// The key has paid only rows 10 to 19, by ResolveHeld. The order lacks the file's first row.
func TestEditedListSkipsAPartAfterHeldRows(t *testing.T) {
	lost, list := buildResolvedList(0, 20, paidPart{otherKeyRow, 0})
	lost.holdPaidAccounts(list, 0)
	contents := list.newContents(0, 0)
	addPart(&contents, list, list.listQueuedSpans()[0])

	book, order := buildResolvedList(1, 19, paidPart{otherKeyRow, 0})
	book.Foreign = append(book.Foreign, &ForeignEntry{Index: 1, Sequence: 1, Parts: splitForeignParts(&contents, make([]ledger.Outcome, 10))})
	order.IsResolved, order.PaysAllAccounts = true, true
	if book.compareOrder(order); order.Rows[15].Status == StatusQueued {
		t.Error("the paid row is queued, expected held or final")
	}
	if order.Rows[5].Status != StatusQueued {
		t.Errorf("the row of an earlier week is %s, expected queued", order.Rows[5].Status)
	}
}

// A correction has IsKeyNew, but its list may have begun before the latest maxAwaitedEntries entries.
func TestPayAllOfACorrectionWaitsForEveryUnreadTransaction(t *testing.T) {
	book, order := buildResolvedList(0, 2)
	book.Unread, order.ComparisonEnd, order.List = []IndexRange{{0, 1}}, 2*maxAwaitedEntries, &ListLink{Key: "list"}
	order.IsResolved, order.PaysAllAccounts, order.IsKeyNew = true, true, true
	if count := book.countAwaited(order); count != 1 {
		t.Errorf("%d entries are awaited, expected 1", count)
	}
}

// Another copy's correction has paid the accounts, and no foreign part has a tag of the list's key.
func TestPayAllOfACorrectionHoldsPaidAccountsWithoutTheStartOfItsList(t *testing.T) {
	book, order := buildResolvedList(0, 20, paidPart{otherKeyRow, 10})
	order.IsResolved, order.PaysAllAccounts, order.List = true, true, &ListLink{Key: "list"}
	if book.compareOrder(order); order.Rows[15].Status == StatusQueued {
		t.Error("the corrected row is queued, expected held or final")
	}
}

// Another copy began the list at row 10 by ResolveHeld, and its correction then paid the accounts 100 to 109.
func TestPayAllOfACorrectionHoldsPaidAccountsOfAListBegunAfterHeldRows(t *testing.T) {
	book, order := buildResolvedList(100, 20, paidPart{10, 10}, paidPart{otherKeyRow, 100})
	order.Key, order.Seed, order.List = "correction", nil, &ListLink{Key: order.Key}
	book.assignSeed(order)
	order.IsResolved, order.PaysAllAccounts = true, true
	if book.compareOrder(order); order.Rows[5].Status == StatusQueued {
		t.Error("the corrected row is queued, expected held or final")
	}
}

// The key has paid accounts 0 to 9 without a payout, and a later payout accounts 10 to 19.
func TestResolvedPayoutIgnoresTheRowsOfAnotherPayout(t *testing.T) {
	book, order := buildResolvedList(0, 20, firstPart, paidPart{otherKeyRow, 10})
	book.Foreign[1].Parts[0].IsPayout = true
	order.IsResolved, order.PayoutID = true, make([]byte, len(ledger.PayoutID{}))
	if book.compareOrder(order); order.Rows[5].Status != StatusConfirmed || order.Rows[15].Status != StatusQueued {
		t.Errorf("the rows are %s and %s, expected confirmed and queued", order.Rows[5].Status, order.Rows[15].Status)
	}
}

// Entry 1 has accounts 0 to 9 of the list, which began at entry 3. Its first rejectedCount rows are rejected.
func TestCorrectionIsComparedFromAnyEarlierAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		rejectedCount int
		unread        []IndexRange
		expected      uint64
	}{
		"paid nobody":    {10, nil, 1},
		"paid some rows": {9, nil, 3},
		"unread entry":   {0, []IndexRange{{2, 3}}, 2},
	} {
		book, list, _ := buildCorrection(ledger.OutcomeConfirmed, unrelatedPart, paidPart{otherKeyRow, 0})
		copy(book.Foreign[1].Parts[0].Outcomes, slices.Repeat([]ledger.Outcome{ledger.OutcomeInsufficientFunds}, test.rejectedCount))
		book.Unread, list.BaseCount, list.IsRepeat = test.unread, 3, true
		if index := book.FindFirstCompared(list); index != test.expected {
			t.Errorf("%s: FirstCompared is %d, expected %d", name, index, test.expected)
		}
	}
}

// Entry 0 has paid accounts 0 to 9 under another key.
func TestPayoutWithANewKeyIsHeldOnlyByOwnMoney(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(book *Book, order *Order)
		expected Status
	}{
		"own money":      {func(*Book, *Order) {}, StatusHeld},
		"confirmed":      {func(_ *Book, order *Order) { order.IsRepeat = true }, StatusQueued},
		"single payment": {func(_ *Book, order *Order) { order.Rows = order.Rows[:1] }, StatusQueued},
		"other accounts": {func(_ *Book, order *Order) { order.Rows = order.Rows[10:] }, StatusQueued},
		"earlier payout": {func(book *Book, _ *Order) { book.Foreign[0].Parts[0].IsPayout = true }, StatusQueued},
		"long history":   {func(book *Book, _ *Order) { book.Foreign, book.Unread = nil, []IndexRange{{0, 1000}} }, StatusHeld},
	} {
		book, order := buildResolvedList(0, 20, paidPart{otherKeyRow, 0})
		book.ForeignEnd, book.NextSequence = 1000, 1000
		order.IsKeyNew, order.PayoutID, order.parts = true, make([]byte, len(ledger.PayoutID{})), nil
		test.change(book, order)
		book.requireComparison(order)
		if book.holdIfExpired(order); order.ComparisonEnd > 0 || order.summarizeRows() != test.expected {
			t.Errorf("%s: the payout is %s with ComparisonEnd %d, expected %s and 0", name, order.summarizeRows(), order.ComparisonEnd, test.expected)
		}
	}
}

// Only a part without a payout that starts the key makes a later tag proof of the key. This one matches by chance.
func TestResolvedPayoutAdoptsNoRowWithoutItsKeyInOwnMoney(t *testing.T) {
	book, order := buildResolvedList(0, 20, firstPart, paidPart{5, 9000})
	book.Foreign[0].Parts[0].IsPayout = true
	book.Foreign[1].Parts[0].Rows[9].Recipient = 14
	order.IsResolved, order.IsRepeat, order.PayoutID = true, true, make([]byte, len(ledger.PayoutID{}))
	if book.compareOrder(order); order.Rows[14].Status != StatusQueued {
		t.Errorf("the row is %s, expected queued", order.Rows[14].Status)
	}
}

// A part after held rows has the tag of row 0. A cancellation with another tag would be no repeat of it for the ledger.
func TestCancellationKeepsTheTagOfAPartAfterHeldRows(t *testing.T) {
	m := newListModel(t, 0)
	book := m.books[0]
	list := m.addList(book, 4)
	list.Rows[0].Status = StatusHeld
	m.applyProof(book, 0)
	sent, err := signPacket(book, 1)[0].Decode()
	requireNoError(t, err)
	book.Cancel(list)
	cancellation, err := book.Transactions[0].Signed.Decode()
	requireNoError(t, err)
	if len(book.Transactions[0].Superseded) != 1 || cancellation.Parts[0].Tag != sent.Parts[0].Tag {
		t.Errorf("the cancellation has the parts %+v, expected a new version with the tag of %+v", cancellation.Parts, sent.Parts)
	}
}
