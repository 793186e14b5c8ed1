package client

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

var guardPhoneCount = flag.Int("guard-phones", 20, "number of phones in each test of a faulty guard or entry")

const guardTestExitCount = 12

// exitSet holds validator IDs.
type exitSet map[int]bool

// guardNetwork records which exits see each account's queries, and any payment.
type guardNetwork struct {
	*testNetwork
	queryExits   map[uint32]exitSet
	paymentExits exitSet
}

func runGuardNetwork(t *testing.T, adjust func(*chain.Parameters), test func(n *guardNetwork)) {
	t.Helper()
	phonenet.RunLayers(t, [...]int{1, 1, guardTestExitCount}, adjust, func(t *testing.T, simulated *phonenet.Network) {
		network := newCachedNetwork(simulated)
		n := &guardNetwork{&testNetwork{simulated, t, network}, map[uint32]exitSet{}, exitSet{}}
		n.Update(func() {
			for id, validator := range n.Validators {
				validator.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
					n.recordRequest(id, request)
					return answer
				}
			}
		})
		test(n)
	})
}

// recordRequest counts a find, which names no account, for account 0.
func (n *guardNetwork) recordRequest(exit int, request ledger.Request) {
	if request.Query == nil {
		n.paymentExits[exit] = true
		return
	}
	if n.queryExits[request.Query.Account] == nil {
		n.queryExits[request.Query.Account] = exitSet{}
	}
	n.queryExits[request.Query.Account][exit] = true
}

// takeQueryExits returns the exits that have seen a query of account since the previous call.
func (n *guardNetwork) takeQueryExits(account uint32) (exits []int) {
	n.Update(func() {
		exits = slices.Sorted(maps.Keys(n.queryExits[account]))
		delete(n.queryExits, account)
	})
	return exits
}

// takeGuard ends the test unless takeQueryExits returns one exit for account 0.
func (n *guardNetwork) takeGuard() int {
	n.t.Helper()
	exits := n.takeQueryExits(0)
	if len(exits) != 1 {
		n.t.Fatalf("the queries reached the exits %v, expected one", exits)
	}
	return exits[0]
}

// queryBalances has each phone request its balance, and returns the sorted numbers of slots that the answers took.
func (n *guardNetwork) queryBalances(timeoutSlots int, phones ...*testPhone) (slotCounts []int) {
	n.t.Helper()
	for _, phone := range phones {
		n.Require(phone.RequestBalance())
	}
	pending := slices.Clone(phones)
	for slotCount := 1; len(pending) > 0; slotCount++ {
		if slotCount > timeoutSlots {
			n.t.Fatalf("%d phones have no balance after %d slots", len(pending), timeoutSlots)
		}
		time.Sleep(slotLength)
		pending = slices.DeleteFunc(pending, func(phone *testPhone) bool { return !phone.GetBalance().QueryPending })
		slotCounts = append(slotCounts, slices.Repeat([]int{slotCount}, len(phones)-len(pending)-len(slotCounts))...)
	}
	return slotCounts
}

func (n *guardNetwork) startPhones(getAccount func(index int) uint32) (phones []*testPhone) {
	for index := range *guardPhoneCount {
		phones = append(phones, n.newPhone(getAccount(index), lossless).start())
	}
	time.Sleep(3 * slotLength)
	return phones
}

func TestQueriesAcrossAReopeningAndARestoreReachOneExit(t *testing.T) {
	runGuardNetwork(t, useShortDelays, func(n *guardNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.payAndConfirm("list", buildList(30, 5)...)
		for index := range 200 {
			switch index {
			case 70:
				phone.start()
			case 140:
				n.Require(phone.Close())
				phone = n.restoreFromPhrase(0)
				n.Require(phone.TakeOver())
				_, err := phone.Pay(Order{Key: "next list", Outputs: buildList(30, 5)})
				n.expectError(err, ErrReadingHistory)
				n.WaitUntil("the latest list is read", time.Hour, func() bool { return !phone.GetHealth().IsReadingHistory })
			}
			n.queryBalances(10, phone)
		}
		n.takeGuard()
	})
}

