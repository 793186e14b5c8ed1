package client

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

var (
	linkSlotCount = flag.Int("link-slots", 60, "slots that TestLinkBudget simulates")
	linkLossBurst = flag.Duration("link-burst", 0, "mean length of the loss episodes on phone links")
)

// slowStore takes commitTime for each commit.
type slowStore struct {
	MemoryStore
	commitTime time.Duration
}

func (s *slowStore) Commit(changes map[string][]byte) error {
	time.Sleep(s.commitTime)
	return s.MemoryStore.Commit(changes)
}

func disableLoops(parameters *chain.Parameters) { parameters.PhoneLoopInterval = 1e6 * time.Minute }

func TestUplinkIsIdenticalForPayingAndIdlePhones(t *testing.T) {
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		idle, paying, slow := n.newPhone(0, lossless), n.newPhone(1, lossless), n.newPhone(2, lossless)
		slow.config.Store = &slowStore{commitTime: 3 * DefaultPrepareTime}
		phones := []*testPhone{idle.start(), paying.start(), slow.start()}
		for _, phone := range phones {
			phone.connection.mutex.Lock()
			phone.connection.schedule.minLead = time.Second // Otherwise drawn at random.
			phone.connection.entries.probeSpread, phone.connection.entries.random = 0, rand.New(rand.NewPCG(1, 1))
			phone.connection.mutex.Unlock()
		}
		slow.pay("p", Output{9, 1})
		for slot := range 20 {
			n.update(func() { n.isHalted = slot >= 8 && slot < 16 })
			paying.pay(fmt.Sprint(slot), buildList(1+slot*slot/2, 1)...)
			n.require(paying.RequestIncoming())
			time.Sleep(slotLength)
		}
		var captures [][]capturedDatagram
		n.update(func() {
			for _, phone := range phones {
				captures = append(captures, slices.Clone(phone.socket.sent))
			}
		})
		// The entry paces its frames, so each phone's acknowledgements have a fixed offset.
		isSame := func(a, b capturedDatagram) bool { return a.size == b.size && a.at.Sub(b.at).Abs() < 5*time.Millisecond }
		for i, capture := range captures {
			if len(capture) < 40 || !slices.EqualFunc(capture, captures[0], isSame) {
				n.t.Errorf("phone %d sent %v, the idle phone %v", i, capture, captures[0])
			}
		}
		if count := slow.GetHealth().Usage.LateRequests; count != 1 {
			n.t.Errorf("the slow store caused %d late requests, expected 1", count)
		}
		slow.waitForStatus("p", StatusConfirmed, 0)
	})
}

// Run with -v -link-slots=3600 for the figures in docs/protocol/phone-link.md.
func TestLinkBudget(t *testing.T) {
	const phoneCount = 12
	for link, limit := range map[string]struct {
		lead         time.Duration
		bytesPerHour uint64
	}{"4g": {750 * time.Millisecond, 580_000}, "3g": {850 * time.Millisecond, 580_000}, "2g": {1100 * time.Millisecond, 900_000}} {
		t.Run(link, func(t *testing.T) {
			runNetwork(t, 2, nil, func(n *testNetwork) {
				var phones []*testPhone
				for account := range uint32(phoneCount) {
					phones = append(phones, n.newPhone(account, link).start())
				}
				// readTotals is called in the middle of a slot, when no payload frame is in flight.
				readTotals := func() (sent, received, acceptedCount uint64) {
					for _, phone := range phones {
						usage := phone.GetHealth().Usage
						sent, received = sent+usage.BytesSent, received+usage.BytesReceived
					}
					for _, validator := range n.validators {
						statistics := validator.mixer.GetStatistics()
						acceptedCount += statistics.PayloadFrames - statistics.Drops["late_frame"]
					}
					return sent, received, acceptedCount
				}
				time.Sleep(3*slotLength + slotLength/2)
				sentBefore, receivedBefore, acceptedBefore := readTotals()
				var leadSum time.Duration
				for range *linkSlotCount {
					time.Sleep(slotLength)
					for _, phone := range phones {
						leadSum += phone.GetHealth().Lead
					}
				}
				sent, received, acceptedCount := readTotals()
				frameCount := uint64(phoneCount * *linkSlotCount)
				lead, missedCount := leadSum/time.Duration(frameCount), frameCount-(acceptedCount-acceptedBefore)
				sent, received = (sent-sentBefore)*360/frameCount, (received-receivedBefore)*360/frameCount
				n.t.Logf("lead %v, %d of %d frames missed their slot, bytes per hour %d up + %d down = %d",
					lead.Round(time.Millisecond), missedCount, frameCount, sent, received, sent+received)
				// The margins allow for the variance of a short run.
				if lead > limit.lead || missedCount > 5+frameCount/2000 || sent+received > limit.bytesPerHour {
					n.t.Errorf("expected at most %+v, and under 0.05%% missed slots", limit)
				}
			})
		})
	}
}

// A slot needs three wake-ups: to build the envelope, to prepare the contents and to send. Loops add a sixth of one.
func TestIdlePhoneWakesAFewTimesPerSlot(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		const slotCount = 60
		phone := n.connectPhone(0, lossless)
		for _, state := range []struct {
			isOffline         bool
			maxWakeUpsPerSlot uint64
		}{{false, 4}, {true, 12}} {
			n.update(func() { phone.socket.isOffline = state.isOffline })
			before := phone.GetHealth().Usage.TimerWakeUps
			time.Sleep(slotCount * slotLength)
			if count := phone.GetHealth().Usage.TimerWakeUps - before; count < 3*(slotCount-1) || count > state.maxWakeUpsPerSlot*slotCount {
				n.t.Errorf("offline %t: %d wake-ups in %d slots, expected 3 to %d per slot", state.isOffline, count, slotCount, state.maxWakeUpsPerSlot)
			}
		}
	})
}
