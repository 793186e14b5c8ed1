package office

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// maxProvenRows is the largest transaction whose outcomes the payer's history always holds in full; see
// ledger.OutcomeSummary.Expand.
const maxProvenRows = 320

// DefaultRowsPerBlock is about what maxPendingBytes holds of the smallest rows, so that bytes usually set the pace.
const DefaultRowsPerBlock = 250_000

// PayoutRun describes one run of an approved payout.
type PayoutRun struct {
	Name     string
	List     *payout.List
	PayerKey ed25519.PrivateKey
	// Proposal, if set, is the payout's approval, which is submitted first.
	Proposal *Proposal
	// RowsPerBlock bounds the rows that await an outcome at one time, as does maxPendingBytes.
	RowsPerBlock int
}

// payoutRunner holds the progress of a run. Rows are indexes into List.Rows.
type payoutRunner struct {
	*Office
	PayoutRun
	statement *ledger.Statement // the payer's latest
	queue     []int
	outcomes  []payout.Outcome
	doneCount int
	// hasRequeued reports that queue has rows which another run may have paid since the payout was read.
	hasRequeued bool
	// rejections holds the ledger's outcome of each row that it did not confirm, until resolveRejections.
	rejections map[int]ledger.Outcome
}

// signedRows is a transaction that awaits its outcome.
type signedRows struct {
	sequence    uint64
	transaction ledger.Transaction
	rows        []int
}

// RunPayout pays the list and returns each row's outcome, proven against a certified header. With an error, rows
// without a proven outcome are unconfirmed; the outcomes are nil if nothing was submitted.
//
// A row is not submitted if a certified block shows that it is paid or would be rejected.
func (o *Office) RunPayout(ctx context.Context, run PayoutRun) ([]payout.Outcome, error) {
	if run.RowsPerBlock < 1 {
		return nil, fmt.Errorf("rows per block is %d, expected at least 1", run.RowsPerBlock)
	}
	var approval Result
	if proposal := run.Proposal; proposal != nil {
		if !proposal.IsPayoutApproval() || identifier.DerivePayoutID(proposal.PayoutName) != identifier.DerivePayoutID(run.Name) {
			return nil, fmt.Errorf("the proposal is not an approval of the payout %q", run.Name)
		}
		// planRun reports single rows whose approval the ledger rejected.
		result, err := o.submitProposal(ctx, proposal, run.PayerKey)
		if err == nil && !result.IsPartial {
			err = errors.Join(result.Rejections...)
		}
		if err != nil {
			return nil, err
		}
		approval = result
	}
	runner := &payoutRunner{Office: o, PayoutRun: run, rejections: make(map[int]ledger.Outcome)}
	if err := o.confirmRefusal(ctx, func() error { return runner.planRun(ctx) }); err != nil {
		return nil, errors.Join(err, approval.paidRemovals)
	}
	err := runner.payQueuedRows(ctx)
	if err == nil {
		err = runner.refreshOutcomes(ctx)
	}
	if errors.Is(err, api.ErrFork) {
		return nil, err
	} else if err != nil {
		markUnknown(runner.outcomes)
	}
	return runner.outcomes, errors.Join(approval.paidRemovals, err)
}

func (r *payoutRunner) payQueuedRows(ctx context.Context) error {
	for len(r.queue) > 0 {
		pending, err := r.signNextRows()
		if err == nil {
			err = r.submitUntilExecuted(ctx, func() (transactions []ledger.Transaction, err error) {
				pending, err = r.collectOutcomes(ctx, pending)
				if err == nil && len(pending) == 0 {
					err = r.resolveRejections(ctx)
				}
				for _, signed := range pending {
					transactions = append(transactions, signed.transaction)
				}
				return transactions, err
			})
		}
		if err != nil {
			return err
		}
		if r.hasRequeued {
			r.skipPaidRows(ctx)
		}
	}
	return nil
}

