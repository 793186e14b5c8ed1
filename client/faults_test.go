package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

var errInjected = errors.New("injected storage failure")

// failingStore fails its commit number failAt, counted from 1. If isApplied is set, that
// commit is durable although it reports an error, as after a crash just before it returned.
type failingStore struct {
	MemoryStore
	commitCount atomic.Int64
	failAt      int64
	isApplied   bool
}

func (s *failingStore) Commit(changes map[string][]byte) error {
	if s.commitCount.Add(1) != s.failAt {
		return s.MemoryStore.Commit(changes)
	}
	if s.isApplied {
		_ = s.MemoryStore.Commit(changes)
	}
	return errInjected
}

// Only commits and sent datagrams outlive a crash, so crashing before and after each commit
// covers a crash at any instruction, given that nothing is sent before its commit.
func TestCrashAroundEveryCommitPaysExactlyOnce(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const commitCount = 6 // two orders, then two packets and their two answers
		orders := []Order{{Key: "single", Outputs: []Output{newOutput(299, 7)}}, {Key: "list", Outputs: buildList(200, 1000), IsRepeat: true}}
		var phones []*testPhone
		for account := range uint32(2 * commitCount) {
			phone := n.newPhone(account+280, lossless)
			phone.config.Store = &failingStore{failAt: int64(account/2 + 1), isApplied: account%2 == 1}
			phones = append(phones, phone.start())
		}
		reopenCount := 0
		n.WaitUntil("every payment is confirmed", 5*time.Minute, func() bool {
			isDone := true
			for _, phone := range phones {
				for _, order := range orders {
					payment, err := phone.Pay(order)
					if errors.Is(err, errInjected) {
						phone.start()
						reopenCount++
					}
					isDone = isDone && payment.Status == StatusConfirmed
				}
			}
			return isDone
		})
		if reopenCount != len(phones) {
			n.t.Errorf("%d phones crashed, expected %d", reopenCount, len(phones))
		}
		for _, phone := range phones {
			n.ExpectSpent(phone.config.Credentials.Account, 7+200*1000)
		}
	})
}

func TestFailedCommitSendsOnlyCoverAndHidesTheCancellation(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		signer, canceller := n.newPhone(0, lossless), n.newPhone(1, lossless)
		for _, phone := range []*testPhone{signer, canceller} {
			phone.config.Store = &failingStore{failAt: 2}
			phone.start().pay("p", newOutput(9, 1))
		}
		if _, err := canceller.Cancel("p"); !errors.Is(err, errInjected) {
			n.t.Fatalf("Cancel returned %v, expected the storage error", err)
		}
		time.Sleep(4 * slotLength)
		if payment, _ := canceller.GetPayment("p"); payment.Status.IsFinal() {
			n.t.Errorf("a cancellation that is not durable shows as %s", payment.Status)
		}
		n.Update(func() {
			if len(n.Requests) != 0 {
				n.t.Errorf("exits received %d requests that were not durable", len(n.Requests))
			}
		})
		if health := signer.GetHealth(); health.Usage.PacketsSent < 4 || !strings.Contains(health.Problem, "storage failed") {
			n.t.Errorf("health is %+v, expected cover and a storage problem", health)
		}
	})
}

func TestWallClockWrongByDaysChangesNothing(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		for account, skew := range []time.Duration{-9 * 24 * time.Hour, 9 * 24 * time.Hour} {
			phone := n.newPhone(uint32(account), lossless)
			phone.config.WallClock = func() time.Time { return time.Now().Add(skew) }
			phone.start().pay("p", newOutput(9, 1))
			phone.waitForStatus("p", StatusConfirmed, 18*time.Second)
			if offset := time.Since(phone.GetHealth().NetworkTime); offset.Abs() > 50*time.Millisecond {
				n.t.Errorf("network time is off by %v", offset)
			}
		}
	})
}

// The phone misses key rotations, roster changes and the answer to a payment that executed.
func TestLongOfflinePeriodKeepsTheOriginalOutcome(t *testing.T) {
	adjust := func(parameters *chain.Parameters) { parameters.MixKeyEpochBlocks = 4 }
	runNetwork(t, 1, adjust, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("before", newOutput(1, 5), newOutput(2, openingBalance))
		n.WaitUntil("the payment executes", settleTimeout, func() bool { return len(n.ListExecuted(0)) == 1 })
		n.Require(phone.Close())
		for block := range 24 {
			n.Update(func() {
				directory := n.Chain.Directory
				for id, validator := range n.Validators {
					if key, found := validator.Ring.GetPublicKey(directory.Pending.Epoch); found && !directory.Announced.Has(chain.ValidatorID(id)) {
						n.Actions.MixKeys = append(n.Actions.MixKeys, n.Chain.Announce(n.t, chain.ValidatorID(id), key))
					}
				}
				if member := directory.Roster.Members[2]; block%3 == 0 {
					member.Stake++
					n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Epoch: directory.Roster.Epoch, Upsert: []chain.Member{member}})
				}
			})
			time.Sleep(slotLength + time.Millisecond)
		}
		phone.config.WallClock = func() time.Time { return time.Now().AddDate(0, 0, 21) }
		phone.start().pay("after", newOutput(1, 100))
		phone.waitForStatus("before", StatusUnconfirmed, time.Second)
		payment, _ := phone.waitForStatus("before", StatusConfirmed, 3*time.Minute)
		phone.waitForStatus("after", StatusConfirmed, 3*time.Minute)
		if payment.Rows[1].Status != StatusRejected {
			n.t.Errorf("rows are %+v, expected the second to be rejected", payment.Rows)
		}
		n.ExpectSpent(0, 105)
		receipts, err := phone.ExportReceipts("after")
		n.Require(err)
		_, err = n.network.VerifyReceipt(receipts[0])
		n.Require(err)
		if header, _ := phone.start().connection.GetLatestHeader(); header.RosterEpoch != 8 {
			n.t.Error("the downloaded roster did not survive a reopening")
		}
	})
}

