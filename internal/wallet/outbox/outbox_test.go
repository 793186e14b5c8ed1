package outbox

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const capacity = 100

// sender signs queued item sizes in order, as far as they fit.
type sender struct {
	Outbox
	queuedSizes  []int
	nextSequence uint64
}

func (s *sender) fillPacket(packet uint64) (sequences []uint64, firstSequence uint64) {
	items, firstSequence := s.Fill(packet, capacity, func(freeBytes int) (items []Item) {
		for ; len(s.queuedSizes) > 0 && s.queuedSizes[0] <= freeBytes; s.queuedSizes = s.queuedSizes[1:] {
			items = append(items, Item{s.nextSequence, make([]byte, s.queuedSizes[0])})
			freeBytes -= s.queuedSizes[0]
			s.nextSequence++
		}
		return items
	})
	size := 0
	for _, item := range items {
		sequences, size = append(sequences, item.Sequence), size+len(item.Data)
	}
	if size > capacity {
		panic("packet exceeds its capacity")
	}
	return sequences, firstSequence
}

func TestPacketContents(t *testing.T) {
	type step struct {
		queue       []int
		expected    []uint64
		resolvedEnd uint64
	}
	for name, steps := range map[string][]step{
		"a confirmed item is repeated once": {{[]int{10}, []uint64{0}, 1}, {nil, []uint64{0}, 1}, {nil, nil, 0}},
		"an unconfirmed item stays":         {{[]int{10}, []uint64{0}, 0}, {nil, []uint64{0}, 0}, {nil, []uint64{0}, 0}},
		"full items do not wait":            {{[]int{90, 90, 90}, []uint64{0}, 1}, {nil, []uint64{1}, 2}, {nil, []uint64{2}, 3}},
		"a lost full item precedes new ones": {
			{[]int{90, 90, 90}, []uint64{0}, 0}, {nil, []uint64{1}, 0}, {nil, []uint64{0}, 2}, {nil, []uint64{1}, 2}, {nil, []uint64{2}, 3},
		},
		"the previous packet precedes older items": {
			{[]int{40}, []uint64{0}, 0}, {[]int{40}, []uint64{0, 1}, 0}, {[]int{40}, []uint64{1, 2}, 0}, {nil, []uint64{0, 2}, 0},
		},
	} {
		var s sender
		for index, step := range steps {
			packet := uint64(index + 1)
			s.queuedSizes = append(s.queuedSizes, step.queue...)
			if sequences, _ := s.fillPacket(packet); !slices.Equal(sequences, step.expected) {
				t.Errorf("%s: packet %d holds %v, expected %v", name, packet, sequences, step.expected)
			}
			s.Resolve(step.resolvedEnd, packet)
		}
	}
}

// Two phones get the same replies, one of them a packet later. Their packets must be equal,
// and everything must execute once losses stop.
func TestContentsIgnoreThePreviousReplyAndEverythingExecutes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const lossyPacketCount, packetCount = 30, 200
		var prompt, delayed sender
		var executedEnd, delayedEnd uint64
		for packet := uint64(1); packet <= packetCount; packet++ {
			isLost, isReplyLost := false, false
			if packet <= lossyPacketCount {
				sizes := rapid.SliceOfN(rapid.IntRange(10, capacity), 0, 2).Draw(t, "sizes")
				prompt.queuedSizes, delayed.queuedSizes = append(prompt.queuedSizes, sizes...), append(delayed.queuedSizes, sizes...)
				isLost, isReplyLost = rapid.Bool().Draw(t, "lost"), rapid.Bool().Draw(t, "reply lost")
			}
			sequences, firstSequence := prompt.fillPacket(packet)
			delayedSequences, delayedFirst := delayed.fillPacket(packet)
			if !slices.Equal(sequences, delayedSequences) || firstSequence != delayedFirst {
				t.Fatalf("packet %d holds %v from %d, but %v from %d with a late reply", packet, sequences, firstSequence, delayedSequences, delayedFirst)
			}
			delayed.Resolve(delayedEnd, packet-1)
			delayedEnd = 0
			// The ledger here keeps no pool: an item after a gap is discarded.
			for !isLost && slices.Contains(sequences, executedEnd) {
				executedEnd++
			}
			if !isLost && !isReplyLost && len(sequences) > 0 {
				prompt.Resolve(executedEnd, packet)
				delayedEnd = executedEnd
			}
		}
		if len(prompt.queuedSizes) > 0 || executedEnd != prompt.nextSequence || len(prompt.entries) > 0 {
			t.Fatalf("%d of %d items executed; %d are queued and %d retained", executedEnd, prompt.nextSequence, len(prompt.queuedSizes), len(prompt.entries))
		}
	})
}
