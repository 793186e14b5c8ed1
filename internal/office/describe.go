package office

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// maxListedRows bounds the rows that a description or an error names.
const maxListedRows = 20

// largestRowCount is the number of largest amounts that a description names.
const largestRowCount = 5

func formatSlot(genesis *chain.Genesis, slot uint64) string {
	return genesis.GetSlotStart(slot).UTC().Format(time.RFC3339)
}

// replaceUnprintable keeps a note from adding lines to a description or controlling the terminal.
func replaceUnprintable(character rune) rune {
	if unicode.IsPrint(character) {
		return character
	}
	return ' '
}

type description struct {
	strings.Builder
	currency amount.Currency
}

func (d *description) addLine(label, format string, arguments ...any) {
	fmt.Fprintf(d, "%-13s%s\n", label+":", fmt.Sprintf(format, arguments...))
}

func (d *description) formatTotal(outputs []ledger.Output) string {
	total := ledger.SumOutputs(outputs)
	if total > ledger.MaxAmount {
		return "more than " + d.currency.FormatWithCode(ledger.MaxAmount)
	}
	return d.currency.FormatWithCode(total)
}

// Describe returns the text that an approver reads before signing. It is computed from the fields that are signed.
func (p *Proposal) Describe(genesis *chain.Genesis) string {
	d := &description{currency: amount.GetCurrency(genesis)}
	d.addLine("Action", "%s", p.Kind)
	if p.PayoutName != "" {
		d.addLine("Payout", "%q", p.PayoutName)
	}
	switch {
	case p.IsPayoutApproval():
		d.addPayout(p.Action)
	case p.Kind == ledger.KindReplaceKey && len(p.Keys) == 2:
		d.addLine("Account", "%s", ledger.FormatAccount(p.Account))
		d.addLine("Current key", "%s", p.Keys[0])
		d.addLine("New key", "%s", p.Keys[1])
	case p.Kind == ledger.KindReversePayout && len(p.Outputs) == 1:
		d.addLine("Take from", "%s, %s", ledger.FormatAccount(p.Account), d.formatTotal(p.Outputs))
		d.addLine("Return to", "%s", ledger.FormatAccount(p.Outputs[0].Recipient))
	default:
		if p.IsSettlement() {
			d.addLine("Rows", "%d", len(p.Outputs))
			d.addLine("Total", "%s", d.formatTotal(p.Outputs))
		}
		for index, output := range p.Outputs {
			transfer := ""
			if index < len(p.Payees) {
				payee := p.Payees[index]
				transfer = fmt.Sprintf(", to bank account %s of %q, reference %q", payee.BankAccount, payee.Name, payee.Reference)
			}
			d.addLine("Account", "%s, %s%s", ledger.FormatAccount(output.Recipient), d.currency.FormatWithCode(output.Amount), transfer)
		}
	}
	for _, change := range p.RoleChanges {
		d.addLine(map[bool]string{false: "Add", true: "Revoke"}[change.Revoke], "%v %s", change.Role, change.Key)
	}
	for _, note := range p.Notes {
		d.addLine("Note", "%s", strings.Map(replaceUnprintable, note))
	}
	switch {
	case p.changesSupply() && p.KnownHeight == 0 && p.RepeatSlot == 0:
		d.addLine("Unless", "an equal one has executed under version 0.3.0 or later")
	case p.changesSupply() && p.KnownHeight == 0: // RepeatSlot alone decides about the records of format 3.
		d.addLine("Unless", "an equal one has executed under a later version than 0.3.0")
	case p.changesSupply():
		d.addLine("Unless", "an equal one has executed after block %d", p.KnownHeight)
	case p.KnownHeight != 0:
		d.addLine("Based on", "block %d", p.KnownHeight)
	}
	if p.changesSupply() && p.KnownHeight == 0 && (p.RepeatSlot == 0 || p.Kind == ledger.KindRedeem) {
		d.addLine("Unless", "one of any amount may have executed under version 0.2.0 or earlier")
	}
	if p.RepeatSlot != 0 {
		d.addLine("Unless", "an equal one has executed since %s, under version 0.3.0 or later", formatSlot(genesis, p.RepeatSlot))
	}
	if len(p.ReferenceKey) > 0 {
		d.addLine("Unless", "the shop's reference was settled before; an equal amount under another reference of this console is no obstacle")
	}
	if p.ExpirySlot != 0 {
		d.addLine("Expires", "%s", formatSlot(genesis, p.ExpirySlot))
	}
	for _, approval := range p.Approvals {
		d.addLine("Approved by", "%s", approval.Key)
	}
	return d.String()
}

func (d *description) addPayout(action Action) {
	if action.Kind == ledger.KindFundPayout && action.mayBeUnfunded() {
		d.addLine("Funded by", "%s, unless the payout began before version 0.3.0: its payers then pay from their own balances", ledger.FormatAccount(action.Account))
	} else if action.Kind == ledger.KindFundPayout {
		d.addLine("Funded by", "%s", ledger.FormatAccount(action.Account))
	}
	for _, payer := range action.Payers {
		d.addLine("Payer", "%s", ledger.FormatAccount(payer))
	}
	d.addLine("Rows", "%d", len(action.Outputs))
	d.addLine("Total", "%s", d.formatTotal(action.Outputs))
	d.addLine("Digest", "%s", payout.ComputeDigest(action.Outputs))
	for _, output := range ListLargestRows(action.Outputs, largestRowCount) {
		d.addLine("Largest", "%s, %s", ledger.FormatAccount(output.Recipient), d.currency.FormatWithCode(output.Amount))
	}
	for _, name := range action.listRepeats() {
		d.addLine("Repeats", "%q: rows that it, or a payout that it repeats, has paid are paid again", name)
	}
	if action.Repeats != "" && action.KnownHeight == 0 {
		d.addLine("Unless", "a correction under a later version than 0.3.0 has added or changed one of those rows; that needs --known-block")
	}
	replaced := action.Replaces
	if replaced == nil {
		return
	}
	d.addLine("Replaces", "the approval of %d rows and %s; paid rows are not paid again",
		len(replaced.Outputs), d.formatTotal(replaced.Outputs))
	if source := replaced.Source; source != nil && *source != action.Account {
		d.addLine("Changed", "funding: %s funds all unpaid rows, and %s gets back what the payout holds; if a revoked payer holds %[2]s, that money stays in the payout",
			ledger.FormatAccount(action.Account), ledger.FormatAccount(*source))
	}
	for _, payer := range subtractAccounts(action.Payers, replaced.Payers) {
		d.addLine("Added", "payer %s", ledger.FormatAccount(payer))
	}
	for _, payer := range subtractAccounts(replaced.Payers, action.Payers) {
		d.addLine("Removed", "payer %s", ledger.FormatAccount(payer))
	}
	for _, line := range CompareRows(action.PayoutName, replaced.Outputs, action.Outputs).listLines(d.currency) {
		d.addLine(line[0], "%s", line[1])
	}
}
