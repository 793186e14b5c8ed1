package client

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Before a row is signed, the wallet looks at what the account has paid its recipient, under any key and from any wallet.
// classifyRow has the rule, and journal/ask-by-recipient.md the reasons.

// EarlierPayment is a payment of the account that may have settled the same debt as a row of an order.
type EarlierPayment struct {
	// Key is the payment's. For a list that this wallet has pruned or read from the ledger, it spells the list's ID, which
	// every wallet of the account understands. It is empty for any other such payment.
	Key string `json:"key,omitempty"`
	// Time is when the payment was entered. For one that was read from the ledger, it is the latest that it can have been.
	Time   time.Time `json:"time"`
	IsList bool      `json:"is_list,omitempty"`
	// Rows holds only the rows in question, each of which is paid, cancelled or open. Total is their sum.
	Rows  []Row  `json:"rows"`
	Total uint64 `json:"total"`
}

// comparison compares the queued rows of an attempt with the account's other payments.
type comparison struct {
	*attempt
	order Order
	// rowsByRecipient holds the indexes of the queued rows.
	rowsByRecipient map[uint32][]int
	// isAttempted and isOutputAttempted hold the recipients of the previous attempt, and its rows if it has IsCompared. The
	// user has then decided about the older payments that such a row may repeat.
	isAttempted       map[uint32]bool
	isOutputAttempted map[ledger.Output]bool
	// usesPromise is set if only Client.ConfirmNewKeys says that no other wallet has paid the key.
	usesPromise bool
	// laterIndex is the index of the first entry that was read and may follow the order's first attempt.
	laterIndex uint64
	// laterNumber is the number of the first own order that may follow the order's first attempt.
	laterNumber uint64
	measureAge  func(*orderbook.Order) time.Duration

	question Question
	earlier  []EarlierPayment
	// otherKey is set if an order with ContinuesLatestList can only mean the list with that key.
	otherKey string
	// isQuestioned holds the indexes of the rows that earlier concerns.
	isQuestioned map[int]bool
	// needsPayout holds the recipients of the rows that the ledger has left to a payout, in any order.
	needsPayout map[uint32]bool
	// isShown holds the rows that have been compared, which the history and the log may both have.
	isShown map[shownRow]bool

	needsReading, hasGap                                      bool
	cancelledCount, heldCount, payoutRowCount, dismissedCount int
}

// shownRow identifies a row by its transaction's ID or by its order's.
type shownRow struct {
	id string
	ledger.Output
	offset uint64
}

// compareWithEarlier compares planned with the history and with logged. If order has ContinuesLatestList, it dismisses
// the rows that may be paid.
func (e *orderEntry) compareWithEarlier(planned *attempt, order Order, logged []*orderbook.PastOrder) *comparison {
	c := e.newComparison(planned, order, logged)
	c.IsCompared = c.previous == nil || c.previous.IsCompared || c.isRetry // Only a retry queues, and so compares, the refused rows.
	if len(c.rowsByRecipient) == 0 {
		return c
	}
	var others []*orderbook.PastOrder
	for _, own := range slices.Backward(e.history.listOrders()) {
		if own.IsList || c.comparesSinglePayments() || own.Rows[0].Outcome == ledger.OutcomeNeedsPayout || own.Rows[0].IsAbandoned {
			others = append(others, &orderbook.PastOrder{Order: *own})
		}
	}
	for _, group := range groupByOrder(append(others, logged...)) {
		if !c.isOwnAttempt(group[0]) {
			c.compareGroup(group)
		}
	}
	c.compareWithOwnRows()
	if order.ContinuesLatestList {
		c.dismissPaidRows()
	}
	c.countRefusals()
	c.checkCompleteness(e.paidLog, e.history.config.Offline)
	// The entries that the wallet has read replace the ledger's memory, if they hold all that the order can repeat.
	isWhollyRead := c.laterIndex > 0 && c.laterIndex != math.MaxUint64 && c.existing == nil || order.ContinuesLatestList && c.previous == nil
	if c.IsList && isWhollyRead && !c.hasGap && !e.paidLog.needsReading(true) {
		c.Since = max(c.Since, e.paidLog.getEnd())
	}
	return c
}

