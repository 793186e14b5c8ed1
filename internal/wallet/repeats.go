package wallet

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
)

// The ledger pays one ID once. This file recognises a single payment under a new random key, which is what a user
// produces by repeating a command or a form. Only the user can say whether that is intended.

// repeatWindow is how long after its outcome no command without a key of the user's repeats a payment.
const repeatWindow = client.RepeatWindow

// FindRepeat returns the newest recent payment that may have paid the only row of order, or nil. A list and an order
// whose key is in use repeat nothing.
func (s *Session) FindRepeat(order Order) *client.Payment {
	if _, err := s.Client.GetPayment(order.GetKey()); err == nil || errors.Is(err, client.ErrPruned) || order.isList() {
		return nil
	}
	isRecent := s.buildRecencyFilter(order)
	mayHavePaid := func(row client.Row) bool { return convertOutput(row.Output) == order.Outputs[0] && !IsUnpaid(row) }
	for _, earlier := range slices.Backward(s.Client.ListRetainedPayments()) {
		isCheckedByLedger := order.hasPayout() && len(earlier.PayoutID) > 0
		if isRecent(earlier) && !isCheckedByLedger && slices.ContainsFunc(earlier.Rows, mayHavePaid) {
			return &earlier
		}
	}
	return nil
}

// buildRecencyFilter returns whether a payment is open or within repeatWindow. It measures the age on the phone's clock
// and on the network's, since either may have been changed, and takes the lesser. Without a connection the network's
// is that of the latest proof. A sale has an ID of its own, so the phone's clock is enough for its buyer.
func (s *Session) buildRecencyFilter(order Order) func(client.Payment) bool {
	networkTime := s.Client.GetHealth().NetworkTime
	if networkTime.IsZero() && order.SaleID == "" {
		networkTime = cmp.Or(s.Client.GetBalance().Time, time.Unix(0, 0))
	}
	return func(payment client.Payment) bool {
		age := time.Since(cmp.Or(payment.FinalPhoneTime, getOutcomeTime(payment)))
		if !networkTime.IsZero() {
			age = min(age, networkTime.Sub(getOutcomeTime(payment)))
		}
		return !payment.Status.IsFinal() || age < repeatWindow
	}
}
