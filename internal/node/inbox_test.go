package node

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestFloodFromOnePeerDropsOnlyItsOwnMessages(t *testing.T) {
	var queue inbox
	for range 10_000 {
		queue.push(1, [32]byte{}, nil)
	}
	queue.push(2, [32]byte{}, []byte("vote"))
	messages := queue.takeAll()
	if last := messages[len(messages)-1]; last.from != 2 || len(messages) > maxPeerBytes/messageCost+2 || queue.getDropCount() == 0 {
		t.Fatalf("%d messages are queued, the last from validator %d", len(messages), last.from)
	}
	if queue.push(1, [32]byte{}, nil); len(queue.takeAll()) != 1 {
		t.Fatal("the flooding peer's quota was not restored")
	}
}

func TestFloodFromManyPeersLeavesRoomForOthers(t *testing.T) {
	for name, floodingCount := range map[string]chain.ValidatorID{"control": 10, "full queue": 30} {
		t.Run(name, func(t *testing.T) {
			var queue inbox
			for id := range floodingCount {
				for range 5000 {
					queue.push(id, [32]byte{}, nil)
				}
			}
			queue.push(floodingCount, [32]byte{}, []byte("vote"))
			messages := queue.takeAll()
			if last := messages[len(messages)-1]; last.from != floodingCount {
				t.Fatalf("the last message is from validator %d, expected %d", last.from, floodingCount)
			}
		})
	}
}
