package state

import (
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// payoutAdapter gives executePayment the rules of one payout.
type payoutAdapter struct {
	editor *system.Editor
	id     ledger.PayoutID
}

func (e *executor) peekPayout(id ledger.PayoutID) payoutAdapter { return payoutAdapter{e.editor, id} }
func (e *executor) editPayout(id ledger.PayoutID) payoutAdapter { return e.peekPayout(id) }

func (p payoutAdapter) checkRow(payer uint32, output ledger.Output) ledger.Outcome {
	return p.editor.CheckPayoutRow(p.id, payer, output)
}
func (p payoutAdapter) markPaid(output ledger.Output) { p.editor.MarkPaid(p.id, output) }
