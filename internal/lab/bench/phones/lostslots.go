package phones

import (
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/internal/chain"
)

// The causes of a lost slot that a packet's fate does not show.
const (
	causeNotConnected = "not_connected" // the phone sent no packet in the slot
	causeQueued       = "queued"        // the packet left without the payment
	causeLateHandoff  = "late_handoff"  // the exit answered, but the block did not hold the transaction
	causeSlowReply    = "slow_reply"    // the outcome arrived in the slot, but after slowReplyPercent of it and the cohorts' span
)

const slowReplyPercent = 55

// packetLog holds one phone's packet reports in order.
type packetLog struct {
	mutex   sync.Mutex
	reports []connection.PacketReport
}

func (l *packetLog) addReport(report connection.PacketReport) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reports = append(l.reports, report)
}

// paymentTimes are those of one payment. signedAt is after finalAt if it was never signed.
type paymentTimes struct{ offeredAt, signedAt, finalAt time.Time }

// listLostSlots returns the cause of each slot that passed between the offer and the outcome without proving it.
// The phone's client is closed.
func (l *packetLog) listLostSlots(times paymentTimes, parameters *chain.Parameters) (causes []string) {
	interval := parameters.BlockInterval
	first, _ := slices.BinarySearchFunc(l.reports, times.offeredAt, func(r connection.PacketReport, at time.Time) int {
		return r.PreparedAt.Compare(at)
	})
	previous := times.offeredAt
	for _, report := range l.reports[first:] {
		if report.PreparedAt.After(times.finalAt) {
			break
		}
		for gap := report.PreparedAt.Sub(previous); gap > interval*5/4; gap -= interval {
			causes = append(causes, causeNotConnected)
		}
		previous = report.PreparedAt
		switch elapsed := times.finalAt.Sub(report.BoundaryAt); {
		case elapsed < interval*slowReplyPercent/100+parameters.GetCohortSpan():
			return causes
		case report.Fate == connection.FateLateRequest:
			causes = append(causes, string(report.Fate))
		case !report.HasRequest || times.signedAt.After(report.BoundaryAt):
			causes = append(causes, causeQueued)
		case report.Fate != connection.FateAnswered:
			causes = append(causes, string(report.Fate))
		case elapsed < interval*11/10:
			return append(causes, causeSlowReply)
		default:
			causes = append(causes, causeLateHandoff)
		}
	}
	return causes
}

// attributeLostSlots fills in LostSlots of the final payments that their own phones sent.
func (w *worker) attributeLostSlots(outcomes []Outcome, loadStart time.Time) {
	for index := range outcomes {
		outcome, payment := &outcomes[index], w.outcomes.payments[index]
		if !outcome.Final || outcome.IsCarried {
			continue
		}
		getTime := func(elapsedMs int64) time.Time {
			return loadStart.Add(time.Duration(payment.OfferedMs+elapsedMs) * time.Millisecond)
		}
		// The order reaches the client a little after its scheduled time, and a packet that was prepared in between
		// could not carry it.
		times := paymentTimes{getTime(outcome.AcceptedMs + 1), getTime(outcome.SignedMs), getTime(outcome.LatencyMs)}
		packets := &w.getPhone(int(payment.Sender)).packets
		outcome.LostSlots = packets.listLostSlots(times, &w.genesis.Parameters)
	}
}
