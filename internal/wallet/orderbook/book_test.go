package orderbook

import (
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

var seedCount = flag.Uint64("seed-count", 12, "number of seeds of TestCopiesThatDriftApartExecuteEachOrderOnce")

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// copyBook returns what a wallet loads after source has stored its changes.
func copyBook(t *testing.T, source *Book) *Book {
	source.TakeChanges()
	encoded, err := json.Marshal(source)
	requireNoError(t, err)
	var stored Book
	requireNoError(t, json.Unmarshal(encoded, &stored))
	config := Config{ChainID: source.config.ChainID, Key: testKey, Outbox: new(outbox.Outbox)}
	config.EncodeCode = func(ledger.Transaction, ledger.NonceOpening, string) string { return "code" }
	book, err := Load(config, stored.Account, stored.Orders, stored.Transactions, stored.Foreign)
	requireNoError(t, err)
	return book
}

func newOrder(number uint64, key string, rowCount int) *Order {
	return &Order{Number: number, Key: key, Rows: slices.Repeat([]Row{{Recipient: 1, Amount: 1, Status: StatusQueued}}, rowCount)}
}

// Wallets of every later release must derive these values, or they would not recognise this one's orders.
func TestPartsAndTagsAreStable(t *testing.T) {
	book, order := copyBook(t, new(Book)), newOrder(0, "invoice-17", 250)
	order.Rows[130].Amount = 1 << 40
	book.AddOrder(order)
	const expected = "[{0 0 120} {0 120 51} {0 171 79}] [88de419f1ee4fe00 199017672447100 cc696c52697fdc00]"
	if actual := fmt.Sprintf("%v %x", order.listParts(), order.ListFingerprints()); actual != expected {
		t.Errorf("parts and fingerprints are %s, expected %s", actual, expected)
	}
	if maxPartSize > PacketCapacity {
		t.Errorf("a part has %d bytes, and a packet only %d", maxPartSize, PacketCapacity)
	}
}

func TestOrdersWithEqualRowsAndCollidingTagsGetDifferentFingerprints(t *testing.T) {
	keysByFingerprint, deriver := map[ledger.Fingerprint]string{}, copyBook(t, new(Book))
	for number := 0; ; number++ {
		second := newOrder(1, fmt.Sprint(number), 1)
		deriver.assignSeed(second)
		fingerprint := second.ListFingerprints()[0]
		firstKey, isCollision := keysByFingerprint[fingerprint]
		if !isCollision {
			keysByFingerprint[fingerprint] = second.Key
			continue
		}
		book := copyBook(t, new(Book))
		book.AddOrder(newOrder(0, firstKey, 1))
		copyBook(t, book).AddOrder(second)
		if second.ListFingerprints()[0] == fingerprint {
			t.Errorf("keys %q and %q have one fingerprint", firstKey, second.Key)
		}
		return
	}
}

// driftModel runs copies of one book against the production ledger, with no network in between. Each order is
// entered once and reaches other copies only with the store, so nothing excuses a second execution.
type driftModel struct {
	t      *testing.T
	random *rand.Rand
	state  *state.State
	books  []*Book
	// signed holds every transaction that may still be delivered, and keys its orders.
	signed  []ledger.Transaction
	keys    map[chain.Hash][]string
	entries []ledger.SentEntry
	// results holds each order's first outcome.
	results    map[string]ledger.Outcome
	orderCount uint64
}

func (m *driftModel) addOrder(book *Book) *Order {
	m.orderCount++
	order := newOrder(m.orderCount, fmt.Sprint(m.orderCount), 1)
	order.Rows[0].Amount, order.IsKeyNew = m.orderCount, true
	book.AddOrder(order)
	return order
}

// observeChanges collects the book's new transactions and checks its final statuses.
func (m *driftModel) observeChanges(book *Book) {
	for _, transaction := range book.Transactions {
		if id := transaction.Signed.ComputeID(); m.keys[id] == nil {
			m.keys[id] = []string{}
			for _, span := range transaction.Spans {
				if transaction.Signed.HasParts() {
					m.keys[id] = append(m.keys[id], book.findOrder(span.Order).Key)
				}
			}
			m.signed = append(m.signed, transaction.Signed)
		}
	}
	for _, order := range book.TakeChanges().Orders {
		order.MarkStored()
		result, hasExecuted := m.results[order.Key]
		if order.IsFinal() && (!hasExecuted || (order.Status == StatusConfirmed) != (result == ledger.OutcomeConfirmed)) {
			m.t.Fatalf("order %s is %s; it has executed: %v, with outcome %v", order.Key, order.Status, hasExecuted, result)
		}
	}
}

func (m *driftModel) commitBlock(transactions []ledger.Transaction) {
	batch, err := m.state.Check(slices.Concat(transactions...))
	requireNoError(m.t, err)
	execution := m.state.Execute(m.state.GetSummary().Height+1, []*state.Batch{batch}, 1<<20)
	m.state.Commit(execution)
	results, err := ledger.SplitResults(execution.Results)
	requireNoError(m.t, err)
	requireNoError(m.t, results.VisitOutcomes(execution.Body, func(signed ledger.Transaction, _ *ledger.UnsignedTransaction, summary ledger.OutcomeSummary) {
		entry, _ := ledger.NewSentEntry(signed, summary)
		outcomes, _ := entry.Match(signed)
		m.entries = append(m.entries, entry)
		for index, key := range m.keys[entry.ID] {
			if _, hasExecuted := m.results[key]; !hasExecuted {
				m.results[key] = outcomes[index]
			} else if outcomes[index] == ledger.OutcomeConfirmed {
				m.t.Fatalf("order %s executed again, with sequence number %d", key, entry.Sequence)
			}
		}
	}))
}

// applyProof gives book the latest entryCount entries.
func (m *driftModel) applyProof(book *Book, entryCount int) {
	account, _ := m.state.GetAccount(0)
	first := max(len(m.entries)-entryCount, 0)
	page := ledger.Page{Start: (&ledger.Page{Sent: m.entries[:first]}).ComputeEnd(), Sent: m.entries[first:]}
	book.ApplyProof(Proof{Page: page, End: account.Sent, Window: &account.Sequences, IsNew: true})
	book.ReadPage(0, &page, false)
}

func (m *driftModel) applyOperation() {
	index := m.random.IntN(len(m.books))
	book := m.books[index]
	switch m.random.IntN(9) {
	case 0:
		m.books[m.random.IntN(len(m.books))] = copyBook(m.t, book)
	case 1:
		m.addOrder(book)
	case 2:
		if len(book.Orders) > 0 {
			book.Cancel(book.Orders[m.random.IntN(len(book.Orders))])
		}
	case 3:
		book.config.Outbox = new(outbox.Outbox)
		book.SignQueued(1, PacketCapacity)
	case 4:
		// A burst of codes, of which the last one executes at once, moves the window far.
		for range 1 + m.random.IntN(70) {
			order := m.addOrder(book)
			order.IsCarried = true
			book.SignCode(order)
		}
		m.observeChanges(book)
		m.commitBlock(m.signed[len(m.signed)-1:])
	case 5, 6:
		m.applyProof(book, []int{1, 1 << 20}[m.random.IntN(2)])
	default:
		account, _ := m.state.GetAccount(0)
		m.signed = slices.DeleteFunc(m.signed, func(signed ledger.Transaction) bool {
			contents, _ := signed.Decode()
			return !account.Sequences.IsOpen(contents.Sequence)
		})
		m.commitBlock(slices.DeleteFunc(slices.Clone(m.signed), func(ledger.Transaction) bool {
			return m.random.IntN(4) > 0
		}))
	}
	m.observeChanges(book)
}

func TestCopiesThatDriftApartExecuteEachOrderOnce(t *testing.T) {
	allocation := ledger.Allocation{{Key: ledger.GetPublicKey(testKey), Balance: 1 << 40}, {}}
	genesis := &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: allocation.ComputeRoot()}
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ledgerState, err := state.NewState(genesis, allocation)
			requireNoError(t, err)
			m := driftModel{
				t: t, random: rand.New(rand.NewPCG(seed, 1)), state: ledgerState,
				keys: map[chain.Hash][]string{}, results: map[string]ledger.Outcome{},
			}
			for range 3 {
				m.books = append(m.books, copyBook(t, &Book{Account: Account{Synchronized: true}, config: Config{ChainID: genesis.ID()}}))
			}
			for range 300 {
				m.applyOperation()
			}
			m.commitBlock(m.signed)
		})
	}
}
