package mix

import (
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// A query names its account, so only the account's guard may read it. Its packet takes a fresh exit like any other, and
// that exit relays it, as it does every phone's cover, without knowing which it is (journal/query-routes.md):
//
//	exit ── relay.go: the layers for each guard, padded ──> guard.go: opens them, and answers from the committed state
//	exit <── a few masked answers, dealt among the layers ──
//
// This ends before the block is executed, in the egress class of replies, so no payment waits for it.

const (
	// relayLeadPercent of the hand-off offset before its hand-off, an exit relays a slot's last layers. They need not wait
	// for the exit's delay, so about 0.1% arrive later.
	relayLeadPercent = 26
	// Until maxRelayPercent of the hand-off offset later, an exit with an executed block waits for missing guards. The votes
	// on a block that is executed so early take longer than its replies. Once it is committed, minRelayPercent applies.
	minRelayPercent, maxRelayPercent = 55, 72
	// An exit also relays whenever relayPacketCount packets have arrived, so that little is left for the end.
	relayPacketCount = 1500
)

// relayedLayer is a guard layer at the exit of its packet.
type relayedLayer struct {
	item message.GuardItem
	// answer is nil until the layer has left, and then message.SilentGuardAnswer or the guard's.
	answer []byte
}

// relayState holds the layers of the packets that an exit answers in one slot.
type relayState struct {
	// packetCount counts the payload packets since pending was sent, with or without a layer.
	packetCount int
	pending     map[chain.ValidatorID][]*relayedLayer
	awaited     map[circuitKey]*relayedLayer
	// unanswered holds the guards that have answered fewer items than they were sent, and unansweredCounts the difference.
	unanswered       chain.Bitmap
	unansweredCounts chain.ValidatorTable[int]
	// closedAt is when the last layers were sent, or zero.
	closedAt time.Time
}

// computePaddedCount returns a count that a Poisson variable with mean reaches with a probability of at most 0.1%.
func computePaddedCount(mean float64) int { return int(math.Ceil(mean + 3.5*math.Sqrt(mean) + 1.5)) }

// relayPacket counts a payload packet, and returns its guard layer if it has one that will be relayed.
func (x *exit) relayPacket(item *delivery, kind message.BodyKind, request []byte) (relayed *relayedLayer) {
	slot := x.getSlotState(item.answerSlot)
	state := &slot.relay
	if !state.closedAt.IsZero() {
		return nil
	}
	if kind == message.BodyGuard {
		guard, layer := message.DecodeGuardBody(request)
		if x.getLayer(guard) == chain.LayerExit && x.takeGuardShare(slot, item.upstream.previous, guard) {
			age := uint8(item.answerSlot - uint64(item.upstream.label.Slot))
			relayed = &relayedLayer{item: message.GuardItem{Age: age, Layer: [message.GuardLayerSize]byte(layer)}}
			state.pending[guard] = append(state.pending[guard], relayed)
		}
	}
	if state.packetCount++; state.packetCount == relayPacketCount {
		x.sendLayers(item.answerSlot)
	}
	return relayed
}

// takeGuardShare counts a layer from middle for guard, and reports whether it is within their quota. Without one, faulty
// middles could turn their quotas at all exits against one guard.
func (x *exit) takeGuardShare(slot *slotState, middle, guard chain.ValidatorID) bool {
	key := [2]chain.ValidatorID{middle, guard}
	pair, isDrawn := slot.pairs[key]
	if !isDrawn {
		equalShare := float64(x.limits.byPeer[middle]) / middleQuotaFactor / float64(max(x.limits.liveCounts[chain.LayerExit], 1))
		pair.quota = randomizeQuota(x.random.Rand, float64(computePaddedCount(equalShare)))
	}
	pair.packetCount++
	if slot.pairs[key] = pair; pair.packetCount > pair.quota {
		x.countDrop(dropPairQuota)
	}
	return pair.packetCount <= pair.quota
}

// closeRelay sends the current slot's last layers once that is due, and until then returns that time.
func (x *exit) closeRelay(now time.Time) time.Time {
	state, offset := &x.getSlotState(x.currentSlot).relay, x.getParameters().HandoffOffset
	if !state.closedAt.IsZero() || x.layer != chain.LayerExit {
		return time.Time{}
	}
	closeAt := x.getSlotStart(x.currentSlot).Add(max(offset, time.Duration(x.drainTime.Load())) - offset*relayLeadPercent/100)
	if now.Before(closeAt) {
		return closeAt
	}
	state.closedAt = now
	x.sendLayers(x.currentSlot)
	return time.Time{}
}

// sendLayers sends every exit in use the same number of items, which follows from the number of packets alone. So the
// links show neither a packet's guard nor that a payment has none.
func (x *exit) sendLayers(slot uint64) {
	state, guards := &x.getSlotState(slot).relay, x.selectRouted(chain.LayerExit, x.listMixes())
	paddedCount := min(computePaddedCount(float64(state.packetCount)/float64(guards.Count())), state.packetCount)
	for guard := range guards.All() {
		layers := state.pending[guard]
		// The order of arrival would show a colluding middle which layer was in which packet.
		x.random.Shuffle(len(layers), func(a, b int) { layers[a], layers[b] = layers[b], layers[a] })
		items := make([]message.GuardItem, max(len(layers), paddedCount))
		for index, layer := range layers {
			items[index], layer.answer = layer.item, message.SilentGuardAnswer
			state.awaited[circuitKey{guard, onion.GetCircuitID(layer.item.Layer[:])}] = layer
		}
		*state.unansweredCounts.Get(guard) += len(items)
		for chunk := range slices.Chunk(items, message.MaxGuardItems) {
			state.unanswered.Set(guard)
			x.sendToExit(x.state.Self, guard, message.GuardRequests{Slot: uint32(slot), Items: chunk})
		}
	}
	state.packetCount = 0
	clear(state.pending)
}

// getRelayDeadline returns the time until which the current slot waits for guards, or zero.
func (x *exit) getRelayDeadline() time.Time {
	state := &x.getSlotState(x.currentSlot).relay
	if state.closedAt.IsZero() || state.unanswered.Subtract(x.suspects) == (chain.Bitmap{}) {
		return time.Time{}
	}
	percent := time.Duration(maxRelayPercent)
	if x.state.Proof.Header.Slot == x.currentSlot {
		percent = minRelayPercent
	}
	return state.closedAt.Add(x.getParameters().HandoffOffset * percent / 100)
}

// sendToExit is safe for concurrent use.
func (c *core) sendToExit(self, to chain.ValidatorID, content interface{ Encode() []byte }) {
	if to == self {
		c.enqueue(arrival{at: time.Now(), from: to, content: content})
	} else {
		_, isLastHop := content.(message.GuardAnswers) // A retransmitted request is in time for a later round.
		c.config.SendBundle(to, isLastHop, content.Encode())
	}
}

func (x *exit) handleGuardAnswers(from chain.ValidatorID, answers message.GuardAnswers) {
	state := x.slots[uint64(answers.Slot)]
	if state == nil || uint64(answers.Slot) <= x.settledSlot {
		x.countDrop(dropLateGuardAnswers)
		return
	}
	count := state.relay.unansweredCounts.Get(from)
	if *count -= len(answers.Assignments); *count <= 0 {
		state.relay.unanswered.Clear(from)
	}
	for _, assignment := range answers.Assignments {
		if layer := state.relay.awaited[circuitKey{from, assignment.CircuitID}]; layer != nil {
			layer.answer = answers.Answers[assignment.AnswerIndex]
		}
	}
}
