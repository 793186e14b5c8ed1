package client

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A request is normally signed and stored in the Config.PrepareTime before its packet leaves. If the Store is too
// slow for that, the wallet builds the request earlier, and the packet takes it without waiting for any commit. The
// packet's time is the connection's either way. A request that misses its packet leaves in the next one, so the wallet
// makes progress however slow the Store is.

// stagingCommitCount is the time that building takes, in commits: its own, and two that are queued before it.
const stagingCommitCount = 3

// queueMutex is a mutex that waiters get in the order of their arrival. Make it with a capacity of 1.
type queueMutex chan struct{}

func (m queueMutex) Lock()   { m <- struct{}{} }
func (m queueMutex) Unlock() { <-m }

// stagedRequest passes one request at a time from the wallet to a packet. Its mutex is never held during a commit.
type stagedRequest struct {
	mutex      sync.Mutex
	isBuilding bool
	// builtAt is zero unless packet and request wait for the next packet. A nil request is cover.
	builtAt time.Time
	packet  uint64
	request []byte
	// lastSendAt is the time of the latest packet, and submit is that packet's until it has been called.
	lastSendAt time.Time
	submit     func(packet uint64, request []byte)
}

// beginBuilding reports whether the caller must build a request. The caller holds the mutex.
func (s *stagedRequest) beginBuilding() bool {
	if time.Since(s.builtAt) > maxBriefOutage {
		s.builtAt = time.Time{} // It would leave at the reconnection.
	}
	isIdle := !s.isBuilding && s.builtAt.IsZero()
	s.isBuilding = s.isBuilding || isIdle
	return isIdle
}

// finishBuilding is the argument of wallet.submitRequest.
func (s *stagedRequest) finishBuilding(packet uint64, request []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuilding, s.builtAt, s.packet, s.request = false, time.Now(), packet, request
	s.submitBuilt()
}

// submitBuilt gives a built request to a waiting packet, and keeps it if that packet has left.
func (s *stagedRequest) submitBuilt() {
	if s.submit == nil || s.builtAt.IsZero() {
		return
	}
	if s.request != nil {
		s.submit(s.packet, s.request)
	}
	s.submit = nil
	if s.request == nil || time.Now().Before(s.lastSendAt) {
		s.builtAt, s.request = time.Time{}, nil
	}
}

// stageRequest runs a second or two before each packet.
func (w *wallet) stageRequest() {
	staged, parameters := &w.staged, &w.config.Network.genesis.Parameters
	staged.mutex.Lock()
	lastSendAt := staged.lastSendAt
	staged.mutex.Unlock()
	w.mutex.Lock()
	commitTime, prepareTime := w.commitTime, cmp.Or(w.config.PrepareTime, DefaultPrepareTime)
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
		mustBuild := staged.lastSendAt.Equal(lastSendAt) && staged.beginBuilding()
		staged.mutex.Unlock()
		if mustBuild {
			w.submitRequest(staged.finishBuilding)
		}
	})
}

// takeRequest has submit called with the request of the packet that leaves at sendAt, unless that is cover.
func (w *wallet) takeRequest(sendAt time.Time, submit func(packet uint64, request []byte)) {
	staged := &w.staged
	staged.mutex.Lock()
	staged.lastSendAt, staged.submit = sendAt, submit
	mustBuild := staged.beginBuilding()
	staged.submitBuilt()
	staged.mutex.Unlock()
	if mustBuild {
		w.submitRequest(staged.finishBuilding)
	}
}

// submitRequest calls submit once, with the request of the next payload packet or nil for cover. Every transaction
// in it is durable.
func (w *wallet) submitRequest(submit func(packet uint64, request []byte)) {
	w.mutex.Lock()
	defer w.unlock()
	// The last reply has had a skipped slot to arrive, as it has the packet between two others.
	if w.link.CountSkippedSlots(time.Now().Add(-w.config.Network.genesis.Parameters.BlockInterval)) > 0 {
		w.packets.beginPacket()
	}
	w.packets.beginPacket()
	if w.hasFailed() {
		submit(w.packets.last, nil)
		return
	}
	w.deadlines.expireDeadlines()
	request := w.requests.buildRequest()
	if slices.ContainsFunc(w.book.Orders, w.outage.mayBeUnsent) {
		w.batch.stageAccount() // for OnlineAt
	}
	if w.book.HasUnstoredTransactions() && w.commit() != nil {
		submit(w.packets.last, nil)
		return
	}
	submit(w.packets.last, request)
	_ = w.commit() // Recorded in the wallet's failure.
}
