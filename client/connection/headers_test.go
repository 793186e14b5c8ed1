package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// requireRecentHeaders fails unless the phone has its latest header and the RecentHeaderCount before it.
func (p *testPhone) requireRecentHeaders() {
	p.n.t.Helper()
	p.mutex.Lock()
	height := p.lightClient.Header().Height
	p.mutex.Unlock()
	for age := range uint64(1 + message.RecentHeaderCount) {
		if _, _, found := p.FindHeader(height - age); !found {
			p.n.t.Errorf("the phone at height %d lacks header %d", height, height-age)
		}
	}
}

func TestIdlePhoneGetsRecentHeadersWithTheFrameOfItsFirstPacket(t *testing.T) {
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		time.Sleep(8 * slotLength)
		n.AdvanceToOffset(6 * time.Second)
		phone := n.connectPhone(0, lossless)
		time.Sleep(slotLength)
		phone.requireRecentHeaders()
	})
}

func TestIdlePhoneGetsTheHeadersThatItMissedInAnOutage(t *testing.T) {
	for _, slotCount := range []time.Duration{1, 2, 3, 6} {
		t.Run(fmt.Sprint(int(slotCount)), func(t *testing.T) {
			runNetwork(t, 2, disableLoops, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				time.Sleep(5 * slotLength)
				n.AdvanceToOffset(time.Second)
				n.Update(func() { phone.socket.IsOffline = true })
				time.Sleep(slotCount * slotLength)
				n.Update(func() { phone.socket.IsOffline = false })
				time.Sleep(slotLength * 3 / 2)
				phone.requireRecentHeaders()
			})
		})
	}
}