func (e *orderEntry) newComparison(planned *attempt, order Order, logged []*orderbook.PastOrder) *comparison {
	c := &comparison{
		attempt: planned, order: order, laterIndex: math.MaxUint64, isOutputAttempted: map[ledger.Output]bool{}, needsPayout: map[uint32]bool{},
		rowsByRecipient: map[uint32][]int{}, isAttempted: map[uint32]bool{}, isQuestioned: map[int]bool{}, isShown: map[shownRow]bool{},
	}
	c.order.isSale = order.isSale || orderbook.IsSaleKey(order.Key)
	for index, row := range planned.Rows {
		if row.Status == orderbook.StatusQueued {
			c.rowsByRecipient[row.Recipient] = append(c.rowsByRecipient[row.Recipient], index)
		}
	}
	previous := planned.previous
	c.usesPromise = e.book.AreKeysNew && !order.IsKeyNew && !c.order.isSale && (previous == nil || previous.HasForgottenRow())
	if previous != nil {
		for _, row := range previous.Rows {
			if row.Status != orderbook.StatusDismissed {
				c.isAttempted[row.Recipient], c.isOutputAttempted[row.GetOutput()] = true, previous.IsCompared
			}
			c.isShown[shownRow{id: row.TransactionID, Output: row.GetOutput()}] = true
		}
		c.laterIndex, c.laterNumber = e.findLaterIndex(previous, logged), planned.GetFirstNumber()
		isOtherWallets := func(part *orderbook.PastOrder) bool {
			return part.IsRead && part.OutcomeEnd <= e.book.UnknownEnd && bytes.Equal(part.ID, previous.ID)
		}
		if repeatsOtherWallet(previous) || slices.ContainsFunc(logged, isOtherWallets) {
			c.laterNumber = 0
		}
	}
	// The phone's clock is enough for the buyer in a shop, whose certified time may be days old.
	isBuyer := c.order.isSale && !e.outage.link.IsConnected()
	provenTime, phoneTime := e.history.getProvenTime(), e.wallClock.readTime()
	c.measureAge = func(other *orderbook.Order) time.Duration {
		finalAt := cmp.Or(other.FinalAt, other.CreatedAt)
		phoneAge := phoneTime.Sub(cmp.Or(other.FinalPhoneTime, finalAt))
		switch {
		case other.HasPendingRow() || other.HasRow(orderbook.StatusHeld):
			return 0
		case isBuyer:
			return phoneAge
		}
		return min(phoneAge, provenTime.Sub(finalAt)) // Either clock may have been changed.
	}
	return c
}

// findLaterIndex returns comparison.laterIndex for an order that has a previous attempt.
func (e *orderEntry) findLaterIndex(previous *orderbook.Order, logged []*orderbook.PastOrder) uint64 {
	transactionIDs := listTransactionIDs(previous)
	for _, part := range slices.Backward(logged) {
		if part.IsRead && (bytes.Equal(part.ID, previous.ID) || part.ID == nil && slices.Contains(transactionIDs, part.Rows[0].TransactionID)) {
			// Near the edge of the window, the list's other first parts may be just beyond it.
			if !part.StartsOrder || e.history.getProvenTime().Sub(part.FinalAt) > ComparisonWindow-24*time.Hour {
				return 0
			}
			return part.OutcomeEnd
		}
	}
	if previous.ListKey != "" || repeatsOtherWallet(previous) || previous.GetFirstNumber() < e.paidLog.UnloggedNumber {
		return 0
	}
	return math.MaxUint64
}

// repeatsOtherWallet reports whether the outcomes of order show that another wallet made its first attempt.
func repeatsOtherWallet(order *orderbook.Order) bool {
	isRepeated := func(row orderbook.Row) bool { return row.Outcome == ledger.OutcomeRejectedBefore }
	return order.IsKnownToOtherWallet() || slices.ContainsFunc(order.Rows, isRepeated)
}

