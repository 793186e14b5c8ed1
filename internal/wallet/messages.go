package wallet

import (
	"fmt"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The page and the commands share this wording. A payment without a proven outcome is never called failed: a user who
// read that would pay again in cash.

// FormatDuration rounds duration to the unit that a person would use.
func FormatDuration(duration time.Duration) string {
	switch {
	case duration < 2*time.Minute:
		return fmt.Sprintf("%d s", max(duration, 0).Round(time.Second)/time.Second)
	case duration < 2*time.Hour:
		return fmt.Sprintf("%d min", duration.Round(time.Minute)/time.Minute)
	case duration < 48*time.Hour:
		return fmt.Sprintf("%d h", duration.Round(time.Hour)/time.Hour)
	}
	return fmt.Sprintf("%d days", duration/(24*time.Hour))
}

// FormatError returns err's message without the library's package prefix.
func FormatError(err error) string { return strings.TrimPrefix(err.Error(), "client: ") }

// FormatSender names the sender of an incoming payment.
func FormatSender(sender uint32) string {
	if sender == ledger.IssuerAccount {
		return "the issuer"
	}
	return ledger.FormatAccount(sender)
}

// DescribeBalanceAge says when the balance was proven, by network time.
func (s Snapshot) DescribeBalanceAge() string {
	switch {
	case !s.Balance.Known:
		return "Not checked yet"
	case s.Health.NetworkTime.IsZero():
		return "Verified on " + s.Balance.Time.UTC().Format("2006-01-02 15:04 UTC")
	}
	return "Verified " + FormatDuration(s.Health.NetworkTime.Sub(s.Balance.Time)) + " ago"
}

// DescribeConnection summarises the connection and the path health.
func (s Snapshot) DescribeConnection() string {
	switch health := s.Health; {
	case health.Problem != "" && health.Ready:
		return "Connected, with a problem: " + health.Problem
	case health.Problem != "":
		return "Not connected: " + health.Problem
	case !health.Ready:
		return "Connecting"
	case health.Usage.RepliesReceived == 0:
		return "Connected; waiting for the first reply"
	default:
		return fmt.Sprintf("Connected; %.0f%% of recent packets answered", 100*health.PathHealth)
	}
}

// DescribeTokenExpiry returns a reminder during the last weeks of the device token, and otherwise nothing.
func (s Snapshot) DescribeTokenExpiry() string {
	const reminderPeriod = 30 * 24 * time.Hour
	if s.Health.NetworkTime.IsZero() || s.TokenExpiry.Sub(s.Health.NetworkTime) > reminderPeriod {
		return ""
	}
	return "This wallet's device token expires on " + s.TokenExpiry.UTC().Format(time.DateOnly) + ". Ask a registrar to renew it."
}

// DescribeDataUsed returns the traffic since the wallet started, in both directions.
func (s Snapshot) DescribeDataUsed() string {
	byteCount := s.Health.Usage.BytesSent + s.Health.Usage.BytesReceived
	if byteCount < 1_000_000 {
		return fmt.Sprintf("%d kB since start", (byteCount+999)/1000)
	}
	return fmt.Sprintf("%.1f MB since start", float64(byteCount)/1e6)
}

// DescribeEstimate returns the expected wait for an outcome, or says that there is no basis for one.
func (s Snapshot) DescribeEstimate() string {
	if s.Health.Estimate <= 0 {
		return "No time estimate until the network answers."
	}
	return "Expected in about " + FormatDuration(s.Health.Estimate) + "."
}

// Summary is a payment in words.
type Summary struct {
	client.Payment
	Recipients string // one account number, or the row count
	Total      string
	Label      string // one or two words
	Detail     string // what happened to the money, and what to do
	IsPartial  bool   // final, with both paid and unpaid rows
	IsSettled  bool   // every recipient has the money, from this payment or an earlier one of the same payout
}

// Summarize describes payment under the snapshot's network conditions.
func (s Snapshot) Summarize(payment client.Payment) Summary {
	summary := Summary{Payment: payment, Recipients: fmt.Sprintf("%d accounts", len(payment.Rows))}
	var total, paidTotal uint64
	var paidCount, alreadyPaidCount int
	reason := ""
	for _, row := range payment.Rows {
		total += row.Amount
		switch {
		case row.Status == client.StatusConfirmed:
			paidCount, paidTotal = paidCount+1, paidTotal+row.Amount
		case IsAlreadyPaid(row):
			alreadyPaidCount++
		case reason == "":
			reason = row.Reason
		case row.Reason != "" && row.Reason != reason:
			reason = "see each row"
		}
	}
	summary.Total = s.Currency.FormatWithCode(total)
	if len(payment.Rows) == 1 {
		summary.Recipients = ledger.FormatAccount(payment.Rows[0].Recipient)
	}
	summary.Label = formatStatus(payment.Status)
	switch payment.Status {
	case client.StatusQueued:
		summary.Detail = "Saved on this phone; it leaves with the next scheduled packet. " + s.DescribeEstimate()
	case client.StatusSent:
		summary.Detail = "Waiting for proof from the network. " + s.DescribeEstimate()
	case client.StatusUnconfirmed:
		summary.Detail = "No proof yet. The money may already have moved, so do not pay again or in cash. The wallet keeps resending. " + s.DescribeEstimate()
	case client.StatusConfirmed:
		summary.Detail = "Paid, and verified by proof."
	case client.StatusRejected:
		summary.Detail = "This payment moved no money. Reason: " + reason + "."
	case client.StatusCancelled:
		summary.Detail = "This payment moved no money, and never will."
	}
	summary.IsSettled = paidCount+alreadyPaidCount == len(payment.Rows)
	if payment.Status.IsFinal() && paidCount < len(payment.Rows) && paidCount+alreadyPaidCount > 0 {
		summary.describeMixedOutcome(paidCount, alreadyPaidCount, s.Currency.FormatWithCode(paidTotal))
	}
	if payment.CancelRequested && payment.Status == client.StatusConfirmed {
		summary.Detail += " The cancellation came too late for what was paid."
	}
	if payment.CancelRequested && !payment.Status.IsFinal() {
		summary.Label = "Cancelling"
		summary.Detail = "Not cancelled yet: the payment can still go through until the network proves otherwise. Do not pay again or in cash. " + s.DescribeEstimate()
	}
	return summary
}

func (s *Summary) describeMixedOutcome(paidCount, alreadyPaidCount int, paidTotal string) {
	s.Detail = fmt.Sprintf("%d of %d rows paid (%s), verified by proof.", paidCount, len(s.Rows), paidTotal)
	if alreadyPaidCount > 0 {
		s.Detail += fmt.Sprintf(" %d already paid under this payout; do not pay those again.", alreadyPaidCount)
	}
	if s.IsPartial = !s.IsSettled; s.IsPartial {
		s.Label, s.Detail = "Partly paid", s.Detail+" See each row for the rest."
	} else if paidCount == 0 {
		s.Label = alreadyPaidLabel
	}
}

const alreadyPaidLabel = "Already paid"

// IsAlreadyPaid reports whether the ledger skipped row because its payout had paid the recipient. Such a row is never
// shown as rejected, since a field worker would then pay it in cash.
func IsAlreadyPaid(row client.Row) bool { return row.Reason == ledger.OutcomeAlreadyPaid.String() }

// FormatRowStatus returns the label of one row.
func FormatRowStatus(row client.Row) string {
	if IsAlreadyPaid(row) {
		return alreadyPaidLabel
	}
	return formatStatus(row.Status)
}

func formatStatus(status client.Status) string {
	return map[client.Status]string{
		client.StatusQueued: "Queued", client.StatusSent: "Sent", client.StatusUnconfirmed: "Unconfirmed",
		client.StatusConfirmed: "Confirmed", client.StatusRejected: "Rejected", client.StatusCancelled: "Cancelled",
	}[status]
}
