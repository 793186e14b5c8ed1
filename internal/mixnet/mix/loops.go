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
	// through a suspect or a reported link, so it shows losses that nothing explains.
	FailureRatio float64 `json:"failure_ratio"`
}

// outcomeCounts counts the loops and probes that ended in slot.
type outcomeCounts struct {
	slot                    uint64
	totalCount, failedCount int
}

// recordOutcome counts a loop or probe without a suspect or a reported link on its path.
func (l *loopMonitor) recordOutcome(isAnswered bool) {
	counts := &l.outcomes[l.currentSlot%lossWindowSlots]
	if counts.slot != l.currentSlot {
		*counts = outcomeCounts{slot: l.currentSlot}
	}
	counts.totalCount++
	if !isAnswered {
		counts.failedCount++
	}
	l.updateFailureRatio()
}

func (l *loopMonitor) updateFailureRatio() {
	var totalCount, failedCount int
	for _, counts := range l.outcomes {
		if counts.slot+lossWindowSlots > l.currentSlot {
			totalCount += counts.totalCount
			failedCount += counts.failedCount
		}
	}
	l.statistics.Loops.FailureRatio = float64(failedCount) / float64(max(totalCount, minLossSamples))
}

type pendingLoop struct {
	path      [2]chain.ValidatorID // middle, far end
	replyKeys onion.ReplyKeys
	lateAfter time.Time
	// hadSuspect means that its path held a suspect when it was sent.
	hadSuspect bool
}

// loopMonitor sends this validator's loops, and counts the failures of its loops and probes.
type loopMonitor struct {
	*core
	pending  map[*pendingLoop]struct{}
	outcomes [lossWindowSlots]outcomeCounts
	nextLoop time.Time
}

// advanceLoops sends the loop that is due, expires lost ones and returns the next deadline.
func (l *loopMonitor) advanceLoops(now time.Time) time.Time {
	parameters := l.getParameters()
	if now.Before(l.nextLoop) {
		return l.nextLoop
	}
	l.nextLoop = now.Add(l.random.DrawExponential(parameters.NodeLoopInterval))
	l.updateFailureRatio()
	for loop := range l.pending {
		if now.Sub(loop.lateAfter) > parameters.BlockInterval {
			l.finishLoop(now, loop, nil)
		}
	}
	if len(l.state.Keys) == 0 || l.currentSlot <= l.getNewestSlot(l.startedAt) {
		return l.nextLoop
	}
	l.sendLoop(now)
	return l.nextLoop
}

// drawLoopPath returns the way to the far layer. A middle is its own first hop, and alternates at random
// between the two other layers.
func (l *loopMonitor) drawLoopPath(view *chain.View) [2]chain.ValidatorID {
	random, layer := l.random.Rand, l.getLayer(l.state.Self)
	if layer == chain.LayerMiddle {
		farLayer := [...]int{chain.LayerEntry, chain.LayerExit}[random.IntN(2)]
		return [2]chain.ValidatorID{l.state.Self, view.DrawMix(farLayer, random)}
	}
	farLayer := chain.LayerEntry + chain.LayerExit - layer
	return [2]chain.ValidatorID{view.DrawMix(chain.LayerMiddle, random), view.DrawMix(farLayer, random)}
}

// sendLoop injects a loop as if it had arrived from a phone at start.
func (l *loopMonitor) sendLoop(start time.Time) {
	label := onion.Label{Slot: uint32(l.currentSlot)}
	parameters, view := l.getParameters(), l.state.Directory.GetView()
	path := l.drawLoopPath(&view)
	drawn := l.random.DrawDelays(&view, label, path[0], path[1])
	envelope, err := onion.NewEnvelope(drawn, l.random)
	if err != nil { // A member published an unusable key.
		l.countDrop(dropRoute)
		return
	}
	duration := drawn.SumDelays() + loopReplyHops*parameters.MeanHopDelay
	loop := &pendingLoop{path, envelope.GetReplyKeys(), start.Add(duration + loopTransitAllowance),
		slices.ContainsFunc(path[:], l.suspects.Has)}
	packet := envelope.Seal(message.EncodeBody(message.BodyLoop, nil))
	reason := l.forward(start.Add(drawn.EntryDelay), path[0], &circuit{label: label, loop: loop}, packet)
	l.countDrop(reason)
	if reason == "" {
		l.pending[loop] = struct{}{}
		l.statistics.Loops.Sent++
	}
}

// finishLoop ends a pending loop, whose reply may be nil.
func (l *loopMonitor) finishLoop(at time.Time, loop *pendingLoop, reply []byte) {
	if _, isPending := l.pending[loop]; !isPending {
		return
	}
	delete(l.pending, loop)
	statistics := &l.statistics.Loops
	_, isAuthentic := loop.replyKeys.Open(reply)
	isLate := at.After(loop.lateAfter)
	if !isAuthentic {
		statistics.Lost++
	} else if isLate {
		statistics.Late++
	}
	if !loop.hadSuspect && !slices.ContainsFunc(loop.path[:], l.suspects.Has) && !l.hasReportedLink(probePath{l.state.Self, loop.path[0], loop.path[1]}) {
		l.recordOutcome(isAuthentic && !isLate)
	}
}
