package state

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

const (
	testAnswerSize   = message.AnswerSize
	testMaxBodyBytes = 64 << 20
)

// testingT is the part of testing.TB that rapid.T also implements.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

var derivedKeys sync.Map

func deriveKey(index int) ed25519.PrivateKey {
	if key, found := derivedKeys.Load(index); found {
		return key.(ed25519.PrivateKey)
	}
	seed := sha256.Sum256(binary.AppendVarint(nil, int64(index)))
	key := ed25519.NewKeyFromSeed(seed[:])
	derivedKeys.Store(index, key)
	return key
}

func derivePublicKey(index int) [32]byte { return ledger.GetPublicKey(deriveKey(index)) }

var (
	registrarKey = deriveKey(-1)
	approverKeys = []ed25519.PrivateKey{deriveKey(-2), deriveKey(-3)}
)

func requireNoError(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// fixture is a chain in memory. Account i has the key deriveKey(i).
type fixture struct {
	t          testingT
	genesis    *chain.Genesis
	allocation ledger.Allocation
	state      *State
	blocks     []*Execution // blocks[i] has height i+1
	readCount  int
	saltCount  uint64
	sequences  map[uint32]uint64
	// approvalSalts holds the salt of each result of signApproval, by ID.
	approvalSalts map[chain.Hash][8]byte
}

func newFixture(t testingT, accountCount int, balance uint64) *fixture {
	return newFormatFixture(t, chain.CurrentFormat, accountCount, balance)
}

// newOfficeFixture has one empty block, since most office transactions must name a block that their signers know.
func newOfficeFixture(t testingT, accountCount int, balance uint64) *fixture {
	f := newFixture(t, accountCount, balance)
	f.commitBlock()
	return f
}

// newFormat4Fixture also admits the earlier forms of office transactions, whose execution format 5 does not change.
func newFormat4Fixture(t testingT, accountCount int, balance uint64) *fixture {
	return newFormatFixture(t, chain.Format4, accountCount, balance)
}

func newFormatFixture(t testingT, format chain.Format, accountCount int, balance uint64) *fixture {
	allocation := make(ledger.Allocation, accountCount)
	parallel.RunRanges(accountCount, 1024, func(start, end int) {
		for index := start; index < end; index++ {
			allocation[index] = ledger.OpeningAccount{Key: derivePublicKey(index), Balance: balance}
		}
	})
	genesis := &chain.Genesis{Format: format, AccountRoot: allocation.ComputeRootInFormat(format), Roles: chain.Roles{
		Registrars: []chain.Key{ledger.GetPublicKey(registrarKey)},
		Approvers:  []chain.Key{ledger.GetPublicKey(approverKeys[0]), ledger.GetPublicKey(approverKeys[1])},
	}}
	state, err := NewState(genesis, allocation)
	requireNoError(t, err)
	return &fixture{t: t, genesis: genesis, allocation: allocation, state: state, sequences: map[uint32]uint64{}}
}

func (f *fixture) ReadBlock(height uint64) (body, results []byte, err error) {
	f.readCount++
	if height < 1 || height > uint64(len(f.blocks)) {
		return nil, nil, fmt.Errorf("no block at height %d", height)
	}
	return f.blocks[height-1].Body, f.blocks[height-1].Results, nil
}

// signUnsigned sets a new salt and, unless contents has another, the encoding of the next block. Without keys, it uses those that the kind requires.
func (f *fixture) signUnsigned(contents ledger.UnsignedTransaction, keys ...ed25519.PrivateKey) ledger.Transaction {
	f.t.Helper()
	if format := f.state.next.protocol.Format; contents.Encoding == ledger.EncodingCurrent && format < chain.Format5 {
		if contents.Encoding = ledger.EncodingPacked; format == chain.Format1 {
			contents.Encoding = ledger.EncodingSalted
		}
	}
	if f.state.next.protocol.Format >= chain.Format5 && !contents.IsCurrent() {
		if addGuards(&contents, f.state.summary.Height); contents.Kind.GetClass() == ledger.ClassOffice && !contents.IsCurrent() {
			f.t.Fatalf("setup: format 5 does not admit this %v at height %d", contents.Kind, f.state.summary.Height)
		}
	}
	f.saltCount++
	binary.BigEndian.PutUint64(contents.Salt[:], f.saltCount)
	switch {
	case len(keys) > 0:
	case contents.Kind.GetClass() == ledger.ClassAccount:
		keys = append(keys, deriveKey(int(contents.Account)))
	case contents.Kind.CountSigners() == 2:
		keys = approverKeys
	default:
		keys = append(keys, registrarKey)
	}
	transaction, err := contents.Sign(f.genesis.ID(), keys...)
	if contents.Kind.GetClass() == ledger.ClassAccount && contents.Encoding != ledger.EncodingSalted {
		transaction, _, err = contents.SignHedged(f.genesis.ID(), keys[0], contents.Salt[:], nil)
	}
	requireNoError(f.t, err)
	return transaction
}

// addGuards gives an office transaction the fields that format 5 requires.
func addGuards(contents *ledger.UnsignedTransaction, knownHeight uint64) {
	switch contents.Kind {
	case ledger.KindFreeze, ledger.KindUnfreeze:
		contents.BindsSigner = true
	case ledger.KindIssue, ledger.KindRedeem, ledger.KindClosePayout, ledger.KindReplaceKey:
		contents.ExpirySlot = cmp.Or(contents.ExpirySlot, distantSlot)
	case ledger.KindReversePayout, ledger.KindChangeRoles, ledger.KindFundPayout:
	default:
		return
	}
	contents.KnownHeight = cmp.Or(contents.KnownHeight, knownHeight)
}

// signNext signs contents with the next sequence number of its account.
func (f *fixture) signNext(contents ledger.UnsignedTransaction) ledger.Transaction {
	contents.Sequence = f.sequences[contents.Account]
	f.sequences[contents.Account]++
	return f.signUnsigned(contents)
}

func (f *fixture) signPayment(sender uint32, outputs ...ledger.Output) ledger.Transaction {
	return f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: sender, Outputs: outputs})
}

