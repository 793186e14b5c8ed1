package route

// A frame that misses its slot lets an observer rule the phone out for every account that paid in that
// slot. The lead suffices where losses are independent. On a link that loses packets in bursts it does not,
// so a phone that sees a burst adds one timeout to its lead, and for longer each time. Real and cover packets
// count alike. See journal/phone-lead-time.md.
const (
	// FirstExtensionSlots is the length of the first extension.
	FirstExtensionSlots = 360
	extensionGrowth     = 8
	maxExtensionSlots   = 50_000
	// cleanSlots on the short lead without a burst or a miss end the growth.
	cleanSlots = 1000
)

// LeadExtension lasts for slotCount slots before endSlot. The zero value is inactive.
type LeadExtension struct{ endSlot, slotCount uint64 }

// IsActive reports whether the lead of the packet after slot is extended.
func (e *LeadExtension) IsActive(slot uint64) bool { return slot < e.endSlot }

func (e *LeadExtension) isClean(slot uint64) bool {
	return e.endSlot == 0 || slot > e.endSlot+cleanSlots
}

// RecordBurst notes that the link lost a frame and its first retransmissions, or their acknowledgements, in slot.
func (e *LeadExtension) RecordBurst(slot uint64) {
	if e.isClean(slot) {
		e.slotCount = 0
	}
	e.slotCount = min(max(e.slotCount*extensionGrowth, FirstExtensionSlots), maxExtensionSlots)
	e.endSlot = slot + e.slotCount
}

// RecordMiss notes that the entry forwarded no packet of the phone in slot. A first miss is more often a stall.
func (e *LeadExtension) RecordMiss(slot uint64) {
	if e.isClean(slot) {
		e.endSlot, e.slotCount = slot, 0
	} else {
		e.RecordBurst(slot)
	}
}
