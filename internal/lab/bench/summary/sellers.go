package summary

import "github.com/bilvana/mixledger/internal/lab/bench/record"

// sellerWaitSlots is the least time that a seller has had to see a counted payment. The run ends with the last outcome.
const sellerWaitSlots = 6

// SellerWait is the time from the payer's verified confirmation until the seller's phone has verified the payment too.
// It is 0 if the seller was first, and infinite for a payment that it never saw.
type SellerWait struct {
	Count       int     `json:"payments"`
	UnseenCount int     `json:"unseen"`
	Latency     Latency `json:"latency_ms"`
}

func (input Input) measureSellerWait() (wait SellerWait) {
	var endMs int64
	for _, payment := range input.Payments {
		if payment.FinalMs != nil {
			endMs = max(endMs, *payment.FinalMs)
		}
	}
	var waitsMs []int64
	for _, payment := range input.Payments {
		isDirectSale := int(payment.Recipient) < input.Scenario.Phones.SellerCount && payment.Carrier == nil && !payment.IsPayout
		if !isDirectSale || payment.Status != record.StatusConfirmed || *payment.FinalMs > endMs-sellerWaitSlots*input.SlotMs {
			continue
		}
		if wait.Count++; payment.SeenMs != nil {
			waitsMs = append(waitsMs, max(0, *payment.SeenMs-*payment.FinalMs))
		}
	}
	wait.UnseenCount, wait.Latency = wait.Count-len(waitsMs), computeLatency(waitsMs, wait.Count)
	return wait
}
