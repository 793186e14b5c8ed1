package client

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// The model test runs wallets against the real ledger state without a mixnet, so a case can have thousands of entries.

// modelLedger saves one block in each slot. It is the link of every wallet, and certifies nothing.
type modelLedger struct {
	t       *rapid.T
	genesis *chain.Genesis
	state   *ledgerstate.State
	headers []chain.Header // by height
	blocks  [][2][]byte
	// entries holds the executed transactions of account 0.
	entries []ledger.ExecutedTransaction
}

// modelNetwork is a genesis and its accounts.
type modelNetwork struct {
	*Network
	allocation ledger.Allocation
}

func newModelNetwork(t testing.TB, accountCount int) modelNetwork {
	allocation := phonenet.BuildAllocation(accountCount)
	base := chaintest.NewNetwork(t, chain.LayerCount, chain.GetDefaultParameters("")).Genesis
	genesis := &chain.Genesis{
		Format: base.Format, Time: base.Time, Parameters: base.Parameters, Members: base.Members, AccountRoot: allocation.ComputeRoot(),
		Roles: chain.Roles{TokenAuthority: base.Roles.TokenAuthority, Approvers: phonenet.ListApproverKeys()},
	}
	genesisFile, err := genesis.Encode()
	requireNoError(t, err)
	network, err := NewNetwork(genesisFile)
	requireNoError(t, err)
	return modelNetwork{network, allocation}
}

func newModelLedger(t *rapid.T, network modelNetwork) *modelLedger {
	genesis := network.genesis
	state, err := ledgerstate.NewState(genesis, network.allocation)
	l := &modelLedger{t: t, genesis: genesis, state: state, headers: []chain.Header{genesis.Header()}}
	l.require(err)
	l.saveBlock()
	return l
}

func (l *modelLedger) require(err error) {
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *modelLedger) saveBlock(transactions ...ledger.Transaction) {
	batch, err := l.state.Check(slices.Concat(transactions...))
	l.require(err)
	execution := l.state.Execute(uint64(len(l.headers)), []*ledgerstate.Batch{batch}, 1<<20)
	l.state.Commit(execution)
	l.headers = append(l.headers, chain.Header{Height: execution.Height, Slot: execution.Height, AccountRoot: execution.AccountRoot})
	l.blocks = append(l.blocks, [2][]byte{execution.Body, execution.Results})
	executed, err := ledger.DecodeBlock(execution.Body, execution.Results)
	l.require(err)
	for _, transaction := range executed {
		if transaction.Account == 0 && transaction.Kind.GetClass() == ledger.ClassAccount {
			l.entries = append(l.entries, transaction)
		}
	}
}

func (l *modelLedger) saveOffice(contents ledger.UnsignedTransaction) {
	transaction, err := phonenet.SignOffice(l.genesis.ID(), contents, uint64(len(l.blocks)))
	l.require(err)
	l.saveBlock(transaction)
}

func (l *modelLedger) ReadBlock(height uint64) (body, results []byte, err error) {
	return l.blocks[height-1][0], l.blocks[height-1][1], nil
}

func (l *modelLedger) FindHeader(height uint64) (chain.BlockProof, []chain.Transition, bool) {
	return chain.BlockProof{Header: l.headers[height]}, nil, true
}

func (l *modelLedger) GetLatestHeader() (chain.Header, []chain.Transition) {
	return l.headers[len(l.blocks)], nil
}

func (l *modelLedger) HoldHeader(connection.HeaderID) error { return nil }
func (l *modelLedger) GetParameters() chain.Parameters      { return l.genesis.Parameters }
func (l *modelLedger) IsConnected() bool                    { return true }
func (l *modelLedger) CountSlotsWithoutBlock() uint64       { return 0 }
func (l *modelLedger) GetAcknowledgedCount() uint32         { return uint32(len(l.blocks)) }
func (l *modelLedger) GetScheduledTime() time.Duration {
	return time.Duration(len(l.blocks)) * slotLength
}
func (l *modelLedger) GetNetworkTime() time.Time {
	return l.genesis.GetSlotStart(uint64(len(l.blocks)))
}
func (l *modelLedger) GetFirstAnswerTime() time.Time   { return time.Time{} }
func (l *modelLedger) GetWorkingSince() time.Time      { return time.Time{} }
func (l *modelLedger) CountSkippedSlots(time.Time) int { return 0 }
func (l *modelLedger) RouteToGuard(uint64)             {}
func (l *modelLedger) RecordQueryProgress(uint64)      {}
func (l *modelLedger) RecordQueryPart(bool)            {}
func (l *modelLedger) ResetGuard(uint64)               {}

