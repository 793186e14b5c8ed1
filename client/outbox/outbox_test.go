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

func (s *sender) fillPacket(packet uint64) (sequences []uint64) {
	source := Source{HasUnsigned: func() bool { return len(s.queuedSizes) > 0 }}
	source.SignItems = func(freeBytes, _ int) (items []Item) {
		for ; len(s.queuedSizes) > 0 && s.queuedSizes[0] <= freeBytes; s.queuedSizes = s.queuedSizes[1:] {
			items = append(items, Item{ID: s.nextSequence, Data: make([]byte, s.queuedSizes[0])})
			freeBytes -= s.queuedSizes[0]
			s.nextSequence++
		}
		return items
	}
	items := s.Fill(packet, func(Group) int { return capacity }, source)
	size := 0
	for _, item := range items {
		sequences, size = append(sequences, item.ID), size+len(item.Data)
		if item.Group != items[0].Group {
			panic("packet holds two groups")
		}
	}
	if size > capacity {
		panic("packet exceeds its capacity")
	}
	return sequences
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
			if sequences := s.fillPacket(packet); !slices.Equal(sequences, step.expected) {
				t.Errorf("%s: packet %d holds %v, expected %v", name, packet, sequences, step.expected)
			}
			for id := range step.resolvedEnd {
				s.Resolve(OwnGroup, id, packet)
			}
		}
	}
}

func TestGroupsTakeTurnsAndAnUnansweredOneBacksOff(t *testing.T) {
	s := sender{queuedSizes: []int{90, 90}}
	s.Put(Item{Group: 1, ID: 101, Data: make([]byte, 10)})
	s.Put(Item{Group: 2, ID: 102, Data: make([]byte, 10)})
	var sent []uint64
	for packet := uint64(1); packet <= 100; packet++ {
		for _, id := range s.fillPacket(packet) {
			if sent = append(sent, id); id != 102 {
				s.Resolve(Group(id/100), id, packet)
			}
		}
	}
	if expected := []uint64{0, 101, 102, 1}; !slices.Equal(sent[:4], expected) || len(sent) > 3+maxPromptSends+100/backoffPackets {
		t.Fatalf("packets held %v, expected %v and then few resends", sent, expected)
	}
}

func TestCodesOfOneSlotLeaveInTheOrderOfTheirArrival(t *testing.T) {
	var s sender
	s.fillPacket(1)
	expected := []uint64{7, 3, 5}
	for _, id := range expected {
		s.Put(Item{Group: Group(id), ID: id, Data: make([]byte, 10)})
	}
	if sent := slices.Concat(s.fillPacket(2), s.fillPacket(3), s.fillPacket(4)); !slices.Equal(sent, expected) {
		t.Errorf("packets held %v, expected %v", sent, expected)
	}
}

// Two phones get the same replies, one of them a packet later. Their packets must be equal,
// and everything must be resolved once losses stop.
func TestContentsIgnoreThePreviousReplyAndEverythingExecutes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const lossyPacketCount, packetCount, firstCarriedID = 30, 200, 1000
		var prompt, delayed sender
		var promptValue, delayedValue Lagged[uint64]
		var lateIDs []uint64
		groups := map[uint64]Group{}
		for packet := uint64(1); packet <= packetCount; packet++ {
			isLost := false
			if packet <= lossyPacketCount {
				sizes := rapid.SliceOfN(rapid.IntRange(10, capacity), 0, 2).Draw(t, "sizes")
				prompt.queuedSizes, delayed.queuedSizes = append(prompt.queuedSizes, sizes...), append(delayed.queuedSizes, sizes...)
				if item := (Item{Group: Group(rapid.IntRange(0, 3).Draw(t, "group")), ID: firstCarriedID + packet, Data: make([]byte, 30)}); item.Group != OwnGroup {
					groups[item.ID] = item.Group
					prompt.Put(item)
					delayed.Put(item)
				}
				isLost = rapid.Bool().Draw(t, "lost")
			}
			ids, delayedIDs := prompt.fillPacket(packet), delayed.fillPacket(packet)
			if !slices.Equal(ids, delayedIDs) || promptValue.Get(packet) != delayedValue.Get(packet) {
				t.Fatalf("packet %d holds %v, but %v with a late reply", packet, ids, delayedIDs)
			}
			for _, id := range lateIDs {
				delayed.Resolve(groups[id], id, packet-1)
				delayedValue.Set(id, packet-1)
			}
			if lateIDs = nil; !isLost {
				lateIDs = ids
			}
			for _, id := range lateIDs {
				prompt.Resolve(groups[id], id, packet)
				promptValue.Set(id, packet)
			}
		}
		if len(prompt.queuedSizes) > 0 || len(prompt.entries) > 0 {
			t.Fatalf("%d items are queued and %d retained", len(prompt.queuedSizes), len(prompt.entries))
		}
	})
}