// signSingle is signPayment for one row with a new order ID.
func (f *fixture) signSingle(sender uint32, row ledger.Output) ledger.Transaction {
	part := ledger.OrderPart{ID: ledger.OrderID(binary.LittleEndian.AppendUint64(nil, f.saltCount+1)), RowCount: 1}
	return f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: sender, Outputs: []ledger.Output{row}, Orders: []ledger.OrderPart{part}})
}

func (f *fixture) checkTransactions(transactions ...ledger.Transaction) *Batch {
	f.t.Helper()
	batch, err := f.state.Check(slices.Concat(transactions...))
	requireNoError(f.t, err)
	return batch
}

func (f *fixture) executeBatches(maxBodyBytes int, batches ...*Batch) *Execution {
	return f.state.Execute(uint64(len(f.blocks)+1), batches, maxBodyBytes)
}

func (f *fixture) commitExecution(execution *Execution) []ledger.ExecutedTransaction {
	f.t.Helper()
	f.state.Commit(execution)
	f.blocks = append(f.blocks, execution)
	executed, err := ledger.DecodeBlock(execution.Body, execution.Results)
	requireNoError(f.t, err)
	return executed
}

func (f *fixture) commitBlock(transactions ...ledger.Transaction) []ledger.ExecutedTransaction {
	f.t.Helper()
	return f.commitExecution(f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions...)))
}

// requireOutcomes commits a block of one transaction.
func (f *fixture) requireOutcomes(transaction ledger.Transaction, expected ...ledger.Outcome) ledger.ExecutedTransaction {
	f.t.Helper()
	executed := f.commitBlock(transaction)
	if len(executed) != 1 || !slices.Equal(executed[0].Outcomes, expected) {
		f.t.Fatalf("executed %+v, expected one transaction with outcomes %q", executed, expected)
	}
	return executed[0]
}

