package wallet

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client"
)

// DescribeSale returns the status of a sale. It says "Paid" only for new money for this sale.
// If the sale has a payer, the status is that of a payment with the results of GetPayer and GetAmount.
func (s Snapshot) DescribeSale(sale Sale) Notice {
	paid, keepGoods := noticeKind{"Paid", "status.paid", ToneSuccess}, s.translate("sale.keep_goods")
	switch carried, arrivals := sale.Carried, sale.listShownArrivals(); {
	case sale.Accepted != nil && sale.IsRescanned:
		return s.buildAlreadyPaidNotice(sale.Accepted.Time, "sale.already_paid")
	case sale.Accepted != nil:
		return s.buildNotice(paid, s.translate("sale.accepted"))
	case sale.IsClosed:
		return s.buildNotice(noticeKind{"Closed", "status.closed", ToneUnpaid}, s.translate("sale.closed"))
	case slices.ContainsFunc(arrivals, namesSale):
		return s.DescribeArrival(Arrival{NamesSale: true})
	case len(arrivals) > 0:
		return s.DescribeArrival(arrivals[0])
	case carried == nil && s.DescribeStop() != "":
		return s.buildNotice(noticeUnconfirmed, s.translate("sale.stopped"))
	case carried == nil:
		return s.buildNotice(noticeKind{"Open", "status.not_paid_yet", ToneWaiting}, s.translate("sale.open"))
	case carried.AlreadyPaid && !sale.IsPaid: // The money may have paid another sale.
		return s.describeSpentCode(*carried)
	case sale.WasPaidBeforeScan():
		return s.buildAlreadyPaidNotice(carried.Time, "sale.paid_before_scan")
	case sale.IsPaid && sale.IsRescanned: // IsRescanned may be from an old URL.
		return s.buildAlreadyPaidNotice(carried.Time, "sale.already_paid")
	case sale.IsUndated:
		return s.buildNotice(noticeKind{"Paid", "status.wait", ToneWaiting}, s.translate("sale.undated"))
	case sale.IsPaid:
		return s.buildNotice(paid, s.translate("sale.paid"))
	case carried.Status.IsFinal():
		kind := noticeKind{"Not paid", "status.not_paid", ToneUnpaid}
		return s.buildNotice(kind, s.translate("sale.not_paid"), s.describeCodeReason(carried.Reason))
	case s.DescribeStop() != "":
		return s.buildNotice(noticeUnconfirmed, s.DescribeStop(), keepGoods)
	case !s.Health.Ready:
		kind := noticeKind{"Waiting", s.SelectWaitKey("status.no_signal"), ToneWarning}
		return s.buildNotice(kind, s.translate(s.SelectWaitKey("sale.no_signal")), keepGoods)
	case carried.Status == client.StatusUnconfirmed:
		return s.buildNotice(noticeUnconfirmed, s.translate("sale.unconfirmed"), keepGoods)
	}
	return s.buildNotice(noticeKind{"Waiting", "status.wait", ToneWaiting}, keepGoods, s.describeCodeEstimate())
}

// listShownArrivals returns the arrivals that may give sale its status, since it shows their sender and amount or none.
func (s Sale) listShownArrivals() []Arrival {
	return slices.DeleteFunc(slices.Clone(s.Arrivals), func(arrival Arrival) bool {
		return !s.CanAccept(arrival) || s.Carried != nil && (s.Carried.Sender != arrival.Sender || s.Carried.Amount != arrival.Amount)
	})
}

// DescribeCarried returns the status of a code that was scanned outside its sale. It never says "Paid", because the
// code may be an old one.
func (s Snapshot) DescribeCarried(carried client.Carried) Notice {
	switch {
	case s.DescribeStop() != "" && !carried.Status.IsFinal():
		return s.buildNotice(noticeUnconfirmed, s.DescribeStop())
	case carried.Status == client.StatusUnconfirmed:
		return s.buildNotice(noticeUnconfirmed, s.translate("carried.open"))
	case !carried.Status.IsFinal():
		kind := noticeKind{"Carrying", "status.carrying", ToneWaiting}
		return s.buildNotice(kind, s.translate("carried.open"), s.describeCodeEstimate())
	case carried.IsQuery, carried.IsTakeover:
		return s.buildNotice(noticeKind{"Answered", "status.answered", ToneWaiting}, s.translate("carried.answered"))
	case carried.IsCancel:
		return s.buildNotice(noticeKind{"Answered", "status.answered", ToneWaiting}, s.translate("carried.cancel"))
	case carried.Status == client.StatusConfirmed && !carried.AlreadyPaid && carried.SaleID == "":
		advice := s.translate("carried.not_yours")
		if carried.Recipient.String() == s.Account {
			advice = s.translate("carried.accept")
		}
		return s.buildNotice(noticeMoved, s.translate("carried.moved"), advice)
	case carried.Status == client.StatusConfirmed || carried.AlreadyPaid:
		return s.describeSpentCode(carried)
	}
	return s.buildNotice(noticeKind{"Rejected", "status.no_money", ToneUnpaid}, s.describeCodeReason(carried.Reason))
}

