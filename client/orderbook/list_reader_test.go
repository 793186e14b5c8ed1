package orderbook

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// testPart is a transaction that pays the recipient with its sequence number. list is 0 for a single payment.
type testPart struct {
	sequence uint64
	list     byte
	isRetry  bool
}

func buildPage(t *testing.T, firstIndex uint64, parts []testPart) *ledger.Page {
	page := &ledger.Page{Start: ledger.Checkpoint{Count: firstIndex}}
	for _, part := range parts {
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindPayment, Sequence: part.sequence, Outputs: []ledger.Output{{Recipient: uint32(part.sequence), Amount: 1}},
			Orders: []ledger.OrderPart{{ID: ledger.OrderID{1, part.list}, RowCount: 1, IsList: part.list > 0, IsContinuation: part.isRetry}},
		}
		signed, err := contents.Sign(chain.Hash{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		if err != nil {
			t.Fatal(err)
		}
		page.Sent = append(page.Sent, ledger.BuildSentEntry(signed, signed.ComputeID(), &contents, []ledger.Outcome{ledger.OutcomeConfirmed}))
	}
	return page
}

func TestListReaderEndsOnlyBeforeTheFirstPartOfTheLatestList(t *testing.T) {
	for name, testCase := range map[string]struct {
		parts      []testPart // in the order of their execution
		expected   []uint32
		isFinished bool
	}{
		"after another list":  {[]testPart{{3, 1, false}, {4, 0, false}, {5, 2, false}, {6, 2, false}, {7, 0, false}}, []uint32{5, 6}, true},
		"reordered":           {[]testPart{{3, 1, false}, {5, 2, false}, {6, 2, false}, {4, 1, false}, {7, 2, false}}, []uint32{5, 6, 7}, true},
		"retry":               {[]testPart{{3, 1, false}, {4, 2, false}, {5, 3, false}, {6, 2, true}}, []uint32{4, 6}, true},
		"start is not read":   {[]testPart{{4, 1, false}, {5, 2, true}}, []uint32{5}, false},
		"a number is missing": {[]testPart{{3, 1, false}, {5, 2, false}}, []uint32{5}, false},
	} {
		var reader ListReader
		page := buildPage(t, 3, testCase.parts)
		reader.Start(page.ComputeEnd())
		reader.ReadPage(page)
		var recipients []uint32
		for _, row := range reader.List.Rows {
			recipients = append(recipients, row.Recipient)
		}
		if slices.Sort(recipients); !slices.Equal(recipients, testCase.expected) || reader.IsFinished != testCase.isFinished {
			t.Errorf("%s: the list has %v and IsFinished is %v, expected %v and %v", name, recipients, reader.IsFinished, testCase.expected, testCase.isFinished)
		}
	}
}

func TestListReaderIsIncompleteIfARepeatedListBeganBeforeItsEntries(t *testing.T) {
	var parts []testPart
	for offset := range uint64(ledger.RememberedCount + 1) {
		parts = append(parts, testPart{sequence: 3 + offset})
	}
	parts[ledger.RememberedCount].list = 1
	for outcome, expected := range map[ledger.Outcome]bool{ledger.OutcomeConfirmed: false, ledger.OutcomeOrderConflict: true} {
		page := buildPage(t, 3, parts)
		last := &page.Sent[ledger.RememberedCount]
		*last, _ = ledger.NewSentEntry(last.Transaction, ledger.SummarizeOutcomes([]ledger.Outcome{outcome}))
		var reader ListReader
		reader.Start(page.ComputeEnd())
		if reader.ReadPage(page); !reader.IsFinished || reader.IsIncomplete != expected {
			t.Errorf("after %q, IsFinished is %v and IsIncomplete is %v, expected true and %v", outcome, reader.IsFinished, reader.IsIncomplete, expected)
		}
	}
}