func (f *fixture) requireBalances(expected ...uint64) {
	f.t.Helper()
	for number, balance := range expected {
		if account, _ := f.state.GetAccount(uint32(number)); account.Balance != balance {
			f.t.Fatalf("account %d has balance %d, expected %d", number, account.Balance, balance)
		}
	}
}

// sealAnswer returns the answer to one encoded request, with both parts if it has two.
func (f *fixture) sealAnswer(encoded []byte) []byte {
	f.t.Helper()
	answer := f.sealPart(encoded)
	height, isFirstPart := ledger.ReadFirstPart(answer)
	if !isFirstPart {
		return answer
	}
	_, tail, isSecondPart := ledger.ReadSecondPart(f.sealPart(ledger.SelectHeight(height).AddTo(encoded)))
	if !isSecondPart {
		f.t.Fatalf("the first part at height %d has no second part", height)
	}
	return ledger.JoinParts(answer, tail)
}

// sealPart passes one encoded request, padded as in an onion, through AnswerBatch.
func (f *fixture) sealPart(encoded []byte) []byte {
	f.t.Helper()
	request, err := ledger.DecodeRequest(append(bytes.Clone(encoded), 0, 0, 0))
	requireNoError(f.t, err)
	answer := f.state.AnswerBatch([]ledger.Request{request}, f, testAnswerSize)[0]
	if answer != nil && len(answer) != testAnswerSize {
		f.t.Fatalf("answer has %d bytes, expected %d", len(answer), testAnswerSize)
	}
	return answer
}

// fetchAnswer opens the answer to a request and verifies its statement.
func (f *fixture) fetchAnswer(key ed25519.PrivateKey, encoded []byte) *ledger.Answer {
	f.t.Helper()
	sealed := f.sealAnswer(encoded)
	answer, err := ledger.OpenAnswer(key, sealed)
	requireNoError(f.t, err)
	if answer.Statement != nil && !answer.Statement.Verify(f.state.GetSummary().AccountRoot) {
		f.t.Fatalf("statement %+v does not match the account root", answer.Statement)
	}
	return answer
}

// fetchHistory pages a whole hash chain, newest page first, and verifies every page.
func (f *fixture) fetchHistory(key ed25519.PrivateKey, query ledger.Query) (history ledger.Page) {
	f.t.Helper()
	answer := f.fetchAnswer(key, query.Sign(f.genesis.ID(), key))
	if query.End = answer.Statement.Sent; query.Kind == ledger.QueryReceived {
		query.End = answer.Statement.Received
	}
	for page := answer.Page; query.End.Count > 0; page = nil {
		if page == nil {
			page = f.fetchAnswer(key, query.Sign(f.genesis.ID(), key)).Page
		}
		if !page.Verify(query.End) || page.Start.Count >= query.End.Count {
			f.t.Fatalf("page %+v does not end at %+v", page, query.End)
		}
		history.Sent, history.Received = append(page.Sent, history.Sent...), append(page.Received, history.Received...)
		query.End = page.Start
	}
	return history
}

// fetchConfirmation decodes the answer to a submission and verifies its proof.
func (f *fixture) fetchConfirmation(submission ledger.Submission) *ledger.Confirmation {
	f.t.Helper()
	data := f.sealAnswer(submission.Encode())
	contents, _ := submission.Transactions[0].Decode()
	confirmation, err := ledger.DecodeConfirmation(data, contents.Account, submission.Transactions)
	requireNoError(f.t, err)
	if submission.End.Count > 0 {
		return confirmation
	}
	confirmation.Proof.ExpandHeight(f.state.GetSummary().Height)
	if !confirmation.Verify(f.getRoot(confirmation.Proof.Height)) {
		f.t.Fatalf("confirmation %+v does not match the account root", confirmation)
	}
	return confirmation
}

func (f *fixture) getRoot(height uint64) chain.Hash {
	if summary := f.state.GetSummary(); height == summary.Height {
		return summary.AccountRoot
	}
	return f.blocks[height-1].AccountRoot
}

func newSubmission(transactions ...ledger.Transaction) ledger.Submission {
	return ledger.Submission{Transactions: transactions, HasViewKey: true}
}
