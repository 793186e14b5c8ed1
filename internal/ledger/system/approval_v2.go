package system

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The approvals of formats 1 and 2 move no money. They also execute in format 3, for proposals signed before it.

// ApprovePayout executes KindApprovePayout and returns one outcome per row.
func (e *Editor) ApprovePayout(contents *ledger.UnsignedTransaction, accountCount uint32) []ledger.Outcome {
	payout := e.editPayout(contents.Payout)
	e.next.payoutsByPayer = nil
	switch {
	case payout.Closed:
		return contents.RepeatOutcome(ledger.OutcomePayoutClosed)
	case payout.isRevised() || payout.IsFunded():
		return contents.RepeatOutcome(ledger.OutcomeApprovalChanged) // It would restore withdrawn rows and payers.
	case e.repeatsOtherPayout(payout, "", contents.Outputs):
		return contents.RepeatOutcome(ledger.OutcomeRepeatsEarlier)
	case !payout.addPayers(contents.Payers):
		return contents.RepeatOutcome(ledger.OutcomeLimitExceeded)
	}
	return payout.approveRows(contents.Outputs, accountCount)
}

// addPayers reports false, and adds none, if the result would exceed MaxPayers.
func (p *Payout) addPayers(payers []uint32) bool {
	merged := slices.Concat(p.Payers, payers)
	slices.Sort(merged)
	if merged = slices.Compact(merged); len(merged) > ledger.MaxPayers {
		return false
	}
	p.Payers, p.approvalDigest = merged, chain.Hash{}
	return true
}

// RevisePayout executes KindRevisePayout and returns one outcome per row.
func (e *Editor) RevisePayout(contents *ledger.UnsignedTransaction, accountCount uint32) []ledger.Outcome {
	payout := e.editPayout(contents.Payout)
	switch {
	case payout.Closed:
		return contents.RepeatOutcome(ledger.OutcomePayoutClosed)
	case payout.IsFunded():
		payout.takeDraft(contents)
		return contents.RepeatOutcome(ledger.OutcomeApprovalChanged)
	}
	outcomes, rows := payout.collectRevision(contents, accountCount, e.protocol.Format)
	if rows == nil {
		return outcomes
	}
	if e.repeatsOtherPayout(payout, contents.Revision.Name, rows.ListApproved()) {
		return contents.RepeatOutcome(ledger.OutcomeRepeatsEarlier)
	}
	e.replaceApproval(payout, rows, contents)
	e.next.payoutsByPayer = nil
	return outcomes
}

// repeatsOtherPayout reports whether name, or the outputs that payout lacks, repeat another payout, which an
// approval of these kinds cannot acknowledge. Before format 4 only a funded one counts.
func (e *Editor) repeatsOtherPayout(payout *Payout, name string, outputs []ledger.Output) bool {
	var rows, added *Payout
	for _, other := range e.next.Payouts {
		if other == payout || !other.IsApproved() || !other.IsFunded() && e.protocol.Format < chain.Format4 {
			continue
		}
		if added == nil {
			added, _ = payout.splitCorrection(outputs)
			rows, added.Name = NewCandidate(name, outputs), name
			payout.copyPaidRows(rows)
		}
		if e.protocol.Format < chain.Format4 && other.isRepeatedInFormat3(added) ||
			e.protocol.Format >= chain.Format4 && (other.hasSimilarName(name) || len(other.listRepeatedRecipients(payout, rows, chain.Format4)) > 0) {
			return true
		}
	}
	return false
}

// isRepeatedInFormat2 reports whether contents is a KindRevisePayout that changes nothing, and so needs no base.
func (p *Payout) isRepeatedInFormat2(contents *ledger.UnsignedTransaction, format chain.Format) bool {
	return contents.Kind == ledger.KindRevisePayout && p.acceptsBase(contents.Revision.Digest, format)
}