func TestEachAccountHasItsOwnGuard(t *testing.T) {
	runGuardNetwork(t, nil, func(n *guardNetwork) {
		phones, guards := n.startPhones(func(index int) uint32 { return uint32(index % accountCount) }), exitSet{}
		n.queryBalances(10, phones...)
		for account := range uint32(min(len(phones), accountCount)) {
			exits := n.takeQueryExits(account)
			if len(exits) != 1 {
				n.t.Fatalf("the query of account %d reached the exits %v, expected one", account, exits)
			}
			guards[exits[0]] = true
		}
		if len(guards) < guardTestExitCount/2 {
			n.t.Errorf("%d accounts have only %d guards", len(phones), len(guards))
		}
	})
}

func TestPaymentsBetweenQueriesDrawTheirExits(t *testing.T) {
	runGuardNetwork(t, useShortDelays, func(n *guardNetwork) {
		phone := n.connectPhone(0, lossless)
		for index := range 30 {
			n.Require(phone.RequestBalance())
			time.Sleep(slotLength)
			phone.payAndConfirm(fmt.Sprint(index), newOutput(1, 1))
		}
		n.takeGuard()
		n.Update(func() {
			if len(n.paymentExits) < guardTestExitCount/2 {
				n.t.Errorf("the payments reached only the exits %v", n.paymentExits)
			}
		})
	})
}

func TestFaultyGuardIsSkippedForOneRequest(t *testing.T) {
	rewriteAnswers := func(rewrite func(answer []byte) []byte) func(*phonenet.Validator) {
		return func(guard *phonenet.Validator) {
			guard.RewriteAnswer = func(_ ledger.Request, answer []byte) []byte { return rewrite(answer) }
		}
	}
	omitAnswers := rewriteAnswers(func([]byte) []byte { return nil })
	for name, test := range map[string]struct {
		adjust func(*chain.Parameters)
		impair func(guard *phonenet.Validator)
		// maxSlots holds for 99% of the phones.
		maxSlots int
	}{
		"dead": {nil, func(guard *phonenet.Validator) { guard.IsDead = true }, 15},
		"silent": {nil, func(guard *phonenet.Validator) {
			guard.AcceptMessage = func(chain.ValidatorID, []byte) bool { return false }
		}, 15},
		"no answers": {nil, omitAnswers, 15},
		"forged answers": {nil, rewriteAnswers(func(answer []byte) []byte {
			answer[len(answer)/2] ^= 1
			return answer
		}), 15},
		"no answers, poisson": {usePoisson, omitAnswers, 30},
	} {
		t.Run(name, func(t *testing.T) {
			runGuardNetwork(t, test.adjust, func(n *guardNetwork) {
				phones := n.startPhones(func(int) uint32 { return 0 })
				n.queryBalances(40, phones[0])
				guard := n.takeGuard()
				validator, healthy := n.Validators[guard], phonenet.Validator{}
				n.Update(func() {
					healthy.RewriteAnswer = validator.RewriteAnswer
					test.impair(validator)
				})
				slotCounts := n.queryBalances(6*test.maxSlots, phones...)
				promptCount, _ := slices.BinarySearch(slotCounts, test.maxSlots+1)
				n.t.Logf("%d of %d answers took at most %d slots; median %d, maximum %d",
					promptCount, len(phones), test.maxSlots, slotCounts[len(phones)/2], slices.Max(slotCounts))
				if len(phones)-promptCount > max(len(phones)/100, 3) { // 3 allows for a small sample.
					n.t.Error("expected 99%")
				}
				n.Update(func() {
					validator.IsDead, validator.AcceptMessage, validator.RewriteAnswer = false, nil, healthy.RewriteAnswer
				})
				time.Sleep(20 * slotLength)
				n.takeQueryExits(0)
				n.queryBalances(40, phones[0])
				if next := n.takeGuard(); next != guard {
					n.t.Errorf("the next check reached exit %d, expected the guard %d", next, guard)
				}
			})
		})
	}
}

