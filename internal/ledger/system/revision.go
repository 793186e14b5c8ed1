package system

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// draft collects the rows of a revision until all its transactions have executed. Nobody can pay them yet.
type draft struct {
	id            chain.Hash
	executedCount uint64
	rows          *Payout
}

// ComputeApprovalDigest identifies the payers and rows of a payout. Both must be in ascending order of account.
func ComputeApprovalDigest(payers []uint32, rows []ledger.Output) chain.Hash {
	buffer := codec.AppendAccountNumbers(make([]byte, 0, 8*len(rows)), payers)
	for _, row := range rows {
		buffer = appendUvarints(buffer, uint64(row.Recipient), row.Amount)
	}
	return chain.ComputeHash("payout approval", buffer)
}

// BindSource returns the base of a correction whose approvers also saw which account funds the payout.
func BindSource(base chain.Hash, source uint32) chain.Hash {
	return chain.ComputeHash("payout source", appendUvarints(base[:], uint64(source)))
}

// ListApproved returns the recipient and amount of every row, in ascending order of recipient.
func (p *Payout) ListApproved() []ledger.Output {
	outputs := make([]ledger.Output, 0, min(p.ApprovedCount, uint64(len(p.pages))*payoutPageSize))
	for recipient, row := range p.ListRows() {
		outputs = append(outputs, ledger.Output{Recipient: recipient, Amount: row.Amount})
	}
	return outputs
}

func (p *Payout) isRevised() bool { return p.revisionDigest != chain.Hash{} }

// acceptsBase reports whether approvers who signed base saw the true difference from p: base is the latest revision
// as approved, or the rows as they now stand. A revision before format 4 may have taken effect without some rows.
func (p *Payout) acceptsBase(base chain.Hash, format chain.Format) bool {
	return !p.IsApproved() || p.hasUsableDigest(format) && base == p.revisionDigest || base == p.GetApprovalDigest()
}

// acceptsBoundBase is acceptsBase for a result of BindSource, which must have the present source.
func (p *Payout) acceptsBoundBase(contents *ledger.UnsignedTransaction, format chain.Format) bool {
	base, source := contents.Revision.Base, p.Source
	if !p.IsFunded() { // It moves no money, but its offline approvers cannot know that.
		source = contents.Account
	}
	return format >= chain.Format4 &&
		(p.hasUsableDigest(format) && base == BindSource(p.revisionDigest, source) || base == BindSource(p.GetApprovalDigest(), source))
}

// HasUnknownRevision reports whether approvers who signed knownHeight and baseSalt did not see the latest
// revision of format 4. The base alone does not show a revision that a later one has undone.
func (p *Payout) HasUnknownRevision(knownHeight uint64, baseSalt [8]byte) bool {
	return p.revisionHeight > knownHeight && p.revisionSalt != baseSalt
}

func (p *Payout) hasUsableDigest(format chain.Format) bool {
	return p.isRevised() && (format < chain.Format4 || p.revisionHeight != 0)
}

// GetApprovalDigest returns ComputeApprovalDigest of the present payers and rows. p must be editable.
func (p *Payout) GetApprovalDigest() chain.Hash {
	if p.approvalDigest == (chain.Hash{}) {
		p.approvalDigest = ComputeApprovalDigest(p.Payers, p.ListApproved())
	}
	return p.approvalDigest
}

// takeDraft removes the draft of the revision in contents from p and returns it, editable. It may be new.
func (p *Payout) takeDraft(contents *ledger.UnsignedTransaction) draft {
	taken := draft{id: chain.ComputeHash("payout draft", slices.Concat(contents.Salt[:], contents.Revision.Digest[:]))}
	if index := slices.IndexFunc(p.drafts, func(other draft) bool { return other.id == taken.id }); index >= 0 {
		taken = p.drafts[index]
		p.drafts = slices.Delete(p.drafts, index, index+1)
	}
	if taken.rows == nil || taken.rows.digest != (chain.Hash{}) {
		taken.rows = taken.rows.clone()
	}
	return taken
}

