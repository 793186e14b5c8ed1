package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// A slot's frames wait for the commit, and those that meet the next slot's packets wait for these too. Two-thirds of a
// frame is the reply, which is known before the commit. So a loaded entry whose uplink would idle until then sends the
// replies ahead, one cohort at a time, and the beacons follow alone.
//
// Invariant: every phone of a cohort gets the same kinds of frame. See journal/early-replies.md.
const (
	// A second frame costs a phone about 100 B, so replies leave early only if a slot's take minEarlyLoadPermille of it.
	minEarlyLoadPermille = 100
	// Those of one cohort may delay the first beacons by maxEarlyBatchPermille of a slot.
	maxEarlyBatchPermille = 30
	// The next cohort is queued once fewer than earlyQueueSize frames remain, which is checked every earlyPollInterval.
	earlyQueueSize, earlyPollInterval = 64, 8 * time.Millisecond
)

// advanceEarlyReplies sends the replies of a complete batch that waits only for its block. It returns when to try
// again, or zero.
func (e *entry) advanceEarlyReplies(now time.Time, batch *replyBatch) time.Time {
	slot, permille := uint64(batch.label.Slot), e.getParameters().BlockInterval/1000
	replyTime := e.computeUplinkTime(message.ReplySize + frameOverhead)
	switch isRelaying := e.config.IsRelayingToQuorum; {
	case batch.hasEarlyReplies || e.beacon.Header.Slot >= slot,
		replyTime*time.Duration(e.getSlotState(slot).batchedCount) < minEarlyLoadPermille*permille,
		replyTime*time.Duration(len(batch.circuits)) > maxEarlyBatchPermille*permille,
		e.batcher.listPending(batch).Count() > 0:
		return time.Time{}
	case len(e.paced) >= earlyQueueSize || isRelaying != nil && isRelaying():
		return now.Add(earlyPollInterval)
	}
	batch.hasEarlyReplies = true
	e.statistics.EarlyBatches++
	e.visitRecipients(batch, batch.circuits, func(states []*phoneState) {
		for _, state := range states {
			for path := range max(1, len(state.circuits)) {
				reply, tag := e.takeReply(state, path)
				e.queuePacedFrame(state.phone, message.Downlink{Reply: reply, Tag: tag})
			}
		}
	})
	return time.Time{}
}
