package connection

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// countPayloads returns the payload packets that phone sends in slotCount slots. Loops are off.
func (p *testPhone) countPayloads(slotCount int) int {
	before := p.GetStatus().Usage.PacketsSent
	time.Sleep(time.Duration(slotCount) * slotLength)
	return int(p.GetStatus().Usage.PacketsSent - before)
}

func TestEntrysClockChangesNoPhonesRate(t *testing.T) {
	const slotCount, year = 50, 365 * 24 * time.Hour
	for name, getSkew := range map[string]func(step int) time.Duration{
		"before genesis":   func(int) time.Duration { return -24*time.Hour - 3*time.Second },
		"before 1970":      func(int) time.Duration { return -40 * year },
		"centuries ahead":  func(int) time.Duration { return 290 * year },
		"stopped":          func(step int) time.Duration { return -time.Duration(step) * time.Second },
		"twice as fast":    func(step int) time.Duration { return time.Duration(step) * time.Second },
		"random each time": func(int) time.Duration { return rand.N(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, disableLoops, func(n *testNetwork) {
				running, starting := n.connectPhone(0, lossless), n.newPhone(1, lossless)
				time.Sleep(2 * slotLength)
				before := running.GetStatus().Usage.PacketsSent
				for step := range slotCount * int(slotLength/time.Second) {
					n.Update(func() { n.Validators[0].PhoneClockSkew = getSkew(step) })
					if step == 0 {
						starting.start()
					}
					time.Sleep(time.Second)
				}
				n.Update(func() { n.Validators[0].PhoneClockSkew = 0 })
				counts := []uint64{running.GetStatus().Usage.PacketsSent - before}
				// An entry whose time is past the token's expiry admits no phone.
				if getSkew(0) < year && getSkew(0) > -year {
					counts = append(counts, starting.GetStatus().Usage.PacketsSent)
				}
				if slices.Min(counts) < slotCount-2 || slices.Max(counts) > slotCount+2 {
					n.t.Errorf("the phones sent %v packets in %d slots", counts, slotCount)
				}
				running.sendRequest()
				starting.sendRequest()
				running.waitForAnswer(4 * slotLength)
				starting.waitForAnswer(slotLength)
			})
		})
	}
}

func TestPhoneLeavesAnEntryWhoseClockIsWrong(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, -3 * time.Second, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				home := phone.GetStatus().Entry
				time.Sleep(3 * slotLength)
				n.Update(func() { n.Validators[home].PhoneClockSkew = skew })
				phone.waitForEntry(1-home, 6*slotLength)
				phone.sendRequest()
				phone.waitForAnswer(2 * slotLength)
			})
		})
	}
}

// The drift is 20 times that of a poor crystal. An hour offline leaves the phone's offset wrong by 3.6 s.
func TestPhoneFollowsADriftingClockAlsoAfterAnOfflinePeriod(t *testing.T) {
	for _, driftPerSlot := range []time.Duration{10 * time.Millisecond, -10 * time.Millisecond} {
		t.Run(driftPerSlot.String(), func(t *testing.T) {
			runNetwork(t, 1, disableLoops, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless2G)
				for _, period := range []struct {
					slotCount int
					isOffline bool
				}{{100, false}, {360, true}, {3, false}, {50, true}, {5, false}} {
					n.Update(func() { phone.socket.IsOffline = period.isOffline })
					var skew time.Duration
					for range period.slotCount {
						n.Update(func() {
							n.Validators[0].PhoneClockSkew += driftPerSlot
							skew = n.Validators[0].PhoneClockSkew
						})
						time.Sleep(slotLength)
					}
					offset := time.Until(phone.GetStatus().NetworkTime) - skew
					if !period.isOffline && offset.Abs() > 200*time.Millisecond {
						n.t.Errorf(
							"after %d slots online, the phone's network time is off by %v",
							period.slotCount,
							offset,
						)
					}
				}
			})
		})
	}
}

func TestInflatedRoundTripsChangeNoPhonesRate(t *testing.T) {
	const slotCount = 30
	for _, delaysMs := range [][2]int{{2500, 0}, {0, 2500}, {3000, 3000}, {9000, 0}, {0, 9000}} {
		t.Run(fmt.Sprint(delaysMs), func(t *testing.T) {
			runNetwork(t, 1, disableLoops, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				n.Update(func() {
					phone.socket.Impair = func(isUplink bool, _ int) (time.Duration, bool) {
						if isUplink {
							return time.Duration(delaysMs[0]) * time.Millisecond, false
						}
						return time.Duration(delaysMs[1]) * time.Millisecond, false
					}
				})
				if count := phone.countPayloads(slotCount); count < slotCount-1 || count > slotCount+1 {
					n.t.Errorf(
						"the phone sent %d packets in %d slots, with an RTT of %v",
						count,
						slotCount,
						phone.GetStatus().RTT,
					)
				}
				n.Update(func() { phone.socket.Impair = nil })
				phone.sendRequest()
				phone.waitForAnswer(4 * slotLength)
			})
		})
	}
}
