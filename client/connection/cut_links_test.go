package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

func TestHalfOfALayerCannotMoveAPhoneOffItsEntry(t *testing.T) {
	runWithFaultyThird(t, func(n *testNetwork) {
		n.StartProbes()
		n.dropPackets(4, 5, 6)
		n.Require(n.startSeededPhone(lossless, 0).watchAvoidance(maxCensoredSlots, func(int) {}))
	})
}

// 13 of 14 middles are less than a third of the 40 validators. Six of them stay in use beside the honest one.
func TestKnownIssueMostOfALayerMovesAPhoneOffItsEntry(t *testing.T) {
	phonenet.RunLayers(t, [...]int{13, 14, 13}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
		n.StartProbes()
		n.dropPackets(network.Chain.Directory.Roster.Layer(chain.LayerMiddle)[:13]...)
		knownissue.ExpectFailure(t, n.startSeededPhone(lossless, 0).watchAvoidance(maxCensoredSlots, func(int) {}))
	})
}

// The entry acknowledges every frame, and discards those of one slot in each period.
func TestPhoneLeavesAnEntryThatDiscardsThreePacketsInThirtySlots(t *testing.T) {
	for period, expectsAvoidance := range map[int]bool{2: true, 5: true, refusalWindowSlots / 2: false} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				home := phone.GetStatus().Entry
				n.Update(func() {
					n.Validators[home].AcceptFrame = func(*phonelink.Session, []byte) bool {
						return n.Chain.Genesis.GetSlot(time.Now())%uint64(period) != 0
					}
				})
				if err := phone.watchAvoidance(3*period+3, func(int) {}); (err != nil) != expectsAvoidance {
					t.Errorf("the result is %v, expected avoidance to be %v", err, expectsAvoidance)
				}
			})
		})
	}
}

func newIdleConnection(t *testing.T) *Connection {
	network := chaintest.NewNetwork(t, 9, chain.GetDefaultParameters(""))
	c, err := New(Config{Network: NewNetwork(network.Genesis, network.Scheme), Token: make([]byte, token.Size)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestFrameThatWaitedInTheEntrysSocketIsNotPunctual(t *testing.T) {
	const slot = 7
	for _, isDelayed := range []bool{false, true} {
		c, source, frame := newIdleConnection(t), new(session), []byte{1}
		c.schedule.last = &payloadPacket{slot: slot, frame: frame}
		c.recordArrival(source, phonelink.Event{Acknowledged: frame, ArrivedAt: c.genesis.GetSlotStart(slot).Add(-time.Second), IsDelayed: isDelayed})
		if (source.punctualSlot == slot) == isDelayed {
			t.Errorf("with IsDelayed %v, punctualSlot is %d", isDelayed, source.punctualSlot)
		}
	}
}

// The lost packet went from entry 0 through middle 1 and exit 2.
func TestOnlyACutOfTheLostPacketsPathEndsTheChecksOfItsExit(t *testing.T) {
	for group, isOnPath := range map[[2]chain.ValidatorID]bool{{0, 1}: true, {1, 2}: true, {3, 1}: false, {1, 5}: false} {
		c, source := newIdleConnection(t), &session{deliveryState: deliveryState{entryRecord: new(entryRecord), unansweredHeaderCount: 2}}
		c.replies.awaited = []awaitedReply{{session: source, trace: &packetTrace{mixes: chaintest.NewBitmap(1, 2)}}}
		c.recordHeader(time.Now(), source, chain.Header{Height: 1, CutLinks: chain.CutLinks(chaintest.NewBitmap(group[:]...).Append(nil))})
		if (source.unansweredHeaderCount == 0) != isOnPath {
			t.Errorf("after a cut of link %v, unansweredHeaderCount is %d", group, source.unansweredHeaderCount)
		}
		c.replies.awaited[0].trace.wasCut = true
		if c.awaitsReplyOnCutLink(chain.CutLinks(chaintest.NewBitmap(group[:]...).Append(nil))) {
			t.Errorf("link %v ends the checks, although the packet was sent after its cut", group)
		}
	}
}
