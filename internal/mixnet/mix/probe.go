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
	// Probes leave a probeLeadDivisor-th of a slot before the boundary.
	probeLeadDivisor = 10
	probeMarkerSize  = 16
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
	probeLost
	probeRefused
)

// probePath holds one member of each layer, in order. A middle's probe has no entry, and names the middle twice.
type probePath [chain.LayerCount]chain.ValidatorID

type probe struct {
	path       probePath
	isSelfTest bool
	slot       uint64
	replyKeys  onion.ReplyKeys
	// marker is in the body, for an exit to recognize its own probe. totalDelay is the sum of its three delays.
	marker     [probeMarkerSize]byte
	totalDelay time.Duration
	outcome    probeOutcome
}

type prober struct {
	pending  []*probe
	byMarker map[[probeMarkerSize]byte]*probe
	sentSlot uint64
	scores   dropScores
	// hasLostAll means that no probe of the last evaluation was answered.
	hasLostAll          bool
	failedSelfTestCount int
}

// advanceProbes scores the finished probes and sends those of the next slot, when that is due. It returns the next
// deadline.
func (m *Mixer) advanceProbes(now time.Time) time.Time {
	state, slot := &m.prober, m.currentSlot+1
	if !m.config.SendsProbes || !HoldsReplies(m.config.Genesis) || state.sentSlot == slot {
		return time.Time{}
	}
	if dueAt := m.getSlotStart(slot).Add(-m.getParameters().BlockInterval / probeLeadDivisor); now.Before(dueAt) {
		return dueAt
	}
	state.sentSlot = slot
	// Phones route through a live mix that only this validator suspects, so it is tested too, unless a halt keeps it
	// live. It is not waited for, so it is not usable as the other hop of a probe.
	tested := m.listMixes().Intersect(m.getRoster().Occupied())
	usable := tested.Subtract(m.suspects)
	if m.state.Proof.Header.Slot+1 < m.currentSlot {
		tested = usable
	}
	finished := m.takeFinishedProbes()
	m.evaluateOwnLosses(finished, usable)
	m.evaluateNextHops(finished, usable)
	state.byMarker = make(map[[probeMarkerSize]byte]*probe)
	var planned []*probe
	if len(m.state.Keys) > 0 && usable.Has(m.state.Self) && m.config.Clock.IsSynchronized() {
		planned = m.planProbes(tested, usable, slot)
	}
	for _, p := range planned {
		m.sendProbe(now, slot, p)
	}
	if len(planned) == 0 { // No answer could end a failed self-test.
		state.hasLostAll, state.failedSelfTestCount = false, 0
	}
	m.statistics.IsLosingProbes = state.failedSelfTestCount >= maxFailedSelfTests
	m.publishSelfTest()
	return time.Time{}
}

