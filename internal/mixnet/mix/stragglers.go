package mix

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// A batch waits up to a timeout for its last bundles. These rules keep a few mixes from using that timeout in every
// slot.
const (
	// One in stragglerDivisor mixes of a layer, and at least one, count as stragglers once all others have delivered.
	stragglerDivisor = 16
	// A mix waits for one straggler this share of the reply drain per slot, on average.
	stragglerAllowancePercent = 28
	// Faulty exits can make an honest middle late, and it must not lose its replies for that. So once its debt exceeds
	// this share, entries ask it to release, and it then stops waiting for those exits.
	releaseRequestPercent = 20
	// Faulty entries can ask at any time, so a middle still waits this share after half of its bundles. That is less than
	// its allowance at the entries.
	requestedWaitPercent = 20
	// A mix whose last bundle missed the timeout gets this share until a bundle is in time again.
	missedAllowancePercent = 12
	// A distant mix is one round trip late in every slot, so its allowances are at least this share of that round trip.
	roundTripAllowancePercent = 125
	// A lone straggler that answers no ping gets one in unheardWaitDivisor parts of a slot.
	unheardWaitDivisor, pingInterval = 20, 100 * time.Millisecond
)

// Links is what the Mixer needs of the transport to tell a failed peer from a slow one.
type Links interface {
	// Ping asks for an acknowledgement, ahead of all queued messages.
	Ping(to chain.ValidatorID)
	// GetLastHeard returns the time of the last datagram from id.
	GetLastHeard(id chain.ValidatorID) time.Time
	GetRTT(id chain.ValidatorID) time.Duration
}

// bundleRecord is what a mix remembers of another's bundles.
type bundleRecord struct {
	hasMissed bool
	// debt is the wait for this mix beyond its allowances.
	debt time.Duration
}

// isDelivering is the local answer to whether a packet for id would get through.
func (b *batcher) isDelivering(batch *replyBatch, id chain.ValidatorID) bool {
	return b.state.Directory.Live.Has(id) && !b.suspects.Has(id) && !b.getRecord(batch, id).hasMissed
}

// getStragglerDeadline returns when to stop waiting for pending, or zero if only the batch's timeout applies.
func (b *batcher) getStragglerDeadline(now time.Time, batch *replyBatch, pending chain.Bitmap) (deadline time.Time) {
	// If the punctual bundles answer no probe, the stragglers may be the only honest mixes.
	if b.prober.hasLostAll {
		return time.Time{}
	}
	if batch.stragglersSince.IsZero() {
		pendingCount := 0
		for id := range pending.All() {
			if b.isDelivering(batch, id) {
				pendingCount++
			}
		}
		if pendingCount > max(1, batch.expected.Count()/stragglerDivisor) {
			return time.Time{}
		}
		batch.stragglersSince, batch.stragglers, batch.nextPingAt = now, pending, now.Add(pingInterval/2)
		b.requestReleases(now, batch)
	}
	for id := range pending.All() {
		record := b.getRecord(batch, id)
		wait := b.getBatchTimeout() - record.debt
		if record.hasMissed {
			wait = b.computeAllowance(id, missedAllowancePercent)
		}
		if b.isLoneAndUnheard(batch, id) {
			wait = min(wait, b.getParameters().BlockInterval/unheardWaitDivisor+b.getReplyDrain()-b.getParameters().ReplyDrain)
		}
		deadline = gridtimer.Latest(deadline, batch.stragglersSince.Add(wait))
	}
	return deadline
}

func (b *batcher) listCutPeers() chain.Bitmap {
	return b.state.Directory.CutLinks.ListCutPeers(b.state.Self)
}

// keepProbesOpen returns circuits without the probes on cut links whose bundles are missing. No reply waits for such a
// link, but it must be restored once its bundles are within a straggler's allowance.
func (b *batcher) keepProbesOpen(now time.Time, state *slotState, batch *replyBatch, circuits []*circuit) []*circuit {
	missing := b.listCutPeers().Subtract(batch.complete)
	batch.releasedAt = now
	return slices.DeleteFunc(circuits, func(upstream *circuit) bool {
		if upstream.probe == nil || !missing.Has(upstream.nextKey.next) {
			return false
		}
		upstream.probe.outcome, state.circuits[upstream.nextKey] = probeLate, upstream
		batch.openProbes = append(batch.openProbes, upstream)
		return true
	})
}

// finishOpenProbes evaluates the open probes on the link to from, whose bundle has arrived.
func (b *batcher) finishOpenProbes(at time.Time, batch *replyBatch, from chain.ValidatorID) {
	if len(batch.openProbes) > 0 && at.Sub(batch.releasedAt) <= b.computeAllowance(from, stragglerAllowancePercent) {
		b.releaseProbes(at, batch, slices.DeleteFunc(slices.Clone(batch.openProbes), func(upstream *circuit) bool {
			return upstream.nextKey.next != from
		}))
	}
}

// isLoneAndUnheard reports whether straggler id has answered no ping, and may be the only operator to have failed.
func (b *batcher) isLoneAndUnheard(batch *replyBatch, id chain.ValidatorID) bool {
	isLone := batch.stragglers.Count() <= max(1, len(b.getRoster().Layer(b.layer+1))/stragglerDivisor)
	return b.config.Links != nil && isLone && b.config.Links.GetLastHeard(id).Before(batch.stragglersSince)
}

