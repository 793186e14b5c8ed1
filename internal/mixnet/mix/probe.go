package mix

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// A probe is a cover payload packet of a validator, which no later hop can tell from a phone's. Its sender is the hop
// of its own layer. Those of an entry or a middle test the next hop (droppers.go). An exit gives its probes to an
// entry, as a phone does, and they measure the transit time (drain.go).

const (
	// Probes leave a probeLeadDivisor-th of a slot before the first boundary. Each is in a random cohort.
	probeLeadDivisor = 10
	probeMarkerSize  = 16
	// An exit gives a probe to one in transitProbeSlots entries, and at least to minTransitProbeCount.
	transitProbeSlots, minTransitProbeCount = 5, 3
	// An entry that has lost all probes of a slot runs a self-test: one probe through each middle, each with another
	// exit. The paths are disjoint, so only as many faulty mixes as a layer has can fail it. After maxFailedSelfTests in
	// a row the entry tells its phones to leave.
	maxFailedSelfTests = 2
)

var (
	// refusedReply says that the entry did not forward the probe, and missingReply that it got no reply.
	refusedReply = make([]byte, message.ReplySize)
	missingReply = bytes.Repeat([]byte{1}, message.ReplySize)
)

type probeOutcome uint8

const (
	probePending probeOutcome = iota
	probeAnswered
	// The next hop's bundle held a reply that is not authentic, held none, or missed the batch.
	probeSpoiled
	probeOmitted
	probeLate
	// probeRefused says nothing about the path.
	probeRefused
)

// probePath holds one member of each layer, in order. A middle's probe has no entry, and names the middle twice.
type probePath [chain.LayerCount]chain.ValidatorID

type probe struct {
	path       probePath
	isSelfTest bool
	label      onion.Label
	replyKeys  onion.ReplyKeys
	// marker is in the body, for an exit to recognize its own probe. totalDelay is the sum of its three delays.
	marker     [probeMarkerSize]byte
	totalDelay time.Duration
	outcome    probeOutcome
}

// ProbeVerdict is what this validator's probes have shown.
type ProbeVerdict struct {
	// IsLosingProbes is that of Statistics.
	IsLosingProbes bool
	// LossyHops is Statistics.Droppers, or nil before the first evaluation. It is replaced, never modified.
	LossyHops *chain.Bitmap
}

// prober sends this validator's probes and evaluates them.
type prober struct {
	*core
	loops   *loopMonitor
	verdict ProbeVerdict // guarded by core.mutex

	pending  []*probe
	byMarker map[[probeMarkerSize]byte]*probe
	sentSlot uint64
	hops     hopMonitor
	// hasLostAll means that no probe of the last evaluation was answered.
	hasLostAll          bool
	failedSelfTestCount int
}

// advanceProbes scores the finished probes and sends those of the next slot, when that is due. It returns the next
// deadline.
func (r *prober) advanceProbes(now time.Time) time.Time {
	slot := r.currentSlot + 1
	if !r.config.SendsProbes || !HoldsReplies(r.config.Genesis) || r.sentSlot == slot {
		return time.Time{}
	}
	lead := r.getParameters().BlockInterval/probeLeadDivisor + r.getParameters().GetCohortSpan()
	if dueAt := r.getSlotStart(slot).Add(-lead); now.Before(dueAt) {
		return dueAt
	}
	r.sentSlot = slot
	// Phones route through a live mix that only this validator suspects, so it is tested too, unless a halt keeps it
	// live. It is not waited for, so it is not usable as the other hop of a probe.
	tested := r.listMixes().Intersect(r.getRoster().Occupied())
	usable := tested.Subtract(r.suspects)
	if r.state.Proof.Header.Slot+1 < r.currentSlot {
		tested = usable
	}
	finished := r.takeFinishedProbes()
	r.evaluateOwnLosses(finished, usable)
	lossyHops := r.hops.evaluateProbes(finished, usable)
	r.byMarker = make(map[[probeMarkerSize]byte]*probe)
	var planned []*probe
	if len(r.state.Keys) > 0 && usable.Has(r.state.Self) && r.config.Clock.IsSynchronized() {
		planned = r.planProbes(tested, usable, slot)
	}
	for _, p := range planned {
		r.sendProbe(now, slot, p)
	}
	if len(planned) == 0 { // No answer could end a failed self-test.
		r.hasLostAll, r.failedSelfTestCount = false, 0
	}
	r.publishVerdict(r.failedSelfTestCount >= maxFailedSelfTests, lossyHops)
	return time.Time{}
}

