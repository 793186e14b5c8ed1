package client

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// Two copies of a wallet get the same calls and replies, but one gets each reply only after its next packet is built.
func TestPacketDoesNotDependOnTheReplyToThePreviousOne(t *testing.T) {
	for _, count := range []int{accountCount, largeAccountCount} {
		t.Run(fmt.Sprint(count, " accounts"), func(t *testing.T) { checkReplyLag(t, newModelNetwork(t, count)) })
	}
}

func checkReplyLag(t *testing.T, network modelNetwork) {
	t.Parallel()
	checkModel(t, func(t *rapid.T) {
		m := newAccountModel(t, network)
		defer m.closeWallets()
		prompt := m.addWallet(Credentials{Enrolled: true}, nil)
		if rapid.Bool().Draw(t, "is restored") {
			m.signPurchases(3)
			m.ledger.saveBlock(m.history[0].signed)
			prompt = m.addWallet(Credentials{Enrolled: true, Restored: true}, nil)
			prompt.queryBalance()
		}
		m.signPurchases(rapid.SampledFrom([]int{0, 2, 60, 64}).Draw(t, "codes"))
		prompt.open()
		twins := []*modelWallet{prompt, m.addWallet(prompt.credentials, prompt)}
		for _, w := range twins {
			m.ledger.require(w.TakeOver())
		}
		deliverLateReply := func() {}
		for slot := range 16 {
			order := Order{Key: fmt.Sprint(slot), Outputs: buildList(rapid.SampledFrom([]int{0, 0, 1, 2, 250}).Draw(t, "rows"), 5)}
			order.IsRepeat = slot > 0 // The first list waits for a proof, or starts a reading.
			asksBalance := slot == 0 && rapid.Bool().Draw(t, "balance")
			var number uint64
			var requests [2][]byte
			for index, w := range twins {
				if _, _ = w.Pay(order); asksBalance {
					m.ledger.require(w.RequestBalance())
				}
				w.wallet.submitRequest(func(packet uint64, request []byte) { number, requests[index] = packet, request })
			}
			if !bytes.Equal(requests[0], requests[1]) {
				t.Fatalf("packet %d is %x after a prompt reply, and %x after a late one", number, requests[0], requests[1])
			}
			deliverLateReply()
			request, _ := ledger.DecodeRequest(requests[0])
			if rapid.IntRange(0, 4).Draw(t, "loss") == 4 {
				request = ledger.Request{}
			}
			if open := m.listOpenTransactions(); len(open) > 0 && rapid.IntRange(0, 4).Draw(t, "carrier") == 4 {
				m.ledger.saveBlock(open[0].signed)
			}
			m.ledger.saveBlock(request.Submission.Transactions...)
			answer := m.ledger.state.AnswerBatch([]ledger.Request{request}, m.ledger, message.AnswerSize)[0]
			deliverLateReply = func() {}
			if answer != nil {
				m.ledger.require((connectedWallet{twins[0].wallet}).HandleAnswer(number, answer))
				deliverLateReply = func() { m.ledger.require((connectedWallet{twins[1].wallet}).HandleAnswer(number, answer)) }
			}
			if twins[0].wallet.book.IsReplaced { // A replaced wallet signs nothing, whenever it has learned that.
				return
			}
		}
	})
}

// sellerSlot is what happens to a seller in one slot.
type sellerSlot struct {
	rowCount, saleCount int
	isAnswerLost        bool
}

// The twins watch a sale, are paid more often than an answer has room for, and also pay.
func TestSellersPacketDoesNotDependOnTheReplyToThePreviousOne(t *testing.T) {
	t.Parallel()
	network := newModelNetwork(t, largeAccountCount)
	checkModel(t, func(t *rapid.T) {
		slots := make([]sellerSlot, 14)
		for index := range slots {
			slots[index] = sellerSlot{
				rowCount: rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "rows"), saleCount: rapid.SampledFrom([]int{16, 0, 2, 9}).Draw(t, "sales"),
				isAnswerLost: rapid.IntRange(0, 6).Draw(t, "loss") == 6,
			}
		}
		compareSellerTwins(t, network, slots)
	})
}

// The twin with late replies renews its request one packet later, and the first part of the statement answers the packet before.
func TestStatementStartsASellersReadingWheneverItsRequestWasRenewed(t *testing.T) {
	t.Parallel()
	network, busy := newModelNetwork(t, largeAccountCount), sellerSlot{saleCount: 16}
	checkModel(t, func(t *rapid.T) {
		compareSellerTwins(t, network, []sellerSlot{
			busy, {rowCount: 1, isAnswerLost: true}, {saleCount: 2}, {saleCount: 16, isAnswerLost: true}, {}, busy, busy, busy, busy, {},
		})
	})
}

func compareSellerTwins(t *rapid.T, network modelNetwork, slots []sellerSlot) {
	buyerSeed := phonenet.GetAccountSeed(1)
	m := newAccountModel(t, network)
	defer m.closeWallets()
	prompt := m.addWallet(Credentials{Enrolled: true}, nil)
	twins, deliverLateReply := []*modelWallet{prompt, m.addWallet(prompt.credentials, prompt)}, func() {}
	sale := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 1, Outputs: []ledger.Output{{Amount: 1000}}}
	for slot, events := range slots {
		order := Order{Key: fmt.Sprint(slot), Outputs: buildList(events.rowCount, 5)}
		var number uint64
		var requests [2][]byte
		for index, w := range twins {
			_, _ = w.Pay(order)
			m.ledger.require(w.RequestIncoming())
			w.wallet.submitRequest(func(packet uint64, request []byte) { number, requests[index] = packet, request })
		}
		if !bytes.Equal(requests[0], requests[1]) {
			t.Fatalf("packet %d is %x after a prompt reply, and %x after a late one", number, requests[0], requests[1])
		}
		deliverLateReply()
		request, _ := ledger.DecodeRequest(requests[0])
		transactions := request.Submission.Transactions
		for range events.saleCount {
			sale.Sequence++
			sale.Orders = []ledger.OrderPart{{ID: ledger.OrderID{1, byte(sale.Sequence)}, RowCount: 1}}
			signed, err := sale.Sign(network.genesis.ID(), ed25519.NewKeyFromSeed(buyerSeed[:]))
			m.ledger.require(err)
			transactions = append(transactions, signed)
		}
		m.ledger.saveBlock(transactions...)
		answer := m.ledger.state.AnswerBatch([]ledger.Request{request}, m.ledger, message.AnswerSize)[0]
		if deliverLateReply = func() {}; answer != nil && !events.isAnswerLost {
			m.ledger.require((connectedWallet{twins[0].wallet}).HandleAnswer(number, answer))
			deliverLateReply = func() { m.ledger.require((connectedWallet{twins[1].wallet}).HandleAnswer(number, answer)) }
		}
	}
}
