package wallet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
)

// A payment that was made from a request has that sale's tag, and is an arrival of no other.
//
// No proof shows that any other payment is newer than a sale: the entry decides which headers and which time the phone
// has when the sale begins, and the phone's own clock may be wrong. So the wallet never calls one new.
//
// It hides a payment only if the sale began after the phone knew that payment's block. Clocks decide only how prominently
// a sale lists a payment, and with which warning.

const arrivalPrefix = "arrival-"

// Arrival is a proven payment that the seller may accept for a sale. It is not proven to be newer than the sale.
type Arrival struct {
	client.IncomingPayment
	// ID selects the payment in Session.CloseSale.
	ID string `json:"id"`
	// NamesSale is set if the payment was made from this sale's request. The remaining fields are then false.
	NamesSale bool `json:"names_sale,omitempty"`
	// PredatesSale is set if the payment may be from before the sale, by the phone's clock or the entry's.
	PredatesSale bool `json:"predates_sale,omitempty"`
	// IsOld is set if the payment is from before the sale, unless a clock was set back or two were fast. Only its ID
	// selects it.
	IsOld bool `json:"old,omitempty"`
}

// UnacceptedPayment was made from the request of the sale with SaleID, and pays no sale until the seller accepts it there.
type UnacceptedPayment struct {
	Arrival
	SaleID        string    `json:"sale_id"`
	SaleCreatedAt time.Time `json:"sale_created_at"`
}

// ListUnacceptedPayments returns those of sales. Its buyer believes each to be a purchase, whichever sale is shown.
func ListUnacceptedPayments(sales []Sale) (payments []UnacceptedPayment) {
	for _, sale := range slices.Backward(sales) {
		for _, arrival := range slices.Concat(sale.Arrivals, sale.OtherArrivals) {
			isListed := slices.ContainsFunc(payments, func(listed UnacceptedPayment) bool { return listed.ID == arrival.ID })
			if arrival.NamesSale && sale.CanAccept(arrival) && !isListed {
				payments = append(payments, UnacceptedPayment{arrival, sale.ID, sale.CreatedAt})
			}
		}
	}
	return payments
}

// listPaymentsOfOtherSales returns the unaccepted payments that sale does not list.
func (s *Session) listPaymentsOfOtherSales(sale Sale) []UnacceptedPayment {
	isListed := make(map[string]bool)
	for _, arrival := range slices.Concat(sale.Arrivals, sale.OtherArrivals) {
		isListed[arrival.ID] = true
	}
	return slices.DeleteFunc(ListUnacceptedPayments(s.listSales("", 0)), func(payment UnacceptedPayment) bool { return isListed[payment.ID] })
}

func namesSale(arrival Arrival) bool { return arrival.NamesSale }

func formatArrivalID(payment client.IncomingPayment) string {
	return fmt.Sprint(arrivalPrefix, payment.Index)
}

// untakenPayment is an incoming payment that has paid no sale.
type untakenPayment struct {
	client.IncomingPayment
	// saleIDs names the only requests that the payment can be for, or is empty if it names none.
	saleIDs []string
}

// listUntaken returns the transfers among incoming that no sale has accepted and that no sale's code has made.
func (l *localState) listUntaken(incoming []client.IncomingPayment, codes []client.Carried) (untaken []untakenPayment) {
	salesByTag := make(map[string][]saleRecord)
	for _, record := range l.Sales {
		if tag := client.DeriveSaleTag(record.ID); tag != "" {
			salesByTag[tag] = append(salesByTag[tag], record)
		}
	}
	for _, payment := range incoming {
		hasIndex := func(accepted client.IncomingPayment) bool { return accepted.Index == payment.Index }
		isCodeOfPayment := func(code client.Carried) bool { return code.Matches(payment) }
		isTaken := l.UntrackedHeight != nil && payment.Height <= *l.UntrackedHeight ||
			slices.ContainsFunc(l.Accepted, hasIndex) || slices.ContainsFunc(l.Spent, isCodeOfPayment)
		// It has paid, or can pay, only a sale that another copy of the wallet has.
		isTaken = isTaken || payment.IsForSale && len(salesByTag[payment.Tag]) == 0
		var saleIDs []string
		for _, record := range salesByTag[payment.Tag] {
			if record.mayTake(payment) {
				saleIDs = append(saleIDs, record.ID)
			}
		}
		for _, code := range codes {
			if code.SaleID != "" && !hasFailed(code) && code.Matches(payment) {
				isTaken, saleIDs = isTaken || !isOpenCode(code), append(saleIDs, code.SaleID)
			}
		}
		if payment.Kind == client.IncomingTransfer && !isTaken {
			untaken = append(untaken, untakenPayment{payment, saleIDs})
		}
	}
	return untaken
}