// takeFinishedProbes returns the answered and the lost probes.
func (r *prober) takeFinishedProbes() (finished []*probe) {
	r.pending = slices.DeleteFunc(r.pending, func(p *probe) bool {
		if p.outcome == probePending && uint64(p.label.Slot) == r.currentSlot { // The batches of a late block may still be open.
			return false
		}
		if p.outcome != probeRefused {
			finished = append(finished, p)
		}
		return true
	})
	return finished
}

func (p *probe) isAnswered() bool { return p.outcome == probeAnswered }

func (p *probe) isWithin(members chain.Bitmap) bool {
	return !slices.ContainsFunc(p.path[:], func(id chain.ValidatorID) bool { return !members.Has(id) })
}

// evaluateOwnLosses updates the failure ratio and the self-test, from the probes whose paths are still usable.
func (r *prober) evaluateOwnLosses(finished []*probe, usable chain.Bitmap) {
	finished = slices.DeleteFunc(slices.Clone(finished), func(p *probe) bool { return !p.isWithin(usable) })
	switch {
	case slices.ContainsFunc(finished, (*probe).isAnswered):
		r.hasLostAll, r.failedSelfTestCount = false, 0
	case slices.ContainsFunc(finished, func(p *probe) bool { return p.isSelfTest }):
		r.failedSelfTestCount++
	case len(finished) > 0:
		r.hasLostAll = true
	}
	for _, p := range finished {
		if !r.hasReportedLink(p.path) {
			r.loops.recordOutcome(p.isAnswered())
		}
	}
}

// hasReportedLink reports whether the chain holds a report of a link between neighbours in path, in either direction.
func (c *core) hasReportedLink(path probePath) bool {
	isReported := func(from, to chain.ValidatorID) bool { return new(c.state.Directory.GetLossyHops(from)).Has(to) }
	return isReported(path[0], path[1]) || isReported(path[1], path[2]) || isReported(path[2], path[1]) || isReported(path[1], path[0])
}

// planProbes returns the probes of slot, with their paths.
func (r *prober) planProbes(tested, usable chain.Bitmap, slot uint64) (probes []*probe) {
	planTargets := func(layer int) []chain.ValidatorID {
		hops := listShuffled(r.getRoster().GetLayerSet(layer).Intersect(tested), r.random.Rand)
		return r.hops.planTargets(hops, slot)
	}
	listLayer := func(layer int) []chain.ValidatorID {
		return listShuffled(r.getRoster().GetLayerSet(layer).Intersect(usable), r.random.Rand)
	}
	self, middles, exits := r.state.Self, listLayer(chain.LayerMiddle), listLayer(chain.LayerExit)
	if len(middles) == 0 || len(exits) == 0 {
		return nil
	}
	switch r.getLayer(self) {
	case chain.LayerEntry:
		if r.hasLostAll {
			for index, middle := range middles {
				probes = append(probes, &probe{path: probePath{self, middle, exits[index%len(exits)]}, isSelfTest: true})
			}
			break
		}
		for index, middle := range planTargets(chain.LayerMiddle) {
			reported := r.state.Directory.GetLossyHops(middle)
			if linked := slices.DeleteFunc(slices.Clone(exits), reported.Has); len(linked) > 0 {
				probes = append(probes, &probe{path: probePath{self, middle, linked[index%len(linked)]}})
			}
		}
	case chain.LayerMiddle:
		for _, exit := range planTargets(chain.LayerExit) {
			probes = append(probes, &probe{path: probePath{self, self, exit}})
		}
	case chain.LayerExit:
		entries := listLayer(chain.LayerEntry)
		for index, entry := range entries[:min(len(entries), max(minTransitProbeCount, len(entries)/transitProbeSlots))] {
			probes = append(probes, &probe{path: probePath{entry, middles[index%len(middles)], self}})
		}
	}
	return probes
}

