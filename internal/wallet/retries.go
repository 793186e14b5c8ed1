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
// file decides whether an order starts one, and what its user must agree to first.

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

// RetryPlan describes the later attempt that an order would start.
type RetryPlan struct {
	Earlier client.Payment
	// Unpaid holds the order's rows that Earlier has neither paid nor dismissed. The ledger refuses those that overlap a paid one.
	Unpaid []ledger.Output
	// CancelledCount and HeldCount count the rows of Unpaid whose account has such a row in Earlier. A single payment
	// counts whatever its account.
	CancelledCount, HeldCount int
	// PaidSince holds the accounts of Unpaid that another payment has paid since the first attempt.
	PaidSince []string
	// IsForgotten is set if the attempt needs client.Client.ConfirmNewKeys.
	IsForgotten bool
	// PayoutID is that of the attempt. An order without one keeps Earlier's, or own money would pay the payout's rows.
	PayoutID []byte
}

// FormatPaidSince returns PaidSince as text.
func (p *RetryPlan) FormatPaidSince() string { return strings.Join(p.PaidSince, ", ") }

// PlanRetry returns nil unless order would start a later attempt.
func (s *Session) PlanRetry(order Order) *RetryPlan {
	if !order.IsRetry {
		return nil
	}
	earlier, err := s.Client.GetPayment(order.GetKey())
	needsSignal := !earlier.IsCarried || earlier.IsSentDirectly // The attempt would get no code.
	if err != nil || !CanRetry(earlier) || order.IsCarried && needsSignal || order.Revision != "" && order.Revision != ComputeRevision(earlier) {
		return nil
	}
	plan := &RetryPlan{Earlier: earlier, IsForgotten: GetErrorKind(CheckForgotten(earlier)) == KindForgottenKey, PayoutID: order.convert().PayoutID}
	if len(plan.PayoutID) == 0 {
		plan.PayoutID = earlier.PayoutID
	}
	paidCounts, isCancelled, wasHeld := make(map[ledger.Output]int), make(map[uint32]bool), make(map[uint32]bool)
	for _, row := range earlier.Rows {
		switch output := convertOutput(row.Output); {
		case row.Status == client.StatusConfirmed || row.Status == client.StatusDismissed || IsAlreadyPaid(row):
			paidCounts[output]++
		case row.Status == client.StatusCancelled:
			isCancelled[output.Recipient] = true
		case row.Status == client.StatusHeld:
			wasHeld[output.Recipient] = true
		}
	}
	isPaidSince := make(map[uint32]bool)
	for _, account := range s.Client.ListLaterRecipients(earlier.Key, len(plan.PayoutID) > 0) {
		isPaidSince[account.GetIndex()] = true
	}
	for _, output := range order.Outputs {
		if paidCounts[output]--; paidCounts[output] >= 0 {
			continue
		}
		plan.Unpaid = append(plan.Unpaid, output)
		if isCancelled[output.Recipient] || !earlier.IsList && len(isCancelled) > 0 {
			plan.CancelledCount++
		}
		if wasHeld[output.Recipient] || !earlier.IsList && len(wasHeld) > 0 {
			plan.HeldCount++
		}
		if isPaidSince[output.Recipient] {
			plan.PaidSince = append(plan.PaidSince, ledger.FormatAccount(output.Recipient))
		}
	}
	return plan
}

// retryOrder starts the attempt of plan, unless its user has yet to decide something.
func (s *Session) retryOrder(order Order, plan *RetryPlan) (client.Payment, error) {
	earlier, name := plan.Earlier, QuoteText(order.Key)
	converted := order.convert()
	converted.PayoutID = plan.PayoutID
	switch tally := tallyRows(earlier.Rows); {
	case order.HasDefaultName && MayHavePaid(earlier):
		return client.Payment{}, NewError(KindNameInUse, "error.name_in_use", name, FormatTime(earlier.CreatedAt),
			tally.paidCount+tally.alreadyPaidCount, len(earlier.Rows))
	case earlier.IsList && !order.isList():
		return client.Payment{}, client.ErrKeyReused
	case order.HasRows(earlier) && len(plan.Unpaid) == 0:
		return earlier, nil
	case !earlier.IsList && MayHavePaid(earlier) && !order.HasRows(earlier):
		return client.Payment{}, client.ErrKeyReused
	case plan.CancelledCount > 0 && !order.PaysCancelled:
		return client.Payment{}, NewError(KindCancelledRows, "error.cancelled_rows", plan.CancelledCount, name)
	case plan.HeldCount > 0 && !order.PaysHeld:
		return client.Payment{}, NewError(KindHeldRows, "error.held_rows", plan.HeldCount, name)
	case len(plan.PaidSince) > 0 && !order.PaysAgain:
		return client.Payment{}, NewError(KindPaidSince, "error.paid_since", plan.FormatPaidSince(), name)
	}
	payment, err := s.Client.Retry(converted)
	if err == nil && payment.Code != "" && !order.IsCarried {
		return s.Client.SendDirectly(payment.Key)
	}
	return payment, err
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
