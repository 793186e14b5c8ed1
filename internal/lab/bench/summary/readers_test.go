package summary

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

func TestReaderWaitsCountOnlyPaidReadersAndAnOpenReadingAsInfinite(t *testing.T) {
	pay := func(recipient uint32, finalMs int64) record.Payment {
		return record.Payment{Recipient: recipient, Status: record.StatusConfirmed, FinalMs: &finalMs}
	}
	waits := Input{
		Payments: []record.Payment{pay(1, 50), pay(2, 500)},
		Readings: []record.Reading{
			{Account: 1, RequestedMs: 100, BalanceMs: new(int64(120)), PaymentMs: new(int64(140))},
			{Account: 2, RequestedMs: 100, BalanceMs: new(int64(110)), CompleteMs: new(int64(110))},
		},
	}.measureReaderWaits()
	if waits.Count != 2 || waits.PaidCount != 1 || *waits.Balance.Max != 20 || *waits.Payment.Max != 40 || waits.Complete.Max != nil {
		t.Errorf("%d readers, %d paid, balance %v, payment %v, all pages %v", waits.Count, waits.PaidCount, waits.Balance, waits.Payment, waits.Complete)
	}
}