// comparesSinglePayments is false for a single payment whose key says that it is a debt of its own.
func (c *comparison) comparesSinglePayments() bool {
	return c.IsList || c.previous != nil || c.order.MayBeRerun
}

// groupByOrder puts the parts of each order ID together. The order that began last comes first.
func groupByOrder(orders []*orderbook.PastOrder) (groups [][]*orderbook.PastOrder) {
	indexes := make(map[string]int, len(orders))
	for _, order := range orders {
		if index, found := indexes[string(order.ID)]; found && order.ID != nil {
			groups[index] = append(groups[index], order)
		} else {
			indexes[string(order.ID)], groups = len(groups), append(groups, []*orderbook.PastOrder{order})
		}
	}
	getStart := func(group []*orderbook.PastOrder) uint64 {
		if !group[0].IsRead {
			return math.MaxUint64
		}
		return group[len(group)-1].OutcomeEnd
	}
	slices.SortStableFunc(groups, func(a, b []*orderbook.PastOrder) int { return cmp.Compare(getStart(b), getStart(a)) })
	return groups
}

// isOwnAttempt reports whether other is an attempt of the order itself.
func (c *comparison) isOwnAttempt(other *orderbook.PastOrder) bool {
	return bytes.Equal(other.ID, c.ID) || slices.ContainsFunc(c.replaced, func(own *orderbook.Order) bool { return bytes.Equal(own.ID, other.ID) })
}

// isLater reports whether old, a row of other, may have been paid since the order's first attempt.
func (c *comparison) isLater(other *orderbook.PastOrder, old orderbook.Row) bool {
	switch {
	case c.previous == nil:
		return false
	case other.IsRead:
		return other.OutcomeEnd > c.laterIndex
	case old.AttemptEnd > 0:
		return old.AttemptEnd > c.laterNumber
	}
	return other.Number >= c.laterNumber
}

// classifyRow returns the question that old, a row of other, raises about row, which has the same recipient.
func (c *comparison) classifyRow(row, old orderbook.Row, other *orderbook.PastOrder, age time.Duration) Question {
	isCancelled, isSameAmount := old.Status == orderbook.StatusCancelled, old.Amount == row.Amount
	switch {
	case !old.MayHaveSettledDebt() || len(c.PayoutID) > 0 && other.IsUnderPayout(old): // Approvers decide between payouts.
	case c.isLater(other, old) && !isCancelled,
		c.usesPromise && other.HasOtherKey && isSameAmount,
		c.order.MayBeRerun && age < RepeatWindow && isSameAmount && !isCancelled:
		return QuestionPayAgain
	case age >= ComparisonWindow || c.order.isSale:
	case c.isOutputAttempted[row.GetOutput()]:
	case c.IsList && other.IsList, (c.IsList || other.IsList) && isSameAmount && !isCancelled:
		return QuestionIsNew
	}
	return ""
}

// compareGroup takes the parts of one other order, newest first.
func (c *comparison) compareGroup(group []*orderbook.PastOrder) {
	earlier := EarlierPayment{Key: group[0].Key, Time: group[len(group)-1].CreatedAt, IsList: group[0].IsList}
	if earlier.Key == "" && earlier.IsList && group[0].ID != nil {
		earlier.Key = orderbook.FormatListKey(group[0].ID)
	}
	for _, other := range group {
		age := c.measureAge(&other.Order)
		for _, old := range other.Rows {
			indexes := c.rowsByRecipient[old.Recipient]
			if len(indexes) == 0 || other.IsRead && c.isInHistory(other, old) {
				continue
			}
			isRaised := false
			for _, index := range indexes {
				if old.Outcome == ledger.OutcomeNeedsPayout && old.Amount == c.Rows[index].Amount && age < ComparisonWindow && !c.order.isSale {
					c.needsPayout[old.Recipient] = true // Once the payout has paid the row, the ledger takes it for a purchase.
				}
				question := c.classifyRow(c.Rows[index], old, other, age)
				// The wallet advises a new key for an abandoned payment, so that key does not show that the debt is new.
				if group[0].Rows[0].IsAbandoned && old.Status == orderbook.StatusConfirmed && old.Amount == c.Rows[index].Amount && !c.order.isSale {
					question = cmp.Or(question, QuestionPayAgain)
				}
				if question != "" {
					c.raiseQuestion(question)
					c.isQuestioned[index], isRaised = c.isQuestioned[index] || old.Status != orderbook.StatusCancelled, true
				}
			}
			if c.markShown(other, old); isRaised {
				earlier.addRow(old)
			}
		}
	}
	if len(earlier.Rows) > 0 {
		c.earlier = append(c.earlier, earlier)
	}
}

