package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// One function, planAttempt, decides what an order does with each row. PlanOrder shows its result, and Pay, Retry and
// SignCode execute it. earlier.go finds the payments that the user must see first.

// Question is what the user must decide before a Plan is executed.
type Question string

// The values of Question. The empty Question means none.
const (
	// QuestionIsNew asks whether the order is another debt than Plan.Earlier. Order.IsRepeat or PaysAgain says yes.
	QuestionIsNew Question = "is_new"
	// QuestionPayAgain asks about payments that may have been made for this very order. Only Order.PaysAgain says yes.
	QuestionPayAgain Question = "pay_again"
)

// Plan is what an order would do now.
type Plan struct {
	// Previous is the latest attempt under the order's key, or nil. It can be another wallet's, which this one has read.
	Previous *Payment `json:"previous,omitempty"`
	// StartsAttempt is false if the order only returns Previous.
	StartsAttempt bool `json:"starts_attempt"`
	// Rows holds the rows that the payment would have. Outputs holds those that would be sent, and no other moves money.
	Rows    []Row    `json:"rows,omitempty"`
	Outputs []Output `json:"outputs,omitempty"`
	// PayoutID is that of the order, or else that of Previous, whose rows own money must not pay.
	PayoutID []byte `json:"payout,omitempty"`
	// CancelledCount and HeldCount count the Outputs that were cancelled or held. The user may have paid them in cash.
	CancelledCount int `json:"cancelled_count,omitempty"`
	HeldCount      int `json:"held_count,omitempty"`

	// Question does not depend on the order's answers. The next three fields give its reasons.
	Question Question `json:"question,omitempty"`
	// Earlier holds the payments that may have settled the same debts as Outputs, newest first.
	Earlier []EarlierPayment `json:"earlier,omitempty"`
	// HasGap reports that the wallet could not read, or has not kept, all payments that it would compare.
	HasGap bool `json:"has_gap,omitempty"`
	// PayoutRowCount counts the Outputs that own money would pay although they had ReasonNeedsPayout.
	PayoutRowCount int `json:"payout_row_count,omitempty"`

	// NeedsReading reports that the order would get ErrReadingHistory. The plan may change with that reading.
	NeedsReading bool `json:"needs_reading,omitempty"`
	// Digest is the value for Order.PlanDigest.
	Digest string `json:"digest,omitempty"`
}

// LatestListError reports a list under a new key whose Plan has QuestionIsNew. For a new list, repeat the order with IsRepeat. For an
// earlier one, use Key, or ContinuesLatestList if Key is empty. It matches ErrRepeatsLatestList.
type LatestListError struct {
	// Key and CreatedAt are the Key and the Time of the only list in Plan.Earlier. They are zero if it has several or none.
	Key       string
	CreatedAt time.Time
	// RowCount is the number of the order's rows whose account a payment in Plan.Earlier has.
	RowCount int
	// IsIncomplete is Plan.HasGap. RowCount may then be 0.
	IsIncomplete bool
}

func (e *LatestListError) Error() string {
	if e.RowCount == 0 {
		return fmt.Sprintf("%v: the wallet does not know all of them", ErrRepeatsLatestList)
	}
	return fmt.Sprintf("%v: they have the accounts of %d rows", ErrRepeatsLatestList, e.RowCount)
}

// Unwrap returns ErrRepeatsLatestList.
func (e *LatestListError) Unwrap() error { return ErrRepeatsLatestList }

// attempt is the plan of an order, with the form that the book would get.
type attempt struct {
	// Order is nil unless plan.StartsAttempt.
	*orderbook.Order
	// existing is the wallet's payment with the order's key, and previous the attempt that Order succeeds. Either may be nil.
	existing, previous *orderbook.Order
	// replaced holds the wallet's earlier attempts, whose rows the order has inherited.
	replaced   []*orderbook.Order
	isRetry    bool
	comparison *comparison
}

// PlanOrder returns what Pay, or Retry if isRetry is set, would do with order. It changes and sends nothing. Show the plan
// to the user, and pass its Digest with the answers.
func (c *Client) PlanOrder(order Order, isRetry bool) (Plan, error) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	planned, err := w.orders.planAttempt(order, isRetry)
	if err != nil {
		return Plan{}, err
	}
	return w.orders.describeAttempt(planned), nil
}

// planAttempt changes nothing.
func (e *orderEntry) planAttempt(order Order, isRetry bool) (*attempt, error) {
	e.deadlines.expireDeadlines()
	existing := e.history.byKey[order.Key]
	if isRetry && len(order.Outputs) == 0 {
		if existing == nil {
			return nil, e.history.newUnknownKeyError(order.Key)
		}
		for _, output := range existing.ListOutputs() {
			order.Outputs = append(order.Outputs, convertOutput(output))
		}
	}
	if err := cmp.Or(order.validate(), e.committer.checkActive()); err != nil {
		return nil, err
	}
	planned := &attempt{Order: e.newOrder(order), existing: existing, isRetry: isRetry}
	if ledger.OrderID(planned.ID) == (ledger.OrderID{}) {
		return nil, fmt.Errorf("%w: Key %q spells the order ID zero, which no payment can have", ErrInvalidPayment, order.Key)
	}
	if isRetry && existing != nil && len(order.PayoutID) == 0 {
		planned.PayoutID = existing.PayoutID
	}
	switch isSame := existing != nil && hasSameRows(existing, planned.Order); {
	case existing == nil:
		if err := e.history.checkUsedKey(order); err != nil {
			return nil, err
		}
	case !isSame && !isRetry:
		return nil, ErrKeyReused
	case isSame && existing.HasPendingRow(), !isRetry && (!existing.IsFinal() || !existing.HasForgottenRow()):
		return &attempt{existing: existing, previous: existing}, nil
	}
	logged := e.paidLog.listOrders()
	if err := cmp.Or(e.findPrevious(planned, logged, isRetry), e.checkQueue(order)); err != nil {
		return nil, err
	}
	if planned.previous == nil {
		e.book.PrepareFirstAttempt(planned.Order, order.IsRepeat)
	} else {
		e.book.PrepareLaterAttempt(planned.Order, planned.previous, isRetry)
	}
	if planned.comparison = e.compareWithEarlier(planned, order, logged); planned.comparison.otherKey != "" && !planned.comparison.needsReading {
		return nil, &OtherKeyError{Key: planned.comparison.otherKey} // Under that key, each row gets its true status.
	}
	return planned, nil
}

