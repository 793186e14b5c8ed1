package state

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// newSampleChain commits every transaction kind.
func newSampleChain(t testingT) *fixture {
	return commitFormat5Block(commitSampleBlocks(newFormat4Fixture(t, 3, 100)))
}

// commitFormat5Block upgrades the chain, and commits a list and a single payment.
func commitFormat5Block(f *fixture) *fixture {
	f.setParent(0, chain.Protocol{Format: chain.Format5, FormatHeight: uint64(len(f.blocks) + 1)})
	list := newList(1, 1, 1, 1, 2).withAfter(1).withSince(100)
	f.commitBlock(f.signNext(ledger.UnsignedTransaction(list)), f.signSingle(0, ledger.Output{Recipient: 1, Amount: 1}))
	return f
}

func commitSampleBlocks(f *fixture) *fixture {
	f.commitBlock(
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(3), derivePublicKey(4)}}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 3, Amount: 500}}}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{0}, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}, {Recipient: 2, Amount: 6}}}),
		f.signPayment(0, slices.Repeat([]ledger.Output{{Recipient: 1, Amount: 1}}, 4)...))
	f.commitBlock(
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindRedeem, Outputs: []ledger.Output{{Recipient: 3, Amount: 50}}}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: 4}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindUnfreeze, Account: 2}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Account: 4, Keys: [][32]byte{derivePublicKey(4), derivePublicKey(5)}}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: ledger.PayoutID{1}}),
		f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}, {Recipient: 1, Amount: 5}}}),
		f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: 1}),
		// Only formats 3 and 4 execute these. They leave an order record in each generation.
		f.signPart(2, 0, ledger.Part{}, ledger.Output{Recipient: 1, Amount: 1}),
		f.signPart(2, ledger.OrderGeneration, ledger.Part{Tag: ledger.OrderTag{1}}, ledger.Output{Recipient: 1, Amount: 1}))
	return f
}

// TestFormatsAreStable fails on any change that would fork an existing chain.
func TestFormatsAreStable(t *testing.T) {
	block := commitSampleBlocks(newFormatFixture(t, chain.Format1, 3, 100)).blocks[1]
	resultsHash := sha256.Sum256(block.Results)
	const expected = "5496b875952de353 2730f9f03928a950 6509e22c844d7c7d"
	if actual := fmt.Sprintf("%x %x %x", block.AccountRoot[:8], block.SystemRoot[:8], resultsHash[:8]); actual != expected {
		t.Fatalf("account root, system root and results hash are %s, expected %s", actual, expected)
	}
	f := newFormatFixture(t, chain.Format2, 3, 100)
	f.commitBlock(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(1, ledger.Output{Recipient: 2, Amount: 1}, ledger.Output{Recipient: 3, Amount: 1}))
	if actual, expected := f.blocks[0].AccountRoot.String(), "a48a6cdba743b49f968a91d3c104c27c0d3df2e059ddb7f6367ef5bdd1c75c4a"; actual != expected {
		t.Fatalf("account root of format 2 is %s, expected %s", actual, expected)
	}
}

func TestPacketCapacity(t *testing.T) {
	available := message.MaxRequestSize - ledger.RequestOverhead
	single := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: ledger.MaxAccounts - 1, Sequence: 100, Outputs: []ledger.Output{{Recipient: 1<<21 - 1, Amount: 1<<14 - 1}}}
	single.Orders = []ledger.OrderPart{{ID: ledger.OrderID{1}, RowCount: 1}}
	widest := ledger.UnsignedTransaction{Kind: ledger.KindPayout, Sequence: math.MaxUint64, HasSince: true, Since: math.MaxUint64}
	widest.Outputs = []ledger.Output{{Recipient: math.MaxUint32, Amount: ledger.MaxAmount}}
	widest.Orders = []ledger.OrderPart{{ID: ledger.OrderID{1}, RowCount: 1, IsList: true, After: math.MaxUint64, Offsets: []uint64{ledger.MaxAmount}}}
	singleSize, widestSize := single.ComputePackedSize(ledger.PackingComplete), widest.ComputePackedSize(ledger.PackingComplete)
	if 3*singleSize > available || widestSize+ledger.CursorSize > available {
		t.Fatalf("a single payment has %d bytes and the widest code %d, with %d available", singleSize, widestSize, available)
	}
}

