package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// The entry's backlog ends, and the phone's link then loses everything until after its next handshake.
func TestLostHandshakeAfterABurstIsRepeatedWithinSeconds(t *testing.T) {
	for name, backlogDuration := range map[string]time.Duration{"short burst": 2 * time.Second, "long burst": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, useQuietParameters, func(n *testNetwork) {
				n.Validators[0].SendDelay.Store(int64(time.Second))
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				time.Sleep(backlogDuration)
				if !phone.GetStatus().IsOverloaded {
					n.t.Fatal("the phone has no deferral")
				}
				var lostAt time.Time
				n.Update(func() {
					phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
						isLost := lostAt.IsZero()
						if isLost && isUplink && size == phonelink.InitiationSize {
							lostAt = time.Now()
						}
						return 0, isLost
					}
				})
				recoveredAt := time.Now()
				n.Validators[0].SendDelay.Store(0)
				n.WaitUntil("the phone is ready", 6*slotLength, func() bool { return phone.GetStatus().Ready })
				status := phone.GetStatus()
				n.Update(func() {
					retryDelay, repeatDelay := lostAt.Sub(recoveredAt), time.Since(lostAt)
					if retryDelay > slotLength/2 || repeatDelay > slotLength*6/10 || status.Entry != 0 {
						n.t.Errorf("the phone retried after %v, and had entry %d %v later", retryDelay, status.Entry, repeatDelay)
					}
				})
			})
		})
	}
}
