package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

const (
	// loopMailbox addresses the node itself. No phone session has it.
	loopMailbox = 0
	// loopTransitAllowance covers four links and their retransmissions, beyond a loop's own delays.
	loopTransitAllowance = 1500 * time.Millisecond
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
	path      route.Path
	replyKeys sphinx.ReplyKeys
	lateAfter time.Time
}

type loopMonitor struct {
	pending     map[uint32]pendingLoop
	lastTag     uint32
	nextLoop    time.Time
	payloadSlot uint64 // of the last loop that was sent as a payload packet
	failures    [chain.MaxValidators]float32
}

// advanceLoops sends the loop that is due, expires lost ones and returns the next deadline.
func (m *Mixer) advanceLoops(now time.Time) time.Time {
	loops, genesis, clock := &m.loops, m.config.Genesis, m.config.Clock
	if now.Before(loops.nextLoop) {
		return loops.nextLoop
	}
	loops.nextLoop = now.Add(m.random.DrawExponential(genesis.Parameters.NodeLoopInterval))
	for tag, loop := range loops.pending {
		if now.Sub(loop.lateAfter) > genesis.Parameters.BlockInterval {
			m.statistics.Loops.Lost++
			m.recordLoop(tag, true)
		}
	}
	if len(m.state.PrivateKeys) == 0 || m.currentSlot <= m.replay.getNewestSlot(clock.ToNetwork(m.startedAt)) {
		return loops.nextLoop
	}
	m.sendLoop(now, m.currentSlot, message.BodyLoop)
	// Slotted payload packets travel in bursts, in which a mix could drop selectively. So an entry also
	// sends one loop per slot that is a payload packet in every respect.
	if HoldsReplies(genesis) && m.getLayer() == chain.LayerEntry && loops.payloadSlot != m.currentSlot+1 {
		if slot := m.currentSlot + 1; slot <= m.replay.getNewestSlot(clock.ToNetwork(now)) {
			loops.payloadSlot = slot
			m.sendLoop(clock.ToLocal(genesis.GetSlotStart(slot)), slot, message.BodyCover)
		}
	}
	return loops.nextLoop
}

func (m *Mixer) getLayer() uint8 { return m.state.Directory.Roster.Members[m.state.Self].Layer }

// drawLoopPath returns a round trip to the far layer. A middle is its own first hops, and alternates at random
// between the two other layers.
func (m *Mixer) drawLoopPath(view *chain.View) route.Path {
	self, random := m.state.Self, m.random.Rand
	path := route.Path{Origin: self, Outbound: self, Inbound: self}
	farLayer := [...]int{chain.LayerEntry, chain.LayerExit}[random.IntN(2)]
	if layer := int(m.getLayer()); layer != chain.LayerMiddle {
		farLayer = chain.LayerEntry + chain.LayerExit - layer
		path.Outbound, path.Inbound = view.DrawMix(chain.LayerMiddle, random), view.DrawMix(chain.LayerMiddle, random)
	}
	path.Destination = view.DrawMix(farLayer, random)
	return path
}

// sendLoop injects a loop as if it had arrived at start.
func (m *Mixer) sendLoop(start time.Time, slot uint64, kind message.BodyKind) {
	loops, parameters, view := &m.loops, &m.config.Genesis.Parameters, m.state.Directory.GetView()
	loops.lastTag++
	path := m.drawLoopPath(&view)
	drawn := m.random.DrawDelays(&view, parameters.MeanHopDelay, path, slot, sphinx.ReplyAddress{Mailbox: loopMailbox, Tag: loops.lastTag})
	envelope, err := sphinx.NewEnvelope(&drawn, m.random)
	if err != nil { // A member published an unusable key.
		m.countDrop(dropRoute)
		return
	}
	duration := loopTransitAllowance + drawn.ExitReplyDelay + drawn.Reply[0].Delay
	for _, hop := range drawn.Forward {
		duration += hop.Delay
	}
	if kind != message.BodyLoop {
		duration += parameters.AnswerDeadline
	}
	loops.pending[loops.lastTag] = pendingLoop{path, envelope.ReplyKeys(), start.Add(duration)}
	m.statistics.Loops.Sent++
	m.enqueue(arrival{at: start, packet: envelope.Seal(message.EncodeBody(kind, nil))})
}

func (m *Mixer) finishLoop(item arrival, tag uint32) dropReason {
	loop, found := m.loops.pending[tag]
	if !found {
		return dropUnknownMailbox
	}
	if _, authentic := loop.replyKeys.Open(item.packet.Payload()); !authentic {
		return dropUnwrap
	}
	late := item.at.After(loop.lateAfter)
	if late {
		m.statistics.Loops.Late++
	}
	m.recordLoop(tag, late)
	return ""
}

// recordLoop ends a pending loop and charges its outcome to every other mix on its path.
func (m *Mixer) recordLoop(tag uint32, failed bool) {
	path, statistics := m.loops.pending[tag].path, &m.statistics.Loops
	delete(m.loops.pending, tag)
	var outcome float32
	if failed {
		outcome = 1
	}
	statistics.FailureRatio += (float64(outcome) - statistics.FailureRatio) * lossWeight / 10
	for _, id := range []chain.ValidatorID{path.Outbound, path.Destination, path.Inbound} {
		if id != m.state.Self {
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
