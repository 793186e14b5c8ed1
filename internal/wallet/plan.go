package wallet

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
)

// The client plans each order. This file decides whether the order may be a later attempt, and words the plan's questions.

// maxListedPayments and maxListedRows bound what an error says about the earlier payments.
const (
	maxListedPayments = 6
	maxListedRows     = 4
)

// Plan is what Pay would do with an order.
type Plan struct {
	client.Plan
	// IsNameInUse reports a list with a default name, under which another file has paid.
	IsNameInUse bool `json:"name_in_use,omitempty"`
	// IsRetry reports that the order may be a later attempt.
	IsRetry bool `json:"-"`
}

// PlanOrder returns what Pay would do with order now. It changes nothing.
func (s *Session) PlanOrder(order Order) (plan Plan, err error) {
	if retry, found := s.findSaleRetry(order); found {
		return Plan{Plan: client.Plan{Previous: &retry}}, nil
	}
	if !order.IsRetry {
		plan.Plan, err = s.Client.PlanOrder(order.convert(), false)
		return plan, err
	}
	earlier, lookupError := s.Client.GetPayment(order.GetKey())
	isKnown := lookupError == nil
	needsSignal := !earlier.IsCarried || earlier.IsSentDirectly // A later attempt would get no code.
	isOutdated := order.Revision != "" && order.Revision != ComputeRevision(earlier)
	plan.IsRetry = !isOutdated && (!isKnown || CanRetry(earlier)) && (!order.IsCarried || !needsSignal)
	plan.Plan, err = s.Client.PlanOrder(order.convert(), plan.IsRetry)
	if errors.Is(err, client.ErrKeyReused) && order.IsList && order.Revision == "" && earlier.IsList && !CanRetry(earlier) {
		return plan, client.ErrPaymentOpen
	}
	if err != nil || plan.Previous == nil || !plan.IsRetry {
		return plan, err
	}
	previous := *plan.Previous
	plan.IsNameInUse = order.HasDefaultName && MayHavePaid(previous)
	switch {
	case !isKnown:
	case previous.IsList && !order.isList(), !previous.IsList && len(previous.PayoutID) == 0 && MayHavePaid(previous) && !order.HasRows(previous):
		return plan, client.ErrKeyReused
	case order.HasRows(previous) && len(plan.Outputs) == 0 && !HasRetriableRow(previous):
		plan.StartsAttempt = false
	}
	return plan, nil
}

// checkAnswers returns an error unless order answers the questions of plan that the client leaves to its caller.
func (p *Plan) checkAnswers(order Order) error {
	switch name := QuoteText(order.Key); {
	case p.IsNameInUse:
		tally := tallyRows(p.Previous.Rows)
		return NewError(KindNameInUse, "error.name_in_use", name, FormatTime(p.Previous.CreatedAt), tally.paidCount+tally.alreadyPaidCount, len(p.Previous.Rows))
	case p.CancelledCount > 0 && !order.PaysCancelled:
		return NewError(KindCancelledRows, "error.cancelled_rows", p.CancelledCount, name)
	case p.HeldCount > 0 && !order.PaysHeld:
		return NewError(KindHeldRows, "error.held_rows", p.HeldCount, name)
	}
	return nil
}

// explainQuestion replaces the client's error for an unanswered question of plan by one that lists the reasons.
func (s *Session) explainQuestion(err error, order Order, plan Plan) error {
	kind := KindPaidSince
	switch {
	case errors.Is(err, client.ErrRepeatsLatestList):
		kind = KindRepeatedList
	case !errors.Is(err, client.ErrMayBePaid):
		return err
	case order.MayBeRerun && plan.Previous == nil:
		kind = KindRepeatedPayment
	}
	var reasons []string
	overview := s.GetOverview()
	for _, earlier := range plan.Earlier[:min(len(plan.Earlier), maxListedPayments)] {
		reasons = append(reasons, overview.formatEarlierPayment(earlier))
	}
	if count := len(plan.Earlier) - maxListedPayments; count > 0 {
		reasons = append(reasons, overview.translate("earlier.more_payments", count))
	}
	if plan.HasGap {
		reasons = append(reasons, overview.translate("earlier.gap"))
	}
	if plan.PayoutRowCount > 0 {
		reasons = append(reasons, overview.translate("earlier.payout_rows", plan.PayoutRowCount))
	}
	return NewError(kind, "error.may_be_paid", strings.Join(reasons, "\n  "))
}

// DescribeEarlierPayment returns the name, the number of rows in question and their total.
func (s Snapshot) DescribeEarlierPayment(earlier client.EarlierPayment) string {
	name := cmp.Or(QuoteText(earlier.Key), s.translate("earlier.unnamed"))
	return s.translate("earlier.payment", name, len(earlier.Rows), s.FormatAmount(earlier.Total))
}

// formatEarlierPayment returns one line with the time, the name and the first rows of earlier.
func (s Snapshot) formatEarlierPayment(earlier client.EarlierPayment) string {
	var rows []string
	for _, row := range earlier.Rows[:min(len(earlier.Rows), maxListedRows)] {
		rows = append(rows, s.translate("earlier.row", s.Currency.Format(row.Amount), row.Recipient.String(), s.DescribeRow(row).Headline))
	}
	if len(earlier.Rows) > maxListedRows {
		rows = append(rows, "...")
	}
	return FormatTime(earlier.Time) + ", " + s.DescribeEarlierPayment(earlier) + ": " + strings.Join(rows, ", ")
}

// HasMismatchedRow reports whether the plan leaves a row unpaid because its name has paid another amount.
func (p *Plan) HasMismatchedRow() bool {
	return slices.ContainsFunc(p.Rows, func(row client.Row) bool { return !row.IsDropped && row.Reason == client.ReasonOrderConflict })
}
