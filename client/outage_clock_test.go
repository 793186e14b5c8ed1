package client

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

func TestSlowClockIsKnownBeforeTheFirstPacket(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		n.Require(phone.Close())
		phone.config.Offline, phone.config.WallClock = false, func() time.Time { return time.Now().Add(-24 * time.Hour) }
		n.AdvanceToOffset(time.Second)
		phone.start()
		time.Sleep(slotLength / 2)
		if readWallet(phone, func(w *wallet) bool { return w.outage.hasConnected }) {
			n.t.Fatal("the phone has sent a packet, expected only a session")
		}
		n.Require(phone.Close())
		phone.config.Offline = true
		phone.start().pay("queued", newOutput(1, 5))
		n.Require(phone.Close())
		phone.config.Offline = false
		phone.start().waitForStatus("queued", StatusConfirmed, 6*slotLength)
	})
}

// A backup's header arrives while it is only the standby, before the phone counts as connected.
func TestSlowClockIsKnownAfterAFirstSessionWithABackup(t *testing.T) {
	for name, stoppedTime := range map[string]time.Duration{"brief outage": 0, "stopped in a long outage": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
				const clockLag = 24 * time.Hour
				phone := n.connectPhone(0, lossless)
				target := n.Validators[phone.GetHealth().Entry]
				reopenWallet := func(isOffline bool, lag time.Duration) {
					phone.config.Offline, phone.config.WallClock = isOffline, func() time.Time { return time.Now().Add(-lag) }
					phone.start()
				}
				n.Require(phone.Close())
				n.AdvanceToOffset(3 * time.Second)
				n.Update(func() { target.IsDead = true })
				reopenWallet(false, clockLag)
				n.WaitUntil("a backup is the entry", slotLength, func() bool { return phone.GetHealth().Connected })
				time.Sleep(100 * time.Millisecond)
				if readWallet(phone, func(w *wallet) bool { return w.outage.hasConnected }) {
					n.t.Fatal("the phone has sent a packet, expected only a session")
				}
				reopenWallet(true, clockLag)
				phone.pay("queued", newOutput(1, 5))
				n.Require(phone.Close())
				n.Update(func() { target.IsDead = false })
				time.Sleep(stoppedTime)
				reopenWallet(false, clockLag+stoppedTime)
				if stoppedTime > 0 {
					n.Require(phone.checkDelay("queued"))
					return
				}
				phone.waitForStatus("queued", StatusConfirmed, 6*slotLength)
				if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["queued"].LeavesAt }); leavesAt != 0 {
					n.t.Errorf("LeavesAt is %d, expected 0", leavesAt)
				}
			})
		})
	}
}

func TestOfflineOpenKeepsTheTimeOfTheLastConnection(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		phone.startWithoutLink()
		phone.signLaterCode(0)
		phone.startWithoutLink()
		phone.pay("offline", newOutput(1, 1))
		time.Sleep(maxConnectTime + slotLength)
		n.Update(func() { phone.socket.IsOffline = false })
		phone.waitForStatus("offline", StatusConfirmed, 2*settleTimeout)
		if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["offline"].LeavesAt }); leavesAt != 0 {
			n.t.Errorf("the payment was delayed until packet %d", leavesAt)
		}
	})
}

func TestSlowClockDoesNotDelayAPaymentThatWasQueuedInABriefOutage(t *testing.T) {
	for name, isClockStopped := range map[string]bool{"slow": false, "slow, and stopped in a long outage": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				const clockLag, longOutage = 24 * time.Hour, 10 * time.Minute
				phone := n.openOfflinePhone(0)
				reopenWallet := func(isOffline bool, lag time.Duration) {
					phone.config.Offline, phone.config.WallClock = isOffline, func() time.Time { return time.Now().Add(-lag) }
					phone.start()
				}
				n.Require(phone.Close())
				reopenWallet(false, clockLag)
				time.Sleep(4 * slotLength)
				n.Require(phone.Close())
				reopenWallet(true, clockLag)
				phone.pay("queued", newOutput(1, 5))
				n.Require(phone.Close())
				if isClockStopped {
					time.Sleep(longOutage)
					reopenWallet(false, clockLag+longOutage)
					n.Require(phone.checkDelay("queued"))
					return
				}
				time.Sleep(slotLength)
				reopenWallet(false, clockLag)
				phone.waitForStatus("queued", StatusConfirmed, 3*slotLength)
			})
		})
	}
}

