package client

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// ErrUnreadableReply reports a reply to a query that the wallet cannot read, as after each rotation of its view key. It
// matches ErrInvalidProof.
var ErrUnreadableReply = fmt.Errorf("%w: the reply is unreadable; have a new balance code carried", ErrInvalidProof)

// SignCode signs order, which has one output, and returns it with Payment.Code for another phone to carry.
// It needs no network, and this phone does not send the payment. saleID is Sale.ID, or empty if there is no
// sale. Repeating an order returns the existing payment, with a new code if it had NeedsCode, so use the sale's ID as
// the key. It returns ErrNotSynchronized once 64 codes have no proven outcome.
//
// Whoever has a code can make its order execute, once, until the status is final. A code becomes void when another
// transaction takes its sequence number, or one executes that was signed ledger.WindowSize (64) transactions later.
func (c *Client) SignCode(order Order, saleID string) (Payment, error) {
	w, saleID := c.wallet, strings.ToLower(saleID)
	if decoded, err := hex.DecodeString(saleID); err != nil || len(decoded) != 0 && len(decoded) != saleIDSize {
		return Payment{}, fmt.Errorf("%w: saleID must be empty or %d hexadecimal digits",
			ErrInvalidPayment, 2*saleIDSize)
	}
	if len(order.Outputs) != 1 {
		return Payment{}, fmt.Errorf("%w: a code has 1 output, and the order has %d",
			ErrInvalidPayment, len(order.Outputs))
	}
	if saleID != "" && len(order.PayoutID) > 0 {
		return Payment{}, fmt.Errorf("%w: a row of a payout cannot pay a sale", ErrInvalidPayment)
	}
	w.mutex.Lock()
	defer w.unlock()
	order.isSale = saleID != ""
	existing, added, err := w.orders.prepareAttempt(order, false)
	switch {
	case err != nil:
		return Payment{}, err
	case existing != nil && existing.SaleID != saleID && (!existing.IsFinal() || existing.SaleID != "" && saleID != ""):
		return Payment{}, ErrKeyReused
	case added != nil && !w.book.CanSignCode(added.Order):
		return Payment{}, ErrNotSynchronized
	case added != nil:
		added.IsCarried, added.SaleID = true, saleID
		return w.orders.commitAttempt(added)
	}
	if err := w.orders.renewCode(existing); err != nil {
		return Payment{}, err
	}
	if existing.NeedsCode() {
		return Payment{}, ErrNotSynchronized
	}
	return w.reporter.takeSnapshot(existing), nil
}

// renewCode signs and stores a new code if the order's last one is void, unless a proof must come first.
func (e *orderEntry) renewCode(order *orderbook.Order) error {
	if order.NeedsCode() {
		e.book.SignCode(order)
	}
	return e.committer.commit()
}

// SignCancelCode is Cancel for a payment of one row on a phone without a connection. It returns a code for another
// phone to carry, whose receipt code makes the payment final.
func (c *Client) SignCancelCode(key string) (code string, err error) {
	w := c.wallet
	_, err = w.changePayment(key, func(target *orderbook.Order) error {
		if rowCount := len(target.ListOutputs()); rowCount > 1 {
			return fmt.Errorf("%w: a code has 1 output, and the payment has %d", ErrInvalidPayment, rowCount)
		}
		if target.IsFinal() {
			return ErrAlreadyFinal
		}
		_ = w.orders.cancelOrder(target) // Fails only for a final order.
		w.book.SignCode(target)
		code = w.book.EncodeCancelCode(target)
		return nil
	})
	if err != nil {
		return "", err
	} else if code == "" {
		return "", fmt.Errorf("%w: the payment was held, shares a transaction or waits for a proof", ErrNotSynchronized)
	}
	return code, nil
}

// SignBalanceCode returns a balance query for another phone to carry. Only this account's key reads the reply.
func (c *Client) SignBalanceCode() (string, error) {
	return c.wallet.signQueryCode(c.wallet.planner.newBalanceQuery)
}

// SignHistoryCode is SignBalanceCode for the next page that the wallet lacks: of old outcomes, of the incoming
// payments after RequestIncomingByCode, or of the sent history after ErrReadingHistory. It returns nothing if there is none.
func (c *Client) SignHistoryCode() (string, error) {
	return c.wallet.signQueryCode(c.wallet.planner.planCodeQuery)
}