// takeFinishedProbes returns the answered and the lost probes.
func (m *Mixer) takeFinishedProbes() (finished []*probe) {
	m.prober.pending = slices.DeleteFunc(m.prober.pending, func(p *probe) bool {
		if p.outcome == probePending && p.slot == m.currentSlot { // The batches of a late block may still be open.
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
func (m *Mixer) evaluateOwnLosses(finished []*probe, usable chain.Bitmap) {
	state := &m.prober
	finished = slices.DeleteFunc(slices.Clone(finished), func(p *probe) bool { return !p.isWithin(usable) })
	switch {
	case slices.ContainsFunc(finished, (*probe).isAnswered):
		state.hasLostAll, state.failedSelfTestCount = false, 0
	case slices.ContainsFunc(finished, func(p *probe) bool { return p.isSelfTest }):
		state.failedSelfTestCount++
	case len(finished) > 0:
		state.hasLostAll = true
	}
	for _, p := range finished {
		m.recordOutcome(p.isAnswered())
	}
}

// evaluateNextHops updates the scores.
func (m *Mixer) evaluateNextHops(finished []*probe, usable chain.Bitmap) {
	scores, layer := &m.prober.scores, m.getLayer(m.state.Self)
	if layer != chain.LayerEntry && layer != chain.LayerMiddle {
		*scores, m.statistics.Droppers = dropScores{}, nil
		return
	}
	// If every probe is lost, the cause is this validator or the whole network.
	hasAnswer := slices.ContainsFunc(finished, (*probe).isAnswered)
	// The failure of another hop explains a loss. That of the next hop does not, since it can claim one at any time.
	accountable := usable.Union(m.getRoster().GetLayerSet(layer + 1))
	for _, p := range finished {
		if hasAnswer && p.isWithin(accountable) {
			scores.byID.Get(p.path[layer]).recordOutcome(p.isAnswered())
		}
	}
	scores.updateDroppers(m.getRoster(), layer+1)
	m.statistics.Droppers = slices.Collect(scores.droppers.All())
}

// planProbes returns the probes of slot, with their paths.
func (m *Mixer) planProbes(tested, usable chain.Bitmap, slot uint64) (probes []*probe) {
	planTargets := func(layer int) []chain.ValidatorID {
		hops := listShuffled(m.getRoster().GetLayerSet(layer).Intersect(tested), m.random.Rand)
		return m.prober.scores.planTargets(hops, slot)
	}
	listLayer := func(layer int) []chain.ValidatorID {
		return listShuffled(m.getRoster().GetLayerSet(layer).Intersect(usable), m.random.Rand)
	}
	self, middles, exits := m.state.Self, listLayer(chain.LayerMiddle), listLayer(chain.LayerExit)
	if len(middles) == 0 || len(exits) == 0 {
		return nil
	}
	switch m.getLayer(self) {
	case chain.LayerEntry:
		isSelfTest := m.prober.hasLostAll
		if !isSelfTest {
			middles = planTargets(chain.LayerMiddle)
		}
		for index, middle := range middles {
			probes = append(probes, &probe{path: probePath{self, middle, exits[index%len(exits)]}, isSelfTest: isSelfTest})
		}
	case chain.LayerMiddle:
		for _, exit := range planTargets(chain.LayerExit) {
			probes = append(probes, &probe{path: probePath{self, self, exit}})
		}
	case chain.LayerExit:
		entries := listLayer(chain.LayerEntry)
		for index, entry := range entries[:getScreeningCount(len(entries))] {
			probes = append(probes, &probe{path: probePath{entry, middles[index%len(middles)], self}})
		}
	}
	return probes
}

func (m *Mixer) sendProbe(now time.Time, slot uint64, p *probe) {
	view, label := m.state.Directory.GetView(), onion.Label{Slot: uint32(slot), IsBatched: true}
	entry, middle := p.path[0], p.path[1]
	drawn := m.random.DrawDelays(&view, label, middle, p.path[2])
	envelope, err := onion.NewEnvelope(drawn, m.random)
	if err != nil { // A member published an unusable key.
		m.countDrop(dropRoute)
		return
	}
	_, _ = m.random.Read(p.marker[:]) // It cannot fail.
	p.slot, p.replyKeys = slot, envelope.GetReplyKeys()
	p.totalDelay = drawn.EntryDelay + drawn.Middle.Delay + drawn.Exit.Delay
	body := message.EncodeBody(message.BodyCover, nil)
	if p.path[2] == m.state.Self { // Any other exit would see the marker.
		body = message.EncodeBody(message.BodyCover, p.marker[:])
		m.prober.byMarker[p.marker] = p
	}
	var reason dropReason
	departure, own := m.getSlotStart(slot).Add(drawn.EntryDelay), &circuit{label: label, probe: p}
	switch m.state.Self {
	case middle:
		reason = m.forward(departure.Add(drawn.Middle.Delay), p.path[2], own, envelope.SealInner(body))
	case entry:
		reason = m.forward(departure, middle, own, envelope.Seal(body))
	default:
		packet := envelope.Seal(body)
		key := circuitKey{entry, onion.GetCircuitID(packet)}
		m.getSlotState(slot).circuits[key] = &circuit{label: onion.Label{Slot: label.Slot}, probe: p}
		m.sendAt(now, entry, message.Probe{Slot: label.Slot, Instruction: drawn.GetEntryInstruction(), Packet: packet})
	}
	if reason != "" {
		m.countDrop(reason)
		return
	}
	m.prober.pending = append(m.prober.pending, p)
	m.statistics.ProbesSent++
}

// relayProbe forwards one probe of each exit with the phones' packets, or returns the reason to refuse it.
func (m *Mixer) relayProbe(at time.Time, from chain.ValidatorID, received message.Probe) dropReason {
	slot, middle := uint64(received.Slot), chain.ValidatorID(received.Instruction.Next)
	upstream := &circuit{
		label: onion.Label{Slot: received.Slot, IsBatched: true}, isRelayedProbe: true,
		previous: from, previousID: onion.GetCircuitID(received.Packet),
	}
	reason, departure := dropRoute, m.getSlotStart(slot).Add(received.Instruction.Delay)
	isValid := HoldsReplies(m.config.Genesis) && m.getLayer(m.state.Self) == chain.LayerEntry &&
		m.isValidDelay(received.Instruction.Delay) && m.getLayer(from) == chain.LayerExit
	switch {
	case !isValid:
	case slot != m.currentSlot+1 && slot != m.currentSlot || at.After(departure):
		reason = dropLatePacket
	case m.getSlotState(slot).probeSenders.Has(from):
		reason = dropPeerQuota
	default:
		m.getSlotState(slot).probeSenders.Set(from)
		reason = m.forward(departure, middle, upstream, received.Packet)
	}
	refused := &m.getSlotState(m.currentSlot).refusedSenders
	if reason != "" && !refused.Has(from) {
		refused.Set(from)
		m.sendReplyAt(at, upstream, refusedReply)
	}
	return reason
}

// releaseProbes ends the probes among the circuits of a batch, and returns the others.
func (m *Mixer) releaseProbes(now time.Time, circuits []*circuit) []*circuit {
	return slices.DeleteFunc(circuits, func(upstream *circuit) bool {
		if upstream.probe == nil && !upstream.isRelayedProbe {
			return false
		}
		reply := upstream.reply
		if reply == nil || bytes.Equal(reply, refusedReply) { // The next hop must not be able to fake a refusal.
			reply = missingReply
		}
		if upstream.probe != nil {
			upstream.probe.finish(reply)
		} else {
			m.sendReplyAt(now, upstream, reply)
		}
		return true
	})
}

func (p *probe) finish(reply []byte) {
	open := p.replyKeys.Open
	if p.path[0] == p.path[1] {
		open = p.replyKeys.OpenInner
	}
	switch _, isAuthentic := open(reply); {
	case isAuthentic:
		p.outcome = probeAnswered
	case bytes.Equal(reply, refusedReply):
		p.outcome = probeRefused
	default:
		p.outcome = probeLost
	}
}

// recordTransit measures what the links and queues added to a cover packet, if it is this exit's own probe.
func (m *Mixer) recordTransit(ready time.Time, body []byte) {
	if p := m.prober.byMarker[[probeMarkerSize]byte(body)]; p != nil {
		start := m.getSlotStart(p.slot).Add(p.totalDelay)
		m.exit.transits = append(m.exit.transits, max(ready.Sub(start), 0))
		m.exit.transits = m.exit.transits[max(0, len(m.exit.transits)-transitWindow):]
	}
}

// IsLosingProbes returns Statistics.IsLosingProbes as of the last call of Config.OnSelfTestChange.
func (m *Mixer) IsLosingProbes() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isLosingProbes
}

func (m *Mixer) publishSelfTest() {
	m.mutex.Lock()
	hasChanged := m.isLosingProbes != m.statistics.IsLosingProbes
	m.isLosingProbes = m.statistics.IsLosingProbes
	m.mutex.Unlock()
	if hasChanged && m.config.OnSelfTestChange != nil {
		m.config.OnSelfTestChange()
	}
}
