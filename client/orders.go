package client

import (
	"bytes"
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
	paidLog       *paidLog

	keys orderbook.KeySource
}

// Pay durably queues order and returns at once; the payment leaves in the next payload packets that have room. It works
// while disconnected. Repeating an order, with its rows in any order, returns the existing payment, and queues only
// rows with ReasonKeyMayBeForgotten again. After a storage error the order may or may not be queued: reopen the wallet
// and repeat it with the same key.
//
// If the order's Plan has a Question that it does not answer, Pay returns a *LatestListError or ErrMayBePaid. A restored
// wallet can also return ErrReadingHistory or ErrKeyMayBeForgotten.
func (c *Client) Pay(order Order) (Payment, error) { return c.wallet.enterOrder(order, false) }

// Retry makes a later attempt under order.Key, which pays only what is unpaid: the rows that were rejected, cancelled
// or held, and those that order adds. No earlier attempt can execute afterwards. Without Outputs it repeats the rows of
// the previous attempt, and without PayoutID its payout. A payment of SignCode gets a new Code, and an unknown key is paid as by Pay.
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
	existing, added, err := e.prepareAttempt(order, isRetry)
	switch {
	case err != nil:
		return Payment{}, err
	case added == nil:
		return e.reporter.takeSnapshot(existing), nil
	case isRetry && existing != nil && existing.IsCarried && !existing.IsSentDirectly && len(added.ListOutputs()) == 1:
		added.IsCarried = true
		if len(added.PayoutID) == 0 {
			added.SaleID = existing.SaleID
		}
	}
	return e.commitAttempt(added)
}

// prepareAttempt returns the payment with the key of order, if any, and the attempt that order adds, if any.
func (e *orderEntry) prepareAttempt(order Order, isRetry bool) (existing *orderbook.Order, added *attempt, err error) {
	planned, err := e.planAttempt(order, isRetry)
	switch {
	case err != nil:
		return nil, nil, err
	case planned.Order == nil:
		return planned.existing, nil, nil
	}
	return planned.existing, planned, e.checkAttempt(planned, order)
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
		CreatedAt: e.wallClock.readTime(), PayoutID: slices.Clone(order.PayoutID), ID: e.book.DeriveOrderID(order.Key),
		IsKeyNew: order.IsKeyNew, IsList: order.IsList || len(order.Outputs) > 1 || order.ContinuesLatestList,
	}
}

func hasSameRows(a, b *orderbook.Order) bool {
	return bytes.Equal(a.PayoutID, b.PayoutID) && slices.Equal(ledger.SortOutputs(a.ListOutputs()), ledger.SortOutputs(b.ListOutputs()))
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
