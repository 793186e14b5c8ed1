package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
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

func TestUplinkIsIdenticalForPayingAndIdlePhones(t *testing.T) {
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		idle, paying, slow := n.newPhone(0, lossless), n.newPhone(1, lossless), n.newPhone(2, lossless)
		slow.config.Store = &slowStore{commitTime: 3 * DefaultPrepareTime}
		checking := n.newPhone(3, lossless)
		phones := []*testPhone{idle, paying, slow, checking}
		for _, phone := range phones {
			phone.config.timingSeed = [32]byte{1}
			phone.start()
		}
		slow.pay("p", newOutput(9, 1))
		for slot := range 20 {
			n.Update(func() { n.IsHalted = slot >= 8 && slot < 16 })
			paying.pay(fmt.Sprint(slot), buildList(1+slot*slot/2, 1)...)
			n.Require(paying.RequestIncoming())
			_, err := checking.Pay(Order{Key: fmt.Sprint(slot), Outputs: buildList(2*slot+2, 1)[2*slot:]})
			n.Require(err)
			time.Sleep(slotLength)
		}
		var captures [][]phonenet.Datagram
		n.Update(func() {
			for _, phone := range phones {
				captures = append(captures, slices.Clone(phone.socket.Sent))
			}
		})
		// The entry paces its frames, so each phone's acknowledgements have a fixed offset.
		isSame := func(a, b phonenet.Datagram) bool {
			return a.Size == b.Size && a.At.Sub(b.At).Abs() < 5*time.Millisecond
		}
		for i, capture := range captures {
			if len(capture) < 30 || !slices.EqualFunc(capture, captures[0], isSame) {
				n.t.Errorf("phone %d sent %v, the idle phone %v", i, capture, captures[0])
			}
		}
		if count := slow.GetHealth().Usage.LateRequests; count != 0 {
			n.t.Errorf("the slow store caused %d late requests, expected none", count)
		}
		slow.waitForStatus("p", StatusConfirmed, 0)
		checking.waitForStatus("0", StatusConfirmed, 0)
	})
}