// listArrivals returns untaken without the payments that precede r or name other requests. tolerance is
// Network.GetTimeTolerance. Of the payments that name no request it returns the newest limit, and those of another
// amount only if they are among the newest client.DefaultHistoryLimit.
//
// A sale of an earlier release has no PhoneTime, and no arrivals: that release stored too little to tell which payments
// were those of other sales.
func (r saleRecord) listArrivals(untaken []untakenPayment, tolerance time.Duration, limit int) (arrivals []Arrival) {
	if r.PhoneTime.IsZero() {
		return nil
	}
	tag := client.DeriveSaleTag(r.ID)
	for index := range untaken {
		incoming := &untaken[index]
		if incoming.Height <= r.Height || len(incoming.saleIDs) > 0 && !slices.Contains(incoming.saleIDs, r.ID) {
			continue
		}
		if len(incoming.saleIDs) == 0 && (tag == "" || incoming.Tag != tag) {
			if limit == 0 || index >= client.DefaultHistoryLimit && !r.mayTake(incoming.IncomingPayment) {
				continue
			}
			limit--
		}
		// saleAge is negative if the phone's clock was set back, since a payment above r.Height is read after the sale.
		saleAge := incoming.ReadAt.Sub(r.PhoneTime)
		// No block is from the future, so the sale began no earlier, whatever the offset of the phone's clock.
		earliestStart := incoming.ReadBlockTime.Add(-saleAge)
		latest, earliest := incoming.NextBlockTime.Add(tolerance), incoming.EarliestTime
		isOlderThanSale := saleAge >= 0 && latest.Before(earliestStart)
		precedesBothClocks := r.HasEntryTime && latest.Before(r.CreatedAt) && latest.Before(r.PhoneTime)
		followsSale := earliest.After(earliestStart) && earliest.After(r.CreatedAt) && earliest.After(r.PhoneTime)
		arrival := Arrival{IncomingPayment: incoming.IncomingPayment, ID: formatArrivalID(incoming.IncomingPayment)}
		if arrival.NamesSale = tag != "" && incoming.Tag == tag; !arrival.NamesSale {
			arrival.PredatesSale = !followsSale
			arrival.IsOld = !incoming.NextBlockTime.IsZero() && (isOlderThanSale || precedesBothClocks)
		}
		arrivals = append(arrivals, arrival)
	}
	return arrivals
}

// assignArrival lists arrival with each of the sales of one request that can accept it.
func assignArrival(sales []Sale, arrival Arrival) {
	hasSale := slices.ContainsFunc(sales, func(sale Sale) bool { return sale.GetPayer() == arrival.Sender })
	for index := range sales {
		sale := &sales[index]
		isFromPayer := sale.GetPayer() == arrival.Sender
		isUnconfirmed := sale.Carried != nil && sale.Carried.Status == client.StatusUnconfirmed
		paysSale := !sale.mayBePaid() && (index == 0 || isFromPayer) || isUnconfirmed && isFromPayer
		switch {
		case paysSale && !sale.IsClosed && !arrival.IsOld:
			sale.Arrivals = append(sale.Arrivals, arrival)
		case (paysSale || index == 0 && !hasSale) && sale.CanAccept(arrival):
			sale.OtherArrivals = append(sale.OtherArrivals, arrival)
		case sale.IsPaid && isFromPayer && arrival.NamesSale:
			sale.ExcessPayments = append(sale.ExcessPayments, arrival.IncomingPayment)
		}
	}
}

// acceptArrival is CloseSale with a selector.
func (s *Session) acceptArrival(sale Sale, selector string) (Sale, error) {
	if sale.IsPaid && len(sale.OtherArrivals) == 0 {
		return Sale{}, errSaleFinished
	}
	accepted, err := s.selectArrival(sale, selector)
	if err != nil {
		return Sale{}, err
	}
	isFurther := sale.ID != sale.requestID || sale.mayBePaid() && sale.GetPayer() != accepted.Sender
	err = s.updateSale(sale.requestID, func(state *localState, record *saleRecord) {
		state.Accepted = append(slices.Clip(state.Accepted), *accepted)
		if isFurther {
			record.addFurtherBuyer(accepted.Sender)
			record.AcceptedForCodes = append(slices.Clip(record.AcceptedForCodes), *accepted)
		} else {
			record.IsClosed, record.Accepted = true, accepted
		}
	})
	if err != nil {
		return Sale{}, err
	}
	paid, err := s.findSale(sale.requestID, func(other Sale) bool { return other.GetPaymentID() == formatArrivalID(*accepted) })
	for _, code := range paid.OtherCodes {
		err = errors.Join(err, s.Client.DiscardOpenCarried(code.ID)) // It could pay the sale again.
	}
	if err != nil {
		return Sale{}, err
	}
	return s.GetSale(paid.ID)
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
	selected := slices.DeleteFunc(slices.Concat(sale.Arrivals, sale.OtherArrivals), func(arrival Arrival) bool {
		return !isSelected(arrival) || !sale.CanAccept(arrival)
	})
	if len(selected) > 0 && selected[0].ID != selector {
		newestID := selected[0].ID
		if slices.ContainsFunc(selected, namesSale) {
			selected = slices.DeleteFunc(selected, func(arrival Arrival) bool { return !arrival.NamesSale })
		}
		if selected = slices.DeleteFunc(selected, func(arrival Arrival) bool { return arrival.IsOld }); len(selected) == 0 {
			return nil, NewError(KindNoArrival, "error.old_arrival", newestID)
		}
	}
	switch len(selected) {
	case 0:
		if slices.ContainsFunc(s.listPaymentsOfUnknownSales(sale), isSelected) {
			return nil, NewError(KindNoArrival, "error.arrival_of_unknown_sale")
		}
		for _, payment := range s.listPaymentsOfOtherSales(sale) {
			if isSelected(payment.Arrival) {
				return nil, NewError(KindNoArrival, "error.arrival_of_other_sale", payment.SaleID)
			}
		}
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

// listPaymentsOfUnknownSales returns the payments that sale could take, if they did not name a sale that the wallet lacks.
func (s *Session) listPaymentsOfUnknownSales(sale Sale) (payments []Arrival) {
	records := s.getState().Sales
	for _, payment := range s.Client.ListIncoming() {
		isNamed := func(record saleRecord) bool { return client.DeriveSaleTag(record.ID) == payment.Tag }
		takesPayment := func(record saleRecord) bool { return record.ID == sale.requestID && record.mayTake(payment) }
		if payment.IsForSale && slices.ContainsFunc(records, takesPayment) && !slices.ContainsFunc(records, isNamed) {
			payments = append(payments, Arrival{IncomingPayment: payment, ID: formatArrivalID(payment)})
		}
	}
	return payments
}
