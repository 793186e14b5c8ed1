package connection

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

var (
	designName        = flag.String("design", "", "current, path, middle, bare or independent; empty skips TestMeasureProbeDesign")
	designFault       = flag.String("design-fault", "censor", "censor, drop, drop-all or target")
	designLayerSize   = flag.Int("design-layer", 12, "number of middles, and of exits")
	designLink        = flag.String("design-link", lossless, "link profile")
	designMiddleCount = flag.Int("design-middles", 0, "faulty middles")
	designExitCount   = flag.Int("design-exits", 0, "faulty exits")
)

const designEntryCount, designPhoneCount, designSlotCount = 2, 12, 360

// dropPackets makes id drop the share dropRatio of its packets, and all that it gets as an alternative.
func (n *testNetwork) dropPackets(id chain.ValidatorID, dropRatio float64) {
	random := rand.New(rand.NewPCG(1, uint64(id)))
	n.Validators[id].AcceptMessage = func(_ chain.ValidatorID, data []byte) bool {
		decoded, _ := message.DecodePeerMessage(data)
		packet, isPacket := decoded.(message.Packet)
		return !isPacket || packet.Wrap == onion.Wrap{} && random.Float64() >= dropRatio
	}
}

// dropPairs makes the middle id drop the packets that share their slot, entry and exit with another.
func (n *testNetwork) dropPairs(id chain.ValidatorID) {
	counts := map[[3]int]int{}
	n.Validators[id].AcceptMessage = func(from chain.ValidatorID, data []byte) bool {
		decoded, _ := message.DecodePeerMessage(data)
		packet, isPacket := decoded.(message.Packet)
		if !isPacket || !packet.Label.IsBatched {
			return true
		}
		parcel := slices.Concat(packet.Data, make([]byte, onion.WrapsSize))
		if layer := n.unwrapLayer([]chain.ValidatorID{id}, packet.Label, parcel); layer != nil {
			key := [3]int{int(packet.Label.Slot), int(from), int(layer.Instruction.Next)}
			counts[key]++
			time.AfterFunc(150*time.Millisecond, func() {
				var isSingle bool
				n.Update(func() { isSingle = counts[key] == 1 })
				if isSingle {
					n.Validators[id].Mixer.HandleMessage(from, data)
				}
			})
		}
		return false
	}
}

// dropBesideRequests makes the middle id drop an entry's packets of a slot if exits can read a request among them.
func (n *testNetwork) dropBesideRequests(id chain.ValidatorID, exits []chain.ValidatorID) {
	hasRequest := map[[2]int]bool{}
	n.Validators[id].AcceptMessage = func(from chain.ValidatorID, data []byte) bool {
		decoded, _ := message.DecodePeerMessage(data)
		packet, isPacket := decoded.(message.Packet)
		if !isPacket || !packet.Label.IsBatched {
			return true
		}
		key, parcel := [2]int{int(packet.Label.Slot), int(from)}, slices.Concat(packet.Data, make([]byte, onion.WrapsSize))
		if outer := n.unwrapLayer([]chain.ValidatorID{id}, packet.Label, parcel); outer != nil {
			inner := n.unwrapLayer(exits, packet.Label, outer.Content)
			hasRequest[key] = hasRequest[key] || inner != nil && message.BodyKind(inner.Content[0]) == message.BodyRequest
		}
		time.AfterFunc(150*time.Millisecond, func() {
			var isDropped bool
			n.Update(func() { isDropped = hasRequest[key] })
			if !isDropped {
				n.Validators[id].Mixer.HandleMessage(from, data)
			}
		})
		return false
	}
}

func (n *testNetwork) startDroppers(middles, exits []chain.ValidatorID) {
	if *designFault == "target" {
		for _, id := range middles {
			n.dropBesideRequests(id, exits)
		}
		return
	}
	const partialDropRatio = 0.55
	for _, id := range middles {
		switch {
		case activeDesign.omitsMiddleAlternatives || *designFault == "drop-all":
			n.dropPackets(id, 1)
		case activeDesign.sharesExit:
			n.dropPairs(id)
		default:
			n.dropPackets(id, partialDropRatio)
		}
	}
	for _, id := range exits {
		if activeDesign.omitsExitAlternatives || *designFault == "drop-all" {
			n.dropPackets(id, 1)
		} else {
			n.dropPackets(id, partialDropRatio)
		}
	}
}

func TestMeasureProbeDesign(t *testing.T) {
	if *designName == "" {
		t.Skip("-design is not set")
	}
	activeDesign = map[string]probeDesign{
		"path":        {true, true, false, false, 1, 1, 19},
		"middle":      {true, false, true, false, 3, 4, 59},
		"independent": {omitsMiddleAlternatives: true},
		"bare":        {true, true, true, true, 1, 3, 29},
	}[*designName]
	isCensoring := *designFault == "censor"
	phonenet.SendsProbes = !isCensoring
	sizes := [...]int{designEntryCount, *designLayerSize, *designLayerSize}
	phonenet.RunLayers(t, sizes, useShortDelays, func(t *testing.T, network *phonenet.Network) {
		n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.Scheme)}
		roster := network.Chain.Directory.Roster
		middles, exits := roster.Layer(chain.LayerMiddle)[:*designMiddleCount], roster.Layer(chain.LayerExit)[:*designExitCount]
		if isCensoring {
			n.forwardOnlyProbes(middles, exits)
		} else {
			n.Update(func() { n.startDroppers(middles, exits) })
		}
		if *designLink != lossless {
			n.Update(func() { n.LossBurst = 150 * time.Millisecond })
		}
		var phones []*testPhone
		for seed := range byte(designPhoneCount) {
			phones = append(phones, n.startSeededPhone(*designLink, seed))
			if isCensoring {
				phones[seed].sendRequest()
			}
		}
		var eventSlots []int // of each phone's answer if isCensoring, and otherwise of its first avoidance
		pending := slices.Clone(phones)
		for slot := 1; slot <= designSlotCount && len(pending) > 0; slot++ {
			time.Sleep(slotLength)
			if *designFault == "target" {
				phones[0].sendRequest()
			}
			pending = slices.DeleteFunc(pending, func(phone *testPhone) bool {
				phone.mutex.Lock()
				hasEvent := phone.replies.avoidanceCount > 0
				phone.mutex.Unlock()
				if isCensoring {
					hasEvent = phone.isAnswered()
				}
				if hasEvent {
					eventSlots = append(eventSlots, slot)
				}
				return hasEvent
			})
		}
		var probeCount, answeredCount int
		for index, phone := range phones {
			phone.mutex.Lock()
			if *designFault == "target" && index == 0 {
				fmt.Printf("RESULT paying phone: %d of %d probes answered; idle phones: ", phone.replies.answeredProbeCount, phone.replies.probeCount)
				phone.mutex.Unlock()
				continue
			}
			probeCount, answeredCount = probeCount+phone.replies.probeCount, answeredCount+phone.replies.answeredProbeCount
			phone.mutex.Unlock()
		}
		fmt.Printf("RESULT %s %s %s %d+%d: %d phones at %v; %d probes, %.2f answered\n", *designFault, *designName, *designLink,
			len(middles), len(exits), len(eventSlots), eventSlots, probeCount, float64(answeredCount)/float64(probeCount))
	})
}
