package reconcile

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// ComputeSupply returns the supply over the blocks firstHeight to lastHeight of the chain file at path. A lastHeight
// of 0 selects the last block.
func ComputeSupply(ctx context.Context, genesis *chain.Genesis, path string, firstHeight, lastHeight uint64) (Supply, error) {
	if firstHeight == 0 || lastHeight != 0 && lastHeight < firstHeight {
		return Supply{}, fmt.Errorf("heights %d to %d are not a range; the first block has height 1", firstHeight, lastHeight)
	}
	var before, after Supply
	replay := Replay{Genesis: genesis, OnBlock: func(current *Ledger) error {
		if current.Header.Height == firstHeight-1 {
			before = current.GetSupply()
		}
		if current.Header.Height == lastHeight {
			after = current.GetSupply()
		}
		return nil
	}}
	final, err := replay.RunFile(ctx, path)
	if err != nil {
		return Supply{}, err
	}
	if required := max(firstHeight, lastHeight); required > final.Header.Height {
		return Supply{}, fmt.Errorf("%s ends at height %d, before height %d", path, final.Header.Height, required)
	}
	if lastHeight == 0 {
		after = final.GetSupply()
	}
	supply := Supply{firstHeight, after.LastHeight, before.Closing, after.Issued - before.Issued, after.Redeemed - before.Redeemed, after.Closing}
	return supply, supply.Validate()
}

// WriteCSV writes the supply as a header and one row.
func (s Supply) WriteCSV(output io.Writer, currency amount.Currency) error {
	writer, err := sheet.NewWriter(output, "first_height", "last_height", "currency", "opening", "issued", "redeemed", "closing")
	if err != nil {
		return err
	}
	writer.WriteRow(strconv.FormatUint(s.FirstHeight, 10), strconv.FormatUint(s.LastHeight, 10), currency.Code,
		currency.Format(s.Opening), currency.Format(s.Issued), currency.Format(s.Redeemed), currency.Format(s.Closing))
	return writer.Flush()
}

// visitTransactions calls visit for each transaction in the chain file at path.
func visitTransactions(ctx context.Context, genesis *chain.Genesis, path string, visit func(*Ledger, *ledger.ExecutedTransaction)) (*Ledger, error) {
	replay := Replay{Genesis: genesis, OnBlock: func(current *Ledger) error {
		transactions, err := current.ListTransactions()
		for index := range transactions {
			visit(current, &transactions[index])
		}
		return err
	}}
	return replay.RunFile(ctx, path)
}

// payoutEntry is what the chain says about one recipient of a payout.
type payoutEntry struct {
	approved uint64
	outcome  payout.Outcome
}

// BuildPayoutReport joins a payout file with the chain file at path. Approved recipients that are missing from the file
// follow the file's rows, so the report covers all the money that the payout moved.
func BuildPayoutReport(ctx context.Context, genesis *chain.Genesis, path, name string, list *payout.List) (payout.Report, error) {
	id, entries := payout.DeriveID(name), make(map[uint32]payoutEntry)
	final, err := visitTransactions(ctx, genesis, path, func(current *Ledger, transaction *ledger.ExecutedTransaction) {
		if transaction.Payout == id {
			recordPayoutRows(entries, current.Header.Height, transaction)
		}
	})
	if err != nil {
		return payout.Report{}, err
	}
	if len(entries) == 0 {
		return payout.Report{}, fmt.Errorf("%s has no payout %q up to height %d; check the name, or export the chain again", path, name, final.Header.Height)
	}
	report := payout.Report{Currency: amount.GetCurrency(genesis), Rows: slices.Clone(list.Rows), HasExecutionColumns: true}
	for _, row := range list.Rows {
		entry, isKnown := entries[row.Recipient]
		switch {
		case entry.approved == row.Amount || entry.approved == 0 && isKnown:
			delete(entries, row.Recipient)
		default:
			entry.outcome = payout.Outcome{Status: payout.StatusMismatch, Reason: payout.DescribeMismatch(report.Currency, entry.approved)}
		}
		report.Outcomes = append(report.Outcomes, entry.outcome)
	}
	for _, recipient := range slices.Sorted(maps.Keys(entries)) {
		if entry := entries[recipient]; entry.approved > 0 {
			entry.outcome.Reason = "approved, but not in this file. " + entry.outcome.Reason
			report.Rows = append(report.Rows, payout.Row{Output: ledger.Output{Recipient: recipient, Amount: entry.approved}})
			report.Outcomes = append(report.Outcomes, entry.outcome)
		}
	}
	return report, nil
}

