package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const maxKeySize = 128

// orderEntry validates the caller's orders, compares them with earlier ones, and adds them to the book.
type orderEntry struct {
	genesis       *chain.Genesis
	maxQueuedRows int
	wallClock     wallClock
	committer     committer
	batch         *recordBatch
	book          *orderbook.Book
	outbox        *outbox.Outbox
	deadlines     *deadlineQueue
	outage        *outageTracker
	reporter      *paymentReporter
	history       *paymentHistory
	latestList    *latestListTracker

	keys orderbook.KeySource
}

// attempt is an order that the book does not have yet.
type attempt struct {
	*orderbook.Order
	// replaced holds the wallet's earlier attempts, whose rows the order has inherited.
	replaced []*orderbook.Order
}

// Pay durably queues order and returns at once; the payment leaves in the next payload packets that have room. It works
// while disconnected. Repeating an order, with its rows in any order, returns the existing payment, and queues only
// rows with ReasonKeyMayBeForgotten again. After a storage error the order may or may not be queued: reopen the wallet
// and repeat it with the same key.
//
// A list under a new key can return a *LatestListError, an *OtherKeyError or ErrReadingHistory, and a single payment
// ErrKeyMayBeForgotten.
func (c *Client) Pay(order Order) (Payment, error) { return c.wallet.enterOrder(order, false) }

// Retry makes a later attempt under order.Key, which pays only what is unpaid: the rows that were rejected, cancelled
// or held, and those that order adds. No earlier attempt can execute afterwards. Without Outputs it repeats the rows and
// the payout of the previous attempt. A payment of SignCode gets a new Code, and an unknown key is paid as by Pay.
//
// While the previous attempt awaits an outcome, the same rows return it, and others return ErrPaymentOpen.
func (c *Client) Retry(order Order) (Payment, error) { return c.wallet.enterOrder(order, true) }

// NewKey returns a random key for an Order with IsKeyNew. While the phone is online and draws more than four keys in a
// slot, they form a series. A packet holds three times as many single payments of a series as with other keys, if they
// are paid in the order in which they were drawn.
func (c *Client) NewKey() string {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	isOnline := w.link.IsConnected() && !w.outage.isInOutage()
	return w.orders.keys.DrawKey(time.Now(), w.config.Network.genesis.Parameters.BlockInterval, isOnline)
}

func (w *wallet) enterOrder(order Order, isRetry bool) (Payment, error) {
	w.mutex.Lock()
	defer w.unlock()
	return w.orders.addOrder(order, isRetry)
}

func (e *orderEntry) addOrder(order Order, isRetry bool) (Payment, error) {
	if isRetry && len(order.Outputs) == 0 {
		previous := e.history.byKey[order.Key]
		if previous == nil {
			return Payment{}, e.history.newUnknownKeyError(order.Key)
		}
		order.PayoutID = previous.PayoutID
		for _, output := range previous.ListOutputs() {
			order.Outputs = append(order.Outputs, convertOutput(output))
		}
	}
	existing, added, err := e.prepareAttempt(order, isRetry)
	switch {
	case err != nil:
		return Payment{}, err
	case added == nil:
		return e.reporter.takeSnapshot(existing), nil
	case isRetry && existing != nil && existing.IsCarried && !existing.IsSentDirectly && len(order.Outputs) == 1:
		added.IsCarried = true
		if len(order.PayoutID) == 0 {
			added.SaleID = existing.SaleID
		}
	}
	return e.commitAttempt(added)
}

// prepareAttempt returns the payment with the key of order, if any, and the attempt that order adds, if any.
func (e *orderEntry) prepareAttempt(order Order, isRetry bool) (existing *orderbook.Order, added *attempt, err error) {
	e.deadlines.expireDeadlines()
	if err := cmp.Or(order.validate(), e.committer.checkActive()); err != nil {
		return nil, nil, err
	}
	existing, added = e.history.byKey[order.Key], &attempt{Order: e.newOrder(order)}
	if ledger.OrderID(e.book.DeriveOrderID(order.Key)) == (ledger.OrderID{}) {
		return nil, nil, fmt.Errorf("%w: Key %q spells the order ID zero, which no payment can have", ErrInvalidPayment, order.Key)
	}
	isSame := existing != nil && hasSameRows(existing, added.Order)
	switch {
	case existing == nil:
		if err = cmp.Or(e.history.checkUsedKey(order), e.checkQueue(order)); err == nil {
			err = e.prepareNewKey(added, order, isRetry)
		}
	case !isSame && !isRetry:
		err = ErrKeyReused
	case isSame && existing.HasPendingRow(), !isRetry && (!existing.IsFinal() || !existing.HasForgottenRow()):
		return existing, nil, nil
	default:
		err = cmp.Or(e.prepareSuccessor(added, existing, isRetry), e.checkQueue(order))
	}
	if err == nil && e.book.IsForgotten(added.Order) {
		if err = ErrKeyMayBeForgotten; added.HasOldID {
			err = ErrOldKeyMayBeForgotten
		}
	}
	return existing, added, err
}

