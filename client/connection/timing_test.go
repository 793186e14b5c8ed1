package connection

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

// startDelayedPhone returns a phone whose socket has the contract of timedio.UDPSocket. Its timer and its reads run
// late by lateness, as they do while the wallet uses the only CPU.
func (n *testNetwork) startDelayedPhone(lateness time.Duration) *testPhone {
	return n.startPhoneWithLateness(lateness, lateness)
}

func (n *testNetwork) startPhoneWithLateness(timerLateness, readLateness time.Duration) *testPhone {
	phone := n.newPhone(0, lossless)
	phone.settings.Listen, phone.settings.TimingSeed = nil, [32]byte{1}
	c, err := New(phone.settings, phone.wallet)
	n.Require(err)
	var lastDelivery atomic.Pointer[chan struct{}]
	phone.Connection, phone.socket = c, n.OpenSocket(lossless, func(from netip.AddrPort, data []byte) {
		arrivalTime, delivered := time.Now(), make(chan struct{})
		lastDelivery.Store(&delivered)
		time.AfterFunc(gridtimer.ClampDelay(readLateness), func() {
			c.handleDatagram(arrivalTime, from, data)
			close(delivered)
		})
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lastSent := make(chan struct{})
	close(lastSent)
	c.socket = &transport{phone.socket, func(eventTime time.Time, to endpoint, data []byte) {
		previous, sent := lastSent, make(chan struct{})
		lastSent = sent
		time.AfterFunc(gridtimer.ClampDelay(time.Until(eventTime.Add(c.sendDelay))), func() {
			<-previous
			phone.socket.Send(to.address, data)
			close(sent)
		})
	}, func() {
		if delivered := lastDelivery.Load(); delivered != nil {
			<-*delivered
		}
	}}
	c.wakeAt, c.timer = time.Now(), time.AfterFunc(gridtimer.ClampDelay(0), func() {
		time.AfterFunc(gridtimer.ClampDelay(timerLateness), c.handleTimer)
	})
	n.t.Cleanup(func() { _ = c.Close() })
	return phone
}

func TestLateHandlersShiftNoDatagram(t *testing.T) {
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		const slotCount = 40
		n.AdvanceToOffset(slotLength / 2)
		idle, busy := n.startDelayedPhone(0), n.startDelayedPhone(60*time.Millisecond)
		time.Sleep(slotCount*slotLength + slotLength/5)
		// The entry paces its frames, so each phone's acknowledgements have a small offset.
		isSame := func(a, b phonenet.Datagram) bool {
			return a.Size == b.Size && a.At.Sub(b.At).Abs() < 5*time.Millisecond
		}
		n.Update(func() {
			if expected, actual := idle.socket.Sent, busy.socket.Sent; !slices.EqualFunc(expected, actual, isSame) {
				n.t.Errorf("the busy phone sent %v, the idle one %v", actual, expected)
			}
		})
		if usage := busy.GetStatus().Usage; usage.RepliesReceived < slotCount-1 || usage.LateFrames > 0 {
			n.t.Errorf("usage is %+v, expected a reply in each of %d slots", usage, slotCount)
		}
	})
}

// Every tenth acknowledgement arrives 30 ms before its timeout, and the busy phone reads it after that.
func TestLateReadCausesNoRetransmission(t *testing.T) {
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		n.AdvanceToOffset(slotLength / 2)
		idle, busy := n.startDelayedPhone(0), n.startPhoneWithLateness(0, 60*time.Millisecond)
		for _, phone := range []*testPhone{idle, busy} {
			ackCount := 0
			n.Update(func() {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					if !isUplink && size == ackSize {
						if ackCount++; ackCount%10 == 0 {
							return 70 * time.Millisecond, false
						}
					}
					return 0, false
				}
			})
		}
		time.Sleep(40*slotLength + slotLength/5)
		n.Update(func() {
			if expected, actual := len(idle.socket.Sent), len(busy.socket.Sent); actual != expected {
				n.t.Errorf("the busy phone sent %d datagrams, the idle one %d", actual, expected)
			}
		})
	})
}

func TestKnownIssueStallBeyondTheSendDelayShiftsDatagrams(t *testing.T) {
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		n.AdvanceToOffset(slotLength / 2)
		idle, busy := n.startDelayedPhone(0), n.startDelayedPhone(maxSendDelay+100*time.Millisecond)
		time.Sleep(4 * slotLength)
		var violation error
		n.Update(func() {
			expected, actual := idle.socket.Sent, busy.socket.Sent
			if shift := actual[len(actual)-1].At.Sub(expected[len(expected)-1].At); shift.Abs() > 5*time.Millisecond {
				violation = fmt.Errorf("the last acknowledgement is shifted by %v", shift)
			}
		})
		knownissue.ExpectFailure(n.t, violation)
	})
}
