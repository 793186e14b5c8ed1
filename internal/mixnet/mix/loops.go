package mix

import (
	"slices"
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
	// The failure ratio covers lossWindowSlots, and counts fewer packets as minLossSamples.
	lossWindowSlots, minLossSamples = 6, 20
)

// LoopStatistics describes the node's own loop packets. A mix that drops or delays packets, as an n-1
// attack requires, cannot tell them from other traffic.
type LoopStatistics struct {
	Sent uint64 `json:"sent"`
	Late uint64 `json:"late"`
	Lost uint64 `json:"lost"`
	// FailureRatio is the late and lost share of the loops and probes of the last six slots. It leaves out those
	// through a suspect, so it shows losses that nothing explains.
	FailureRatio float64 `json:"failure_ratio"`
}

// outcomeCounts counts the loops and probes that ended in slot.
type outcomeCounts struct {
	slot                    uint64
	totalCount, failedCount int
}

// recordOutcome counts a loop or probe without a suspect on its path.
func (m *Mixer) recordOutcome(isAnswered bool) {
	counts := &m.loops.outcomes[m.currentSlot%lossWindowSlots]
	if counts.slot != m.currentSlot {
		*counts = outcomeCounts{slot: m.currentSlot}
	}
	counts.totalCount++
	if !isAnswered {
		counts.failedCount++
	}
	m.updateFailureRatio()
}

func (m *Mixer) updateFailureRatio() {
	var totalCount, failedCount int
	for _, counts := range m.loops.outcomes {
		if counts.slot+lossWindowSlots > m.currentSlot {
			totalCount += counts.totalCount
			failedCount += counts.failedCount
		}
	}
	m.statistics.Loops.FailureRatio = float64(failedCount) / float64(max(totalCount, minLossSamples))
}

type pendingLoop struct {
	path      [2]chain.ValidatorID // middle, far end
	replyKeys onion.ReplyKeys
	lateAfter time.Time
	// hadSuspect means that its path held a suspect when it was sent.
	hadSuspect bool
}

type loopMonitor struct {
	pending  map[*pendingLoop]struct{}
	outcomes [lossWindowSlots]outcomeCounts
	nextLoop time.Time
}

// advanceLoops sends the loop that is due, expires lost ones and returns the next deadline.
func (m *Mixer) advanceLoops(now time.Time) time.Time {
	loops, parameters := &m.loops, m.getParameters()
	if now.Before(loops.nextLoop) {
		return loops.nextLoop
	}
	loops.nextLoop = now.Add(m.random.DrawExponential(parameters.NodeLoopInterval))
	m.updateFailureRatio()
	for loop := range loops.pending {
		if now.Sub(loop.lateAfter) > parameters.BlockInterval {
			m.finishLoop(now, loop, nil)
		}
	}
	if len(m.state.Keys) == 0 || m.currentSlot <= m.getNewestSlot(m.startedAt) {
		return loops.nextLoop
	}
	m.sendLoop(now)
	return loops.nextLoop
}

// drawLoopPath returns the way to the far layer. A middle is its own first hop, and alternates at random
// between the two other layers.
func (m *Mixer) drawLoopPath(view *chain.View) [2]chain.ValidatorID {
	random, layer := m.random.Rand, m.getLayer(m.state.Self)
	if layer == chain.LayerMiddle {
		farLayer := [...]int{chain.LayerEntry, chain.LayerExit}[random.IntN(2)]
		return [2]chain.ValidatorID{m.state.Self, view.DrawMix(farLayer, random)}
	}
	farLayer := chain.LayerEntry + chain.LayerExit - layer
	return [2]chain.ValidatorID{view.DrawMix(chain.LayerMiddle, random), view.DrawMix(farLayer, random)}
}

// sendLoop injects a loop as if it had arrived from a phone at start.
func (m *Mixer) sendLoop(start time.Time) {
	label := onion.Label{Slot: uint32(m.currentSlot)}
	parameters, view := m.getParameters(), m.state.Directory.GetView()
	path := m.drawLoopPath(&view)
	drawn := m.random.DrawDelays(&view, label, path[0], path[1])
	envelope, err := onion.NewEnvelope(drawn, m.random)
	if err != nil { // A member published an unusable key.
		m.countDrop(dropRoute)
		return
	}
	duration := drawn.EntryDelay + drawn.Middle.Delay + drawn.Exit.Delay + loopReplyHops*parameters.MeanHopDelay
	loop := &pendingLoop{path, envelope.GetReplyKeys(), start.Add(duration + loopTransitAllowance),
		slices.ContainsFunc(path[:], m.suspects.Has)}
	packet := envelope.Seal(message.EncodeBody(message.BodyLoop, nil))
	reason := m.forward(start.Add(drawn.EntryDelay), path[0], &circuit{label: label, loop: loop}, packet)
	m.countDrop(reason)
	if reason == "" {
		m.loops.pending[loop] = struct{}{}
		m.statistics.Loops.Sent++
	}
}

// finishLoop ends a pending loop, whose reply may be nil.
func (m *Mixer) finishLoop(at time.Time, loop *pendingLoop, reply []byte) {
	if _, isPending := m.loops.pending[loop]; !isPending {
		return
	}
	delete(m.loops.pending, loop)
	statistics := &m.statistics.Loops
	_, isAuthentic := loop.replyKeys.Open(reply)
	isLate := at.After(loop.lateAfter)
	if !isAuthentic {
		statistics.Lost++
	} else if isLate {
		statistics.Late++
	}
	if !loop.hadSuspect && !slices.ContainsFunc(loop.path[:], m.suspects.Has) {
		m.recordOutcome(isAuthentic && !isLate)
	}
}
