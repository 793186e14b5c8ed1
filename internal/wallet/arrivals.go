package wallet

import (
	"time"

	"github.com/bilvana/mixledger/client"
)

// No proof shows that a direct payment is newer than a sale: the entry decides which headers and which time the phone
// has when the sale begins, and the phone's own clock may be wrong. So the wallet never calls one new.
//
// It hides a payment only if the latest time that the payment can have is before the sale, and never by the reading of
// one clock. It warns if the earliest time is before the sale by any clock.

// Arrival is a proven payment that the seller may accept for a sale. It is not proven to be newer than the sale.
type Arrival struct {
	client.IncomingPayment
	// PredatesSale is set if the payment may be from before the sale, by the phone's clock or the entry's.
	PredatesSale bool `json:"predates_sale,omitempty"`
}

// listArrivals returns untaken without the payments that precede r. tolerance is Network.GetTimeTolerance.
//
// A sale of an earlier release has no PhoneTime, and no arrivals: that release stored too little to tell which payments
// were those of other sales.
func (r saleRecord) listArrivals(untaken []client.IncomingPayment, tolerance time.Duration) (arrivals []Arrival) {
	if r.PhoneTime.IsZero() {
		return nil
	}
	for _, incoming := range untaken {
		// saleAge is negative if the phone's clock was set back, since a payment above r.Height is read after the sale.
		saleAge := incoming.ReadAt.Sub(r.PhoneTime)
		// No block is from the future, so the sale began no earlier, whatever the offset of the phone's clock.
		earliestStart := incoming.ReadBlockTime.Add(-saleAge)
		latest, earliest := incoming.Time.Add(tolerance), incoming.EarliestTime
		isOlderThanSale := saleAge >= 0 && latest.Before(earliestStart)
		precedesBothClocks := r.HasEntryTime && latest.Before(r.CreatedAt) && latest.Before(r.PhoneTime)
		if incoming.Height <= r.Height || isOlderThanSale || precedesBothClocks {
			continue
		}
		followsSale := earliest.After(earliestStart) && earliest.After(r.CreatedAt) && earliest.After(r.PhoneTime)
		arrivals = append(arrivals, Arrival{incoming, !followsSale})
	}
	return arrivals
}

// DescribeArrival returns the status of a sale that could accept arrival. Show it with the arrival's time.
func (s Snapshot) DescribeArrival(arrival Arrival) Notice {
	advice := s.translate("sale.arrived")
	if arrival.PredatesSale {
		kind := noticeKind{"May be old", "status.may_be_old", ToneWarning}
		return s.buildNotice(kind, s.translate("sale.predates"), advice)
	}
	return s.buildNotice(noticeKind{"Arrived", "status.arrived", ToneWarning}, advice)
}