// refreshOutcomes applies what other payers and the approvers have done to the rows during the run.
func (r *payoutRunner) refreshOutcomes(ctx context.Context) error {
	record, err := r.getCurrentPayout(ctx, r.Name)
	if err != nil {
		return errors.Join(ErrUnconfirmed, err)
	}
	for index, state := range listRowOutcomes(record, r.List, amount.GetCurrency(r.Client.Genesis)) {
		switch outcome := &r.outcomes[index]; {
		case state.Status == payout.StatusPaid && !outcome.IsPaid():
			*outcome = payout.Outcome{Status: payout.StatusAlreadyPaid}
		case state.Status != payout.StatusPaid && (outcome.IsPaid() || record.GetRow(r.List.Rows[index].Recipient).Paid):
			*outcome = state
		}
	}
	return nil
}

// planRun refuses a run that cannot complete, settles the rows that need no transaction, and queues the others.
func (r *payoutRunner) planRun(ctx context.Context) (err error) {
	// The balance is read before the rows. If an earlier run's transactions execute in between, they then lower the
	// remainder and not the balance that it is compared with.
	if r.statement, err = r.Client.GetStatement(ctx, r.PayerKey, nil); errors.Is(err, api.ErrNoAccount) {
		return fmt.Errorf("the payer key %s has no account; use the key of an approved payer, or enrol this one with mixledger registrar enrol-key", GetPublicKey(r.PayerKey))
	} else if err != nil {
		return err
	}
	record, err := r.getOpenPayout(ctx, r.Name)
	if err != nil {
		return err
	}
	payer, currency := ledger.FormatAccount(r.statement.Number), amount.GetCurrency(r.Client.Genesis)
	var mismatches payout.List
	var remainder uint64
	r.outcomes, r.queue = listRowOutcomes(record, r.List, currency), nil
	// An account that did not exist at the approval, which then omitted its row, is above all that the payout names.
	lastAccount := record.Source
	for recipient := range record.ListRows() {
		lastAccount = max(lastAccount, recipient)
	}
	for index, row := range r.List.Rows {
		switch outcome := &r.outcomes[index]; {
		// A row that was paid before its correction executed, or may have been omitted, stays a mismatch, and does not
		// hold up the others.
		case outcome.Status == payout.StatusMismatch && !record.GetRow(row.Recipient).Paid && row.Recipient <= lastAccount:
			mismatches.Problems = append(mismatches.Problems, payout.Problem{Row: row.Number, Message: outcome.Reason})
		case outcome.Status == payout.StatusPaid:
			outcome.Status = payout.StatusAlreadyPaid
		case outcome.Status == payout.StatusPayable && outcome.Reason != "":
			outcome.Status = payout.StatusRejected
		case outcome.Status == payout.StatusPayable:
			outcome.Status, remainder, r.queue = payout.StatusUnconfirmed, remainder+row.Amount, append(r.queue, index)
		}
	}
	r.doneCount = len(r.outcomes) - len(r.queue)
	switch {
	case !slices.Contains(record.Payers, r.statement.Number):
		return fmt.Errorf("account %s is not among the approved payers of %q", payer, r.Name)
	case r.statement.Frozen && len(r.queue) > 0:
		return fmt.Errorf("the payer account %s is frozen", payer)
	case !record.IsFunded() && len(mismatches.Problems) == 0 && remainder > r.statement.Balance:
		return fmt.Errorf("the unpaid rows need %s, but the payer account %s holds %s", currency.FormatWithCode(remainder), payer, currency.FormatWithCode(r.statement.Balance))
	}
	return mismatches.Validate()
}

// skipPaidRows settles the queued rows that are now paid. If the payout cannot be read, the ledger rejects them instead.
func (r *payoutRunner) skipPaidRows(ctx context.Context) {
	record, err := r.getOpenPayout(ctx, r.Name)
	if err != nil {
		return
	}
	r.queue, r.hasRequeued = slices.DeleteFunc(r.queue, func(index int) bool {
		row := r.List.Rows[index]
		if record.GetRow(row.Recipient) != (system.PayoutRow{Amount: row.Amount, Paid: true}) {
			return false
		}
		r.outcomes[index].Status, r.doneCount = payout.StatusAlreadyPaid, r.doneCount+1
		return true
	}), false
	r.reportProgress("Paying", r.doneCount, len(r.outcomes))
}

