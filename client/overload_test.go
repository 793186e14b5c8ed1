package client

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// connectPhonesInTurns connects phoneCount phones to an entry that serves one of them in a slot.
func (n *testNetwork) connectPhonesInTurns(phoneCount uint32) (phones []*testPhone) {
	for account := range phoneCount {
		phones = append(phones, n.connectPhone(account, lossless))
	}
	time.Sleep(3 * slotLength)
	n.Validators[0].PhoneCapacity.Store(1)
	time.Sleep(3 * slotLength)
	return phones
}

// No phone sends in two consecutive slots, so none gets the header of a guard's answer with an earlier reply.
func TestQueriesAreAnsweredWhilePhonesTakeTurns(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		const timeout = 8 * (chain.MaxSkippedSlots + 1) * slotLength
		phones := n.connectPhonesInTurns(5)
		seller, checker := phones[0], phones[1]
		phones[2].pay("sale", newOutput(0, 7))
		phones[2].waitForStatus("sale", StatusConfirmed, timeout)
		n.Require(seller.RequestIncoming())
		n.Require(checker.RequestBalance())
		n.WaitUntil("the seller has its payment", timeout, func() bool { return len(seller.ListIncoming()) == 1 })
		n.WaitUntil("the balance is proven", timeout, func() bool { return !checker.GetBalance().QueryPending })
	})
}

func TestReplyChangesThePacketAfterASkippedSlot(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		phone := n.connectPhonesInTurns(5)[0]
		n.WaitUntil("the first balance", time.Hour, func() bool { return !phone.GetBalance().QueryPending })
		for range 3 {
			time.Sleep(2 * (chain.MaxSkippedSlots + 1) * slotLength)
			n.AdvanceToOffset(slotLength / 2)
			count := readWallet(phone, func(w *wallet) uint64 { return w.packets.last })
			n.Require(phone.RequestBalance())
			n.WaitUntil("the balance", time.Hour, func() bool { return !phone.GetBalance().QueryPending })
			last := readWallet(phone, func(w *wallet) uint64 { return w.packets.last })
			if sentCount := readWallet(phone, func(w *wallet) int {
				return len(slices.DeleteFunc(slices.Clone(w.packets.sent), func(sent *sentRequest) bool { return sent.packet <= count }))
			}); sentCount != 2 {
				n.t.Fatalf("the balance took %d of the packets %d to %d, expected one for each of its two parts", sentCount, count+1, last)
			}
		}
	})
}

// An entry whose uplink is full cannot even defer every phone, but the other validators answer its polls.
func TestWaitForASilentEntryCountsFromOpenIfOtherValidatorsAnswer(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.Update(func() { n.Validators[0].IsDead = true })
		phone := n.newPhone(0, lossless).start()
		phone.pay("queued", newOutput(1, 1))
		time.Sleep(2 * maxConnectTime)
		n.Update(func() { n.Validators[0].IsDead = false })
		phone.waitForStatus("queued", StatusConfirmed, maxBriefOutage)
		if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["queued"].LeavesAt }); leavesAt != 0 {
			n.t.Errorf("the payment was delayed until slot %d", leavesAt)
		}
	})
}

const turnLength = (chain.MaxSkippedSlots + 1) * slotLength

// isDelayedBetweenTurns reports whether a phone that sends in every eleventh slot delays a payment that it has queued
// while its link failed for duration.
func isDelayedBetweenTurns(t *testing.T, duration time.Duration) (isDelayed bool) {
	runNetwork(t, 1, func(parameters *chain.Parameters) { useShortDelays(parameters); phonenet.DisableLoops(parameters) }, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(3 * slotLength)
		n.Update(func() {
			n.Validators[0].RewriteFrame = func(_ *phonelink.Session, frame []byte) []byte {
				downlink, err := message.DecodeDownlink(frame, n.Chain.Proof.Header)
				if err != nil || !downlink.HasLoad() {
					return frame
				}
				downlink.Share = chain.Share{Depth: chain.MaxShareDepth, GroupCount: 1}
				return downlink.Encode()
			}
		})
		time.Sleep(turnLength)
		phone.waitForPacket()
		time.Sleep(turnLength - slotLength/4)
		n.Update(func() { phone.socket.IsOffline = true })
		time.Sleep(slotLength)
		phone.pay("queued", newOutput(1, 1))
		time.Sleep(duration - slotLength)
		n.Update(func() { phone.socket.IsOffline = false })
		phone.waitForStatus("queued", StatusConfirmed, 2*maxSpread)
		isDelayed = readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["queued"].LeavesAt }) != 0
	})
	return isDelayed
}

// turnTrialCount covers the random time that a phone takes to reconnect.
const turnTrialCount = 12

func countDelaysBetweenTurns(t *testing.T, duration time.Duration) int32 {
	var count atomic.Int32
	t.Run("trials", func(t *testing.T) { // It returns once its parallel subtests have.
		for trial := range turnTrialCount {
			t.Run(fmt.Sprint(trial), func(t *testing.T) {
				if isDelayedBetweenTurns(t, duration) {
					count.Add(1)
				}
			})
		}
	})
	return count.Load()
}

func TestLongOutageOfAPhoneThatTakesTurnsDelaysItsPayment(t *testing.T) {
	if count := countDelaysBetweenTurns(t, maxBriefOutage*3/2); count < turnTrialCount/2 {
		t.Errorf("%d of %d payments were delayed", count, turnTrialCount)
	}
}

// The link fails for less than maxBriefOutage, and that covers two turns.
func TestKnownIssueBriefOutageBetweenTurnsDelaysPayments(t *testing.T) {
	var violation error
	if count := countDelaysBetweenTurns(t, maxBriefOutage-2*time.Second); count > 0 {
		violation = fmt.Errorf("%d of %d payments were delayed as after a long outage", count, turnTrialCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// Anybody on the phone's path can forge deferrals, so they cannot count as online time.
func TestKnownIssueLongWaitForAnOverloadedEntryDelaysPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.Validators[0].SendDelay.Store(int64(time.Second))
		phone := n.newPhone(0, lossless).start()
		phone.pay("queued", newOutput(1, 1))
		time.Sleep(maxBriefOutage + slotLength)
		n.Validators[0].SendDelay.Store(0)
		var violation error
		if phone.checkSpread("queued") == nil {
			violation = errors.New("the payment is delayed, although the entry has answered throughout")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueWalletThatIsOpenedInAHaltDelaysItsPayments(t *testing.T) {
	runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(20 * slotLength)
		n.setBlackout(true)
		time.Sleep(5 * time.Minute)
		phone.start().pay("queued", newOutput(9, 1))
		time.Sleep(5 * time.Minute)
		// The phone's first session follows the first block.
		n.Update(func() { phone.socket.IsOffline = true })
		n.setBlackout(false)
		n.Update(func() { n.IsHalted = false })
		time.Sleep(2 * slotLength)
		var violation error
		if phone.checkSpread("queued") == nil {
			violation = errors.New("the payment is delayed, although the phone has missed only two blocks")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