// pingStragglers pings those for which isLoneAndUnheard holds, and returns when to call it again, or zero.
func (b *batcher) pingStragglers(now time.Time, batch *replyBatch) time.Time {
	if now.Before(batch.nextPingAt) {
		return batch.nextPingAt
	}
	batch.nextPingAt = time.Time{}
	for id := range batch.stragglers.Subtract(batch.complete).All() {
		if b.isLoneAndUnheard(batch, id) {
			b.config.Links.Ping(id)
			batch.nextPingAt = now.Add(pingInterval)
		}
	}
	return batch.nextPingAt
}

func (b *batcher) requestReleases(now time.Time, batch *replyBatch) {
	for id := range batch.stragglers.All() {
		isInDebt := b.getRecord(batch, id).debt > b.getReplyDrain()*releaseRequestPercent/100
		if isInDebt && b.getLayer(id) == chain.LayerMiddle {
			b.sendAt(now, id, message.ReleaseRequest{Slot: batch.label.Slot, Cohort: batch.label.Cohort})
		}
	}
}

// requestOverdueReleases makes an entry ask all pending middles once, a third of its timeout before the end. It returns
// when that is due, or zero.
func (b *batcher) requestOverdueReleases(now time.Time, batch *replyBatch) time.Time {
	if batch.timeoutAt.IsZero() || batch.hasRequestedAll {
		return time.Time{}
	}
	if requestAt := batch.timeoutAt.Add(-b.getBatchTimeout() / 3); now.Before(requestAt) {
		return requestAt
	}
	batch.hasRequestedAll = true
	for id := range b.listPending(batch).All() {
		b.sendAt(now, id, message.ReleaseRequest{Slot: batch.label.Slot, Cohort: batch.label.Cohort})
	}
	return time.Time{}
}

// getRequestedReleaseTime returns zero unless most of the entries in use have asked this middle to release, and half of
// its bundles have arrived. Those senders can all be faulty, so the wait starts only once this mix has the block, or
// they hold a third of the stake.
func (b *batcher) getRequestedReleaseTime(batch *replyBatch) time.Time {
	if batch.releaseRequesters == (chain.Bitmap{}) {
		return time.Time{}
	}
	entries := b.selectRouted(chain.LayerEntry, b.listMixes())
	if 2*entries.Intersect(batch.releaseRequesters).Count() <= entries.Count() {
		return time.Time{}
	}
	return b.getRequestedWaitEnd(batch)
}

// getRequestedWaitEnd returns when this middle stops waiting for exits on behalf of the entries that have asked, or zero.
func (b *batcher) getRequestedWaitEnd(batch *replyBatch) time.Time {
	if batch.halfCompleteAt.IsZero() {
		return time.Time{}
	}
	startAt := batch.dueAt
	if honestAt := b.findHonestSenderTime(batch); !honestAt.IsZero() {
		startAt = gridtimer.Earliest(startAt, gridtimer.Latest(honestAt, batch.halfCompleteAt))
	}
	if startAt.IsZero() {
		return time.Time{}
	}
	return startAt.Add(b.getReplyDrain() * requestedWaitPercent / 100)
}

// findHonestSenderTime returns the arrival of the bundle that brings the senders of release requests and bundles to a
// third of the stake, or zero.
func (b *batcher) findHonestSenderTime(batch *replyBatch) time.Time {
	roster, senders := b.getRoster(), batch.releaseRequesters
	for _, bundle := range batch.arrivals {
		senders.Set(bundle.from)
		if roster.IncludesHonest(roster.SumStake(senders)) {
			return bundle.at
		}
	}
	return time.Time{}
}

// computeAllowance returns drainPercent of the reply drain, or more for a distant mix whose round trip does not exclude it.
func (b *batcher) computeAllowance(id chain.ValidatorID, drainPercent time.Duration) time.Duration {
	allowance := b.getReplyDrain() * drainPercent / 100
	if b.config.Links == nil {
		return allowance
	}
	roundTrip := min(b.config.Links.GetRTT(id), peerwatch.MaxRoundTrip)
	return min(max(allowance, roundTrip*roundTripAllowancePercent/100), b.getBatchTimeout())
}

// chargeWait ends the wait for the bundle of id.
func (b *batcher) chargeWait(now time.Time, batch *replyBatch, id chain.ValidatorID) {
	record, allowance := b.getRecord(batch, id), b.computeAllowance(id, stragglerAllowancePercent)
	if batch.stragglers.Has(id) {
		record.debt += now.Sub(batch.stragglersSince)
	}
	record.debt = min(max(record.debt-allowance, 0), b.getBatchTimeout()-allowance)
}

// getBatchTimeout counts from when half of the bundles have arrived, so it holds at any load. An entry's is longer,
// since it includes a middle's.
func (b *batcher) getBatchTimeout() time.Duration {
	timeout := b.getReplyDrain()
	if b.getLayer(b.state.Self) == chain.LayerEntry {
		return timeout + timeout/2
	}
	return timeout
}

// getReplyDrain lengthens ReplyDrain once a slot's replies take a noticeable time to upload. The blocks are then large too, and
// honest exits differ by a second in when they have executed one.
func (b *batcher) getReplyDrain() time.Duration {
	drain := b.getParameters().ReplyDrain
	return drain + 2*max(0, b.computeUplinkTime(b.lastReplyCount*message.ReplySize)-drain/6)
}
