package route

// A frame that misses its slot lets an observer rule the phone out for every account that paid in that
// slot. The lead suffices where losses are independent. On a link that loses packets in bursts it does not,
// so a phone that misses a second slot adds one timeout to its lead, and for longer each time. One miss is
// more often a stall. Real and cover packets count alike. See journal/phone-lead-time.md.
const (
	// FirstExtensionSlots is the length of the first extension.
	FirstExtensionSlots = 180
	extensionGrowth     = 4
	maxExtensionSlots   = 50_000
	// cleanSlots without a miss on the short lead end the count of misses.
	cleanSlots = 1000
)

// LeadExtension lasts for slotCount slots before endSlot. The zero value is inactive.
type LeadExtension struct{ endSlot, slotCount uint64 }

// IsActive reports whether the lead of the packet after slot is extended.
func (e *LeadExtension) IsActive(slot uint64) bool { return slot < e.endSlot }

// RecordMiss notes that the entry forwarded no packet of the phone in slot.
func (e *LeadExtension) RecordMiss(slot uint64) {
	if e.endSlot == 0 || slot > e.endSlot+cleanSlots {
		e.slotCount = 0
	} else if !e.IsActive(slot) {
		e.slotCount = min(max(e.slotCount*extensionGrowth, FirstExtensionSlots), maxExtensionSlots)
	}
	e.endSlot = slot + e.slotCount
}
