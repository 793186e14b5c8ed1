package client

import "time"

// A frame that misses its slot lets an observer rule the phone out for every account that paid in that
// slot. The lead suffices where losses are independent. On a link that loses packets in bursts it does not,
// so a phone that misses a second slot adds one timeout to its lead, and for longer each time. One miss is
// more often a stall. Real and cover packets count alike. See journal/phone-lead-time.md.
const (
	firstExtensionSlots = 180
	extensionGrowth     = 4
	maxExtensionSlots   = 50_000
	// cleanSlots without a miss on the short lead end the count of misses.
	cleanSlots = 1000
)

// leadExtension lasts for slotCount slots before endSlot. The zero value is inactive.
type leadExtension struct{ endSlot, slotCount uint64 }

func (e *leadExtension) isActive(slot uint64) bool { return slot < e.endSlot }

func (e *leadExtension) recordMiss(slot uint64) {
	if e.endSlot == 0 || slot > e.endSlot+cleanSlots {
		e.slotCount = 0
	} else if !e.isActive(slot) {
		e.slotCount = min(max(e.slotCount*extensionGrowth, firstExtensionSlots), maxExtensionSlots)
	}
	e.endSlot = slot + e.slotCount
}

// checkForMissedSlot reads the tag of a slot's frame, which is 0 if the entry forwarded no packet of this phone.
// The frame of a slot whose packet has not been sent, or has only just been sent, says nothing about it.
func (c *connection) checkForMissedSlot(now time.Time, source *session, tag uint8) {
	state, genesis := &c.schedule, c.genesis
	sinceBoundary := source.ToNetworkTime(now).Sub(genesis.GetSlotStart(state.lastSlot))
	if state.lastSession != source || sinceBoundary < genesis.Parameters.BlockInterval*lateProofPercent/100 {
		return
	}
	if state.lastSession = nil; tag == 0 {
		state.extension.recordMiss(state.lastSlot)
	}
}
