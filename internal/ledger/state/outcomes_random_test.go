package state

import (
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// signerHistory holds the root and the signers' accounts after each block, by height.
type signerHistory struct {
	roots    []chain.Hash
	accounts [][signerCount]ledger.Account
}

func (h *signerHistory) recordState(state *State) {
	var accounts [signerCount]ledger.Account
	for number := range accounts {
		accounts[number], _ = state.GetAccount(uint32(number))
	}
	h.roots, h.accounts = append(h.roots, state.GetSummary().AccountRoot), append(h.accounts, accounts)
}

// checkAnswer reports whether data is an item's proof that verifies, and requires all that it proves to be in the history.
func (h *signerHistory) checkAnswer(t *testing.T, request ledger.Request, data []byte) bool {
	t.Helper()
	latest := uint64(len(h.roots) - 1)
	if request.Query != nil {
		start := h.findReceived(request.Account, request.Query.End.Count)
		arrivals, err := ledger.DecodeArrivals(data, start, latest)
		if err != nil || arrivals.Height > latest || !arrivals.Verify(h.roots[arrivals.Height], request.Account, h.accounts[arrivals.Height][request.Account].ViewKey) {
			return false
		}
		if end, expected := arrivals.Page.ComputeEnd(), h.accounts[arrivals.Height][request.Account].Received; end.Count != expected.Count || end.Accumulator != expected.Accumulator {
			t.Fatalf("arrivals end at %+v, expected %+v", end, expected)
		}
		if payee := h.accounts[arrivals.Height][request.Account]; payee.Frozen || arrivals.Balance != payee.Balance || arrivals.SentCount != payee.Sent.Count {
			t.Fatalf("arrivals prove %+v, expected the state of %+v", arrivals.PayeeState, payee)
		}
		return true
	}
	confirmation, err := ledger.DecodeConfirmation(data, request.Account, request.Submission.Transactions)
	if err != nil || confirmation.Proof == nil || confirmation.Proof.Item == nil {
		return false
	}
	proof := confirmation.Proof
	if proof.ExpandHeight(latest); proof.Height > latest || !confirmation.Verify(h.roots[proof.Height]) {
		return false
	}
	root, expected := h.roots[proof.Height], h.accounts[proof.Height][request.Account]
	hasAccumulator := proof.Sent.Accumulator == expected.Sent.Accumulator || proof.IsPartial()
	if balance, _ := proof.Item.OpenBalance(root, expected.ViewKey); balance != expected.Balance || proof.Sent.Count != expected.Sent.Count || !hasAccumulator {
		t.Fatalf("proof is %+v with balance %d, expected the account %+v", proof, balance, expected)
	}
	return true
}

func (h *signerHistory) findReceived(account uint32, count uint64) ledger.Checkpoint {
	for _, accounts := range h.accounts {
		if received := accounts[account].Received; received.Count == count {
			return ledger.Checkpoint{Count: count, Accumulator: received.Accumulator}
		}
	}
	return ledger.Checkpoint{}
}

// drawPayments returns up to 11 single payments, of which some are rejected, or none for every third block.
func (f *fixture) drawPayments(random *rand.Rand) (transactions []ledger.Transaction) {
	for range max(random.IntN(18)-6, 0) {
		output := ledger.Output{Recipient: random.Uint32N(signerCount), Amount: 1 << random.IntN(22)}
		transactions = append(transactions, f.signNextSingle(random.Uint32N(1+random.Uint32N(signerCount)), output))
	}
	return transactions
}

func decodeRequest(t testingT, encoded []byte) ledger.Request {
	request, err := ledger.DecodeRequest(encoded)
	requireNoError(t, err)
	return request
}

// The second validator executes a candidate that is not saved before each block, and restarts from snapshots.
func TestItemsAreTrueAtTheirHeightAfterAbandonedBlocksAndRestarts(t *testing.T) {
	f, random := newLargeFixture(t, 2000), rand.New(rand.NewPCG(1, 2))
	var history signerHistory
	var other *State
	var requests []ledger.Request
	history.recordState(f.state)
	itemCount := 0
	for height := uint64(1); height <= 80; height++ {
		if height%13 == 1 {
			var err error
			other, err = DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
			requireNoError(t, err)
		}
		transactions := f.drawPayments(random)
		execute := func(transactions []ledger.Transaction) *Execution {
			var data []byte
			for _, transaction := range transactions {
				data = append(data, transaction...)
			}
			batch, err := other.Check(data)
			requireNoError(t, err)
			return other.Execute(height, []*Batch{batch}, testMaxBodyBytes)
		}
		execute(transactions[len(transactions)/2:])
		execution := execute(transactions)
		f.commitBlock(transactions...)
		if history.recordState(f.state); execution.AccountRoot != history.roots[height] {
			t.Fatalf("the validators have different roots at height %d", height)
		}
		for _, transaction := range transactions {
			requests = append(requests, decodeRequest(t, newSubmission(transaction).Encode()))
		}
		account := random.Uint32N(signerCount)
		requests = append(requests, decodeRequest(t, f.signArrivalsQuery(account, ledger.Checkpoint{Count: history.accounts[height-1][account].Received.Count})))
		requests = requests[max(len(requests)-30, 0):]
		pending := other.NewView(execution).AnswerBatch(requests, f, testAnswerSize)
		other.Commit(execution)
		for _, answers := range [][][]byte{pending, other.AnswerBatch(requests, f, testAnswerSize), f.state.AnswerBatch(requests, f, testAnswerSize)} {
			for index, request := range requests {
				confirmation, err := ledger.DecodeConfirmation(answers[index], request.Account, request.Submission.Transactions)
				if history.checkAnswer(t, request, answers[index]) {
					itemCount++
				} else if ledger.IsArrivals(answers[index]) || err == nil && confirmation.Proof.Item != nil {
					t.Fatalf("at height %d, the answer to %+v does not verify", height, request)
				}
			}
		}
	}
	if itemCount < 2000 {
		t.Errorf("%d answers had an item, expected at least 2000", itemCount)
	}
}

// newItemSample returns a network whose proofs have two parts, and requests that get items.
func newItemSample(t testingT) (f *fixture, history signerHistory, requests [][]byte) {
	f, random := newLargeFixture(t, 2000), rand.New(rand.NewPCG(3, 4))
	for history.recordState(f.state); len(f.blocks) < 6; history.recordState(f.state) {
		transactions := append(f.drawPayments(random), f.signNextSingle(0, payOne(1)), f.signNextSingle(0, payOne(2)))
		f.commitBlock(transactions...)
		requests = append(requests, newSubmission(transactions[len(transactions)-2:]...).Encode(), newSubmission(transactions[0]).Encode())
	}
	return f, history, append(requests, f.signArrivalsQuery(1, ledger.Checkpoint{Count: history.accounts[5][1].Received.Count}))
}

func FuzzItemAnswer(f *testing.F) {
	sample, history, requests := newItemSample(f)
	for index, request := range requests {
		f.Add(uint8(index), sample.sealAnswer(request))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		history.checkAnswer(t, decodeRequest(t, requests[int(index)%len(requests)]), data)
	})
}

func FuzzSignedQueryWithSelector(f *testing.F) {
	sample, _, _ := newItemSample(f)
	for kind := range uint8(ledger.QueryArrivals) {
		f.Add(kind, uint8(1), uint64(kind), uint64(kind), uint64(kind), kind%2 == 0)
	}
	f.Fuzz(func(t *testing.T, kind, account uint8, count, height, selector uint64, hasViewKey bool) {
		query := ledger.Query{
			Kind: ledger.QueryKind(kind)%ledger.QueryArrivals + 1, Account: uint32(account % signerCount),
			End: ledger.Checkpoint{Count: count, Height: height}, HasViewKey: hasViewKey,
		}
		request := decodeRequest(t, ledger.PartSelector(selector).AddTo(query.Sign(sample.genesis.ID(), deriveKey(int(query.Account)))))
		if answer := sample.state.AnswerBatch([]ledger.Request{request}, sample, testAnswerSize)[0]; answer != nil && len(answer) != testAnswerSize {
			t.Fatalf("answer has %d bytes, expected %d", len(answer), testAnswerSize)
		}
	})
}
