package mix

import (
	"github.com/bilvana/mixledger/internal/chain"
)

// A block can change the roster at any time in a slot, while a mix holds packets and replies.

// applyLayerChange ends this mix's previous role once a block has moved or removed it. So every batched circuit
// belongs to the current layer.
func (m *Mixer) applyLayerChange() {
	layer := m.getLayer(m.state.Self)
	if layer == m.layer {
		return
	}
	m.layer = layer
	for _, state := range m.slots {
		for _, batch := range state.batches {
			state.removeCircuits(batch)
			batch.expected = chain.Bitmap{}
		}
	}
	m.exit.averageDrainTime, m.statistics.DrainTime = 0, 0
	m.exit.drainTime.Store(0)
}

// markReplacedMembers marks the IDs that have lost their holder, in every slot for which it could have sent packets, and
// discards what this mix has recorded against that holder.
func (m *Mixer) markReplacedMembers() {
	previous, roster := m.knownRoster, m.getRoster()
	m.knownRoster = roster
	if previous == nil || previous == roster {
		return
	}
	for id := range previous.Occupied().All() {
		if roster.Has(id) && roster.Members[id].LinkKey == previous.Members[id].LinkKey {
			continue
		}
		*m.middle.concentrations.Get(id) = concentration{}
		m.batcher.clearRecords(id)
		m.getSlotState(m.currentSlot + 1)
		for _, state := range m.slots {
			state.replaced.Set(id)
		}
	}
}

// isReplaced reports whether the replies of slot for id could reach a validator that has not sent their packets.
func (c *core) isReplaced(id chain.ValidatorID, slot uint32) bool {
	state := c.slots[uint64(slot)]
	return state != nil && state.replaced.Has(id)
}