func (w *wallet) signQueryCode(getQuery func() *ledger.Query) (string, error) {
	w.mutex.Lock()
	defer w.unlock()
	query := getQuery()
	if w.hasFailed() || query == nil {
		return "", w.getFailure()
	}
	w.planner.countQuery(query)
	if err := w.commit(); err != nil {
		return "", err
	}
	return w.codes.encodeRequestCode(BalanceCodePrefix, w.planner.signQuery(query)), nil
}

// AcceptReceiptCode verifies Carried.ReceiptCode against genesis, without the network, and applies it. It
// returns the payment. That is final, unless the code was void: it then has a new Code or NeedsCode. If
// another wallet's code has paid the order, the wallet cancels its own, which then ends with ReasonAlreadyPaid.
// For the reply to a query or a takeover it returns the zero Payment, and GetBalance has the result. If the code shows
// that the wallet is replaced, and not the payment's outcome, it returns ErrReplaced.
func (c *Client) AcceptReceiptCode(code string) (Payment, error) {
	w := c.wallet
	reader, isBalance, err := w.config.Network.decodeCode(code, ReceiptCodePrefix, BalanceReplyPrefix)
	if err != nil {
		return Payment{}, err
	}
	header, err := w.verifyReplyHeader(reader)
	if err != nil {
		return Payment{}, err
	}
	w.mutex.Lock()
	defer w.unlock()
	if isBalance {
		return Payment{}, w.answers.applyAndCommit(0, func() error { return w.answers.applyBalanceReply(header, reader.Rest()) })
	}
	transaction := ledger.Transaction(reader.Sized(orderbook.PacketCapacity))
	contents, _ := transaction.Decode() // An invalid one matches nothing.
	target := w.history.findCodePayment(transaction, &contents)
	if contents.Account != w.book.Number || target == nil && contents.Kind != ledger.KindCancel {
		return Payment{}, ErrUnknownPayment
	}
	confirmation, err := ledger.DecodeConfirmation(reader.Rest(), w.book.Number, []ledger.Transaction{transaction})
	if err != nil || confirmation.Proof == nil {
		return Payment{}, fmt.Errorf("%w: receipt code has no confirmation", ErrInvalidCode)
	}
	if !w.book.Synchronized {
		return Payment{}, ErrNotSynchronized
	}
	confirmation.Proof.Height = header.proof.Header.Height
	err = w.answers.applyAndCommit(0, func() error {
		_, _, err := w.answers.applyConfirmation(0, header, confirmation)
		return err
	})
	switch isUnsettled := w.book.IsUnsettled(contents.Sequence); {
	case err != nil:
		return Payment{}, err
	case w.book.IsReplaced && (target == nil || !target.IsFinal()):
		return Payment{}, ErrReplaced
	case isUnsettled && len(confirmation.Page.Sent) == 0 && confirmation.Proof.Sent.Count > w.book.Base.Count:
		return Payment{}, fmt.Errorf("%w: the receipt code needs the outcomes of earlier codes", ErrNotSynchronized)
	case isUnsettled:
		return Payment{}, fmt.Errorf("%w: receipt code does not prove the payment's outcome", ErrInvalidProof)
	case target == nil:
		return Payment{}, nil
	}
	if !target.IsFinal() && provesPaid(confirmation, transaction) {
		// Another wallet's code has paid the order. No seller carries the own one, so only its cancellation ends it.
		_ = w.orders.cancelOrder(target) // Fails only for a final order.
	}
	if err := w.orders.renewCode(target); err != nil {
		return Payment{}, err
	}
	return w.reporter.takeSnapshot(target), nil
}

// provesPaid reports whether a verified confirmation shows that transaction has moved money.
func provesPaid(confirmation *ledger.Confirmation, transaction ledger.Transaction) bool {
	return slices.ContainsFunc(confirmation.Page.Sent, func(entry ledger.SentEntry) bool {
		outcomes, verdict := entry.Match(transaction)
		return verdict == ledger.VerdictSame && slices.Equal(outcomes, []ledger.Outcome{ledger.OutcomeConfirmed})
	})
}
