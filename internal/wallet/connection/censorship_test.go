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

// probeClassifier identifies the probes of one phone whose other packets are all requests, and all unanswered.
type probeClassifier struct {
	n              *testNetwork
	middles, exits []chain.ValidatorID
	// exitPool holds the known elements of the phone's route.ExitPool, and 0 for the others.
	exitPool    [3]uint16
	packetCount int
}

// findProbe returns the probe among one slot's frames, or nil if it is uncertain. The caller holds the network's mutex.
func (c *probeClassifier) findProbe(frames [][]byte) []byte {
	pooledExit := &c.exitPool[c.packetCount%len(c.exitPool)]
	if isRenewal := c.packetCount == 6 || c.packetCount == 24 || c.packetCount%96 == 0; isRenewal {
		*pooledExit = 0
	}
	c.packetCount++
	for index, frame := range frames {
		uplink, _ := message.DecodeUplink(frame)
		label := onion.Label{Slot: uplink.Slot, IsBatched: true}
		outer := c.n.unwrapLayer(c.middles, label, slices.Clone(uplink.Packet))
		if outer == nil {
			continue
		}
		if len(frames) == 1 {
			*pooledExit = outer.Instruction.Next
			return nil
		}
		if *pooledExit != 0 && outer.Instruction.Next != *pooledExit {
			return frame
		}
		if inner := c.n.unwrapLayer(c.exits, label, outer.Content); inner != nil {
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
	classifiers, pendingFrames := map[*phonelink.Session]*probeClassifier{}, map[*phonelink.Session][][]byte{}
	forwardProbe := func(session *phonelink.Session) {
		var probe []byte
		n.Update(func() {
			if classifiers[session] == nil {
				classifiers[session] = &probeClassifier{n: n, middles: middles, exits: exits}
			}
			probe = classifiers[session].findProbe(pendingFrames[session])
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

// This reproduces an open defect, which docs/protocol/phone-link.md states under "Probes". A fix makes isCensored false
// in every case. See journal/censoring-entry.md.
func TestKnownLimitEntryWithMixKeysCensorsItsPhone(t *testing.T) {
	const slotCount = maxSlotsPerFaultyEntry * 3 / 2
	middles, exits := []chain.ValidatorID{4, 5}, []chain.ValidatorID{10, 11}
	for name, testCase := range map[string]struct {
		middles, exits []chain.ValidatorID
		isCensored     bool
	}{
		"control":           {},
		"middles":           {middles, nil, true},
		"middles and exits": {middles, exits, true},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.RunLayers(t, [...]int{4, 6, 6}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
				n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.Scheme)}
				n.forwardOnlyProbes(testCase.middles, testCase.exits)
				phone := n.startSeededPhone(lossless, 0)
				phone.sendRequest()
				for slot := 0; slot < slotCount && !phone.isAnswered(); slot++ {
					time.Sleep(slotLength)
				}
				if isCensored := !phone.isAnswered(); isCensored != testCase.isCensored {
					t.Fatalf("isCensored is %t after %d slots, expected %t", isCensored, slotCount, testCase.isCensored)
				}
				// The same account is served with a device key whose home entry is honest.
				n.Require(phone.Close())
				restored := n.newPhoneOfEntry(phone.account, lossless, 1).start()
				restored.sendRequest()
				restored.waitForAnswer(4 * slotLength)
			})
		})
	}
}
