package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

const (
	// loopTransitAllowance covers four links and their retransmissions, beyond a loop's own delays.
	loopTransitAllowance = 1500 * time.Millisecond
	// loopReplyHops mean delays cover the two delays that the mixes draw for a reply, but for 1 in 10,000.
	loopReplyHops = 12
	// lossWeight is the weight of one loop in the moving averages of failures.
	lossWeight = 0.1
	// suspectLoss is the moving average from which a mix is listed. Eight failures in a row reach it.
	suspectLoss = 0.55
)

// LoopStatistics describes the node's own loop packets. A mix that drops or delays packets, as an n-1
// attack requires, cannot tell them from other traffic.
type LoopStatistics struct {
	Sent uint64 `json:"sent"`
	Late uint64 `json:"late"`
	Lost uint64 `json:"lost"`
	// FailureRatio is a moving average of the late and lost share, over about a hundred loops.
	FailureRatio float64 `json:"failure_ratio"`
	// Suspects lists the mixes through which most recent loops failed.
	Suspects []chain.ValidatorID `json:"suspects"`
}

type pendingLoop struct {
	path      [2]chain.ValidatorID // middle, far end
	replyKeys onion.ReplyKeys
	lateAfter time.Time
}

type loopMonitor struct {
	pending     map[*pendingLoop]struct{}
	nextLoop    time.Time
	payloadSlot uint64 // of the last loop that was sent as a payload packet
	failures    [chain.MaxValidators]float32
}

// advanceLoops sends the loop that is due, expires lost ones and returns the next deadline.
func (m *Mixer) advanceLoops(now time.Time) time.Time {
	loops, parameters := &m.loops, m.getParameters()
	if now.Before(loops.nextLoop) {
		return loops.nextLoop
	}
	loops.nextLoop = now.Add(m.random.DrawExponential(parameters.NodeLoopInterval))
	for loop := range loops.pending {
		if now.Sub(loop.lateAfter) > parameters.BlockInterval {
			m.finishLoop(now, loop, nil)
		}
	}
	if len(m.state.Keys) == 0 || m.currentSlot <= m.getNewestSlot(m.startedAt) {
		return loops.nextLoop
	}
	m.sendLoop(now, onion.Label{Slot: uint32(m.currentSlot)}, message.BodyLoop)
	// Slotted payload packets travel in bursts, in which a mix could drop selectively. So an entry also
	// sends one loop per slot that is a payload packet in every respect.
	if slot := m.currentSlot + 1; HoldsReplies(m.config.Genesis) && m.getLayer(m.state.Self) == chain.LayerEntry && loops.payloadSlot != slot {
		loops.payloadSlot = slot
		m.sendLoop(m.getSlotStart(slot), onion.Label{Slot: uint32(slot), IsBatched: true}, message.BodyCover)
	}
	return loops.nextLoop
}

// drawLoopPath returns the way to the far layer. A middle is its own first hop, and alternates at random
// between the two other layers.
func (m *Mixer) drawLoopPath(view *chain.View) [2]chain.ValidatorID {
	random, layer := m.random.Rand, m.getLayer(m.state.Self)
	if layer == chain.LayerMiddle {
		return [2]chain.ValidatorID{m.state.Self, view.DrawMix([...]int{chain.LayerEntry, chain.LayerExit}[random.IntN(2)], random)}
	}
	return [2]chain.ValidatorID{view.DrawMix(chain.LayerMiddle, random), view.DrawMix(chain.LayerEntry+chain.LayerExit-layer, random)}
}

// sendLoop injects a loop as if it had arrived from a phone at start.
func (m *Mixer) sendLoop(start time.Time, label onion.Label, kind message.BodyKind) {
	parameters, view := m.getParameters(), m.state.Directory.GetView()
	path := m.drawLoopPath(&view)
	drawn := m.random.DrawDelays(&view, label, path[0], path[1])
	envelope, err := onion.NewEnvelope(drawn, m.random)
	if err != nil { // A member published an unusable key.
		m.countDrop(dropRoute)
		return
	}
	duration := drawn.EntryDelay + drawn.Middle.Delay + drawn.Exit.Delay + loopReplyHops*parameters.MeanHopDelay
	if label.IsBatched {
		duration = parameters.AnswerDeadline + 2*parameters.ReplyDrain
	}
	loop := &pendingLoop{path, envelope.GetReplyKeys(), start.Add(duration + loopTransitAllowance)}
	reason := m.forward(start.Add(drawn.EntryDelay), path[0], &circuit{label: label, loop: loop}, envelope.Seal(message.EncodeBody(kind, nil)))
	if m.countDrop(reason); reason == "" {
		m.loops.pending[loop] = struct{}{}
		m.statistics.Loops.Sent++
	}
}

// finishLoop ends a pending loop, whose reply may be nil, and charges its outcome to every other mix on its path.
func (m *Mixer) finishLoop(at time.Time, loop *pendingLoop, reply []byte) {
	if _, isPending := m.loops.pending[loop]; !isPending {
		return
	}
	delete(m.loops.pending, loop)
	statistics, outcome := &m.statistics.Loops, float32(1)
	switch _, isAuthentic := loop.replyKeys.Open(reply); {
	case !isAuthentic:
		statistics.Lost++
	case at.After(loop.lateAfter):
		statistics.Late++
	default:
		outcome = 0
	}
	statistics.FailureRatio += (float64(outcome) - statistics.FailureRatio) * lossWeight / 10
	// A member that is known to be down explains the failure, which then says nothing about the other one.
	isExplained := m.suspects.Has(loop.path[0]) || m.suspects.Has(loop.path[1])
	for _, id := range loop.path {
		if id != m.state.Self && !isExplained {
			m.loops.failures[id] += (outcome - m.loops.failures[id]) * lossWeight
		}
	}
	statistics.Suspects = nil
	for id := range m.state.Directory.Live.All() {
		if m.loops.failures[id] >= suspectLoss {
			statistics.Suspects = append(statistics.Suspects, id)
		}
	}
}
