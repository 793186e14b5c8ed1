package orderbook

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

func TestUnexplainedEntryDelaysAnUnstartedListOnlyAfterTheReplyLag(t *testing.T) {
	const replyPacket = 5
	book := copyBook(t, &Book{Account: Account{Synchronized: true}})
	book.AddOrder(newOrder(0, "payment", 1))
	for _, item := range book.SignQueued(1, PacketCapacity) {
		book.config.Outbox.Put(item)
	}
	list := newOrder(1, "list", 2)
	list.IsUntagged = true
	book.AddOrder(list)
	book.ApplyProof(Proof{Packet: 2, IsNew: true, Window: new(ledger.SequenceWindow)})

	end := ledger.Checkpoint{Count: 1}
	book.ApplyProof(Proof{Packet: replyPacket, IsNew: true, Page: ledger.Page{Start: end}, End: end})
	for packet, expected := range map[uint64]bool{replyPacket + 1: true, replyPacket + outbox.ReplyLag: false} {
		if actual := book.HasUnsigned(packet); actual != expected {
			t.Errorf("HasUnsigned(%d) is %t, expected %t", packet, actual, expected)
		}
	}
	if !book.NeedsHistory() {
		t.Error("NeedsHistory is false, expected a query for the unexplained entry")
	}
}

// The other copy has made one payment before the payout is entered, and 100 transactions then follow.
func TestPayoutIsNotHeldForAForeignEntryThatCannotHaveExecutedIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		isRead, isKeyNew, isRepeat, hasOtherAccounts bool
		expected                                     Status
	}{
		"read": {true, false, true, false, StatusQueued}, "new key": {false, true, true, false, StatusQueued},
		"unread": {false, false, true, false, StatusHeld}, "new key without IsRepeat": {false, true, false, false, StatusHeld},
		"read, no IsRepeat, other accounts": {true, false, false, true, StatusQueued},
	} {
		m := newListModel(t, 0)
		book, other := m.books[0], m.books[1]
		m.addOrder(other)
		m.commitBlock(signPacket(other, 1))
		account, _ := m.state.GetAccount(0)
		book.ApplyProof(Proof{Page: ledger.Page{Start: account.Sent}, End: account.Sent, Window: &account.Sequences})
		payout := newOrder(1000, "payout", 2)
		payout.PayoutID, payout.IsKeyNew = make([]byte, len(ledger.PayoutID{})), testCase.isKeyNew
		payout.IsRepeat = testCase.isRepeat // The other copy's payment is to the same account.
		if testCase.hasOtherAccounts {
			for index := range payout.Rows {
				payout.Rows[index].Recipient += 1000
			}
		}
		if book.AddOrder(payout); testCase.isRead {
			book.ReadPage(0, &ledger.Page{Sent: m.entries}, false)
		}
		book.AbandonComparisons()
		book.NextSequence += 100
		if book.holdExpired(); payout.summarizeRows() != testCase.expected {
			t.Errorf("%s: the payout is %s, expected %s", name, payout.summarizeRows(), testCase.expected)
		}
	}
}
