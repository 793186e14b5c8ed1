package wallet

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The ledger pays each row of an ID once, so a later attempt under it is the retry and the correction of a payment. This
// file says which payments can get one.

// NameListAfterFile gives a list whose user chose no name that of its file. A payout's name tells one week's file from
// the next. Without one, an equal name proves nothing, so the order gets HasDefaultName.
func (o *Order) NameListAfterFile(path string) {
	o.Key, o.HasDefaultName = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), true
	if payoutName := strings.TrimSpace(o.Payout); payoutName != "" {
		o.Key, o.HasDefaultName = payoutName+"/"+o.Key, false
	}
}

// ComputeRevision returns a value that changes with every attempt and outcome of payment.
func ComputeRevision(payment client.Payment) string {
	return computeCodeDigest(fmt.Sprint(payment.Rows, payment.FinalAt.Unix()))
}

// CanRetry reports whether payment may get a later attempt. A sale's cannot: its seller was shown a final outcome.
func CanRetry(payment client.Payment) bool {
	return payment.SaleID == "" && (payment.Status.IsFinal() || payment.Status == client.StatusHeld)
}

// IsRetriable reports whether a later attempt with the same rows would be able to pay row of payment.
func IsRetriable(payment client.Payment, row client.Row) bool {
	return !row.IsDropped && (IsUnpaid(row) || IsForgotten(row) && !payment.IsKeyOld || row.Status == client.StatusHeld)
}

// HasRetriableRow reports whether any row of payment satisfies IsRetriable.
func HasRetriableRow(payment client.Payment) bool {
	return slices.ContainsFunc(payment.Rows, func(row client.Row) bool { return IsRetriable(payment, row) })
}

// CheckForgotten returns an error if a row of payment satisfies IsForgotten. It has KindForgottenKey if
// client.Client.ConfirmNewKeys lets a later attempt pay that row, and otherwise KindForgottenOldKey.
func CheckForgotten(payment client.Payment) error {
	switch {
	case !slices.ContainsFunc(payment.Rows, IsForgotten):
		return nil
	case payment.IsKeyOld:
		return NewError(KindForgottenOldKey, "error.old_key_may_be_forgotten")
	}
	return NewError(KindForgottenKey, "error.key_may_be_forgotten")
}

// PrepareRetry returns the order for a later attempt of the payment with key, in its present state. replacements
// holds the outputs that replace unpaid rows, by index in the payment.
func (s *Session) PrepareRetry(key string, replacements map[int]ledger.Output) (Order, error) {
	payment, err := s.Client.GetPayment(key)
	switch {
	case err != nil:
		return Order{}, err
	case payment.SaleID != "":
		return Order{}, NewError(KindNothingToRetry, "error.sale_not_retriable")
	case len(s.getLaterKeys()[key]) > 0:
		return Order{}, NewError(KindNothingToRetry, "error.rows_replaced")
	case !CanRetry(payment) || !HasRetriableRow(payment) && CheckForgotten(payment) == nil:
		return Order{}, NewError(KindNothingToRetry, "error.nothing_to_retry")
	case !HasRetriableRow(payment):
		return Order{}, CheckForgotten(payment)
	}
	order := Order{Key: key, IsList: payment.IsList, PayoutID: payment.PayoutID, IsRetry: true, Revision: ComputeRevision(payment)}
	order.Payout, order.IsCarried = s.GetOverview().GetPayoutName(payment), payment.IsCarried && !payment.IsSentDirectly
	for index, row := range payment.Rows {
		if IsUnpaid(row) && !row.IsDropped {
			order.Outputs = append(order.Outputs, cmp.Or(replacements[index], convertOutput(row.Output)))
		} else if !row.IsDropped {
			order.Outputs = append(order.Outputs, convertOutput(row.Output))
		}
	}
	return order, nil
}

// Matches reports whether payment has the rows and the payout of the order.
func (o Order) Matches(payment client.Payment) bool {
	return o.HasRows(payment) && bytes.Equal(payment.PayoutID, o.convert().PayoutID)
}

// HasRows reports whether the latest attempt of payment has the order's rows, in any order.
func (o Order) HasRows(payment client.Payment) bool {
	counts := make(map[ledger.Output]int)
	for _, output := range o.Outputs {
		counts[output]++
	}
	rows := slices.DeleteFunc(slices.Clone(payment.Rows), isDropped)
	return len(rows) == len(o.Outputs) && !slices.ContainsFunc(rows, func(row client.Row) bool {
		counts[convertOutput(row.Output)]--
		return counts[convertOutput(row.Output)] < 0
	})
}

func isDropped(row client.Row) bool { return row.IsDropped }
