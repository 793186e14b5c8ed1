package client

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestPaymentsOfAnOutageAreSpreadOverAsMuchOnlineTime(t *testing.T) {
	for _, outage := range []time.Duration{10 * time.Minute, 5 * time.Hour, -5 * time.Hour} {
		t.Run(outage.String(), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				const paymentCount = 40
				phone, spread := n.openOfflinePhone(0), min(outage.Abs(), maxSpread)
				for number := range paymentCount {
					phone.pay(fmt.Sprint(number), newOutput(1, 1))
				}
				phone.config.Offline, phone.config.WallClock = false, func() time.Time { return time.Now().Add(outage) }
				phone.start()
				time.Sleep(slotLength)
				announced := phone.ListPayments()
				time.Sleep(spread / 2)
				// A reopening keeps the remaining delays.
				phone.start()
				time.Sleep(spread/2 + 3*slotLength)
				var countByHalf [2]int
				for index, payment := range phone.ListPayments() {
					leavesAt := announced[index].LeavesAt.Add(-outage)
					if payment.Status != StatusConfirmed || !announced[index].LeavesAt.IsZero() && payment.FinalAt.Sub(leavesAt).Abs() > 2*slotLength {
						n.t.Errorf("payment is %+v, expected it to be confirmed at about %v", payment, leavesAt)
					}
					countByHalf[min(payment.FinalAt.Sub(n.Chain.Genesis.Time)/(spread/2), 1)]++
				}
				if slices.Min(countByHalf[:]) < 5 {
					n.t.Errorf("the two halves of %v have %v payments, expected about equally many", spread, countByHalf)
				}
			})
		})
	}
}

func TestUserCanSendADelayedPaymentNowAndNewPaymentsAreNotDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.Update(func() { phone.socket.IsOffline = true })
		time.Sleep(20 * time.Minute)
		for number := range 5 {
			phone.pay(fmt.Sprint(number), newOutput(1, 1))
		}
		time.Sleep(time.Minute)
		n.Update(func() { phone.socket.IsOffline = false })
		var delayed Payment
		n.WaitUntil("a payment is delayed", 2*time.Minute, func() bool {
			delayed = slices.MaxFunc(phone.ListPayments(), func(a, b Payment) int { return a.LeavesAt.Compare(b.LeavesAt) })
			return !delayed.LeavesAt.IsZero()
		})
		time.Sleep(2 * slotLength)
		phone.sendDirectly(delayed.Key)
		phone.pay("new", newOutput(1, 1))
		phone.waitForStatus("new", StatusConfirmed, 2*slotLength)
		phone.waitForStatus(delayed.Key, StatusConfirmed, 0)
	})
}

func TestPaymentThatWasQueuedBeforeABriefReopeningTakesOneSlot(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(10 * time.Minute)
		n.AdvanceToOffset(time.Second)
		phone.pay("queued", newOutput(1, 5))
		n.Require(phone.Close())
		time.Sleep(3 * slotLength)
		phone.start().waitForStatus("queued", StatusConfirmed, slotLength+5*time.Second)
	})
}

func TestStoreWithCommitsOf160MillisecondsLosesNoSlot(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.Store = &slowStore{commitTime: 160 * time.Millisecond}
		phone.config.HistoryLimit = 1000
		phone.start()
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(0)
		// Three payments a second keep the store busy for half of the time. A packet holds 48 of a series.
		const paymentCount = 300
		var keys [paymentCount]string
		for number := range keys {
			keys[number] = phone.NewKey()
			phone.pay(keys[number], newOutput(1, 1))
			time.Sleep(173 * time.Millisecond)
			if earlier := number - 48; earlier >= 0 && !phone.hasStatus(keys[earlier], StatusConfirmed) {
				n.t.Fatalf("payment %d is not confirmed after 48 later ones; usage is %+v", earlier, phone.GetHealth().Usage)
			}
		}
		if count := phone.GetHealth().Usage.LateRequests; count > 0 {
			n.t.Errorf("%d requests missed their packet", count)
		}
		n.Require(phone.Close())
	})
}

