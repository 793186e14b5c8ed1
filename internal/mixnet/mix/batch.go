package mix

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// replyBatch collects the replies to one slot's batched packets at a middle or an entry.
//
// Invariant: a mix releases a batch once, with exactly one reply for each packet that it forwarded, in an
// order that does not depend on theirs. So each link carries back as many replies as it carried packets, and
// no reply can be followed through a mix by its time or by its absence. See journal/reply-path.md.
type replyBatch struct {
	circuits      []*circuit
	messageCounts map[chain.ValidatorID]uint8
	// complete holds the mixes of the next layer whose bundles have arrived.
	complete chain.Bitmap
	// halfCompleteAt is when half of the expected bundles had arrived, or zero.
	halfCompleteAt time.Time
	isReleased     bool
}

func (b *replyBatch) recordMessage(from chain.ValidatorID, messageCount uint8) {
	if b.messageCounts == nil {
		b.messageCounts = make(map[chain.ValidatorID]uint8)
	}
	if b.messageCounts[from]++; b.messageCounts[from] >= messageCount {
		b.complete.Set(from)
	}
}

// advanceBatches releases the batches that are due and returns the next deadline. A late batch may still
// be open in the following slot.
func (m *Mixer) advanceBatches(now time.Time) (deadline time.Time) {
	layer := m.getLayer(m.state.Self)
	if !HoldsReplies(m.config.Genesis) || layer != chain.LayerEntry && layer != chain.LayerMiddle {
		return time.Time{}
	}
	for slot := max(m.currentSlot, 2) - 1; slot <= m.currentSlot; slot++ {
		state := m.slots[slot]
		if state == nil || state.batch.isReleased {
			continue
		}
		if releaseAt := m.getReleaseTime(now, slot, &state.batch, layer); now.Before(releaseAt) {
			deadline = gridtimer.Earliest(deadline, releaseAt)
			continue
		}
		if offset := now.Sub(m.getSlotStart(slot)); layer == chain.LayerEntry {
			m.statistics.ReleaseTimes = ReleaseTimes{Entry: offset}
			m.sendSlotFrames(now, state.batch.circuits)
		} else {
			m.statistics.ReleaseTimes = ReleaseTimes{Middle: offset}
			m.releaseMiddleBatch(slot, state.batch.circuits)
		}
		state.batch = replyBatch{isReleased: true}
		maps.DeleteFunc(state.circuits, func(_ circuitKey, upstream *circuit) bool { return upstream.label.IsBatched })
	}
	return deadline
}

// getReleaseTime waits for every live, unsuspected mix of the next layer. The timeout counts from when half
// of them have answered, so it holds at any load. An entry's is longer, since it includes a middle's.
func (m *Mixer) getReleaseTime(now time.Time, slot uint64, batch *replyBatch, layer int) time.Time {
	parameters, start := m.getParameters(), m.getSlotStart(slot)
	var expectedCount, completeCount int
	for _, id := range m.getRoster().Layer(layer + 1) {
		if batch.complete.Has(id) {
			completeCount++
		}
		if batch.complete.Has(id) || m.state.Directory.Live.Has(id) && !m.suspects.Has(id) {
			expectedCount++
		}
	}
	timeout := parameters.ReplyDrain
	if layer == chain.LayerEntry {
		timeout += timeout / 2
	}
	if batch.halfCompleteAt.IsZero() && completeCount > 0 && 2*completeCount >= expectedCount {
		batch.halfCompleteAt = now
	}
	releaseAt := start.Add(parameters.AnswerDeadline + timeout)
	if completeCount > 0 && completeCount == expectedCount {
		releaseAt = now
	} else if !batch.halfCompleteAt.IsZero() {
		releaseAt = batch.halfCompleteAt.Add(timeout)
	}
	earliest := start.Add(parameters.HandoffOffset)
	if layer == chain.LayerEntry && m.state.Proof.Header.Slot < slot {
		// The replies are useless without their block's certificate.
		earliest = start.Add(parameters.AnswerDeadline + parameters.ReplyDrain/2)
	}
	return gridtimer.Latest(releaseAt, earliest)
}

func (m *Mixer) releaseMiddleBatch(slot uint64, circuits []*circuit) {
	for _, upstream := range circuits {
		if upstream.reply == nil {
			m.statistics.DummyReplies++
			upstream.reply = make([]byte, message.ReplySize)
		}
		upstream.key.Mask(upstream.reply)
	}
	m.sendBundles(slot, circuits)
}

// sendBundles sends each circuit's reply to its previous hop, and a bundle to every live mix of the
// previous layer, so that none has to wait for a timeout.
func (m *Mixer) sendBundles(slot uint64, circuits []*circuit) {
	bundles := make(map[chain.ValidatorID][]message.Reply)
	for _, id := range m.getRoster().Layer(m.getLayer(m.state.Self) - 1) {
		if m.state.Directory.Live.Has(id) {
			bundles[id] = nil
		}
	}
	for _, upstream := range circuits {
		bundles[upstream.previous] = append(bundles[upstream.previous], message.Reply{CircuitID: upstream.previousID, Data: upstream.reply})
	}
	for to, items := range bundles {
		slices.SortFunc(items, func(a, b message.Reply) int { return cmp.Compare(a.CircuitID, b.CircuitID) })
		count := max(1, (len(items)+message.MaxBundleReplies-1)/message.MaxBundleReplies)
		for index := range count {
			m.config.SendBundle(to, message.Replies{
				Label: onion.Label{Slot: uint32(slot), IsBatched: true}, MessageCount: uint8(min(count, 255)),
				Items: items[index*len(items)/count : (index+1)*len(items)/count],
			}.Encode())
		}
	}
}
