package client

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

func (p *testPhone) waitForEntry(expected int, timeout time.Duration) {
	p.n.t.Helper()
	p.n.waitUntil(fmt.Sprint("the phone uses entry ", expected), timeout, func() bool {
		health := p.GetHealth()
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
					home := phone.GetHealth().Entry
					time.Sleep(3 * slotLength)
					n.advanceToOffset(deathOffset)
					n.update(func() {
						for distance := range 3 {
							n.validators[(home+distance)%entryCount].isDead = true
						}
					})
					phone.pay("p", Output{1, 1})
					phone.waitForStatus("p", StatusSent, slotLength)
					phone.waitForStatus("p", StatusConfirmed, slotLength+phone.GetHealth().Lead+7*time.Second)

					var assigned chain.ValidatorID
					n.update(func() {
						view := n.chain.Directory.GetView()
						assigned = view.GetAssignedEntry(chain.ValidatorID(home))
					})
					phone.waitForEntry(int(assigned), 2*slotLength)
					n.expectSpent(0, 1)
				})
			})
		}
	}
}

func TestPhoneReturnsHomeWithoutMissingASlot(t *testing.T) {
	runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetHealth().Entry
		n.update(func() { n.validators[home].isDead = true })
		phone.waitForEntry((home+1)%3, 3*slotLength)
		time.Sleep(3 * slotLength)
		n.advanceToOffset(0)
		n.update(func() { n.validators[home].isDead = false })
		for i := range 4 {
			phone.pay(fmt.Sprint(i), Output{1, 1})
			time.Sleep(slotLength)
			if i > 0 {
				phone.waitForStatus(fmt.Sprint(i-1), StatusConfirmed, 0)
			}
		}
		phone.waitForEntry(home, 0)
		if count := n.getServer(chain.ValidatorID((home + 1) % 3)).GetStatistics().SessionCount; count != 0 {
			n.t.Errorf("the backup still has %d sessions", count)
		}
	})
}

func TestPhoneStaysWithAnEntryThatRestartsOrThatItBrieflyCannotReach(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(slotLength)
		n.restartServer(chain.ValidatorID(phone.GetHealth().Entry))
		phone.pay("restart", Output{1, 1})
		phone.waitForStatus("restart", StatusConfirmed, settleTimeout)

		n.update(func() { phone.socket.isOffline = true })
		time.Sleep(5 * time.Minute)
		if health := phone.GetHealth(); health.Connected || health.PathHealth > 0.3 {
			n.t.Errorf("health is %+v while offline", health)
		}
		n.update(func() { phone.socket.isOffline = false })
		phone.pay("offline", Output{1, 1})
		phone.waitForStatus("offline", StatusConfirmed, settleTimeout)
		time.Sleep(5 * slotLength)
		if changes := phone.GetHealth().Usage.EntryChanges; changes != 0 {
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
					n.advanceToOffset(offset)
					before := phone.GetHealth()
					n.update(func() { n.stalledUntil = time.Now().Add(4 * time.Second) })
					time.Sleep(3 * slotLength)
					if after := phone.GetHealth(); after.Usage.LateFrames > before.Usage.LateFrames+1 || after.Lead > before.Lead+300*time.Millisecond {
						n.t.Errorf("stall at %v: health was %+v and is %+v", offset, before, after)
					}
				}
				var handshakeCount uint64
				for id := range chain.ValidatorID(4) {
					handshakeCount += n.getServer(id).GetStatistics().Handshakes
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
		breakEntry func(*testValidator)
		timeout    time.Duration
	}{
		"partitioned": {func(entry *testValidator) { entry.isPartitioned = true }, time.Minute},
		"censoring":   {func(entry *testValidator) { entry.isCensoring = true }, 7 * time.Minute},
	} {
		for schedule, adjust := range map[string]func(*chain.Parameters){"slotted": useShortDelays, "poisson": usePoisson} {
			t.Run(name+"/"+schedule, func(t *testing.T) {
				runNetwork(t, 3, adjust, func(n *testNetwork) {
					phone := n.connectPhone(0, lossless)
					home, timeout := phone.GetHealth().Entry, testCase.timeout
					time.Sleep(2 * slotLength)
					n.update(func() { testCase.breakEntry(n.validators[home]) })
					if phone.pay("p", Output{1, 1}); schedule == "poisson" {
						timeout += 10 * time.Minute
					}
					phone.waitForStatus("p", StatusConfirmed, timeout)
					phone.waitForEntry((home+1)%3, 0)
				})
			})
		}
	}
}

func TestExpiredTokenIsReported(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		issuer, err := token.NewIssuer(testAuthority, time.Now().Add(time.Minute))
		n.require(err)
		phone := n.newPhone(0, lossless)
		credentials := &phone.config.Credentials
		blinded, err := credentials.BeginTokenRequest(n.network, issuer.Certificate())
		n.require(err)
		signature, err := issuer.SignBlinded(blinded)
		n.require(err)
		// The request survives a restart between its two halves.
		n.require(SaveCredentials(phone.config.Store, *credentials))
		*credentials, err = LoadCredentials(phone.config.Store)
		n.require(err)
		n.require(credentials.FinishTokenRequest(n.network, signature))
		phone.start().waitForEntry(0, time.Second)
		n.waitUntil("the expiry is reported", 2*time.Minute, func() bool { return strings.Contains(phone.GetHealth().Problem, "expired") })
	})
}

// The entry forwards beacons and discards every frame, so it also answers no directory request.
func TestPhoneLeavesAnEntryThatWithholdsTheDirectory(t *testing.T) {
	runNetwork(t, 3, func(parameters *chain.Parameters) { parameters.MixKeyEpochBlocks = 2 }, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetHealth().Entry
		n.update(func() { n.validators[home].isCensoring = true })
		phone.pay("p", Output{1, 1})
		phone.waitForStatus("p", StatusConfirmed, 5*time.Minute)
	})
}