// markShown records that old, a row of other, has been compared.
func (c *comparison) markShown(other *orderbook.PastOrder, old orderbook.Row) {
	if !other.IsRead {
		c.isShown[shownRow{id: old.TransactionID, Output: old.GetOutput()}] = true
	}
	if other.ID != nil && old.MayBePaid() && old.MayHaveSettledDebt() {
		c.isShown[shownRow{string(other.ID), old.GetOutput(), old.Offset}] = true
	}
}

// isInHistory reports whether old, a row that was read, is one that has been compared or that the order has inherited.
func (c *comparison) isInHistory(other *orderbook.PastOrder, old orderbook.Row) bool {
	return c.isShown[shownRow{id: old.TransactionID, Output: old.GetOutput()}] ||
		other.ID != nil && c.isShown[shownRow{string(other.ID), old.GetOutput(), old.Offset}]
}

func (p *EarlierPayment) addRow(row orderbook.Row) {
	row.IsInherited, row.IsDropped = false, false
	p.Rows, p.Total = append(p.Rows, convertRow(row)), p.Total+row.Amount
}

func (c *comparison) raiseQuestion(question Question) {
	if c.question != QuestionPayAgain {
		c.question = question
	}
}

// compareWithOwnRows questions the rows that an edit has added, if the order has paid their recipient, or has paid a row
// that the edit removed.
func (c *comparison) compareWithOwnRows() {
	if c.previous == nil || len(c.PayoutID) > 0 {
		return
	}
	counts, isPaid, hasDropped := map[ledger.Output]int{}, map[uint32]bool{}, false
	for _, old := range c.previous.Rows {
		if !old.MayBePaid() {
			counts[old.GetOutput()]++
		}
	}
	isListed := map[uint32]bool{}
	for _, row := range c.Rows { // The dropped rows come last.
		if isListed[row.Recipient] = isListed[row.Recipient] || !row.IsDropped; row.Status == orderbook.StatusConfirmed {
			isPaid[row.Recipient], hasDropped = true, hasDropped || !isListed[row.Recipient]
		}
	}
	isAdded := map[uint32]bool{}
	for index, row := range c.Rows {
		if row.Status != orderbook.StatusQueued {
			continue
		}
		if counts[row.GetOutput()]--; counts[row.GetOutput()] < 0 && (isPaid[row.Recipient] || hasDropped && !c.isAttempted[row.Recipient]) {
			isAdded[row.Recipient], c.isQuestioned[index] = true, true
		}
	}
	if len(isAdded) == 0 {
		return
	}
	earlier := EarlierPayment{Key: c.Key, Time: c.previous.CreatedAt, IsList: c.IsList}
	for _, row := range c.Rows {
		if row.Status == orderbook.StatusConfirmed && (!isListed[row.Recipient] || isAdded[row.Recipient]) {
			earlier.addRow(row)
		}
	}
	c.question, c.earlier = QuestionPayAgain, slices.Insert(c.earlier, 0, earlier)
}

// dismissPaidRows answers the question with no. A row that another payment has only cancelled counts as cancelled.
func (c *comparison) dismissPaidRows() {
	if c.previous == nil {
		c.otherKey = c.findOnlyList().Key
	}
	for index, mayBePaid := range c.isQuestioned {
		if c.dismissedCount++; mayBePaid {
			c.Rows[index].Dismiss()
		} else {
			c.cancelledCount++
		}
	}
	c.question, c.earlier = "", nil
}

