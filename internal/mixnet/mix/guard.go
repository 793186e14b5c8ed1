package mix

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// guardRoundPercents of the hand-off offset separate each of a guard's rounds from the previous one, or from the close of its own
// relay. A round also waits for layers, so that a late exit finds one unused. The work of Config.Answer is bounded only per
// call, so no sender can add a round.
var guardRoundPercents = [...]time.Duration{10, 12, 12, 16, 30}

const (
	// A round gives Config.Prepare guardLoadPercent of the hand-off offset for its latest queries, and Config.Answer then
	// guardWorkPercent. Both pass whether or not it has a query, so the time of its answers does not show that.
	guardLoadPercent, guardWorkPercent = 1, 3
	// Late answers are all lost, and their phones repeat them. So a round with more queries than it has time for answers
	// random batches of queryBatchSize, which end by guardDeadlinePercent after the close of the guard's own relay. A late
	// round still gets minGuardTimePercent.
	queryBatchSize, guardDeadlinePercent, minGuardTimePercent = 512, 42, 10
	// queryShareWeight is the weight of one round in the moving average of the share of items that are queries.
	queryShareWeight = 1.0 / 16
	// guardQuotaFactor times its quota allows an exit at its capacity for padding, and for faulty middles' layers.
	guardQuotaFactor = 5
)

// guardItem is an item of a message.GuardRequests at its guard.
type guardItem struct {
	circuitID uint32
	// request is nil for padding, cover and a layer that was dropped.
	request []byte
	key     onion.ReplyKey
	// answer is set once the request is answered, and is masked.
	answer []byte
}

// guardState holds the items for one slot.
type guardState struct {
	pending map[chain.ValidatorID][]*guardItem
	// layerCounts counts the layers that each exit has sent.
	layerCounts chain.ValidatorTable[uint32]
	roundCount  int
	lastRoundAt time.Time
}

// guard answers the queries that other exits relay to this one.
type guard struct {
	*core
	// isAnswering is set while a goroutine runs answerRound. The fields below it belong to that goroutine.
	isAnswering atomic.Bool
	dealer      *route.Source
	queryShare  float64
}

func (g *guard) handleRequests(now time.Time, from chain.ValidatorID, requests message.GuardRequests) dropReason {
	if g.layer != chain.LayerExit || g.getLayer(from) != chain.LayerExit {
		return dropRoute
	}
	if slot := uint64(requests.Slot); slot != g.currentSlot && slot != g.currentSlot+1 {
		return dropSlotOutsideWindow
	}
	state := &g.getSlotState(uint64(requests.Slot)).guard
	count := state.layerCounts.Get(from)
	if *count += uint32(len(requests.Items)); *count > guardQuotaFactor*g.limits.byPeer[from] {
		return dropPeerQuota
	}
	var layers []*onion.Layer
	var items []*guardItem
	for index := range requests.Items {
		received := &requests.Items[index]
		item := &guardItem{circuitID: onion.GetCircuitID(received.Layer[:])}
		if state.pending[from] = append(state.pending[from], item); *received != (message.GuardItem{}) {
			layer := &onion.Layer{Label: message.GetGuardLabel(requests.Slot-uint32(received.Age), g.getParameters()), Packet: received.Layer[:]}
			layers, items = append(layers, layer), append(items, item)
		}
	}
	g.unwrapLayers(layers, func(index int, mixKey chain.Key) dropReason {
		layer, item := layers[index], items[index]
		if !slices.ContainsFunc(layer.Content, func(value byte) bool { return value != 0 }) {
			return ""
		}
		// A second answer under one key would show the exit that the layer is a query, and the difference of the two.
		if reason := g.admitOnce(now, mixKey, layer.Label, layer.GetReplayTag()); reason != "" {
			return reason
		}
		item.request, item.key = make([]byte, message.MaxRequestSize), layer.ReplyKey
		copy(item.request, layer.Content)
		g.prepareRequest(PendingRequest{Data: item.request, ReadyAt: now, IsRelayed: true})
		return ""
	})
	return ""
}

