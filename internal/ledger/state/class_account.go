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
	key := &keys.pages[item.account/keyPageSize][item.account%keyPageSize]
	return append(items, curve.SignedMessage{Key: key, Message: message, Signature: (*[64]byte)(signature)}), true
}

func (accountClass) resolveConflicts(s *State, items []*candidate) []*candidate {
	return s.keepExecutable(sortByAccount(items))
}

func (accountClass) limitSize(items []*candidate, height uint64, maxBytes int) []*candidate {
	return limitPayments(items, height, maxBytes)
}

func (accountClass) executeTransactions(run *executor, items []*candidate) []*candidate {
	if len(run.newKeys) > 0 {
		// Signatures were checked against the keys from before this block.
		items = slices.DeleteFunc(items, func(item *candidate) bool {
			return run.peekAccount(item.account).Key != run.state.accounts[item.account].Key
		})
	}
	run.preloadAccounts(items)
	for index, item := range items {
		run.prefetchPayments(items[index:])
		run.decodeTransaction(item)
		run.executePayment()
		run.recordSent(item)
	}
	return items
}

// prefetchPayments advances three dependent loads of upcoming payments by one
// step each: the candidate, the recipient's overlay index, the recipient.
func (e *executor) prefetchPayments(upcoming []*candidate) {
	if len(upcoming) <= 3*prefetch.Distance {
		return
	}
	indexes := e.state.overlayIndexes
	prefetch.RequestValue(upcoming[3*prefetch.Distance])
	if recipient := upcoming[2*prefetch.Distance].recipient; int(recipient) < len(indexes) {
		prefetch.RequestValue(&indexes[recipient])
	}
	item := upcoming[prefetch.Distance]
	if int(item.recipient) < len(indexes) && indexes[item.recipient] != 0 && 2*int(indexes[item.recipient]) <= len(e.chains.entryCounts) {
		prefetch.RequestValue(&e.accounts[indexes[item.recipient]-1])
		prefetch.RequestValue(&e.chains.entryCounts[2*(indexes[item.recipient]-1)+1])
	}
	prefetch.RequestValue(&e.accounts[indexes[item.account]-1])
}

// recordSent adds the current transaction to the results and to its account's sent chain.
func (e *executor) recordSent(item *candidate) {
	summary := ledger.SummarizeOutcomes(e.outcomes)
	e.results.AddTransaction(summary)
	index := e.loadAccount(item.account)
	sender := &e.accounts[index]
	entry := ledger.SentEntry{ID: item.id, Outcomes: summary.LimitSize(), IsFormat1: true}
	if e.summary.Format != chain.Format1 {
		entry = ledger.BuildSentEntry(item.transaction, item.id, &e.contents, e.outcomes)
		e.sentLog.addEntry(item.account, &sender.Sent, &entry)
	} else if len(summary) > 0 {
		sender.RejectionEnd = item.sequence + 1
	}
	sender.Sent.Count, sender.Sent.Height = sender.Sent.Count+1, e.summary.Height
	sender.Sequences.MarkUsed(item.sequence)
	e.chains.addSent(index, &entry)
}

// executePayment runs an account kind. KindCancel has no outputs and no effect here.
func (e *executor) executePayment() {
	contents := &e.contents
	for _, output := range contents.Outputs {
		var outcome ledger.Outcome
		if contents.Kind == ledger.KindPayout {
			outcome = e.editor.CheckPayoutRow(contents.Payout, contents.Account, output)
		} else {
			outcome = e.editor.CheckPlainRow(contents.Account, output)
		}
		if outcome == ledger.OutcomeConfirmed {
			outcome = e.transferAmount(output)
		}
		if outcome == ledger.OutcomeConfirmed && contents.Kind == ledger.KindPayout {
			e.editor.MarkPaid(contents.Payout, output)
		}
		e.outcomes = append(e.outcomes, outcome)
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

func (e *executor) creditAccount(output ledger.Output) {
	index := e.loadAccount(output.Recipient)
	recipient := &e.accounts[index]
	recipient.Balance += output.Amount
	recipient.Received.Count, recipient.Received.Height = recipient.Received.Count+1, e.summary.Height
	entry := ledger.BuildReceivedEntry(e.summary.Height, &e.contents, output.Amount)
	e.chains.addReceived(index, &entry)
}