// collectRevision adds contents to its draft and returns one outcome per row. After the revision's last transaction it
// also returns the rows that the payout is to have, with a revisionDigest if that describes them.
func (p *Payout) collectRevision(
	contents *ledger.UnsignedTransaction, accountCount uint32, format chain.Format,
) ([]ledger.Outcome, *Payout) {
	pending, revision := p.takeDraft(contents), contents.Revision
	hasBase := p.acceptsBase(revision.Base, format) || p.acceptsBoundBase(contents, format) || p.isRepeatedInFormat2(contents, format)
	if !hasBase || contents.Kind == ledger.KindFundPayout && p.HasUnknownRevision(contents.KnownHeight, revision.BaseSalt) {
		return contents.RepeatOutcome(ledger.OutcomeApprovalChanged), nil
	}
	outcomes := pending.rows.approveRows(contents.Outputs, accountCount)
	for index, output := range contents.Outputs {
		if row := p.GetRow(output.Recipient); row.Paid && !row.Reversed && row.Amount != output.Amount {
			outcomes[index] = ledger.OutcomeAlreadyPaid
		}
	}
	pending.executedCount++
	if pending.executedCount < uint64(revision.TransactionCount) {
		p.drafts = append(p.drafts, pending)
		return outcomes, nil
	}
	isComplete := ComputeApprovalDigest(sortPayers(contents.Payers), pending.rows.ListApproved()) == revision.Digest
	if isOverwritten := p.copyPaidRows(pending.rows); isComplete && !isOverwritten || format < chain.Format4 {
		pending.rows.revisionDigest = revision.Digest
	}
	return outcomes, pending.rows
}

// approveRows adds outputs to p and returns one outcome per row.
func (p *Payout) approveRows(outputs []ledger.Output, accountCount uint32) []ledger.Outcome {
	outcomes := make([]ledger.Outcome, len(outputs))
	for index, output := range outputs {
		outcomes[index] = ledger.OutcomeUnknownAccount
		if output.Recipient < accountCount {
			outcomes[index] = p.approveRow(output)
		}
	}
	return outcomes
}

// copyPaidRows overwrites rows with those of p that no revision changes: the paid ones, and each reversed one unless
// its amount changes, or any later correction of the same file would pay it again. It reports whether it has changed an amount.
func (p *Payout) copyPaidRows(rows *Payout) (isOverwritten bool) {
	for recipient, row := range p.ListRows() {
		amount := rows.GetRow(recipient).Amount
		if !row.Paid || row.Reversed && amount != 0 && amount != row.Amount {
			continue
		}
		if amount == 0 {
			rows.ApprovedCount++
		}
		rows.ApprovedTotal += row.Amount - amount
		rows.setRow(recipient, row)
		isOverwritten = isOverwritten || amount != 0 && amount != row.Amount
	}
	return isOverwritten
}

func sortPayers(payers []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(payers)))
}

// replaceApproval gives p the payers of contents, and rows from collectRevision.
func (e *Editor) replaceApproval(p, rows *Payout, contents *ledger.UnsignedTransaction) {
	if e.protocol.Format >= chain.Format4 && p.IsApproved() {
		p.rowHeights = p.listRowHeights(rows, e.height)
	}
	p.pages, p.ApprovedCount, p.ApprovedTotal = rows.pages, rows.ApprovedCount, rows.ApprovedTotal
	earlierPayers := slices.Sorted(slices.Values(slices.Concat(p.removedPayers, p.Payers)))
	p.Payers = sortPayers(contents.Payers)
	p.removedPayers = slices.DeleteFunc(earlierPayers, p.hasPayer)
	p.revisionDigest, p.approvalDigest = rows.revisionDigest, chain.Hash{}
	if e.protocol.Format >= chain.Format4 {
		if p.revisionHeight, p.revisionSalt = e.height, contents.Salt; !p.isRevised() {
			p.revisionDigest = ComputeApprovalDigest(p.Payers, p.ListApproved())
		}
	}
}
