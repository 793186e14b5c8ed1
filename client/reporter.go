package client

import (
	"reflect"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
)

// paymentReporter turns orders into the Payments that the caller sees, and reports their changes to Config.OnUpdate.
type paymentReporter struct {
	onUpdate  func(Payment)
	callbacks *callbackQueue
	book      *orderbook.Book
	deadlines *deadlineQueue
	outage    *outageTracker
}

// watchDeadline marks order, which was created age ago, as overdue at its deadline.
func (r *paymentReporter) watchDeadline(order *orderbook.Order, age time.Duration) {
	r.deadlines.addDeadline(age, func() {
		order.IsOverdue = true
		if Status(order.GetStored().Status).markOverdue() == StatusUnconfirmed && !r.book.IsReplaced {
			r.notifyPayment(order)
		}
	})
}

// publishOrder follows a successful commit. It reports no change that a Payment does not show.
func (r *paymentReporter) publishOrder(order *orderbook.Order, isNew bool) {
	before := r.takeSnapshot(order)
	order.MarkStored()
	if isNew || !reflect.DeepEqual(before, r.takeSnapshot(order)) {
		r.notifyPayment(order)
	}
}

func (r *paymentReporter) notifyPayment(changed *orderbook.Order) {
	if r.onUpdate != nil && !changed.IsTakeover() {
		queueCallback(r.callbacks, r.onUpdate, r.takeSnapshot(changed))
	}
}

// takeSnapshot returns the durable state of a payment. A change that the Store may lack is never shown.
func (r *paymentReporter) takeSnapshot(order *orderbook.Order) Payment {
	stored := order.GetStored()
	convertStatus := func(status orderbook.Status) Status {
		if order.IsOverdue || r.book.IsReplaced {
			return Status(status).markOverdue()
		}
		return Status(status)
	}
	payment := Payment{
		Key: stored.Key, Status: convertStatus(stored.Status), Rows: make([]Row, 0, len(stored.Rows)),
		CreatedAt: stored.CreatedAt, FinalAt: stored.FinalAt, LeavesAt: r.outage.estimateDeparture(stored),
		CancelRequested: stored.CancelRequested, PayoutID: slices.Clone(stored.PayoutID), Code: stored.Code,
		SaleID: stored.SaleID, NeedsCode: stored.NeedsCode(), IsSentDirectly: stored.IsCarried && stored.IsSentDirectly,
		FinalPhoneTime: stored.FinalPhoneTime, IsList: stored.IsList, IsCarried: stored.IsCarried,
		IsKeyOld: stored.IsKnownToOtherWallet(),
	}
	if stored.ListKey != stored.Key {
		payment.AmendedKey = stored.ListKey
	}
	if stored.CancelRequested || r.book.IsReplaced {
		payment.Code, payment.NeedsCode = "", false // Whoever scanned it could still make the payment execute.
	}
	if r.book.IsReplaced {
		payment.LeavesAt = time.Time{}
	}
	for _, row := range stored.Rows {
		if converted := convertRow(row); !row.IsReversed {
			converted.Status = convertStatus(row.Status)
			payment.Rows = append(payment.Rows, converted)
		}
	}
	return payment
}

func convertRow(row orderbook.Row) Row {
	_, reason := convertOutcome(row.Outcome)
	if row.IsInherited && row.Status == orderbook.StatusConfirmed {
		reason = ReasonAlreadyPaid
	} else if row.IsAbandoned {
		reason = ReasonWalletReplaced
	}
	return Row{convertOutput(row.GetOutput()), Status(row.Status), reason, row.TransactionID, row.IsDropped}
}

func (s Status) markOverdue() Status {
	if s == StatusQueued || s == StatusSent {
		return StatusUnconfirmed
	}
	return s
}
