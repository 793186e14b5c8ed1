package mix

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// A probe is a cover payload packet of a validator, which no middle or exit can tell from a phone's. Its sender is the
// hop of its own layer, so it tests one mix of each other layer. A middle or an exit gives it to the entry, as a phone
// does.

const (
	// Probes leave a probeLeadDivisor-th of a slot before the boundary.
	probeLeadDivisor = 10
	// maxRelayedProbes bounds the probes of one sender that an entry forwards in a slot, and those that it refuses
	// explicitly.
	maxRelayedProbes = followUpCount + 3
	probeMarkerSize  = 16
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

// probePath holds one member of each layer, in order.
type probePath [chain.LayerCount]chain.ValidatorID

type probe struct {
	path probePath
	// targets are the members of path that the outcome counts for.
	targets   []chain.ValidatorID
	slot      uint64
	replyKeys onion.ReplyKeys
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
}

// advanceProbes scores the finished probes and sends those of the next slot, when that is due. It returns the next
// deadline.
func (m *Mixer) advanceProbes(now time.Time) time.Time {
	state, slot := &m.prober, m.currentSlot+1
	if m.config.OnDroppers == nil || !HoldsReplies(m.config.Genesis) || state.sentSlot == slot {
		return time.Time{}
	}
	if dueAt := m.getSlotStart(slot).Add(-m.getParameters().BlockInterval / probeLeadDivisor); now.Before(dueAt) {
		return dueAt
	}
	state.sentSlot = slot
	// An excluded mix is not waited for, so a probe through it would show nothing.
	usable := m.listMixes().Intersect(m.getRoster().Occupied()).Subtract(m.suspects)
	droppers := state.scores.update(m.getRoster(), usable, m.takeFinishedProbes(usable), slot)
	m.config.OnDroppers(droppers)
	usable = usable.Subtract(droppers)
	state.byMarker = make(map[[probeMarkerSize]byte]*probe)
	if len(m.state.Keys) > 0 && usable.Has(m.state.Self) && m.config.Clock.IsSynchronized() {
		for _, planned := range state.scores.planProbes(m.getRoster(), usable, m.state.Self, m.random.Rand) {
			m.sendProbe(now, slot, planned)
		}
	}
	return time.Time{}
}

// takeFinishedProbes returns the answered and the lost probes whose paths are still usable.
func (m *Mixer) takeFinishedProbes(usable chain.Bitmap) (finished []*probe) {
	m.prober.pending = slices.DeleteFunc(m.prober.pending, func(p *probe) bool {
		if p.outcome == probePending && p.slot == m.currentSlot { // The batches of a late block may still be open.
			return false
		}
		isExplained := slices.ContainsFunc(p.path[:], func(id chain.ValidatorID) bool { return !usable.Has(id) })
		if p.outcome != probeRefused && !isExplained {
			finished = append(finished, p)
			m.recordOutcome(p.outcome == probeAnswered)
		}
		return true
	})
	return finished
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
	packet := envelope.Seal(body)
	if entry != m.state.Self {
		key := circuitKey{entry, onion.GetCircuitID(packet)}
		m.getSlotState(slot).circuits[key] = &circuit{label: onion.Label{Slot: label.Slot}, probe: p}
		m.sendAt(now, entry, message.Probe{Slot: label.Slot, Instruction: drawn.GetEntryInstruction(), Packet: packet})
	} else {
		departure := m.getSlotStart(slot).Add(drawn.EntryDelay)
		reason := m.forward(departure, middle, &circuit{label: label, probe: p}, packet)
		if reason != "" {
			m.countDrop(reason)
			return
		}
	}
	m.prober.pending = append(m.prober.pending, p)
	m.statistics.ProbesSent++
}

// relayProbe forwards another validator's probe with the phones' packets, or returns the reason to refuse it.
func (m *Mixer) relayProbe(at time.Time, from chain.ValidatorID, received message.Probe) dropReason {
	slot, middle := uint64(received.Slot), chain.ValidatorID(received.Instruction.Next)
	upstream := &circuit{
		label: onion.Label{Slot: received.Slot, IsBatched: true}, previous: from, previousID: onion.GetCircuitID(received.Packet),
	}
	reason, departure := dropRoute, m.getSlotStart(slot).Add(received.Instruction.Delay)
	isValid := HoldsReplies(m.config.Genesis) && m.getLayer(m.state.Self) == chain.LayerEntry &&
		m.isValidDelay(received.Instruction.Delay) && (from == middle || m.getLayer(from) == chain.LayerExit)
	switch {
	case !isValid:
	case slot != m.currentSlot+1 && slot != m.currentSlot || at.After(departure):
		reason = dropLatePacket
	case !m.getSlotState(slot).admitProbe(from, middle):
		reason = dropPeerQuota
	default:
		reason = m.forward(departure, middle, upstream, received.Packet)
	}
	refusalCounts := m.getSlotState(m.currentSlot).probeRefusalCounts
	if reason != "" && refusalCounts[from] < maxRelayedProbes {
		refusalCounts[from]++
		m.sendProbeReply(at, upstream, refusedReply)
	}
	return reason
}

// admitProbe lets an exit use each middle once, so that exits cannot spend this entry's quota at one of them.
func (s *slotState) admitProbe(from, middle chain.ValidatorID) bool {
	used := s.probedMiddles[from]
	if len(used) >= maxRelayedProbes || from != middle && slices.Contains(used, middle) {
		return false
	}
	s.probedMiddles[from] = append(used, middle)
	return true
}

func (m *Mixer) sendProbeReply(at time.Time, upstream *circuit, reply []byte) {
	m.sendAt(at, upstream.previous, message.Replies{
		Label: onion.Label{Slot: upstream.label.Slot}, MessageCount: 1,
		Items: []message.Reply{{CircuitID: upstream.previousID, Data: reply}},
	})
}

// releaseProbes ends the probes among the circuits of an entry's batch, and returns those of phones.
func (m *Mixer) releaseProbes(now time.Time, circuits []*circuit) []*circuit {
	return slices.DeleteFunc(circuits, func(upstream *circuit) bool {
		if upstream.phone != nil {
			return false
		}
		reply := upstream.reply
		if reply == nil || bytes.Equal(reply, refusedReply) { // A middle must not be able to fake a refusal.
			reply = missingReply
		}
		if upstream.probe != nil {
			upstream.probe.finish(reply)
		} else {
			m.sendProbeReply(now, upstream, reply)
		}
		return true
	})
}

func (p *probe) finish(reply []byte) {
	switch _, isAuthentic := p.replyKeys.Open(reply); {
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