// findPrevious sets the previous attempt of planned, if the history or logged has its order ID.
func (e *orderEntry) findPrevious(planned *attempt, logged []*orderbook.PastOrder, isRetry bool) error {
	own := planned.existing
	if own == nil && planned.IsList {
		orders := e.history.listOrders() // One may have continued another wallet's list under the key that spells this ID.
		if index := slices.IndexFunc(orders, func(other *orderbook.Order) bool { return bytes.Equal(other.ID, planned.ID) }); index >= 0 {
			own = orders[index]
		}
	}
	if own != nil {
		planned.previous, planned.replaced = e.history.mergeAttempts(own)
		hasRefusal := planned.previous.HasRow(orderbook.StatusRejected) || planned.previous.HasRow(orderbook.StatusCancelled)
		switch {
		case planned.previous.HasPendingRow() || !isRetry && planned.previous.HasRow(orderbook.StatusHeld):
			return ErrPaymentOpen
		case hasRefusal && own.ListKey != "" && own.Number < e.history.prunedOldNumber:
			return fmt.Errorf("%w, and an earlier release has pruned payments that may have retried it", ErrAlreadyFinal)
		}
	}
	parts := slices.DeleteFunc(slices.Clone(logged), func(part *orderbook.PastOrder) bool { return !bytes.Equal(part.ID, planned.ID) })
	switch {
	case len(parts) == 0:
	case own == nil && (planned.IsList || e.book.AreKeysNew): // Otherwise the ledger answers, and gives the receipt of a code.
		planned.previous = orderbook.JoinParts(parts)
	case own != nil && own.HasForgottenRow():
		known := &orderbook.PastOrder{Order: *planned.previous}
		planned.previous = orderbook.JoinParts(append([]*orderbook.PastOrder{known}, parts...))
	case own != nil && len(own.PayoutID) == 0:
		planned.previous.PayoutID = orderbook.JoinParts(parts).PayoutID
	}
	return nil
}

// describeAttempt returns the Plan of planned.
func (e *orderEntry) describeAttempt(planned *attempt) (plan Plan) {
	if previous := cmp.Or(planned.existing, planned.previous); previous != nil {
		plan.Previous = new(e.reporter.takeSnapshot(previous))
		plan.Previous.Key = cmp.Or(previous.Key, orderbook.FormatListKey(previous.ID))
	}
	if planned.Order == nil {
		return plan
	}
	compared := planned.comparison
	plan.StartsAttempt, plan.Rows, plan.PayoutID = true, e.reporter.takeSnapshot(planned.Order).Rows, slices.Clone(planned.PayoutID)
	plan.Question, plan.Earlier, plan.HasGap, plan.NeedsReading = compared.question, compared.earlier, compared.hasGap, compared.needsReading
	plan.CancelledCount, plan.HeldCount, plan.PayoutRowCount = compared.cancelledCount, compared.heldCount, compared.payoutRowCount
	for _, row := range plan.Rows {
		if row.Status == StatusQueued {
			plan.Outputs = append(plan.Outputs, row.Output)
		}
	}
	hash := sha256.New()
	fmt.Fprintf(hash, "%q %x %v", planned.Key, plan.PayoutID, plan.Outputs)
	fmt.Fprintln(hash, plan.Question, plan.HasGap, plan.CancelledCount, plan.HeldCount, plan.PayoutRowCount)
	for _, earlier := range plan.Earlier {
		fmt.Fprintf(hash, "%q %d %d", earlier.Key, len(earlier.Rows), earlier.Total)
	}
	plan.Digest = hex.EncodeToString(hash.Sum(nil)[:16])
	return plan
}

// checkAttempt returns an error unless planned, which starts an attempt, can be executed with the answers in order.
func (e *orderEntry) checkAttempt(planned *attempt, order Order) error {
	switch compared := planned.comparison; {
	case e.book.IsForgotten(planned.Order) && planned.HasOldID:
		return ErrOldKeyMayBeForgotten
	case e.book.IsForgotten(planned.Order):
		return ErrKeyMayBeForgotten
	case compared.needsReading:
		return e.startReading()
	case order.PlanDigest != "" && order.PlanDigest != e.describeAttempt(planned).Digest:
		return ErrPlanChanged
	case order.ContinuesLatestList && (compared.hasGap || planned.previous == nil && compared.dismissedCount == 0):
		return ErrNoLatestList
	case compared.question == "" || order.PaysAgain || compared.question == QuestionIsNew && order.IsRepeat:
		return nil
	case compared.question == QuestionIsNew && planned.IsList && planned.previous == nil:
		list := compared.findOnlyList()
		return &LatestListError{list.Key, list.Time, len(compared.isQuestioned), compared.hasGap}
	}
	return ErrMayBePaid
}

// startReading returns ErrReadingHistory, unless storage fails. The order waits for the takeover too, so that no other wallet
// can pay it after the reading.
func (e *orderEntry) startReading() error {
	e.paidLog.requestReading()
	e.hurryTakeover()
	return cmp.Or(e.committer.commit(), ErrReadingHistory)
}
