package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

const maxKeySize = 128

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
	isOnline := w.link.IsConnected() && !w.isInOutage()
	return w.keys.DrawKey(time.Now(), w.config.Network.genesis.Parameters.BlockInterval, isOnline)
}

func (w *wallet) enterOrder(order Order, isRetry bool) (Payment, error) {
	w.mutex.Lock()
	defer w.unlock()
	if isRetry && len(order.Outputs) == 0 {
		previous := w.history.byKey[order.Key]
		if previous == nil {
			return Payment{}, w.newUnknownKeyError(order.Key)
		}
		order.PayoutID = previous.PayoutID
		for _, output := range previous.ListOutputs() {
			order.Outputs = append(order.Outputs, convertOutput(output))
		}
	}
	existing, added, err := w.prepareAttempt(order, isRetry)
	switch {
	case err != nil:
		return Payment{}, err
	case added == nil:
		return w.takeSnapshot(existing), nil
	case isRetry && existing != nil && existing.IsCarried && !existing.IsSentDirectly && len(order.Outputs) == 1:
		added.IsCarried = true
		if len(order.PayoutID) == 0 {
			added.SaleID = existing.SaleID
		}
	}
	return w.commitAttempt(added)
}

// prepareAttempt returns the payment with the key of order, if any, and the attempt that order adds, if any.
func (w *wallet) prepareAttempt(order Order, isRetry bool) (existing *orderbook.Order, added *attempt, err error) {
	w.expireDeadlines()
	if err := cmp.Or(order.validate(), w.checkActive()); err != nil {
		return nil, nil, err
	}
	existing, added = w.history.byKey[order.Key], &attempt{Order: w.newOrder(order)}
	isSame := existing != nil && hasSameRows(existing, added.Order)
	switch {
	case existing == nil:
		if err = cmp.Or(w.checkUsedKey(order), w.checkQueue(order)); err == nil {
			err = w.prepareNewKey(added, order, isRetry)
		}
	case !isSame && !isRetry:
		err = ErrKeyReused
	case isSame && existing.HasPendingRow(), !isRetry && (!existing.IsFinal() || !existing.HasForgottenRow()):
		return existing, nil, nil
	default:
		err = cmp.Or(w.prepareSuccessor(added, existing, isRetry), w.checkQueue(order))
	}
	if err == nil && w.book.IsForgotten(added.Order) {
		if err = ErrKeyMayBeForgotten; added.HasOldID {
			err = ErrOldKeyMayBeForgotten
		}
	}
	return existing, added, err
}

func (w *wallet) checkQueue(order Order) error {
	if openCount := w.countOpenRows(); openCount+len(order.Outputs) > w.config.MaxQueuedRows {
		return fmt.Errorf("%w: %d rows are queued, the order has %d, and the limit is %d",
			ErrQueueFull, openCount, len(order.Outputs), w.config.MaxQueuedRows)
	}
	return nil
}

func (w *wallet) newOrder(order Order) *orderbook.Order {
	return &orderbook.Order{
		Number: w.history.nextNumber, Key: order.Key, Status: orderbook.StatusQueued, Rows: orderbook.NewRows(convertOutputs(order.Outputs)),
		CreatedAt: readWallClock(w.config), PayoutID: slices.Clone(order.PayoutID),
		IsKeyNew: order.IsKeyNew, IsList: order.IsList || len(order.Outputs) > 1 || order.ContinuesLatestList,
	}
}

func hasSameRows(a, b *orderbook.Order) bool {
	return bytes.Equal(a.PayoutID, b.PayoutID) && slices.Equal(ledger.SortOutputs(a.ListOutputs()), ledger.SortOutputs(b.ListOutputs()))
}

// prepareSuccessor makes added the next attempt of the wallet's own order previous.
func (w *wallet) prepareSuccessor(added *attempt, previous *orderbook.Order, isRetry bool) error {
	merged, attempts := w.mergeAttempts(previous)
	hasRefusal := merged.HasRow(orderbook.StatusRejected) || merged.HasRow(orderbook.StatusCancelled)
	switch {
	case merged.HasPendingRow() || !isRetry && merged.HasRow(orderbook.StatusHeld):
		return ErrPaymentOpen
	case hasRefusal && previous.ListKey != "" && previous.Number < w.account.PrunedOldNumber:
		return fmt.Errorf("%w, and an earlier release has pruned payments that may have retried it", ErrAlreadyFinal)
	}
	added.replaced = attempts
	w.book.PrepareLaterAttempt(added.Order, merged, isRetry)
	return nil
}

// commitAttempt adds the order to the book and stores it. If that fails, the wallet does not show it.
func (w *wallet) commitAttempt(added *attempt) (Payment, error) {
	order := added.Order
	w.replaceOrders(added.replaced, order)
	w.noteCreation(order)
	if w.book.AddOrder(order); order.IsCarried {
		w.book.SignCode(order)
	} else {
		w.outbox.NoteUnsigned()
	}
	if order.IsList {
		w.setListReading(nil)
	}
	w.stageAccount()
	if err := w.commit(); err != nil {
		w.book.RemoveOrder(order)
		w.history.removeFinal(order)
		return Payment{}, err
	}
	w.indexOrder(order, 0)
	w.armDeadline()
	return w.takeSnapshot(order), nil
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
