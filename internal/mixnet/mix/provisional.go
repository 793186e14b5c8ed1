package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// While a batch waits for late mixes, a provisional release passes on the replies that have arrived. The batch's own
// release follows unchanged, so a late mix delays only its own replies.
//
// Invariant: each release has a reply for every circuit, under its own mask, and goes to all phones alike. A release of
// only the late replies would show an entry, or an observer of its links, which phones used the late mix. See
// journal/provisional-replies.md.
const (
	// The provisional release is due this share of the reply drain after half of the bundles have arrived. Healthy
	// mixes differ by less.
	middleProvisionalPercent, entryProvisionalPercent = 30, 24
	// A batch whose release is due within minProvisionalGain has no provisional one, as after the failure of one mix.
	minProvisionalGain = 200 * time.Millisecond
	// A second frame is a third of a phone's data in its slot. So an entry sends one in at most maxProvisionalBurst
	// slots in a row, and in one of provisionalIntervalSlots on average.
	provisionalIntervalSlots, maxProvisionalBurst = 16, 4
)

// provisionalRelease is a batch's state of that release.
type provisionalRelease struct {
	isSent bool
	// isOutdated means that a reply has arrived since then.
	isOutdated bool
	// senders holds the middles whose provisional bundles an entry has. halfReceivedAt is when half of the middles had
	// sent either kind of bundle.
	senders        chain.Bitmap
	halfReceivedAt time.Time
}

// provisionalBudget limits the slots in which an entry sends its phones two frames.
type provisionalBudget struct {
	limiter ratelimit.Limiter
	// isGranted applies to all cohorts of slot.
	slot      uint32
	isGranted bool
}

func (b *provisionalBudget) allowSlot(now time.Time, slot uint32, blockInterval time.Duration) bool {
	if slot > b.slot {
		b.slot, b.isGranted = slot, b.limiter.Allow(now, provisionalIntervalSlots*blockInterval, maxProvisionalBurst)
	}
	return slot == b.slot && b.isGranted
}

// canReleaseProvisionally is false if a slot's replies take a noticeable time to upload. A second copy would then delay
// the batch by more than a late mix does.
func (b *batcher) canReleaseProvisionally(batch *replyBatch) bool {
	replyCount := b.getSlotState(uint64(batch.label.Slot)).batchedCount
	return !batch.provisional.isSent && b.computeUplinkTime(replyCount*message.ReplySize) <= b.getParameters().ReplyDrain/6
}

func (b *batcher) recordProvisionalRelease(batch *replyBatch) {
	batch.provisional.isSent, batch.provisional.isOutdated = true, false
	b.statistics.ProvisionalReleases++
}

func (m *middle) advanceProvisional(now time.Time, batch *replyBatch) time.Time {
	if batch.halfCompleteAt.IsZero() || !m.batcher.canReleaseProvisionally(batch) {
		return time.Time{}
	}
	startAt := gridtimer.Latest(batch.halfCompleteAt, m.getEarliestRelease(uint64(batch.label.Slot)))
	if dueAt := startAt.Add(m.getParameters().ReplyDrain * middleProvisionalPercent / 100); now.Before(dueAt) {
		return dueAt
	}
	var circuits []*circuit
	for _, upstream := range batch.circuits {
		if upstream.probe == nil && !batch.servedRequesters.Has(upstream.previous) {
			masked := &circuit{previous: upstream.previous, previousID: upstream.previousID, reply: make([]byte, message.ReplySize)}
			copy(masked.reply, upstream.reply)
			upstream.key.MaskProvisional(masked.reply)
			circuits = append(circuits, masked)
		}
	}
	m.batcher.recordProvisionalRelease(batch)
	m.sendEncodedBundles(batch.label, circuits, m.listPreviousHops().Subtract(batch.servedRequesters), func(replies message.Replies) []byte {
		return message.ProvisionalReplies(replies).Encode()
	})
	return time.Time{}
}

// handleProvisionalReplies keeps the replies until those of the middle's bundle replace them. Nearly all provisional
// bundles are one message, so the first one counts for the whole.
func (e *entry) handleProvisionalReplies(from chain.ValidatorID, replies message.ProvisionalReplies) {
	state := e.slots[uint64(replies.Label.Slot)]
	if state == nil || e.layer != chain.LayerEntry {
		return
	}
	batch := state.getBatch(replies.Label.Cohort)
	batch.provisional.senders.Set(from)
	for _, item := range replies.Items {
		if upstream := state.circuits[circuitKey{from, item.CircuitID}]; upstream != nil && upstream.label.IsBatched && upstream.reply == nil {
			upstream.reply, batch.provisional.isOutdated = item.Data, true
		}
	}
}

// advanceProvisional sends the slot's frames early once every pending middle has sent a provisional bundle, or is late.
func (e *entry) advanceProvisional(now time.Time, batch *replyBatch) time.Time {
	if !e.batcher.canReleaseProvisionally(batch) {
		return time.Time{}
	}
	release, dueAt := &batch.provisional, e.getEarliestRelease(uint64(batch.label.Slot))
	missingCount := e.batcher.listPending(batch).Subtract(release.senders).Count()
	receivedCount := batch.complete.Union(release.senders).Intersect(batch.expected).Count()
	if release.halfReceivedAt.IsZero() {
		if receivedCount == 0 || receivedCount < missingCount {
			return time.Time{}
		}
		release.halfReceivedAt = now
	}
	if missingCount > 0 {
		dueAt = gridtimer.Latest(dueAt, release.halfReceivedAt.Add(e.getParameters().ReplyDrain*entryProvisionalPercent/100))
	}
	if now.Before(dueAt) {
		return dueAt
	}
	// Without the slot's block, no phone could verify its reply.
	hasBlock := e.beacon.Header.Slot >= uint64(batch.label.Slot)
	if !hasBlock || !e.provisionalBudget.allowSlot(now, batch.label.Slot, e.getParameters().BlockInterval) {
		return time.Time{}
	}
	var circuits []*circuit
	for _, upstream := range batch.circuits {
		if upstream.phone != nil {
			circuits = append(circuits, upstream)
		}
	}
	e.batcher.recordProvisionalRelease(batch)
	e.sendCohortFrames(now, batch, circuits)
	return time.Time{}
}

// sendFinalReplies follows a provisional release with a frame for every circuit, unless no reply has arrived since.
func (e *entry) sendFinalReplies(batch *replyBatch, circuits []*circuit) {
	if !batch.provisional.isOutdated {
		return
	}
	for _, upstream := range circuits {
		downlink := message.Downlink{Reply: upstream.reply, Tag: upstream.tag}
		if downlink.Reply == nil {
			downlink.Reply = dummyReply
		}
		e.queuePacedFrame(upstream.phone.phone, downlink)
	}
}