// countRefusals counts the queued rows that the previous attempt has cancelled or held, or that the ledger has left to a payout.
func (c *comparison) countRefusals() {
	previous := cmp.Or(c.previous, new(orderbook.Order))
	getGroup := func(row orderbook.Row) uint32 {
		if previous.IsList {
			return row.Recipient
		}
		return 0 // The refusal of a single payment includes every row of its ID.
	}
	isCancelled, isHeld := map[uint32]bool{}, map[uint32]bool{}
	for _, old := range previous.Rows {
		switch {
		case old.Status == orderbook.StatusCancelled:
			isCancelled[getGroup(old)] = true
		case old.Status == orderbook.StatusHeld:
			isHeld[getGroup(old)] = true
		case old.Outcome == ledger.OutcomeNeedsPayout:
			c.needsPayout[old.Recipient] = true
		}
	}
	for index, row := range c.Rows {
		if row.Status != orderbook.StatusQueued {
			continue
		}
		if isCancelled[getGroup(row)] {
			c.cancelledCount++
		}
		if isHeld[getGroup(row)] {
			c.heldCount++
		}
		if c.needsPayout[row.Recipient] && len(c.PayoutID) == 0 {
			c.payoutRowCount, c.question, c.Rows[index].OverridesPayout = c.payoutRowCount+1, QuestionPayAgain, true
			if c.previous == nil && c.order.IsKeyNew && !c.IsList {
				c.Rows[index].After = 1 // The override needs an After, and a random key has no refusal that this could override.
			}
		}
	}
}

// checkCompleteness decides whether a payment that the wallet does not know could change the question. The order then
// waits for the log to read it, or the plan has a gap.
func (c *comparison) checkCompleteness(log *paidLog, isOffline bool) {
	order, isFirst, book := c.order, c.previous == nil, log.book
	isNewList, isRerun := c.IsList && isFirst, order.MayBeRerun && isFirst && !order.isSale
	if log.needsReading(c.IsList) && (isNewList || !isOffline) {
		// Pay with a chosen key is how a program says that the debt is new. A user's order may repeat another wallet's.
		mayRepeatOtherWallet := (isRerun || c.isRetry && !order.IsKeyNew && !order.isSale) && (book.UnknownEnd > 0 || !book.Synchronized || book.IsTakingOver())
		// The first attempt may be another wallet's, or precede payments that an earlier release has pruned.
		mayFollowEntries := !isFirst && (c.laterIndex != math.MaxUint64 || c.previous.Since < book.UnknownEnd)
		// An answer that was given in advance covers what is not read. One that was given to a plan covers only that plan.
		isAnswered := order.PlanDigest == "" && (isNewList && order.IsRepeat && !mayRepeatOtherWallet || !c.IsList && order.PaysAgain)
		c.IsCompared = c.IsCompared && isAnswered
		c.needsReading = c.usesPromise || (mayRepeatOtherWallet || mayFollowEntries || isNewList) && !isAnswered
		return
	}
	gapEnd := log.findGapEnd(ComparisonWindow)
	switch {
	case isRerun && log.findGapEnd(RepeatWindow) > 0,
		!isFirst && (gapEnd > c.laterIndex || log.DroppedNumber > c.GetFirstNumber() && c.existing != nil):
		c.hasGap, c.question = true, QuestionPayAgain
	case isNewList && (gapEnd > 0 || log.getProvenTime().Sub(log.DroppedAt) < ComparisonWindow):
		c.hasGap = true
		c.raiseQuestion(QuestionIsNew)
	}
}

// findOnlyList returns the list in earlier if there is exactly one, and otherwise the zero value.
func (c *comparison) findOnlyList() EarlierPayment {
	if lists := slices.DeleteFunc(slices.Clone(c.earlier), func(earlier EarlierPayment) bool { return !earlier.IsList }); len(lists) == 1 {
		return lists[0]
	}
	return EarlierPayment{}
}