// The answers verify, but none has the page that the wallet asks for.
func TestGuardThatRepeatsAStatementIsSkipped(t *testing.T) {
	runGuardNetwork(t, useShortDelays, func(n *guardNetwork) {
		phone := n.connectPhone(0, lossless)
		n.queryBalances(10, phone)
		n.connectPhone(1, lossless).payAndConfirm("incoming", newOutput(0, 7))
		time.Sleep(2 * slotLength)
		guard := n.takeGuard()
		n.Update(func() {
			n.Validators[guard].RewriteAnswer = func(request ledger.Request, _ []byte) []byte {
				request.Query.Kind = ledger.QueryBalance
				request, _ = ledger.DecodeRequest(request.Query.Sign(n.Chain.Genesis.ID(), phone.wallet.key))
				return n.State.AnswerBatch([]ledger.Request{request}, n.Network, message.AnswerSize)[0]
			}
		})
		n.Require(phone.RequestIncoming())
		n.WaitUntil("the payment is listed", 60*slotLength, func() bool { return len(phone.ListIncoming()) == 1 })
		n.takeGuard() // the second one
	})
}

func TestHaltAndOutageDoNotSkipTheGuard(t *testing.T) {
	runGuardNetwork(t, useShortDelays, func(n *guardNetwork) {
		phones := n.startPhones(func(int) uint32 { return 0 })
		for _, setFault := range []func(isSet bool){
			func(isSet bool) { n.IsHalted = isSet },
			func(isSet bool) { n.Validators[0].IsCensoring = isSet },
			func(isSet bool) {
				for _, phone := range phones {
					phone.socket.IsOffline = isSet
				}
			},
		} {
			n.Update(func() { setFault(true) })
			for _, phone := range phones {
				n.Require(phone.RequestBalance())
			}
			time.Sleep(8 * slotLength)
			n.Update(func() { setFault(false) })
			n.queryBalances(60, phones...)
			n.takeGuard()
		}
	})
}

func TestEntryThatWithholdsRepliesShowsAQueryToFewExits(t *testing.T) {
	runGuardNetwork(t, nil, func(n *guardNetwork) {
		phones, random := n.startPhones(func(index int) uint32 { return uint32(index % accountCount) }), rand.New(rand.NewPCG(1, 1))
		n.Update(func() {
			n.Validators[0].RewriteFrame = func(_ *phonelink.Session, frame []byte) []byte {
				downlink, err := message.DecodeDownlink(slices.Clone(frame), n.Chain.Proof.Header)
				if err != nil || downlink.Reply == nil || random.Float64() >= 0.96 {
					return frame
				}
				clear(downlink.Reply)
				return downlink.Encode()
			}
		})
		time.Sleep(5 * slotLength)
		n.queryBalances(2000, phones...)
		exitCount, queryingCount := 0, min(len(phones), accountCount)
		for account := range uint32(queryingCount) {
			exitCount += len(n.takeQueryExits(account))
		}
		mean := float64(exitCount) / float64(queryingCount)
		if n.t.Logf("a mean of %.2f exits see a request", mean); mean > 3 {
			n.t.Error("expected at most 3")
		}
	})
}

// The middle sees each packet's exit.
func TestQueriesTakeFreshExits(t *testing.T) {
	runGuardNetwork(t, useShortDelays, func(n *guardNetwork) {
		phone, packetCounts, total := n.connectPhone(0, lossless), map[int]int{}, 0
		n.Update(func() {
			for id, validator := range n.Validators {
				validator.AcceptMessage = func(_ chain.ValidatorID, data []byte) bool {
					content, _ := message.DecodePeerMessage(data)
					if packet, isPacket := content.(message.Packet); isPacket && packet.Label.IsBatched && len(packet.Data) == message.InnerPacketSize {
						packetCounts[id]++
						total++
					}
					return true
				}
			}
		})
		for range 40 {
			n.queryBalances(10, phone)
		}
		guard := n.takeGuard()
		n.Update(func() {
			if total < 40 || packetCounts[guard] > total/3 {
				n.t.Errorf("%d of %d packets go to the guard, expected about one in %d", packetCounts[guard], total, guardTestExitCount)
			}
		})
	})
}

func TestLongestQueryFitsAGuardLayer(t *testing.T) {
	const maxHeight = 1 << 32 // 1,300 years of blocks
	query := ledger.Query{Kind: ledger.QueryReceived, Account: 1 << 27, End: ledger.Checkpoint{Count: maxHeight, Height: maxHeight}}
	request := query.Sign(chain.Hash{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if size := len(ledger.SelectHeight(maxHeight - 1).AddTo(request)); size > message.MaxGuardRequestSize {
		t.Errorf("the query has %d bytes, and a guard layer holds %d", size, message.MaxGuardRequestSize)
	}
}
