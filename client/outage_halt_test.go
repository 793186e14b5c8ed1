package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// setBlackout stops all validators and the chain, or starts the validators without their sessions.
func (n *testNetwork) setBlackout(isActive bool) {
	for id, validator := range n.Validators {
		n.Update(func() { validator.IsDead, n.IsHalted = isActive, true })
		n.RelaunchServer(chain.ValidatorID(id))
	}
}

func TestBlackoutOfTheValidatorsDelaysNoPayment(t *testing.T) {
	for name, payInBlackout := range map[string]func(phone *testPhone){
		"running":  func(phone *testPhone) { phone.pay("p", newOutput(9, 1)) },
		"reopened": func(phone *testPhone) { phone.pay("p", newOutput(9, 1)); phone.start() },
		"opened":   func(phone *testPhone) { phone.start().pay("p", newOutput(9, 1)) },
	} {
		for _, remainingHalt := range []time.Duration{0, 3 * time.Minute} {
			if name == "opened" && remainingHalt == 0 {
				continue // That wallet never sees the last header before the halt.
			}
			t.Run(fmt.Sprint(name, " ", remainingHalt), func(t *testing.T) {
				runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
					phone := n.connectPhone(0, lossless)
					time.Sleep(20 * slotLength)
					n.setBlackout(true)
					time.Sleep(5 * time.Minute)
					payInBlackout(phone)
					time.Sleep(5 * time.Minute)
					n.AdvanceToOffset(0)
					n.setBlackout(false)
					time.Sleep(remainingHalt)
					n.Update(func() { n.IsHalted = false })
					payment, _ := phone.waitForStatus("p", StatusConfirmed, 3*slotLength)
					if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["p"].LeavesAt }); leavesAt != 0 {
						n.t.Errorf("payment %+v was delayed until packet %d", payment, leavesAt)
					}
				})
			})
		}
	}
}

func TestOutageAroundAHaltIsSpreadOverTheMissedBlocks(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const ownOutage, paymentCount = 5 * time.Minute, 40
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Update(func() { phone.socket.IsOffline = true })
		time.Sleep(ownOutage)
		n.Update(func() { n.IsHalted = true })
		for number := range paymentCount {
			phone.pay(fmt.Sprint(number), newOutput(1, 1))
		}
		time.Sleep(30 * time.Minute)
		n.Update(func() { n.IsHalted = false })
		n.Require(phone.checkSpread("0"))
		var longest time.Duration
		for _, payment := range phone.ListPayments() {
			longest = max(longest, time.Until(payment.LeavesAt))
		}
		if longest < ownOutage/2 || longest > ownOutage+3*slotLength {
			n.t.Errorf("the longest delay is %v, expected about %v", longest, ownOutage)
		}
	})
}

// The chain has halted for longer than the outage, but while the phone was online. The entry sets its clock back to
// that halt, and shows the phone only the first block after it.
func TestEntryCannotPassAnEarlierHaltOffAsTheOutage(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const halt, outage = 10 * time.Minute, 5 * time.Minute
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Update(func() { n.IsHalted = true })
		time.Sleep(halt - 3*slotLength)
		n.Update(func() { n.Validators[0].PhoneClockSkew = -halt })
		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(0)
		n.Update(func() { n.IsHalted, phone.socket.IsOffline = false, true })
		time.Sleep(slotLength)
		var firstBlock chain.Header
		n.Update(func() { firstBlock = n.Chain.Proof.Header })
		time.Sleep(outage)
		if own := readWallet(phone, func(w *wallet) time.Duration { return w.outage.subtractHalt(w.outage.measureOutage(), firstBlock) }); own < outage-2*slotLength {
			n.t.Errorf("the phone's own outage is %v, expected about %v", own, outage)
		}
	})
}

