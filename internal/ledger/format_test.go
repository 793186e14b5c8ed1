package ledger

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

// newSampleChain commits every transaction kind.
func newSampleChain(t testingT) *fixture {
	f := newFixture(t, 3, 100)
	f.commitBlock(
		f.signContents(Contents{Kind: KindEnrol, Keys: [][32]byte{derivePublicKey(3), derivePublicKey(4)}}),
		f.signContents(Contents{Kind: KindIssue, Outputs: []Output{{3, 500}}}),
		f.signContents(Contents{Kind: KindApprovePayout, Payers: []uint32{0}, Outputs: []Output{{1, 5}, {2, 6}}}),
		f.signPayment(0, slices.Repeat([]Output{{1, 1}}, 4)...))
	f.commitBlock(
		f.signContents(Contents{Kind: KindRedeem, Outputs: []Output{{3, 50}}}),
		f.signContents(Contents{Kind: KindFreeze, Account: 4}),
		f.signContents(Contents{Kind: KindUnfreeze, Account: 2}),
		f.signContents(Contents{Kind: KindReplaceKey, Account: 4, Keys: [][32]byte{derivePublicKey(4), derivePublicKey(5)}}),
		f.signContents(Contents{Kind: KindClosePayout, Payout: PayoutID{1}}),
		f.signNext(Contents{Kind: KindPayout, Outputs: []Output{{1, 5}, {1, 5}}}),
		f.signNext(Contents{Kind: KindCancel, Account: 1}))
	return f
}

// TestFormatsAreStable fails on any change that would fork an existing chain.
func TestFormatsAreStable(t *testing.T) {
	block := newSampleChain(t).blocks[1]
	resultsHash := sha256.Sum256(block.Results)
	const expected = "5496b875952de353 2730f9f03928a950 6509e22c844d7c7d"
	if actual := fmt.Sprintf("%x %x %x", block.AccountRoot[:8], block.SystemRoot[:8], resultsHash[:8]); actual != expected {
		t.Fatalf("account root, system root and results hash are %s, expected %s", actual, expected)
	}
}

func TestPacketCapacity(t *testing.T) {
	available := sphinx.BodySize - 1 - RequestOverhead
	single := Contents{Kind: KindPayment, Account: MaxAccounts - 1, Sequence: 1 << 20, Outputs: []Output{{MaxAccounts - 1, 30_000_000_000}}}
	list := single
	list.Outputs = slices.Repeat(single.Outputs, 70)
	if 7*single.ComputeSize() > available || list.ComputeSize() > available {
		t.Fatalf("single payment has %d bytes and 70 rows have %d, with %d available", single.ComputeSize(), list.ComputeSize(), available)
	}
}

func TestEncodeRefusesInvalidContents(t *testing.T) {
	for name, contents := range map[string]Contents{
		"undefined kind": {Kind: 9},
		"no rows":        {Kind: KindPayment},
		"too many rows":  {Kind: KindPayment, Outputs: slices.Repeat([]Output{{1, 1}}, MaxRows+1)},
		"zero amount":    {Kind: KindPayment, Outputs: []Output{{1, 0}}},
		"large amount":   {Kind: KindIssue, Outputs: []Output{{1, MaxAmount + 1}}},
		"no payers":      {Kind: KindApprovePayout, Outputs: []Output{{1, 1}}},
		"one key":        {Kind: KindReplaceKey, Keys: make([][32]byte, 1)},
	} {
		_, encodeErr := contents.Encode()
		if _, decodeErr := DecodeContents(contents.appendTo(nil)); encodeErr == nil || decodeErr == nil {
			t.Errorf("%s: errors are %v and %v, expected two", name, encodeErr, decodeErr)
		}
	}
}

func TestApprovalCoversExactContents(t *testing.T) {
	f := newFixture(t, 1, 0)
	contents := Contents{Kind: KindIssue, Outputs: []Output{{0, 5}}}
	approval, err := contents.Approve(f.genesis.ID(), approverKeys[0])
	requireNoError(t, err)
	other := Contents{Kind: KindRedeem, Outputs: contents.Outputs}
	if !contents.VerifyApproval(f.genesis.ID(), approval) || other.VerifyApproval(f.genesis.ID(), approval) {
		t.Fatal("VerifyApproval must accept only the approved contents")
	}
	for _, approvals := range [][]Approval{{approval}, {approval, approval}} {
		if _, err := contents.Assemble(approvals...); err == nil {
			t.Errorf("Assemble accepted %d approvals from one key", len(approvals))
		}
	}
}

func TestCorruptOrForeignFilesAreRefused(t *testing.T) {
	f := newSampleChain(t)
	snapshot := f.state.EncodeSnapshot()
	for index := range snapshot {
		modified := bytes.Clone(snapshot)
		modified[index] ^= 4
		_, modifiedErr := DecodeSnapshot(f.genesis, modified)
		if _, truncatedErr := DecodeSnapshot(f.genesis, snapshot[:index]); modifiedErr == nil || truncatedErr == nil {
			t.Fatalf("offset %d: errors are %v and %v, expected two", index, modifiedErr, truncatedErr)
		}
	}
	other := newFixture(t, 2, 100)
	if _, err := DecodeSnapshot(other.genesis, snapshot); err == nil {
		t.Error("snapshot of another chain was accepted")
	}
	if _, err := NewState(other.genesis, f.allocation); err == nil {
		t.Error("allocation of another chain was accepted")
	}
	if _, err := DecodeAllocation(Allocation{{Balance: MaxAmount}, {Balance: 1}}.Encode()); err == nil {
		t.Error("allocation above MaxAmount was accepted")
	}
}

func requireEqualBytes(t *testing.T, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("bytes are %x, expected %x", actual, expected)
	}
}

