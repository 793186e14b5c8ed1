package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// The functions in this file are the only differences between the two schedules inside a validator.
// They take and return network times. The privacy audit calls them too.

// GetEntryDeparture returns when the entry forwards a phone's payload packet with label. Under the slotted
// schedule the result does not depend on arrival, and a packet that arrives after it is dropped.
func GetEntryDeparture(genesis *chain.Genesis, label onion.Label, arrival time.Time, delay time.Duration) (departure time.Time, inTime bool) {
	if genesis.Parameters.Schedule != chain.ScheduleSlotted {
		return arrival.Add(delay), true
	}
	start := genesis.GetSlotStart(uint64(label.Slot))
	inTime = !arrival.After(start.Add(delay - label.Cohort.GetOffset(genesis.Parameters.BlockInterval)))
	return start.Add(getDepartureOffset(genesis, label, delay)), inTime
}

// getDepartureOffset returns when an entry forwards a batched packet, from the start of its slot. The packets of all
// cohorts but the last, which the hand-off waits for, leave on a grid so that they share datagrams.
func getDepartureOffset(genesis *chain.Genesis, label onion.Label, delay time.Duration) time.Duration {
	const gridPointsPerSlot = 300
	offset := label.Cohort.GetOffset(genesis.Parameters.BlockInterval)
	if offset == 0 {
		return delay
	}
	step := genesis.Parameters.BlockInterval / gridPointsPerSlot
	return (delay + step - 1).Truncate(step) - offset
}

// GetAnswerSlot returns the slot whose block, or deadline, makes the exit answer a payload packet for
// slot whose last delay ends at ready.
func GetAnswerSlot(genesis *chain.Genesis, handoffOffset time.Duration, slot uint64, ready time.Time) uint64 {
	if genesis.Parameters.Schedule == chain.ScheduleSlotted {
		return slot
	}
	return genesis.GetSlot(ready.Add(-handoffOffset)) + 1
}

// HoldsReplies reports whether the replies to a slot's payload packets return as one batch.
// Otherwise each reply leaves after its own delay.
func HoldsReplies(genesis *chain.Genesis) bool {
	return genesis.Parameters.Schedule == chain.ScheduleSlotted
}
