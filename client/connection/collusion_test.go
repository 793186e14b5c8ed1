package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// unwrapLayer returns nil unless the hop is among colluders. The caller holds the network's mutex.
func (n *testNetwork) unwrapLayer(colluders []chain.ValidatorID, label onion.Label, packet []byte) *onion.Layer {
	blocksIntoEpoch := n.Chain.Proof.Header.Height % n.Chain.Genesis.Parameters.MixKeyEpochBlocks
	for _, id := range colluders {
		keys, err := n.Validators[id].Ring.Update(n.Chain.Directory, id, blocksIntoEpoch)
		if err != nil {
			n.t.Error(err)
			return nil
		}
		layer := new(message.Packet{Label: label, Data: packet}.GetLayer())
		if onion.UnwrapBatch(&keys[0], []*onion.Layer{layer}); layer.IsAuthentic {
			return layer
		}
	}
	return nil
}

// answerOnlyCover makes entry 0 drop every onion and claim to have forwarded it. If colluders can open a cover packet
// and shouldAnswer returns true, the entry returns their reply. shouldAnswer runs with the network's mutex held.
func (n *testNetwork) answerOnlyCover(colluders []chain.ValidatorID, shouldAnswer func() bool) {
	acceptFrame := func(session *phonelink.Session, frame []byte) bool {
		uplink, err := n.decodeUplink(frame)
		if err != nil || uplink.Kind != message.UplinkPayload || !shouldAnswer() {
			return uplink.Kind == message.UplinkDirectory
		}
		label := onion.Label{Slot: uplink.Slot, IsBatched: true}
		middle := n.unwrapLayer(colluders, label, uplink.Packet)
		if middle == nil {
			return false
		}
		exit := n.unwrapLayer(colluders, label, middle.Content)
		if exit != nil && message.BodyKind(exit.Content[0]) != message.BodyRequest {
			reply := message.SealAnswer(&exit.ReplyKey, nil)
			middle.ReplyKey.Mask(reply)
			go func() { _ = session.Send(message.Downlink{Tag: uplink.Tag, Reply: reply}.Encode(), slotLength) }()
		}
		return false
	}
	n.Update(func() {
		n.Validators[0].AcceptFrame = acceptFrame
		n.Validators[0].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) { downlink.Tag = 1 })
	})
}

// The entry's clock selects a probe's slot. One middle and one exit answer a single probe whose slot is a year ahead,
// so that its headers do not arrive. The entry sends every header on time, and forwards nothing.
func TestProbeOfAFutureSlotDoesNotPauseLaterProbes(t *testing.T) {
	for name, skew := range map[string]time.Duration{"control": 0, "future slot": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			phonenet.RunLayers(t, [...]int{2, 4, 4}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
				n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
				answersCover := true
				n.answerOnlyCover([]chain.ValidatorID{2, 6}, func() bool { return answersCover })
				n.Update(func() { n.Validators[0].PhoneClockSkew = skew })
				phone := n.startSeededPhone(lossless, 0)
				n.WaitUntil("a probe is answered", maxSlotsPerFaultyEntry*slotLength, func() bool {
					phone.mutex.Lock()
					defer phone.mutex.Unlock()
					return len(phone.replies.answeredProbes) > 0
				})
				n.Update(func() { answersCover, n.Validators[0].PhoneClockSkew = false, 0 })
				phone.sendRequest()
				phone.waitForAnswer(maxSlotsPerFaultyEntry * slotLength)
			})
		})
	}
}
