package mix

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// maxSlotRanges bounds UsedSlots. Beyond it, the latest range of a key grows over the gap to a new slot.
const maxSlotRanges = 1024

// SlotRange holds the slots from First to Last inclusive, under one public mix key.
type SlotRange struct {
	MixKey chain.Key `json:"mix_key"`
	First  uint64    `json:"first"`
	Last   uint64    `json:"last"`
}

// UsedSlots holds the slots in which a mix has admitted packets under the keys that it still has. Values are immutable.
//
// Invariant: a mix collects the replay tags of one key and slot at most once. So if network time steps back, a slot
// whose tags are gone admits nothing. A high-water mark would also refuse the slots that a forward step had skipped.
type UsedSlots []SlotRange

func (u UsedSlots) contains(mixKey chain.Key, slot uint64) bool {
	return slices.ContainsFunc(u, func(r SlotRange) bool { return r.MixKey == mixKey && r.First <= slot && slot <= r.Last })
}

// addSlot returns a copy with slot, and without the ranges of keys other than currentKeys.
func (u UsedSlots) addSlot(mixKey chain.Key, slot uint64, currentKeys []onion.KeyPair) UsedSlots {
	u = slices.DeleteFunc(slices.Clone(u), func(r SlotRange) bool {
		return !slices.ContainsFunc(currentKeys, func(pair onion.KeyPair) bool { return pair.Public == r.MixKey })
	})
	for index, r := range slices.Backward(u) {
		if r.MixKey == mixKey && (r.Last+1 == slot || len(u) >= maxSlotRanges) {
			u[index].First, u[index].Last = min(r.First, slot), max(r.Last, slot)
			return u
		}
	}
	return append(u, SlotRange{mixKey, slot, slot})
}

// claimSlot reports whether the slot's state has every tag that was ever admitted under mixKey, and records its use.
func (c *core) claimSlot(mixKey chain.Key, slot uint64) bool {
	state := c.getSlotState(slot)
	if slices.Contains(state.usedKeys, mixKey) {
		return true
	}
	if c.usedSlots.contains(mixKey, slot) {
		return false
	}
	state.usedKeys = append(state.usedKeys, mixKey)
	c.mutex.Lock()
	c.usedSlots = c.usedSlots.addSlot(mixKey, slot, c.state.Keys)
	c.mutex.Unlock()
	if c.config.OnUsedSlotsChange != nil {
		c.config.OnUsedSlotsChange()
	}
	return true
}

// GetUsedSlots returns Config.UsedSlots for the next process.
func (m *Mixer) GetUsedSlots() UsedSlots {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usedSlots
}
