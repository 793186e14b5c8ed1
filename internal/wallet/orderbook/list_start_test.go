package orderbook

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// newListModel returns two copies of a book whose sequence numbers are offset by uncarried codes.
func newListModel(t *testing.T, codeCount int) *driftModel {
	allocation := ledger.Allocation{{Key: ledger.GetPublicKey(testKey), Balance: 1 << 40}, {}}
	genesis := &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: allocation.ComputeRoot()}
	ledgerState, err := state.NewState(genesis, allocation)
	requireNoError(t, err)
	m := &driftModel{t: t, state: ledgerState}
	source := &Book{Account: Account{Synchronized: true}, config: Config{ChainID: genesis.ID()}}
	m.books = []*Book{copyBook(t, source), copyBook(t, source)}
	for range codeCount {
		code := m.addOrder(m.books[0])
		code.IsCarried = true
		m.books[0].SignCode(code)
	}
	return m
}

const listAmount = 1 << 20

// addList enters rowCount rows of listAmount under a new key.
func (m *driftModel) addList(book *Book, rowCount int) *Order {
	m.orderCount++
	list := newOrder(m.orderCount, fmt.Sprint(m.orderCount), rowCount)
	for index := range list.Rows {
		list.Rows[index].Amount = listAmount
	}
	list.IsUntagged, list.NeedsStart = true, true
	book.AddOrder(list)
	return list
}

func (m *driftModel) countPaidListRows() int {
	recipient, _ := m.state.GetAccount(1)
	return int(recipient.Balance / listAmount)
}

func signPacket(book *Book, packet uint64) (signed []ledger.Transaction) {
	for _, item := range book.SignQueued(packet, PacketCapacity) {
		signed = append(signed, item.Data)
	}
	return signed
}

// The reply to a packet must not change the next one, so the list is signed after a proof of the other's payment.
func TestListThatIsSignedInTheSlotAfterAProofIsRefusedAndHeld(t *testing.T) {
	for _, isPaidByCopy := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPaidByCopy=%t", isPaidByCopy), func(t *testing.T) {
			m := newListModel(t, 1)
			book, other := m.books[0], m.books[1]
			book.SendDirectly(book.Orders[0])
			list, expected := m.addList(book, 2), StatusConfirmed
			m.applyProof(book, 0)
			if isPaidByCopy {
				m.addList(other, 2)
				m.applyProof(other, 0)
				m.commitBlock(signPacket(other, 1))
				expected = StatusHeld
			}
			const replyPacket = 5
			account, _ := m.state.GetAccount(0)
			book.ApplyProof(Proof{Packet: replyPacket, Page: ledger.Page{Start: account.Sent}, End: account.Sent})
			signed := signPacket(book, replyPacket+1)
			if len(signed) != 1 {
				t.Fatalf("the packet after the reply has %d new transactions, expected 1", len(signed))
			}
			m.commitBlock(signed)
			m.applyProof(book, len(m.entries))
			if status, count := list.summarizeRows(), m.countPaidListRows(); status != expected || count != 2 {
				t.Errorf("the list is %s and %d rows are paid, expected %s and 2", status, count, expected)
			}
		})
	}
}

func TestKnownCountDoesNotDependOnTheReplyToThePreviousPacket(t *testing.T) {
	const replyPacket = 5
	for packet, expected := range map[uint64]uint8{replyPacket + 1: 0, replyPacket + outbox.ReplyLag: 1} {
		m := newListModel(t, 1)
		book := m.books[0]
		m.addList(book, 2)
		m.applyProof(book, 0)
		m.commitBlock([]ledger.Transaction{book.Transactions[0].Signed})
		account, _ := m.state.GetAccount(0)
		book.ApplyProof(Proof{Packet: replyPacket, Page: ledger.Page{Sent: m.entries}, End: account.Sent})
		contents, err := signPacket(book, packet)[0].Decode()
		requireNoError(t, err)
		if contents.KnownCount != expected {
			t.Errorf("KnownCount in packet %d is %d, expected %d", packet, contents.KnownCount, expected)
		}
	}
}

