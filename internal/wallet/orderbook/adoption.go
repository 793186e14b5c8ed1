package orderbook

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// AdoptPaidCode confirms a carried order as paid before, if page shows that code has paid it. page is verified, and code
// has one part, with the order's fingerprint. The order stays open if its own transaction could still pay the row.
func (b *Book) AdoptPaidCode(order *Order, code ledger.Transaction, page *ledger.Page, proofTime time.Time) {
	contents, _ := code.Decode() // The caller has compared its part.
	part, transactions := contents.Parts[0], b.ListTransactions(order)
	mayPayAgain := func(own *Transaction) bool {
		return own.Sequence > contents.Sequence+ledger.OrderSpan ||
			slices.ContainsFunc(own.listVersions(), func(version ledger.Transaction) bool { return !version.HasParts() })
	}
	offset := slices.IndexFunc(page.Sent, func(entry ledger.SentEntry) bool {
		outcomes, verdict := entry.Match(code)
		return verdict == ledger.VerdictSame && outcomes[0] == ledger.OutcomeConfirmed
	})
	hasOtherID := part.HasID() && !bytes.Equal(part.ID[:], order.ID)
	if offset < 0 || hasOtherID || order.IsSentByPhone() || order.Rows[0].Status.IsFinal() || slices.ContainsFunc(transactions, mayPayAgain) {
		return
	}
	for _, transaction := range transactions {
		b.removeTransaction(0, transaction)
	}
	b.MarkChanged(order)
	order.Code, order.FinalAt, order.ExecutionIndex = "", proofTime, page.Start.Count+uint64(offset)
	order.Rows[0].setOutcome(ledger.OutcomePaidBefore)
}
