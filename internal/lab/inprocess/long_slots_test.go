package inprocess

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestSessionOutlastsSlotsOfAMinute(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters("")
	parameters.BlockInterval = time.Minute
	RunWithParameters(t, 3, parameters, func(t *testing.T, n *Network) {
		phone := n.openPhones(1)[0]
		for range 10 * time.Minute / (100 * time.Millisecond) {
			if time.Sleep(100 * time.Millisecond); !phone.GetHealth().Connected {
				t.Fatalf("the phone is disconnected at %v", time.Since(n.Genesis.Time))
			}
		}
		if health := phone.GetHealth(); health.Usage.LateFrames > 0 || health.Usage.RepliesReceived < 9 {
			t.Errorf("health is %+v, expected a reply in each of 10 slots", health)
		}
	})
}