func (e *orderEntry) checkQueue(order Order) error {
	if openCount := e.history.countOpenRows(); openCount+len(order.Outputs) > e.maxQueuedRows {
		return fmt.Errorf("%w: %d rows are queued, the order has %d, and the limit is %d",
			ErrQueueFull, openCount, len(order.Outputs), e.maxQueuedRows)
	}
	return nil
}

func (e *orderEntry) newOrder(order Order) *orderbook.Order {
	return &orderbook.Order{
		Number: e.history.nextNumber, Key: order.Key, Status: orderbook.StatusQueued, Rows: orderbook.NewRows(convertOutputs(order.Outputs)),
		CreatedAt: e.wallClock.readTime(), PayoutID: slices.Clone(order.PayoutID),
		IsKeyNew: order.IsKeyNew, IsList: order.IsList || len(order.Outputs) > 1 || order.ContinuesLatestList,
	}
}

func hasSameRows(a, b *orderbook.Order) bool {
	return bytes.Equal(a.PayoutID, b.PayoutID) && slices.Equal(ledger.SortOutputs(a.ListOutputs()), ledger.SortOutputs(b.ListOutputs()))
}

// prepareNewKey completes added, whose key the wallet has not used.
func (e *orderEntry) prepareNewKey(added *attempt, order Order, isRetry bool) error {
	e.book.PrepareFirstAttempt(added.Order, order.IsRepeat)
	if !added.IsList {
		return nil
	}
	for _, other := range e.history.listOrders() {
		if bytes.Equal(other.ID, added.ID) { // It continues an earlier wallet's list with this key.
			return e.prepareSuccessor(added, other, isRetry)
		}
	}
	if order.IsRepeat {
		return nil
	}
	own, latest, isIncomplete := e.history.findLatestList(e.book.Orders), new(orderbook.Order), false
	switch reader := e.latestList.listReader; {
	case reader == nil && (!e.book.Synchronized || e.latestList.NeedsLatestList), reader != nil && !reader.IsFinished:
		return e.startListReading()
	case reader != nil:
		own, latest, isIncomplete = nil, reader.GetList(e.book.Base.Count), reader.IsIncomplete
	case own != nil:
		latest, _ = e.history.mergeAttempts(own)
	}
	latestKey := latest.Key
	if own == nil && latest.ID != nil {
		latestKey = orderbook.FormatListKey(latest.ID)
	}
	switch rowCount := countSharedRows(added.Order, latest); {
	case !order.ContinuesLatestList && !bytes.Equal(added.ID, latest.ID):
		isUnderPayouts := len(added.PayoutID) > 0 && len(latest.PayoutID) > 0 // The ledger pays each payout's rows once.
		if isIncomplete || rowCount > 0 && !isUnderPayouts {
			return &LatestListError{latestKey, latest.CreatedAt, rowCount, isIncomplete}
		}
	case len(latest.Rows) == 0 || isIncomplete && latest.ID == nil:
		return ErrNoLatestList
	case latestKey != "" && !bytes.Equal(added.ID, latest.ID):
		// The ledger would not know a second key, so a restored wallet would pay the list again under it.
		return &OtherKeyError{Key: latestKey}
	default:
		e.book.PrepareLaterAttempt(added.Order, latest, isRetry)
	}
	return nil
}

func countSharedRows(order, latest *orderbook.Order) (count int) {
	isListed := make(map[uint32]bool, len(latest.Rows))
	for _, row := range latest.Rows {
		isListed[row.Recipient] = true
	}
	for _, row := range order.Rows {
		if isListed[row.Recipient] {
			count++
		}
	}
	return count
}

