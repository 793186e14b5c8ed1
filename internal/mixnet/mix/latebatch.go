package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// Around each boundary an entry watches its predecessors, whose phones would come to it. While it rescues a silent
// one, it keeps the rescued frames for a second boundary, from which their delays count. An exit can tell a late packet
// by its time, so a late batch must be most of one group: it leaves only if it is large, it includes the rescued frames
// that were in time, and it excludes the late frames of this entry's own phones. See journal/entry-failover.md.
const (
	// An entry's witnesses are up to maxWitnessCount random middles. It is cut off only if all are silent, since faulty
	// witnesses can be silent on purpose, to send its phones to a faulty successor.
	minWitnessCount, maxWitnessCount = 5, 9
	// The handshakes of a larger group would not fit before the second boundary, and would stall the successor in turn.
	// Entries have groups of about equal size, so one with more phones does not watch.
	maxRescuedPhones = 2000
	// A late batch has at least one packet for every lateBatchDivisor that were in time.
	lateBatchDivisor = 4
)

// EntryState is what an entry tells phones about failures around a slot boundary.
type EntryState struct {
	// Rescued holds the silent predecessors whose phones this entry takes.
	Rescued  route.RescueSet
	IsCutOff bool
}

// latePacket is a payload packet that waits for the second boundary.
type latePacket struct {
	upstream *circuit
	uplink   message.Uplink
}

type lateBatch struct {
	packets     []latePacket
	isAnnounced bool
}

// entryWatch holds the mixes that an entry watches, from route.WatchStartPercent of a slot until the second boundary
// of the next, and otherwise none.
type entryWatch struct {
	predecessors   []chain.ValidatorID // nearest first
	witnesses, all chain.Bitmap
}

// GetEntryState returns the state as of the last call of Config.OnEntryChange.
func (m *Mixer) GetEntryState() EntryState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.entryState
}

func (m *Mixer) isLateInSlot(now time.Time) bool { return !now.Before(m.getWatchStart()) }

func (m *Mixer) getWatchStart() time.Time {
	return m.getSlotStart(m.currentSlot).Add(m.getParameters().BlockInterval * route.WatchStartPercent / 100)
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
		if used.Has(id) && len(watch.predecessors) < route.MaxRescueDistance {
			watch.predecessors = append(watch.predecessors, id)
			watch.all.Set(id)
		}
	}
	middles := slices.Collect(m.selectRouted(chain.LayerMiddle, used.Subtract(m.suspects)).All())
	for _, index := range m.random.Perm(len(middles))[:min(maxWitnessCount, len(middles))] {
		watch.witnesses.Set(middles[index])
	}
	watch.all = watch.all.Union(watch.witnesses)
	return time.Time{}
}

func (m *Mixer) publishEntryState() {
	watch, silent := &m.entryWatch, m.detector.silent
	// Among a few mixes, a failure of the others is as likely as this one's.
	witnessCount, silentCount := watch.witnesses.Count(), watch.witnesses.Intersect(silent).Count()
	next := EntryState{IsCutOff: witnessCount >= minWitnessCount && silentCount == witnessCount}
	next.IsCutOff = next.IsCutOff || m.statistics.IsLosingProbes
	next.Rescued = route.SelectRescued(watch.predecessors, silent)
	m.mutex.Lock()
	previous := m.entryState
	m.entryState = next
	m.mutex.Unlock()
	if next != previous && m.config.OnEntryChange != nil {
		m.config.OnEntryChange()
	}
}

// holdLatePacket reports whether it has kept a rescued packet for the second boundary of its slot.
func (m *Mixer) holdLatePacket(at time.Time, upstream *circuit, uplink message.Uplink) bool {
	slot := uint64(uplink.Slot)
	if m.GetEntryState().Rescued == 0 || slot < m.currentSlot || !at.Before(m.getLateBoundary(slot)) {
		return false
	}
	late := &m.getSlotState(slot).late
	late.packets = append(late.packets, latePacket{upstream, uplink})
	return true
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
