package wallet

import "github.com/bilvana/mixledger/client"

// No proof shows that a direct payment is newer than a sale: the entry decides which headers and which time the phone
// has when the sale begins, and the phone's own clock may be wrong. So the wallet never calls one new. But a payment is
// old if the chain had advanced further since it, when the wallet read it, than the phone's clock had since the sale
// began. That compares two durations, so it needs neither an honest entry at the sale nor a clock that is set right.

// Arrival is a proven payment that the seller may accept for a sale. It is not proven to be newer than the sale.
type Arrival struct {
	client.IncomingPayment
	// PredatesSale is set if the payment's certified time is before the sale's on the phone's clock. Either that clock
	// is fast, or the payment is old and the wallet had no recent header when it read it.
	PredatesSale bool `json:"predates_sale,omitempty"`
}

// listArrivals returns untaken without the payments up to r.Height, r.CreatedAt or r.PhoneTime.
//
// A sale of an earlier release has no PhoneTime, and no arrivals: that release stored too little to tell which payments
// were those of other sales.
func (r saleRecord) listArrivals(untaken []client.IncomingPayment) (arrivals []Arrival) {
	if r.PhoneTime.IsZero() {
		return nil
	}
	for _, incoming := range untaken {
		mayFollow := incoming.EarliestTime.After(r.CreatedAt) && incoming.EarliestPhoneTime.After(r.PhoneTime)
		if mayFollow && incoming.Height > r.Height {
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
