package state

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const propertyAccountLimit = 7

func drawTransaction(t *rapid.T, f *fixture) ledger.Transaction {
	drawAccount := func() uint32 { return rapid.Uint32Range(0, propertyAccountLimit-1).Draw(t, "account") }
	kinds := slices.Repeat([]ledger.Kind{ledger.KindPayment, ledger.KindPayment, ledger.KindPayout}, 5)
	kinds = append(kinds, ledger.KindCancel, ledger.KindEnrol, ledger.KindIssue, ledger.KindRedeem, ledger.KindFreeze, ledger.KindUnfreeze, ledger.KindReplaceKey,
		ledger.KindApprovePayout, ledger.KindApprovePayout, ledger.KindClosePayout)
	contents := ledger.UnsignedTransaction{Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), Account: drawAccount(), Payers: []uint32{drawAccount(), 0, 1}}
	contents.Payout[0] = rapid.ByteMax(1).Draw(t, "payout")
	for range rapid.IntRange(1, 5).Draw(t, "rowCount") {
		contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: drawAccount(), Amount: rapid.SampledFrom([]uint64{1, 1, 7, 60, ledger.MaxAmount}).Draw(t, "amount")})
	}
	account, _ := f.state.GetAccount(contents.Account)
	contents.Keys = [][32]byte{account.Key, derivePublicKey(rapid.IntRange(0, 2*propertyAccountLimit).Draw(t, "key"))}
	contents.Sequence = max(account.Sequences.End, 2) - 2 + rapid.Uint64Range(0, 4).Draw(t, "sequenceOffset")
	if contents.Kind.GetClass() == ledger.ClassOffice {
		// TestPayoutsConserveMoney draws the approvals of format 5. Its first block can name no earlier one.
		if f.genesis.Format >= chain.Format5 && (contents.Kind == ledger.KindApprovePayout || f.state.summary.Height == 0) {
			contents.Kind = ledger.KindIssue
		}
		return f.signUnsigned(contents)
	}
	if contents.Kind != ledger.KindCancel && f.genesis.Format == chain.Format4 && rapid.Bool().Draw(t, "hasParts") {
		contents.Parts = []ledger.Part{{RowCount: len(contents.Outputs), IsCancelled: rapid.IntRange(0, 4).Draw(t, "cancel") == 0}}
		if contents.Kind == ledger.KindPayment {
			contents.Check, contents.KnownCount = ledger.Check(rapid.IntRange(0, 3).Draw(t, "check")), uint8(contents.Sequence)
		}
		if contents.Kind == ledger.KindPayment && len(contents.Outputs) == 1 {
			contents.Parts[0].ID[0] = byte(rapid.IntRange(0, 3).Draw(t, "orderID"))
		}
	}
	if contents.Kind != ledger.KindCancel && f.genesis.Format >= chain.Format5 && rapid.Bool().Draw(t, "hasOrder") {
		part := ledger.OrderPart{
			ID: ledger.OrderID{rapid.ByteRange(1, 4).Draw(t, "orderID")}, RowCount: len(contents.Outputs),
			IsCancelled: rapid.IntRange(0, 4).Draw(t, "cancel") == 0, After: rapid.Uint64Max(3).Draw(t, "after"),
		}
		part.IsList = part.RowCount > 1 || rapid.Bool().Draw(t, "isList")
		contents.Orders, contents.HasSince = []ledger.OrderPart{part}, rapid.Bool().Draw(t, "hasSince")
	}
	return f.signUnsigned(contents, deriveKey(findKeyIndex(account.Key)))
}

func findKeyIndex(key [32]byte) int {
	for index := range 2*propertyAccountLimit + 1 {
		if derivePublicKey(index) == key {
			return index
		}
	}
	return 0
}

// model recomputes balances and histories from decoded blocks alone.
type model struct {
	balances map[uint32]uint64
	sent     map[uint32][]ledger.ExecutedTransaction
	received map[uint32][]ledger.ReceivedEntry
	seen     map[any]bool // transaction IDs and paid (payout, recipient) pairs
}

func (m *model) requireFirstUse(t *rapid.T, key any) {
	if m.seen[key] {
		t.Fatalf("%v executed twice", key)
	}
	m.seen[key] = true
}

