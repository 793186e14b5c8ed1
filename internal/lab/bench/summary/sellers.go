package summary

import (
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// sellerWaitSlots is the least time that a seller has had to see a counted payment. The run ends with the last outcome.
const sellerWaitSlots = 6

const ownPaymentSlots = 3

// SellerWait is the time from the payer's verified confirmation until the seller's phone has verified the payment too.
// It is 0 if the seller was first, and infinite for a payment that it never saw.
type SellerWait struct {
	Count       int     `json:"payments"`
	UnseenCount int     `json:"unseen"`
	Latency     Latency `json:"latency_ms"`
}

// measureSellerWait omits, if omitsPaying is set, each payment whose seller had an outcome of its own within
// ownPaymentSlots. A packet carries either a payment or a query.
func (input Input) measureSellerWait(omitsPaying bool) (wait SellerWait) {
	var endMs int64
	ownOutcomesMs := map[uint32][]int64{}
	for _, payment := range input.Payments {
		if payment.FinalMs != nil {
			endMs = max(endMs, *payment.FinalMs)
			if phone := payment.GetSendingPhone(); omitsPaying && int(phone) < input.Scenario.Phones.SellerCount {
				ownOutcomesMs[phone] = append(ownOutcomesMs[phone], *payment.FinalMs)
			}
		}
	}
	var waitsMs []int64
	for _, payment := range input.Payments {
		isDirectSale := int(payment.Recipient) < input.Scenario.Phones.SellerCount && payment.Carrier == nil && !payment.IsPayout
		if !isDirectSale || payment.Status != record.StatusConfirmed || *payment.FinalMs > endMs-sellerWaitSlots*input.SlotMs {
			continue
		}
		isNear := func(ownMs int64) bool {
			return max(ownMs-*payment.FinalMs, *payment.FinalMs-ownMs) < ownPaymentSlots*input.SlotMs
		}
		if slices.ContainsFunc(ownOutcomesMs[payment.Recipient], isNear) {
			continue
		}
		if wait.Count++; payment.SeenMs != nil {
			waitsMs = append(waitsMs, max(0, *payment.SeenMs-*payment.FinalMs))
		}
	}
	wait.UnseenCount, wait.Latency = wait.Count-len(waitsMs), computeLatency(waitsMs, wait.Count)
	return wait
}