func (r *payoutRunner) signNextRows() ([]signedRows, error) {
	// The hedge gives two runs with the same payer different transactions, so that each knows which rows it has paid.
	count, hedge := min(len(r.queue), r.RowsPerBlock), drawSalt()
	var pending []signedRows
	signedCount, size := 0, 0
	for rows := range slices.Chunk(r.queue[:count], maxProvenRows) {
		if size >= maxPendingBytes {
			break
		}
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindPayout, Account: r.statement.Number, Sequence: r.statement.Sequences.End + uint64(len(pending)),
			Payout: identifier.DerivePayoutID(r.Name),
		}
		for _, index := range rows {
			contents.Outputs = append(contents.Outputs, r.List.Rows[index].Output)
		}
		transaction, _, err := contents.SignHedged(r.Client.Genesis.ID(), r.PayerKey, hedge[:], nil)
		if err != nil {
			return nil, err
		}
		pending = append(pending, signedRows{contents.Sequence, transaction, rows})
		signedCount, size = signedCount+len(rows), size+len(transaction)
	}
	r.queue = r.queue[signedCount:]
	return pending, nil
}

// collectOutcomes records the outcomes of the transactions whose sequence numbers are used, and returns the others.
func (r *payoutRunner) collectOutcomes(ctx context.Context, pending []signedRows) ([]signedRows, error) {
	defer func() { r.reportProgress("Paying", r.doneCount, len(r.outcomes)) }()
	statement, err := r.Client.GetStatement(ctx, r.PayerKey, &r.statement.Number)
	if err != nil || statement.Sent.Count <= r.statement.Sent.Count {
		return pending, err
	}
	transactions := make(map[uint64]ledger.Transaction)
	for _, signed := range pending {
		transactions[signed.sequence] = signed.transaction
	}
	entries, err := r.Client.ListSent(ctx, r.PayerKey, statement, r.statement.Sent.Count, transactions)
	if err != nil {
		return pending, err
	}
	r.statement = statement
	var open []signedRows
	for _, signed := range pending {
		if statement.Sequences.IsOpen(signed.sequence) {
			open = append(open, signed)
			continue
		}
		entry := entries[signed.sequence]
		outcomes, verdict := entry.Match(signed.transaction)
		if verdict != ledger.VerdictSame {
			// Another run with the same payer closed the sequence number. Sending the rows again pays none twice.
			r.queue, r.hasRequeued = append(r.queue, signed.rows...), true
			continue
		}
		r.Client.MarkCurrent()
		for position, index := range signed.rows {
			if outcomes[position] == ledger.OutcomeConfirmed {
				r.outcomes[index].Status = payout.StatusPaid
			} else {
				r.rejections[index] = outcomes[position]
			}
		}
		r.doneCount += len(signed.rows)
	}
	return open, nil
}

// resolveRejections sets the status of each row in r.rejections. A ledger outcome alone does not say what the recipient
// has: a closure or the removal of the payer takes precedence over OutcomeAlreadyPaid.
func (r *payoutRunner) resolveRejections(ctx context.Context) error {
	if len(r.rejections) == 0 {
		return nil
	}
	record, err := r.Client.GetPayout(ctx, identifier.DerivePayoutID(r.Name))
	if err != nil {
		return err
	}
	states := listRowOutcomes(record, r.List, amount.GetCurrency(r.Client.Genesis))
	for index, rejection := range r.rejections {
		switch {
		case states[index].Status == payout.StatusPaid:
			r.outcomes[index].Status = payout.StatusAlreadyPaid
		case rejection == ledger.OutcomeAlreadyPaid || record.GetRow(r.List.Rows[index].Recipient).Paid:
			r.outcomes[index] = states[index]
		default:
			r.outcomes[index] = payout.ConvertOutcome(rejection)
		}
	}
	clear(r.rejections)
	return nil
}
