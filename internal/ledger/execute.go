package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
)

// Execution is a block and its effect on the state from which it was computed.
// Body and Results must not be modified.
type Execution struct {
	Height uint64
	// Body is the concatenation of the executed transactions.
	Body []byte
	// Results holds the outcomes and the history links of the changed accounts.
	Results                 []byte
	AccountRoot, SystemRoot chain.Hash
	TransactionCount        int

	changes *changeSet // nil once committed
}

// changeSet is what Commit copies into the state.
type changeSet struct {
	parent, summary Summary
	numbers         []uint32
	accounts        []Account // parallel to numbers
	treeUpdates     []levelUpdate
	newKeys         [][32]byte
	newKeyOwners    []uint32 // parallel to newKeys
	officeLog       []officeRecord
	officeDigest    chain.Hash
	payouts         map[PayoutID]*payout
	chains          chainExtender // here only so that its buffers are reused
}

// executor runs one block on an overlay of the state.
type executor struct {
	*changeSet
	state          *State
	changedPayouts map[PayoutID]*payout
	keyOwners      map[[32]byte]uint32 // for the keys that this block names
	contents       Contents            // of the current transaction
	outcomes       []Outcome           // of the current transaction
	results        resultsBuilder
}

// Execute builds the block at height from batches, without changing the state.
// It drops duplicates, transactions after a gap in an account's sequence numbers,
// and whatever exceeds maxBodyBytes. Executing Check(Body) gives the same
// execution. Several executions of one height may exist at once.
func (s *State) Execute(height uint64, batches []*Batch, maxBodyBytes int) *Execution {
	office, payments := s.selectTransactions(height, batches, maxBodyBytes)
	run := s.newExecutor(height)
	run.findKeyOwners(office)
	for _, item := range office {
		run.decodeTransaction(item)
		run.executeOffice(item.id)
		run.results.addTransaction(summarizeOutcomes(run.outcomes))
	}
	if len(run.newKeys) > 0 {
		// Signatures were checked against the keys from before this block.
		payments = slices.DeleteFunc(payments, func(item *candidate) bool {
			return run.peekAccount(item.account).Key != s.accounts[item.account].Key
		})
	}
	run.preloadAccounts(payments)
	body := appendTransactions(make([]byte, 0, sumSizes(office)+sumSizes(payments)), office)
	for index, item := range payments {
		run.prefetchPayments(payments[index:])
		run.decodeTransaction(item)
		run.executePayment()
		run.recordSent(item)
		body = append(body, item.transaction...)
	}
	return run.finishExecution(body)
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
	prefetch.RequestBytes(item.transaction)
	if int(item.recipient) < len(indexes) && indexes[item.recipient] != 0 {
		prefetch.RequestValue(&e.accounts[indexes[item.recipient]-1])
	}
	prefetch.RequestValue(&e.accounts[indexes[item.account]-1])
}

func appendTransactions(body []byte, items []*candidate) []byte {
	for _, item := range items {
		body = append(body, item.transaction...)
	}
	return body
}

// Replay executes a certified body, signature checks included. The caller
// compares the roots with the header before it calls Commit.
func (s *State) Replay(height uint64, body []byte) (*Execution, error) {
	batch, err := s.Check(body)
	if err != nil {
		return nil, fmt.Errorf("ledger: replay height %d: %w", height, err)
	}
	return s.replayBatch(height, batch)
}

// ReplayStored is Replay without signature checks, for a body that this
// validator checked before it stored it.
func (s *State) ReplayStored(height uint64, body []byte) (*Execution, error) {
	batch, err := s.parseBatch(body)
	if err != nil {
		return nil, fmt.Errorf("ledger: replay height %d: %w", height, err)
	}
	s.dropUnusable(batch)
	return s.replayBatch(height, batch)
}

func (s *State) replayBatch(height uint64, batch *Batch) (*Execution, error) {
	execution := s.Execute(height, []*Batch{batch}, len(batch.data))
	if !bytes.Equal(execution.Body, batch.data) {
		return nil, fmt.Errorf("ledger: replay height %d: body is not a valid block after height %d (%d invalid, %d stale transactions)",
			height, s.summary.Height, batch.InvalidCount, batch.StaleCount)
	}
	return execution, nil
}

func (s *State) newExecutor(height uint64) *executor {
	changes := &changeSet{parent: s.summary, summary: s.summary, officeDigest: s.officeDigest, payouts: s.payouts}
	changes.summary.Height = height
	if spare := s.spareChanges; spare != nil {
		changes.numbers, changes.accounts, changes.treeUpdates = spare.numbers[:0], spare.accounts[:0], spare.treeUpdates
		changes.chains, s.spareChanges = spare.chains, nil
	}
	return &executor{changeSet: changes, state: s}
}

func (e *executor) decodeTransaction(item *candidate) {
	if contents := &e.contents; item.amount != 0 {
		contents.Kind, contents.Account, contents.Sequence = item.kind, item.account, item.sequence
		contents.Outputs = append(contents.Outputs[:0], Output{item.recipient, item.amount})
	} else if _, err := readTransaction(item.transaction, contents); err != nil {
		panic("ledger: data of a checked batch was modified: " + err.Error())
	}
	e.outcomes = e.outcomes[:0]
}

// recordSent adds the current transaction to the results and to its account's sent chain.
func (e *executor) recordSent(item *candidate) {
	summary := summarizeOutcomes(e.outcomes)
	e.results.addTransaction(summary)
	index := e.loadAccount(item.account)
	sender := &e.accounts[index]
	sender.Sent.Count, sender.Sent.Height = item.sequence+1, e.summary.Height
	if len(summary) > 0 {
		sender.RejectionEnd = sender.Sent.Count
	}
	e.chains.addSent(index, &SentEntry{ID: item.id, Outcomes: summary.limitSize()})
}

// executePayment runs an account kind. KindCancel has no outputs and no effect here.
func (e *executor) executePayment() {
	contents := &e.contents
	for _, output := range contents.Outputs {
		outcome := OutcomeConfirmed
		if contents.Kind == KindPayout {
			outcome = e.peekPayout(contents.Payout).checkRow(contents.Account, output)
		}
		if outcome == OutcomeConfirmed {
			outcome = e.transferAmount(output)
		}
		if outcome == OutcomeConfirmed && contents.Kind == KindPayout {
			e.editPayout(contents.Payout).markPaid(output)
		}
		e.outcomes = append(e.outcomes, outcome)
	}
}

func (e *executor) transferAmount(output Output) Outcome {
	sender := e.editAccount(e.contents.Account)
	if sender.Frozen {
		return OutcomeSenderFrozen
	}
	if outcome := e.checkRecipient(output.Recipient); outcome != OutcomeConfirmed {
		return outcome
	}
	if sender.Balance < output.Amount {
		return OutcomeInsufficientFunds
	}
	sender.Balance -= output.Amount
	e.creditAccount(output)
	return OutcomeConfirmed
}

func (e *executor) checkRecipient(number uint32) Outcome {
	switch {
	case number >= e.summary.AccountCount:
		return OutcomeUnknownAccount
	case e.peekAccount(number).Frozen:
		return OutcomeRecipientFrozen
	}
	return OutcomeConfirmed
}

func (e *executor) creditAccount(output Output) {
	index := e.loadAccount(output.Recipient)
	recipient := &e.accounts[index]
	recipient.Balance += output.Amount
	recipient.Received.Count, recipient.Received.Height = recipient.Received.Count+1, e.summary.Height
	entry := buildReceivedEntry(e.summary.Height, &e.contents, output.Amount)
	e.chains.addReceived(index, &entry)
}
