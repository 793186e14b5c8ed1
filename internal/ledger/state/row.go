package state

import "github.com/bilvana/mixledger/internal/ledger"

// executeRow pays one row of the current account transaction.
func (e *executor) executeRow(output ledger.Output) (outcome ledger.Outcome) {
	contents := &e.contents
	if contents.Kind == ledger.KindPayout {
		outcome = e.editor.CheckPayoutRow(contents.Payout, contents.Account, output)
	} else {
		outcome = e.editor.CheckPlainRow(contents.Account, output, len(contents.Outputs))
	}
	if outcome == ledger.OutcomeConfirmed {
		outcome = e.transferAmount(output)
	}
	if outcome == ledger.OutcomeConfirmed && contents.Kind == ledger.KindPayout {
		e.editor.MarkPaid(contents.Payout, output)
	}
	return outcome
}
