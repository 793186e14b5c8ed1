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
