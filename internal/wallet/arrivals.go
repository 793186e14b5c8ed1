package wallet

import "github.com/bilvana/mixledger/client"

// No proof shows that a direct payment is newer than a sale: the entry decides which headers and which time the phone
// has when the sale begins, and the phone's own clock may be wrong. So the wallet never calls one new. A clock can only
// count against a payment, and the seller compares its certified time with the present.

// Arrival is a proven payment that the seller may accept for a sale. It is not proven to be newer than the sale.
type Arrival struct {
	client.IncomingPayment
	// PredatesSale is set if the payment may have executed before the sale began by the phone's clock.
	PredatesSale bool `json:"predates_sale,omitempty"`
}

// listArrivals returns untaken without the payments up to r.Height or r.CreatedAt.
//
// A sale of an earlier release has no PhoneTime, and no arrivals: that release stored too little to tell which payments
// were those of other sales.
func (r saleRecord) listArrivals(untaken []client.IncomingPayment) (arrivals []Arrival) {
	if r.PhoneTime.IsZero() {
		return nil
	}
	for _, incoming := range untaken {
		if incoming.Height > r.Height && incoming.EarliestTime.After(r.CreatedAt) {
			arrivals = append(arrivals, Arrival{incoming, !incoming.EarliestTime.After(r.PhoneTime)})
		}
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
