package client

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
)

// SignCode signs order, which has one output, and returns it with Payment.Code for another phone to carry.
// It needs no network, and this phone does not send the payment. saleID is Sale.ID, or empty if there is no
// sale. Repeating an order returns the existing payment, so use the sale's ID as the key. An order in
// StatusHeld gets its code from ResolveHeld.
//
// Whoever has the code can make it execute, once, until its status is final. Cancel makes it void, and so
// does the execution of a payment that was signed ledger.WindowSize (64) transactions later.
func (c *Client) SignCode(order Order, saleID string) (Payment, error) {
	w, saleID := c.wallet, strings.ToLower(saleID)
	if decoded, err := hex.DecodeString(saleID); err != nil || len(decoded) != 0 && len(decoded) != saleIDSize {
		return Payment{}, fmt.Errorf("%w: saleID must be empty or %d hexadecimal digits", ErrInvalidPayment, 2*saleIDSize)
	}
	if len(order.Outputs) != 1 {
		return Payment{}, fmt.Errorf("%w: a code has 1 output, and the order has %d", ErrInvalidPayment, len(order.Outputs))
	}
	if _, err := w.getAccountNumber(); err != nil {
		return Payment{}, err
	}
	signed, err := w.addOrder(order, saleID, func(added *payment) {
		if added.NeedsCode = added.hasRow(StatusHeld); !added.NeedsCode {
			w.signCode(added)
		}
	})
	if err == nil && signed.SaleID != saleID && !signed.Status.IsFinal() {
		return Payment{}, ErrKeyReused
	}
	return signed, err
}

func (w *wallet) signCode(source *payment) {
	planned := w.newDraft(source, w.account.NextSequence)
	planned.addRow(source, 0)
	w.addTransaction(planned, true)
}

// getAccountNumber fails unless the wallet knows its account and sequence number.
func (w *wallet) getAccountNumber() (uint32, error) {
	w.mutex.Lock()
	defer w.unlock()
	if w.failure == nil && !w.account.Synchronized {
		return 0, ErrNotSynchronized
	}
	return w.account.Number, w.failure
}

// SendDirectly makes this phone send the transaction of a code too, and clears Payment.Code. It still executes once.
// If another copy may have paid the order, the phone cancels the code instead and queues the order once that is proven.
func (c *Client) SendDirectly(key string) (Payment, error) {
	w := c.wallet
	return w.changePayment(key, func(target *payment) error {
		if target.Status.IsFinal() {
			return ErrAlreadyFinal
		}
		if target.NeedsCode {
			w.markChanged(target)
			target.NeedsCode = false
		}
		for _, transaction := range w.transactions {
			if target.Code != "" && transaction.Spans[0].Payment == target.Number {
				w.markChanged(target)
				target.Code = ""
				if transaction.Cancel == nil && (w.isHistoryUnread() || w.account.NeedsFence || transaction.IsUnchecked && w.mayRepeatForeign(target)) {
					transaction.Cancel = w.signCancel(transaction.Sequence)
					w.stageTransaction(transaction)
				}
				w.sendTransaction(transaction)
			}
		}
		return nil
	})
}

// SignBalanceCode returns a balance query for another phone to carry. Only this account's key reads the reply.
func (c *Client) SignBalanceCode() (string, error) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	switch {
	case w.failure != nil:
		return "", w.failure
	case !w.account.Synchronized && !w.config.Credentials.Enrolled:
		return "", ErrNotSynchronized
	}
	query := ledger.Query{Kind: ledger.QueryBalance, Account: w.account.Number, HasViewKey: w.isViewKeyCurrent}
	return w.encodeRequestCode(BalanceCodePrefix, query.Sign(w.config.Network.genesis.ID(), w.key)), nil
}

// AcceptReceiptCode verifies Carried.ReceiptCode against genesis, without the network, and applies it. It
// returns the payment, which is then final. For the reply to a balance code it returns the zero Payment, and
// GetBalance has the result.
func (c *Client) AcceptReceiptCode(code string) (Payment, error) {
	w := c.wallet
	reader, isBalance, err := w.config.Network.decodeCode(code, ReceiptCodePrefix, BalanceReplyPrefix)
	if err != nil {
		return Payment{}, err
	}
	_, known := w.readLightClient()
	header, err := w.config.Network.readReplyHeader(reader, known)
	if err != nil {
		return Payment{}, err
	}
	w.mutex.Lock()
	defer w.unlock()
	if isBalance {
		return Payment{}, w.applyAndCommit(0, func() error { return w.applyBalanceReply(header, reader.Rest()) })
	}
	transaction := ledger.Transaction(reader.Sized(transactionCapacity))
	target := w.findCodePayment(transaction.ComputeID().String())
	if target == nil {
		return Payment{}, ErrUnknownPayment
	}
	confirmation, err := ledger.DecodeConfirmation(reader.Rest(), w.account.Number, []ledger.Transaction{transaction})
	if err != nil || confirmation.Proof == nil {
		return Payment{}, fmt.Errorf("%w: receipt code has no confirmation", ErrInvalidCode)
	}
	confirmation.Proof.Height = header.proof.Header.Height
	err = w.applyAndCommit(0, func() error {
		_, err := w.applyConfirmation(0, header, confirmation)
		return err
	})
	if err != nil {
		return Payment{}, err
	}
	if !target.Status.IsFinal() && target.Code != "" {
		return Payment{}, fmt.Errorf("%w: receipt code does not prove the payment's outcome", ErrInvalidProof)
	}
	return target.takeSnapshot(), nil
}

func (w *wallet) findCodePayment(transactionID string) *payment {
	for _, entry := range slices.Concat(w.open, w.history) {
		if entry.CodeID == transactionID {
			return entry
		}
	}
	return nil
}

func (w *wallet) applyBalanceReply(header certifiedHeader, sealed []byte) error {
	answer, err := w.openAnswer(0, sealed)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w; if it answers this wallet's code, have a new balance code carried", ErrInvalidProof, err)
	case answer.Statement == nil:
		return fmt.Errorf("%w: the reply had room only for the view key; have a new balance code carried", ErrInvalidProof)
	}
	answer.Statement.Height = header.proof.Header.Height
	return w.applyQueryAnswer(0, header, answer)
}
