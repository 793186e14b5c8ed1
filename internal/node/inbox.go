package node

import (
	"sync"

	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// maxPeerBytes bounds one peer's queued messages, so that a flood delays no other peer's.
	maxPeerBytes  = 8 << 20
	maxTotalBytes = 160 << 20
	// reservedPeerBytes are admitted beyond maxTotalBytes, which twenty faulty peers can fill.
	reservedPeerBytes = 256 << 10
	// messageCost is charged for each message, so that empty ones are bounded too.
	messageCost = 2048
)

type peerMessage struct {
	from    chain.ValidatorID
	linkKey chain.Key
	data    []byte
}

// inbox queues peers' messages for the replica's goroutine.
type inbox struct {
	wakeUp chan struct{}

	mutex      sync.Mutex
	messages   []peerMessage
	peerBytes  [chain.MaxValidators]int32
	totalBytes int
	dropCount  uint64
}

func (i *inbox) push(from chain.ValidatorID, linkKey chain.Key, data []byte) {
	cost := len(data) + messageCost
	i.mutex.Lock()
	if i.peerBytes[from] > maxPeerBytes || i.totalBytes > maxTotalBytes && i.peerBytes[from] > reservedPeerBytes {
		i.dropCount++
	} else {
		i.messages = append(i.messages, peerMessage{from, linkKey, data})
		i.peerBytes[from] += int32(cost)
		i.totalBytes += cost
	}
	i.mutex.Unlock()
	i.wake()
}

func (i *inbox) wake() {
	select {
	case i.wakeUp <- struct{}{}:
	default:
	}
}

func (i *inbox) takeAll() []peerMessage {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	messages := i.messages
	for _, message := range messages {
		i.peerBytes[message.from] = 0
	}
	i.messages, i.totalBytes = nil, 0
	return messages
}

func (i *inbox) getDropCount() uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.dropCount
}
