package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

func (p *testPhone) waitForEntry(expected int, timeout time.Duration) {
	p.n.t.Helper()
	p.n.WaitUntil(fmt.Sprint("the phone uses entry ", expected), timeout, func() bool {
		health := p.GetStatus()
		return health.Ready && health.Entry == expected
	})
}

// The entry and its first two backups die at once.
func TestOnlyOnePayloadPacketGoesToADeadEntry(t *testing.T) {
	const entryCount = 6
	for _, link := range []string{lossless, lossless2G} {
		for _, deathOffset := range []time.Duration{100 * time.Millisecond, 4500 * time.Millisecond, 9900 * time.Millisecond} {
			t.Run(fmt.Sprint(link, "/", deathOffset), func(t *testing.T) {
				runNetwork(t, entryCount, useShortDelays, func(n *testNetwork) {
					phone := n.connectPhone(0, link)
					home := phone.GetStatus().Entry
					time.Sleep(3 * slotLength)
					n.AdvanceToOffset(deathOffset)
					n.Update(func() {
						for distance := range 3 {
							n.Validators[(home+distance)%entryCount].IsDead = true
						}
					})
					phone.sendRequest()
					phone.waitForSend(slotLength)
					phone.waitForAnswer(slotLength + phone.GetStatus().Lead + 7*time.Second)

					var assigned chain.ValidatorID
					n.Update(func() {
						view := n.Chain.Directory.GetView()
						assigned = view.GetAssignedEntry(chain.ValidatorID(home), 0)
					})
					phone.waitForEntry(int(assigned), 2*slotLength)
				})
			})
		}
	}
}

func TestPhoneReturnsHomeWithoutMissingASlot(t *testing.T) {
	adjust := func(parameters *chain.Parameters) {
		useShortDelays(parameters)
		disableLoops(parameters)
	}
	runNetwork(t, 3, adjust, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetStatus().Entry
		n.Update(func() { n.Validators[home].IsDead = true })
		phone.waitForEntry((home+1)%3, 3*slotLength)
		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(0)
		n.Update(func() { n.Validators[home].IsDead = false })
		for range 4 {
			n.AdvanceToOffset(8 * time.Second)
			phone.sendRequest()
			phone.waitForAnswer(7 * time.Second)
		}
		phone.waitForEntry(home, 0)
		if count := n.GetServer(chain.ValidatorID((home + 1) % 3)).GetStatistics().SessionCount; count != 0 {
			n.t.Errorf("the backup still has %d sessions", count)
		}
	})
}

func TestPhoneStaysWithAnEntryThatRestartsOrThatItBrieflyCannotReach(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(slotLength)
		n.RelaunchServer(chain.ValidatorID(phone.GetStatus().Entry))
		phone.sendRequest()
		phone.waitForAnswer(settleTimeout)

		n.Update(func() { phone.socket.IsOffline = true })
		time.Sleep(5 * time.Minute)
		if health := phone.GetStatus(); health.Connected || health.PathHealth > 0.3 {
			n.t.Errorf("health is %+v while offline", health)
		}
		n.Update(func() { phone.socket.IsOffline = false })
		phone.sendRequest()
		phone.waitForAnswer(settleTimeout)
		time.Sleep(5 * slotLength)
		if changes := phone.GetStatus().Usage.EntryChanges; changes != 0 {
			n.t.Errorf("the phone changed its entry %d times", changes)
		}
	})
}

func TestStalledEntryCostsOneSlotAndNoHandshake(t *testing.T) {
	for _, link := range []string{lossless, lossless2G} {
		t.Run(link, func(t *testing.T) {
			runNetwork(t, 4, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, link)
				time.Sleep(3 * slotLength)
				for _, offset := range []time.Duration{time.Second, 6 * time.Second, 7200 * time.Millisecond} {
					n.AdvanceToOffset(offset)
					before := phone.GetStatus()
					n.Update(func() { n.StalledUntil = time.Now().Add(4 * time.Second) })
					time.Sleep(3 * slotLength)
					if after := phone.GetStatus(); after.Usage.LateFrames > before.Usage.LateFrames+1 ||
						after.Lead > before.Lead+300*time.Millisecond {
						n.t.Errorf("stall at %v: health was %+v and is %+v", offset, before, after)
					}
				}
				var handshakeCount uint64
				for id := range chain.ValidatorID(4) {
					handshakeCount += n.GetServer(id).GetStatistics().Handshakes
				}
				if handshakeCount != 1 {
					n.t.Errorf("entries completed %d handshakes, expected 1", handshakeCount)
				}
			})
		})
	}
}

func TestPhoneLeavesAnEntryThatAcknowledgesButDoesNotDeliver(t *testing.T) {
	for name, testCase := range map[string]struct {
		breakEntry func(*phonenet.Validator)
		timeout    time.Duration
	}{
		"partitioned": {func(entry *phonenet.Validator) { entry.IsPartitioned = true }, time.Minute},
		"censoring":   {func(entry *phonenet.Validator) { entry.IsCensoring = true }, 7 * time.Minute},
	} {
		for schedule, adjust := range map[string]func(*chain.Parameters){"slotted": useShortDelays, "poisson": usePoisson} {
			t.Run(name+"/"+schedule, func(t *testing.T) {
				runNetwork(t, 3, adjust, func(n *testNetwork) {
					phone := n.connectPhone(0, lossless)
					home, timeout := phone.GetStatus().Entry, testCase.timeout
					time.Sleep(2 * slotLength)
					n.Update(func() { testCase.breakEntry(n.Validators[home]) })
					if phone.sendRequest(); schedule == "poisson" {
						timeout += 10 * time.Minute
					}
					phone.waitForAnswer(timeout)
					phone.waitForEntry((home+1)%3, 0)
				})
			})
		}
	}
}

// The entry forwards beacons and discards every frame, so it also answers no directory request.
func TestPhoneLeavesAnEntryThatWithholdsTheDirectory(t *testing.T) {
	runNetwork(t, 3, func(parameters *chain.Parameters) { parameters.MixKeyEpochBlocks = 2 }, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetStatus().Entry
		n.Update(func() { n.Validators[home].IsCensoring = true })
		phone.sendRequest()
		phone.waitForAnswer(5 * time.Minute)
	})
}
