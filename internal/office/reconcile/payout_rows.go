package reconcile

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// rowEvent is what a transaction did to one recipient and amount.
type rowEvent struct {
	output  ledger.Output
	outcome payout.Outcome
}

// payoutReplay applies one payout's transactions with the ledger's own rules. It never closes the payout, which would delete the rows.
type payoutReplay struct {
	id      ledger.PayoutID
	history *payoutHistory
	editor  *system.Editor
	// latest holds each recipient's payment or reversal, or else its last rejection.
	latest map[uint32]rowEvent
	// others holds the movements of money that latest does not show.
	others []rowEvent
}

func (r *payoutReplay) applyApproval(executed *transaction) {
	contents := executed.UnsignedTransaction
	contents.Outputs = make([]ledger.Output, 0, len(executed.Outputs))
	for index, output := range executed.Outputs {
		if outcome := executed.Outcomes[index]; outcome == ledger.OutcomeUnknownAccount {
			r.latest[output.Recipient] = rowEvent{output, payout.ConvertOutcome(outcome)}
		} else {
			contents.Outputs = append(contents.Outputs, output)
		}
	}
	// The ledger has checked the base, which can bind a source that the replay lacks.
	if record := r.editor.GetPayout(r.id); record.IsApproved() && executed.Kind == ledger.KindFundPayout && executed.Outcomes[0] != ledger.OutcomeApprovalChanged {
		contents.Revision = new(*contents.Revision)
		contents.Revision.Base = record.GetApprovalDigest()
	}
	if executed.Kind == ledger.KindApprovePayout {
		r.editor.ApprovePayout(&contents, math.MaxUint32)
	} else {
		r.editor.RevisePayout(&contents, math.MaxUint32) // A KindFundPayout that was accepted gives the same rows.
	}
}

func (r *payoutReplay) applyPayment(executed *transaction) {
	execution := payout.Outcome{Height: executed.height, Payer: ledger.FormatAccount(executed.Account), Transaction: executed.ID.String()}
	approvers := r.history.findApprovers(executed.height)
	for index, output := range executed.Outputs {
		row, outcome, event := r.editor.GetPayout(r.id).GetRow(output.Recipient), executed.Outcomes[index], rowEvent{output, execution}
		switch {
		case row.Amount != output.Amount || outcome == ledger.OutcomeNotPayer:
		case executed.Kind == ledger.KindPayment && outcome == ledger.OutcomeConfirmed:
			event.outcome.Status, event.outcome.Reason = payout.StatusPaidOutside, "a payer also sent this amount without the payout's name"
			r.others = append(r.others, event)
		case executed.Kind == ledger.KindPayout && !row.Paid:
			converted := payout.ConvertOutcome(outcome)
			event.outcome.Status, event.outcome.Reason, event.outcome.Approvers = converted.Status, converted.Reason, approvers
			if r.latest[output.Recipient] = event; outcome == ledger.OutcomeConfirmed {
				r.editor.MarkPaid(r.id, output)
			}
		}
	}
}

func (r *payoutReplay) applyReversal(executed *transaction) {
	if executed.Outcomes[0] != ledger.OutcomeConfirmed {
		return
	}
	row := ledger.Output{Recipient: executed.Account, Amount: executed.Outputs[0].Amount}
	r.editor.MarkReversed(r.id, row)
	r.latest[row.Recipient] = rowEvent{row, payout.Outcome{
		Status: payout.StatusReversed, Reason: payout.ReasonReversed + ", to account " + ledger.FormatAccount(executed.Outputs[0].Recipient),
		Height: executed.height, Payer: r.latest[row.Recipient].outcome.Payer, Transaction: executed.ID.String(), Approvers: formatKeys(executed.Signers),
	}}
	r.others = append(r.others, r.latest[row.Recipient])
}

func (a *Archive) replayPayout(id ledger.PayoutID, history *payoutHistory, lastHeight uint64) (*payoutReplay, error) {
	chains := make(map[ledger.ChainKey]bool)
	for _, executed := range history.transactions {
		for _, payer := range executed.Payers {
			chains[ledger.GetSentKey(payer)] = true
		}
	}
	// Only the payers of a payout that is not funded hold its money, and so can pay a row outside it.
	isFunded := a.isFunded(id)
	payments, err := a.findTransactions(search{firstHeight: history.approvals[0].height, chains: chains, accept: func(contents *ledger.UnsignedTransaction) bool {
		isRow := contents.Kind == ledger.KindPayout && contents.Payout == id
		return (isRow || contents.Kind == ledger.KindPayment && !isFunded) && chains[ledger.GetSentKey(contents.Account)]
	}})
	// Within a block, office transactions come first.
	transactions := slices.Concat(history.transactions, payments)
	slices.SortStableFunc(transactions, func(x, y transaction) int { return cmp.Compare(x.height, y.height) })
	// Format 3 accepts every unbound base that any format has accepted.
	editor := system.NewState(&chain.Roles{}).NewEditor(&chain.Protocol{Format: chain.Format3}, 1, 0)
	r := &payoutReplay{id: id, history: history, editor: editor, latest: make(map[uint32]rowEvent)}
	for index := 0; index < len(transactions) && transactions[index].height <= lastHeight; index++ {
		switch executed := &transactions[index]; {
		case executed.Kind.GetClass() == ledger.ClassAccount:
			r.applyPayment(executed)
		case executed.Kind == ledger.KindReversePayout:
			r.applyReversal(executed)
		default:
			r.applyApproval(executed)
		}
	}
	return r, err
}

