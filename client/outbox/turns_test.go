package outbox

import (
	"testing"

	"pgregory.net/rapid"
)

// No item is ever resolved. The own group has more items than fit a packet.
func TestEveryCarriedItemAndTheOwnGroupKeepGettingTurns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const packetCount, ownCount = 600, 3
		var s sender
		for id := range uint64(ownCount) {
			s.Put(Item{ID: id, Data: make([]byte, capacity)})
		}
		groups := rapid.SliceOfN(rapid.IntRange(1, 4), 1, 12).Draw(t, "groups")
		for index, group := range groups {
			sendCount := rapid.IntRange(0, maxPromptSends).Draw(t, "send count")
			s.Put(Item{Group: Group(group), ID: uint64(ownCount + index), Data: make([]byte, capacity), SendCount: sendCount})
		}
		lastPackets, lastOwnPacket := make([]int, len(groups)), 0
		for packet := 1; packet <= packetCount; packet++ {
			for _, id := range s.fillPacket(uint64(packet)) {
				if id < ownCount {
					lastOwnPacket = packet
				} else {
					lastPackets[id-ownCount] = packet
				}
			}
			if packet-lastOwnPacket > MaxOwnWait {
				t.Fatalf("the own group had no packet from %d to %d", lastOwnPacket+1, packet)
			}
			for index, lastPacket := range lastPackets {
				if packet-lastPacket > len(groups)*unansweredSendCount*unansweredPeriod {
					t.Fatalf("item %d had no packet from %d to %d", index, lastPacket+1, packet)
				}
			}
		}
	})
}