// startListReading returns ErrReadingHistory, unless storage fails. The takeover comes first, so that no other wallet
// can start a list after the reading.
func (e *orderEntry) startListReading() error {
	if e.latestList.listReader == nil {
		e.latestList.setListReading(new(orderbook.ListReader))
	}
	e.batch.stageAccount()
	e.latestList.Reading.IsActive = true
	e.hurryTakeover()
	if err := e.committer.commit(); err != nil {
		return err
	}
	return ErrReadingHistory
}

// prepareSuccessor makes added the next attempt of the wallet's own order previous.
func (e *orderEntry) prepareSuccessor(added *attempt, previous *orderbook.Order, isRetry bool) error {
	merged, attempts := e.history.mergeAttempts(previous)
	hasRefusal := merged.HasRow(orderbook.StatusRejected) || merged.HasRow(orderbook.StatusCancelled)
	switch {
	case merged.HasPendingRow() || !isRetry && merged.HasRow(orderbook.StatusHeld):
		return ErrPaymentOpen
	case hasRefusal && previous.ListKey != "" && previous.Number < e.history.prunedOldNumber:
		return fmt.Errorf("%w, and an earlier release has pruned payments that may have retried it", ErrAlreadyFinal)
	}
	added.replaced = attempts
	e.book.PrepareLaterAttempt(added.Order, merged, isRetry)
	return nil
}

// commitAttempt adds the order to the book and stores it. If that fails, the wallet does not show it.
func (e *orderEntry) commitAttempt(added *attempt) (Payment, error) {
	order := added.Order
	e.history.replaceOrders(added.replaced, order)
	e.outage.noteCreation(order)
	if e.book.AddOrder(order); order.IsCarried {
		e.book.SignCode(order)
	} else {
		e.outbox.NoteUnsigned()
	}
	if order.IsList {
		e.latestList.setListReading(nil)
	}
	e.batch.stageAccount()
	if err := e.committer.commit(); err != nil {
		e.book.RemoveOrder(order)
		e.history.removeFinal(order)
		return Payment{}, err
	}
	e.history.indexOrder(order, 0)
	e.deadlines.armDeadline()
	return e.reporter.takeSnapshot(order), nil
}

func isValidAmount(amount uint64) bool { return amount > 0 && amount <= ledger.MaxAmount }

func (o *Order) validate() error {
	switch {
	case len(o.Key) == 0 || len(o.Key) > maxKeySize || !utf8.ValidString(o.Key):
		return fmt.Errorf("%w: Key must be 1 to %d bytes of UTF-8, and has %d bytes",
			ErrInvalidPayment, maxKeySize, len(o.Key))
	case len(o.Outputs) == 0:
		return fmt.Errorf("%w: Outputs is empty", ErrInvalidPayment)
	case o.IsRepeat && o.ContinuesLatestList:
		return fmt.Errorf("%w: IsRepeat and ContinuesLatestList are both set", ErrInvalidPayment)
	case len(o.PayoutID) != 0 && len(o.PayoutID) != len(ledger.PayoutID{}):
		return fmt.Errorf("%w: PayoutID has %d bytes, expected %d",
			ErrInvalidPayment, len(o.PayoutID), len(ledger.PayoutID{}))
	}
	var total uint64
	for index, output := range o.Outputs {
		if output.Recipient.GetIndex() >= ledger.MaxAccounts {
			return fmt.Errorf("%w: row %d has no valid recipient", ErrInvalidPayment, index+1)
		}
		if !isValidAmount(output.Amount) {
			return fmt.Errorf("%w: row %d has amount %d, expected 1 to %d",
				ErrInvalidPayment, index+1, output.Amount, uint64(ledger.MaxAmount))
		}
		if total += output.Amount; total > ledger.MaxAmount {
			return fmt.Errorf("%w: the total up to row %d exceeds %d", ErrInvalidPayment, index+1, uint64(ledger.MaxAmount))
		}
	}
	return nil
}

func convertOutputs(outputs []Output) []ledger.Output {
	rows := make([]ledger.Output, len(outputs))
	for index, output := range outputs {
		rows[index] = ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount}
	}
	return rows
}
