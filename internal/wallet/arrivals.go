package wallet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
)

// No proof shows that a direct payment is newer than a sale: the entry decides which headers and which time the phone
// has when the sale begins, and the phone's own clock may be wrong. So the wallet never calls one new.
//
// It hides a payment only if the latest time that the payment can have is before the sale, and never by the reading of
// one clock. It warns if the earliest time is before the sale by any clock.

const arrivalPrefix = "arrival-"

// Arrival is a proven payment that the seller may accept for a sale. It is not proven to be newer than the sale.
type Arrival struct {
	client.IncomingPayment
	// ID selects the payment in Session.CloseSale.
	ID string `json:"id"`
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
		latest, earliest := incoming.NextBlockTime.Add(tolerance), incoming.EarliestTime
		isOlderThanSale := saleAge >= 0 && latest.Before(earliestStart)
		precedesBothClocks := r.HasEntryTime && latest.Before(r.CreatedAt) && latest.Before(r.PhoneTime)
		if incoming.Height <= r.Height || !incoming.NextBlockTime.IsZero() && (isOlderThanSale || precedesBothClocks) {
			continue
		}
		followsSale := earliest.After(earliestStart) && earliest.After(r.CreatedAt) && earliest.After(r.PhoneTime)
		arrivals = append(arrivals, Arrival{incoming, fmt.Sprintf("%s%d", arrivalPrefix, incoming.Index), !followsSale})
	}
	return arrivals
}

// selectArrival returns the arrival that sale can accept and that selector names: by its ID, or by its payer's account.
// It never chooses between two. They may differ in amount, and the other one may be the only arrival of a later sale.
func (s *Session) selectArrival(sale Sale, selector string) (*client.IncomingPayment, error) {
	isSelected := func(arrival Arrival) bool { return arrival.ID == selector }
	if !strings.HasPrefix(selector, arrivalPrefix) {
		payer, err := ParseRequest(s.Currency, selector)
		if err != nil {
			return nil, err
		}
		isSelected = func(arrival Arrival) bool { return arrival.Sender.GetIndex() == payer.Recipient }
	}
	selected := slices.DeleteFunc(slices.Clone(sale.Arrivals), func(arrival Arrival) bool {
		return !isSelected(arrival) || !sale.CanAccept(arrival)
	})
	switch len(selected) {
	case 0:
		return nil, NewError(KindNoArrival, "error.no_arrival")
	case 1:
		return &selected[0].IncomingPayment, nil
	}
	var ids []string
	for _, arrival := range slices.Backward(selected) {
		ids = append(ids, arrival.ID)
	}
	return nil, NewError(KindInvalidArgument, "error.several_arrivals", strings.Join(ids, ", "))
}
