package workload

import (
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

const maxAmount = 1000

// Payment is one offered payment.
type Payment struct {
	// OfferedMs is the scheduled arrival, from the start of the load.
	OfferedMs         int64
	Amount            uint64
	Sender, Recipient uint32
	// RowCount is the number of consecutive payments, this one among them, that are handed to the
	// client in one call. It is 1 for a single payment.
	RowCount  int32
	IsCarried bool
	IsPayout  bool
}

// Workload is a scenario's payments in order of arrival.
type Workload struct {
	Payments []Payment
	// Duration ends with the last phase, or with the last row of a trace.
	Duration time.Duration
}

// Build returns the scenario's payments of the senders that includeSender accepts. A nil
// includeSender accepts all. Duration does not depend on includeSender.
func Build(s *scenario.Scenario, includeSender func(sender uint32) bool) (*Workload, error) {
	if includeSender == nil {
		includeSender = func(uint32) bool { return true }
	}
	if s.Trace != "" {
		return loadTrace(s.Trace, s.Phones, includeSender)
	}
	senderRanks := newStream(s.Seed, "sender ranks", 0).Perm(s.Phones.Count)
	recipientRanks := newStream(s.Seed, "recipient ranks", 0).Perm(s.Phones.CountAccounts())
	w := &Workload{}
	for i, phase := range s.Phases {
		senders, recipients := newZipf(senderRanks, phase.SenderZipf), newZipf(recipientRanks, phase.RecipientZipf)
		w.appendPhase(phase, newStream(s.Seed, "phase", i), newStream(s.Seed, "carried", i), senders, recipients, includeSender)
	}
	w.appendLists(s, includeSender)
	return w, nil
}

func (w *Workload) appendPhase(phase scenario.Phase, random, carriedRandom *rand.Rand, senders, recipients zipf, includeSender func(uint32) bool) {
	startMs := w.Duration.Milliseconds()
	w.Duration += phase.Duration.Duration()
	meanRowCount := float64(2+phase.ListMaxRows) / 2
	listRate := phase.PaymentsPerSecond * phase.ListShare / meanRowCount
	arrivalRate := phase.PaymentsPerSecond*(1-phase.ListShare) + listRate
	if !(arrivalRate > 0) {
		return
	}
	for elapsed := 0.0; ; {
		if elapsed += random.ExpFloat64() / arrivalRate; elapsed >= float64(phase.Duration) {
			return
		}
		payment := Payment{OfferedMs: startMs + int64(elapsed*1000), Sender: senders.drawAccount(random), RowCount: 1}
		if random.Float64()*arrivalRate < listRate {
			payment.RowCount = int32(2 + random.IntN(phase.ListMaxRows-1))
		}
		payment.IsCarried = phase.CarriedShare > 0 && payment.RowCount == 1 && carriedRandom.Float64() < phase.CarriedShare
		included := includeSender(payment.Sender)
		for range payment.RowCount {
			payment.Recipient = payment.Sender
			for payment.Recipient == payment.Sender {
				payment.Recipient = recipients.drawAccount(random)
			}
			payment.Amount = 1 + random.Uint64N(maxAmount)
			if included {
				w.Payments = append(w.Payments, payment)
			}
		}
	}
}
