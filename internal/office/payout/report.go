package payout

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Status is the state of a row in a report.
type Status string

// The statuses, in the order of a summary.
const (
	StatusPaid        Status = "paid"
	StatusAlreadyPaid Status = "already paid" // before this run
	StatusRejected    Status = "rejected"     // by the ledger; no money moved
	StatusUnconfirmed Status = "unconfirmed"  // no proof yet; it may be paid
	StatusPayable     Status = "payable"      // unpaid as of the report, but a delayed transaction can still pay it
	StatusUnpaid      Status = "unpaid"       // for ever, since the payout is closed
	StatusMismatch    Status = "mismatch"     // the file differs from the ledger
	StatusReversed    Status = "reversed"     // paid, and taken back by two approvers
	StatusPaidOutside Status = "paid outside" // by a payment that did not name the payout
)

// ReasonReversed explains StatusReversed.
const ReasonReversed = "two approvers took this payment back"

// Outcome is what happened to one row.
type Outcome struct {
	Status Status
	Reason string
	// The fields below are set only in an auditor's export, for a row that has executed.
	Height      uint64
	Payer       string
	Transaction string
	Approvers   string
}

// IsPaid reports whether the recipient has the money.
func (o Outcome) IsPaid() bool { return o.Status == StatusPaid || o.Status == StatusAlreadyPaid }

// ConvertOutcome returns the report entry of a ledger outcome.
func ConvertOutcome(outcome ledger.Outcome) Outcome {
	switch outcome {
	case ledger.OutcomeConfirmed:
		return Outcome{Status: StatusPaid}
	case ledger.OutcomeAlreadyPaid:
		return Outcome{Status: StatusAlreadyPaid}
	default:
		return Outcome{Status: StatusRejected, Reason: outcome.String()}
	}
}

// Report pairs rows with their outcomes. A Row with Number 0 is on the ledger and not in the file.
type Report struct {
	Currency amount.Currency
	Rows     []Row
	Outcomes []Outcome
	// HasExecutionColumns adds the height, the payer, the transaction id, Name and the approvers.
	HasExecutionColumns bool
	Name                string
}

func formatNonZero(number uint64) string {
	if number == 0 {
		return ""
	}
	return strconv.FormatUint(number, 10)
}

// WriteCSV writes one line per row.
func (r Report) WriteCSV(output io.Writer) error {
	header := []string{"row", "account", "amount", "reference", "status", "reason", "height", "payer", "transaction", "payout", "approvers"}
	if !r.HasExecutionColumns {
		header = header[:6]
	}
	writer, err := sheet.NewWriter(output, header...)
	if err != nil {
		return err
	}
	for index, row := range r.Rows {
		outcome := r.Outcomes[index]
		writer.WriteRow([]string{
			formatNonZero(uint64(row.Number)), ledger.FormatAccount(row.Recipient), r.Currency.Format(row.Amount), row.Reference,
			string(outcome.Status), outcome.Reason, formatNonZero(outcome.Height), outcome.Payer, outcome.Transaction, r.Name, outcome.Approvers,
		}[:len(header)]...)
	}
	return writer.Flush()
}

// Subtotal counts the rows that have one status.
type Subtotal struct {
	Status   Status `json:"status"`
	RowCount int    `json:"rows"`
	Total    string `json:"total"`
}

// ListSubtotals returns a Subtotal for each status that occurs.
func (r Report) ListSubtotals() []Subtotal {
	counts, totals := make(map[Status]int), make(map[Status]uint64)
	for index, outcome := range r.Outcomes {
		counts[outcome.Status]++
		totals[outcome.Status] += r.Rows[index].Amount
	}
	var subtotals []Subtotal
	for _, status := range []Status{StatusPaid, StatusAlreadyPaid, StatusRejected, StatusUnconfirmed, StatusPayable, StatusUnpaid, StatusMismatch, StatusReversed, StatusPaidOutside} {
		if counts[status] > 0 {
			subtotals = append(subtotals, Subtotal{status, counts[status], r.Currency.Format(totals[status])})
		}
	}
	return subtotals
}

// DescribeMismatch explains a row whose amount is not the approved one, which is 0 for an unapproved account.
func DescribeMismatch(currency amount.Currency, approved uint64) string {
	if approved == 0 {
		return "the account is not in the approved payout"
	}
	return "the approved amount is " + currency.Format(approved)
}

// FormatSubtotals returns one line per status that occurs.
func (r Report) FormatSubtotals() string {
	var text strings.Builder
	for _, subtotal := range r.ListSubtotals() {
		fmt.Fprintf(&text, "%-13s %7d rows  %s %s\n", subtotal.Status+":", subtotal.RowCount, subtotal.Total, r.Currency.Code)
	}
	return text.String()
}

// CheckRejections returns an error that names the first rows that a run cannot pay, if there are any.
func (r Report) CheckRejections() error {
	var problems []Problem
	for index, outcome := range r.Outcomes {
		if outcome.Status == StatusRejected || outcome.Status == StatusReversed || outcome.Status == StatusMismatch {
			problems = append(problems, Problem{r.Rows[index].Number, fmt.Sprintf("account %s: %s", ledger.FormatAccount(r.Rows[index].Recipient), outcome.Reason)})
		}
	}
	return joinProblems("this run moved no money for some rows", problems)
}
