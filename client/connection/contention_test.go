package connection

import (
	"testing"
	"time"
)

// The entry ends the session during each suspension that exceeds its idle timeout.
func TestRepeatedlySuspendedPhoneKeepsItsEntry(t *testing.T) {
	for name, duration := range map[string]time.Duration{"control": 10 * time.Second, "idle timeout": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				home := phone.GetStatus().Entry
				for index := range 8 {
					n.Update(func() { phone.socket.IsOffline = true })
					time.Sleep(time.Second) // The datagrams in flight would restart the timer.
					phone.timer.Stop()
					time.Sleep(duration)
					n.Update(func() { phone.socket.IsOffline = false })
					phone.handleTimer()
					time.Sleep(3 * slotLength)
					if entry := phone.GetStatus().Entry; entry != home {
						n.t.Fatalf("the entry after %d suspensions is %d, expected %d", index+1, entry, home)
					}
				}
			})
		})
	}
}

// The phone is never online for long enough to receive all headers that follow a probe.
func TestPhoneThatIsOnlyBrieflyOnlineKeepsItsEntry(t *testing.T) {
	for name, isSuspended := range map[string]bool{"offline": false, "suspended": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				for index := range 40 {
					n.Update(func() { phone.socket.IsOffline = true })
					time.Sleep(time.Second)
					if isSuspended {
						phone.timer.Stop()
					}
					time.Sleep(6 * slotLength)
					n.Update(func() { phone.socket.IsOffline = false })
					phone.handleTimer()
					time.Sleep(3 * slotLength)
					phone.mutex.Lock()
					avoidedCount := len(phone.entries.avoided)
					phone.mutex.Unlock()
					if avoidedCount > 0 {
						n.t.Fatalf("the phone avoids %d entries after %d outages, expected none", avoidedCount, index+1)
					}
				}
			})
		})
	}
}