func (m *model) applyTransaction(t *rapid.T, height uint64, executed ledger.ExecutedTransaction) {
	m.requireFirstUse(t, executed.ID)
	sender := executed.Account
	if executed.Kind.GetClass() == ledger.ClassAccount {
		m.requireFirstUse(t, [2]uint64{uint64(sender), executed.Sequence})
		m.sent[sender] = append(m.sent[sender], executed)
	}
	debitAccount := func(number uint32, amount uint64) {
		if m.balances[number] < amount {
			t.Fatalf("account %d is overdrawn", number)
		}
		m.balances[number] -= amount
	}
	for row, output := range executed.Outputs {
		switch {
		case executed.Outcomes[row] != ledger.OutcomeConfirmed || executed.Kind == ledger.KindApprovePayout:
			continue
		case executed.Kind == ledger.KindRedeem:
			debitAccount(output.Recipient, output.Amount)
			m.addReceived(output.Recipient, ledger.ReceivedEntry{Height: height, Sender: ledger.RedemptionAccount, Amount: output.Amount})
			continue
		case executed.Kind == ledger.KindIssue:
			sender = ledger.IssuerAccount
		default:
			debitAccount(sender, output.Amount)
		}
		if executed.Kind == ledger.KindPayout {
			m.requireFirstUse(t, [2]any{executed.Payout, output.Recipient})
		}
		m.balances[output.Recipient] += output.Amount
		entry := ledger.ReceivedEntry{
			Height: height, Sender: sender, Sequence: executed.Sequence, Amount: output.Amount, IsPayout: executed.Kind == ledger.KindPayout,
		}
		if len(executed.Orders) > 0 && !executed.Orders[0].IsList && executed.Kind == ledger.KindPayment {
			entry.OrderID = executed.Orders[0].ID
		} else if len(executed.Parts) > 0 {
			entry.OrderID = executed.Parts[0].ID
		}
		m.addReceived(output.Recipient, entry)
	}
}

func (m *model) addReceived(account uint32, entry ledger.ReceivedEntry) {
	entry.Index = uint64(len(m.received[account]))
	m.received[account] = append(m.received[account], entry)
}

func (m *model) compareAccounts(t *rapid.T, f *fixture) {
	summary := f.state.GetSummary()
	var total uint64
	for number := range summary.AccountCount {
		account, _ := f.state.GetAccount(number)
		if total += account.Balance; account.Balance != m.balances[number] {
			t.Fatalf("account %d has balance %d, expected %d", number, account.Balance, m.balances[number])
		}
		key := deriveKey(findKeyIndex(account.Key))
		if received := f.fetchHistory(key, ledger.Query{Kind: ledger.QueryReceived, Account: number}).Received; !slices.Equal(received, m.received[number]) {
			t.Fatalf("account %d received %+v, expected %+v", number, received, m.received[number])
		}
		sent := f.fetchHistory(key, ledger.Query{Kind: ledger.QuerySent, Account: number}).Sent
		isEqual := slices.EqualFunc(sent, m.sent[number], func(entry ledger.SentEntry, expected ledger.ExecutedTransaction) bool {
			outcomes, _ := entry.Outcomes.Expand(expected.CountRows())
			return entry.ID == expected.ID && slices.Equal(outcomes, expected.Outcomes)
		})
		if !isEqual {
			t.Fatalf("account %d sent %+v, expected %+v", number, sent, m.sent[number])
		}
	}
	if supply := summary.Supply; total != supply.Opening+supply.Issued-supply.Redeemed {
		t.Fatalf("balances sum to %d, supply is %+v", total, supply)
	}
}

func requireEqualExecutions(t *rapid.T, actual, expected *Execution) {
	t.Helper()
	a, b := *actual, *expected
	if a.changes, b.changes, a.Body, b.Body = nil, nil, nil, nil; !reflect.DeepEqual(a, b) || !slices.Equal(actual.Body, expected.Body) {
		t.Fatalf("execution is %+v, expected %+v", a, b)
	}
}

// requireValidChunks builds a body as a proposer does, which cannot take back a chunk that it has sent.
func requireValidChunks(t *rapid.T, f *fixture, transactions []ledger.Transaction, maxChunkBytes int) {
	t.Helper()
	groups := map[int][]ledger.Transaction{}
	for _, transaction := range transactions {
		contents, err := transaction.Decode()
		requireNoError(t, err)
		key := -1
		if contents.Kind.GetClass() == ledger.ClassAccount {
			key = int(contents.Account)
		}
		groups[key] = append(groups[key], transaction)
	}
	height := f.state.summary.Height + 1
	builder := f.state.NewBodyBuilder(height, 0)
	var chunks []Chunk
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		chunk, _ := builder.BuildChunk(maxChunkBytes, f.checkTransactions(groups[key]...))
		chunks = append(chunks, chunk)
	}
	proposed, err := f.state.ExecuteChunks(height, chunks)
	requireNoError(t, err)
	replayed, err := f.state.Replay(height, proposed.Body)
	requireNoError(t, err)
	requireEqualExecutions(t, replayed, proposed)
	executor := f.state.NewBodyExecutor(height)
	for _, chunk := range chunks {
		requireNoError(t, addData(executor, chunk.GetData()))
	}
	received, err := executor.FinishExecution()
	requireNoError(t, err)
	requireEqualExecutions(t, received, proposed)
}

