package summary

import "github.com/bilvana/mixledger/internal/lab/bench/record"

// ReaderWaits holds the times from the readers' requests. One that never ended is infinite.
type ReaderWaits struct {
	Count int `json:"readers"`
	// PaidCount readers had been paid before their requests. Payment covers only those.
	PaidCount int     `json:"paid"`
	Balance   Latency `json:"balance_ms"`
	Payment   Latency `json:"first_payment_ms"`
	Complete  Latency `json:"all_pages_ms"`
}

func (input Input) measureReaderWaits() (waits ReaderWaits) {
	firstPaidMs := map[uint32]int64{}
	for _, payment := range input.Payments {
		if payment.Status == record.StatusConfirmed && payment.FinalMs != nil && !payment.IsPayout {
			if knownMs, isPaid := firstPaidMs[payment.Recipient]; !isPaid || *payment.FinalMs < knownMs {
				firstPaidMs[payment.Recipient] = *payment.FinalMs
			}
		}
	}
	var balancesMs, paymentsMs, completionsMs []int64
	for _, reading := range input.Readings {
		appendWait := func(waitsMs []int64, endMs *int64) []int64 {
			if endMs == nil {
				return waitsMs
			}
			return append(waitsMs, *endMs-reading.RequestedMs)
		}
		waits.Count, balancesMs, completionsMs = waits.Count+1, appendWait(balancesMs, reading.BalanceMs), appendWait(completionsMs, reading.CompleteMs)
		if paidMs, isPaid := firstPaidMs[reading.Account]; isPaid && paidMs <= reading.RequestedMs {
			waits.PaidCount, paymentsMs = waits.PaidCount+1, appendWait(paymentsMs, reading.PaymentMs)
		}
	}
	waits.Balance, waits.Payment = computeLatency(balancesMs, waits.Count), computeLatency(paymentsMs, waits.PaidCount)
	waits.Complete = computeLatency(completionsMs, waits.Count)
	return waits
}
