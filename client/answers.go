package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// maxWaitingAnswers bounds the answers that arrived before the header that proves them.
const maxWaitingAnswers = 4

// certifiedHeader is a verified block proof and the roster changes that lead to its signers.
type certifiedHeader struct {
	proof       chain.BlockProof
	transitions []chain.Transition
}

// openedAnswer is a decrypted, unverified answer to a payload packet.
type openedAnswer struct {
	*ledger.Answer
	packet uint64
}

// provenStatement is a statement that matches a certified header.
type provenStatement struct {
	*ledger.Statement
	header certifiedHeader
}

// handleAnswer processes the sealed answer to a packet. An error means that it was forged or damaged.
func (w *wallet) handleAnswer(packet uint64, sealed []byte) error {
	answer, err := ledger.OpenAnswer(w.key, sealed)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.unlock()
	if len(w.waiting) == maxWaitingAnswers {
		w.waiting = slices.Delete(w.waiting, 0, 1)
	}
	w.waiting = append(w.waiting, openedAnswer{answer, packet})
	return w.processWaiting()
}

// retryAnswers processes the answers that lacked their header.
func (w *wallet) retryAnswers() error {
	w.mutex.Lock()
	defer w.unlock()
	return w.processWaiting()
}

func (w *wallet) processWaiting() (err error) {
	// The flag is set before the lookup, so a header that arrives in between causes a retry.
	w.awaitsHeader.Store(true)
	w.waiting = slices.DeleteFunc(w.waiting, func(answer openedAnswer) bool {
		statement := provenStatement{Statement: answer.Statement}
		if answer.Statement != nil {
			var found bool
			if statement.header, found = w.findHeader(answer.Statement.Height); !found {
				return answer.Statement.Height < w.account.Balance.Height
			}
		}
		if w.failure == nil {
			err = errors.Join(err, w.applyAnswer(answer.packet, statement, answer.Page))
		}
		return true
	})
	if len(w.waiting) == 0 {
		w.waiting = nil
		w.awaitsHeader.Store(false)
	}
	return err
}

func (w *wallet) applyAnswer(packet uint64, statement provenStatement, page *ledger.Page) (err error) {
	w.freezeQuery(packet)
	before := w.getBalance()
	if statement.Statement != nil {
		if err := w.verifyStatement(statement); err != nil {
			return err
		}
		err = w.applyStatement(packet, statement)
	}
	if page != nil && err == nil {
		err = w.applyPage(packet, page)
	}
	if w.commit() == nil && w.config.OnAccountUpdate != nil {
		if balance := w.getBalance(); balance != before {
			w.notifications = append(w.notifications, func() { w.config.OnAccountUpdate(balance) })
		}
	}
	return err
}

func (w *wallet) verifyStatement(statement provenStatement) error {
	if statement.ComputeRoot() != statement.header.proof.Header.AccountRoot {
		return errors.New("statement does not match the certified account root")
	}
	isNumberKnown := w.account.Synchronized || w.config.Credentials.Enrolled
	if statement.Key != [32]byte(w.key[32:]) || (isNumberKnown && statement.Number != w.account.Number) {
		return errors.New("statement is for another account or key")
	}
	return nil
}