func TestChangedAddressKeepsTheSession(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("p", newOutput(1, 1))
		phone.waitForStatus("p", StatusSent, slotLength)
		n.AdvanceToOffset(time.Second)
		n.Update(phone.socket.AssignAddress)
		phone.waitForStatus("p", StatusConfirmed, 2*slotLength)
		if count := n.GetServer(0).GetStatistics().Handshakes; count != 1 {
			n.t.Errorf("entry completed %d handshakes, expected 1", count)
		}
	})
}

func TestOnlyARestoredPhoneContinuesAnotherPhonesHistory(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		const batchCount, batchSize = 8, 7
		original := n.connectPhone(4, lossless)
		for i := range batchCount * batchSize {
			if original.pay(fmt.Sprint(i), newOutput(1, 1)); i%batchSize == batchSize-1 {
				original.waitForStatus(fmt.Sprint(i), StatusConfirmed, settleTimeout)
			}
		}
		// This phone signs sequence number 0, which is taken.
		stale := n.connectPhone(4, lossless)
		stale.pay("stale", newOutput(1, 1000))
		stale.waitUntilReplaced()

		restored := n.restoreFromPhrase(4)
		restored.pay("restored", newOutput(1, 20000))
		restored.waitForStatus("restored", StatusConfirmed, 2*settleTimeout)
		if statuses := restored.listStatuses("restored"); restored.start().GetBalance().Account.GetIndex() != 4 || slices.Contains(statuses[1:], StatusQueued) {
			n.t.Errorf("balance is %+v after statuses %v, expected account 4 and one signature", restored.GetBalance(), statuses)
		}
		n.ExpectSpent(4, batchCount*batchSize+20000)
	})
}

func TestHaltedChainGivesUnconfirmedAndThenTheBacklogDrains(t *testing.T) {
	runNetwork(t, 2, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.Update(func() { n.IsHalted = true })
		phone.pay("p", newOutput(1, 1))
		if _, elapsed := phone.waitForStatus("p", StatusUnconfirmed, time.Minute); elapsed != time.Minute {
			n.t.Errorf("unconfirmed after %v, expected 1m0s", elapsed)
		}
		for i := range 30 {
			phone.pay(fmt.Sprint(i), buildList(10, 200)...)
			time.Sleep(slotLength)
		}
		if health := phone.GetHealth(); health.Estimate != 0 || health.Usage.EntryChanges != 0 || !health.Ready {
			n.t.Errorf("health is %+v, expected the same entry and no estimate", health)
		}
		n.Update(func() { n.IsHalted = false })
		phone.waitForStatus("29", StatusConfirmed, 2*time.Minute)
		n.ExpectSpent(0, 1+30*10*200)
	})
}

func TestForgedAnswersAreDroppedAndDoNotMoveThePhone(t *testing.T) {
	runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
		// The forger executes the phone's transactions on a private state, at the real height.
		forged, err := ledgerstate.NewState(n.Chain.Genesis, phonenet.GetAllocation())
		n.Require(err)
		n.Update(func() {
			n.RewriteAnswer = func(request ledger.Request, _ []byte) []byte {
				for forged.GetSummary().Height < uint64(len(n.Blocks)) {
					batch, _ := forged.Check(slices.Concat(request.Transactions, signForeignPayment(n, forged)))
					forged.Commit(forged.Execute(forged.GetSummary().Height+1, []*ledgerstate.Batch{batch}, 1<<20))
				}
				return forged.AnswerBatch([]ledger.Request{request}, nil, message.AnswerSize)[0]
			}
		})
		phone := n.connectPhone(0, lossless)
		phone.pay("p", newOutput(1, 1))
		time.Sleep(10 * slotLength)
		phone.waitForStatus("p", StatusUnconfirmed, 0)
		if usage := phone.GetHealth().Usage; usage.Drops < 8 || usage.EntryChanges != 0 || phone.GetBalance().Known {
			n.t.Errorf("usage is %+v and balance %+v, expected only drops", usage, phone.GetBalance())
		}
		n.Update(func() { n.RewriteAnswer = nil })
		phone.waitForStatus("p", StatusConfirmed, settleTimeout)
	})
}

// signForeignPayment returns the next payment of account 5 in state.
func signForeignPayment(n *testNetwork, state *ledgerstate.State) ledger.Transaction {
	account, _ := state.GetAccount(5)
	seed := phonenet.GetAccountSeed(5)
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 5, Sequence: account.Sent.Count, Outputs: []ledger.Output{{Recipient: 6, Amount: 1}}}
	transaction, _ := contents.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:]))
	return transaction
}

func TestOpenRefusesTheStoreOfAnotherAccount(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone, other := n.connectPhone(0, lossless), n.newPhone(1, lossless)
		phone.pay("p", newOutput(2, 1))
		other.config.Store = phone.config.Store
		if _, err := Open(other.config); err == nil || !strings.Contains(err.Error(), "belongs to account 0") {
			n.t.Errorf("Open returned %v", err)
		}
	})
}
