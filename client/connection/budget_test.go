package connection

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

const ipv4HeaderSize = 28

// sumBytes returns the bytes on the wire of the datagrams in the minute from start, each of at least minSize.
func sumBytes(sent []phonenet.Datagram, start time.Time, minSize int) (total int) {
	for _, datagram := range sent {
		if !datagram.At.Before(start) && datagram.At.Sub(start) < time.Minute {
			total += max(datagram.Size+ipv4HeaderSize, minSize)
		}
	}
	return total
}

func (n *testNetwork) setDead(count int, isDead bool) {
	for id, validator := range n.Validators[:count] {
		n.Update(func() { validator.IsDead, n.IsHalted = isDead, isDead })
		n.RelaunchServer(chain.ValidatorID(id))
	}
}

func TestPhoneThatReachesNoEntryUsesAtMostItsUsualDataAndResumesAtOnce(t *testing.T) {
	const entryCount = 8
	for name, deadCount := range map[string]int{"all validators": entryCount + 2, "entries": entryCount} {
		for _, link := range []string{lossless, lossless2G} {
			for _, offset := range []time.Duration{time.Second, 6 * time.Second} {
				t.Run(fmt.Sprint(name, " ", link, " ", offset), func(t *testing.T) {
					runNetwork(t, entryCount, disableLoops, func(n *testNetwork) {
						phone := n.newPhone(0, link)
						phone.settings.TimingSeed = [32]byte{1}
						fallback := phone.addFallback()
						phone.start()
						time.Sleep(3 * slotLength)
						healthyAt := time.Now()
						receivedBefore := phone.GetStatus().Usage.BytesReceived
						time.Sleep(3 * time.Minute)
						usualReceived := int(phone.GetStatus().Usage.BytesReceived-receivedBefore) / 3
						n.AdvanceToOffset(offset)
						failedAt, home := time.Now(), phone.GetStatus().Entry
						n.setDead(deadCount, true)
						time.Sleep(10 * time.Minute)
						var sent, sentOverFallback []phonenet.Datagram
						n.Update(func() { sent, sentOverFallback = slices.Clone(phone.socket.Sent), slices.Clone(fallback.Sent) })
						usual := min(sumBytes(sent, healthyAt, 0), sumBytes(sent, healthyAt.Add(2*time.Minute), 0)) // without a probe
						var ratios []float64
						for start := failedAt; time.Since(start) > time.Minute; start = start.Add(time.Second / 4) {
							total := sumBytes(sent, start, 0) + sumBytes(sentOverFallback, start, fallbackSetupSize)
							ratios = append(ratios, float64(total)/float64(usual))
						}
						n.t.Logf("a minute has %.2f to %.2f times the usual %d bytes", slices.Min(ratios), slices.Max(ratios), usual)
						if limit := 1 + float64(usualReceived)/float64(usual); slices.Max(ratios) > limit || ratios[len(ratios)-1] < 0.75 {
							n.t.Errorf("the last minute has %.2f times the usual bytes; expected at least 0.75, and never over %.2f", ratios[len(ratios)-1], limit)
						}
						if !phone.GetStatus().IsNetworkDown {
							n.t.Errorf("status is %+v, expected IsNetworkDown", phone.GetStatus())
						}
						n.setDead(deadCount, false)
						elapsed := n.WaitUntil("the phone is ready", slotLength, func() bool { return phone.GetStatus().Ready })
						if status := phone.GetStatus(); status.IsNetworkDown || status.Entry != home {
							n.t.Errorf("status is %+v after %v, expected entry %d", status, elapsed, home)
						}
					})
				})
			}
		}
	}
}

func TestPhoneResumesWithinSecondsAfterAnOutageOfAnyLength(t *testing.T) {
	runNetwork(t, 8, disableLoops, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.settings.TimingSeed = [32]byte{1}
		fallback := phone.addFallback()
		phone.start()
		for outage := 20 * time.Second; outage < 2*time.Minute; outage += 9 * time.Second {
			time.Sleep(3 * slotLength)
			n.Update(func() { phone.socket.IsOffline, fallback.IsOffline = true, true })
			time.Sleep(outage)
			n.Update(func() { phone.socket.IsOffline, fallback.IsOffline = false, false })
			elapsed := n.WaitUntil("the phone is ready", 3*slotLength, func() bool { return phone.GetStatus().Ready })
			limit := slotLength / 2
			if outage < (budgetSlots+1)*slotLength {
				limit = slotLength // The retransmissions of a probe's pair can leave only the polls' reserve.
			}
			if elapsed > limit {
				n.t.Errorf("the phone took %v to resume after %v, expected at most %v", elapsed, outage, limit)
			}
		}
	})
}

// An entry that all phones reach at once drops initiations that have queued.
func TestLostHandshakesAfterABlackoutAreRepeatedPromptly(t *testing.T) {
	runNetwork(t, 8, disableLoops, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.setDead(len(n.Validators), true)
		time.Sleep(5 * time.Minute)
		lostCount := 0
		n.Update(func() {
			phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
				if !isUplink || size != phonelink.InitiationSize {
					return 0, false
				}
				lostCount++
				return 0, lostCount <= 8
			}
		})
		n.setDead(len(n.Validators), false)
		n.WaitUntil("the phone is ready", 3*slotLength, func() bool { return phone.GetStatus().Ready })
	})
}

func TestPhoneLeavesAnEntryThatDoesNotReturnFromABlackout(t *testing.T) {
	runNetwork(t, 8, disableLoops, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetStatus().Entry
		n.setDead(len(n.Validators), true)
		time.Sleep(10 * time.Minute)
		n.setDead(len(n.Validators), false)
		n.Update(func() { n.Validators[home].IsDead = true })
		n.WaitUntil("the phone is ready", slotLength*3/2, func() bool { return phone.GetStatus().Ready })
	})
}

func TestPhoneOnTheFallbackResumesSoonAfterAnOutageOfAnyLength(t *testing.T) {
	runNetwork(t, 8, disableLoops, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.settings.TimingSeed = [32]byte{1}
		fallback := phone.addFallback()
		phone.start()
		n.Update(func() { phone.socket.IsOffline = true })
		for outage := 20 * time.Second; outage < 2*time.Minute; outage += 9 * time.Second {
			phone.waitForFallback(true, 4*slotLength)
			time.Sleep(3 * slotLength)
			n.Update(func() { fallback.IsOffline = true })
			time.Sleep(outage)
			n.Update(func() { fallback.IsOffline = false })
			if elapsed := n.WaitUntil("the phone is ready", 6*slotLength, func() bool { return phone.GetStatus().Ready }); elapsed > 2*slotLength {
				n.t.Errorf("the phone took %v to resume after %v, expected at most %v", elapsed, outage, 2*slotLength)
			}
		}
	})
}