func (w *wallet) applyStatement(packet uint64, statement provenStatement) error {
	account := &w.account
	if statement.Sent.Count < account.Base.Count || statement.Height < account.Balance.Height {
		return nil
	}
	defer func() { w.stage(accountKey, encodeRecord(account)) }()
	account.Balance = Balance{
		Known: true, Account: statement.Number, AccountCount: statement.AccountCount,
		Amount: statement.Balance, Frozen: statement.Frozen, Height: statement.Height,
		Time: w.config.Network.genesis.GetSlotStart(statement.header.proof.Header.Slot),
	}
	w.advanceQueries(packet, statement.Statement)
	if !account.Synchronized {
		account.Number, account.Synchronized = statement.Number, true
		w.signFromPacket = packet + outbox.ReplyLag
	}
	if statement.Sent.Count == account.Base.Count {
		w.outbox.Resolve(account.Base.Count, packet)
		return nil
	}
	if len(w.transactions) == 0 {
		return w.settleTransactions(packet, statement, ledger.Page{}, false)
	}
	candidates := make([][]chain.Hash, len(w.transactions))
	for i, transaction := range w.transactions {
		candidates[i] = []chain.Hash{transaction.Signed.ComputeID()}
		if transaction.Cancel != nil {
			candidates[i] = append(candidates[i], transaction.Cancel.ComputeID())
		}
	}
	entries, err := statement.ResolveOutcomes(account.Base, candidates)
	switch {
	case errors.Is(err, ledger.ErrHistoryNeeded):
		w.startHistoryScan(packet, statement)
		return nil
	case err != nil:
		return err
	}
	return w.settleTransactions(packet, statement, ledger.Page{Start: account.Base, Sent: entries}, true)
}

// settleTransactions applies the proven entries of page to the transactions below
// statement.Sent.Count and moves the base there. isWhole says that page ends at
// statement.Sent, which a receipt needs.
func (w *wallet) settleTransactions(packet uint64, statement provenStatement, page ledger.Page, isWhole bool) error {
	baseCount := w.account.Base.Count
	settled := w.transactions[:min(uint64(len(w.transactions)), statement.Sent.Count-baseCount)]
	outcomes, err := expandOutcomes(settled, page)
	if err != nil {
		return err
	}
	for i, transaction := range settled {
		w.stage(formatRecordKey(transactionPrefix, transaction.Sequence), nil)
		if outcomes[i] == nil {
			w.releaseRows(packet, transaction)
			continue
		}
		w.updateRows(transaction, func(_ *payment, row *Row, outputIndex int) {
			status, reason := convertOutcome(outcomes[i][outputIndex])
			row.Reason = reason
			w.finishRow(row, status)
		})
		if isWhole && !w.config.DiscardReceipts {
			w.stage(receiptPrefix+transaction.Signed.ComputeID().String(), encodeRecord(encodeReceipt(statement, page, transaction.Signed)))
		}
	}
	if statement.Sent.Count > baseCount+uint64(len(settled)) {
		w.signFromPacket = packet + outbox.ReplyLag // Another device moved the next sequence number.
	}
	w.transactions = slices.Delete(w.transactions, 0, len(settled))
	w.account.Base, w.queries.scan = statement.Sent, nil
	w.outbox.Resolve(statement.Sent.Count, packet)
	w.stage(accountKey, encodeRecord(&w.account))
	return nil
}

// expandOutcomes returns the outcomes of each transaction's rows, or nil for one whose
// sequence number a different transaction took.
func expandOutcomes(transactions []*transactionRecord, page ledger.Page) ([][]ledger.Outcome, error) {
	outcomes := make([][]ledger.Outcome, len(transactions))
	for i, transaction := range transactions {
		// The position in a verified page gives the sequence number.
		index := transaction.Sequence - page.Start.Count
		if index >= uint64(len(page.Sent)) {
			return nil, fmt.Errorf("history lacks sequence number %d", transaction.Sequence)
		}
		if page.Sent[index].ID != transaction.Signed.ComputeID() {
			continue
		}
		var err error
		if outcomes[i], err = page.Sent[index].Outcomes.Expand(transaction.countRows()); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// releaseRows handles a transaction that is proven never to execute: its rows are cancelled
// if the user asked for that, and are otherwise queued to be signed again.
func (w *wallet) releaseRows(packet uint64, transaction *transactionRecord) {
	w.updateRows(transaction, func(owner *payment, row *Row, _ int) {
		row.Status, row.TransactionID = StatusQueued, ""
		if owner.CancelRequested {
			w.finishRow(row, StatusCancelled)
		} else {
			w.signFromPacket = packet + outbox.ReplyLag
		}
	})
}
