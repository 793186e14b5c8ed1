package mix

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// A batch waits up to a timeout for its last bundles. These rules keep a few mixes from using that timeout in every slot.
const (
	// One in stragglerDivisor mixes of a layer, and at least one, count as stragglers once all others have delivered.
	stragglerDivisor = 16
	// stragglerAllowance is how long a middle waits for one exit per slot, on average, as a share of ReplyDrain.
	// An entry applies none: faulty exits can make an honest middle late.
	stragglerAllowancePercent = 25
	// A mix whose last bundle missed the timeout gets this share until a bundle is in time again.
	missedAllowancePercent = 12
)

// bundleRecord is what a mix remembers of another's bundles.
type bundleRecord struct {
	hasMissed bool
	// debt is the wait for this mix beyond its allowances.
	debt time.Duration
}

// isDelivering is the local answer to whether a packet for id would get through now.
func (m *Mixer) isDelivering(id chain.ValidatorID) bool {
	return m.state.Directory.Live.Has(id) && !m.suspects.Has(id) && !m.bundleRecords.Get(id).hasMissed
}

// getStragglerDeadline returns when to stop waiting for pending, or zero while too many bundles are missing.
func (m *Mixer) getStragglerDeadline(now time.Time, batch *replyBatch, pending chain.Bitmap, timeout time.Duration) (deadline time.Time) {
	if batch.stragglersSince.IsZero() {
		pendingCount := 0
		for id := range pending.All() {
			if m.isDelivering(id) {
				pendingCount++
			}
		}
		if pendingCount > max(1, batch.expected.Count()/stragglerDivisor) {
			return time.Time{}
		}
		batch.stragglersSince, batch.stragglers = now, pending
	}
	for id := range pending.All() {
		record := m.bundleRecords.Get(id)
		wait := timeout - record.debt
		if record.hasMissed {
			wait = m.getParameters().ReplyDrain * missedAllowancePercent / 100
		}
		deadline = gridtimer.Latest(deadline, batch.stragglersSince.Add(wait))
	}
	return deadline
}

// chargeWait ends the wait for the bundle of id at a middle.
func (m *Mixer) chargeWait(now time.Time, batch *replyBatch, id chain.ValidatorID) {
	if m.getLayer(m.state.Self) != chain.LayerMiddle {
		return
	}
	record, timeout := m.bundleRecords.Get(id), m.getParameters().ReplyDrain
	allowance := timeout * stragglerAllowancePercent / 100
	if batch.stragglers.Has(id) {
		record.debt += now.Sub(batch.stragglersSince)
	}
	record.debt = min(max(record.debt-allowance, 0), timeout-allowance)
}