func TestStoppedClockDoesNotHideTheTimeBeforeAnOpenWithoutALink(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const outage = 10 * time.Minute
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Require(phone.Close())
		time.Sleep(outage)
		phone.config.WallClock = func() time.Time { return time.Now().Add(-outage) }
		phone.startWithoutLink()
		phone.pay("offline", newOutput(1, 1))
		time.Sleep(maxConnectTime + slotLength)
		n.Require(phone.checkSpread("offline"))
	})
}

func TestFastClockDelaysAPaymentOnlyAfterALongOutage(t *testing.T) {
	const clockLead, longOutage = time.Hour, 10 * time.Minute
	for name, testCase := range map[string]struct{ leadAtEntry, stoppedTime time.Duration }{
		"brief outage":             {clockLead, 0},
		"corrected":                {0, 0},
		"stopped in a long outage": {clockLead, longOutage},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.newPhone(0, lossless)
				reopenWallet := func(isOffline bool, lead time.Duration) {
					phone.config.Offline, phone.config.WallClock = isOffline, func() time.Time { return time.Now().Add(lead) }
					phone.start()
				}
				reopenWallet(false, clockLead)
				time.Sleep(4 * slotLength)
				n.Require(phone.Close())
				reopenWallet(true, testCase.leadAtEntry)
				phone.pay("queued", newOutput(1, 5))
				n.Require(phone.Close())
				time.Sleep(testCase.stoppedTime)
				reopenWallet(false, testCase.leadAtEntry-testCase.stoppedTime)
				if isDelayed := phone.checkDelay("queued") == nil; isDelayed != (testCase.stoppedTime > 0) {
					n.t.Errorf("the payment is delayed: %v, after the clock stopped for %v", isDelayed, testCase.stoppedTime)
				}
			})
		})
	}
}

func TestKnownIssueFastClockThatStopsHidesAnOutageBeforeTheFirstSession(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const outage = 10 * time.Minute
		phone := n.openOfflinePhone(0)
		phone.config.WallClock = func() time.Time { return time.Now().Add(outage) }
		phone.start().pay("queued", newOutput(1, 5))
		n.Require(phone.Close())
		time.Sleep(outage)
		phone.config.Offline, phone.config.WallClock = false, time.Now
		knownissue.ExpectFailure(n.t, phone.start().checkDelay("queued"))
	})
}

// checkCorrectedClock connects with a clock that is slow by initialLag. The clock is corrected, a payment is queued
// offline, and the clock stops for outage.
func checkCorrectedClock(n *testNetwork, initialLag, outage time.Duration) error {
	phone := n.newPhone(0, lossless)
	reopenWallet := func(isOffline bool, lag time.Duration) {
		phone.config.Offline, phone.config.WallClock = isOffline, func() time.Time { return time.Now().Add(-lag) }
		phone.start()
	}
	reopenWallet(false, initialLag)
	time.Sleep(4 * slotLength)
	reopenWallet(true, 0)
	phone.pay("queued", newOutput(1, 5))
	n.Require(phone.Close())
	time.Sleep(outage)
	reopenWallet(false, outage)
	return phone.checkDelay("queued")
}

func TestCorrectedClockThatStopsDoesNotHideAnOutage(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) { n.Require(checkCorrectedClock(n, time.Hour, 10*time.Minute)) })
}

func TestKnownIssueCorrectedClockThatStopsForItsFormerLagHidesAnOutage(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		knownissue.ExpectFailure(n.t, checkCorrectedClock(n, 10*time.Minute, 10*time.Minute))
	})
}