// isClosed reports whether the payout with id is known to be closed after the block at height. A record of format 1
// does not say whether it is that closure.
func (a *Archive) isClosed(id ledger.PayoutID, height uint64) bool {
	view := a.Last.State.GetSystem()
	return view.Payouts[id].Closed && !slices.ContainsFunc(view.Records, func(record system.Record) bool {
		isClosure := record.Kind == ledger.KindClosePayout && record.Payout == id && len(record.Outcomes) == 0
		return record.Height > height && (isClosure || !record.HasOutcomes())
	})
}

// BuildPayoutReport joins a payout file with the payout's state after the block at lastHeight. Approved recipients that
// the file lacks, earlier reversals, and payments outside the payout follow the file's rows, so the report covers all
// the money that moved.
func (a *Archive) BuildPayoutReport(name string, list *payout.List, lastHeight uint64) (payout.Report, error) {
	id, format1ID := identifier.DerivePayoutID(name), identifier.DerivePayoutID(identifier.ConvertFormat1Name(name))
	histories, err := a.readPayoutHistories(func(other ledger.PayoutID) bool { return other == id || other == format1ID })
	id = identifier.DerivePayoutID(payout.ResolveName(name, func(other ledger.PayoutID) bool { return histories[other].findApprovers(lastHeight) != "" }))
	history := histories[id]
	if err != nil || history.findApprovers(lastHeight) == "" {
		return payout.Report{}, cmp.Or(err, fmt.Errorf("%s has no payout %q up to height %d; check the name, or export the chain again", a.path, name, lastHeight))
	}
	replay, err := a.replayPayout(id, history, lastHeight)
	if err != nil {
		return payout.Report{}, err
	}
	report := payout.Report{Currency: a.Currency, Name: cmp.Or(history.name, name), Rows: slices.Clone(list.Rows), HasExecutionColumns: true}
	record, unpaid := replay.editor.GetPayout(id), payout.Outcome{Status: payout.StatusPayable, Approvers: history.findApprovers(lastHeight)}
	last, err := a.readBlock(lastHeight)
	if err != nil {
		return payout.Report{}, err
	}
	if a.isClosed(id, lastHeight) {
		unpaid.Status = payout.StatusUnpaid
	}
	unpaid.Reason = fmt.Sprintf("as of block %d (%s)", lastHeight, last.time.Format(time.RFC3339))
	getOutcome := func(output ledger.Output) payout.Outcome {
		row, event := record.GetRow(output.Recipient), replay.latest[output.Recipient]
		switch wasUnknown := event.outcome.Height == 0; {
		case event.output == output && (row.Amount == output.Amount && !wasUnknown && row.Reversed == (event.outcome.Status == payout.StatusReversed) || row.Amount == 0 && wasUnknown):
			if event.outcome.Status == payout.StatusRejected && unpaid.Status == payout.StatusUnpaid {
				event.outcome.Status = payout.StatusUnpaid // StatusRejected would mean that it can still be paid.
			}
			return event.outcome
		case row.Amount == output.Amount:
			return unpaid
		}
		return payout.Outcome{Status: payout.StatusMismatch, Reason: payout.DescribeMismatch(a.Currency, row.Amount)}
	}
	listed := system.NewCandidate(name, list.ListOutputs())
	report.Outcomes = make([]payout.Outcome, len(list.Rows))
	for index, row := range list.Rows {
		report.Outcomes[index] = getOutcome(row.Output)
	}
	addRow := func(event rowEvent) {
		report.Rows, report.Outcomes = append(report.Rows, payout.Row{Output: event.output}), append(report.Outcomes, event.outcome)
	}
	for _, output := range record.ListApproved() {
		if listed.GetRow(output.Recipient).Amount != output.Amount {
			outcome := getOutcome(output)
			outcome.Reason = "approved, but not in this file. " + outcome.Reason
			addRow(rowEvent{output, outcome})
		}
	}
	for _, event := range replay.others {
		if getOutcome(event.output) != event.outcome {
			addRow(event)
		}
	}
	return report, nil
}
