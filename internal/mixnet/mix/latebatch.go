package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// Around each boundary an entry watches its predecessors, whose phones would come to it. While the nearest is silent,
// it keeps late frames for a second boundary, from which their delays count. A late packet alone could be followed
// through the mixes, so they leave only if there are many. See journal/entry-failover.md.
const (
	// The watch lasts from watchStartPercent of a slot until the second boundary of the next.
	watchStartPercent = 70
	// An entry also watches witnessCount middles. If three-quarters of them and the predecessors are silent, it is cut
	// off.
	witnessCount = 9
	// The handshakes of a larger group would not fit before the second boundary, and would stall the successor in turn.
	// Entries have groups of about equal size, so one with more phones does not watch.
	maxRescuedPhones = 2000
	// A late batch has at least one packet for every lateBatchDivisor that were in time.
	lateBatchDivisor = 4
)

// EntryState is what an entry tells phones about failures around a slot boundary.
type EntryState struct {
	// SilentPredecessorCount entries in a row, from the one before this one backwards, are silent.
	SilentPredecessorCount int
	IsCutOff               bool
}

// latePacket is a payload packet that missed its departure.
type latePacket struct {
	upstream *circuit
	uplink   message.Uplink
}

type lateBatch struct {
	packets     []latePacket
	isAnnounced bool
}

// entryWatch holds the mixes that an entry watches, or none outside the watch.
type entryWatch struct {
	predecessors []chain.ValidatorID // nearest first
	all          chain.Bitmap
}

// GetEntryState returns the state as of the last call of Config.OnEntryChange.
func (m *Mixer) GetEntryState() EntryState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.entryState
}

func (m *Mixer) isLateInSlot(now time.Time) bool { return !now.Before(m.getWatchStart()) }

func (m *Mixer) getWatchStart() time.Time {
	return m.getSlotStart(m.currentSlot).Add(m.getParameters().BlockInterval * watchStartPercent / 100)
}

func (m *Mixer) getLateBoundary(slot uint64) time.Time {
	return m.getSlotStart(slot).Add(route.GetLateBoundary(m.getParameters()))
}

// updateEntryWatch starts or ends the watch, and returns when it starts next, or zero.
func (m *Mixer) updateEntryWatch(now time.Time) time.Time {
	watch, view := &m.entryWatch, m.state.Directory.GetView()
	if m.getLayer(m.state.Self) != chain.LayerEntry || m.lastBatchSize > maxRescuedPhones {
		*watch = entryWatch{}
		return time.Time{}
	}
	if !m.isLateInSlot(now) && !now.Before(m.getLateBoundary(m.currentSlot)) {
		*watch = entryWatch{}
		return m.getWatchStart()
	}
	if watch.all != (chain.Bitmap{}) {
		return time.Time{}
	}
	used := view.ListMixes()
	for _, id := range slices.Backward(view.ListProbeOrder(m.state.Self)[1:]) {
		if used.Has(id) && len(watch.predecessors) < route.RescuerCount {
			watch.predecessors = append(watch.predecessors, id)
			watch.all.Set(id)
		}
	}
	middles := slices.Collect(m.selectRouted(chain.LayerMiddle, used.Subtract(m.suspects)).All())
	for _, index := range m.random.Perm(len(middles))[:min(witnessCount, len(middles))] {
		watch.all.Set(middles[index])
	}
	return time.Time{}
}

func (m *Mixer) publishEntryState() {
	watch, silent := &m.entryWatch, m.detector.silent
	// Among a few mixes, a failure of the others is as likely as this one's.
	watchedCount, silentCount := watch.all.Count(), watch.all.Intersect(silent).Count()
	next := EntryState{IsCutOff: watchedCount > witnessCount/2 && 4*silentCount >= 3*watchedCount}
	next.IsCutOff = next.IsCutOff || m.statistics.IsLosingProbes
	for _, id := range watch.predecessors {
		if !silent.Has(id) {
			break
		}
		next.SilentPredecessorCount++
	}
	m.mutex.Lock()
	previous := m.entryState
	m.entryState = next
	m.mutex.Unlock()
	if next != previous && m.config.OnEntryChange != nil {
		m.config.OnEntryChange()
	}
}

// holdLatePacket keeps a payload packet that missed its departure, or returns the reason to drop it.
func (m *Mixer) holdLatePacket(at time.Time, upstream *circuit, uplink message.Uplink) dropReason {
	slot := uint64(uplink.Slot)
	if m.GetEntryState().SilentPredecessorCount == 0 || slot != m.currentSlot || !at.Before(m.getLateBoundary(slot)) {
		return dropLateFrame
	}
	late := &m.getSlotState(slot).late
	late.packets = append(late.packets, latePacket{upstream, uplink})
	return ""
}

// advanceLateBatch tells the exits of a late batch as soon as it is large enough, and forwards it at the second
// boundary, which it returns until then.
func (m *Mixer) advanceLateBatch(now time.Time, state *slotState) time.Time {
	late, boundary := &state.late, m.getLateBoundary(m.currentSlot)
	if len(late.packets) == 0 {
		return time.Time{}
	}
	if !late.isAnnounced && len(late.packets)*lateBatchDivisor >= state.batch.phoneCount {
		late.isAnnounced = true
		for _, id := range m.getRoster().Layer(chain.LayerExit) {
			m.sendAt(now, id, message.LateBatchNotice{Slot: uint32(m.currentSlot)})
		}
	}
	if now.Before(boundary) {
		return boundary
	}
	for _, packet := range late.packets {
		reason, instruction := dropLateFrame, packet.uplink.Instruction
		if late.isAnnounced {
			m.statistics.LateBatchPackets++
			middle := chain.ValidatorID(instruction.Next)
			reason = m.forward(boundary.Add(instruction.Delay), middle, packet.upstream, packet.uplink.Packet)
		}
		m.countDrop(reason)
	}
	late.packets = nil
	return time.Time{}
}
