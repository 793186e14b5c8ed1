package node

import "testing"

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