// Both copies enter one file of several parts, and one adds a row. Their transactions execute in any order and after any delay.
func TestConcurrentCopiesPayAListAtMostOnce(t *testing.T) {
	const rowCount = 200
	for seed := range 10 * *seedCount {
		random := rand.New(rand.NewPCG(seed, 2))
		m := newListModel(t, random.IntN(6))
		lists := []*Order{m.addList(m.books[0], rowCount), nil}
		m.orderCount -= seed % 2 // The copies then use one key, and their first parts are equal.
		lists[1] = m.addList(m.books[1], rowCount+1)
		var pending []ledger.Transaction
		for step := range 120 {
			index := random.IntN(2)
			switch operation := random.IntN(8); {
			case step >= 80:
				pending = slices.Concat(pending, signPacket(m.books[0], 1), signPacket(m.books[1], 1))
				m.commitBlock(pending)
				pending = nil
				m.applyProof(m.books[step%2], len(m.entries))
			case operation == 0:
				m.addOrder(m.books[index])
			case operation < 4:
				pending = append(pending, signPacket(m.books[index], 1)...)
			case operation < 6:
				m.applyProof(m.books[index], []int{0, 1, len(m.entries)}[random.IntN(3)])
			case len(pending) > 0:
				position := random.IntN(len(pending))
				m.commitBlock(pending[position : position+1])
				pending = slices.Delete(pending, position, position+1)
			}
		}
		confirmedCount := 0
		isPaid := func(row Row) bool { return row.Status == StatusConfirmed && row.Outcome == ledger.OutcomeConfirmed }
		for _, list := range lists {
			for _, row := range list.Rows {
				if isPaid(row) {
					confirmedCount++
				} else if row.Status != StatusHeld && row.Status != StatusConfirmed {
					t.Fatalf("seed %d: a row is %s, expected confirmed or held", seed, row.Status)
				}
			}
		}
		bothPaid := slices.ContainsFunc(lists[0].Rows, isPaid) && slices.ContainsFunc(lists[1].Rows, isPaid)
		if paidCount := m.countPaidListRows(); bothPaid || paidCount != confirmedCount {
			t.Fatalf("seed %d: %d rows are paid and %d confirmed, by both copies: %t",
				seed, paidCount, confirmedCount, bothPaid)
		}
	}
}

func TestListStartWithAFullPartFitsAPacket(t *testing.T) {
	for _, amount := range []uint64{1, 1 << 12, 1 << 20, 1 << 40} {
		const sequence = 1<<35 - 1
		account := Account{Synchronized: true, Number: ledger.MaxAccounts - 1, NextSequence: sequence}
		book, list := copyBook(t, &Book{Account: account}), newOrder(0, "list", 250)
		list.Rows[0].Recipient, list.Rows[0].Amount, list.NeedsStart = ledger.MaxAccounts-1, amount, true
		book.AddOrder(list)
		if signed := signPacket(book, 1); len(signed) != 1 || !signed[0].IsListStart() {
			t.Errorf("with amount %d the packet holds %x, expected one list start", amount, signed)
		}
	}
}

// applyReply is applyProof of the whole history, as the reply to packet.
func (m *driftModel) applyReply(book *Book, packet uint64) {
	account, _ := m.state.GetAccount(0)
	book.ApplyProof(Proof{Packet: packet, Page: ledger.Page{Sent: m.entries}, End: account.Sent})
}

// Only the reply that is applied last has the first list's start.
func TestReorderedRepliesCauseNoRefusal(t *testing.T) {
	for _, replyPackets := range [][2]uint64{{1, 2}, {2, 1}} {
		m := newListModel(t, 0)
		book := m.books[0]
		m.addList(book, 80)
		second := m.addList(book, 80)
		m.applyProof(book, 0)
		firstStart := signPacket(book, 1)
		m.applyReply(book, replyPackets[0])
		m.commitBlock(firstStart)
		m.applyReply(book, replyPackets[1])
		if book.HasUnsigned(3) {
			t.Fatal("packet 3 can hold the second list, expected it to wait for the reply lag")
		}
		m.commitBlock(signPacket(book, 2+outbox.ReplyLag))
		m.applyReply(book, 2+outbox.ReplyLag)
		if status := second.summarizeRows(); status != StatusConfirmed {
			t.Errorf("after the replies to packets %v the second list is %s, expected confirmed", replyPackets, status)
		}
	}
}

// Cancelled later parts beside an uncancelled start would tell an exit that its reply has arrived.
func TestCancellationAfterTheReplyToAStartWaitsForTheReplyLag(t *testing.T) {
	m := newListModel(t, 0)
	book := m.books[0]
	list := m.addList(book, 100)
	m.applyProof(book, 0)
	m.commitBlock(signPacket(book, 1))
	m.applyReply(book, 1)
	book.Cancel(list)
	if signed := signPacket(book, 2); len(signed) != 0 {
		t.Fatalf("the packet after the reply has %d new transactions, expected 0", len(signed))
	}
	m.commitBlock(signPacket(book, 1+outbox.ReplyLag))
	m.applyReply(book, 1+outbox.ReplyLag)
	status, count, expectedCount := list.Rows[99].Status, m.countPaidListRows(), list.listParts()[0].RowCount
	if status != StatusCancelled || count != expectedCount {
		t.Errorf("the last row is %s and %d rows are paid, expected cancelled and %d", status, count, expectedCount)
	}
}
