package mix

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// A mix keeps each batched packet until its reply has arrived. If the next hop falls silent before that, it sends all
// of that link's packets to the hop's alternative, which answers them in the same order (wave.go).
//
// Invariant: only silence causes a resend, and it covers the whole link. The fate of a single packet changes nothing.
// See journal/alternative-mixes.md.

// transfer is the packets for one hop, on their way through that hop or one of its alternatives.
type transfer struct {
	// header names the slot and the mix whose failure caused the transfer.
	header   message.Resend
	circuits []*circuit
	// recipients holds the hop and its alternatives. The one at rank has the packets.
	recipients []chain.ValidatorID
	rank       int
	// unansweredCount counts the messages to that recipient.
	unansweredCount int
}

// sentResend is one message of a transfer.
type sentResend struct {
	transfer *transfer
	rank     int
	circuits []*circuit
}

func (t *transfer) isOpen() bool { return t.unansweredCount > 0 }

// startTransfer sends circuits to the first of hop and its alternatives that seems to work, from firstRank on.
func (m *Mixer) startTransfer(
	header message.Resend,
	hop chain.ValidatorID,
	firstRank int,
	circuits []*circuit,
) *transfer {
	slices.SortFunc(circuits, func(a, b *circuit) int { return bytes.Compare(a.parcel, b.parcel) })
	alternatives := route.ListAlternatives(m.getRoster(), hop, uint64(header.Slot))
	started := &transfer{header: header, circuits: circuits, recipients: slices.Insert(alternatives, 0, hop)}
	m.sendTransfer(started, firstRank)
	return started
}

// sendTransfer closes t if no recipient from firstRank on is left.
func (m *Mixer) sendTransfer(t *transfer, firstRank int) {
	state := m.getSlotState(uint64(t.header.Slot))
	usable := m.state.Directory.Live.Subtract(m.suspects).Subtract(m.detector.silent).Subtract(state.bypassed)
	usable = usable.Intersect(m.getRoster().GetLayerSet(m.layer + 1)) // A block may have moved the hop to another layer.
	t.rank, t.unansweredCount = firstRank, 0
	for t.rank < len(t.recipients) && !usable.Has(t.recipients[t.rank]) {
		t.rank++
	}
	if t.rank == len(t.recipients) {
		m.statistics.AbandonedPackets += uint64(len(t.circuits))
		return
	}
	remaining := t.circuits
	for isLast := false; !isLast; { // An empty message is sent too: the recipient counts the senders.
		part := remaining[:min(len(remaining), message.MaxBundleReplies)]
		remaining = remaining[len(part):]
		isLast = len(remaining) == 0
		resend := t.header
		resend.ID, resend.IsFinal = uint32(len(state.sentResends)), resend.IsFinal && isLast
		for _, upstream := range part {
			item := message.WrappedPacket{Wrap: upstream.parcel.GetWrap(t.rank), Packet: upstream.parcel.GetPacket()}
			resend.Items = append(resend.Items, item)
		}
		if len(part) > 0 {
			t.unansweredCount++
		}
		state.sentResends = append(state.sentResends, sentResend{t, t.rank, part})
		m.statistics.ResentPackets += uint64(len(part))
		m.config.SendBundle(t.recipients[t.rank], resend.Encode())
	}
}

func (m *Mixer) handleResendReplies(from chain.ValidatorID, replies message.ResendReplies) dropReason {
	state := m.slots[uint64(replies.Slot)]
	if state == nil || uint64(replies.ID) >= uint64(len(state.sentResends)) {
		return dropUnknownCircuit
	}
	sent := &state.sentResends[replies.ID]
	if sent.transfer.recipients[sent.rank] != from || len(replies.Items) != len(sent.circuits) ||
		len(sent.circuits) == 0 {
		return dropUnknownCircuit
	}
	for index, upstream := range sent.circuits {
		if upstream.reply == nil {
			upstream.reply = replies.Items[index]
		}
	}
	sent.circuits = nil
	if sent.rank == sent.transfer.rank {
		sent.transfer.unansweredCount--
	}
	return ""
}

// advanceFailover finds the silent mixes among those that the current slot waits for, resends their packets, and
// returns the next deadline.
func (m *Mixer) advanceFailover(now time.Time) time.Time {
	if m.config.Links == nil || !HoldsReplies(m.config.Genesis) {
		return time.Time{}
	}
	layer := m.getLayer(m.state.Self)
	if layer == 0 {
		return time.Time{}
	}
	if layer == chain.LayerExit {
		return m.advanceHandoffHold(now)
	}
	state := m.getSlotState(m.currentSlot)
	var watched chain.Bitmap
	if m.isAwaitingBundles(&state.batch) {
		watched = m.listPending(&state.batch).Union(state.batch.failed.Subtract(state.batch.complete))
	}
	for _, open := range state.listOpenTransfers() {
		watched.Set(open.recipients[open.rank])
	}
	deadline := m.detectSilence(now, watched)
	for _, open := range state.listOpenTransfers() {
		if m.detector.silent.Has(open.recipients[open.rank]) {
			m.sendTransfer(open, open.rank+1)
		}
	}
	if m.isAwaitingBundles(&state.batch) {
		m.resendSilentLinks(&state.batch)
	}
	return gridtimer.Earliest(deadline, m.advanceWaves(now, state))
}

// isAwaitingBundles is false at a mix that no phone routes through.
func (m *Mixer) isAwaitingBundles(batch *replyBatch) bool {
	mixes := m.listMixes()
	return !batch.isReleased && (mixes.Has(m.state.Self) || len(batch.circuits) > 0)
}

// resendSilentLinks also resends what has arrived for a failed hop since its last transfer.
func (m *Mixer) resendSilentLinks(batch *replyBatch) {
	for hop := range m.listPending(batch).Intersect(m.detector.silent).All() {
		circuits := batch.unresent[hop]
		if batch.failed.Has(hop) && len(circuits) == 0 {
			continue
		}
		delete(batch.unresent, hop)
		batch.failed.Set(hop)
		header := message.Resend{Slot: uint32(m.currentSlot), Failed: hop}
		batch.transfers = append(batch.transfers, m.startTransfer(header, hop, 1, circuits))
	}
}

// listReplaced returns the failed hops that batch no longer waits for. A hop with fewer than all alternatives may have
// only stalled, and if most hops are silent the fault is this mix's link, so the batch gives up neither.
func (b *replyBatch) listReplaced() chain.Bitmap {
	replaced := b.failed
	if 2*replaced.Count() > b.expected.Count() {
		return chain.Bitmap{}
	}
	for _, t := range b.transfers {
		lacksAlternatives := t.rank == len(t.recipients) && t.rank <= onion.AlternativeCount
		if t.isOpen() || len(b.unresent[t.header.Failed]) > 0 || lacksAlternatives {
			replaced.Clear(t.header.Failed)
		}
	}
	return replaced
}

func (s *slotState) listOpenTransfers() (open []*transfer) {
	for _, t := range s.batch.transfers {
		if t.isOpen() && !s.batch.isReleased && !s.batch.complete.Has(t.header.Failed) {
			open = append(open, t)
		}
	}
	for _, sent := range s.waves {
		for _, t := range sent.transfers {
			if t.isOpen() {
				open = append(open, t)
			}
		}
	}
	return open
}