func TestEncodeRefusesInvalidContents(t *testing.T) {
	for name, contents := range map[string]ledger.UnsignedTransaction{
		"undefined kind": {Kind: 9},
		"no rows":        {Kind: ledger.KindPayment},
		"too many rows":  {Kind: ledger.KindPayment, Outputs: slices.Repeat([]ledger.Output{{Recipient: 1, Amount: 1}}, ledger.MaxRows+1)},
		"zero amount":    {Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 0}}},
		"large amount":   {Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 1, Amount: ledger.MaxAmount + 1}}},
		"no payers":      {Kind: ledger.KindApprovePayout, Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}},
		"one key":        {Kind: ledger.KindReplaceKey, Keys: make([][32]byte, 1)},
	} {
		_, encodeErr := contents.Encode()
		if _, decodeErr := ledger.DecodeUnsigned(contents.AppendTo(nil)); encodeErr == nil || decodeErr == nil {
			t.Errorf("%s: errors are %v and %v, expected two", name, encodeErr, decodeErr)
		}
	}
}

func TestApprovalCoversExactContents(t *testing.T) {
	f := newFixture(t, 1, 0)
	contents := ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 0, Amount: 5}}}
	approval, err := contents.Approve(f.genesis.ID(), approverKeys[0])
	requireNoError(t, err)
	other := ledger.UnsignedTransaction{Kind: ledger.KindRedeem, Outputs: contents.Outputs}
	if !contents.VerifyApproval(f.genesis.ID(), approval) || other.VerifyApproval(f.genesis.ID(), approval) {
		t.Fatal("VerifyApproval must accept only the approved contents")
	}
	for _, approvals := range [][]ledger.Approval{{approval}, {approval, approval}} {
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
	other := newFormat4Fixture(t, 2, 100)
	if _, err := DecodeSnapshot(other.genesis, snapshot); err == nil {
		t.Error("snapshot of another chain was accepted")
	}
	if _, err := NewState(other.genesis, f.allocation); err == nil {
		t.Error("allocation of another chain was accepted")
	}
	if _, err := ledger.DecodeAllocation(ledger.Allocation{{Balance: ledger.MaxAmount}, {Balance: 1}}.Encode()); err == nil {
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
	f.Fuzz(func(t *testing.T, data []byte) { check(t, codec.AppendChecksum(slices.Clip(data))) })
}

func FuzzTransactions(f *testing.F) {
	sample := newSampleChain(f)
	for _, block := range sample.blocks {
		f.Add(block.Body)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		transactions, _ := ledger.SplitTransactions(data)
		for _, transaction := range append(transactions, data) {
			if contents, err := transaction.Decode(); err == nil {
				unsigned, _ := transaction.SplitSignatures()
				requireEqualBytes(t, contents.AppendTo(nil), unsigned)
			}
		}
		// ReplayStored skips signatures, so mutated contents reach execution.
		state, err := NewState(sample.genesis, sample.allocation)
		requireNoError(t, err)
		if ledger.Transaction(data).IsCurrent() {
			state.next.protocol = &chain.Protocol{Format: chain.Format5, Parameters: &sample.genesis.Parameters}
		}
		if execution, err := state.ReplayStored(1, data); err == nil {
			state.Commit(execution)
			_, err = ledger.DecodeBlock(execution.Body, execution.Results)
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
	var requests []ledger.Request
	for _, query := range []ledger.Query{{Kind: ledger.QueryReceived, Account: 1}, {Kind: ledger.QuerySent}} {
		request, err := ledger.DecodeRequest(query.Sign(sample.genesis.ID(), deriveKey(int(query.Account))))
		requireNoError(f, err)
		requests = append(requests, request)
	}
	f.Fuzz(func(t *testing.T, body, results []byte) {
		executed, _ := ledger.DecodeBlock(body, results)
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
	f.Add(newSubmission(sample.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), sample.signPayment(0, ledger.Output{Recipient: 2, Amount: 1})).Encode())
	f.Add(ledger.Submission{Transactions: []ledger.Transaction{sample.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})}, End: ledger.Checkpoint{Count: 1, Height: 1}}.Encode())
	f.Add((&ledger.Query{Kind: ledger.QuerySent, End: ledger.Checkpoint{Count: 1, Height: 1}}).Sign(sample.genesis.ID(), deriveKey(0)))
	rows := sample.signNext(ledger.UnsignedTransaction{
		Kind: ledger.KindPayout, Outputs: []ledger.Output{{Recipient: 1, Amount: 1}, {Recipient: 2, Amount: 3}},
		Orders: []ledger.OrderPart{{ID: ledger.OrderID{1}, RowCount: 2, IsList: true}},
	})
	f.Add(ledger.Submission{Transactions: []ledger.Transaction{rows, rows}, Packings: []ledger.Packing{ledger.PackingComplete, ledger.PackingRecipients}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := ledger.DecodeRequestWith(data, sample.state.FillAmounts); err == nil {
			requireNoError(t, ledger.VisitTransactions(request.Transactions, func(_ ledger.Transaction, contents *ledger.UnsignedTransaction) {
				if contents.Account != request.Account {
					t.Fatalf("a request of account %d has a transaction of account %d", request.Account, contents.Account)
				}
			}))
			if answer := sample.state.AnswerBatch([]ledger.Request{request}, sample, testAnswerSize)[0]; answer != nil && len(answer) != testAnswerSize {
				t.Fatalf("answer has %d bytes, expected %d", len(answer), testAnswerSize)
			}
		}
	})
}

func FuzzAnswer(f *testing.F) {
	sample := newSampleChain(f)
	submission := newSubmission(sample.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}))
	sample.commitBlock(submission.Transactions...)
	f.Add(sample.sealAnswer((&ledger.Query{Kind: ledger.QuerySent}).Sign(sample.genesis.ID(), deriveKey(0))))
	f.Add(sample.sealAnswer(submission.Encode()))
	root := sample.state.GetSummary().AccountRoot
	account, _ := sample.state.GetAccount(0)
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, err := ledger.OpenAnswer(deriveKey(0), data); err == nil && answer.Statement != nil && answer.Statement.Verify(root) && answer.Statement.Account != account {
			t.Fatalf("forged statement %+v was accepted", answer.Statement)
		}
		confirmation, err := ledger.DecodeConfirmation(data, 0, submission.Transactions)
		if err == nil && confirmation.Verify(root) && confirmation.Proof.Sent.Accumulator != account.Sent.Accumulator {
			t.Fatalf("forged confirmation %+v was accepted", confirmation)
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
		if allocation, err := ledger.DecodeAllocation(file); err == nil {
			requireEqualBytes(t, allocation.Encode(), file)
		}
	})
}

