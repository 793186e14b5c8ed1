package mix

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// A block can change the roster at any time in a slot, while a mix holds packets and replies.

// retainRoles keeps the layers of previous, which may be nil, until this mix has passed on the replies of the slot whose
// block has changed the roster. Its packets were routed by those layers. No batch waits for a replaced member.
func (m *Mixer) retainRoles(previous *ChainState) {
	latest := m.state
	if previous == nil || previous.Directory.Roster == latest.Directory.Roster || !m.holdsRepliesOf(latest.Proof.Header.Slot) ||
		latest.Proof.Header.Height != latest.Directory.Roster.ChangeHeight {
		return
	}
	directory := *previous.Directory
	directory.Live = directory.Live.Intersect(latest.Directory.Live).Subtract(m.getSlotState(m.currentSlot).replaced)
	m.state = &ChainState{Proof: latest.Proof, Directory: &directory, Self: previous.Self, Keys: latest.Keys}
}

// holdsRepliesOf reports whether this mix, in its current layer, has yet to send some bundles or frames of slot.
func (m *Mixer) holdsRepliesOf(slot uint64) bool {
	switch {
	case slot != m.currentSlot || m.layer == 0 || !HoldsReplies(m.config.Genesis):
		return false
	case m.layer == chain.LayerExit:
		return m.settledSlot < slot
	}
	return slices.ContainsFunc(m.getSlotState(slot).batches, func(batch *replyBatch) bool { return !batch.isReleased })
}

// applyLayerChange ends this mix's previous role once a block has moved or removed it. So every batched circuit
// belongs to the current layer.
func (m *Mixer) applyLayerChange() {
	layer := m.getLayer(m.state.Self)
	if layer == m.layer {
		return
	}
	// The phones of a former entry learn from the header that they must move.
	if m.layer == chain.LayerEntry && m.entry.beaconSlot < m.state.Proof.Header.Slot {
		for _, phone := range m.entry.listPhoneStates() {
			m.entry.queuePacedFrame(phone.phone, message.Downlink{Proof: &m.state.Proof})
		}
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