// fuzzFile recomputes the checksum, so that mutations reach the decoder.
func fuzzFile(f *testing.F, seed []byte, check func(t *testing.T, file []byte)) {
	f.Add(seed[:len(seed)-4])
	f.Fuzz(func(t *testing.T, data []byte) { check(t, appendChecksum(slices.Clip(data))) })
}

func FuzzTransactions(f *testing.F) {
	sample := newSampleChain(f)
	f.Add(sample.blocks[0].Body)
	f.Add(sample.blocks[1].Body)
	f.Fuzz(func(t *testing.T, data []byte) {
		transactions, _ := SplitTransactions(data)
		for _, transaction := range append(transactions, data) {
			if contents, err := transaction.Decode(); err == nil {
				unsigned, _ := transaction.splitSignatures()
				requireEqualBytes(t, contents.appendTo(nil), unsigned)
			}
		}
		// ReplayStored skips signatures, so mutated contents reach execution.
		state, err := NewState(sample.genesis, sample.allocation)
		requireNoError(t, err)
		if execution, err := state.ReplayStored(1, data); err == nil {
			state.Commit(execution)
			_, err = DecodeBlock(execution.Body, execution.Results)
			requireNoError(t, err)
		}
		if batch, err := state.Check(data); err == nil && batch.Len()+batch.InvalidCount+batch.StaleCount != len(transactions) {
			t.Fatalf("batch %+v does not account for %d transactions", batch, len(transactions))
		}
	})
}

func FuzzResults(f *testing.F) {
	sample := newSampleChain(f)
	for _, block := range sample.blocks {
		f.Add(block.Body, block.Results)
	}
	var requests []Request
	for _, query := range []Query{{Kind: QueryReceived, Account: 1}, {Kind: QuerySent}} {
		request, err := DecodeRequest(query.Sign(sample.genesis.ID(), deriveKey(int(query.Account))))
		requireNoError(f, err)
		requests = append(requests, request, Request{})
	}
	f.Fuzz(func(t *testing.T, body, results []byte) {
		executed, _ := DecodeBlock(body, results)
		for _, transaction := range executed {
			if len(transaction.Outcomes) != transaction.CountRows() {
				t.Fatalf("%d outcomes for %d rows", len(transaction.Outcomes), transaction.CountRows())
			}
		}
		sample.state.lastBody, sample.state.lastResults = body, results
		if sample.state.AnswerBatch(requests, sample, testAnswerSize)[1] == nil {
			t.Fatal("corrupt history suppressed a statement")
		}
	})
}

func FuzzRequest(f *testing.F) {
	sample := newSampleChain(f)
	f.Add(EncodeSubmission(0, []Transaction{sample.signPayment(0, Output{1, 1}), sample.signPayment(0, Output{2, 1})}))
	f.Add((&Query{Kind: QuerySent, End: Checkpoint{Count: 1, Height: 1}}).Sign(sample.genesis.ID(), deriveKey(0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := DecodeRequest(data); err == nil {
			_, err = SplitTransactions(request.Transactions)
			requireNoError(t, err)
			if answer := sample.state.AnswerBatch([]Request{request}, sample, testAnswerSize)[0]; answer != nil && len(answer) != testAnswerSize {
				t.Fatalf("answer has %d bytes, expected %d", len(answer), testAnswerSize)
			}
		}
	})
}

func FuzzAnswer(f *testing.F) {
	sample := newSampleChain(f)
	f.Add(sample.fetchAnswer(deriveKey(0), (&Query{Kind: QuerySent}).Sign(sample.genesis.ID(), deriveKey(0))).appendTo(nil))
	f.Add(sample.fetchAnswer(deriveKey(0), EncodeSubmission(0, []Transaction{sample.signPayment(0, Output{1, 1})})).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := OpenAnswer(deriveKey(0), data); err == nil {
			t.Fatal("unsealed data was opened")
		}
		if answer, err := decodeAnswer(data, derivePublicKey(0)); err == nil {
			requireEqualBytes(t, bytes.TrimRight(answer.appendTo(nil), "\x00"), bytes.TrimRight(data, "\x00"))
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	sample := newSampleChain(f)
	snapshot := sample.state.EncodeSnapshot()
	fuzzFile(f, snapshot, func(t *testing.T, file []byte) {
		if state, err := DecodeSnapshot(sample.genesis, file); err == nil && state.GetSummary() == sample.state.GetSummary() {
			requireEqualBytes(t, state.EncodeSnapshot(), snapshot)
		}
	})
}

func FuzzAllocation(f *testing.F) {
	fuzzFile(f, newFixture(f, 3, 1000).allocation.Encode(), func(t *testing.T, file []byte) {
		if allocation, err := DecodeAllocation(file); err == nil {
			requireEqualBytes(t, allocation.Encode(), file)
		}
	})
}

func FuzzReceipt(f *testing.F) {
	sample := newFixture(f, 3, 10)
	fuzzFile(f, buildTestReceipt(sample).Encode(), func(t *testing.T, file []byte) {
		if receipt, err := DecodeReceipt(file); err == nil {
			requireEqualBytes(t, receipt.Encode(), file)
			if executed, err := receipt.Verify(sample.blocks[0].AccountRoot); err == nil && executed.Outputs[0].Amount > 3 {
				t.Fatalf("forged receipt for %+v was accepted", executed)
			}
		}
	})
}

func FuzzAccountText(f *testing.F) {
	for _, text := range []string{FormatAccount(0), FormatAccount(MaxAccounts - 1), "", "-", "+100008", "1e5"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if account, err := ParseAccount(text); err == nil {
			digits := slices.DeleteFunc([]byte(text), func(character byte) bool { return character == ' ' || character == '-' })
			requireEqualBytes(t, []byte(FormatAccount(account)), digits)
		}
	})
}
