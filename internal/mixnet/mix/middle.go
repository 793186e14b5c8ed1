package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// middle forwards outer packets within the quotas of their entries, and masks their replies.
type middle struct {
	*core
	batcher        *batcher
	concentrations chain.ValidatorTable[concentration]
}

func (m *middle) forwardWithinPairQuota(ready time.Time, upstream *circuit, packet *arrivedPacket) dropReason {
	state := m.getSlotState(uint64(packet.Label.Slot))
	if packet.Label.IsBatched && !m.takeCapacityShare(state, packet.from) {
		return dropPeerQuota
	}
	next := chain.ValidatorID(packet.Instruction.Next)
	key := [2]chain.ValidatorID{packet.from, next}
	pair, isDrawn := state.pairs[key]
	if !isDrawn {
		pair.quota = m.limits.drawPairQuota(m.random.Rand, packet.from, m.getLayer(next))
	}
	pair.packetCount++
	if packet.Label.IsBatched {
		pair.batchedCount++
	}
	state.pairs[key] = pair
	if pair.packetCount > pair.quota {
		return dropPairQuota
	}
	if packet.Label.IsBatched {
		isMarked := m.recordPairCount(packet.from, pair.batchedCount)
		if !m.admitToLink(state, next, isMarked) {
			return dropCongestedLink
		}
	}
	return m.forward(ready, next, upstream, packet.Content)
}

// takeCapacityShare counts a batched packet at a middle, and reports whether sender is within its quota for the slot
// that the packet names. Message counts restart at the boundary.
func (m *middle) takeCapacityShare(state *slotState, sender chain.ValidatorID) bool {
	count := state.batchedCounts.Get(sender)
	*count++
	if *count <= m.limits.reservedShare && m.limits.mixes.Has(sender) {
		state.usedReserveCount++
	}
	return *count <= m.limits.byPeer[sender]
}

// maskReplies adds a middle's layer to the reply of each circuit, or to a dummy.
func (m *middle) maskReplies(circuits []*circuit) {
	for _, upstream := range circuits {
		if upstream.reply == nil {
			m.statistics.DummyReplies++
			upstream.reply = make([]byte, message.ReplySize)
		}
		upstream.key.Mask(upstream.reply)
	}
}

func (m *middle) handleReleaseRequest(from chain.ValidatorID, request message.ReleaseRequest) {
	state := m.slots[uint64(request.Slot)]
	if state == nil || m.layer != chain.LayerMiddle {
		return
	}
	for _, batch := range state.batches {
		if batch.label.Cohort.GetLeaves()&request.Cohort.GetLeaves() != 0 {
			batch.releaseRequesters.Set(from)
		}
	}
}

// advanceWait sends the entries that have asked this middle their bundles, within its allowance at them. At the
// latest that is one timeout after its execution, since most exits can withhold theirs. Honest exits may also be that late, so the other entries' replies stay in the batch.
// It returns when that is due, or zero.
func (m *middle) advanceWait(now time.Time, batch *replyBatch) time.Time {
	entries := m.getRoster().GetLayerSet(chain.LayerEntry)
	requesters := batch.releaseRequesters.Intersect(entries).Subtract(batch.servedRequesters)
	if requesters == (chain.Bitmap{}) || batch.executedAt.IsZero() {
		return time.Time{}
	}
	dueAt := gridtimer.Earliest(batch.executedAt.Add(m.batcher.getBatchTimeout()), m.batcher.getRequestedWaitEnd(batch))
	if now.Before(dueAt) {
		return dueAt
	}
	var circuits []*circuit
	for _, upstream := range batch.circuits {
		if upstream.probe == nil && requesters.Has(upstream.previous) {
			circuits = append(circuits, upstream)
		}
	}
	batch.servedRequesters = batch.servedRequesters.Union(requesters)
	m.maskReplies(circuits)
	m.sendBundles(batch.label, circuits, requesters)
	return time.Time{}
}

func (m *middle) getEarliestRelease(slot uint64) time.Time {
	return m.getSlotStart(slot).Add(m.getParameters().HandoffOffset)
}

func (m *middle) releaseBatch(now time.Time, batch *replyBatch, circuits []*circuit) {
	m.statistics.ReleaseTimes = ReleaseTimes{Middle: now.Sub(m.getSlotStart(uint64(batch.label.Slot)))}
	circuits = slices.DeleteFunc(circuits, func(upstream *circuit) bool { return batch.servedRequesters.Has(upstream.previous) })
	m.maskReplies(circuits)
	m.sendBundles(batch.label, circuits, m.listPreviousHops().Subtract(batch.servedRequesters))
}