// advanceRounds starts a round if one is due, and returns the time of the next.
func (g *guard) advanceRounds(now time.Time) time.Time {
	slot, offset := g.getSlotState(g.currentSlot), g.getParameters().HandoffOffset
	state := &slot.guard
	if slot.relay.closedAt.IsZero() || state.roundCount == len(guardRoundPercents) || len(state.pending) == 0 {
		return time.Time{}
	}
	startAt := gridtimer.Latest(slot.relay.closedAt, state.lastRoundAt).Add(offset * guardRoundPercents[state.roundCount] / 100)
	if now.Before(startAt) {
		return startAt
	}
	departure := now.Add(offset * (guardLoadPercent + guardWorkPercent) / 100)
	if !g.isAnswering.CompareAndSwap(false, true) {
		return departure
	}
	// The last payments of the slot are still arriving, so the round has a goroutine of its own.
	self, slotNumber, pending := g.state.Self, uint32(g.currentSlot), state.pending
	deadline := gridtimer.Latest(slot.relay.closedAt.Add(offset*guardDeadlinePercent/100), now.Add(offset*minGuardTimePercent/100))
	time.AfterFunc(gridtimer.ClampDelay(offset*guardLoadPercent/100), func() { g.answerRound(self, slotNumber, pending, departure, deadline) })
	state.pending, state.roundCount, state.lastRoundAt = make(map[chain.ValidatorID][]*guardItem), state.roundCount+1, now
	return time.Time{}
}

func (g *guard) answerRound(self chain.ValidatorID, slot uint32, pending map[chain.ValidatorID][]*guardItem, departure, deadline time.Time) {
	defer g.isAnswering.Store(false)
	var queries []*guardItem
	itemCount := 0
	for _, items := range pending {
		itemCount += len(items)
		for _, item := range items {
			if item.request != nil {
				queries = append(queries, item)
			}
		}
	}
	g.answerQueries(queries, deadline)
	dealt := make(map[chain.ValidatorID][]message.GuardAnswers, len(pending))
	for to, items := range pending {
		for chunk := range slices.Chunk(items, message.MaxGuardItems) {
			dealt[to] = append(dealt[to], g.dealAnswers(slot, chunk))
		}
	}
	time.AfterFunc(gridtimer.ClampDelay(time.Until(departure)), func() {
		for to, messages := range dealt {
			for _, answers := range messages {
				g.sendToExit(self, to, answers)
			}
		}
	})
	g.queryShare += queryShareWeight * (float64(len(queries))/float64(itemCount) - g.queryShare)
}

// answerQueries sets the answer of each query. One for which there is no time before deadline gets an empty one.
func (g *guard) answerQueries(queries []*guardItem, deadline time.Time) {
	g.dealer.Shuffle(len(queries), func(a, b int) { queries[a], queries[b] = queries[b], queries[a] })
	hasTime := true
	for batch := range slices.Chunk(queries, queryBatchSize) {
		answers := make([][]byte, len(batch))
		if startedAt := time.Now(); hasTime {
			requests := make([][]byte, len(batch))
			for index, item := range batch {
				requests[index] = item.request
			}
			answers = g.config.Answer(requests)
			hasTime = time.Since(startedAt) <= time.Until(deadline)
		} else {
			for range batch {
				g.countDrop(dropGuardBusy)
			}
		}
		for index, item := range batch {
			item.answer = message.MaskGuardAnswer(&item.key, answers[index])
		}
	}
}

// dealAnswers gives each query among items its own answer, adds random ones up to a number that follows from earlier
// rounds, and deals the other items evenly among all. The exit thus learns only that no two queries share an answer.
func (g *guard) dealAnswers(slot uint32, items []*guardItem) message.GuardAnswers {
	var queries, others []int
	for _, index := range g.dealer.Perm(len(items)) {
		if items[index].answer != nil {
			queries = append(queries, index)
		} else if items[index].circuitID != 0 { // The exit knows its padding, which therefore hides nothing.
			others = append(others, index)
		}
	}
	answerCount := max(min(computePaddedCount(g.queryShare*float64(len(items))), len(items)), len(queries))
	dealt := message.GuardAnswers{Slot: slot, Assignments: make([]message.GuardAssignment, len(items)), Answers: make([][]byte, answerCount)}
	// Some answers have one item more than others, so a query takes a random position and not a random answer.
	for _, position := range g.dealer.Perm(len(queries) + len(others)) {
		var index int
		answerIndex := position % answerCount
		if len(queries) > 0 && dealt.Answers[answerIndex] == nil {
			index, queries = queries[0], queries[1:]
			dealt.Answers[answerIndex] = items[index].answer
		} else {
			index, others = others[0], others[1:]
		}
		dealt.Assignments[index] = message.GuardAssignment{CircuitID: items[index].circuitID, AnswerIndex: uint8(answerIndex)}
	}
	for index, answer := range dealt.Answers {
		if answer == nil {
			dealt.Answers[index] = make([]byte, message.AnswerSize)
			_, _ = g.dealer.Read(dealt.Answers[index]) // ChaCha8 never fails.
		}
	}
	return dealt
}
