package client

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A request is normally signed and stored in the Config.PrepareTime before its packet leaves. If the Store is too
// slow for that, the wallet builds the request earlier, and the packet takes it without waiting for any commit. The
// packet's time is the connection's either way.

// stagingCommitCount is the time that building takes, in commits: its own, and two that are queued before it.
const stagingCommitCount = 3

// queueMutex is a mutex that waiters get in the order of their arrival. Make it with a capacity of 1.
type queueMutex chan struct{}

func (m queueMutex) Lock()   { m <- struct{}{} }
func (m queueMutex) Unlock() { <-m }

// stagedRequest is the next packet's request, if isBuilt. Its mutex is taken before the wallet's.
type stagedRequest struct {
	mutex   queueMutex
	isBuilt bool
	packet  uint64
	request []byte
	// lastSendAt is the time of the previous packet.
	lastSendAt time.Time
}

// stageRequest runs a second or two before each packet.
func (w *wallet) stageRequest() {
	staged, parameters := &w.staged, &w.config.Network.genesis.Parameters
	staged.mutex.Lock()
	lastSendAt := staged.lastSendAt
	staged.mutex.Unlock()
	w.mutex.Lock()
	commitTime, prepareTime := w.account.CommitTime, cmp.Or(w.config.PrepareTime, DefaultPrepareTime)
	w.unlock()
	if commitTime <= prepareTime/2 {
		return
	}
	var delay time.Duration
	if parameters.Schedule == chain.ScheduleSlotted {
		delay = time.Until(lastSendAt.Add(parameters.BlockInterval - prepareTime - stagingCommitCount*commitTime))
	}
	time.AfterFunc(delay, func() {
		staged.mutex.Lock()
		defer staged.mutex.Unlock()
		if !staged.isBuilt && staged.lastSendAt.Equal(lastSendAt) {
			staged.isBuilt, staged.request = true, nil
			w.submitRequest(func(packet uint64, request []byte) { staged.packet, staged.request = packet, request })
		}
	})
}

// takeRequest gives submit the request of the packet that leaves at sendAt, unless that is cover.
func (w *wallet) takeRequest(sendAt time.Time, submit func(packet uint64, request []byte)) {
	staged := &w.staged
	staged.mutex.Lock()
	wasBuilt, packet, request := staged.isBuilt, staged.packet, staged.request
	staged.isBuilt, staged.request, staged.lastSendAt = false, nil, sendAt
	staged.mutex.Unlock()
	if !wasBuilt {
		w.submitRequest(submit)
	} else if request != nil {
		submit(packet, request)
	}
}
