package phones

import (
	"fmt"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

// Progress is a worker's state, which it prints every second as a line of JSON.
type Progress struct {
	PhoneCount int
	// ReadyCount is the number of phones that are connected and can route.
	ReadyCount int
	// Problem is the reason why one phone is not ready.
	Problem string
	// PaymentCount covers the whole run.
	PaymentCount, OfferedCount, FinalCount int
	// Usage sums the counters of all clients, closed ones included.
	Usage client.Usage
}

// Add adds the counts of other to p.
func (p *Progress) Add(other Progress) {
	p.PhoneCount += other.PhoneCount
	p.ReadyCount += other.ReadyCount
	p.PaymentCount += other.PaymentCount
	p.OfferedCount += other.OfferedCount
	p.FinalCount += other.FinalCount
	addUsage(&p.Usage, other.Usage)
	if other.Problem != "" {
		p.Problem = other.Problem
	}
}

func addUsage(total *client.Usage, usage client.Usage) {
	total.PacketsSent += usage.PacketsSent
	total.RepliesReceived += usage.RepliesReceived
	total.LateFrames += usage.LateFrames
	total.LateRequests += usage.LateRequests
	total.EntryChanges += usage.EntryChanges
	total.Drops += usage.Drops
}

// Outcome is what a phone reported of one payment. The rest follows from the scenario's seed.
type Outcome struct {
	TransactionID string
	// Final is set once the phone has verified the outcome, LatencyMs after the scheduled arrival.
	Final, Rejected bool
	LatencyMs       int64
	// OverdueMs is the time from the arrival to the first report of a missed deadline, or 0. A report
	// that follows the final outcome replaces it.
	OverdueMs int64
	// AcceptedMs is the time from the arrival until the worker offered the payment, and SignedMs until it was signed.
	AcceptedMs, SignedMs int64
	// LostSlots holds the cause of each slot that the payment lost.
	LostSlots []string
	// HeldMs is the time for which the payment's code was held back, or 0.
	HeldMs int64
	// Carrier is set if IsCarried.
	IsCarried bool
	Carrier   uint32
}

// Describe combines o with the offered payment into a line of the record.
func (o Outcome) Describe(offered workload.Payment, link string) record.Payment {
	payment := record.Payment{
		Sender: offered.Sender, Link: link, Recipient: offered.Recipient, Amount: offered.Amount,
		OfferedMs: offered.OfferedMs, Status: record.StatusUnconfirmed, LostSlots: o.LostSlots,
	}
	if offered.RowCount > 1 {
		payment.ListRows, payment.IsPayout = offered.RowCount, offered.IsPayout
	}
	if o.TransactionID != "" {
		payment.TransactionID = new(o.TransactionID)
	}
	if o.HeldMs != 0 {
		payment.HandedMs = new(offered.OfferedMs + o.HeldMs)
	}
	if o.IsCarried {
		payment.Carrier = new(o.Carrier)
	}
	if o.OverdueMs != 0 {
		payment.UnconfirmedMs = new(offered.OfferedMs + o.OverdueMs)
	}
	if o.Final {
		payment.FinalMs, payment.Status = new(offered.OfferedMs+o.LatencyMs), record.StatusConfirmed
		if o.Rejected {
			payment.Status = record.StatusRejected
		}
	}
	return payment
}

// Totals are a worker's cumulative counters over a whole number of block intervals of the load.
// Traffic is periodic, so a partial interval would bias the rate.
type Totals struct {
	Bytes             uint64
	OnlineTime        time.Duration
	CPUCores          float64
	PeakResidentBytes uint64
	// MaxLag is the longest time by which the worker was late for an event. A large value means
	// that the phones lacked CPU time, which inflates the measured latency.
	MaxLag time.Duration
}

// Result is what one worker hands to the merge.
type Result struct {
	// Outcomes has one element for each of the worker's payments, in order of arrival.
	Outcomes []Outcome
	// Digest covers the final outcomes. It is set, and transaction ids are left out, if the plan asks for digests.
	Digest  check.Digest
	Totals  Totals
	Packets []record.Packet
	// LeadsMs holds, by link profile, how long before the slot boundary each connected phone sent at the end.
	LeadsMs map[string][]float64
	// Arrivals holds what the worker's sellers and readers have seen.
	Arrivals []Arrival
	Readings []record.Reading
	// Contradictions describes the final outcomes that a client later changed.
	Contradictions []string
}

// FormatResultName returns the name of a worker's result file.
func FormatResultName(worker int) string { return fmt.Sprintf("phones-%03d.gob.gz", worker) }
