package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// accountClass orders transactions by account and sequence number, and executes
// one per sequence number.
type accountClass struct{}

func (accountClass) isAdmissible(s *State, item *candidate) bool {
	return item.account < s.summary.AccountCount
}

func (accountClass) isStale(s *State, item *candidate) bool {
	return item.account < s.summary.AccountCount && !s.accounts[item.account].Sequences.IsOpen(item.sequence)
}

func (accountClass) appendSignatures(items []curve.SignedMessage, keys signerKeys, item *candidate, message []byte) ([]curve.SignedMessage, bool) {
	_, signature := item.transaction.SplitSignatures()
	return append(items, curve.SignedMessage{Key: keys.account, Message: message, Signature: (*[64]byte)(signature)}), true
}

func (accountClass) resolveConflicts(s *State, items []*candidate) []*candidate {
	return s.keepExecutable(sortByAccount(items))
}

func (accountClass) limitSize(items []*candidate, height uint64, maxBytes int) []*candidate {
	return limitPayments(items, height, maxBytes)
}

// groupRowCount is the number of rows that are executed and hashed together. Their accounts fit a 1 MB cache.
const groupRowCount = 2048

func (accountClass) executeTransactions(run *executor, items []*candidate) []*candidate {
	items = slices.DeleteFunc(items, run.hasReplacedKey)
	for index := -logDistance; index < 0; index++ {
		run.prefetchOrders(items, index)
	}
	for start, end := 0, 0; start < len(items); start = end {
		for rowCount := 0; end < len(items) && rowCount < groupRowCount; end++ {
			rowCount += max(int(items[end].rowCount), 1)
		}
		run.preloadAccounts(items[start:end])
		for index, item := range items[start:end] {
			run.prefetchOrders(items, start+index)
			run.decodeTransaction(item)
			if sender := run.peekAccount(item.account); run.summary.Format >= chain.Format5 {
				run.advanceHorizon(sender)
			} else if run.summary.Format >= chain.Format3 {
				run.rotateOrdersV4(sender.Sequences)
			}
			run.executePayment()
			run.recordSent(item)
		}
		run.hashDirtyAccounts()
		run.orders.hashPages(run.parentOrders, items[end-1].account)
	}
	return items
}

// hasReplacedKey reports whether the block has replaced the key that item's signature was checked against.
func (e *executor) hasReplacedKey(item *candidate) bool {
	return len(e.newKeys) > 0 && e.peekAccount(item.account).Key != e.state.accounts[item.account].Key
}

// recordSent adds the current transaction to the results and to its account's sent chain.
func (e *executor) recordSent(item *candidate) {
	summary := ledger.SummarizeOutcomes(e.outcomes)
	e.results.AddTransaction(summary)
	sender := e.getAccountAt(e.loadAccount(item.account))
	entry := ledger.SentEntry{ID: item.id, Outcomes: summary.LimitSize(), IsFormat1: true}
	if e.summary.Format != chain.Format1 {
		entry = ledger.BuildSentEntry(item.transaction, item.id, &e.contents, e.outcomes)
		e.sentLog.addEntry(item.account, &sender.Sent, &entry)
	} else if len(summary) > 0 {
		sender.RejectionEnd = item.sequence + 1
	}
	sender.Sent.Count, sender.Sent.Height = sender.Sent.Count+1, e.summary.Height
	sender.Sequences.MarkUsed(item.sequence)
	e.chains.addSent(sender, &entry)
}

// executePayment runs an account kind. KindCancel has no outputs and no effect here.
func (e *executor) executePayment() {
	contents := &e.contents
	if len(contents.Orders) > 0 {
		e.executeOrders()
		return
	}
	if len(contents.Parts) > 0 {
		e.executeParts()
		return
	}
	if contents.Kind == ledger.KindPayment && len(contents.Outputs) > 1 && (e.summary.Format == chain.Format3 || e.summary.Format == chain.Format4) {
		e.recordListStart(e.editOrders()) // A wallet of an earlier release does not mark its lists.
	}
	listedPayouts := e.editor.FindListedPayouts(contents.Account, contents.Outputs)
	for row, output := range contents.Outputs {
		if upcoming := contents.Outputs[row:]; len(upcoming) > prefetch.Distance && upcoming[prefetch.Distance].Recipient < e.summary.AccountCount {
			prefetch.RequestValue(e.peekAccount(upcoming[prefetch.Distance].Recipient))
		}
		e.outcomes = append(e.outcomes, e.executeRow(output, listedPayouts))
	}
	if len(contents.Outputs) == 1 && e.hasRowRecords() {
		e.recordRows(e.editOrders(), ledger.Part{}, contents.Outputs)
	}
}

func (e *executor) transferAmount(output ledger.Output) ledger.Outcome {
	sender := e.editAccount(e.contents.Account)
	if sender.Frozen {
		return ledger.OutcomeSenderFrozen
	}
	if outcome := e.checkRecipient(output.Recipient); outcome != ledger.OutcomeConfirmed {
		return outcome
	}
	if sender.Balance < output.Amount {
		return ledger.OutcomeInsufficientFunds
	}
	sender.Balance -= output.Amount
	e.creditAccount(output)
	return ledger.OutcomeConfirmed
}

func (e *executor) checkRecipient(number uint32) ledger.Outcome {
	switch {
	case number >= e.summary.AccountCount:
		return ledger.OutcomeUnknownAccount
	case e.peekAccount(number).Frozen:
		return ledger.OutcomeRecipientFrozen
	}
	return ledger.OutcomeConfirmed
}

// creditAccount pays output, which is the first row of the current transaction without an outcome.
func (e *executor) creditAccount(output ledger.Output) {
	recipient := e.getAccountAt(e.loadAccount(output.Recipient))
	recipient.Balance += output.Amount
	entry := ledger.BuildReceivedEntry(e.summary.Format, e.summary.Height, &e.contents, len(e.outcomes))
	e.noteCredit(output.Recipient, &entry)
	e.recordReceived(recipient, entry)
}

// recordDebit adds a redemption or reversal of amount to the received chain of account, from format 3 on.
func (e *executor) recordDebit(account uint32, amount uint64) {
	_, entry, isDebit := ledger.BuildDebitEntry(e.summary.Height, &e.contents, ledger.Output{Recipient: account, Amount: amount})
	if isDebit && e.summary.Format >= chain.Format3 {
		e.recordReceived(e.getAccountAt(e.loadAccount(account)), entry)
	}
}

func (e *executor) recordReceived(account *overlayAccount, entry ledger.ReceivedEntry) {
	account.Received.Count, account.Received.Height = account.Received.Count+1, e.summary.Height
	e.chains.addReceived(account, &entry)
}
