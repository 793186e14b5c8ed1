package office

import (
	"fmt"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// Describe returns the text that an approver reads before signing. It is computed from the fields that are signed.
func (p *Proposal) Describe(currency amount.Currency) string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-13s%s\n", label+":", fmt.Sprintf(format, arguments...))
	}
	addLine("Action", "%s", p.Kind)
	if p.PayoutName != "" {
		addLine("Payout", "%q", p.PayoutName)
	}
	for _, payer := range p.Payers {
		addLine("Payer", "%s", ledger.FormatAccount(payer))
	}
	if p.Kind == ledger.KindReplaceKey && len(p.Keys) == 2 {
		addLine("Account", "%s", ledger.FormatAccount(p.Account))
		addLine("Current key", "%s", p.Keys[0])
		addLine("New key", "%s", p.Keys[1])
	}
	var total uint64
	for _, output := range p.Outputs {
		total = min(total+output.Amount, ledger.MaxAmount+1)
		if p.Kind != ledger.KindApprovePayout {
			addLine("Account", "%s, %s", ledger.FormatAccount(output.Recipient), currency.FormatWithCode(output.Amount))
		}
	}
	if p.Kind == ledger.KindApprovePayout {
		addLine("Rows", "%d", len(p.Outputs))
		if total > ledger.MaxAmount {
			addLine("Total", "more than %s", currency.FormatWithCode(ledger.MaxAmount))
		} else {
			addLine("Total", "%s", currency.FormatWithCode(total))
		}
		addLine("Digest", "%s", payout.ComputeDigest(p.Outputs))
	}
	for _, approval := range p.Approvals {
		addLine("Approved by", "%s", approval.Key)
	}
	return text.String()
}