// describeCodeReason is describeReason for the phone that carried a code.
func (s Snapshot) describeCodeReason(reason client.Reason) string {
	if reason == client.ReasonOrderConflict {
		return s.translate("detail.reason", s.translate("carried.order_conflict"))
	}
	return s.describeReason(reason)
}

// describeSpentCode tells a code that has paid from one whose order another transaction had paid.
func (s Snapshot) describeSpentCode(carried client.Carried) Notice {
	if carried.Status != client.StatusConfirmed {
		return s.buildAlreadyPaidNotice(carried.Time, "carried.repeat")
	}
	return s.buildAlreadyPaidNotice(carried.Time, "carried.already_paid")
}

// DescribeArrival returns the status of a sale that could accept arrival. Show it with the arrival's time.
func (s Snapshot) DescribeArrival(arrival Arrival) Notice {
	advice := s.translate("sale.arrived")
	if arrival.NamesSale {
		advice = s.translate("sale.named")
	}
	if arrival.PredatesSale {
		kind := noticeKind{"May be old", "status.may_be_old", ToneWarning}
		return s.buildNotice(kind, s.translate("sale.predates"), advice)
	}
	return s.buildNotice(noticeKind{"Arrived", "status.arrived", ToneWarning}, advice)
}

// FormatSale returns one line with the status of a sale.
func (s Snapshot) FormatSale(sale Sale) string {
	notice, subject := s.DescribeSale(sale), "any amount"
	if sale.GetAmount() > 0 {
		subject = s.FormatAmount(sale.GetAmount())
	}
	if payer := sale.GetPayer(); !payer.IsZero() {
		subject += " from " + payer.String()
	}
	text := fmt.Sprintf("Sale %s of %s: %s. %s\n", sale.ID, FormatTime(sale.CreatedAt), subject, FormatNotice(notice))
	for _, arrival := range slices.Concat(sale.Arrivals, sale.OtherArrivals) {
		if sale.CanAccept(arrival) {
			text += fmt.Sprintf("  %s: %s from %s, %s: %s\n", arrival.ID, s.FormatAmount(arrival.Amount), arrival.Sender,
				formatIncomingTime(arrival.IncomingPayment), s.DescribeArrival(arrival).Label)
		}
	}
	for _, payment := range sale.PaymentsOfOtherSales {
		text += fmt.Sprintf("  %s: %s from %s is for your sale %s, and is not accepted yet\n", payment.ID, s.FormatAmount(payment.Amount),
			payment.Sender, payment.SaleID)
	}
	for _, payment := range sale.ExcessPayments {
		text += "  " + s.translate("sale.excess", s.FormatAmount(payment.Amount)) + "\n"
	}
	for _, code := range sale.OtherCodes {
		text += fmt.Sprintf("  another code: %s: %s\n", s.FormatAmount(code.Amount), FormatNotice(s.DescribeOtherCode(code)))
	}
	return text
}

// DescribeOtherCode returns the status of one of Sale.OtherCodes.
func (s Snapshot) DescribeOtherCode(code client.Carried) Notice {
	return s.DescribeRow(client.Row{Status: code.Status, Reason: code.Reason})
}

// formatSales returns FormatSale of each sale. Of the paid and closed sales that can accept an arrival, only the newest
// lists it.
func (s Snapshot) formatSales() (text string) {
	isListed := make(map[string]bool)
	for _, sale := range slices.Backward(s.Sales) {
		if sale.IsPaid || sale.IsClosed {
			sale.OtherArrivals = slices.DeleteFunc(slices.Clone(sale.OtherArrivals), func(arrival Arrival) bool {
				return isListed[arrival.ID]
			})
			for _, arrival := range sale.OtherArrivals {
				isListed[arrival.ID] = true
			}
		}
		text = s.FormatSale(sale) + text
	}
	return text
}

// FormatCarried returns one line with the status of a code that was scanned outside a sale.
func (s Snapshot) FormatCarried(carried client.Carried) string {
	notice, subject := s.DescribeCarried(carried), "Balance query"
	if carried.IsTakeover {
		subject = "Takeover of " + carried.Sender.String()
	} else if !carried.IsQuery {
		subject = fmt.Sprintf("%s from %s to %s", s.FormatAmount(carried.Amount), carried.Sender, carried.Recipient)
	}
	return fmt.Sprintf("%s, first scanned on %s. %s\n", subject, FormatTime(carried.CreatedAt), FormatNotice(notice))
}

// describeCodeEstimate gives no time while the code may wait behind others.
func (s Snapshot) describeCodeEstimate() string {
	if s.HasCodeQueue {
		return ""
	}
	return s.DescribeEstimate()
}
