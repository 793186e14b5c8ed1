package connection

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// findProbe returns the probe among one slot's frames of a phone whose other packets are all requests, or nil if the
// keys of middles and exits do not show it. The caller holds the network's mutex.
func (n *testNetwork) findProbe(middles, exits []chain.ValidatorID, frames [][]byte) []byte {
	if len(frames) != 2 {
		return nil
	}
	for index, frame := range frames {
		uplink, _ := message.DecodeUplink(frame)
		label := onion.Label{Slot: uplink.Slot, IsBatched: true}
		outer := n.unwrapLayer(middles, label, slices.Clone(uplink.Packet))
		if outer == nil {
			continue
		}
		if inner := n.unwrapLayer(exits, label, outer.Content); inner != nil {
			if message.BodyKind(inner.Content[0]) == message.BodyCover {
				return frame
			}
			return frames[1-index]
		}
	}
	return nil
}

// forwardOnlyProbes makes entry 0 forward the packets that the keys of middles and exits prove to be probes. It drops
// all others, and claims to have forwarded them.
func (n *testNetwork) forwardOnlyProbes(middles, exits []chain.ValidatorID) {
	const pairTimeout = 300 * time.Millisecond
	pendingFrames := map[*phonelink.Session][][]byte{}
	forwardProbe := func(session *phonelink.Session) {
		var probe []byte
		n.Update(func() {
			probe = n.findProbe(middles, exits, pendingFrames[session])
			delete(pendingFrames, session)
		})
		if probe != nil {
			n.DeliverFrame(0, session, probe)
		}
	}
	n.Update(func() {
		entry := n.Validators[0]
		entry.RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) { downlink.Tag = max(downlink.Tag, 1) })
		entry.AcceptFrame = func(session *phonelink.Session, frame []byte) bool {
			uplink, err := message.DecodeUplink(frame)
			if err == nil && uplink.Kind == message.UplinkPayload {
				if pendingFrames[session] == nil {
					time.AfterFunc(pairTimeout, func() { forwardProbe(session) })
				}
				pendingFrames[session] = append(pendingFrames[session], slices.Clone(frame))
			}
			return uplink.Kind == message.UplinkDirectory
		}
	})
}

// maxCensoredSlots is the bound that docs/protocol/phone-link.md states for a third of the middles and exits.
const maxCensoredSlots = 360

var faultyMiddles, faultyExits = []chain.ValidatorID{4, 5}, []chain.ValidatorID{10, 11}

// runWithFaultyThird runs a network of which faultyMiddles and faultyExits are a third of their layers.
func runWithFaultyThird(t *testing.T, test func(n *testNetwork)) {
	t.Helper()
	phonenet.RunLayers(t, [...]int{4, 6, 6}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		test(&testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.Scheme)})
	})
}

// pollAnswer reports whether the request is answered within slotCount slots.
func (p *testPhone) pollAnswer(slotCount int) bool {
	for slot := 0; slot < slotCount && !p.isAnswered(); slot++ {
		time.Sleep(slotLength)
	}
	return p.isAnswered()
}

func TestEntryWithMixKeysCannotCensorItsPhone(t *testing.T) {
	for name, testCase := range map[string]struct {
		middles, exits []chain.ValidatorID
		slotCount      int
	}{
		"control":           {nil, nil, maxSlotsPerFaultyEntry},
		"middles":           {faultyMiddles, nil, maxSlotsPerFaultyEntry},
		"middles and exits": {faultyMiddles, faultyExits, maxCensoredSlots},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFaultyThird(t, func(n *testNetwork) {
				n.forwardOnlyProbes(testCase.middles, testCase.exits)
				phone := n.startSeededPhone(lossless, 0)
				if phone.sendRequest(); !phone.pollAnswer(testCase.slotCount) {
					n.t.Fatalf("the request has no answer after %d slots", testCase.slotCount)
				}
			})
		})
	}
}

// The only entry drops every packet. With fresh routes a packet has the exit of the third before it in one case of six.
func TestUnansweredPacketsHaveFreshExitsAndOneRecipientPerLayer(t *testing.T) {
	const slotCount = 60
	phonenet.RunLayers(t, [...]int{1, 6, 6}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		n, roster := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.Scheme)}, network.Chain.Directory.Roster
		exitsBySlot := map[uint32][]uint16{}
		unwrapOnce := func(layer int, label onion.Label, parcel onion.Parcel) (opened *onion.Layer) {
			for _, id := range roster.Layer(layer) {
				if result := n.unwrapLayer([]chain.ValidatorID{id}, label, parcel); result != nil && opened != nil {
					t.Errorf("mix %d is the second that opens a packet of slot %d", id, label.Slot)
				} else if result != nil {
					opened = result
				}
			}
			return opened
		}
		n.Update(func() {
			n.Validators[0].AcceptFrame = func(_ *phonelink.Session, frame []byte) bool {
				if uplink, _ := message.DecodeUplink(frame); uplink.Kind == message.UplinkPayload {
					label := onion.Label{Slot: uplink.Slot, IsBatched: true}
					outer := unwrapOnce(chain.LayerMiddle, label, uplink.Packet)
					unwrapOnce(chain.LayerExit, label, outer.Content)
					exitsBySlot[uplink.Slot] = append(exitsBySlot[uplink.Slot], outer.Instruction.Next)
				}
				return false
			}
		})
		n.startSeededPhone(lossless, 0)
		time.Sleep(slotCount * slotLength)
		n.Update(func() {
			repeatCount := 0
			for slot, exits := range exitsBySlot {
				if slices.ContainsFunc(exits, func(exit uint16) bool { return slices.Contains(exitsBySlot[slot-3], exit) }) {
					repeatCount++
				}
			}
			// Two slots with probes share an exit in 49% of the cases.
			if len(exitsBySlot) < slotCount-1 || repeatCount > slotCount*2/3 {
				t.Errorf("%d of %d slots repeat an exit of the third slot before, expected under half", repeatCount, len(exitsBySlot))
			}
		})
	})
}
