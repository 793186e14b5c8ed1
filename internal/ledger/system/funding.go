package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Funding holds the fields that format 3 adds to a payout. The Balance of an open, funded payout equals the total of
// its unpaid rows, and no other payout has a balance. So a row's money can reach its recipient only through that row.
type Funding struct {
	Name string
	// Source is the account that supplies Balance and gets back what remains.
	Source  uint32
	Balance uint64
	// ApprovalNumber is 1 + the index in the office log of the first approval, or 0 unless the payout is funded.
	ApprovalNumber uint64
	// The slots of that approval, the latest payment and the closure, or 0.
	ApprovalSlot, PaymentSlot, CloseSlot uint64
}

// IsFunded reports whether the payout holds its own money. One that began before format 3 debits its payers instead.
func (f Funding) IsFunded() bool { return f.ApprovalNumber != 0 }

func (f Funding) appendTo(buffer []byte) []byte {
	buffer = wire.AppendSized(buffer, []byte(f.Name))
	buffer = appendUvarints(buffer, uint64(f.Source), f.Balance, f.ApprovalNumber)
	return appendUvarints(buffer, f.ApprovalSlot, f.PaymentSlot, f.CloseSlot)
}

func readFunding(reader *wire.Reader) Funding {
	return Funding{
		Name: string(reader.Sized(ledger.MaxPayoutNameSize)), Source: codec.ReadAccountNumber(reader),
		Balance: reader.Uvarint(), ApprovalNumber: reader.Uvarint(),
		ApprovalSlot: reader.Uvarint(), PaymentSlot: reader.Uvarint(), CloseSlot: reader.Uvarint(),
	}
}

// rowSource is the account whose money paid the row of recipient.
type rowSource struct{ recipient, source uint32 }

// GetRowSource returns the account whose money has paid, or will pay, the row of recipient in an open, funded payout.
func (p *Payout) GetRowSource(recipient uint32) uint32 {
	compareRecipient := func(row rowSource, recipient uint32) int { return cmp.Compare(row.recipient, recipient) }
	if index, found := slices.BinarySearchFunc(p.rowSources, recipient, compareRecipient); found {
		return p.rowSources[index].source
	}
	return p.Source
}

// FindRowFunder returns the account whose money has paid the row of recipient in an open payout, if the state shows it.
// Before format 4, a revision kept no earlier source, and a row does not name the payer that sent it.
func (p *Payout) FindRowFunder(recipient uint32) (account uint32, isKnown bool) {
	if p.IsFunded() {
		return p.GetRowSource(recipient), p.approvalHeight != 0
	}
	return p.Payers[0], len(p.Payers)+len(p.removedPayers) == 1
}

// listOtherSources returns the paid members of rows that an account other than source has funded in p.
func (p *Payout) listOtherSources(rows *Payout, source uint32) (sources []rowSource) {
	for recipient, row := range rows.ListRows() {
		if other := p.GetRowSource(recipient); row.Paid && other != source {
			sources = append(sources, rowSource{recipient, other})
		}
	}
	return sources
}

// Transfer is an office transaction's effect on the balance of one account.
type Transfer struct {
	Account uint32 `json:"account"`
	Change  int64  `json:"change"`
}

// SumUnpaid returns the number and the total of the rows that were never paid.
func (p *Payout) SumUnpaid() (rowCount, total uint64) {
	for _, row := range p.ListRows() {
		if !row.Paid {
			rowCount, total = rowCount+1, total+row.Amount
		}
	}
	return rowCount, total
}

// SumPayoutBalances returns the money that lies in payouts and thus in no account.
func (s *State) SumPayoutBalances() (total uint64) {
	for _, payout := range s.Payouts {
		total += payout.Balance
	}
	return total
}

// FundingAccounts describes the accounts that a KindFundPayout involves.
type FundingAccounts struct {
	// Balance is that of the transaction's Account, which must not be credited if RefusesRefund is set.
	Balance       uint64
	RefusesRefund bool
	// RefundsSource returns the payout's balance to its present source, so that Account funds all unpaid rows.
	RefundsSource bool
}

// FundPayout executes KindFundPayout, whose Account exists, and returns one outcome per row. The caller applies both
// transfers. If the last transaction of a revision is rejected whole, the payout stays as it was. log is the office log
// up to contents.
func (e *Editor) FundPayout(
	contents *ledger.UnsignedTransaction, accountCount uint32, accounts FundingAccounts, log []Record,
) (_ []ledger.Outcome, transfer, refund Transfer) {
	payout, transfer := e.editPayout(contents.Payout), Transfer{Account: contents.Account}
	if payout.Closed {
		return contents.RepeatOutcome(ledger.OutcomePayoutClosed), transfer, refund
	}
	// Approvers who did not sign the present source do not know whose money would pay.
	if e.protocol.Format >= chain.Format4 && payout.IsFunded() && payout.Source != contents.Account && !payout.acceptsBoundBase(contents, e.protocol.Format) {
		payout.takeDraft(contents)
		return contents.RepeatOutcome(ledger.OutcomeApprovalChanged), transfer, refund
	}
	outcomes, rows := payout.collectRevision(contents, accountCount, e.protocol.Format)
	if rows == nil {
		return outcomes, transfer, refund
	}
	rows.Name = contents.Revision.Name
	isNew := !payout.IsApproved()
	if e.hasUnacknowledgedRepeat(contents, rows, log) {
		return contents.RepeatOutcome(ledger.OutcomeRepeatsEarlier), transfer, refund
	}
	if isNew || payout.IsFunded() {
		_, required := rows.SumUnpaid()
		keptBalance := payout.Balance
		if accounts.RefundsSource {
			keptBalance = 0
		}
		if required > keptBalance+accounts.Balance {
			return contents.RepeatOutcome(ledger.OutcomeInsufficientFunds), transfer, refund
		}
		if required < keptBalance && accounts.RefusesRefund {
			return contents.RepeatOutcome(ledger.OutcomeRevokedPayer), transfer, refund
		}
		if keptBalance < payout.Balance {
			refund = Transfer{payout.Source, int64(payout.Balance)}
		}
		transfer.Change = int64(keptBalance) - int64(required)
		if !accounts.RefundsSource { // Account succeeds the source, also in its paid rows.
			payout.Source = contents.Account
		}
		payout.rowSources = payout.listOtherSources(rows, contents.Account)
		payout.Source, payout.Balance = contents.Account, required
	}
	if isNew {
		payout.ApprovalNumber, payout.ApprovalSlot = uint64(e.next.OfficeLog.count)+1, e.getSlot()
	}
	if isNew && e.protocol.Format >= chain.Format4 {
		isUnacknowledged := func(id ledger.PayoutID) bool { return !e.next.Payouts[id].isAcknowledgedByName(contents.KnownHeight) }
		payout.approvalHeight, payout.repeatedIDs = e.height, slices.DeleteFunc(slices.Clone(contents.Revision.Repeats), isUnacknowledged)
	}
	payout.Name = rows.Name
	e.replaceApproval(payout, rows, contents)
	e.next.payoutsByPayer = nil
	return outcomes, transfer, refund
}