func (r *prober) sendProbe(now time.Time, slot uint64, p *probe) {
	view, label := r.state.Directory.GetView(), onion.Label{Slot: uint32(slot), IsBatched: true}
	label.Cohort = r.getParameters().SelectCohort(r.random.Uint64())
	entry, middle := p.path[0], p.path[1]
	drawn := r.random.DrawDelays(&view, label, middle, p.path[2])
	envelope, err := onion.NewEnvelope(drawn, r.random)
	if err != nil { // A member published an unusable key.
		r.countDrop(dropRoute)
		return
	}
	_, _ = r.random.Read(p.marker[:]) // It cannot fail.
	p.label, p.replyKeys = label, envelope.GetReplyKeys()
	p.totalDelay = drawn.SumDelays()
	body := message.EncodeBody(message.BodyCover, nil)
	if p.path[2] == r.state.Self { // Any other exit would see the marker.
		body = message.EncodeBody(message.BodyCover, p.marker[:])
		r.byMarker[p.marker] = p
	}
	var reason dropReason
	departure, own := r.getSlotStart(slot).Add(getDepartureOffset(r.config.Genesis, label, drawn.EntryDelay)), &circuit{label: label, probe: p}
	switch r.state.Self {
	case middle:
		reason = r.forward(departure.Add(drawn.Middle.Delay), p.path[2], own, envelope.SealInner(body))
	case entry:
		reason = r.forward(departure, middle, own, envelope.Seal(body))
	default:
		packet := envelope.Seal(body)
		key := circuitKey{entry, onion.GetCircuitID(packet)}
		r.getSlotState(slot).circuits[key] = &circuit{label: onion.Label{Slot: label.Slot}, probe: p}
		r.sendAt(now, entry, message.Probe{Slot: label.Slot, Cohort: label.Cohort, Instruction: drawn.GetEntryInstruction(), Packet: packet})
	}
	if reason != "" {
		r.countDrop(reason)
		return
	}
	r.pending = append(r.pending, p)
	r.statistics.ProbesSent++
}

// releaseProbes ends the probes among the circuits of a batch, and returns the others.
func (c *core) releaseProbes(now time.Time, batch *replyBatch, circuits []*circuit) []*circuit {
	return slices.DeleteFunc(circuits, func(upstream *circuit) bool {
		if upstream.probe == nil && !upstream.isRelayedProbe {
			return false
		}
		reply := upstream.reply
		if reply == nil || bytes.Equal(reply, refusedReply) { // The next hop must not be able to fake a refusal.
			reply = missingReply
		}
		switch {
		case upstream.probe == nil:
			c.sendReplyAt(now, upstream, reply)
		case upstream.reply != nil:
			upstream.probe.finish(reply)
		case batch.complete.Has(upstream.nextKey.next):
			upstream.probe.outcome = probeOmitted
		default:
			upstream.probe.outcome = probeLate
		}
		return true
	})
}

func (p *probe) finish(reply []byte) {
	open := p.replyKeys.Open
	if p.isFromMiddle() {
		open = p.replyKeys.OpenInner
	}
	switch _, isAuthentic := open(reply); {
	case isAuthentic:
		p.outcome = probeAnswered
	case bytes.Equal(reply, refusedReply):
		p.outcome = probeRefused
	default:
		p.outcome = probeSpoiled
	}
}

// GetProbeVerdict returns the verdict as of the last call of Config.OnProbeVerdictChange.
func (m *Mixer) GetProbeVerdict() ProbeVerdict {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.prober.verdict
}

func (r *prober) publishVerdict(isLosingProbes bool, lossyHops chain.Bitmap) {
	r.statistics.IsLosingProbes, r.statistics.Droppers = isLosingProbes, slices.Collect(lossyHops.All())
	r.mutex.Lock()
	hasChanged := r.verdict.IsLosingProbes != isLosingProbes || r.verdict.LossyHops == nil || *r.verdict.LossyHops != lossyHops
	r.verdict = ProbeVerdict{isLosingProbes, &lossyHops}
	r.mutex.Unlock()
	if hasChanged && r.config.OnProbeVerdictChange != nil {
		r.config.OnProbeVerdictChange()
	}
}