func FuzzReceipt(f *testing.F) {
	sample := newFixture(f, 3, 10)
	fuzzFile(f, buildTestReceipt(sample).Encode(), func(t *testing.T, file []byte) {
		if receipt, err := ledger.DecodeReceipt(file); err == nil {
			if executed, err := receipt.Verify(sample.blocks[0].AccountRoot); err == nil && len(executed.Outputs) > 0 && executed.Outputs[0].Amount > 3 {
				t.Fatalf("forged receipt for %+v was accepted", executed)
			}
		}
	})
}

func FuzzAccountText(f *testing.F) {
	for _, text := range []string{ledger.FormatAccount(0), ledger.FormatAccount(ledger.MaxAccounts - 1), "", "-", "+100008", "1e5"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if account, err := ledger.ParseAccount(text); err == nil {
			digits := slices.DeleteFunc([]byte(text), func(character byte) bool { return character == ' ' || character == '-' })
			requireEqualBytes(t, []byte(ledger.FormatAccount(account)), digits)
		}
	})
}

// The set holds what the office's commands sign.
func TestFormat5AdmitsOnlyTheCurrentOfficeKinds(t *testing.T) {
	expected := []byte{16, 27, 33, 34, 39, 50, 51, 59, 89, 90, 91, 97, 98, 100, 103, 114, 117, 123}
	f, row := newOfficeFixture(t, 2, 100), buildRows(1, 1)
	var admitted []byte
	for kind := ledger.KindEnrol; kind <= ledger.KindFundPayout; kind++ {
		for fields := range uint64(32) {
			contents := ledger.UnsignedTransaction{
				Kind: kind, ExpirySlot: fields & 1, RepeatSlot: fields >> 1 & 1, KnownHeight: fields >> 2 & 1, BindsSigner: fields&8 != 0,
				Outputs: row, Payers: []uint32{0}, Keys: make([][32]byte, 2), RoleChanges: []ledger.RoleChange{{Role: ledger.RoleAuditor}},
				Revision: &ledger.Revision{TransactionCount: 1, BaseSalt: [8]byte{byte(fields >> 4)}},
			}
			keys := approverKeys
			if kind.CountSigners() == 1 {
				keys = []ed25519.PrivateKey{registrarKey}
			}
			if transaction, err := contents.Sign(f.genesis.ID(), keys...); err == nil && f.checkTransactions(transaction).Len() == 1 {
				admitted = append(admitted, transaction[0])
			}
		}
	}
	if slices.Sort(admitted); !slices.Equal(slices.Compact(admitted), expected) {
		t.Errorf("the admitted first bytes are %d, expected %d", admitted, expected)
	}
}