func TestOldHeaderDoesNotShortenAnOutage(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, entry := n.connectPhone(0, lossless), n.Validators[0]
		time.Sleep(2 * slotLength)
		n.Update(func() { phone.socket.IsOffline = true })
		time.Sleep(2 * slotLength)
		var oldProof chain.BlockProof
		n.Update(func() { oldProof = n.Chain.Proof })
		time.Sleep(10 * time.Minute)
		phone.pay("p", newOutput(9, 1))
		time.Sleep(slotLength)
		n.Update(func() {
			entry.HandshakeProof, phone.socket.IsOffline = &oldProof, false
			entry.RewriteFrame = func(*phonelink.Session, []byte) []byte { return nil }
		})
		time.Sleep(10 * slotLength)
		if count := len(n.ListExecuted(0)); count > 0 {
			n.t.Fatalf("%d transactions left while the entry imitated a halt", count)
		}
		n.Update(func() { entry.HandshakeProof, entry.RewriteFrame = nil, nil })
		n.Require(phone.checkSpread("p"))
	})
}

func TestPaymentThatIsMadeAfterTheLinkHasReturnedIsNotDelayed(t *testing.T) {
	for _, offset := range []time.Duration{0, 3 * time.Second, 6 * time.Second, 9 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				time.Sleep(2 * slotLength)
				n.Update(func() { phone.socket.IsOffline = true })
				time.Sleep(10 * time.Minute)
				n.AdvanceToOffset(offset)
				n.Update(func() { phone.socket.IsOffline = false })
				n.WaitUntil("the phone is connected", 2*slotLength, func() bool { return phone.GetHealth().Connected })
				phone.pay("p", newOutput(9, 1))
				phone.waitForStatus("p", StatusConfirmed, slotLength*3/2)
			})
		})
	}
}

// A header that comes only with a reply must not affect the next packet.
func TestBacklogOfAHaltIsInTheSecondBlockIfTheEntryAnnouncesTheFirst(t *testing.T) {
	for isAnnounced, expectedCount := range map[bool]int{true: 2, false: 3} {
		t.Run(fmt.Sprint(isAnnounced), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				time.Sleep(2 * slotLength)
				n.Update(func() { n.IsHalted = true })
				time.Sleep(6 * slotLength)
				phone.pay("p", newOutput(9, 1))
				n.AdvanceToOffset(0)
				var haltHeight int
				n.Update(func() {
					n.IsHalted, haltHeight = false, len(n.Blocks)
					n.Validators[0].RewriteFrame = func(_ *phonelink.Session, frame []byte) []byte {
						if !isAnnounced && len(frame) < message.ReplySize {
							return nil
						}
						return frame
					}
				})
				phone.waitForStatus("p", StatusConfirmed, 3*slotLength)
				n.Update(func() {
					if count := len(n.Blocks) - haltHeight; count != expectedCount {
						n.t.Errorf("the payment is in block %d after the halt, expected %d", count, expectedCount)
					}
				})
			})
		})
	}
}

// The packets of a halt's first slots hold new payments. Their transactions cannot be merged afterwards.
func TestPaymentsOfAHaltsFirstSlotsTakeOnePacketAfterIt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const paymentCount, expectedBlockCount = 16, 3
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(slotLength / 2)
		n.Update(func() { n.IsHalted = true })
		for number := range paymentCount {
			if phone.pay(fmt.Sprint(number), newOutput(9, 1)); number%2 == 0 {
				time.Sleep(slotLength)
			}
		}
		n.AdvanceToOffset(0)
		var haltHeight int
		n.Update(func() { n.IsHalted, haltHeight = false, len(n.Blocks) })
		for number := range paymentCount {
			phone.waitForStatus(fmt.Sprint(number), StatusConfirmed, 6*slotLength)
		}
		n.Update(func() {
			if count := len(n.Blocks) - haltHeight; count > expectedBlockCount {
				n.t.Errorf("the last payment is in block %d after the halt, expected at most %d", count, expectedBlockCount)
			}
		})
	})
}
