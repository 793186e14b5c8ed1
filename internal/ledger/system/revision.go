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

// ListApproved returns the recipient and amount of every row, in ascending order of recipient.
func (p *Payout) ListApproved() []ledger.Output {
	outputs := make([]ledger.Output, 0, min(p.ApprovedCount, uint64(len(p.pages))*payoutPageSize))
	for recipient, row := range p.ListRows() {
		outputs = append(outputs, ledger.Output{Recipient: recipient, Amount: row.Amount})
	}
	return outputs
}

func (p *Payout) isRevised() bool { return p.revisionDigest != chain.Hash{} }

// acceptsRevision reports whether the approvers of revision saw its true difference from p: it changes nothing, or
// its base is the latest revision as approved, or the rows as they now stand.
func (p *Payout) acceptsRevision(revision *ledger.Revision) bool {
	if !p.IsApproved() || p.isRevised() && (revision.Base == p.revisionDigest || revision.Digest == p.revisionDigest) {
		return true
	}
	if p.approvalDigest == (chain.Hash{}) {
		p.approvalDigest = ComputeApprovalDigest(p.Payers, p.ListApproved())
	}
	return revision.Base == p.approvalDigest || revision.Digest == p.approvalDigest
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

// replaceApproval adopts the payers of contents and rows, which it overwrites. A paid row stays as it is. So does a
// reversed one unless its amount changes, or any later correction of the same file would pay it again.
func (p *Payout) replaceApproval(rows *Payout, contents *ledger.UnsignedTransaction) {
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
	}
	p.pages, p.ApprovedCount, p.ApprovedTotal = rows.pages, rows.ApprovedCount, rows.ApprovedTotal
	earlierPayers := slices.Sorted(slices.Values(slices.Concat(p.removedPayers, p.Payers)))
	p.Payers = slices.Compact(slices.Sorted(slices.Values(contents.Payers)))
	p.removedPayers = slices.DeleteFunc(earlierPayers, p.hasPayer)
	p.revisionDigest, p.approvalDigest = contents.Revision.Digest, chain.Hash{}
}