func recordPayoutRows(entries map[uint32]payoutEntry, height uint64, transaction *ledger.ExecutedTransaction) {
	payer, transactionID := ledger.FormatAccount(transaction.Account), transaction.ID.String()
	for index, output := range transaction.Outputs {
		entry, outcome := entries[output.Recipient], transaction.Outcomes[index]
		switch isApproval := transaction.Kind == ledger.KindApprovePayout || transaction.Kind == ledger.KindRevisePayout; {
		case isApproval && entry.approved == 0 && outcome == ledger.OutcomeConfirmed:
			entry = payoutEntry{output.Amount, payout.Outcome{Status: payout.StatusUnpaid}}
		case isApproval && entry.approved == 0:
			entry.outcome = payout.ConvertOutcome(outcome)
		case !isApproval && entry.approved == output.Amount && !entry.outcome.IsPaid() && outcome != ledger.OutcomeNotPayer:
			entry.outcome = payout.ConvertOutcome(outcome)
			entry.outcome.Height, entry.outcome.Payer, entry.outcome.Transaction = height, payer, transactionID
		default:
			continue
		}
		entries[output.Recipient] = entry
	}
}

// WriteAccountHistory writes every row of the chain file at path that involves account.
func WriteAccountHistory(ctx context.Context, genesis *chain.Genesis, path string, account uint32, output io.Writer) error {
	writer, err := sheet.NewWriter(output, "height", "time", "kind", "from", "to", "amount", "status", "reason", "transaction")
	if err != nil {
		return err
	}
	currency := amount.GetCurrency(genesis)
	final, err := visitTransactions(ctx, genesis, path, func(current *Ledger, transaction *ledger.ExecutedTransaction) {
		writeRow := func(from, to, value string, outcome ledger.Outcome) {
			status, reason := "confirmed", ""
			if outcome != ledger.OutcomeConfirmed {
				status, reason = "rejected", outcome.String()
			}
			writer.WriteRow(strconv.FormatUint(current.Header.Height, 10), current.GetTime().Format(time.RFC3339),
				transaction.Kind.String(), from, to, value, status, reason, transaction.ID.String())
		}
		switch transaction.Kind {
		case ledger.KindCancel, ledger.KindFreeze, ledger.KindUnfreeze, ledger.KindReplaceKey:
			if transaction.Account == account {
				writeRow("", "", "", transaction.Outcomes[0])
			}
		case ledger.KindPayment, ledger.KindPayout, ledger.KindIssue, ledger.KindRedeem:
			for index, row := range transaction.Outputs {
				if row.Recipient != account && (transaction.Kind.GetClass() == ledger.ClassOffice || transaction.Account != account) {
					continue
				}
				from, to := ledger.FormatAccount(transaction.Account), ledger.FormatAccount(row.Recipient)
				if transaction.Kind == ledger.KindRedeem {
					from, to = to, ""
				} else if transaction.Kind.GetClass() == ledger.ClassOffice {
					from = ""
				}
				writeRow(from, to, currency.Format(row.Amount), transaction.Outcomes[index])
			}
		default:
		}
	})
	if err != nil {
		return err
	}
	if _, exists := final.State.GetAccount(account); !exists {
		return fmt.Errorf("account %s does not exist at height %d", ledger.FormatAccount(account), final.Header.Height)
	}
	return writer.Flush()
}
