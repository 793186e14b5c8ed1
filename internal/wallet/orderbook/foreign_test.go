package orderbook

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestWithheldEntryHoldsOrdersUntilALaterSessionReadsIt(t *testing.T) {
	m := newListModel(t, 0)
	book, other := m.books[0], m.books[1]
	other.AddOrder(newOrder(0, "list", 2))
	m.commitBlock(signPacket(other, 1))
	m.applyProof(book, 0)
	withheld := m.entries[0]
	withheld.Transaction = nil
	for index, step := range []struct {
		entry    ledger.SentEntry
		expected Status
	}{{withheld, StatusHeld}, {m.entries[0], StatusQueued}} {
		book = copyBook(t, book)
		book.ReadPage(0, &ledger.Page{Sent: []ledger.SentEntry{step.entry}}, true)
		order := newOrder(uint64(index), string(step.expected), 1)
		if book.AddOrder(order); order.summarizeRows() != step.expected || order.ComparisonEnd != 0 {
			t.Errorf("in session %d the order is %+v, expected it compared and %s", index, order, step.expected)
		}
	}
}

func TestAccountOfAnEarlierReleaseReadsItsForeignEntries(t *testing.T) {
	account := Account{Synchronized: true, Base: ledger.Checkpoint{Count: 9}, NextSequence: 9, ForeignEnd: 5}
	book := copyBook(t, &Book{Account: account, Orders: []*Order{newOrder(0, "invoice", 1)}})
	if count := book.CountUnread(0, 9); count != 5 || book.ReplacedEnd != 5 || !book.NeedsUnread() {
		t.Errorf("%d entries are unread and NeedsUnread is %t, expected 5 and true", count, book.NeedsUnread())
	}
}
