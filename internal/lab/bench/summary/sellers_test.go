package summary

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

func TestSellerWaitCountsAnUnseenPaymentAsInfinite(t *testing.T) {
	buildPayment := func(recipient uint32, finalMs int64, seenMs *int64) record.Payment {
		return record.Payment{Recipient: recipient, Status: record.StatusConfirmed, FinalMs: &finalMs, SeenMs: seenMs}
	}
	input := Input{Scenario: &scenario.Scenario{Phones: scenario.Phones{SellerCount: 1}}, SlotMs: 10, Payments: []record.Payment{
		buildPayment(0, 10, new(int64(9))), buildPayment(0, 10, new(int64(17))), buildPayment(0, 40, nil),
		buildPayment(1, 10, nil), buildPayment(0, 100, nil),
	}}
	wait := input.measureSellerWait(false)
	if wait.Count != 3 || wait.UnseenCount != 1 || *wait.Latency.P50 != 7 || wait.Latency.Max != nil {
		t.Fatalf("%d payments, %d unseen, %v; expected 3, 1, a median of 7 ms and no maximum", wait.Count, wait.UnseenCount, wait.Latency)
	}
	for index := range input.Payments {
		input.Payments[index].Sender = 2
	}
	input.Payments[3].Sender = 0
	if wait := input.measureSellerWait(true); wait.Count != 1 {
		t.Fatalf("%d payments, expected only the one three slots after the seller's own", wait.Count)
	}
}
