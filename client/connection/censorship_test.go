package connection

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// findProbe returns the probe among one slot's frames of a phone whose other packets are all requests, or nil if the
// keys of middles and exits do not show it. lastExits holds the last two exits that a middle's key has shown: if they
// are equal, that exit is probably pinned. The caller holds the network's mutex.
func (n *testNetwork) findProbe(middles, exits []chain.ValidatorID, frames [][]byte, lastExits *[2]uint16) []byte {
	for index, frame := range frames {
		uplink, _ := n.decodeUplink(frame)
		label := onion.Label{Slot: uplink.Slot, IsBatched: true}
		outer := n.unwrapLayer(middles, label, slices.Clone(uplink.Packet))
		if outer == nil {
			continue
		}
		exit, seen := outer.Instruction.Next, *lastExits
		if *lastExits = [2]uint16{seen[1], exit}; len(frames) != 2 {
			return nil
		}
		if inner := n.unwrapLayer(exits, label, outer.Content); inner != nil {
			if message.BodyKind(inner.Content[0]) != message.BodyRequest {
				return frame
			}
			return frames[1-index]
		}
		if seen[0] == seen[1] && exit == seen[0] {
			return frames[1-index]
		} else if seen[0] == seen[1] {
			return frame
		}
	}
	return nil
}

// forwardOnlyProbes makes entry 0 forward the packets that the keys of middles and exits show to be probes. It drops
// all others, and claims to have forwarded them.
func (n *testNetwork) forwardOnlyProbes(middles, exits []chain.ValidatorID) {
	const pairTimeout = 300 * time.Millisecond
	pendingFrames := map[*phonelink.Session][][]byte{}
	lastExits := map[*phonelink.Session]*[2]uint16{}
	forwardProbe := func(session *phonelink.Session) {
		var probe []byte
		n.Update(func() {
			lastExits[session] = cmp.Or(lastExits[session], &[2]uint16{0, 1})
			probe = n.findProbe(middles, exits, pendingFrames[session], lastExits[session])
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
			uplink, err := n.decodeUplink(frame)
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
		test(&testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)})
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

// The only entry drops every packet.
func TestUnansweredRequestReachesFewExitsAndOneRecipientPerLayer(t *testing.T) {
	const slotCount = 60
	phonenet.RunLayers(t, [...]int{1, 6, 6}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		n, roster := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}, network.Chain.Directory.Roster
		requestCounts, coverCounts := map[uint16]int{}, map[uint16]int{} // by exit
		unwrapOnce := func(layer int, label onion.Label, packet []byte) (opened *onion.Layer) {
			for _, id := range roster.Layer(layer) {
				if result := n.unwrapLayer([]chain.ValidatorID{id}, label, packet); result != nil && opened != nil {
					t.Errorf("mix %d is the second that opens a packet of slot %d", id, label.Slot)
				} else if result != nil {
					opened = result
				}
			}
			return opened
		}
		n.Update(func() {
			n.Validators[0].AcceptFrame = func(_ *phonelink.Session, frame []byte) bool {
				if uplink, _ := n.decodeUplink(frame); uplink.Kind == message.UplinkPayload {
					label := onion.Label{Slot: uplink.Slot, IsBatched: true}
					outer := unwrapOnce(chain.LayerMiddle, label, uplink.Packet)
					if message.BodyKind(unwrapOnce(chain.LayerExit, label, outer.Content).Content[0]) == message.BodyRequest {
						requestCounts[outer.Instruction.Next]++
					} else {
						coverCounts[outer.Instruction.Next]++
					}
				}
				return false
			}
		})
		n.startSeededPhone(lossless, 0).sendRequest()
		time.Sleep(slotCount * slotLength)
		n.Update(func() {
			if len(requestCounts) == 0 || len(requestCounts) > route.MaxFreshExits || len(coverCounts) <= route.MaxFreshExits {
				t.Errorf("requests by exit are %v and cover %v, expected at most %d exits only for the requests",
					requestCounts, coverCounts, route.MaxFreshExits)
			}
		})
	})
}

// One of two exits drops every packet and stays live, so an eighth of the requests are pinned to it.
func TestFailedExitDoesNotStallRequests(t *testing.T) {
	const failedExit, requestCount, maxSlots = 2, 40, 60
	phonenet.RunLayers(t, [...]int{1, 1, 2}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
		n.dropPackets(failedExit)
		phone := n.startSeededPhone(lossless, 0)
		for index := range requestCount {
			if phone.sendRequest(); !phone.pollAnswer(maxSlots) {
				t.Fatalf("request %d has no answer after %d slots", index, maxSlots)
			}
		}
	})
}

// The entry erases every reply, except in a slot in which its exit, one of three, has seen and dropped the request.
func TestEntryAndExitsCannotWithholdAnOutcome(t *testing.T) {
	const faultyExit = 4
	phonenet.RunLayers(t, [...]int{3, 1, 3}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
		var droppedSlot uint64
		n.watchExit(faultyExit, func(_ uint32, seen hop) bool {
			droppedSlot = uint64(seen.slot)
			return false
		})
		n.Update(func() {
			n.Validators[0].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) {
				if droppedSlot != n.Chain.Genesis.GetSlot(time.Now()) {
					clear(downlink.Reply)
				}
			})
		})
		for seed := byte(1); seed < 8; seed++ {
			phone := n.startSeededPhone(lossless, seed)
			if phone.sendRequest(); !phone.pollAnswer(maxCensoredSlots) {
				t.Errorf("phone %d has no answer after %d slots", seed, maxCensoredSlots)
			}
			n.Require(phone.Close())
		}
	})
}