// A phone whose battery was empty may start with the time at which it stopped.
func TestOutageThatTheWallClockHidesIsSpread(t *testing.T) {
	const outage, paymentCount = 10 * time.Minute, 20
	for name, row := range map[string]struct {
		step    time.Duration
		reopens bool
	}{"control": {0, true}, "running": {-outage, false}, "reopened": {-outage, true}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				var step atomic.Int64
				phone := n.newPhone(0, lossless)
				phone.config.WallClock = func() time.Time { return time.Now().Add(time.Duration(step.Load())) }
				phone.start()
				time.Sleep(4 * slotLength)
				n.Update(func() { phone.socket.IsOffline = true })
				time.Sleep(3 * slotLength)
				for number := range paymentCount {
					phone.pay(fmt.Sprint(number), newOutput(1, 1))
				}
				if row.reopens {
					n.Require(phone.Close())
				}
				time.Sleep(outage)
				step.Store(int64(row.step))
				n.Update(func() { phone.socket.IsOffline = false })
				if row.reopens {
					phone.start()
				}
				n.WaitUntil("the phone is connected", 5*time.Minute, func() bool { return phone.GetHealth().Connected })
				time.Sleep(2 * slotLength)
				delayed := slices.DeleteFunc(phone.ListPayments(), func(p Payment) bool { return p.LeavesAt.IsZero() })
				if len(delayed) < paymentCount/2 {
					n.t.Errorf("%d of %d payments are delayed, expected most", len(delayed), paymentCount)
				}
			})
		})
	}
}

// Any packet of an outage can be the first to arrive, and a list's query names the account.
func TestOrderCausesNoRequestDuringAnOutage(t *testing.T) {
	for _, needsProof := range []bool{false, true} {
		t.Run(fmt.Sprint(needsProof), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				n.Update(func() { phone.socket.IsOffline = true })
				time.Sleep(10 * time.Minute)
				_, err := phone.Pay(Order{Key: "list", Outputs: buildList(2, 1), IsRepeat: !needsProof})
				n.Require(err)
				for range 60 {
					time.Sleep(slotLength)
					if count := readWallet(phone, func(w *wallet) int { return len(w.packets.sent) }); count > 0 {
						n.t.Fatalf("the wallet has built %d requests, expected none", count)
					}
				}
				if code, err := phone.SignHistoryCode(); err != nil || (code != "") != needsProof {
					n.t.Errorf("SignHistoryCode returned %q and %v, expected a code only if the list needs a proof", code, err)
				}
				n.Update(func() { phone.socket.IsOffline = false })
				phone.waitForStatus("list", StatusConfirmed, maxSpread)
			})
		})
	}
}

// The wallet signs the payment before it notices that its link is cut. One delay in 90 is as short as four slots.
func TestPaymentThatIsSignedEarlyInAnOutageIsDelayed(t *testing.T) {
	for _, reopens := range []bool{false, true} {
		t.Run(fmt.Sprint("reopen ", reopens), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				var phones []*testPhone
				for account := range uint32(5) {
					phones = append(phones, n.connectPhone(account, lossless))
				}
				time.Sleep(4 * slotLength)
				for _, phone := range phones {
					n.Update(func() { phone.socket.IsOffline = true })
					phone.pay("early", newOutput(9, 1))
				}
				time.Sleep(maxSpread)
				promptCount := 0
				for account, phone := range phones {
					if n.Update(func() { phone.socket.IsOffline = false }); reopens {
						phone.start()
					}
					n.WaitUntil("the phone is connected", 5*time.Minute, func() bool { return phone.GetHealth().Connected })
					time.Sleep(4 * slotLength)
					promptCount += len(n.ListExecuted(uint32(account)))
				}
				if promptCount >= len(phones)-1 {
					n.t.Errorf("%d of %d payments left at the reconnection", promptCount, len(phones))
				}
				for _, phone := range phones {
					phone.waitForStatus("early", StatusConfirmed, maxSpread)
				}
			})
		})
	}
}

func TestStoppedClockDoesNotHideTheOutageOfAWalletThatNeverConnected(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const outage = 10 * time.Minute
		phone := n.openOfflinePhone(0)
		phone.pay("queued", newOutput(9, 1))
		n.Require(phone.Close())
		time.Sleep(outage)
		phone.config.Offline, phone.config.WallClock = false, func() time.Time { return time.Now().Add(-outage) }
		n.Require(phone.start().checkDelay("queued"))
	})
}