// modelWallet is one store, and its wallet while that is open.
type modelWallet struct {
	*Client
	MemoryStore
	model       *accountModel
	credentials Credentials
	// signedIDs holds the transactions that this store, or one that it is a copy of, has had.
	signedIDs map[chain.Hash]bool
	// The commit at which failCountdown reaches 0 fails, after it is applied if appliesOnFailure is set.
	failCountdown    int
	appliesOnFailure bool
}

// signedTransaction is what the model knows of a stored transaction.
type signedTransaction struct {
	signed ledger.Transaction
	// keys holds the key of each output's order.
	keys []string
	// takeoverCount is the number of restored wallets that had a statement before an active wallet signed it, or -1.
	takeoverCount int
}

func (w *modelWallet) Commit(changes map[string][]byte) (err error) {
	if w.failCountdown--; w.failCountdown == 0 {
		if err = errInjected; !w.appliesOnFailure {
			return err
		}
	}
	_ = w.MemoryStore.Commit(changes)
	for key, data := range changes {
		var transaction orderbook.Transaction
		if strings.HasPrefix(key, transactionPrefix) && decodeRecord(key, data, &transaction) == nil {
			w.signedIDs[transaction.Signed.ComputeID()] = true
			w.model.addSigned(w.wallet.book, &transaction)
		}
	}
	return err
}

func (w *modelWallet) open() {
	if w.Client != nil {
		w.wallet.close()
	}
	l := w.model.ledger
	config := &Config{Network: w.model.network, Store: w, Credentials: w.credentials, WallClock: l.GetNetworkTime, DiscardReceipts: true}
	config.HistoryLimit = w.model.historyLimit
	l.require(config.applyDefaults())
	w.failCountdown, w.Client = 0, &Client{wallet: new(wallet)}
	w.wallet.wireComponents(config, l)
	w.wallet.mutex.Lock()
	defer w.wallet.unlock()
	records, _ := w.Load()
	l.require(w.wallet.load(records))
}

// runSlot sends one packet, and saves a block. The packet and its reply can be lost.
func (w *modelWallet) runSlot(isDelivered, isAnswered bool) {
	if w.wallet.getFailure() != nil {
		w.open()
	}
	l := w.model.ledger
	var number uint64
	var request ledger.Request
	w.wallet.submitRequest(func(packet uint64, data []byte) {
		if number = packet; data != nil && isDelivered {
			var err error
			request, err = ledger.DecodeRequestWith(data, l.state.FillAmounts)
			l.require(err)
		}
	})
	l.saveBlock(request.Submission.Transactions...)
	requests := []ledger.Request{request}
	answer := ledger.SetUnpackFailures(l.state.AnswerBatch(requests, l, message.AnswerSize), requests, message.AnswerSize)[0]
	if l.state.GetSummary().AccountCount == largeAccountCount {
		answer = imitateDeepestTree(l.state, l, request, answer)
	}
	if answer != nil && isAnswered {
		if err := (connectedWallet{w.wallet}).HandleAnswer(number, answer); !errors.Is(err, errInjected) {
			l.require(err)
		}
	}
	w.model.observeWallet(w)
}

// runUntil runs slots without loss, and sends delayed payments at once.
func (w *modelWallet) runUntil(description string, condition func() bool) {
	for slotCount := 0; w.wallet.getFailure() != nil || !condition(); slotCount++ {
		if slotCount == 500 {
			w.model.ledger.t.Fatalf("500 slots passed before %s; the payments are %+v", description, w.ListPayments())
		}
		for _, order := range slices.Clone(w.wallet.book.Orders) {
			if order.LeavesAt > w.wallet.book.OnlineCount && !order.IsTakeover() {
				_, _ = w.SendDirectly(order.Key)
			}
		}
		w.runSlot(true, true)
	}
}

// queryBalance returns once the wallet has accounted for a new statement, or is replaced.
func (w *modelWallet) queryBalance() {
	count, book := uint64(len(w.model.ledger.entries)), func() *orderbook.Book { return w.wallet.book }
	w.runUntil("the balance is proven", func() bool {
		isProven := book().IsReplaced || book().Synchronized && book().Base.Count >= count
		if !isProven {
			_ = w.RequestBalance() // A storage failure reopens the wallet.
		}
		return isProven
	})
}