// TestRandomChains checks order independence, idempotence, snapshots, conservation,
// at-most-once execution and paged history over all transaction kinds.
func TestRandomChains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFormatFixture(t, rapid.SampledFrom([]chain.Format{chain.Format4, chain.Format5}).Draw(t, "format"), 3, 100)
		expected := model{map[uint32]uint64{0: 100, 1: 100, 2: 100}, map[uint32][]ledger.ExecutedTransaction{}, map[uint32][]ledger.ReceivedEntry{}, map[any]bool{}}
		oldBatch := f.checkTransactions()
		for range rapid.IntRange(1, 12).Draw(t, "blockCount") {
			var transactions []ledger.Transaction
			for range rapid.IntRange(0, 16).Draw(t, "transactionCount") {
				transactions = append(transactions, drawTransaction(t, f))
			}
			maxBodyBytes := rapid.SampledFrom([]int{testMaxBodyBytes, 900, 300}).Draw(t, "maxBodyBytes")
			snapshot := f.state.EncodeSnapshot()
			batch := f.checkTransactions(transactions...)
			execution := f.executeBatches(maxBodyBytes, batch, oldBatch)
			if len(execution.Body) > maxBodyBytes {
				t.Fatalf("body has %d bytes, expected at most %d", len(execution.Body), maxBodyBytes)
			}

			shuffled := rapid.Permutation(transactions).Draw(t, "order")
			requireEqualExecutions(t, f.executeBatches(maxBodyBytes, f.checkTransactions(oldBatch.data),
				f.checkTransactions(shuffled[len(shuffled)/3:]...), f.checkTransactions(shuffled[:len(shuffled)/2]...)), execution)
			requireEqualExecutions(t, f.executeBatches(maxBodyBytes, f.checkTransactions(execution.Body)), execution)
			if !bytes.Equal(f.state.EncodeSnapshot(), snapshot) {
				t.Fatalf("Execute changed the state")
			}

			restored, err := DecodeSnapshot(f.genesis, snapshot)
			requireNoError(t, err)
			if restored.GetSummary() != f.state.GetSummary() {
				t.Fatalf("restored summary is %+v, expected %+v", restored.GetSummary(), f.state.GetSummary())
			}
			for _, replay := range []func(uint64, []byte) (*Execution, error){restored.Replay, restored.ReplayStored} {
				replayed, err := replay(execution.Height, execution.Body)
				requireNoError(t, err)
				requireEqualExecutions(t, replayed, execution)
			}

			requireValidChunks(t, f, transactions, maxBodyBytes)
			for _, executed := range f.commitExecution(execution) {
				expected.applyTransaction(t, execution.Height, executed)
			}
			oldBatch = batch
		}
		expected.compareAccounts(t, f)
	})
}

// TestRandomPageBoundaries pages chains whose blocks hold from no entry to several pages.
func TestRandomPageBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 2, ledger.MaxAmount/2)
		var expected []uint64
		for _, rowCount := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 1, 1, 2, 3, 40, 300}), 1, 30).Draw(t, "rowCounts") {
			amount := uint64(1) << rapid.IntRange(0, 40).Draw(t, "amountBits")
			f.commitBlock(f.signPayment(0, slices.Repeat([]ledger.Output{{Recipient: 1, Amount: amount}}, rowCount)...))
			expected = append(expected, slices.Repeat([]uint64{amount}, rowCount)...)
		}
		received := f.fetchHistory(deriveKey(1), ledger.Query{Kind: ledger.QueryReceived, Account: 1}).Received
		if !slices.EqualFunc(received, expected, func(entry ledger.ReceivedEntry, amount uint64) bool { return entry.Amount == amount }) {
			t.Fatalf("received %d entries that differ from the %d expected", len(received), len(expected))
		}
	})
}

func TestAccountTextDetectsTypingErrors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		account := rapid.Uint32Max(ledger.MaxAccounts-1).Draw(t, "account")
		text := ledger.FormatAccount(account)
		if parsed, err := ledger.ParseAccount(" " + text[:3] + "-" + text[3:]); err != nil || parsed != account {
			t.Fatalf("%q parses to %d with error %v, expected %d", text, parsed, err, account)
		}
		for index := range len(text) {
			swapped := []byte(text)
			swapped[index], swapped[max(index-1, 0)] = swapped[max(index-1, 0)], swapped[index]
			variants := []string{string(swapped)}
			for _, digit := range "0123456789" {
				variants = append(variants, text[:index]+string(digit)+text[index+1:])
			}
			for _, variant := range variants {
				if _, err := ledger.ParseAccount(variant); err == nil && variant != text {
					t.Fatalf("%q, a typing error in %q, was accepted", variant, text)
				}
			}
		}
	})
}
